// OpenSSL's objects, and reading them from a folder of certificates.
#pragma once

#include <openssl/x509.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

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

// At least one, and none of them damaged.
Result<std::vector<Certificate>> LoadCertificates(const std::string& path);
// The first in the file.
Result<Certificate> LoadCertificate(const std::string& path);
Result<Identity> LoadAuthority(const std::filesystem::path& dir);

// The text without those revocation lists for which `takes` says so. It gets each list's PEM block.
std::string WithoutLists(std::string_view pem, const std::function<bool(std::string_view)>& takes);
// Makes `dir`/grpc-ca.crt a copy of ca.pem with no revocation lists, which Java's reader cannot pass over.
Status WritePlainAuthority(const std::filesystem::path& dir);

}  // namespace sheaf
