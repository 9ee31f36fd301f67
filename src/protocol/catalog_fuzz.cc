#include "protocol/catalog.h"

// Whatever passes validation must be safe to use, and must give readers a valid view.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using sheaf::Catalog;
  const auto catalog = sheaf::Decode<Catalog>(std::as_bytes(std::span(data, size)));
  if (!catalog.ok() || !catalog->Validate().ok()) return 0;
  SHEAF_CHECK(sheaf::MakeView(*catalog).Validate().ok());
  SHEAF_CHECK(sheaf::Decode<Catalog>(sheaf::Encode(*catalog))->Validate().ok());
  return 0;
}
