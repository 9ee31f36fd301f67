// Gives a node's agent its threads, sockets and folder.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "http/endpoint.h"
#include "net/paced_link.h"
#include "net/rpc_client.h"
#include "net/server.h"
#include "protocol/reachability.h"
#include "shard/node_agent.h"

namespace sheaf {

struct ShardSettings {
  NodeOptions node;
  std::string listen;
  std::string http_listen;  // may be empty
  std::string data_dir;
  size_t threads = 1;
  Reachability* reachability = nullptr;  // one whose calls the server answers
};

// Threads:
//   serve      readers' calls, and nothing else
//   agent      decisions, heartbeats, hellos and HTTP; it never waits for the disk or copies rows
//   bulk       the sockets of repairs and outgoing uploads, Lane::kMemory  (low priority)
//   store      the sockets of incoming uploads, and Lane::kStore            (low priority)
//   catalog    Lane::kCatalog; it mostly waits for the disk, and every commit waits for it  (lowish priority)
// TLS handshakes have the process's HandshakeThread.
class ShardServer final : private NodeHost {
 public:
  // `on_halt` is called, on the agent's thread, if the node cannot go on. Stop() then gives the cause.
  static Result<std::unique_ptr<ShardServer>> Start(const ShardSettings& settings, const Security& security,
                                                    std::function<void()> on_halt);
  ~ShardServer() override;

  const std::string& address() const { return address_; }

  // Waits only for the disk work in progress. What was not yet acknowledged is lost, as in a crash.
  Status Stop();
  // The same, but in between it takes a moment to tell the leader.
  Status Leave();

 private:
  ShardServer(const ShardSettings& settings, const Security& security, std::unique_ptr<Env> env,
              std::function<void()> on_halt);

  Status Open(const ShardSettings& settings, const Security& security);
  void CloseSockets();
  void AddRoutes();
  void RouteToAgent(uint16_t type, Rights rights, std::vector<EventLoop*> loops);

  Time Now() const override;
  Time LeaseNow() const override;
  void After(Duration delay, Task task) override;
  void Run(Lane lane, Task work, Task done) override;
  void Call(const std::string& address, uint16_t type, Bytes request, Duration timeout,
            ReplyTask done) override;
  std::vector<std::string> FindServers(const std::vector<std::string>& configured) override;
  void CloseUploads() override { upload_client_.CloseUnused(); }
  void ReleaseSpareMemory() override;
  void Declare(const Uid& founding, Health health, Time lease_end) override;
  void Note(const std::string& text) override;
  void Warn(const std::string& text) override;
  void Halt(const Status& cause) override;

  std::unique_ptr<Env> env_;
  const Security security_;
  Uid founding_;  // the agent's thread only
  NodeAgent agent_;

  EventLoop agent_loop_{"agent"};
  EventLoop bulk_loop_{"bulk"};
  EventLoop store_loop_{"store"};
  EventLoop catalog_loop_{"catalog"};
  std::vector<std::unique_ptr<EventLoop>> serving_loops_;

  RpcClient control_client_;
  // Apart, because a peer reads an upload's connection on its store thread, which may be sealing.
  RpcClient repair_client_;
  RpcClient upload_client_;
  ReplyPacer reply_pacer_{bulk_loop_};
  std::unique_ptr<Server> server_;
  const std::shared_ptr<Callers> callers_ = server_->callers();
  std::unique_ptr<HttpEndpoint> http_;
  std::string address_;

  std::function<void()> on_halt_;
  Status halt_cause_;  // the agent's thread, until it has stopped
  std::atomic<bool> stopping_ = false;
};

}  // namespace sheaf
