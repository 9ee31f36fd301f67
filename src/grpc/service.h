// The router's gRPC service (proto/sheaf/v1/lookup.proto), with reflection and health checks.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "model/view.h"
#include "net/callers.h"
#include "net/security.h"
#include "sheaf/lookup.h"
#include "sheaf/status.h"

namespace sheaf {

// Each call has a thread of gRPC's to itself, which does the parsing and the encryption, so that the routing
// threads only copy the rows.
class GrpcService {
 public:
  // Called from many threads. `exact_version` is 0 unless the caller asked for one.
  using Lookup = std::function<void(const Request& request, uint64_t exact_version, AnswerCallback done,
                                    const std::string& model)>;
  // One for each model. Also called from many threads.
  using Views = std::function<std::vector<std::shared_ptr<const View>>()>;

  // Callers need a certificate from the credentials' authority and, for lookups, the read right. Health
  // checks follow `ready`, which is polled from another thread. `security` was loaded from `credentials`.
  static Result<std::unique_ptr<GrpcService>> Start(const std::string& address,
                                                    const Credentials& credentials, const Security& security,
                                                    std::shared_ptr<Callers> callers, Lookup lookup,
                                                    Views views, std::function<Status()> ready);
  // Waits for the calls in progress, so whatever `lookup` uses must still be running.
  virtual ~GrpcService() = default;
};

}  // namespace sheaf
