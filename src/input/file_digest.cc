#include "input/file_digest.h"

#include <algorithm>
#include <array>

#include "base/fork_gate.h"

namespace sheaf {
namespace {

// It stays in a core's cache between being read and being hashed.
constexpr uint64_t kBlockBytes = uint64_t{256} << 10;

}  // namespace

FileDigest::FileDigest(const EVP_MD* algorithm) {
  // Finding the algorithm takes OpenSSL's locks.
  const HoldForks held(HoldForks::By::kLoop);
  ok_ = context_ && EVP_DigestInit(context_.get(), algorithm) == 1;
}

std::string FileDigest::Hex() {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::array<unsigned char, EVP_MAX_MD_SIZE> bytes{};
  unsigned size = 0;
  std::string hex;
  if (!ok_ || EVP_DigestFinal(context_.get(), bytes.data(), &size) != 1) return hex;
  for (unsigned i = 0; i < size; ++i) hex += {kDigits[bytes[i] >> 4], kDigits[bytes[i] & 15]};
  return hex;
}

Result<std::string> DigestOfFile(InputFile& file, const EVP_MD* algorithm, const GoOn& go_on) {
  const uint64_t bytes = file.stamp().bytes;
  FileDigest digest(algorithm);
  std::string block;
  for (uint64_t read = 0; read < bytes; read += block.size()) {
    SHEAF_TRY(go_on());
    block.resize(std::min(kBlockBytes, bytes - read));
    SHEAF_TRY(file.Read(read, std::as_writable_bytes(std::span(block))));
    digest.Add(block);
  }
  std::string hex = digest.Hex();
  if (hex.empty()) return Error(Code::kIoError, "OpenSSL cannot compute the checksum of ", file.path());
  return hex;
}

}  // namespace sheaf
