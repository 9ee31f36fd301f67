#include "net/security.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/status.h"
#include "net/resolver.h"
#include "net/tls_handshake.h"

namespace sheaf {
namespace {

// A system's settings may put P-384 first, which quadruples the cost of a handshake and adds nothing to
// AES-128 and P-256 certificates. It stays acceptable, for peers that offer it. OpenSSL ignores a list that
// names a group it lacks, so the post-quantum one is used from 3.5 on, and a system without X25519 keeps its
// own.
void PreferQuickKeyExchange(SSL_CTX* context) {
  for (const char* groups : {"X25519MLKEM768:X25519:P-256:P-384:P-521", "X25519:P-256:P-384:P-521"}) {
    if (SSL_CTX_set1_groups_list(context, groups) == 1) break;
  }
  ERR_clear_error();
}

}  // namespace

std::string DescribeRights(Rights rights) {
  std::string text;
  for (const auto& [right, name] : kRightNames) {
    if ((rights & right) != 0) text += Cat(text.empty() ? "" : " or ", name);
  }
  return text;
}

Security::Security(Hello self)
    : identity_(std::make_shared<LocalIdentity>(std::move(self))), resolver_(std::make_shared<Resolver>()) {}

Result<Security> Security::Load(const Credentials& credentials) { return LoadAs(credentials, {}); }

Result<Security> Security::LoadAs(const Credentials& credentials, Hello self) {
  self.cluster.name = credentials.cluster;
  Security security(std::move(self));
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
  if (const ClusterId certified{.name = ClusterNameOf(SSL_CTX_get0_certificate(context))};
      !certified.name.empty()) {
    if (certified.Contradicts(security.identity().cluster())) {
      return Error(Code::kInvalidArgument, credentials.cert, " is for the cluster ", certified.name,
                   ", but the configuration names ", credentials.cluster);
    }
    security.identity().SetCluster(certified);
  }
  TlsHandshake::Configure(context);
  PreferQuickKeyExchange(context);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // The peer has the CA already, and thousands of handshakes may be waiting at once.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  return security;
}

Result<Security> Security::LoadForServer(const Credentials& credentials, Role role, std::string name) {
  SHEAF_ASSIGN(Security security, LoadAs(credentials, {.role = role, .name = std::move(name)}));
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
