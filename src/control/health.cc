#include "control/health.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "control/erasure_rules.h"
#include "control/fitness.h"
#include "control/holders.h"
#include "control/levels.h"
#include "control/models.h"
#include "control/placement.h"
#include "control/plan_choice.h"
#include "control/proof.h"
#include "control/retention.h"
#include "control/seating.h"
#include "control/witnesses.h"
#include "protocol/restored_catalog.h"

namespace sheaf {
namespace {

bool IsLiveCopy(const Term& term, const std::string& name, const VersionRecord& version, uint32_t shard) {
  return term.fleet.Holds(name, version.manifest.identity, shard) &&
         !term.reach.IsUnreached(name, term.fleet);
}

uint32_t LastingCopies(const Term& term, const VersionRecord& version, uint32_t shard) {
  return CountNodes(version.holders[shard], [&](const std::string& name) {
    return IsLiveCopy(term, name, version, shard) && !HasLostDisk(term, name);
  });
}

// Its holders all say that they lack it, or have been silent for longer than `patience`.
bool IsLost(const Term& term, const VersionRecord& version, uint32_t shard, Duration patience) {
  const auto may_have_it = [&](const std::string& name) {
    const CopyReport* copy = term.fleet.FindCopy(name, version.manifest.identity, shard);
    return (term.fleet.IsExpected(name) || term.fleet.SilentFor(name) < patience) &&
           (copy == nullptr || copy->state != CopyState::kLacking);
  };
  return std::ranges::none_of(version.holders[shard], may_have_it);
}

// An old version that nothing a replica could do would bring back.
bool IsBeyondRepair(const Term& term, const VersionRecord& version, uint32_t shard) {
  return !Shown(term).IsCurrent(version) && IsLost(term, version, shard, term.options.replace_after);
}

// Whether the node's disk may have the copy, however long it has been silent.
bool MayHold(const Term& term, const std::string& name, const VersionRecord& version, uint32_t shard) {
  if (const CopyReport* copy = term.fleet.FindCopy(name, version.manifest.identity, shard))
    return copy->state != CopyState::kLacking;
  return Lists(version.holders[shard], name);
}

// No version is excused that one of `leaving` may hold.
bool IsUpToDate(const Term& term, const std::string& name, uint32_t shard,
                const std::vector<std::string>& leaving = {}) {
  const auto is_had_or_excused = [&](const VersionRecord& version) {
    const auto takes_it_along = [&](const std::string& other) {
      return MayHold(term, other, version, shard);
    };
    return shard >= version.holders.size() || term.fleet.Holds(name, version.manifest.identity, shard) ||
           (IsBeyondRepair(term, version, shard) && std::ranges::none_of(leaving, takes_it_along));
  };
  // A disk that is merely full still has what it stored.
  const bool is_failing =
      HasSickDisk(term, name) && term.fleet.LiveReport(name)->disk_failure.code() != Code::kNoSpace;
  return term.fleet.IsUp(name) && !is_failing && !term.reach.IsUnreached(name, term.fleet) &&
         std::ranges::all_of(Shown(term).versions, is_had_or_excused);
}

// A draining holder is released only once every replica has the version.
std::string HeldUpBy(const Term& term, const VersionRecord& version, uint32_t shard) {
  // By then a spare would have taken the seat.
  const Duration patience = term.options.replace_after + kElectionGrace;
  const auto is_broken = [&](const std::string& name) {
    if (!term.fleet.IsUp(name)) return term.fleet.SilentFor(name) > patience;
    if (term.reach.HiddenFor(name, term.fleet) > patience) return true;
    if (const auto unreached_for = term.reach.UnreachedFor(name, term.fleet))
      return *unreached_for > patience;
    if (HasSickDisk(term, name)) return term.fleet.LiveReport(name)->disk_failing_for > patience;
    const CopyReport* copy = term.fleet.FindCopy(name, version.manifest.identity, shard);
    if (copy != nullptr && copy->error.code() == Code::kNoSpace && copy->short_of_space_for > patience)
      return true;
    return !IsFitFor(term, Shown(term), name, shard);
  };
  std::string stuck;
  for (const std::string& name : Shown(term).replicas[shard]) {
    if (term.fleet.Holds(name, version.manifest.identity, shard) && term.reach.Answers(name, term.fleet) &&
        !IsStoringSeat(term, name))
      continue;
    if (!is_broken(name)) return "";
    stuck = name;
  }
  return stuck;
}

// A shard may have no version yet, and then only a draft shows that a draining node still has rows.
void CountDraftsOfDraining(const Catalog& catalog, std::map<std::string, NodeStatus>& nodes) {
  for (const DraftRecord& draft : catalog.drafts) {
    for (const auto& names : draft.candidate ? draft.candidate->holders : draft.holders) {
      for (const std::string& name : names) {
        NodeStatus& node = nodes[name];
        if (!node.draining) continue;
        ++node.copies;
        if (!node.up) ++node.missing_copies;
      }
    }
  }
}

// A drain ends only when the successor has everything.
void CountOwedToSuccessors(const Term& term, std::map<std::string, NodeStatus>& nodes) {
  for (auto& [name, node] : nodes) {
    if (!node.draining || node.copies > 0) continue;
    for (const auto& [version, shard] : OwedToSuccessor(term, Shown(term), name)) {
      ++node.copies;
      ++node.missing_copies;
      if (node.held_up_by.empty()) node.held_up_by = HeldUpBy(term, *version, shard);
    }
  }
}

std::vector<NodeStatus> DescribeNodes(const Term& term) {
  const Catalog& catalog = Shown(term);
  std::map<std::string, NodeStatus> by_name;
  for (const auto& [name, member] : catalog.members) {
    NodeStatus& node = by_name[name];
    node.node = member.node;
    node.draining = member.draining;
    node.silent_for = term.fleet.SilentFor(name);
    const Heartbeat* report = term.fleet.LiveReport(name);
    if (report == nullptr) continue;
    node.up = true;
    node.usage = report->usage;
    for (const CopyReport& copy : report->copies) {
      if (!copy.error.ok()) node.problem = copy.error.message();
    }
  }
  for (const auto& [name, troubles] : FindTroubles(term)) {
    if (by_name.contains(name)) by_name[name].problem = troubles.front();
  }
  for (const auto& [name, seat] : SeatsByNode(catalog)) by_name[name].seat = seat;
  for (const VersionRecord& version : catalog.versions) {
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      for (const std::string& name : version.holders[shard]) {
        NodeStatus& node = by_name[name];
        ++node.copies;
        if (node.draining && node.held_up_by.empty()) node.held_up_by = HeldUpBy(term, version, shard);
        if (term.fleet.Holds(name, version.manifest.identity, shard)) {
          node.version = version.manifest.number;
        } else if (node.draining && !node.up ? !IsLost(term, version, shard, term.options.replace_after)
                                             : !IsBeyondRepair(term, version, shard)) {
          ++node.missing_copies;
        }
      }
    }
  }
  CountDraftsOfDraining(catalog, by_name);
  CountOwedToSuccessors(term, by_name);
  std::vector<NodeStatus> nodes;
  nodes.reserve(by_name.size());
  for (auto& [name, node] : by_name) nodes.push_back(std::move(node));
  std::ranges::stable_sort(nodes, {}, [](const NodeStatus& node) {
    const Seat seat = node.seat.value_or(Seat{kMaxShards, 0});
    return std::pair(seat.shard, seat.replica);
  });
  return nodes;
}

std::vector<VersionStatus> DescribeVersions(const Term& term) {
  const Catalog& catalog = Shown(term);
  const std::set<uint64_t> kept = KeptVersions(catalog, term.options.keep_contents);
  std::vector<VersionStatus> versions;
  for (const VersionRecord& version : catalog.versions) {
    VersionStatus& status = versions.emplace_back();
    status.manifest = version.manifest;
    status.kind = version.kind;
    status.content = version.content;
    status.published_unix_s = version.published_unix_s;
    status.tables = version.tables;
    status.current = catalog.IsCurrent(version);
    status.pinned = version.pinned;
    status.promoted_as = version.promoted_as;
    if (version.replaced_unix_s)
      status.kept_until_unix_s =
          *version.replaced_unix_s + catalog.Model(version.manifest.model).by_age.for_s;
    status.is_read = version.is_read;
    status.erasures = version.erasures;
    status.retiring = !kept.contains(version.manifest.number);
    status.fewest_copies = LastingCopies(term, version, 0);
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      status.fewest_copies = std::min(status.fewest_copies, LastingCopies(term, version, shard));
      status.parked_copies += CountNodes(version.holders[shard], [&](const std::string& name) {
        return !Lists(catalog.replicas[shard], name);
      });
    }
  }
  return versions;
}

std::vector<RouterStatus> DescribeRouters(const Term& term) {
  std::vector<RouterStatus> routers;
  for (const NodeInfo& info : Shown(term).routers) {
    RouterStatus& router = routers.emplace_back();
    const auto heard = term.fleet.routers().find(info.name);
    if (heard != term.fleet.routers().end()) router.last = heard->second.last;
    router.last.router = info;
    router.up = term.fleet.IsRouterUp(info.name);
  }
  return routers;
}

// A sick disk has a warning of its own.
std::vector<std::string> HoldersWithoutRoom(const Term& term, const VersionRecord& version) {
  std::set<std::string> names;
  for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
    for (const std::string& name : version.holders[shard]) {
      const CopyReport* copy = term.fleet.FindCopy(name, version.manifest.identity, shard);
      if (copy != nullptr && copy->error.code() == Code::kNoSpace && !HasSickDisk(term, name))
        names.insert(name);
    }
  }
  return {names.begin(), names.end()};
}

void AddTroubles(const Term& term, std::vector<std::string>& warnings) {
  std::map<std::string, std::vector<std::string>> sufferers;
  for (const auto& [name, troubles] : FindTroubles(term)) {
    for (const std::string& trouble : troubles) sufferers[trouble].push_back(name);
  }
  for (const auto& [trouble, names] : sufferers) warnings.push_back(Cat(JoinNames(names), ": ", trouble));
  for (const VersionRecord& version : Shown(term).versions) {
    if (const std::vector<std::string> names = HoldersWithoutRoom(term, version); !names.empty())
      warnings.push_back(Cat(JoinNames(names), ": no room for a copy of version ", version.manifest.number));
    // Until then, it is enough that a current version's shard counts as unavailable.
    const Duration patience = Shown(term).IsCurrent(version) ? term.options.replace_after : Duration();
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      if (!IsLost(term, version, shard, patience)) continue;
      warnings.push_back(Cat("version ", version.manifest.number,
                             " cannot be read or rolled back to: no live node holds shard ", shard));
      break;
    }
  }
}

std::vector<std::string> FindWarnings(const Term& term, const RecoveryStatus& recovery,
                                      const ModelScope& scope) {
  const Catalog& catalog = Shown(term);
  std::set<std::string> all_zones;
  for (const auto& [name, member] : catalog.members) all_zones.insert(member.node.info.zone);
  size_t vacant = 0;
  size_t sharing_machine = 0;
  size_t sharing_zone = 0;
  for (const auto& names : catalog.replicas) {
    std::vector<const NodeDescription*> earlier;
    bool shares_machine = false;
    std::set<std::string> zones;
    size_t seated = 0;
    for (const std::string& name : names) {
      if (name.empty()) continue;
      ++seated;
      const NodeDescription& node = catalog.members.at(name).node;
      for (const NodeDescription* other : earlier) shares_machine |= ShareMachine(node, *other);
      earlier.push_back(&node);
      zones.insert(node.info.zone);
    }
    vacant += names.size() - seated;
    sharing_machine += shares_machine ? 1 : 0;
    sharing_zone += zones.size() < std::min(seated, all_zones.size()) ? 1 : 0;
  }
  std::vector<std::string> warnings = term.fleet.NameClashes();
  if (!term.saved || !recovery.awaited.empty()) warnings.push_back(DescribeAwaited(recovery.awaited));
  if (!recovery.awaited_founding.empty() || catalog.stamp.cluster.empty())
    warnings.push_back(DescribeUnfounded(recovery.awaited_founding));
  for (const OtherHistory& history : recovery.other_histories) {
    warnings.push_back(Cat("another history, ", history.id, ", reached version ", history.version,
                           " and is kept on ", JoinNames(history.nodes), ": see sheaf recover"));
  }
  for (const ForeignNode& node : recovery.foreign) warnings.push_back(node.why);
  if (std::string unreached = term.reach.DescribeUnreached(term.fleet); !unreached.empty())
    warnings.push_back(std::move(unreached));
  if (std::string hidden = term.reach.DescribeHiddenFromRouters(term.fleet); !hidden.empty())
    warnings.push_back(std::move(hidden));
  if (std::optional<std::string> laggards = DescribeLaggards(term)) warnings.push_back(*std::move(laggards));
  if (std::optional<std::string> lost = term.key_pages.DescribeMissing(term))
    warnings.push_back(*std::move(lost));
  std::ranges::move(DescribeLostErasures(term), std::back_inserter(warnings));
  AddTroubles(term, warnings);
  if (vacant > 0) {
    warnings.push_back(
        Cat(vacant, " seats are vacant: start shard nodes, on ", catalog.replica_count, " or more machines"));
  }
  if (sharing_machine > 0)
    warnings.push_back(Cat(sharing_machine, " shards have two replicas on one machine"));
  if (sharing_zone > 0) warnings.push_back(Cat(sharing_zone, " shards have two replicas in one zone"));
  for (const VersionRecord* current : catalog.CurrentVersions()) {
    const std::string& model = current->manifest.model;
    if (const auto advice = scope.Covers(model) ? AdviseOnPlan(term, catalog, model) : std::nullopt)
      warnings.push_back(model == kDefaultModelName ? *advice : Cat(*advice, " --model ", model));
  }
  return warnings;
}

// Until a version is published its rows may be only in its holders' memory, and a node that restarts comes
// back without them. So the only holders that count are the `steady` ones, which have run since it began.
bool LosesRows(const Term& term, const DraftRecord& draft, const std::string& name,
               const std::set<std::string>* steady, uint32_t needed) {
  for (uint32_t shard = 0; shard < draft.holders.size(); ++shard) {
    const auto keeps_rows = [&](const std::string& other) {
      const DraftReport* report = term.fleet.FindDraft(other, draft.id, shard);
      return steady != nullptr && steady->contains(other) && (report == nullptr || report->error.ok());
    };
    if (Lists(draft.holders[shard], name) && CountNodes(draft.holders[shard], keeps_rows) < needed)
      return term.fleet.IsUp(name);
  }
  return false;
}

StopTurn KeepOrGiveTurn(const Term& term, const std::optional<StopTurn>& last,
                        const std::set<std::string>& staying) {
  StopTurn turn{.next_serial = term.catalog.next_serial};
  for (const auto& [name, node] : term.fleet.nodes())
    turn.sessions += staying.contains(name) ? node.session : 0;
  return last && last->sessions == turn.sessions ? *last : turn;
}

}  // namespace

ClusterStatus DescribeCluster(const Term& term, const Publication& publication, RecoveryStatus recovery,
                              const ModelScope& scope) {
  const Catalog& catalog = Shown(term);
  const std::vector<const VersionRecord*> currents = catalog.CurrentVersions();
  ClusterStatus status;
  status.cluster = catalog.stamp.cluster;
  status.cluster_name = catalog.cluster_name;
  status.leader = term.options.name;
  status.revision = catalog.stamp.revision;
  status.version = catalog.CurrentNumber(kDefaultModelName);
  status.models = ListModels(catalog);
  status.shards = currents.empty() ? catalog.shard_count : 0;
  for (const VersionRecord* current : currents)
    status.shards = std::max(status.shards, current->manifest.plan.shards);
  status.replicas = catalog.replica_count;
  for (uint32_t shard = 0; shard < catalog.replicas.size(); ++shard) {
    const auto is_up_to_date = [&](const std::string& name) { return IsUpToDate(term, name, shard); };
    // Until seats can change again, a stand-in is as good as a replica.
    const std::vector<std::string>* names = &catalog.replicas[shard];
    bool unavailable = false;
    for (const VersionRecord* current : currents) {
      if (shard >= current->holders.size()) continue;
      if (catalog.stamp.noted != Revision()) names = &current->holders[shard];
      unavailable |= std::ranges::none_of(current->holders[shard], [&](const std::string& name) {
        return IsLiveCopy(term, name, *current, shard);
      });
    }
    if (CountNodes(*names, is_up_to_date) < catalog.replica_count) ++status.under_replicated;
    if (unavailable) ++status.unavailable;
  }
  status.nodes = DescribeNodes(term);
  status.routers = DescribeRouters(term);
  status.versions = DescribeVersions(term);
  for (const DraftRecord& draft : catalog.drafts) status.drafts.push_back(publication.Summarize(draft));
  status.history = catalog.history;
  status.warnings = FindWarnings(term, recovery, scope);
  status.recovery = std::move(recovery);
  Restrict(status, scope);
  return status;
}

Result<StopVerdict> JudgeStop(const Term& term, const CheckStop& request, const ModelScope& scope,
                              const std::map<std::string, std::string>& reserved) {
  const Catalog& catalog = Shown(term);
  for (const std::string& name : request.nodes) {
    if (!catalog.members.contains(name)) return Error(Code::kNotFound, "no shard node is named ", name);
  }
  const auto stops = [&](const std::string& name) { return Lists(request.nodes, name); };
  const uint32_t needed = std::clamp<uint32_t>(catalog.replica_count - 1, 1, 2);
  const auto name_holder = [&](const std::string& name) {
    return Cat(reserved.at(name), " has reserved ", name);
  };
  StopVerdict verdict;
  std::set<std::string> staying;
  for (const std::string& name : request.nodes) {
    if (reserved.contains(name)) verdict.reasons.push_back(name_holder(name));
    if (!term.saved && !term.fleet.IsUp(name))
      verdict.reasons.push_back(
          Cat("the leader has no proof of its catalog, and cannot tell what ", name, " holds"));
  }
  for (uint32_t shard = 0; shard < catalog.replicas.size(); ++shard) {
    const auto has_stopping_holder = [&](const VersionRecord& version) {
      return shard < version.holders.size() &&
             std::ranges::any_of(
                 request.nodes, [&](const std::string& name) { return MayHold(term, name, version, shard); });
    };
    if (std::ranges::none_of(catalog.replicas[shard], stops) &&
        std::ranges::none_of(catalog.versions, has_stopping_holder)) {
      continue;
    }
    uint32_t left = 0;
    for (const std::string& name : catalog.replicas[shard]) {
      if (stops(name) || reserved.contains(name) || !term.reach.Answers(name, term.fleet) ||
          !IsUpToDate(term, name, shard, request.nodes))
        continue;
      staying.insert(name);
      ++left;
    }
    if (left < needed) {
      verdict.reasons.push_back(
          Cat("shard ", shard, " would keep ", left, " up-to-date replicas, and needs ", needed));
      for (const std::string& name : catalog.replicas[shard]) {
        if (reserved.contains(name)) verdict.reasons.back() += Cat("; ", name_holder(name));
      }
    }
  }
  // Two witnesses could never spare one, and then only publishes wait.
  const auto stays = [&](const WitnessId& witness) {
    return !stops(witness.name) && !reserved.contains(witness.name) &&
           IsOriginalWitness(term, catalog, witness);
  };
  const std::vector<std::string> stopping =
      NameWitnesses(catalog, [&](const WitnessId& witness) { return stops(witness.name); });
  if (catalog.witnesses.size() > 2 && !stopping.empty() && !HasMajority(catalog, stays)) {
    verdict.reasons.push_back(
        Cat("without ", JoinNames(stopping), ", too few of the catalog's witnesses would be up to publish"));
  }
  const StopTurn turn = KeepOrGiveTurn(term, request.turn, staying);
  if (verdict.reasons.empty()) verdict.turn = turn;
  for (const DraftRecord& draft : catalog.drafts) {
    const bool is_later = SerialOf(draft.id) >= turn.next_serial;
    for (const std::string& name : request.nodes) {
      if (!LosesRows(term, draft, name, is_later ? &staying : nullptr, needed)) continue;
      verdict.reasons.push_back(
          Cat(name, " holds rows of the open ", DraftKindName(draft.kind),
              scope.Covers(draft.model) ? Cat(" with key ", draft.key) : " of another model",
              ": wait for it to end, or cancel it"));
    }
  }
  verdict.safe = verdict.reasons.empty();
  return verdict;
}

}  // namespace sheaf
