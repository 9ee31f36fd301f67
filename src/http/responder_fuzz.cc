#include <cstdint>

#include "base/status.h"
#include "http/responder.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto response = sheaf::RespondTo({reinterpret_cast<const char*>(data), size}, {});
  SHEAF_CHECK(response ? response->starts_with("HTTP/1.1 ") : size <= sheaf::kMaxHttpRequestBytes);
  return 0;
}
