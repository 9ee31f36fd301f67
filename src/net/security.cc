#include "net/security.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/file.h"
#include "base/fork_gate.h"
#include "base/metrics.h"
#include "base/status.h"
#include "net/resolver.h"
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

}  // namespace

Rights RightsFor(Role role) {
  if (role == Role::kClient) return kAnyRight;
  if (role == Role::kController) return kControllerRight;
  return role == Role::kRouter ? kRouterRight : kNodeRight;
}

Security::Security(Hello self)
    : identity_(std::make_shared<LocalIdentity>(std::move(self))), resolver_(std::make_shared<Resolver>()) {}

Result<Security> Security::Load(const Credentials& credentials) { return LoadAs(credentials, {}); }

Result<Security> Security::LoadAs(const Credentials& credentials, Hello self) {
  SHEAF_TRY(ProcessGuard().Check());
  const HoldForks hold;
  self.cluster.name = credentials.cluster;
  Security security(std::move(self));
  if (credentials.insecure) return security;
  SHEAF_ASSIGN(security.context_, TlsStream::NewContext());
  SSL_CTX* context = security.context();
  const auto unusable = [](const std::string& path) {
    return Error(Code::kInvalidArgument, "cannot use \"", path, "\": ", TakeTlsError());
  };

  SHEAF_ASSIGN(const Certificates authorities, ReadCertificates(credentials.ca));
  X509_STORE* trusted = SSL_CTX_get_cert_store(context);
  X509_STORE_set_flags(trusted, X509_V_FLAG_PARTIAL_CHAIN);
  for (int i = 0; i < sk_X509_num(authorities.get()); ++i) {
    X509* authority = sk_X509_value(authorities.get(), i);
    security.has_root_ |= X509_self_signed(authority, 0) == 1;
    if (!SignedAnother(authority, authorities) && X509_STORE_add_cert(trusted, authority) != 1)
      return unusable(credentials.ca);
  }

  SHEAF_ASSIGN(const Certificates own, ReadCertificates(credentials.cert));
  if (SSL_CTX_use_certificate_chain_file(context, credentials.cert.c_str()) != 1)
    return unusable(credentials.cert);
  if (SSL_CTX_use_PrivateKey_file(context, credentials.key.c_str(), SSL_FILETYPE_PEM) != 1)
    return unusable(credentials.key);
  security.own_ = Grant::Of(own.get());
  if (const Status valid = security.CheckExpiry(); !valid.ok()) {
    return Error(Code::kPermissionDenied, credentials.cert, ": ", valid.message());
  }

  if (const ClusterId certified{.name = security.own_.cluster}; !certified.name.empty()) {
    if (certified.Contradicts(security.identity().cluster())) {
      return Error(Code::kInvalidArgument, credentials.cert, " is for the cluster ", certified.name,
                   ", but the configuration names ", credentials.cluster);
    }
    security.identity().SetCluster(certified);
  }
  return security;
}

Result<Security> Security::LoadForServer(const Credentials& credentials, Role role, std::string name) {
  SHEAF_ASSIGN(Security security, LoadAs(credentials, {.role = role, .name = std::move(name)}));
  if (credentials.insecure) return security;
  if ((security.own_.rights & RightsFor(role)) == 0) {
    return Error(Code::kInvalidArgument, credentials.cert, " lacks the ", DescribeRights(RightsFor(role)),
                 " right, which a ", DescribeRoles(AnyOf(role)), " needs");
  }
  SHEAF_ASSIGN(const Certificates own, ReadCertificates(credentials.cert));
  for (const char* purpose : {"ssl_server", "ssl_client"}) {
    const Result<Grant> verified = Verify(security.context(), own, purpose);
    if (!verified.ok()) {
      return Error(Code::kInvalidArgument, credentials.cert, " is not valid under ", credentials.ca, ": ",
                   verified.status().message());
    }
    security.own_ = *verified;
  }
  ExpiredCertificates().Add(0);
  GetGauge("sheaf_certificate_expiry_timestamp_seconds",
           "When this server's certificate, or its authority's, expires.")
      .Set(static_cast<double>(security.own_.expires_unix_s));
  return security;
}

Result<Grant> Security::VerifyClient(std::string_view pem_chain) const {
  SHEAF_ASSIGN(const Certificates chain, ParseCertificates(pem_chain));
  SHEAF_ASSIGN(Grant grant, Verify(context(), chain, "ssl_client"));
  if (const ClusterId own = identity().cluster(); own.Contradicts({.name = grant.cluster})) {
    return Error(Code::kPermissionDenied, "it is for the cluster ", grant.cluster, ", and this is ",
                 own.name);
  }
  return grant;
}

}  // namespace sheaf
