#include "control/durability.h"

#include <algorithm>
#include <utility>

#include "control/fitness.h"
#include "control/hosts.h"

namespace sheaf {
namespace {

// Counted from when every shard has two copies. Both grow with the time that those took.
constexpr Duration kLagGrace = 3s;
constexpr Duration kParkingLimit = 30s;
// How long a shard may lack two copies while nobody is making one: enough for a node to restart. The time is
// kept in the catalog, so that it also runs out when no leader lasts that long.
constexpr Duration kHopelessLimit = 10s;
constexpr Duration kSealLimit = 1h;
constexpr Duration kLongestCheckGap = 2s;
// A search that finds no stand-in has looked at every node, and a zone's outage needs one for each shard.
constexpr Duration kSearchInterval = 2s;
constexpr size_t kMostStandIns = 4;
// So many that refused are not counted among those. Each stays a holder, and so takes room in the catalog.
constexpr uint32_t kMostRefusals = 12;

bool LeavesReplicaBehind(const Status& error) {
  return error.code() == Code::kIoError || error.code() == Code::kNoSpace;
}

// Such a node has lost its seat, but keeps its copies until the shard's replicas all have theirs.
bool IsOutgoingReplica(const Term& term, const std::string& name, uint32_t shard) {
  return term.catalog.members.at(name).draining ||
         (term.unseated.contains({name, shard}) && !term.reach.UnreachedFor(name, term.fleet));
}

bool SharesMachineWithAny(const Catalog& catalog, const std::string& name,
                          const std::vector<std::string>& others) {
  return std::ranges::any_of(others, [&](const std::string& other) {
    return !other.empty() && ShareMachine(catalog.members.at(name).node, catalog.members.at(other).node);
  });
}

}  // namespace

struct DurabilityWatch::Tally {
  uint32_t own_held = 0;
  uint32_t own_working = 0;
  uint32_t own_unheard = 0;  // of the working, those that have not reported on the copy
  uint32_t own_pending = 0;  // live, and not yet counted
  uint32_t others_held = 0;
  uint32_t others_pending = 0;
  uint32_t others_refused = 0;
  uint32_t repairing = 0;            // will have the copy once a long repair has ended
  uint32_t own_sick = 0;             // whose disks or memory refused the copy
  Status error;                      // one holder's
  std::vector<std::string> awaited;  // the replicas that are pending
};

Result<DurabilityWatch::Tally> DurabilityWatch::CountCopies(const Term& term, const DraftRecord& draft,
                                                            uint32_t shard) const {
  const VersionRecord& candidate = *draft.candidate;
  // Deltas, drops and rollbacks are too frequent or too urgent to wait for a long repair.
  const bool outruns_repairs =
      draft.kind == DraftKind::kRollback ||
      (draft.kind == DraftKind::kPublish && draft.terms.wholes.empty() &&
       std::ranges::count(draft.tables, ChangeKind::kReplace, &DraftTable::change) == 0);
  Tally tally;
  const std::vector<std::string> replicas = ActingReplicas(term.catalog, candidate.holders[shard], shard);
  std::vector<std::string> counted = replicas;
  for (const std::string& name : candidate.holders[shard]) {
    if (!term.fleet.IsExpected(name)) continue;
    const bool own = Lists(replicas, name);
    const bool counts =
        own || ((Lists(term.catalog.replicas[shard], name) || IsOutgoingReplica(term, name, shard)) &&
                !SharesMachineWithAny(term.catalog, name, counted));
    const CopyReport* copy = term.fleet.FindCopy(name, candidate.manifest.identity, shard);
    const CopyState state = copy == nullptr ? CopyState::kWorking : copy->state;
    if (state == CopyState::kHeld) {
      ++(counts ? tally.own_held : tally.others_held);
      if (counts && !own) counted.push_back(name);
      continue;
    }
    if (state == CopyState::kFailed && !copy->error.ok()) {
      tally.error = copy->error.Within(Cat("shard ", shard, " on ", name));
      if (own && AbortsDraft(term, shard, copy->error, copy->is_disk_failure, tally.own_sick))
        return tally.error;
      if (!own) ++tally.others_refused;
      if (!own || LeavesReplicaBehind(copy->error)) continue;
    }
    const bool sick = HasSickDisk(term, name);
    if (sick && own) tally.error = term.fleet.LiveReport(name)->disk_failure.Within(name);
    if (own) tally.awaited.push_back(name);
    const bool repairing =
        outruns_repairs && state != CopyState::kFailed && copy != nullptr && !copy->error.ok();
    ++(repairing ? tally.repairing : own ? tally.own_pending : tally.others_pending);
    if (counts && !sick && state == CopyState::kWorking) ++tally.own_working;
    if (counts && !sick && copy == nullptr) ++tally.own_unheard;
  }
  return tally;
}

Status DurabilityWatch::CheckHope(const Term& term, const std::vector<Tally>& tallies,
                                  Duration& hopeless_for) {
  if (term.now() - started_ > kSealLimit) {
    return Error(Code::kDeadlineExceeded, "the nodes did not finish within an hour: ", detail_);
  }
  const uint32_t quorum = Quorum(term.catalog);
  const auto stuck = std::ranges::find_if(
      tallies, [&](const Tally& tally) { return tally.own_held + tally.own_working < quorum; });
  if (stuck == tallies.end()) {
    hopeless_since_.reset();
    const auto is_sure = [&](const Tally& tally) {
      return tally.own_held + tally.own_working - tally.own_unheard >= quorum;
    };
    if (std::ranges::all_of(tallies, is_sure)) hopeless_for = {};
    return {};
  }
  if (!hopeless_since_) hopeless_since_ = term.now();
  // In whole seconds, since each change is a write to etcd.
  const Duration elapsed = std::chrono::floor<std::chrono::seconds>(term.now() - *hopeless_since_);
  *hopeless_since_ += elapsed;
  hopeless_for = std::min(hopeless_for + elapsed, kHopelessLimit);
  if (hopeless_for < kHopelessLimit) return {};
  return Error(Code::kUnavailable, "shard ", stuck - tallies.begin(), " has ", stuck->own_held,
               " durable replicas, and a publish needs ", quorum,
               ": the others are down, lost the rows or are still being repaired",
               stuck->error.ok() ? "" : Cat(" (", stuck->error.message(), ')'));
}

bool DurabilityWatch::SecureThirdCopy(const Term& term, VersionRecord& candidate, uint32_t shard,
                                      const Tally& tally, ParkingRoom& room, StandIns& stand_ins) {
  const Duration waited = quorum_at_ ? term.now() - *quorum_at_ : Duration();
  const Duration took = quorum_at_ ? *quorum_at_ - started_ : Duration();
  const uint32_t awaited_replicas = waited < std::max(kLagGrace, took) ? tally.own_pending : 0;
  const uint32_t wanted = term.catalog.replica_count;
  // A further stand-in would need the whole shard too.
  const uint32_t held = tally.own_held + tally.others_held + tally.repairing;
  if (awaited_replicas > 0) detail_ = Cat("waiting for ", JoinNames(tally.awaited), " of shard ", shard);
  unparked_.erase(shard);
  if (held + awaited_replicas >= wanted) return awaited_replicas == 0;
  if (waited > std::max(unparked_before_.contains(shard) ? kLagGrace : kParkingLimit, 4 * took)) {
    unparked_.insert(shard);
    return true;
  }

  std::vector<std::string>& holders = candidate.holders[shard];
  const size_t most_holders = wanted + kMostStandIns + std::min(tally.others_refused, kMostRefusals);
  bool parking = tally.others_pending > 0;
  if (held + awaited_replicas + tally.others_pending < wanted && holders.size() < most_holders &&
      !sought_in_vain_.contains(shard)) {
    const auto usable = [&](const std::string& name) {
      return term.fleet.IsUp(name) && !HasSickDisk(term, name) && room.Has(name, shard);
    };
    const auto promising = [&](const std::string& name) {
      return usable(name) && (Lists(holders, name) || !room.LooksFull(name, shard));
    };
    std::optional<std::string> stand_in;
    if (tally.others_refused > 0) stand_in = stand_ins.Choose(shard, promising);
    if (!stand_in) stand_in = stand_ins.Choose(shard, usable);
    if (stand_in) {
      term.Log("parking a copy of shard ", shard, " on ", *stand_in);
      room.Park(*stand_in, shard);
      holders.push_back(*std::move(stand_in));
      parking = true;
    } else {
      sought_in_vain_[shard] = term.now();
    }
  }
  if (parking) detail_ = Cat("parking a copy of shard ", shard);
  return !parking && awaited_replicas == 0;
}

bool DurabilityWatch::SecureThirdCopies(const Term& term, DraftRecord& draft,
                                        const std::vector<Tally>& tallies) {
  ParkingRoom room(term, draft);
  StandIns stand_ins(term.catalog, draft.candidate->holders);
  const auto secure_all = [&](Duration oldest_search) {
    std::erase_if(sought_in_vain_,
                  [&](const auto& search) { return term.now() - search.second > oldest_search; });
    bool complete = true;
    for (uint32_t shard = 0; shard < tallies.size(); ++shard)
      complete = SecureThirdCopy(term, *draft.candidate, shard, tallies[shard], room, stand_ins) && complete;
    return complete;
  };
  // A publish settles for two copies only on a fresh search.
  return secure_all(kSearchInterval) && quorum_at_ && secure_all(0s);
}

void DurabilityWatch::Restart(Time now) {
  DurabilityWatch next(now);
  next.unparked_before_ = std::move(unparked_);
  *this = std::move(next);
}

// A leader that is paused or has no proof asks nobody for a copy, so that time runs against no limit.
void DurabilityWatch::DiscountGap(Time now) {
  const Duration gap = now - std::exchange(checked_at_, now) - kLongestCheckGap;
  if (gap <= Duration()) return;
  started_ += gap;
  if (quorum_at_) *quorum_at_ += gap;
}

Result<bool> DurabilityWatch::Check(const Term& term, DraftRecord& draft) {
  DiscountGap(term.now());
  VersionRecord& candidate = *draft.candidate;
  std::vector<Tally> tallies;
  for (uint32_t shard = 0; shard < candidate.holders.size(); ++shard) {
    SHEAF_ASSIGN(tallies.emplace_back(), CountCopies(term, draft, shard));
  }
  const auto sealed = std::ranges::count_if(
      tallies, [&](const Tally& tally) { return tally.own_held >= Quorum(term.catalog); });
  const bool has_quorum = sealed == std::ssize(tallies);
  if (has_quorum && !quorum_at_) quorum_at_ = term.now();

  const bool complete = SecureThirdCopies(term, draft, tallies);
  if (!has_quorum) {
    const Tally& behind = *std::ranges::min_element(tallies, {}, &Tally::own_held);
    detail_ = Cat(sealed, " of ", tallies.size(), " shards are durable",
                  behind.awaited.empty() ? "" : "; waiting for ", JoinNames(behind.awaited),
                  behind.error.ok() ? "" : Cat(" (", behind.error.message(), ')'));
  }
  SHEAF_TRY(CheckHope(term, tallies, draft.hopeless_for));
  return has_quorum && complete;
}

Result<std::vector<std::vector<Digest>>> AgreedDigests(const Term& term, const VersionRecord& candidate) {
  std::vector<std::vector<Digest>> shards;
  for (uint32_t shard = 0; shard < candidate.holders.size(); ++shard) {
    const CopyReport* agreed = nullptr;
    for (const std::string& name : candidate.holders[shard]) {
      const CopyReport* copy = term.fleet.FindCopy(name, candidate.manifest.identity, shard);
      if (copy == nullptr || copy->state != CopyState::kHeld) continue;
      if (copy->tables.size() != candidate.tables.size() ||
          (agreed != nullptr && copy->tables != agreed->tables)) {
        return Error(Code::kCorrupt, name, " and the other holders of shard ", shard,
                     " built different rows");
      }
      agreed = copy;
    }
    SHEAF_CHECK(agreed != nullptr);
    shards.push_back(agreed->tables);
  }
  return shards;
}

bool AbortsDraft(const Term& term, uint32_t shard, const Status& error, bool is_disk_failure,
                 uint32_t& sick_replicas) {
  if (!LeavesReplicaBehind(error))
    return error.code() == Code::kInvalidArgument || error.code() == Code::kTooLarge;
  // A replica that is down would most likely lack the memory too, so it is not waited for.
  const auto is_down = [&](const std::string& name) { return !term.fleet.IsExpected(name); };
  const bool lacks_memory = error.code() == Code::kNoSpace && !is_disk_failure;
  const uint32_t down = lacks_memory ? CountNodes(term.catalog.replicas[shard], is_down) : 0;
  return ++sick_replicas + down + Quorum(term.catalog) > term.catalog.replica_count;
}

}  // namespace sheaf
