#include "net/security.h"

#include "base/fork_gate.h"
#include "base/status.h"
#include "net/handshake.h"
#include "net/keyring.h"
#include "net/openssl_host.h"
#include "net/resolver.h"

namespace sheaf {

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
  // Before the hold, since a file system can hang.
  SHEAF_ASSIGN(const PemTexts texts, credentials.insecure ? PemTexts() : PemTexts::Read(credentials));
  const HoldForks hold;
  self.cluster.name = credentials.cluster;
  Security security(std::move(self));
  if (credentials.insecure) return security;
  const Role role = security.identity().hello().role;
  Result<Keys> loaded = Keys::Load(credentials, texts, role, /*renewal=*/false);
  FreeOpenSslThreadState();
  SHEAF_ASSIGN(Keys keys, std::move(loaded));
  if (!keys.own.cluster.empty()) security.identity().SetCluster({.name = keys.own.cluster});
  security.keyring_ = std::make_shared<Keyring>(credentials, role, std::move(keys));
  security.handshakes_ = HandshakeThread::OfProcess(role);
  return security;
}

Result<Security> Security::LoadForServer(const Credentials& credentials, Role role, std::string name) {
  return LoadAs(credentials, {.role = role, .name = std::move(name)});
}

Security Security::AsClient() const {
  Security client({.cluster = {.name = identity().cluster().name}});
  client.keyring_ = keyring_;
  client.handshakes_ = handshakes_;
  return client;
}

std::shared_ptr<const Keys> Security::keys() const { return keyring_ ? keyring_->current() : nullptr; }

void Security::Refresh() const {
  if (keyring_) keyring_->Refresh(identity().cluster().name, Now());
}

Status Security::CheckExpiry() const { return keyring_ ? keys()->own.CheckExpiry() : Status(); }

Status Security::CheckFiles() const { return keyring_ ? keyring_->trouble() : Status(); }

Result<Grant> Security::VerifyClient(std::string_view pem_chain) const {
  SHEAF_ASSIGN(Grant grant, keys()->VerifyClient(pem_chain));
  if (const ClusterId own = identity().cluster(); own.Contradicts({.name = grant.cluster})) {
    return Error(Code::kPermissionDenied, "it is for the cluster ", grant.cluster, ", and this is ",
                 own.name);
  }
  return grant;
}

}  // namespace sheaf
