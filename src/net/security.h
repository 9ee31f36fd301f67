// Who a process is, and what its peers may do.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "net/local_identity.h"
#include "sheaf/status.h"

struct ssl_ctx_st;

namespace sheaf {

class Resolver;

// A set of rights. A certificate grants those named by its subject's OU fields.
using Rights = uint8_t;
inline constexpr Rights kReadRight = 1;     // "read"
inline constexpr Rights kPublishRight = 2;  // "publish"
inline constexpr Rights kAdminRight = 4;    // "admin"
inline constexpr Rights kNodeRight = 8;     // "node": one of the cluster's servers; it may also read
inline constexpr Rights kAnyRight = kReadRight | kPublishRight | kAdminRight | kNodeRight;

// "read or admin"
std::string DescribeRights(Rights rights);

// PEM files, unless `insecure`.
struct Credentials {
  bool insecure = false;
  std::string ca;
  std::string cert;
  std::string key;
  std::string cluster;  // its name; if empty, the one in the certificate's subject, if any
};

// Loaded credentials, and the identity that goes with them. Copies are cheap and share that identity, and any
// thread may use them.
//
// Both sides of a connection show a certificate from the cluster's CA, and a server's must have the node
// right. Host names are not checked, because identity is not an address.
class Security {
 public:
  // For a client.
  static Result<Security> Load(const Credentials& credentials);
  // For one of the cluster's servers: also checks that its peers would accept the certificate.
  static Result<Security> LoadForServer(const Credentials& credentials, Role role, std::string name);
  // Plain text, with every right for every peer.
  static Security Insecure(Hello self = {}) { return Security(std::move(self)); }

  LocalIdentity& identity() const { return *identity_; }
  const std::shared_ptr<Resolver>& resolver() const { return resolver_; }
  // Before any copy is made.
  void set_resolver(std::shared_ptr<Resolver> resolver) { resolver_ = std::move(resolver); }

  // Null if insecure.
  ssl_ctx_st* context() const { return context_.get(); }

 private:
  explicit Security(Hello self);
  static Result<Security> LoadAs(const Credentials& credentials, Hello self);

  std::shared_ptr<LocalIdentity> identity_;
  std::shared_ptr<Resolver> resolver_;
  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace sheaf
