#include "protocol/catalog.h"

// Whatever passes validation must be safe to use, and must give readers a valid view.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto catalog = sheaf::ReadCatalog(std::as_bytes(std::span(data, size)));
  if (!catalog.ok()) return 0;
  SHEAF_CHECK(sheaf::MakeView(*catalog).Validate().ok());
  SHEAF_CHECK(sheaf::ReadCatalog(sheaf::Encode(*catalog).span()).ok());
  return 0;
}
