// Who a process is, and whom it trusts.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "net/grant.h"
#include "net/local_identity.h"
#include "sheaf/status.h"

struct ssl_ctx_st;

namespace sheaf {

class HandshakeThread;
class Keyring;
class Resolver;
struct Keys;

// PEM files, unless `insecure`.
struct Credentials {
  bool insecure = false;
  std::string ca;
  std::string cert;
  std::string key;
  std::string cluster;  // its name; if empty, the one in the certificate's subject, if any
};

// The right that a process needs to claim a role; any will do for a client.
Rights RightsFor(Role role);

// Loaded credentials, and the identity that goes with them. Copies are cheap and share that identity, and any
// thread may use them.
//
// Both sides of a connection show a certificate that one of the cluster's authorities signed itself, and a
// server's must have the right for its role. Those authorities are the ones in `ca` that lie above no other
// there, so a root beside the cluster's intermediate lets nobody else in. Host names are not checked, because
// identity is not an address.
class Security {
 public:
  // For a client.
  static Result<Security> Load(const Credentials& credentials);
  // For one of the cluster's servers: also checks that its peers would accept the certificate.
  static Result<Security> LoadForServer(const Credentials& credentials, Role role, std::string name);
  // Plain text, with every right for every peer.
  static Security Insecure(Hello self = {}) { return Security(std::move(self)); }

  // For a server's calls as a client would make them: the same certificates, and an identity of their own.
  Security AsClient() const;

  LocalIdentity& identity() const { return *identity_; }
  const std::shared_ptr<Resolver>& resolver() const { return resolver_; }
  // Before any copy is made.
  void set_resolver(std::shared_ptr<Resolver> resolver) { resolver_ = std::move(resolver); }

  // Fails once this process's own certificate has expired. A server is then not ready.
  Status CheckExpiry() const;

  // Takes renewed files. It looks at most once a second, so whatever happens often may call it.
  void Refresh() const;
  // Fails while the files differ from what is in use, and cannot be taken.
  Status CheckFiles() const;

  // For a client that is judged again after its handshake: its certificate, then any intermediates. Not if
  // insecure. The grant may have expired.
  Result<Grant> VerifyClient(std::string_view pem_chain) const;

  // What new connections use (net/keyring.h). Null if insecure.
  std::shared_ptr<const Keys> keys() const;
  // Not if insecure.
  HandshakeThread& handshakes() const { return *handshakes_; }

 private:
  explicit Security(Hello self);
  static Result<Security> LoadAs(const Credentials& credentials, Hello self);

  std::shared_ptr<LocalIdentity> identity_;
  std::shared_ptr<Resolver> resolver_;
  std::shared_ptr<Keyring> keyring_;
  std::shared_ptr<HandshakeThread> handshakes_;
};

}  // namespace sheaf
