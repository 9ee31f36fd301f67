#pragma once

#include <cstddef>
#include <string_view>

namespace sheaf {

// The length of the well-formed multi-byte UTF-8 sequence that starts `text`, or 0 if there is none. `text`
// is not empty.
size_t Utf8SequenceLength(std::string_view text);

}  // namespace sheaf
