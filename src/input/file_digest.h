// A digest as sha256sum and its kin print it.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <string>
#include <string_view>

namespace sheaf {

class FileDigest {
 public:
  explicit FileDigest(const EVP_MD* algorithm)
      : ok_(context_ && EVP_DigestInit(context_.get(), algorithm) == 1) {}

  void Add(std::string_view bytes) {
    ok_ = ok_ && EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1;
  }

  // In lower case, or empty if OpenSSL failed. Call it once.
  std::string Hex() {
    constexpr std::string_view kDigits = "0123456789abcdef";
    std::array<unsigned char, EVP_MAX_MD_SIZE> bytes{};
    unsigned size = 0;
    std::string hex;
    if (!ok_ || EVP_DigestFinal(context_.get(), bytes.data(), &size) != 1) return hex;
    for (unsigned i = 0; i < size; ++i) hex += {kDigits[bytes[i] >> 4], kDigits[bytes[i] & 15]};
    return hex;
  }

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  bool ok_;
};

}  // namespace sheaf
