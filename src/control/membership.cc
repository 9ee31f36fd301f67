#include "control/membership.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "control/fitness.h"
#include "control/history.h"
#include "control/holders.h"
#include "control/placement.h"
#include "control/seating.h"

namespace sheaf {
namespace {

// A router that stays listed can be found again while the control plane is down. That matters most if there
// is no other.
constexpr Duration kForgetRouterAfter = 1min;
constexpr Duration kForgetLastRoutersAfter = 10min;
// Until the cluster is founded, seats are dealt afresh among the nodes that were heard this lately.
constexpr Duration kFormationSilence = 10s;

NodeFilter UpNodes(const Term& term) {
  return [&term](const std::string& name) { return term.fleet.IsUp(name); };
}

// A node may hold a copy by a decision that etcd has lost. Listing it leads to its release in the usual way.
// So is a released node listed again, if it is up with its copy and a replica no longer has.
void RegisterStrayCopies(const Term& term, Catalog& catalog) {
  for (VersionRecord& version : catalog.versions) {
    for (const auto& [name, node] : term.fleet.nodes()) {
      if (!node.report) continue;
      for (const CopyReport& copy : node.report->copies) {
        if (copy.identity != version.manifest.identity || copy.shard >= version.holders.size() ||
            copy.state == CopyState::kLacking || Lists(version.holders[copy.shard], name)) {
          continue;
        }
        const auto holds_it = [&](const std::string& replica) {
          return term.fleet.Holds(replica, copy.identity, copy.shard);
        };
        std::vector<std::string>& released = version.released[copy.shard];
        const bool is_wanted =
            Lists(released, name)
                ? term.fleet.IsUp(name) && !std::ranges::all_of(catalog.replicas[copy.shard], holds_it)
                : copy.state == CopyState::kHeld;
        if (!is_wanted) continue;
        std::erase(released, name);
        version.holders[copy.shard].push_back(name);
      }
    }
  }
}

// A node has returned under another kernel, so those that shared its last one are taken to share this one.
// Unless one of them is still up under that: then the node has moved.
void FollowReboot(const Term& term, Catalog& catalog, const std::string& before, const std::string& after) {
  const auto still_runs = [&](const auto& member) {
    const Heartbeat* report = term.fleet.LiveReport(member.first);
    return report != nullptr && report->node.boot == before;
  };
  if (before.empty() || after.empty() || std::ranges::any_of(catalog.members, still_runs)) return;
  for (auto& [name, member] : catalog.members) {
    if (member.node.boot == before && !term.fleet.IsUp(name)) member.node.boot = after;
  }
}

void RegisterRouters(Term& term, Catalog& catalog) {
  std::vector<NodeInfo>& listed = catalog.routers;
  for (const auto& [name, router] : term.fleet.routers()) {
    const auto place = std::ranges::lower_bound(listed, name, {}, &NodeInfo::name);
    if (place != listed.end() && place->name == name) {
      *place = router.last.router;
    } else {
      listed.insert(place, router.last.router);
    }
  }
  std::set<std::string> live_addresses;
  for (const NodeInfo& router : listed) {
    if (term.fleet.IsRouterUp(router.name)) live_addresses.insert(router.address);
  }
  std::erase_if(listed, [&](const NodeInfo& router) {
    Duration patience = live_addresses.empty() ? kForgetLastRoutersAfter : kForgetRouterAfter;
    if (live_addresses.contains(router.address)) patience = kRouterSilence;
    const bool gone = term.fleet.RouterSilentFor(router.name) > patience;
    if (gone) term.fleet.ForgetRouter(router.name);
    return gone;
  });
}

// New models get no more shards than some model uses, so that no seats are kept just for them.
void FitSeatsToPlans(Catalog& catalog) {
  uint32_t shards = catalog.versions.empty() ? catalog.shard_count : 0;
  std::set<std::string_view> in_use;
  for (const VersionRecord& version : catalog.versions) {
    shards = std::max(shards, version.manifest.plan.shards);
    in_use.insert(version.manifest.model);
  }
  for (const DraftRecord& draft : catalog.drafts) {
    shards = std::max(shards, draft.plan.shards);
    in_use.insert(draft.model);
  }
  // After a rollback, a model's next rebuild may be wider than any of its versions. One with neither a
  // version nor a draft starts again as a new model does.
  const auto fit = [&](std::string_view name, uint32_t& own_count) {
    if (!in_use.contains(name)) own_count = 0;
    shards = std::max(shards, own_count);
  };
  fit(kDefaultModelName, catalog.default_model.shard_count);
  for (auto& [name, model] : catalog.models) fit(name, model.shard_count);
  catalog.shard_count = std::min(catalog.shard_count, shards);
  catalog.replicas.resize(shards, std::vector<std::string>(catalog.replica_count));
}

// A node whose disk is failing may have the copy only in its memory.
bool HoldsOnDisk(const Term& term, const std::string& name, const Uid& identity, uint32_t shard) {
  return term.fleet.Holds(name, identity, shard) &&
         term.fleet.LiveReport(name)->disk_failure.code() != Code::kIoError;
}

// Whether every replica of the shard is up and has the version, by a report that follows the newest saved
// catalog. An older report could be of a copy that its node has since been told to delete. The seats must be
// the saved ones too, since a save that is under way may release a node that has just been seated again.
// A reserved replica counts as stopped.
bool ReplicasHold(const Term& term, const Uid& identity, uint32_t shard) {
  const VersionRecord* saved = term.saved ? term.saved->FindVersion(identity) : nullptr;
  if (saved == nullptr || term.saved->replicas[shard] != term.catalog.replicas[shard]) return false;
  return std::ranges::all_of(term.catalog.replicas[shard], [&](const std::string& name) {
    return Lists(saved->holders[shard], name) && HoldsOnDisk(term, name, identity, shard) &&
           term.fleet.LiveReport(name)->known == term.saved->stamp && term.reach.Answers(name, term.fleet) &&
           !IsStoringSeat(term, name) && !term.catalog.reservations.contains(name);
  });
}

bool IsSettled(const Term& term, uint32_t shard) {
  return std::ranges::all_of(term.catalog.replicas[shard], UpNodes(term)) &&
         std::ranges::all_of(term.catalog.versions, [&](const VersionRecord& version) {
           return shard >= version.holders.size() || ReplicasHold(term, version.manifest.identity, shard);
         });
}

void ListReplicasFirst(const Catalog& catalog, VersionRecord& version) {
  for (size_t shard = 0; shard < version.holders.size(); ++shard) {
    const std::vector<std::string>& replicas = catalog.replicas[shard];
    std::vector<std::string>& holders = version.holders[shard];
    if (holders == replicas) continue;
    std::erase_if(holders, [&](const std::string& name) { return Lists(replicas, name); });
    holders.insert(holders.begin(), replicas.begin(), replicas.end());
    std::erase(holders, "");
    std::erase_if(version.released[shard], [&](const std::string& name) { return Lists(holders, name); });
  }
}

// A stand-in for a draft needs its copy of the draft's base, and a sender its copy of the source.
bool NeededByDraft(const Catalog& catalog, const std::string& name, uint32_t shard) {
  return std::ranges::any_of(catalog.drafts, [&](const DraftRecord& draft) {
    return (shard < draft.holders.size() && Lists(draft.holders[shard], name)) ||
           (shard < draft.senders.size() && draft.senders[shard] == name);
  });
}

// A holder that is silent for a while may yet give it.
bool MayHaveSource(const Term& term, const VersionRecord& version, uint32_t shard) {
  return std::ranges::any_of(version.holders[shard], [&](const std::string& name) {
    const CopyReport* copy = term.fleet.FindCopy(name, version.manifest.identity, shard);
    return copy != nullptr ? copy->state != CopyState::kLacking
                           : term.fleet.SilentFor(name) <= term.options.replace_after;
  });
}

bool IsShortOfCopies(const Term& term, const VersionRecord& version, uint32_t shard) {
  const auto has_it = [&](const std::string& name) {
    return HoldsOnDisk(term, name, version.manifest.identity, shard);
  };
  return CountNodes(version.holders[shard], has_it) < term.catalog.replica_count &&
         MayHaveSource(term, version, shard);
}

// A draft leaves out an emptied holder that cannot make its copy, and that duty must not end with the older
// version. `unmet` has such holders of the model's older versions, and gains this one's.
void PassOnUnmetDuties(const Term& term, VersionRecord& version,
                       std::set<std::pair<uint32_t, std::string>>& unmet) {
  for (const auto& [shard, name] : unmet) {
    if (shard < version.holders.size() && IsShortOfCopies(term, version, shard))
      AddHolder(version, shard, name);
  }
  for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
    for (const std::string& name : version.holders[shard]) {
      if (Lists(term.catalog.replicas[shard], name)) continue;
      const CopyReport* copy = term.fleet.FindCopy(name, version.manifest.identity, shard);
      if (copy != nullptr && copy->state != CopyState::kHeld && !HasOrIsGetting(term, name, version, shard) &&
          term.headway.MayBeEmptied(name, *copy, term.fleet) && IsShortOfCopies(term, version, shard)) {
        unmet.emplace(shard, name);
      }
    }
  }
}

void ReleaseExtraHolders(Term& term, VersionRecord& version) {
  for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
    const std::vector<std::string>& replicas = term.catalog.replicas[shard];
    std::vector<std::string>& holders = version.holders[shard];
    if (holders == replicas) continue;
    const bool is_replicated =
        ReplicasHold(term, version.manifest.identity, shard) && !HasJustMoved(term, shard);
    const bool is_short = IsShortOfCopies(term, version, shard);
    std::erase_if(holders, [&](const std::string& name) {
      if (Lists(replicas, name) || NeededByDraft(term.catalog, name, shard)) return false;
      const CopyReport* copy = term.fleet.FindCopy(name, version.manifest.identity, shard);
      const bool leaves_nothing =
          term.catalog.members.at(name).draining && copy != nullptr && copy->state == CopyState::kLacking;
      // It would go on trying, and stay unready. With no other copy, its disk may have the last.
      const bool may_give_up =
          copy != nullptr && copy->state != CopyState::kHeld && CountHeld(term, version, shard) > 0;
      const bool refused = may_give_up && IsRefusal(copy->error);
      const bool stalled = may_give_up && copy->progress &&
                           term.headway.StalledFor(name, shard, version.manifest.model) > kLongestStall;
      if (refused) term.headway.NoteRefusal(name, shard);
      if (stalled) term.headway.NoteSetback(name, term.fleet);
      // A rollout must not get past a node that it has emptied, and only a duty keeps that unready.
      const bool gives_up = (leaves_nothing || refused || stalled) &&
                            !(is_short && term.headway.MayBeEmptied(name, *copy, term.fleet));
      if (!is_replicated && !gives_up) return false;
      term.Log(name, " may drop shard ", shard, " of version ", version.manifest.number);
      version.released[shard].push_back(name);
      return true;
    });
  }
}

bool IsReleased(const Catalog& catalog, const std::string& name, uint32_t shard) {
  return !NeededByDraft(catalog, name, shard) &&
         std::ranges::none_of(catalog.versions, [&](const VersionRecord& version) {
           return shard < version.holders.size() && Lists(version.holders[shard], name);
         });
}

// Those with a seat, or a copy of any version or draft.
std::set<std::string> NodesWithDuties(const Catalog& catalog) {
  std::set<std::string> nodes;
  const auto add = [&](const Holders& holders) {
    for (const auto& names : holders) nodes.insert(names.begin(), names.end());
  };
  add(catalog.replicas);
  for (const VersionRecord& version : catalog.versions) add(version.holders);
  for (const DraftRecord& draft : catalog.drafts) {
    add(draft.holders);
    if (draft.candidate) add(draft.candidate->holders);
  }
  return nodes;
}

// Takes it from the `idle` nodes.
void AddStandIn(const Term& term, Catalog& catalog, const Holders& holders, uint32_t shard,
                std::set<std::string>& idle) {
  const auto is_present = [&](const std::string& name) {
    return term.fleet.SilentFor(name) <= term.options.replace_after && !HasLostDisk(term, name);
  };
  if (CountNodes(holders[shard], is_present) >= catalog.replica_count ||
      std::ranges::none_of(holders[shard], UpNodes(term))) {
    return;
  }
  const auto is_free = [&](const std::string& name) {
    return Lists(holders[shard], name) ? term.fleet.IsUp(name) && is_present(name)
                                       : idle.contains(name) && IsFitFor(term, catalog, name, shard);
  };
  if (std::ranges::none_of(idle, is_free)) return;
  const std::optional<std::string> spare = StandIns(catalog, holders).Choose(shard, is_free);
  if (!spare) return;
  idle.erase(*spare);
  term.Log(*spare, " stands in for a silent replica of shard ", shard);
  for (VersionRecord& version : catalog.versions) {
    if (shard < version.holders.size()) AddHolder(version, shard, *spare);
  }
}

void ReviewHandovers(Term& term) {
  for (const auto& [name, member] : term.catalog.members) {
    if (member.draining && term.fleet.InElectionGrace()) {
      term.handovers.try_emplace(name);
    } else if (!member.draining || OwedToSuccessor(term, term.catalog, name).empty()) {
      term.handovers.erase(name);
    }
  }
}

Status NoSpare(uint32_t shard, const std::string& name) {
  return Error(
      Code::kConflict, "no spare can take shard ", shard, " from ", name,
      ": start a shard node with enough memory, on a machine that has no other replica of that shard");
}

// A copy that is parked for a silent replica is handed over only when a spare takes that seat.
Status CheckParkedCopiesCanMove(const Term& term, const std::string& name) {
  for (const VersionRecord& version : term.catalog.versions) {
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      const std::vector<std::string>& replicas = term.catalog.replicas[shard];
      if (!Lists(version.holders[shard], name) || Lists(replicas, name)) continue;
      for (uint32_t replica = 0; replica < replicas.size(); ++replica) {
        const bool is_silent = !replicas[replica].empty() && !term.fleet.IsExpected(replicas[replica]);
        if (is_silent && !ChooseSuccessor(term, {shard, replica}, name)) return NoSpare(shard, name);
      }
    }
  }
  return {};
}

Status Drain(Term& term, const std::string& name) {
  if (!term.catalog.members.at(name).draining) SHEAF_TRY(CheckParkedCopiesCanMove(term, name));
  const auto seats = SeatsByNode(term.catalog);
  const auto seat = seats.find(name);
  if (seat != seats.end()) {
    const auto spare = ChooseSuccessor(term, seat->second);
    if (!spare) return NoSpare(seat->second.shard, name);
    Reseat(term, seat->second, *spare, "is draining");
    term.handovers[name] = seat->second;
  }
  if (!std::exchange(term.catalog.members.at(name).draining, true))
    RecordEvent(term, term.catalog, {.action = "drain", .detail = name});
  return {};
}

Status Forget(Term& term, const std::string& name) {
  if (term.fleet.IsExpected(name)) return Error(Code::kConflict, name, " is running: stop it first");
  if (NodesWithDuties(term.catalog).contains(name)) {
    return Error(Code::kConflict, name, " still holds a shard: drain it, and wait for its copies to move");
  }
  // Nothing waits for a node once it is forgotten.
  if (term.fleet.MayHaveLease(name) ||
      term.fleet.FindLessees([](const std::string&, uint64_t) { return true; }).Has(name))
    return Error(Code::kNotLeader, name, " may still be running on its lease");
  term.catalog.members.erase(name);
  term.fleet.Forget(name);
  RecordEvent(term, term.catalog, {.action = "forget", .detail = name});
  return {};
}

Status ForgetRouter(Term& term, const std::string& name) {
  if (term.fleet.IsRouterUp(name)) return Error(Code::kConflict, name, " is running: stop it first");
  if (term.fleet.RouterLags(name, /*version=*/UINT64_MAX))
    return Error(Code::kNotLeader, name, " may still be running on its lease");
  std::erase_if(term.catalog.routers, [&](const NodeInfo& router) { return router.name == name; });
  term.fleet.ForgetRouter(name);
  RecordEvent(term, term.catalog, {.action = "forget", .detail = name});
  return {};
}

}  // namespace

void RegisterNodes(const Term& term, Catalog& catalog) {
  for (const auto& [name, node] : term.fleet.nodes()) {
    // The old listing is all that would tell the next leader of that lease.
    if (!node.report || term.fleet.HasLeasedToNamesake(name)) continue;
    const auto [member, is_new] = catalog.members.try_emplace(name);
    NodeDescription& listed = member->second.node;
    if (listed == node.report->node) continue;
    NodeDescription heard = node.report->node;
    if (!is_new && !term.fleet.IsUp(name)) heard.boot = listed.boot;  // Its host may have rebooted since.
    if (listed == heard) continue;
    const std::string former_boot = std::exchange(listed, std::move(heard)).boot;
    if (former_boot != listed.boot) FollowReboot(term, catalog, former_boot, listed.boot);
    term.Log("node ", name, " is at ", listed.info.address);
  }
}

void DealAllSeats(const Term& term, Catalog& catalog) {
  catalog.shard_count = term.options.shards;
  catalog.replica_count = term.options.replicas;
  catalog.replicas.assign(catalog.shard_count, std::vector<std::string>(catalog.replica_count));
  const auto is_heard = [&](const std::string& name) {
    return term.fleet.SilentFor(name) < kFormationSilence;
  };
  const auto is_reached = [&](const std::string& name) {
    return is_heard(name) && !term.reach.UnreachedFor(name, term.fleet);
  };
  FillVacanciesInTiers(catalog, {is_reached, is_heard});
}

void AddRepairs(Term& term, Catalog& catalog) {
  RegisterNodes(term, catalog);
  RegisterStrayCopies(term, catalog);
  RegisterRouters(term, catalog);
  const std::set<std::string> busy = NodesWithDuties(catalog);
  std::set<std::string> idle;
  for (const NodeDescription* spare : Spares(catalog, std::bind_front(MayTakeDuty, std::cref(term)))) {
    if (!busy.contains(spare->info.name)) idle.insert(spare->info.name);
  }
  for (const VersionRecord& version : std::views::reverse(catalog.versions)) {
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard)
      AddStandIn(term, catalog, version.holders, shard, idle);
  }
}

void MaintainMembers(Term& term) {
  Catalog& catalog = term.catalog;
  RegisterNodes(term, catalog);
  RegisterStrayCopies(term, catalog);
  RegisterRouters(term, catalog);
  if (catalog.stamp.cluster.empty()) return DealAllSeats(term, catalog);
  term.headway.Review(catalog, term.fleet);
  FitSeatsToPlans(catalog);
  FillSeats(term, catalog);
  ReplaceUnfit(term);
  ReviewHandovers(term);
  term.spreader.Step(term, [&](uint32_t shard) { return IsSettled(term, shard); });
}

void MaintainHolders(Term& term) {
  for (DraftRecord& draft : term.catalog.drafts) {
    if (draft.candidate) ListReplicasFirst(term.catalog, *draft.candidate);
  }
  std::map<std::string_view, std::set<std::pair<uint32_t, std::string>>> unmet_by_model;
  for (VersionRecord& version : term.catalog.versions) {
    ListReplicasFirst(term.catalog, version);
    PassOnUnmetDuties(term, version, unmet_by_model[version.manifest.model]);
    ReleaseExtraHolders(term, version);
  }
  for (auto& member : term.catalog.members) {
    std::erase_if(member.second.hosted, [&](uint32_t shard) {
      return IsReleased(term.catalog, member.first, shard) ||
             Lists(term.catalog.replicas[shard], member.first);
    });
  }
}

Status ApplyNodeChange(Term& term, const ChangeNode& request) {
  const auto member = term.catalog.members.find(request.node);
  if (member == term.catalog.members.end()) {
    if (request.action == NodeAction::kForget &&
        std::ranges::count(term.catalog.routers, request.node, &NodeInfo::name) > 0) {
      return ForgetRouter(term, request.node);
    }
    return Error(Code::kNotFound, "no shard node is named ", request.node);
  }
  switch (request.action) {
    case NodeAction::kDrain:
      return Drain(term, request.node);
    case NodeAction::kUndrain:
      term.headway.ForgetSetback(request.node);
      if (!std::exchange(member->second.draining, false)) return {};
      RecordEvent(term, term.catalog, {.action = "undrain", .detail = request.node});
      return {};
    case NodeAction::kForget:
      return Forget(term, request.node);
  }
  return Error(Code::kInvalidArgument, "unknown action on a node");
}

}  // namespace sheaf
