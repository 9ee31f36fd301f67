// Judges a gRPC connection's certificate anew for each call, by the authorities in force.
#pragma once

#include <ctime>
#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "net/security.h"

namespace sheaf {

class GrpcGate {
 public:
  explicit GrpcGate(Security security) : security_(std::move(security)) {}

  // After the handshake.
  void SetCertificate(std::string pem, std::optional<Grant> as_verified) {
    certificate_ = std::move(pem);
    holder_ = as_verified ? as_verified->holder : "";
    last_genuine_ = std::move(as_verified);
  }
  const std::string& holder() const { return holder_; }
  // Fails unless the caller has one of `rights`. It sets `grant` whenever the certificate is genuine.
  Status Admit(Rights rights, Grant& grant);
  // As of the last Admit. The certificate was genuine on this connection, and has been revoked, or its
  // authority removed.
  bool is_disowned() const { return disowned_; }
  // As of the last Admit. It has expired, or has come close to that since the connection began.
  bool is_expiring() const { return expiring_; }

 private:
  const Security security_;
  std::string certificate_;
  std::string holder_;
  // Verifying costs far more than a lookup, so the verdict stands while the keys and the cluster's name do.
  std::shared_ptr<const Keys> judged_by_;
  uint64_t judged_at_change_ = 0;
  Result<Grant> verdict_ = Grant();
  Time next_warning_;
  const int64_t began_unix_s_ = time(nullptr);
  std::optional<Grant> last_genuine_;
  bool disowned_ = false;
  bool expiring_ = false;
};

}  // namespace sheaf
