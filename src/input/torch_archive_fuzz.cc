#include <string_view>

#include "input/pickle.h"
#include "input/torch_archive.h"

// The parser may ask only for bytes of the file, and a tensor that it would read must lie inside the file.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view file(reinterpret_cast<const char*>(data), size);
  std::ignore = sheaf::Pickle::Parse(file);
  const auto read = [file](uint64_t offset, size_t bytes) {
    SHEAF_CHECK(offset <= file.size() && bytes <= file.size() - offset);
    return sheaf::Result<std::string>(std::string(file.substr(offset, bytes)));
  };
  const auto arrays = sheaf::ParseTorchArchive(size, read, "name");
  if (!arrays.ok()) return 0;
  for (const sheaf::ArrayFile& array : *arrays) {
    if (array.objection.empty() && array.layout.shape.size() <= 2)
      SHEAF_CHECK(array.layout.offset + *array.layout.DataBytes() <= size);
  }
  return 0;
}
