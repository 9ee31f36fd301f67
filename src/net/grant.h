// What a verified certificate lets its holder do, and until when.
#pragma once

#include <cstdint>
#include <limits>
#include <string>

#include "base/metrics.h"
#include "model/model_name.h"
#include "sheaf/status.h"

struct stack_st_X509;
struct x509_st;

namespace sheaf {

// A set of rights. A certificate grants those named by its subject's OU fields.
using Rights = uint8_t;
inline constexpr Rights kReadRight = 1;
inline constexpr Rights kPublishRight = 2;
inline constexpr Rights kAdminRight = 4;
inline constexpr Rights kNodeRight = 8;     // a shard node; it includes the first
inline constexpr Rights kRouterRight = 16;  // so does this
inline constexpr Rights kControllerRight = 32;
inline constexpr Rights kServerRights = kNodeRight | kRouterRight | kControllerRight;
inline constexpr Rights kAnyRight = kReadRight | kPublishRight | kAdminRight | kServerRights;

// "read or admin"
std::string DescribeRights(Rights rights);

// The default is that of an insecure cluster.
struct Grant {
  static constexpr int64_t kRevoked = 0;  // as `expires_unix_s`

  Rights rights = kAnyRight;
  std::string holder;   // the common name
  std::string cluster;  // from the OU field "cluster:NAME", if there is one
  int64_t expires_unix_s = std::numeric_limits<int64_t>::max();  // the earliest in the chain
  std::string authority;                                         // the KeyDigest of the last in the chain
  std::string serial;                                            // the holder's SerialOf

  // From the OU fields "model:PATTERN". Without one, it is the default model, or all for an administrator. A
  // server always has all.
  ModelScope models;

  // The holder's certificate comes first. A server's never grants publish or admin, whatever it says, and
  // one with a field that is not text grants nothing.
  static Grant Of(const stack_st_X509* chain);

  bool is_revoked() const { return expires_unix_s == kRevoked; }
  bool SameButForExpiry(const Grant& other) const;
  // kUnavailable once it has expired, or is revoked.
  Status CheckExpiry() const;
};

// Identifies a certificate's public key, so it outlasts a renewal that keeps the key.
std::string KeyDigest(const x509_st* certificate);

Counter& ExpiredCertificates();

}  // namespace sheaf
