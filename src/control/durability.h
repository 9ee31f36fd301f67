// The durability rule: when a candidate has enough copies to be published, and when it never will.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/placement.h"
#include "control/room.h"
#include "control/term.h"

namespace sheaf {

// Watches one candidate. It is durable when, for every shard:
//   - at least two of the shard's own replicas hold it, counting those whose seats are being moved;
//   - so does every other live replica, unless its disk refused it or it has lagged for a grace period; and
//   - a copy is parked for each replica that does not, unless no node will take one.
// A holder that is in a long repair of the candidate's base is neither waited for nor stood in for.
// Only reports from running processes count, so an acknowledgement lapses when its node restarts or falls
// silent.
class DurabilityWatch {
 public:
  explicit DurabilityWatch(Time now) : started_(now), checked_at_(now) {}

  // Whether the draft's candidate is durable now, or why the draft must be aborted. Adds stand-ins to its
  // holders, and keeps `hopeless_for`.
  Result<bool> Check(const Term& term, DraftRecord& draft);

  // For the same draft's next candidate. A third copy that was awaited in vain gets only a short grace.
  void Restart(Time now);

  // What the last Check was waiting for.
  const std::string& detail() const { return detail_; }

 private:
  struct Tally;

  void DiscountGap(Time now);
  Result<Tally> CountCopies(const Term& term, const DraftRecord& draft, uint32_t shard) const;
  Status CheckHope(const Term& term, const std::vector<Tally>& tallies, Duration& hopeless_for);
  // Returns whether the shard has nothing more to wait for.
  bool SecureThirdCopy(const Term& term, VersionRecord& candidate, uint32_t shard, const Tally& tally,
                       ParkingRoom& room, StandIns& stand_ins);
  // The same for all shards.
  bool SecureThirdCopies(const Term& term, DraftRecord& draft, const std::vector<Tally>& tallies);

  Time started_;
  Time checked_at_;
  std::optional<Time> quorum_at_;            // when every shard first had two copies
  std::optional<Time> hopeless_since_;       // for the time that is not yet in the draft's record
  std::set<uint32_t> unparked_;              // the shards whose wait for a third copy has run out
  std::set<uint32_t> unparked_before_;       // the same, for the previous candidate
  std::map<uint32_t, Time> sought_in_vain_;  // when no node was found to stand in, by shard
  std::string detail_;
};

// The digests of a durable candidate, by shard and table. kCorrupt if two holders of a shard disagree.
Result<std::vector<std::vector<Digest>>> AgreedDigests(const Term& term, const VersionRecord& candidate);

// Whether a replica's failure is the draft's too. A failed disk or a lack of memory is, once the shard has
// too few others; `sick_replicas` counts them. Other failures are repaired from peers.
bool AbortsDraft(const Term& term, uint32_t shard, const Status& error, bool is_disk_failure,
                 uint32_t& sick_replicas);

}  // namespace sheaf
