// Finds out whether a node's disk is full, failing or slow, also while nothing is being published.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "protocol/node_messages.h"
#include "shard/guarded_disk.h"
#include "shard/node_context.h"

namespace sheaf {

class DiskWatch {
 public:
  DiskWatch(NodeContext& context, GuardedDisk& disk) : context_(context), disk_(disk) {}

  // Call it about twice a second. `refusal` is the disk's failure to take a copy that is still wanted, or ok.
  // `candidates` are the identities of those that the node holds.
  void Tick(const Status& refusal, std::set<Uid> candidates = {});
  void Describe(Heartbeat& heartbeat) const;
  // A slow disk would fall behind again after any pause in the deltas, so it asks for none.
  void Describe(std::vector<CopyReport>& copies) const;

  // No version may be confirmed on the word of a disk that does not give back what it takes. But only a probe
  // that began after the seal fails a held candidate, since the disk may have been mended before that.
  void JudgeCandidate(CopyReport& held) const;

  // How the last try to write a new file and read it back ended.
  const Status& last_probe() const { return last_probe_; }

 private:
  NodeContext& context_;
  GuardedDisk& disk_;

  Status failure_;
  Time failing_since_;
  Time probed_at_;
  bool probing_ = false;
  Status last_probe_;
  std::set<Uid> probed_candidates_;  // that were held when it began
  bool measuring_ = false;
  std::optional<uint64_t> free_bytes_;
  std::optional<uint64_t> oldest_call_;
  Time oldest_call_since_;
  Time slow_until_;
};

}  // namespace sheaf
