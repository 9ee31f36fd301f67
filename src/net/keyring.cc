#include "net/keyring.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <filesystem>

#include "base/file.h"
#include "base/fork_gate.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/metrics.h"
#include "base/status.h"
#include "net/tls_stream.h"

namespace sheaf {
namespace {

struct FreeCertificates {
  void operator()(STACK_OF(X509) * certificates) const { sk_X509_pop_free(certificates, X509_free); }
};
using Certificates = std::unique_ptr<STACK_OF(X509), FreeCertificates>;

Result<Certificates> ParseCertificates(std::string_view pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  Certificates certificates(sk_X509_new_null());
  while (X509* next =
             text && certificates ? PEM_read_bio_X509_AUX(text.get(), nullptr, nullptr, nullptr) : nullptr) {
    if (sk_X509_push(certificates.get(), next) == 0) X509_free(next);
  }
  const bool whole = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  if (!whole || sk_X509_num(certificates.get()) <= 0)
    return Error(Code::kInvalidArgument, "no certificate, or a damaged one");
  return certificates;
}

Result<Certificates> ReadCertificates(const std::string& path) {
  const Result<std::string> text = ReadFile(path);
  Result<Certificates> read = text.ok() ? ParseCertificates(*text) : text.status();
  if (!read.ok())
    return Error(Code::kInvalidArgument, "cannot use \"", path, "\": ", read.status().message());
  return read;
}

bool SignedAnother(X509* authority, const Certificates& all) {
  for (int i = 0; i < sk_X509_num(all.get()); ++i) {
    X509* other = sk_X509_value(all.get(), i);
    if (X509_self_signed(other, 0) != 1 && X509_check_issued(authority, other) == X509_V_OK) return true;
  }
  return false;
}

// `purpose` is OpenSSL's name for what the holder wants to be.
Result<Grant> Verify(SSL_CTX* context, const Certificates& chain, const char* purpose) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  if (!check ||
      X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), sk_X509_value(chain.get(), 0),
                          chain.get()) != 1 ||
      X509_STORE_CTX_set_default(check.get(), purpose) != 1) {
    return Error(Code::kNoSpace, TakeTlsError());
  }
  if (X509_verify_cert(check.get()) == 1) return Grant::Of(X509_STORE_CTX_get0_chain(check.get()));
  ERR_clear_error();
  return Error(Code::kPermissionDenied, X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
}

// A file that cannot be read counts as empty, and loading it then says why.
uint64_t ChecksumOf(const Credentials& files) {
  uint64_t checksum = 0;
  for (const std::string* path : {&files.ca, &files.cert, &files.key}) {
    const Result<std::string> text = ReadFile(*path);
    checksum = Mix(checksum) ^ (text.ok() ? Checksum(*text) : 0);
  }
  return checksum;
}

}  // namespace

Result<Keys> Keys::Load(const Credentials& files, Role role, bool renewal) {
  const HoldForks hold;
  Keys keys{.checksum = ChecksumOf(files)};  // first, so that a change from here on is noticed later
  SHEAF_ASSIGN(keys.context, TlsStream::NewContext());
  SSL_CTX* context = keys.context.get();
  const auto unusable = [](const std::string& path) {
    return Error(Code::kInvalidArgument, "cannot use \"", path, "\": ", TakeTlsError());
  };

  SHEAF_ASSIGN(const Certificates authorities, ReadCertificates(files.ca));
  X509_STORE* trusted = SSL_CTX_get_cert_store(context);
  X509_STORE_set_flags(trusted, X509_V_FLAG_PARTIAL_CHAIN);
  for (int i = 0; i < sk_X509_num(authorities.get()); ++i) {
    X509* authority = sk_X509_value(authorities.get(), i);
    keys.has_root |= X509_self_signed(authority, 0) == 1;
    if (SignedAnother(authority, authorities)) continue;
    if (X509_STORE_add_cert(trusted, authority) != 1) return unusable(files.ca);
    keys.authorities.insert(KeyDigest(authority));
  }

  SHEAF_ASSIGN(const Certificates own, ReadCertificates(files.cert));
  if (SSL_CTX_use_certificate_chain_file(context, files.cert.c_str()) != 1) return unusable(files.cert);
  if (SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return unusable(files.key);
  }
  keys.own = Grant::Of(own.get());
  if (const Status valid = keys.own.CheckExpiry(); !valid.ok())
    return Error(Code::kPermissionDenied, files.cert, ": ", valid.message());
  if (ClusterId{.name = keys.own.cluster}.Contradicts({.name = files.cluster})) {
    return Error(Code::kInvalidArgument, files.cert, " is for the cluster ", keys.own.cluster,
                 renewal ? ", but this is " : ", but the configuration names ", files.cluster);
  }

  const auto verify = [&](const char* purpose) -> Status {
    const Result<Grant> verified = Verify(context, own, purpose);
    if (!verified.ok()) {
      return Error(Code::kInvalidArgument, files.cert, " is not valid under ", files.ca, ": ",
                   verified.status().message());
    }
    keys.own = *verified;
    return {};
  };
  if (role != Role::kClient) {
    if ((keys.own.rights & RightsFor(role)) == 0) {
      return Error(Code::kInvalidArgument, files.cert, " lacks the ", DescribeRights(RightsFor(role)),
                   " right, which a ", DescribeRoles(AnyOf(role)), " needs");
    }
    SHEAF_TRY(verify("ssl_server"));
  }
  if (Status verified = verify("ssl_client"); !verified.ok() && (role != Role::kClient || renewal))
    return verified;
  return keys;
}

Result<Grant> Keys::VerifyClient(std::string_view pem_chain) const {
  SHEAF_ASSIGN(const Certificates chain, ParseCertificates(pem_chain));
  return Verify(context.get(), chain, "ssl_client");
}

Keyring::Keyring(Credentials files, Role role, Keys first) : files_(std::move(files)), role_(role) {
  // The host may change its working directory.
  for (std::string* path : {&files_.ca, &files_.cert, &files_.key}) {
    std::error_code ignored;
    *path = std::filesystem::absolute(*path, ignored);
  }
  Adopt(std::move(first));
}

std::shared_ptr<const Keys> Keyring::current() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

Status Keyring::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void Keyring::Refresh(const std::string& cluster_name, Time now) {
  Time due = next_look_.load();
  if (now < due || !next_look_.compare_exchange_strong(due, now + kRefreshInterval)) return;
  Status outcome = Reload(cluster_name);
  if (!outcome.ok()) outcome = outcome.Within("still using the certificates that it last loaded");
  if (!outcome.ok() && trouble().code() != outcome.code()) LogWarning(outcome.message());
  const std::lock_guard lock(mutex_);
  trouble_ = std::move(outcome);
}

Status Keyring::Reload(const std::string& cluster_name) {
  if (ChecksumOf(files_) == current()->checksum) return {};
  Credentials files = files_;
  files.cluster = cluster_name;
  SHEAF_ASSIGN(Keys keys, Keys::Load(files, role_, /*renewal=*/true));
  Adopt(std::move(keys));
  LogInfo("reloaded ", files_.cert, " and ", files_.ca);
  return {};
}

void Keyring::Adopt(Keys keys) {
  if (role_ != Role::kClient) {
    ExpiredCertificates().Add(0);
    GetGauge("sheaf_certificate_expiry_timestamp_seconds",
             "When this server's certificate, or its authority's, expires.")
        .Set(static_cast<double>(keys.own.expires_unix_s));
  }
  auto other = std::make_shared<const Keys>(std::move(keys));
  const std::lock_guard lock(mutex_);
  current_.swap(other);
}

}  // namespace sheaf
