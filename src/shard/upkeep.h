// Paces the store's background work: compaction, freeing memory, and the scrub.
#pragma once

#include <functional>
#include <optional>

#include "shard/node_context.h"
#include "store/store.h"

namespace sheaf {

// Both share the store's lane with uploads and seals, so they take small steps with pauses between.
class Upkeep {
 public:
  // `on_scrubbed` is called after each step of the scrub.
  Upkeep(NodeContext& context, Env& env, ShardStore& store,
         std::function<void(const ScrubProgress&)> on_scrubbed);

  void Start();

  // A copy was added, deleted or sent to a peer.
  void Poke();

  // While a draft is open, its writers get more of the disk, unless the work is urgent.
  void SetYielding(bool yielding);

  // Why a damaged file has not been rewritten, while that fails. Otherwise ok.
  Status MendingFailure() const;

 private:
  void MaintainAfter(Duration delay);
  void OnMaintained(const Result<bool>& more);
  void Scrub();
  void ScheduleFirstPurge(std::optional<int64_t> due_s);
  void Purge();
  void RecordPurgeDue(int64_t due_s);
  int64_t UnixSeconds() const;
  Duration SomeOf(Duration longest);
  Duration StepPause() const;
  Duration ScrubPeriod() const;

  NodeContext& context_;
  Env& env_;
  ShardStore& store_;
  std::function<void(const ScrubProgress&)> on_scrubbed_;

  Time maintain_at_ = kNever;
  std::optional<int64_t> next_purge_s_;  // to be recorded once the running purge has ended
  uint64_t scrub_pass_bytes_ = 0;
  bool maintaining_ = false;
  bool poked_ = false;   // since the store last had nothing to do
  bool worked_ = false;  // since spare memory was last released
  bool yielding_ = false;
  bool failing_ = false;
  Status mending_failure_;
};

}  // namespace sheaf
