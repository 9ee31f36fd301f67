#include <string_view>

#include "input/npz.h"

// The parser may ask only for bytes of the file, and an array that it accepts must lie inside the file.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view file(reinterpret_cast<const char*>(data), size);
  const auto arrays = sheaf::ParseNpz(size, [file](uint64_t offset, size_t bytes) {
    SHEAF_CHECK(offset <= file.size() && bytes <= file.size() - offset);
    return sheaf::Result<std::string>(std::string(file.substr(offset, bytes)));
  });
  if (!arrays.ok()) return 0;
  for (const auto& [name, layout] : *arrays)
    SHEAF_CHECK(!layout.ok() || layout->offset + *layout->DataBytes() <= size);
  return 0;
}
