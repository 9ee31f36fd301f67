// Lets a shard node or router take read calls in datagrams, and issue passes.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/server.h"
#include "wire/issuer.h"
#include "wire/sealer.h"

namespace sheaf {

// Each serving loop has a socket of its own, on the server's address. A call reaches the handler as it would
// on a connection, with the same rights, limits and health. The secrets and the issuer live on the server's
// loop.
class DatagramServer {
 public:
  struct Options {
    std::vector<EventLoop*> loops;
    Server::Handler on_call;
    Issuer::Members members;  // It runs on the server's loop.
    bool is_eager = false;    // see Issuer
  };

  // Before the server listens, since this adds routes to it. `loop` is the server's.
  DatagramServer(EventLoop& loop, Server& server, const Security& security, Options options);
  DatagramServer(const DatagramServer&) = delete;
  DatagramServer& operator=(const DatagramServer&) = delete;
  // After the server's, and from none of the loops, which must outlive it. No handler runs afterwards.
  ~DatagramServer();

  // With the address on which the server listens. Until this has succeeded, no permit or pass is given.
  Status Listen(const std::string& address);

 private:
  class Worker;

  Result<PermitReply> GivePermit(const Connection& issuer);
  Result<Passes> Issue(const Bytes& request, const Connection& reader);
  void Tick();
  void UpdateRules();

  EventLoop& loop_;
  const Security security_;
  const Options options_;
  const std::shared_ptr<Callers> callers_;

  // The loop's.
  std::vector<std::shared_ptr<Worker>> workers_;
  std::optional<Issuer> issuer_;
  std::shared_ptr<const Keys> keys_;
  ClusterWatch watch_{security_};
  EntryRules rules_;
  uint64_t permits_ = 0;
  EventLoop::Timer timer_;
};

}  // namespace sheaf
