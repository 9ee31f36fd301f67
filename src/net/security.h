// Who a process is, and what its peers may do.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "sheaf/status.h"

struct ssl_ctx_st;

namespace sheaf {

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
};

// Loaded credentials. Copies are cheap, and any thread may use them.
//
// Both sides of a connection show a certificate from the cluster's CA, and a server's must have the node
// right. Host names are not checked, because identity is not an address.
class Security {
 public:
  static Result<Security> Load(const Credentials& credentials);
  // For one of the cluster's servers: also checks that its peers would accept the certificate.
  static Result<Security> LoadForServer(const Credentials& credentials);
  // Plain text, with every right for every peer.
  static Security Insecure() { return {}; }

  // Null if insecure.
  ssl_ctx_st* context() const { return context_.get(); }

 private:
  Security() = default;

  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace sheaf
