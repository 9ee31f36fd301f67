// What one thread has learned from the outcomes of its batches, for those to come. It owns no socket, thread
// or clock.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "batch/batch.h"
#include "engine/detour.h"
#include "engine/replica_gathering.h"

namespace sheaf {

// Batches tell it what happened, and PathChooser reads the result: which lane to use, whether to gather on
// one replica, and whether to go round the routers.
class Steering {
 public:
  struct Options {
    bool is_automatic = false;  // the path; no other has detours
    bool all_lanes = false;     // as for PathChooser
    size_t thread = 0;
  };

  explicit Steering(const Options& options) : options_(options) {}

  // Whenever their peers or versions change.
  void SetRoutes(const Routes& routes);
  // Before each batch.
  void Advance(bool sees_overload, Time now);

  // How a lookup fared on its path.
  void OnOutcome(const BatchPath& path, const Detour::Outcome& outcome, Time now);
  // A replica of the shard has said so.
  void OnCrowded(uint32_t shard, Time now);
  // A call to the shard has failed: it was `refused`, or no replica was in reach. If the shard is of its own
  // lane, it may move to the next. It stays longer each time, so that it comes to outwait any handshake.
  void OnShardLost(const VersionRoutes& version, uint32_t shard, bool refused, Time now);
  // No router could give a batch all of its rows.
  void OnRoutersLackShard(Time now);
  // The routers have refused the version to a call that left at `asked`. Returns whether they have lacked it
  // for longer than a cut-over explains, which counts as lacking a shard.
  bool OnRoutersLackVersion(const VersionRoutes& version, Time asked, Time now);
  void OnRouterHasVersion(const VersionRoutes& version) { routers_lack_since_.erase(version.identity()); }
  // A router fails a whole call for one shard that it lacks, so for a while lookups share none.
  void OnRouterFailedACall(Time now);
  // A lookup that one shard refuses for a limit has used up the others' for nothing. So for a while none
  // starts.
  void OnOverLimit(const Status& refusal, Time now);

  uint32_t LaneOf(const Plan& plan) const {
    return static_cast<uint32_t>((turn_ + options_.thread + lanes_passed_) % plan.lanes);
  }
  bool keeps_last_lane() const { return keeps_last_lane_; }  // for the calls that are still out
  bool gathers() const { return gathering_.has_value(); }
  // A busy engine does so only for sparse tables, whose calls cost a node less than waking for them.
  bool GathersOn(uint32_t shard) const;
  bool MayDetour(Time now) const { return detour_ && detour_->NeedsShards(now); }
  bool IsOnDetour(Time now) const { return detour_ && detour_->IsTaken(now); }
  bool AreRoutersOnTrial() const { return detour_ && detour_->AreRoutersOnTrial(); }
  bool KeepsLookupsApart(Time now) const { return now < separate_until_; }
  // Null unless lookups are to fail with it.
  const Status* OverLimit(Time now) const { return now < limited_until_ ? &over_limit_ : nullptr; }
  // Whether that has changed since this was last asked.
  bool TakeLaneChange() { return std::exchange(lanes_changed_, false); }
  bool TakeGatheringChange() { return std::exchange(gathering_changed_, false); }

 private:
  const Options options_;
  uint64_t turn_ = 0;
  VersionPtr newest_;

  uint32_t lanes_passed_ = 0;
  Time left_lane_at_;
  Duration least_stay_{};
  bool keeps_last_lane_ = false;
  bool lanes_changed_ = false;
  std::map<Uid, Time> first_refusal_;  // by version

  std::optional<ReplicaGathering> gathering_;
  bool gathering_changed_ = false;
  std::optional<Detour> detour_;            // for the newest plan
  std::map<Uid, Time> routers_lack_since_;  // by version
  Time separate_until_;
  Time limited_until_;
  Status over_limit_;
};

}  // namespace sheaf
