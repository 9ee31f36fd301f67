// The router's gRPC service (proto/sheaf/v1/lookup.proto), with reflection and health checks.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "grpc/arrival.h"
#include "grpc/connection.h"
#include "grpc/lookup_method.h"
#include "model/view.h"
#include "net/socket.h"

namespace sheaf {

struct GrpcLimits {
  GrpcMemoryLimits memory;
  GrpcRedial redial;
  // When the service stops: how long callers have to hear of that, and then how long their calls may take.
  Duration notice = 1s;
  Duration last_calls = GrpcCall::kLongestDeadline;
};

// It accepts, encrypts and judges certificates with the same code and keys as Sheaf's own port.
class GrpcService {
 public:
  // With one view for each model.
  using OnListed = std::function<void(std::vector<std::shared_ptr<const View>>, bool in_doubt)>;
  // The functions are called from many threads.
  struct Backend {
    std::shared_ptr<Callers> callers;
    RouterLookup lookup;
    std::function<void(Time wanted_by, OnListed)> list;
    std::function<Status()> ready;
    std::function<Time()> peer_started_at;
  };

  static Result<std::unique_ptr<GrpcService>> Start(const std::string& address, const Security& security,
                                                    int threads, const Backend& backend,
                                                    const GrpcLimits& limits = {});
  GrpcService(const GrpcService&) = delete;
  GrpcService& operator=(const GrpcService&) = delete;
  // Gives its callers notice, and waits for their calls, within the limits. Lookups may end later.
  ~GrpcService();

  // With the real port.
  const std::string& address() const { return listener_->address(); }

 private:
  struct Worker {
    std::shared_ptr<EventLoop> loop;
    std::vector<std::weak_ptr<GrpcConnection>> connections;  // for the loop's thread only
  };

  GrpcService(const Security& security, const Backend& backend, const GrpcLimits& limits);

  void OnAccept(Fd socket);
  void OnOpen(GrpcPipe pipe, std::string first_bytes);
  void FinishHandshakes();
  void ForEachConnection(const std::function<void(GrpcConnection&)>& action);
  void WaitWhileAny(Duration patience, const std::function<bool(const GrpcConnection&)>& holds);

  const GrpcLimits limits_;
  std::atomic<bool> stopping_ = false;
  const GrpcSetting setting_;
  std::vector<Worker> workers_;
  std::vector<std::weak_ptr<GrpcArrival>> arrivals_;  // for the handshakes' thread only
  size_t opened_ = 0;                                 // likewise
  std::unique_ptr<EventLoop> handshakes_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace sheaf
