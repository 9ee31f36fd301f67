// What callers are told about drafts. A version is confirmed only once two replicas of each shard know it.
#include <algorithm>
#include <ranges>
#include <utility>

#include "control/candidate.h"
#include "control/fitness.h"
#include "control/holders.h"
#include "control/hosts.h"
#include "control/publication.h"
#include "control/retry_keys.h"
#include "control/witnesses.h"
#include "model/version_news.h"

namespace sheaf {
namespace {

// All count from the decision, or the last two from when readers could begin to move.
constexpr Duration kOverdueAfter = 2 * CutOverPlan::kLongestGrace;
constexpr Duration kNodeNewsLimit = 3s;
// A router that lags for longer has no lease any more.
constexpr Duration kRouterWarmLimit = 15s;
// A leader that is paused or has no proof does not see what holds readers back.
constexpr Duration kLongestNoteGap = 2s;

bool Names(const DraftRef& ref, const Uid& id, const std::string& key, const std::string& model) {
  return ref.id.empty() ? key == ref.key && model == ref.model : id == ref.id;
}

// Until then they can give new leases on an older version.
bool MostWitnessesKnow(const Term& term, uint64_t number) {
  return HasMajority(*term.saved, [&](const WitnessId& witness) {
    const Heartbeat* report = term.fleet.LiveReport(witness.name);
    return report != nullptr && report->known.published >= number;
  });
}

// Any lease came from most witnesses, and so from one of these, which has reported it and gives no more.
bool MostWitnessesRemember(const Term& term, uint64_t number) {
  return HasMajority(*term.saved, [&](const WitnessId& witness) {
    const Heartbeat* report = term.fleet.LiveReport(witness.name);
    return IsOriginalWitness(term, *term.saved, witness) && report->known.published >= number &&
           !report->leased.contains(kAnyNode);
  });
}

}  // namespace

DraftStatus Publication::Summarize(const DraftRecord& draft) const {
  DraftStatus status;
  status.id = draft.id;
  status.key = draft.key;
  status.label = draft.label;
  status.kind = draft.kind;
  status.model = draft.model;
  status.hold = draft.hold;
  status.plan = draft.plan;
  status.tables = draft.tables;
  status.part_count = draft.part_count;
  status.idle_timeout = draft.idle_timeout;
  status.level = kHighestLevel;
  status.brings_erasures = draft.erasures.mode.has_value();
  for (uint32_t part = 0; part < draft.part_count; ++part) {
    if (!draft.parts.contains(part)) status.missing_parts.push_back(part);
  }
  for (uint32_t shard = 0; shard < std::min<size_t>(draft.holders.size(), draft.plan.written_shards());
       ++shard) {
    uint64_t most = 0;
    for (const std::string& name : draft.holders[shard]) {
      const DraftReport* report = term_.fleet.FindDraft(name, draft.id, shard);
      if (report != nullptr) most = std::max(most, report->received_rows);
    }
    status.received_rows += most;
  }

  const auto found = progress_.find(draft.id);
  const Progress progress = found == progress_.end() ? Progress() : found->second;
  if (draft.state != DraftState::kWriting) {
    status.phase = DraftPhase::kCommitting;
    status.detail = progress.watch ? progress.watch->detail() : "";
    if (draft.ChangesOnlyLanes() && HasLeavingWitness(term_.catalog))
      status.detail = "witnesses are leaving the lanes that go";
  } else if (draft.commit_requested) {
    status.phase = DraftPhase::kCommitting;
    status.detail = Cat(draft.parts.size(), " of ", draft.part_count, " parts are sent");
  } else if (!progress.reserving) {
    status.phase = DraftPhase::kOpen;
  } else {
    status.queued = draft.room_round > 0;
    status.detail =
        status.queued ? "older versions are retiring to make room" : "the nodes are reserving memory";
  }
  return status;
}

Result<DraftStatus> Publication::Describe(const DraftRef& ref) const {
  const Catalog& saved = *term_.saved;
  for (const DraftRecord& draft : saved.drafts) {
    if (!Names(ref, draft.id, draft.key, draft.model)) continue;
    DraftStatus status = Summarize(draft);
    status.ticket = term_.NewTicket();
    if (status.phase != DraftPhase::kOpen) return status;
    // Writers of any release then send only to the first of whole lanes.
    status.plan = draft.plan.AsWritten();
    for (uint32_t shard = 0; shard < status.plan.shards; ++shard) {
      auto& targets = status.targets.emplace_back();
      for (const std::string& name : draft.holders[shard]) {
        // One that has not opened the draft, such as while it loads its disk, would hold the writer up.
        const bool is_late = draft.min_copies == 2 && term_.fleet.IsUp(name) &&
                             term_.fleet.FindDraft(name, draft.id, shard) == nullptr;
        targets.push_back({saved.members.at(name).node.info,
                           term_.fleet.IsExpected(name) && !is_late && !term_.fleet.HasLeft(name)});
      }
    }
    if (const VersionRecord* current = saved.Current(draft.model)) status.current = current->manifest;
    // A diff compares with the rows that it will be sealed on.
    if (const VersionRecord* source = saved.FindVersion(draft.source);
        source != nullptr && !draft.terms.wholes.empty()) {
      const Result<Composition> composed = Compose(saved, draft);
      const auto is_on_source = [](const auto& filter) { return filter.second.is_on_source; };
      if (composed.ok() && std::ranges::any_of(composed->filters, is_on_source))
        status.current = source->manifest;
    }
    if (status.current) status.current->plan = status.current->plan.AsWritten();
    status.predecessor = draft.terms.predecessor;
    status.traffic = draft.traffic.value_or(saved.Model(draft.model).traffic);
    return status;
  }
  return DescribeEnded(ref);
}

Result<DraftStatus> Publication::DescribeEnded(const DraftRef& ref) const {
  const Catalog& saved = *term_.saved;
  const auto outcome =
      std::find_if(saved.history.rbegin(), saved.history.rend(), [&](const DraftOutcome& ended) {
        return Names(ref, ended.draft, ended.key, ended.model_dropped ? "" : ended.model);
      });
  if (outcome != saved.history.rend()) return DescribeOutcome(*outcome);

  DraftOutcome old{.draft = ref.id, .key = ref.key, .model = ref.model};
  const std::optional<UsedKey> used = FindUsedKey(saved, ref, term_.key_pages);
  if (!ref.id.empty() && HasCancel(saved, ref)) {
    old.error = {Code::kCancelled, "the draft was cancelled"};
    return DescribeOutcome(old);
  }
  if (!used) {
    return Error(Code::kNotFound, "no recent draft has the ",
                 ref.key.empty() ? Cat("id ", ref.id) : Cat("key ", ref.key));
  }
  // Only the version itself still says which of the key's drafts made it.
  const VersionRecord* version = saved.FindVersion(used->number);
  if (ref.id.empty() || (version != nullptr && SerialOf(version->manifest.identity) == SerialOf(ref.id))) {
    old.number = used->number;
  } else if (version != nullptr) {
    old.error = Error(Code::kConflict, "the draft was aborted, and another draft with its key made version ",
                      used->number);
  } else {
    return Error(Code::kUnknownOutcome, "the key ", ref.key, " made version ", used->number,
                 ", but it is no longer known whether by this draft");
  }
  return DescribeOutcome(old);
}

DraftStatus Publication::DescribeOutcome(const DraftOutcome& outcome) const {
  DraftStatus status;
  status.id = outcome.draft;
  status.key = outcome.key;
  status.label = outcome.label;
  status.kind = outcome.kind;
  status.model = outcome.model;
  status.hold = outcome.held;
  status.rows_kept_in = WhereToCheckInput(*term_.saved, outcome);
  const auto decision = decided_at_.lower_bound(outcome.number);
  const Time decided = outcome.number <= long_decided_ || decision == decided_at_.end()
                           ? term_.now() - kRouterWarmLimit
                           : decision->second;
  const bool aborted = outcome.number == 0;
  if (auto detail =
          aborted ? std::nullopt : AwaitRecord(outcome.number, term_.now() - decided < kNodeNewsLimit)) {
    status.phase = DraftPhase::kCommitting;
    status.detail = *std::move(detail);
    return status;
  }
  status.phase = aborted ? DraftPhase::kAborted : DraftPhase::kPublished;
  status.number = outcome.number;
  status.error = outcome.error;
  status.left_out = outcome.left_out;
  if (!fully_copied_.contains(outcome.number)) status.warning = DescribeMissingCopies(term_, outcome.number);
  if (!outcome.overwrote.empty())
    status.warning += Cat(status.warning.empty() ? "" : "; ", outcome.overwrote);
  if (aborted || term_.now() - decided >= kRouterWarmLimit) return status;
  if (auto detail = AwaitRequirement(outcome.number, decided)) {
    status.phase = DraftPhase::kWarming;
    status.detail = *std::move(detail);
  }
  return status;
}

// Until every live server requires the version, some client's next lookup could still be of an older one.
std::optional<std::string> Publication::AwaitRequirement(uint64_t number, Time decided) const {
  for (const NodeInfo& router : term_.catalog.routers) {
    if (term_.fleet.RouterLags(router.name, number))
      return Cat("router ", router.name, " is filling its cache");
  }
  // Callers are heard only while most witnesses are, and those are awaited here. So any lease from most
  // witnesses is in their reports, or came with the version.
  Lessees leased =
      term_.fleet.FindLessees([&](const std::string&, uint64_t version) { return version < number; });
  if (leased.AreUnknown() && MostWitnessesRemember(term_, number)) leased.names.erase(kAnyNode);
  for (const auto& [name, member] : term_.saved->members) {
    if (!term_.fleet.MayHaveLease(name) && !leased.Has(name)) continue;
    const Heartbeat* report = term_.fleet.LiveReport(name);
    if (report == nullptr || report->required < number || term_.fleet.NamesakeMayHaveLease(name) ||
        leased.HasNamesakeOf(report->node)) {
      return Cat("node ", name, " is moving its clients over");
    }
  }
  // No lease on an older version begins after `decided`, however often a witness restarts.
  if (leased.AreUnknown() && term_.now() - decided < kPeerLease)
    return "a witness has restarted, and the leases that it gave have yet to end";
  return std::nullopt;
}

void Publication::NoteDecisions() {
  const uint64_t newest = term_.saved->stamp.published;
  if (newest > long_decided_) decided_at_.try_emplace(newest, term_.now());
  const bool was_watching = term_.now() - std::exchange(decisions_noted_at_, term_.now()) <= kLongestNoteGap;
  // Readers cannot begin to move before the nodes have heard, and have ceased to hold the version back.
  for (auto& [number, since] : std::views::reverse(decided_at_)) {
    if (was_watching && number <= warming_.current() && MostWitnessesKnow(term_, number) &&
        !AwaitRecord(number, /*patient=*/false))
      break;
    since = term_.now();
  }
  while (!decided_at_.empty() && term_.now() - decided_at_.begin()->second >= kRouterWarmLimit)
    long_decided_ = decided_at_.extract(decided_at_.begin()).key();
}

void Publication::NoteOverdue() {
  current_since_.erase(current_since_.begin(), current_since_.upper_bound(overdue_));
  for (const auto& [number, since] : current_since_) {
    if (term_.now() - since >= kOverdueAfter && !AwaitRecord(number, /*patient=*/false)) overdue_ = number;
  }
}

std::optional<std::string> Publication::AwaitRecord(uint64_t number, bool patient) const {
  const Catalog& saved = *term_.saved;
  const auto has_record = [&](const std::string& name) {
    return term_.fleet.WasHeard(name) && term_.fleet.nodes().at(name).report->stored.published >= number;
  };
  const auto is_awaited = [&](const std::string& name) {
    return term_.fleet.IsExpected(name) && !term_.fleet.HasLeft(name) && !has_record(name) &&
           !HasSickDisk(term_, name);
  };
  // The record also travels with each later version of its model. Once the version is gone, the seats stand
  // in for its holders, since its number must still outlast a loss.
  Holders seats;
  const VersionRecord* version = saved.FindVersion(number);
  if (version == nullptr) {
    size_t shards = saved.shard_count;
    for (const VersionRecord* current : saved.CurrentVersions())
      shards = std::max(shards, current->holders.size());
    seats.assign(saved.replicas.begin(), saved.replicas.begin() + static_cast<ptrdiff_t>(shards));
  } else if (saved.CurrentNumber(version->manifest.model) > number) {
    version = saved.Current(version->manifest.model);
  }
  const Holders& holders = version != nullptr ? version->holders : seats;
  for (uint32_t shard = 0; shard < holders.size(); ++shard) {
    if (CountNodes(saved.replicas[shard], has_record) < Quorum(saved) ||
        CountNodes(ActingReplicas(saved, holders[shard], shard), has_record) < Quorum(saved) ||
        (patient && std::ranges::any_of(holders[shard], is_awaited))) {
      return Cat("shard ", shard, " has not recorded the version yet");
    }
  }
  return std::nullopt;
}

std::vector<NodeInfo> Publication::LaggingRouters() const {
  const bool recent = std::ranges::any_of(
      decided_at_, [&](const auto& decision) { return term_.now() - decision.second < kRouterWarmLimit; });
  const uint64_t version = recent ? term_.saved->stamp.published : 0;
  const Revision revision = term_.now() < older_terms_end_ ? terms_.revision : Revision();
  std::vector<NodeInfo> routers;
  if (!recent && revision == Revision()) return routers;
  for (const NodeInfo& router : term_.catalog.routers) {
    if (term_.fleet.RouterLags(router.name, version, revision)) routers.push_back(router);
  }
  return routers;
}

std::optional<LeaseTerms> Publication::TermsFor(const std::string& router) const {
  if (std::ranges::count(term_.saved->routers, router, &NodeInfo::name) == 0) return std::nullopt;
  // With etcd erased, its epoch may be that of some cluster's old view. No view meets these.
  if (term_.saved->stamp.cluster.empty()) return LeaseTerms();
  LeaseTerms terms = terms_;
  terms.version = std::max(terms.version, long_decided_);
  for (const auto& [number, decided] : decided_at_) {
    if (term_.now() + kRouterLease >= decided + kRouterWarmLimit)
      terms.version = std::max(terms.version, number);
  }
  return terms;
}

void Publication::OnConfirmed(uint64_t number) {
  terms_.version = std::max(terms_.version, number);
  overdue_ = std::max(overdue_, number);
}

Time Publication::RequireView() {
  terms_.revision = term_.saved->stamp.revision;
  return older_terms_end_ = term_.now() + kRouterLease;
}

bool Publication::RoutersLackView() const {
  return std::ranges::any_of(term_.catalog.routers, [&](const NodeInfo& router) {
    return term_.fleet.RouterLags(router.name, /*version=*/0, terms_.revision);
  });
}

}  // namespace sheaf
