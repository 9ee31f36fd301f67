// The router's gRPC service (proto/sheaf/v1/lookup.proto), with reflection and health checks.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "grpc/connection.h"
#include "grpc/lookup_method.h"
#include "model/view.h"
#include "net/lobby.h"
#include "net/socket.h"

namespace sheaf {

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
  };

  static Result<std::unique_ptr<GrpcService>> Start(const std::string& address, const Security& security,
                                                    int threads, const Backend& backend,
                                                    GrpcMemoryLimits limits = {});
  GrpcService(const GrpcService&) = delete;
  GrpcService& operator=(const GrpcService&) = delete;
  // Gives the calls in progress a second. Lookups may end later.
  ~GrpcService();

  // With the real port.
  const std::string& address() const { return listener_->address(); }

 private:
  struct Worker {
    std::shared_ptr<EventLoop> loop;
    std::vector<std::weak_ptr<GrpcConnection>> connections;  // for the loop's thread only
    Lobby<GrpcConnection> lobby;                             // likewise
  };

  explicit GrpcService(GrpcSetting setting) : setting_(std::move(setting)) {}

  void OnAccept(Fd socket);
  // Returns how many were still open.
  size_t ForEachConnection(void (GrpcConnection::*action)());

  const GrpcSetting setting_;
  std::vector<Worker> workers_;
  size_t accepted_ = 0;  // for the first worker's thread only
  std::unique_ptr<Listener> listener_;
};

}  // namespace sheaf
