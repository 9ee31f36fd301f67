// Finds out whether another shard node of the same name answers at the address that this one advertises, as
// on a cloned machine. A leader would count this one's copies although readers never reach it, until it has
// called the address itself (control/reach.h).
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "model/view.h"
#include "net/rpc_client.h"
#include "net/server.h"
#include "protocol/process_token.h"

namespace sheaf {

class AddressGuard {
 public:
  // `security` must have an identity of its own, so that an answer binds the node to nothing.
  AddressGuard(const NodeInfo& self, Security security);
  AddressGuard(const AddressGuard&) = delete;
  AddressGuard& operator=(const AddressGuard&) = delete;
  ~AddressGuard() { loop_.Stop(); }

  uint64_t draw() const { return token_.draw; }

  // Lets the server answer guards and leaders. Before it listens.
  void Route(Server& server) const;
  // kConflict if another process answers under this name. An address that is silent proves nothing.
  Status Check();
  // Checks from now on. `on_taken` runs at most once, on the guard's thread.
  void Watch(std::function<void()> on_taken);
  // What Watch found.
  Status Stop();

  // Whether a leader has called this process, or Watch's last call did not reach it. Then a leader's missed
  // calls are not explained by a firewall that has always kept controllers out. For any thread.
  bool MissesAreFaults() const { return *called_by_leader_ || missed_itself_; }

 private:
  void Ask(std::function<void(const Result<ProcessToken>&)> done);
  Status Judge(const Result<ProcessToken>& answer) const;

  const std::string address_;
  const ProcessToken token_;
  // Shared with the server, which may outlive this.
  const std::shared_ptr<std::atomic<bool>> called_by_leader_ = std::make_shared<std::atomic<bool>>();
  std::atomic<bool> missed_itself_ = false;
  Status found_;  // for the loop's thread, until it has stopped
  EventLoop loop_{"address"};
  RpcClient rpc_;
};

}  // namespace sheaf
