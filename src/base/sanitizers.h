// Which sanitizer this build has.
#pragma once

namespace sheaf {

// Pools hide overruns and late uses from it, so they step aside.
#if defined(__SANITIZE_ADDRESS__)
inline constexpr bool kAddressSanitizer = true;
#elif defined(__has_feature)
inline constexpr bool kAddressSanitizer = __has_feature(address_sanitizer);
#else
inline constexpr bool kAddressSanitizer = false;
#endif

}  // namespace sheaf
