// The header of NumPy's .npy format, versions 1 to 3.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/status.h"
#include "input/array.h"

namespace sheaf {

// The longest header accepted. NumPy's own limit is 10,000 bytes.
inline constexpr size_t kMaxNpyHeaderBytes = 16384;

// `start` holds the file's first kMaxNpyHeaderBytes bytes, or all of a shorter file. On success the array
// fills the rest of the file exactly. Pickles and structured arrays are refused. Errors do not name the file.
Result<ArrayLayout> ParseNpyHeader(std::string_view start, uint64_t file_bytes);

}  // namespace sheaf
