#include <tuple>

#include "grpc/lookup_messages.h"
#include "grpc/wire.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string_view input(reinterpret_cast<const char*>(data), size);
  std::ignore = sheaf::ParseGrpcTimeout(input);
  std::ignore = sheaf::ParseLookup(std::string(input));
  std::ignore = sheaf::GrpcMessageReader(size_t{1} << 16).Read(input);
  return 0;
}
