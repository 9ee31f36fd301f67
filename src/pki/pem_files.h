// OpenSSL's objects, and reading them from a folder of certificates.
#pragma once

#include <openssl/x509.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "sheaf/status.h"

namespace sheaf {

inline constexpr std::string_view kAuthorityName = "ca";

template <auto Free>
struct Deleter {
  void operator()(auto* object) const { Free(object); }
};
template <class T, auto Free>
using Owned = std::unique_ptr<T, Deleter<Free>>;

using Certificate = Owned<X509, X509_free>;

struct Identity {
  Certificate certificate;
  Owned<EVP_PKEY, EVP_PKEY_free> key;
};

// A failure says "cannot WHAT", with OpenSSL's reason.
Status Checked(bool succeeded, std::string_view what);
std::string_view Contents(BIO* memory);

// The first in the file.
Result<Certificate> LoadCertificate(const std::string& path);
Result<Identity> LoadAuthority(const std::filesystem::path& dir);

}  // namespace sheaf
