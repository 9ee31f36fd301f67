#include "sim/publisher.h"

#include <algorithm>
#include <array>

#include "control/admission.h"
#include "protocol/partitioner.h"

namespace sheaf::sim {
namespace {

constexpr std::array<const char*, 3> kTables = {"ads", "items", "users"};
constexpr std::array<uint32_t, 3> kRowBytes = {1, 12, 64};
constexpr std::array<uint32_t, 4> kMinCopies = {0, 2, 2, 3};
constexpr std::array<double, 3> kLiftedShares = {0, 0.3, 0.3};  // none stands for all
constexpr uint32_t kMostParts = 3;
constexpr uint32_t kMostShards = 4;
constexpr uint32_t kRollbackReach = 3;
constexpr uint32_t kWriteAttempts = 3;
constexpr uint32_t kMostIdsPerTable = 100;
constexpr uint64_t kClaimedRows = 100'000;

constexpr double kRollbackChance = 0.12;
constexpr double kRebalanceChance = 0.12;
constexpr double kRebuildChance = 0.2;
constexpr double kHoldChance = 0.3;
constexpr double kPromotionChance = 0.3;
constexpr double kPatchChance = 0.6;
constexpr double kDropChance = 0.08;
constexpr double kContradictionChance = 0.04;
constexpr double kDeathChance = 0.2;
constexpr double kCancelChance = 0.1;
constexpr double kGiveUpChance = 0.5;
constexpr double kRewriteChance = 0.1;
constexpr double kWrongRowsChance = 0.15;
constexpr double kSameRowsChance = 0.3;
constexpr double kUndoRepeatChance = 0.4;
constexpr double kRerunChance = 0.08;
constexpr double kAnyBaseChance = 0.15;
constexpr double kLiftChance = 0.25;
constexpr double kErasedShare = 0.08;
constexpr double kDiffChance = 0.55;
constexpr double kPlainChance = 0.3;
constexpr double kExportChance = 0.2;
constexpr double kReplacedShare = 0.7;
constexpr double kPatchedShare = 0.15;

constexpr Duration kIdleTimeout = 8s;
constexpr Duration kWriteTimeout = 1s;
constexpr Duration kRetryPause = 200ms;
constexpr Duration kLongestRest = 2s;
constexpr Duration kDeltaPeriod = 1s;
constexpr Duration kUsualCommitTime = 150ms;

// What turns the served rows into the whole input.
TableEdit Difference(const Rows& served, const Rows& input) {
  TableEdit edit;
  std::ranges::set_difference(input, served, std::inserter(edit.upserts, edit.upserts.end()));
  for (const auto& [id, flavour] : served) {
    if (!input.contains(id)) edit.deletes.insert(id);
  }
  return edit;
}

// For the tables that a diff patches.
std::map<std::string, Digest> WholesOf(const Intent& intent, const DraftStatus& draft) {
  std::map<std::string, Digest> wholes;
  for (const DraftTable& table : draft.tables) {
    if (!intent.request.diff || table.change != ChangeKind::kPatch) continue;
    const size_t size = table.entry.shape.row_bytes();
    Digest& whole = wholes[table.entry.name];
    for (const auto& [id, flavour] : intent.edits.at(table.entry.name).upserts)
      whole.Add(id, RowBytes(id, flavour, size).data(), size);
  }
  return wholes;
}

Status WriteRecords(const Intent& intent, const DraftStatus& draft, uint32_t part, bool wrong,
                    const Checker& checker, Partitioner& out) {
  for (const DraftTable& table : draft.tables) {
    if (table.change == ChangeKind::kDrop) continue;
    TableEdit edit = intent.edits.at(table.entry.name);
    if (intent.request.diff && table.change == ChangeKind::kPatch)
      edit = Difference(checker.ContentOf(draft.current->number).at(table.entry.name).rows, edit.upserts);
    const size_t size = table.entry.shape.row_bytes();
    for (const auto& [id, flavour] : edit.upserts) {
      std::string row = RowBytes(id, wrong ? ~flavour : flavour, size);
      if (Mix(id) % draft.part_count == part)
        SHEAF_TRY(out.Upsert(table.entry, std::span(&id, 1), AsBytes(row)));
      if (!intent.contradictory || part != 0 || id != edit.upserts.begin()->first) continue;
      ++row[0];
      SHEAF_TRY(out.Upsert(table.entry, std::span(&id, 1), AsBytes(row)));
    }
    for (const uint64_t& id : edit.deletes) {
      if (Mix(id) % draft.part_count == part) SHEAF_TRY(out.Delete(table.entry, std::span(&id, 1)));
    }
  }
  return out.Finish();
}

}  // namespace

// The messages for one holder of one shard.
struct Publisher::Stream {
  uint32_t shard = 0;
  std::string address;
  std::deque<std::pair<uint16_t, Bytes>> messages;
  uint32_t failures = 0;
};

struct Publisher::Upload {
  DraftStatus draft;
  uint32_t part = 0;
  Uid id;
  bool wrong = false;  // its rows are, so the part is written again
  std::vector<Stream> streams;
  size_t open_streams = 0;
  std::set<uint32_t> delivered_shards;
};

void Publisher::Start() {
  const Duration rest = is_steady() && intents_made_ > 0
                            ? std::max<Duration>(taken_at_ + kDeltaPeriod - simulator_.now(), 0ms)
                            : simulator_.Between(0ms, kLongestRest);
  simulator_.After(world_.outside, rest, [this] {
    if (!retired_) Take(habit_ == Habit::kEraser ? ErasersIntent() : habit_ ? TrainersIntent() : NewIntent());
  });
}

void Publisher::PublishOnce() { Take(Replacement(kTables.front())); }

void Publisher::RebuildOnce() {
  Intent intent = BlankIntent();
  for (const char* table : kTables) AddChange(intent, table, ChangeKind::kReplace);
  Take(std::move(intent));
}

void Publisher::HoldOnce() {
  Intent intent = Replacement(kTables.front());
  intent.request.hold = true;
  Take(std::move(intent));
}

void Publisher::BuildOn(uint64_t base) {
  Intent intent = Replacement(kTables.back());
  intent.request.base = base;
  Take(std::move(intent));
}

void Publisher::RepeatRows() {
  Intent intent = BlankIntent();
  intent.request.tables = published_.back().request.tables;
  intent.request.meta["repeated by"] = intent.request.key;
  intent.edits = published_.back().edits;
  Take(std::move(intent));
}

void Publisher::RollBack(uint64_t number) {
  Intent intent = BlankIntent();
  intent.request.kind = DraftKind::kRollback;
  intent.request.rollback_to = number;
  Take(std::move(intent));
}

void Publisher::Rebalance(uint32_t lanes) {
  Intent intent = BlankIntent();
  intent.request.kind = DraftKind::kRebalance;
  intent.request.lanes = lanes;
  intent.request.traffic = {.requests = 1, .ids = {{kTables[0], 100}, {kTables[1], 50}}};
  Take(std::move(intent));
}

void Publisher::LiftAll() {
  Intent intent = BlankIntent();
  intent.request.parts = 0;
  ErasureEdit& edit = intent.request.erasures.emplace(ErasureEdit{.mode = ErasureMode::kLift});
  for (const char* table : kTables) edit.ids[table] = {};
  Take(std::move(intent));
}

Intent Publisher::BlankIntent() { return {.request = {.key = Cat(name_, '-', ++intents_made_)}}; }

Intent Publisher::Replacement(const std::string& table) {
  Intent intent = BlankIntent();
  AddChange(intent, table, ChangeKind::kReplace);
  return intent;
}

bool Publisher::ChooseRollout(BeginDraft& request) {
  const Catalog& catalog = world_.checker.newest();
  request.model = simulator_.Pick(kModels);
  for (const VersionRecord& version : catalog.versions) {
    // Now and then it is another model's, or no longer fits the current version.
    if (!version.manifest.held || !simulator_.Chance(version.promoted_as == 0 ? kPromotionChance : 0.05))
      continue;
    if (simulator_.Chance(0.9)) request.model = version.manifest.model;
    request.kind = DraftKind::kPromotion;
    request.rollback_to = version.manifest.number;
    if (simulator_.Chance(0.4)) request.base = catalog.CurrentNumber(request.model);
    return true;
  }
  return false;
}

Intent Publisher::NewIntent() {
  Random& random = simulator_.random();
  if (!published_.empty() && simulator_.Chance(kRerunChance)) return simulator_.Pick(published_);
  Intent intent = BlankIntent();
  BeginDraft& request = intent.request;
  const uint64_t newest = world_.checker.last_number();
  const std::vector<uint64_t> numbers = world_.checker.Numbers();
  // It may also be one that was skipped, or is yet to come.
  const auto any_number = [&] { return numbers.empty() ? 1 : simulator_.Pick(numbers) + random.Below(2); };
  if (rolls_out_ && ChooseRollout(request)) return intent;
  const double eagerness = world_.splits_plans || world_.has_whole_lanes ? 2.5 : 1;  // for new plans
  if (newest > 0 && simulator_.Chance(kRollbackChance)) {
    request.kind = DraftKind::kRollback;
    request.rollback_to =
        numbers.rbegin()[std::min<size_t>(numbers.size() - 1, random.Below(kRollbackReach))];
    if (simulator_.Chance(kAnyBaseChance)) request.rollback_to = any_number();
  } else if (repeated_ != 0 && simulator_.Chance(kUndoRepeatChance)) {
    request.kind = DraftKind::kRollback;
    request.model = last_rebuild_->request.model;
    request.rollback_to = repeated_;
  } else if (newest > 0 && simulator_.Chance(kRebalanceChance * eagerness)) {
    request.kind = DraftKind::kRebalance;
    const size_t room = world_.nodes.size() / world_.checker.newest().replica_count;
    request.shards = world_.splits_plans ? room - random.Below(3)
                                         : 1 + random.Below(std::min<uint32_t>(kMostShards, room));
    request.lanes = 1 + random.Below(request.shards);
    request.traffic = {.requests = 1, .ids = {{kTables[0], 100}, {kTables[1], 50}}};
  } else if (rolls_out_ && last_rebuild_ && simulator_.Chance(kSameRowsChance)) {
    request.model = last_rebuild_->request.model;
    request.tables = last_rebuild_->request.tables;
    intent.edits = last_rebuild_->edits;
    repeated_ = last_rebuild_number_;
  } else if (simulator_.Chance(kRebuildChance * eagerness)) {
    for (const char* table : kTables) AddChange(intent, table, ChangeKind::kReplace);
    // The planner gives no lanes to tables as small as these really are.
    for (TableChange& table : request.tables) table.upserts = kClaimedRows;
    request.lanes = 1 + random.Below(std::max(1U, world_.checker.newest().shard_count));
  } else {
    request.parts = 1 + random.Below(kMostParts);
    AddRandomChanges(intent);
  }
  if (rolls_out_ && request.kind == DraftKind::kPublish) {
    request.hold = simulator_.Chance(kHoldChance);
    request.meta[Cat("key ", random.Below(3))] = request.key;
    if (simulator_.Chance(0.3)) request.base = world_.checker.newest().CurrentNumber(request.model);
  }
  if (request.kind == DraftKind::kPublish && simulator_.Chance(kAnyBaseChance)) request.base = any_number();
  if (world_.has_whole_lanes && request.lanes) AskForWholeLanes(request);
  if (world_.splits_plans && request.lanes) {
    request.traffic.requests = 1;
    for (const char* table : kTables) request.traffic.ids[table] = random.Below(kMostIdsPerTable);
  }
  if (world_.erases && request.kind == DraftKind::kPublish) AddErasures(intent);
  return intent;
}

ErasureEdit Publisher::RandomErasures(bool lifts) {
  ErasureEdit edit{.mode = lifts ? ErasureMode::kLift : ErasureMode::kAdd,
                   .salt = Uid::New(simulator_.random())};
  const std::string certain = simulator_.Pick(kTables);
  for (const std::string table : kTables) {
    if (table != certain && simulator_.Chance(0.5)) continue;
    std::vector<uint64_t>& ids = edit.ids[table];
    const double share = lifts ? simulator_.Pick(kLiftedShares) : kErasedShare;
    std::ranges::copy_if(AllIds(), std::back_inserter(ids),
                         [&](uint64_t) { return simulator_.Chance(share); });
  }
  Normalize(edit.ids);
  return edit;
}

Intent Publisher::ErasersIntent() {
  Intent intent = BlankIntent();
  intent.request.parts = 0;
  if (rolls_out_) intent.request.model = simulator_.Pick(kModels);
  intent.request.erasures = RandomErasures(simulator_.Chance(kLiftChance));
  return intent;
}

void Publisher::AddErasures(Intent& intent) {
  BeginDraft& request = intent.request;
  if (request.model != kDefaultModelName) request.like = kDefaultModelName;
  if (!request.hold && simulator_.Chance(kExportChance)) request.erasures = RandomErasures(/*lifts=*/false);
  const auto is_whole = [](const TableChange& table) { return table.change == ChangeKind::kReplace; };
  const VersionRecord* current = world_.checker.newest().Current(request.model);
  if (current == nullptr || intent.contradictory || !std::ranges::all_of(request.tables, is_whole) ||
      !world_.checker.Knows(current->manifest.number) || simulator_.Chance(kPlainChance))
    return;
  // It keeps most of the served rows, so that a diff sends only a few.
  request.diff = simulator_.Chance(kDiffChance);
  if (!request.diff) request.replay_since = simulator_.Pick(world_.checker.newest().versions).manifest.number;
  request.parts = 1;
  request.lanes.reset();
  request.whole_lanes = false;
  const Content& served = world_.checker.ContentOf(current->manifest.number);
  for (TableChange& table : request.tables) {
    if (!served.contains(table.name)) continue;
    table.shape = served.at(table.name).shape;
    for (const auto& [id, flavour] : served.at(table.name).rows) {
      if (simulator_.Chance(kReplacedShare)) intent.edits[table.name].upserts[id] = flavour;
    }
    table.upserts = intent.edits[table.name].upserts.size();
  }
}

Intent Publisher::TrainersIntent() {
  const Catalog& catalog = world_.checker.newest();
  const VersionRecord* current = catalog.Current();
  if (current == nullptr || current->manifest.tables.empty()) return Replacement(kTables.front());
  Intent intent = BlankIntent();
  BeginDraft& request = intent.request;
  const std::string table = simulator_.Pick(current->manifest.tables).name;
  if (!is_steady() && simulator_.Chance(kRollbackChance)) {
    request.kind = DraftKind::kRollback;
    request.rollback_to = simulator_.Pick(catalog.versions).manifest.number;
    request.restored = {table};
    return intent;
  }
  AddChange(intent, table, ChangeKind::kPatch);
  request.writer = name_;
  request.min_copies = is_steady() ? 2 : simulator_.Pick(kMinCopies);
  if (outcome_.code() == Code::kConflict) request.base = current->manifest.number;
  return intent;
}

// Mostly the lanes keep their width.
void Publisher::AskForWholeLanes(BeginDraft& request) {
  constexpr double kOtherPlanChance = 0.1;
  Random& random = simulator_.random();
  const Catalog& catalog = world_.checker.newest();
  if (simulator_.Chance(kOtherPlanChance)) return;
  const VersionRecord* current = catalog.Current(request.model);
  const bool keeps_width =
      current != nullptr && current->manifest.plan.whole && !simulator_.Chance(kOtherPlanChance);
  const uint32_t width = keeps_width ? current->manifest.plan.lane_size() : 1 + random.Below(2);
  request.whole_lanes = true;
  if (request.kind == DraftKind::kRebalance) {
    const auto room = static_cast<uint32_t>(world_.nodes.size() / catalog.replica_count);
    request.lanes = 1 + random.Below(std::max(1U, room / width));
    request.shards = *request.lanes * width;
  } else if (keeps_width) {
    request.lanes.reset();
    request.whole_lanes = false;
  } else {
    const uint32_t shards = std::max(1U, ShardCountOf(catalog, request.model));
    request.lanes = shards % width == 0 ? shards / width : shards;
  }
}

void Publisher::AddRandomChanges(Intent& intent) {
  const VersionRecord* current = world_.checker.newest().Current(intent.request.model);
  const std::string certain = simulator_.Pick(kTables);
  for (const std::string table : kTables) {
    if (table != certain && simulator_.Chance(0.5)) continue;
    const bool exists = current != nullptr && current->manifest.FindTable(table);
    if (exists && simulator_.Chance(kPatchChance)) {
      AddChange(intent, table, ChangeKind::kPatch);
    } else {
      AddChange(intent, table,
                exists && simulator_.Chance(kDropChance) ? ChangeKind::kDrop : ChangeKind::kReplace);
    }
  }
  intent.contradictory = simulator_.Chance(kContradictionChance) && intent.edits.contains(certain) &&
                         !intent.edits.at(certain).upserts.empty();
}

void Publisher::AddChange(Intent& intent, const std::string& table, ChangeKind change) {
  TableChange& added = intent.request.tables.emplace_back(TableChange{.name = table, .change = change});
  if (change == ChangeKind::kDrop) return;
  const bool patch = change == ChangeKind::kPatch;
  if (!patch) added.shape = {simulator_.Pick(kRowBytes), ElementType::kUint8};
  TableEdit& edit = intent.edits[table];
  for (const uint64_t id : AllIds()) {
    if (simulator_.Chance(patch ? kPatchedShare : kReplacedShare)) {
      edit.upserts[id] = simulator_.random().Next();
    } else if (patch && simulator_.Chance(kPatchedShare)) {
      edit.deletes.insert(id);
    }
  }
  added.upserts = edit.upserts.size();
}

void Publisher::Take(Intent intent) {
  intent.request.label = intent.request.key;
  intent.request.allow_shrink = true;
  intent.request.allow_reshape = true;
  intent.request.idle_timeout = kIdleTimeout;
  world_.checker.Expect(intent);
  intent_ = std::move(intent);
  commit_sent_ = false;
  taken_at_ = simulator_.now();
  Attempt();
}

void Publisher::Attempt() {
  if (life_ != nullptr) life_->alive = false;
  life_ = NewLife(name_);
  if (Mischief(kDeathChance)) {
    simulator_.After(life_, simulator_.Between(0ms, 3 * kUsualCommitTime), [this] {
      simulator_.Count("publishers killed");
      life_->alive = false;
      simulator_.After(world_.outside, simulator_.Between(0ms, kLongestRest), [this] { Attempt(); });
    });
  }
  Begin();
}

void Publisher::Begin() {
  const BeginDraft& request = intent_->request;
  Ask(request.kind == DraftKind::kRebalance || request.erasures ? kBeginRebalance : kBeginDraft,
      Encode(request), [this](const DraftStatus& draft) {
        if (draft.phase == DraftPhase::kWaiting)
          return simulator_.After(life_, kRetryPause, [this] { Begin(); });
        const bool writes = draft.phase == DraftPhase::kOpen && draft.kind == DraftKind::kPublish;
        WritePart(draft, writes ? 0 : draft.part_count);
      });
}

void Publisher::WritePart(const DraftStatus& draft, uint32_t part) {
  if (part == draft.part_count) {
    const DraftRef ref{draft.id, draft.key, draft.model};
    if (Mischief(kCancelChance)) {
      simulator_.After(life_, simulator_.Between(0ms, kUsualCommitTime),
                       [this, ref] { AwaitOutcome(kCancelDraft, ref); });
    }
    commit_sent_ = true;
    return AwaitOutcome(kCommitDraft, ref);
  }
  // A diff reads what it compares with, so some node must have shown that.
  if (intent_->request.diff && draft.current && !world_.checker.Knows(draft.current->number))
    return simulator_.After(life_, kRetryPause, [this] { Begin(); });
  // A commit that is still on its way would rightly publish them.
  const bool wrong = !commit_sent_ && Mischief(kWrongRowsChance);
  const auto upload = std::make_shared<Upload>(Upload{draft, part, Uid::New(simulator_.random()), wrong});
  for (uint32_t shard = 0; shard < draft.targets.size(); ++shard) {
    const bool skips_absent = habit_ && std::ranges::any_of(draft.targets[shard], &DraftTarget::live);
    for (const DraftTarget& target : draft.targets[shard]) {
      if (target.live || !skips_absent) upload->streams.push_back({shard, target.node.address});
    }
  }
  Partitioner partitioner(draft.plan, draft.id, upload->id,
                          [&](uint32_t shard, uint16_t type, const Bytes& message) {
                            for (Stream& stream : upload->streams) {
                              if (stream.shard == shard) stream.messages.emplace_back(type, message);
                            }
                            return Status();
                          });
  SHEAF_CHECK(WriteRecords(*intent_, draft, part, wrong, world_.checker, partitioner).ok());
  upload->open_streams = upload->streams.size();
  for (Stream& stream : upload->streams) Pump(upload, stream);
}

void Publisher::Pump(const std::shared_ptr<Upload>& upload, Stream& stream) {
  // A real writer too leaves a silent holder behind after a second.
  if (stream.messages.empty() || stream.failures == (is_steady() ? 1 : kWriteAttempts)) {
    if (stream.messages.empty()) upload->delivered_shards.insert(stream.shard);
    if (--upload->open_streams == 0) OnUploaded(*upload);
    return;
  }
  const auto& [type, message] = stream.messages.front();
  world_.network.Call(
      life_, stream.address, type, message, kWriteTimeout, [=, this, &stream](const Result<Bytes>& reply) {
        if (reply.ok()) {
          stream.messages.pop_front();
        } else {
          ++stream.failures;
        }
        simulator_.After(life_, reply.ok() ? 0ms : kRetryPause, [=, this, &stream] { Pump(upload, stream); });
      });
}

void Publisher::OnUploaded(const Upload& upload) {
  const DraftStatus& draft = upload.draft;
  const DraftRef ref{draft.id, draft.key, draft.model};
  if (upload.delivered_shards.size() < draft.plan.shards) {
    return Mischief(kGiveUpChance) ? AwaitOutcome(kCancelDraft, ref) : Begin();
  }
  const bool again = upload.wrong || Mischief(kRewriteChance);
  const FinishPart request{ref,
                           upload.part,
                           {.upload = upload.id, .opened = draft.ticket},
                           {{.upserts = {.checksum = upload.wrong}}},
                           {},
                           WholesOf(*intent_, draft)};
  if (upload.wrong) {
    // A copy of the call that a stalled link delivers about when the part has been written again.
    simulator_.After(life_, simulator_.Between(0ms, kUsualCommitTime), [this, request] {
      world_.CallLeader(life_, kFinishPart, Encode(request), [](const Result<Bytes>&) {});
    });
  }
  Finish(request, draft, again ? upload.part : upload.part + 1);
}

void Publisher::Finish(const FinishPart& request, const DraftStatus& draft, uint32_t next_part) {
  Ask(kFinishPart, Encode(request), [=, this](const DraftStatus& answer) {
    if (std::ranges::count(answer.missing_parts, request.number) > 0) {
      FinishPart again = request;
      again.leader = answer.ticket.ballot;
      return Finish(again, draft, next_part);
    }
    DraftStatus later = draft;
    later.ticket = answer.ticket;
    simulator_.After(life_, simulator_.Between(0ms, kUsualCommitTime / 3),
                     [=, this] { WritePart(later, next_part); });
  });
}

void Publisher::AwaitOutcome(uint16_t type, const DraftRef& draft) {
  const Bytes request = type == kCommitDraft ? Encode(CommitDraft{draft}) : Encode(draft);
  Ask(type, request, [this, type, draft](const DraftStatus&) { AwaitOutcome(type, draft); });
}

void Publisher::Ask(uint16_t type, const Bytes& request, const StatusTask& undecided) {
  world_.CallLeader(life_, type, request, [this, type, undecided](const Result<Bytes>& reply) {
    if (!reply.ok()) {
      // A refusal says nothing of earlier attempts. Any other error means that etcd has lost something.
      simulator_.Trace(name_, ": ", reply.status());
      // A restored draft may have a part whose ticket is from the lost history, and outranks any new one.
      if (reply.status().code() == Code::kConflict && !world_.checker.has_one_history())
        return End(reply.status());
      return type == kBeginDraft || type == kBeginRebalance ? End(reply.status()) : Attempt();
    }
    const DraftStatus draft = *Decode<DraftStatus>(*reply);
    if (draft.phase == DraftPhase::kAborted) {
      simulator_.Count(Cat("aborts: ", CodeName(draft.error.code())));
      world_.checker.OnToldAborted(draft.key, draft.error);
      End(draft.error);
    } else if (draft.phase == DraftPhase::kPublished ||
               (draft.phase == DraftPhase::kWarming && !is_steady())) {
      if (draft.hold && intent_->request.tables.empty()) return End({});  // It made no version.
      world_.checker.OnToldPublished(draft.key, draft.number);
      world_.checker.OnToldLeftOut(draft.number, draft.left_out);
      Remember(draft.number);
      End({});
    } else {
      undecided(draft);
    }
  });
}

void Publisher::Remember(uint64_t number) {
  if (std::ranges::count(published_, intent_->request.key,
                         [](const Intent& old) { return old.request.key; }) > 0)
    return simulator_.Count("keys rerun");
  published_.push_back(*intent_);
  const BeginDraft& request = intent_->request;
  if (repeated_ != 0 && request.kind == DraftKind::kRollback) repeated_ = 0;
  if (repeated_ == 0 && !request.hold && request.kind == DraftKind::kPublish &&
      std::ranges::count(request.tables, ChangeKind::kReplace, &TableChange::change) == std::ssize(kTables)) {
    last_rebuild_ = intent_;
    last_rebuild_number_ = number;
  }
}

void Publisher::End(const Status& outcome) {
  simulator_.Trace(name_, ": ", intent_->request.key, " ends: ", outcome);
  life_->alive = false;
  outcome_ = outcome;
  if (on_end) on_end(outcome, simulator_.now() - taken_at_);
  intent_.reset();
  Start();
}

}  // namespace sheaf::sim
