// Whether the address that a server advertises leads to it yet (journal/ready-for-the-next.md).
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "model/view.h"
#include "net/rpc_client.h"
#include "net/server.h"
#include "protocol/process_token.h"

namespace sheaf {

// A host may know its own name long before others do, so the server asks a few peers of its own role to call
// it. All that answer must get through, with full-sized packets. If none of them all answers, as when it is
// the last, its own call or any other is enough. Once reached, it asks no more.
//
// It has a thread of its own, and any thread may call.
class Reachability {
 public:
  static constexpr Duration kCallPatience = 1s;

  // `security` must have an identity of its own, which no answer binds to a cluster.
  Reachability(const Security& security, Role role, const NodeInfo& self);
  Reachability(const Reachability&) = delete;
  Reachability& operator=(const Reachability&) = delete;
  ~Reachability() { loop_.Stop(); }

  EventLoop& loop() { return loop_; }
  const ProcessToken& token() const { return token_; }

  // Lets the server answer such calls, and make them for its peers. Before it listens. It must not outlive
  // this.
  void Route(Server& server);

  // The servers of its role, as far as they are known now. Nothing is asked before the first call.
  void SetPeers(std::vector<NodeInfo> peers);

  // Another server has called this one.
  void NoteCalled() { was_called_ = true; }
  bool was_called() const { return was_called_; }

  // Who answers at the address. `done` runs on the loop.
  void Call(const std::string& address, std::function<void(const Result<ProcessToken>&)> done,
            std::string padding = "", Duration patience = kCallPatience);

  // kUnavailable, with the cause, until it has been reached.
  Status Check() const;

 private:
  void BeginRound();
  void AskMorePeers();
  void OnCalledBack(const std::string& peer, const Result<CalledBack>& reply);
  void CallItself();
  Status Judge(const Result<ProcessToken>& answer, const std::string& caller) const;
  void EndRound(const Status& verdict);

  const Role role_;
  const std::string address_;
  const ProcessToken token_;
  std::atomic<bool> was_called_ = false;
  mutable std::mutex mutex_;
  Status verdict_;  // guarded by mutex_

  // For the loop's thread.
  std::optional<std::vector<NodeInfo>> peers_;
  std::vector<NodeInfo> unasked_;  // in this round
  size_t confirmations_ = 0;
  size_t silences_ = 0;
  size_t awaited_ = 0;
  Status objection_;  // in this round
  Random random_{RandomSeed()};
  EventLoop loop_{"address"};
  RpcClient rpc_;
};

}  // namespace sheaf
