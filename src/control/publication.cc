#include "control/publication.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "control/admission.h"
#include "control/candidate.h"
#include "control/erasure_rules.h"
#include "control/history.h"
#include "control/holders.h"
#include "control/input_records.h"
#include "control/input_rules.h"
#include "control/plan_choice.h"
#include "control/replay.h"
#include "control/reruns.h"
#include "control/retention.h"
#include "control/retry_keys.h"
#include "control/room.h"
#include "control/served.h"
#include "control/writers.h"

namespace sheaf {
namespace {

constexpr size_t kRememberedOutcomes = 50;
constexpr size_t kMaxErrorBytes = 1000;
constexpr size_t kMostPartsNamed = 10;
// How long a live node may take to reserve memory before rows are sent without its word.
constexpr Duration kReservationGrace = 3s;
// For readers to let go of a retired version, and its nodes to free its rows.
constexpr Duration kFreeingTime = 1s;
constexpr Duration kLongestTurn = 1s;
constexpr Duration kSenderlessLimit = 10s;
constexpr Duration kRebalanceLimit = 1h;
constexpr Duration kErasureLimit = 2min;
// A caller that waits asks again several times a second.
constexpr Duration kWaiterSilence = 30s;

Status Cancelled() { return {Code::kCancelled, "the draft was cancelled"}; }

template <class T>
void AppendBounded(std::vector<T>& list, T item, size_t limit) {
  if (list.size() >= limit) list.erase(list.begin());
  list.push_back(std::move(item));
}

Status CheckParts(const DraftRecord& draft) {
  const size_t missing = draft.part_count - draft.parts.size();
  if (missing == 0) return {};
  std::string named;
  size_t count = 0;
  for (uint32_t part = 0; part < draft.part_count && count < kMostPartsNamed; ++part) {
    if (!draft.parts.contains(part)) named += Cat(count++ == 0 ? "" : ", ", "part ", part);
  }
  return Error(Code::kInvalidArgument, "the draft is missing ", named, missing > count ? " and more" : "",
               " of its ", draft.part_count, " parts, which count from 0");
}

// Nodes know a part by its upload; people know it by its number.
std::string NameParts(const DraftRecord& draft, std::string message) {
  for (const auto& [number, part] : draft.parts) {
    const std::string upload = part.upload.ToString();
    for (size_t at = message.find(upload); at != std::string::npos; at = message.find(upload, at)) {
      message.replace(at, upload.size(), Cat("part ", number));
    }
  }
  return message;
}

// Parts may overlap, so only a node that has sealed a shard knows how many different IDs a delta wrote
// there.
Result<uint64_t> CountPatchedRows(const Term& term, const DraftRecord& draft, size_t table) {
  const Manifest& manifest = draft.candidate->manifest;
  const TableEntry& entry = manifest.tables[table];
  const Placement placement(manifest.plan, entry);
  uint64_t written = 0;
  for (uint32_t shard = 0; shard < manifest.plan.shards; ++shard) {
    if (placement.CopyOn(shard) != 0U) continue;
    std::optional<uint64_t> count;
    for (const std::string& name : draft.candidate->holders[shard]) {
      const CopyReport* copy = term.fleet.FindCopy(name, manifest.identity, shard);
      if (copy == nullptr) continue;
      if (copy->written.size() == manifest.tables.size()) count = copy->written[table];
    }
    if (!count) {
      return Error(Code::kUnavailable, "no live node of shard ", shard,
                   " has counted the rows that were declared for table ", entry.name,
                   ": they have restarted");
    }
    written += *count;
  }
  return written;
}

Status CheckPatchedRows(const Term& term, const DraftRecord& draft) {
  const std::vector<TableEntry>& tables = draft.candidate->manifest.tables;
  for (size_t table = 0; table < tables.size(); ++table) {
    if (!CountsPatchedRows(draft, tables[table].name)) continue;
    SHEAF_ASSIGN(const uint64_t written, CountPatchedRows(term, draft, table));
    SHEAF_TRY(CheckDeclaredRows(draft, tables[table].name, written));
  }
  return {};
}

// If it is a change, new models get it too, and the others keep theirs.
void SetShardCount(Catalog& catalog, const std::string& name, uint32_t shards) {
  if (shards == ShardCountOf(catalog, name)) return;
  const auto keep_count = [&](const std::string& model) {
    uint32_t& own = catalog.EditModel(model).shard_count;
    if (own == 0) own = catalog.shard_count;
  };
  for (const VersionRecord& version : catalog.versions) keep_count(version.manifest.model);
  for (const DraftRecord& draft : catalog.drafts) keep_count(draft.model);
  catalog.shard_count = catalog.EditModel(name).shard_count = shards;
}

void Close(const Term& term, Catalog& catalog, const DraftRecord& draft, DraftOutcome outcome) {
  const Uid id = draft.id;
  outcome.draft = id;
  outcome.key = draft.key;
  outcome.label = draft.label;
  outcome.kind = draft.kind;
  outcome.attempt = draft.attempt;
  outcome.model = draft.model;
  outcome.held = draft.hold;
  outcome.unix_s = term.unix_s;
  RecordDraftEnd(term, catalog, draft, outcome);
  AppendBounded(catalog.history, std::move(outcome), kRememberedOutcomes);
  std::erase_if(catalog.drafts, [&](const DraftRecord& open) { return open.id == id; });
}

}  // namespace

void AbortDraft(const Term& term, Catalog& catalog, const DraftRecord& draft, const Status& why) {
  catalog.discarded.Add(SerialOf(draft.id));
  term.Log("aborted ", DraftKindName(draft.kind), ' ', draft.id, ": ", why);
  RememberTry(catalog, draft);  // Format 1 did not when it opened one.
  if (why.code() == Code::kCancelled)
    RememberCancel(catalog, {.draft = {draft.id, draft.key, draft.model}, .attempt = draft.attempt});
  DraftOutcome outcome;
  outcome.error = Status(why.code(), NameParts(draft, why.message()).substr(0, kMaxErrorBytes));
  Close(term, catalog, draft, std::move(outcome));
}

Publication::Progress& Publication::ProgressOf(const DraftRecord& draft) {
  const auto [entry, added] = progress_.try_emplace(draft.id);
  if (added) entry->second.began = entry->second.touched = term_.now();
  return entry->second;
}

DraftRecord* Publication::FindOpen(const DraftRef& ref) {
  const auto found = std::ranges::find_if(term_.catalog.drafts, [&](const DraftRecord& draft) {
    return ref.id.empty() ? draft.key == ref.key && draft.model == ref.model : draft.id == ref.id;
  });
  if (found == term_.catalog.drafts.end()) return nullptr;
  ProgressOf(*found).touched = term_.now();
  return &*found;
}

Result<std::optional<DraftStatus>> Publication::Begin(const BeginDraft& request, const ModelScope& scope) {
  if (WasCancelled(term_.catalog, request)) return Cancelled();
  SHEAF_ASSIGN(const bool known, IsRetry(term_.catalog, request, term_.key_pages));
  if (known && !request.dry_run) {
    DraftRecord* open = FindOpen({{}, request.key, request.model});
    if (open != nullptr && open->kind == DraftKind::kPublish && !open->commit_requested)
      SHEAF_TRY(JoinDraft(term_, request, *open));
    return std::optional<DraftStatus>();
  }
  if (!request.dry_run) NoteNamedBase(term_.catalog, request, WriterOf(term_.caller, request));
  SHEAF_ASSIGN(DraftRecord draft, PlanDraft(term_, request, scope));
  std::optional<Obstacle> obstacle = FindObstacle(term_, draft);
  if (!obstacle && draft.kind == DraftKind::kPublish && rebalances_.contains(draft.model))
    obstacle = {"a rebalance is about to begin", true};
  if (const std::optional<Obstacle> unready = FindErasureObstacle(term_, request, draft)) {
    if (!obstacle) obstacle = unready;
  } else if (request.dry_run || !obstacle) {
    SHEAF_TRY(EditErasures(term_, request, draft));
  }
  if (request.dry_run || obstacle) {
    DraftStatus status = Summarize(draft);
    if (request.dry_run && ListVersionsInTheWay(term_, draft).empty())
      status.error = CheckRoom(term_, draft, ForeseeReplicas(term_, draft));
    status.phase = request.dry_run ? DraftPhase::kPlanned : DraftPhase::kWaiting;
    status.detail = obstacle ? obstacle->detail : "";
    status.queued = obstacle && obstacle->ends_by_itself;
    if (const VersionRecord* current = term_.catalog.Current(request.model))
      status.current = current->manifest;
    status.traffic = PlanningTraffic(term_, request, draft);
    status.predecessor = draft.terms.predecessor;
    status.ticket = term_.NewTicket();
    if (!request.dry_run) NoteWaiter(draft);
    return std::optional(std::move(status));
  }
  if (draft.kind == DraftKind::kRebalance) rebalances_.erase(draft.model);
  draft.is_rerun = BaseOfFirstTry(term_.catalog, draft).has_value();
  SHEAF_ASSIGN(const Uid id, OpenDraft(term_, request, std::move(draft)));
  const DraftRecord& opened = term_.catalog.drafts.back();
  ProgressOf(opened).reserving = true;
  ProgressOf(opened).opens.emplace(opened.part_count);
  term_.Log("began ", DraftKindName(request.kind), ' ', id, " with key ", request.key);
  return std::optional<DraftStatus>();
}

// One that needs no base gives a shard its copies without any repair, so it is not kept waiting for one.
void Publication::NoteWaiter(const DraftRecord& waiter) {
  waiting_[{waiter.model, waiter.key}] = term_.now();
  auto open = term_.catalog.drafts |
              std::views::filter([&](const DraftRecord& draft) { return draft.model == waiter.model; });
  if (waiter.kind == DraftKind::kRebalance && !open.empty() &&
      std::ranges::all_of(open,
                          [&](const DraftRecord& draft) { return IsFreeDelta(term_.catalog, draft); })) {
    rebalances_[waiter.model] = term_.now();
  }
  const Result<Composition> composed = Compose(term_.catalog, waiter);
  if (!composed.ok() || !composed->base.empty()) return;
  for (const DraftRecord& draft : term_.catalog.drafts) {
    if (auto& watch = ProgressOf(draft).watch; watch && draft.model == waiter.model) watch->GiveWay();
  }
}

void Publication::Touch(const DraftRef& ref, std::optional<uint32_t> opens_part) {
  const DraftRecord* draft = FindOpen(ref);
  if (draft == nullptr || !opens_part || *opens_part >= draft->part_count) return;
  if (auto& opens = ProgressOf(*draft).opens) ++(*opens)[*opens_part];
}

Status Publication::Finish(const FinishPart& request) {
  DraftRecord* draft = FindOpen(request.draft);
  if (draft == nullptr) return {};
  if (request.number >= draft->part_count) {
    return Error(Code::kInvalidArgument, "there is no part ", request.number, ": the draft has ",
                 draft->part_count, " parts, which count from 0");
  }
  const Ballot opened_under = request.part.opened.ballot;
  const bool may_be_late =
      opened_under != Ballot() && opened_under != term_.ballot && request.leader != term_.ballot;
  if (may_be_late && !draft->parts.contains(request.number)) return {};
  const auto& opens = ProgressOf(*draft).opens;
  SHEAF_TRY(AcceptPart(term_.catalog, request, /*contested=*/!opens || (*opens)[request.number] > 1, *draft));
  if (const Status accepted = AcceptFilesOfPart(term_.catalog, request, *draft); !accepted.ok())
    AbortDraft(term_, term_.catalog, *draft, accepted);
  return {};
}

Status Publication::Commit(const CommitDraft& request) {
  SHEAF_TRY(CheckSameInput(term_.catalog, request, term_.key_pages));
  DraftRecord* draft = FindOpen(request.draft);
  if (draft == nullptr || draft->state != DraftState::kWriting) return {};
  if (draft->disputed_part && !request.input && !draft->commit_requested) {
    AbortDraft(term_, term_.catalog, *draft,
               Error(Code::kConflict, "part ", *draft->disputed_part,
                     " was written twice with different rows, and either may be from a late writer of an "
                     "earlier draft with this key: begin again with a new key"));
    return {};
  }
  if (draft->kind != DraftKind::kRebalance) SHEAF_TRY(CheckParts(*draft));
  if (!draft->copy) SHEAF_TRY(SettleIdOrigins(*draft));
  BackdateCopy(term_.catalog, term_.key_pages, *draft);
  ClearIfUnsent(term_.catalog, term_.key_pages, *draft);
  draft->commit_requested = true;
  return {};
}

Result<std::optional<DraftStatus>> Publication::Cancel(const CancelDraft& request) {
  Catalog& catalog = term_.catalog;
  const DraftRef& ref = request.draft;
  const DraftRecord* open = FindOpen(ref);
  if (!ref.id.empty()) {
    if (open == nullptr) return std::optional<DraftStatus>();
    const CancelDraft waiters{.draft = {{}, open->key, open->model}, .before = request.before};
    AbortDraft(term_, catalog, *open, Cancelled());
    if (waiters.before != Ticket()) RememberCancel(catalog, waiters);
    return std::optional<DraftStatus>();
  }
  if (FindUsedKey(catalog, ref, term_.key_pages)) return std::optional<DraftStatus>();
  DraftStatus status{.key = ref.key, .model = ref.model, .ticket = term_.NewTicket()};
  // An earlier leader's ticket could be lower than that of an attempt which began before the cancel.
  if (request.attempt.empty() && request.before.ballot != term_.ballot) {
    if (open == nullptr && !waiting_.contains({ref.model, ref.key}) && !HasCancel(catalog, ref))
      SHEAF_TRY(Describe(ref));
    return std::optional(std::move(status));
  }
  if (open != nullptr &&
      (request.attempt.empty() ? open->asked < request.before : open->attempt == request.attempt))
    AbortDraft(term_, catalog, *open, Cancelled());
  RememberCancel(catalog, request);
  status.phase = DraftPhase::kAborted;
  status.error = Cancelled();
  return std::optional(std::move(status));
}

void Publication::NoteCurrent() {
  if (!term_.saved) return;
  const uint64_t before = warming_.current();
  // Routers prepare for a small delta in its grace, as clients do.
  std::optional<uint64_t> filled = term_.fleet.FilledByLargeCaches();
  if (filled) filled = graces_.SkipSmallDeltas(*term_.saved, std::max(*filled, before));
  warming_.Update(term_.saved->stamp.published, filled, term_.now());
  if (const Duration grace = graces_.Choose(term_, before, warming_.current()); grace > 0s)
    cut_overs_.Hear({{before + 1, grace / 1us}}, term_.now());
  if (warming_.current() > overdue_) current_since_.try_emplace(warming_.current(), term_.now());
}

void Publication::NoteRetirements() {
  std::set<uint64_t> retained;
  for (const VersionRecord& version : term_.catalog.versions) retained.insert(version.manifest.number);
  if (!std::ranges::includes(retained, retained_)) retired_at_ = term_.now();
  retained_ = std::move(retained);
}

void Publication::Tick() {
  NoteRetirements();
  NoteDecisions();
  NoteCurrent();
  NoteOverdue();
  std::erase_if(waiting_, [&](const auto& waiter) { return term_.now() - waiter.second > kWaiterSilence; });
  std::erase_if(rebalances_, [&](const auto& asked) { return term_.now() - asked.second > kControlHold; });
  std::vector<DraftRecord>& drafts = term_.catalog.drafts;
  for (size_t i = 0; i < drafts.size();) {
    const size_t open = drafts.size();
    if (const Status status = Advance(drafts[i]); !status.ok())
      AbortDraft(term_, term_.catalog, drafts[i], status);
    // One that has ended may have freed a turn, which is the oldest draft's.
    i = drafts.size() < open ? 0 : i + 1;
  }
  trimmer_.Tick(term_);
}

Status Publication::Advance(DraftRecord& draft) {
  SHEAF_TRY(CheckErasuresExist(term_, draft));
  return draft.state == DraftState::kWriting ? AdvanceWriting(draft) : AdvanceCandidate(draft);
}

Status Publication::AdvanceWriting(DraftRecord& draft) {
  const Progress& progress = ProgressOf(draft);
  // A draft that can no longer be published ends now, so that its writers stop.
  SHEAF_TRY(Compose(term_.catalog, draft));
  SHEAF_TRY(CheckReservations(draft));
  if (draft.commit_requested && MakesNoVersion(term_, draft)) return EraseWithoutVersion(draft);
  if (draft.commit_requested && draft.parts.size() == draft.part_count)
    return WaitsInLine(draft) ? Status() : StartSealing(draft);
  if (!draft.commit_requested && term_.now() - progress.touched > draft.idle_timeout) {
    return Error(Code::kCancelled, "the draft was abandoned: no writer was heard from for ",
                 Seconds(draft.idle_timeout), " s");
  }
  return draft.kind == DraftKind::kRebalance && !progress.reserving ? AssignSenders(draft) : Status();
}

// Its outcome is marked as held, and repeats the last number.
Status Publication::EraseWithoutVersion(DraftRecord& draft) {
  if (!HasTurn(draft) || !term_.erasures.AreDurable(term_, NewPagesOf(term_.catalog, draft))) {
    if (term_.now() - ProgressOf(draft).began < kErasureLimit) return {};
    return Error(Code::kUnavailable, "too few nodes have stored the erased IDs");
  }
  PublishErasures(term_.catalog, draft);
  draft.hold = true;
  Close(term_, term_.catalog, draft, {.number = term_.catalog.stamp.published});
  return {};
}

Status Publication::CheckReservations(DraftRecord& draft) {
  std::vector<std::pair<std::string, uint32_t>> pending;
  bool has_quorum = true;
  for (uint32_t shard = 0; shard < draft.holders.size(); ++shard) {
    std::vector<Failure> failures;
    uint32_t reserved = 0;
    for (const std::string& name : draft.holders[shard]) {
      const DraftReport* report = term_.fleet.FindDraft(name, draft.id, shard);
      if (report == nullptr ||
          (report->error.code() == Code::kNoSpace && report->room_round != draft.room_round)) {
        if (term_.fleet.IsExpected(name)) pending.emplace_back(name, shard);
      } else if (report->error.ok()) {
        ++reserved;
      } else {
        failures.push_back({name, report->error, report->is_disk_failure});
      }
    }
    const Status verdict = JudgeFailures(term_, draft.holders[shard], shard, failures);
    if (verdict.code() == Code::kNoSpace && AwaitsRoom(draft)) return {};
    SHEAF_TRY(AdviseOnRoom(term_, draft, verdict));
    has_quorum = has_quorum && reserved >= Quorum(term_.catalog);
  }
  Progress& progress = ProgressOf(draft);
  if (!progress.reserving) return {};
  progress.reserving = draft.min_copies == 2 && has_quorum
                           ? progress.for_reservations.GoesOn(term_, draft, pending)
                           : !pending.empty() && term_.now() - progress.began <= kReservationGrace;
  return {};
}

// The nodes judge their own room. So versions go one at a time, and after each the nodes try twice: at
// once, and when they have had time to free it. That includes one that went just before their refusal came.
bool Publication::AwaitsRoom(DraftRecord& draft) {
  Progress& progress = ProgressOf(draft);
  if (!progress.reserving) return false;
  if (!progress.room_made_at) {
    const bool is_last = !MakeRoomFor(term_, draft);
    const bool was_last = std::exchange(progress.is_last_wait_for_room, is_last);
    if (is_last && (was_last || retired_at_ + kFreeingTime <= progress.began ||
                    !MayAwaitRoom(term_.catalog, draft) || !CouldFitWithout(term_, draft, {})))
      return false;
    progress.room_made_at = term_.now();
  } else if (term_.now() - *progress.room_made_at >= kFreeingTime) {
    progress.room_made_at.reset();
  } else {
    return true;
  }
  ++draft.room_round;
  progress.began = term_.now();
  return true;
}

Status Publication::AssignSenders(DraftRecord& draft) {
  const VersionRecord& source = *term_.catalog.FindVersion(draft.source);
  Status senderless;
  for (uint32_t shard = 0; shard < draft.part_count; ++shard) {
    Status why =
        Error(Code::kUnavailable, "no live node holds shard ", shard, " of version ", source.manifest.number);
    const auto can_send = [&](const std::string& name) {
      if (!term_.fleet.Holds(name, draft.source, shard)) return false;
      for (const DraftReport& failed : term_.fleet.LiveReport(name)->failed_sends) {
        if (failed.draft != draft.id || failed.shard != shard) continue;
        why = Error(Code::kUnavailable, "no node can send shard ", shard, ": ",
                    failed.error.Within(name).message());
        return false;
      }
      return true;
    };
    const std::vector<std::string>& holders = source.holders[shard];
    std::string& sender = draft.senders[shard];
    if (draft.parts.contains(shard) || (Lists(holders, sender) && can_send(sender))) continue;
    // In turn, so that every holder is tried before one that failed gets the part again.
    std::vector<std::string> turns = holders;
    std::ranges::rotate(turns, std::ranges::find(turns, sender));
    if (const auto found = std::ranges::find_if(turns, can_send); found != turns.end()) {
      sender = *found;
    } else {
      senderless = std::move(why);
    }
  }
  Progress& progress = ProgressOf(draft);
  if (term_.now() - progress.began > kRebalanceLimit) {
    return Error(Code::kDeadlineExceeded, "the nodes did not send their rows within an hour");
  }
  if (senderless.ok()) {
    progress.senderless_since.reset();
    return {};
  }
  if (!progress.senderless_since) progress.senderless_since = term_.now();
  return term_.now() - *progress.senderless_since < kSenderlessLimit ? Status() : senderless;
}

// Of two deltas that are sealed on one base, the second must be sealed again, and meanwhile holds up the
// first on every node. So they go one by one, oldest first. But one that is slow, and may be stuck, is not
// awaited.
bool Publication::WaitsInLine(const DraftRecord& draft) {
  if (!IsFreeDelta(term_.catalog, draft) || draft.hold) return false;
  return std::ranges::any_of(term_.catalog.drafts, [&](const DraftRecord& other) {
    return other.candidate && other.model == draft.model && !other.hold &&
           IsFreeDelta(term_.catalog, other) && term_.now() < ProgressOf(other).sealing_since + kLongestTurn;
  });
}

Status Publication::StartSealing(DraftRecord& draft) {
  ProgressOf(draft).sealing_since = term_.now();
  const Catalog& catalog = term_.catalog;
  SHEAF_ASSIGN(Composition composed, Compose(catalog, draft));
  VersionRecord& candidate = composed.version;
  // Never the draft's own: a leader whose etcd was lost may have sealed it already, with other parts or
  // another base.
  candidate.manifest.identity = catalog.lineage.NewIdentity(SerialOf(draft.id), term_.random);
  candidate.released.resize(draft.plan.shards);
  if (draft.candidate) {
    candidate.holders = draft.candidate->holders;
  } else if (Restores(draft.kind)) {
    candidate.holders = catalog.FindVersion(composed.base)->holders;
    candidate.holders.resize(draft.plan.shards);
  } else {
    candidate.holders = draft.holders;
  }
  AssignNumber(catalog, draft, candidate);
  draft.candidate = std::move(candidate);
  draft.base = composed.base;
  draft.erasures.filters = std::move(composed.filters);
  if (draft.ChangesOnlyLanes()) {
    draft.source = draft.base;
    draft.began_at = catalog.FindVersion(draft.base)->manifest.number;
  }
  JoinBase(term_, draft);
  if (draft.state == DraftState::kWriting) draft.state = DraftState::kSealing;
  if (auto& watch = ProgressOf(draft).watch) {
    watch->Restart(term_.now());
  } else {
    watch.emplace(term_.now());
  }
  return {};
}

Status Publication::AdvanceCandidate(DraftRecord& draft) {
  Progress& progress = ProgressOf(draft);
  VersionRecord& candidate = *draft.candidate;
  if (!progress.watch) progress.watch.emplace(term_.now());
  SHEAF_ASSIGN(const bool durable, progress.watch->Check(term_, draft));
  if (draft.ChangesOnlyLanes() && candidate.shard_checksums.empty()) return AdvanceLaneChange(draft, durable);
  // One that can no longer be published need not wait for a repair to hear so.
  if (!durable) return candidate.shard_checksums.empty() ? Compose(term_.catalog, draft).status() : Status();
  if (candidate.shard_checksums.empty()) return Propose(draft);
  // The number is taken in an earlier save than it is published in. Otherwise a publish that was half saved
  // could come back after an accepted loss, with a number that a lost history had given to other rows.
  const DraftRecord* saved = term_.saved->FindDraft(draft.id);
  if (saved == nullptr || saved->proposed_in == 0) return {};

  SHEAF_ASSIGN(const auto digests, AgreedDigests(term_, candidate));
  SHEAF_TRY(ConfirmDigests(digests, candidate));
  Publish(draft);
  return {};
}

Status Publication::AdvanceLaneChange(DraftRecord& draft, bool is_durable) {
  const Time now = term_.now();
  std::optional<LaneTurns>& turns = ProgressOf(draft).turns;
  if (!turns) turns.emplace(now);
  SHEAF_ASSIGN(const Composition next, Compose(term_.catalog, draft));
  const bool has_turn = draft.state == DraftState::kProposed;
  if (!is_durable || HasLeavingWitness(term_.catalog)) {
    if (has_turn && turns->IsTooLong(now)) draft.state = DraftState::kSealing;
    return {};
  }
  if (next.base == draft.base) return Propose(draft);
  const bool needs_another_round = turns->IsTooLong(now);
  turns->BeginRound(now);
  if (!needs_another_round) return Propose(draft);
  draft.state = DraftState::kSealing;
  return StartSealing(draft);
}

void Publication::SpreadLanes(const VersionRecord& published) {
  for (DraftRecord& draft : term_.catalog.drafts) {
    if (!AdoptLanes(published, draft) || StartSealing(draft).ok()) continue;
    // Its next step finds the same fault, and aborts it.
    draft.state = DraftState::kWriting;
    draft.candidate.reset();
  }
}

// Versions are published in the order of their numbers, so one candidate has a number at a time. A draft
// keeps its model's turn through a second seal, so that a slow publish of one table is not overtaken for
// ever by quick ones of another. Only a rollback passes it, or while it awaits a repair, one that needs only
// two copies.
bool Publication::HasTurn(const DraftRecord& draft) const {
  const bool yields = draft.state == DraftState::kSealing && draft.kind != DraftKind::kRollback;
  const auto may_pass = [&](const DraftRecord& other) {
    const auto progress = progress_.find(other.id);
    return draft.min_copies == 2 && other.min_copies != 2 && progress != progress_.end() &&
           progress->second.watch && progress->second.watch->AwaitsRepair(term_.now());
  };
  return std::ranges::none_of(term_.catalog.drafts, [&](const DraftRecord& other) {
    return other.state == DraftState::kProposed &&
           (!other.candidate->shard_checksums.empty() ||
            (yields && other.model == draft.model && !may_pass(other)));
  });
}

Status Publication::Propose(DraftRecord& draft) {
  if (!HasTurn(draft)) return {};
  Catalog& catalog = term_.catalog;
  VersionRecord& candidate = *draft.candidate;
  SHEAF_ASSIGN(const Composition now, Compose(catalog, draft));
  draft.state = DraftState::kProposed;
  if (now.base != draft.base || now.version.manifest.plan != candidate.manifest.plan ||
      now.filters != draft.erasures.filters || now.version.erasures != candidate.erasures)
    return StartSealing(draft);
  SHEAF_ASSIGN(const auto digests, AgreedDigests(term_, candidate));
  SHEAF_TRY(CheckPatchedRows(term_, draft));
  const LeftOut left_out = CollectLeftOut(term_, draft);
  SHEAF_TRY(SettleDigests(catalog, draft, digests, candidate, left_out));
  for (const auto& [name, rows] : left_out) draft.erasures.left_out += rows.value_or(LeftOutRows()).erased;
  AssignNumber(catalog, draft, candidate);
  catalog.stamp.proposed = std::max(catalog.stamp.proposed, catalog.next_number++);
  draft.proposed_in = catalog.stamp.revision.epoch;
  return {};
}

void Publication::Publish(DraftRecord& draft) {
  Catalog& catalog = term_.catalog;
  PublishErasures(catalog, draft);
  std::string overwrote = DescribeOverwritten(catalog, draft);
  ModelRecord& model = catalog.EditModel(draft.model);
  const uint32_t serial = draft.candidate->manifest.model_serial;
  if (std::exchange(model.serial, serial) != serial) {
    model.first = draft.candidate->manifest.number;
    if (catalog.HasModel(draft.terms.predecessor)) {
      model.predecessor = catalog.Model(draft.terms.predecessor).serial;
      model.by_age = catalog.Model(draft.terms.predecessor).by_age;
    }
  }
  if (draft.hold) {
    draft.candidate->lanes = draft.lanes;
    draft.candidate->traffic = draft.traffic;
    draft.candidate->sets_shards = draft.sets_shards;
  } else {
    RecordChanges(catalog, draft.candidate->manifest);
    KeepCurrentIfDue(catalog, draft.model, term_.unix_s);
    RememberWriter(model, draft, draft.candidate->manifest.number);
    if (draft.lanes) model.whole_lanes = *draft.lanes > 0 && draft.plan.whole;
    model.fixed_lanes = draft.lanes.value_or(model.fixed_lanes);
    if (draft.traffic) model.traffic = *draft.traffic;
  }
  for (VersionRecord& source : catalog.versions) {
    if (source.manifest.held && source.manifest.identity == draft.source)
      source.promoted_as = draft.candidate->manifest.number;
  }
  VersionRecord& version = catalog.versions.emplace_back(*std::move(draft.candidate));
  version.published_unix_s = term_.unix_s;
  const uint64_t number = version.manifest.number;
  catalog.stamp.published = number;
  graces_.OnPublished(catalog, draft, number);
  std::erase_if(fully_copied_, [&](uint64_t each) { return catalog.FindVersion(each) == nullptr; });
  if (draft.min_copies == 2 || DescribeMissingCopies(term_, number).empty()) fully_copied_.insert(number);
  if (draft.kind == DraftKind::kRebalance || (draft.sets_shards && !draft.hold))
    SetShardCount(catalog, draft.model, draft.plan.shards);
  if (!draft.hold) RememberServed(catalog, draft.model);
  RememberPublished(catalog, draft, number, term_.unix_s);
  term_.Log("published version ", number, " from ", DraftKindName(draft.kind), ' ', draft.id);
  DraftOutcome outcome;
  outcome.number = number;
  outcome.content = version.content;
  outcome.left_out = draft.erasures.left_out;
  outcome.overwrote = std::move(overwrote);
  const bool changes_lanes = draft.ChangesOnlyLanes();
  Close(term_, catalog, draft, std::move(outcome));
  if (changes_lanes) SpreadLanes(version);
}

void Publication::OnSaved() {
  const Catalog& saved = *term_.saved;
  for (const DraftRecord& draft : saved.drafts) ProgressOf(draft);
  std::erase_if(progress_, [&](const auto& entry) {
    return saved.FindDraft(entry.first) == nullptr && term_.catalog.FindDraft(entry.first) == nullptr;
  });
  // An earlier leader may have confirmed all that this one finds.
  if (terms_.revision == Revision()) terms_ = {saved.stamp.published, saved.stamp.revision};
  NoteDecisions();
  NoteCurrent();
}

}  // namespace sheaf
