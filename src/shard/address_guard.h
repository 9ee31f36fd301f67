// Finds out whether another shard node of the same name answers at the address that this one advertises, as
// on a cloned machine. A leader would count this one's copies although readers never reach it, until it has
// called the address itself (control/reach.h).
#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "protocol/reachability.h"

namespace sheaf {

class AddressGuard {
 public:
  // `security` must have an identity of its own, so that an answer binds the node to nothing.
  AddressGuard(const NodeInfo& self, const Security& security);
  AddressGuard(const AddressGuard&) = delete;
  AddressGuard& operator=(const AddressGuard&) = delete;
  ~AddressGuard() { reachability_.loop().Stop(); }

  Reachability& reachability() { return reachability_; }

  // kConflict if another process answers under this name. An address that is silent proves nothing.
  Status Check();
  // Checks from now on. `on_taken` runs at most once, on the guard's thread.
  void Watch(std::function<void()> on_taken);
  // What Watch found.
  Status Stop();

  // Whether a leader has called this process, or Watch's last call did not reach it. Then a leader's missed
  // calls are not explained by a firewall that has always kept controllers out. For any thread.
  bool MissesAreFaults() const { return reachability_.was_called() || missed_itself_; }

 private:
  Status Judge(const Result<ProcessToken>& answer) const;

  const std::string address_;
  std::atomic<bool> missed_itself_ = false;
  Status found_;  // for the loop's thread, until it has stopped
  Reachability reachability_;
};

}  // namespace sheaf
