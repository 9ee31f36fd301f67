// The header of the safetensors format: an 8-byte length, then a JSON object that places each tensor.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/status.h"
#include "input/array.h"

namespace sheaf {

inline constexpr size_t kSafetensorsLengthBytes = 8;

// From the file's first kSafetensorsLengthBytes bytes (or all of a shorter file), how many bytes from its
// start ParseSafetensorsHeader needs. The answer is at most `file_bytes`, and about 100 MB.
Result<size_t> SafetensorsHeaderBytes(std::string_view start, uint64_t file_bytes);

struct SafetensorsHeader {
  std::map<std::string, ArrayLayout> tensors;
  std::map<std::string, std::string> notes;  // Its "__metadata__".
};

// On success the tensors fill the rest of the file exactly, with no hole or overlap. Errors do
// not name the file.
Result<SafetensorsHeader> ParseSafetensorsHeader(std::string_view start, uint64_t file_bytes);

}  // namespace sheaf
