#include "input/safetensors.h"
#include "input/test_files.h"

namespace {

// Whatever is accepted, and could be read, must lie inside the file.
void Check(std::string_view file) {
  const auto header = sheaf::ParseSafetensorsHeader(file, file.size());
  if (!header.ok()) return;
  for (const auto& [name, layout] : header->tensors) {
    if (layout.scalar.kind == sheaf::ScalarKind::kOther) continue;
    SHEAF_CHECK(layout.offset <= file.size() && *layout.DataBytes() <= file.size() - layout.offset);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  Check(input);
  Check(sheaf::test::SafetensorsWithHeader(input, "12345678"));
  // Again inside a valid entry, so that a short run gets as far as the shape and the offsets.
  const size_t split = input.find(';');
  Check(sheaf::test::SafetensorsWithHeader(
      sheaf::Cat(R"({"a":{"dtype":"F16","shape":[)", input.substr(0, split), R"(],"data_offsets":[)",
                 input.substr(split + 1), "]}}"),
      "12345678"));
  return 0;
}
