#include "input/npy.h"

namespace {

// Whatever is accepted must describe exactly the rest of the file.
void Check(std::string_view file) {
  const sheaf::Result<sheaf::ArrayLayout> layout =
      sheaf::ParseNpyHeader(file.substr(0, sheaf::kMaxNpyHeaderBytes), file.size());
  if (layout.ok())
    SHEAF_CHECK(layout->scalar.bytes > 0 && layout->offset + *layout->DataBytes() == file.size());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  Check(input);
  // Again inside a valid frame, so that a short run gets as far as the type and the shape.
  const size_t comma = input.find(',');
  const std::string header = sheaf::Cat("{'fortran_order': False, 'descr': '", input.substr(0, comma),
                                        "', 'shape': (", input.substr(comma + 1), ")}");
  Check(sheaf::Cat("\x93NUMPY\x01", '\0', static_cast<char>(header.size()),
                   static_cast<char>(header.size() >> 8U), header, "12345678"));
  return 0;
}
