// Sends a thread's log lines to its host, in place of standard error.
#pragma once

#include <functional>
#include <string_view>

namespace sheaf {

using ThreadLogHook = std::function<void(std::string_view level, std::string_view text)>;

// The calling thread's hook, or null. A hook must outlive the thread.
inline constinit thread_local const ThreadLogHook* thread_log_hook = nullptr;

}  // namespace sheaf
