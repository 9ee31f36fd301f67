#include "net/security.h"

#include <openssl/ssl.h>

#include "base/status.h"
#include "net/tls_session.h"

namespace sheaf {

std::string DescribeRights(Rights rights) {
  std::string text;
  for (const auto& [right, name] : kRightNames) {
    if ((rights & right) != 0) text += Cat(text.empty() ? "" : " or ", name);
  }
  return text;
}

Result<Security> Security::Load(const Credentials& credentials) {
  Security security;
  if (credentials.insecure) return security;
  security.context_.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = security.context();
  SHEAF_CHECK(context != nullptr);

  const auto unusable = [](const std::string& path) {
    return Error(Code::kInvalidArgument, "cannot use \"", path, "\": ", TakeTlsError());
  };
  if (SSL_CTX_load_verify_file(context, credentials.ca.c_str()) != 1) return unusable(credentials.ca);
  if (SSL_CTX_use_certificate_chain_file(context, credentials.cert.c_str()) != 1)
    return unusable(credentials.cert);
  if (SSL_CTX_use_PrivateKey_file(context, credentials.key.c_str(), SSL_FILETYPE_PEM) != 1) {
    return unusable(credentials.key);
  }
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // The peer has the CA already, and a reader holds thousands of mostly idle connections.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  return security;
}

Result<Security> Security::LoadForServer(const Credentials& credentials) {
  SHEAF_ASSIGN(Security security, Load(credentials));
  if (credentials.insecure) return security;
  X509* certificate = SSL_CTX_get0_certificate(security.context());
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(security.context(), &chain);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  SHEAF_CHECK(
      X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(security.context()), certificate, chain) == 1);
  if (X509_verify_cert(check.get()) != 1) {
    return Error(Code::kInvalidArgument, credentials.cert, " is not valid under ", credentials.ca, ": ",
                 X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  if ((RightsOf(certificate) & kNodeRight) == 0) {
    return Error(Code::kInvalidArgument, credentials.cert, " lacks the node right, which a server needs");
  }
  return security;
}

}  // namespace sheaf
