// A digest as sha256sum and its kin print it.
#pragma once

#include <openssl/evp.h>

#include <memory>
#include <string>
#include <string_view>

#include "input/parallel_files.h"
#include "input/storage.h"

namespace sheaf {

class FileDigest {
 public:
  explicit FileDigest(const EVP_MD* algorithm);

  void Add(std::string_view bytes) {
    ok_ = ok_ && EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1;
  }

  // In lower case, or empty if OpenSSL failed. Call it once.
  std::string Hex();

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  bool ok_ = false;
};

Result<std::string> DigestOfFile(InputFile& file, const EVP_MD* algorithm, const GoOn& go_on);

}  // namespace sheaf
