// From publishers to the leading controller. ControlClient wraps these calls.
//
//   kBeginDraft -> rows to the shard nodes (write_messages.h) -> kFinishPart, for each part -> kCommitDraft
//
// Every call is idempotent and is answered with the draft's status, within about kControlHold. If the phase
// is not yet the one that the caller wants, it repeats the call. Any other controller answers kNotLeader.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "model/source_files.h"
#include "protocol/catalog.h"

namespace sheaf {

// These need the publish right.
inline constexpr uint16_t kBeginDraft = 110;   // BeginDraft -> DraftStatus; not for a rebalance
inline constexpr uint16_t kGetDraft = 111;     // GetDraft -> DraftStatus; also keeps the draft alive
inline constexpr uint16_t kFinishPart = 112;   // FinishPart -> DraftStatus; the node right will do too
inline constexpr uint16_t kCommitDraft = 113;  // CommitDraft -> DraftStatus
inline constexpr uint16_t kCancelDraft = 114;  // CancelDraft -> DraftStatus
// This needs the admin right.
inline constexpr uint16_t kBeginRebalance = 115;  // BeginDraft -> DraftStatus; for an erasure too

inline constexpr Duration kControlHold = 1s;
inline constexpr Duration kDefaultIdleTimeout = 30s;
inline constexpr size_t kRememberedKeys = 2000;  // of each model's published versions
inline constexpr size_t kPagedKeys = 700'000;    // of all models: a day's, at eight versions a second
inline constexpr size_t kSpentKeys = 50'000;     // that left the first and were in no page: only refused

// Begins each BeginDraft::writer that no user has chosen.
inline constexpr char kUnnamedWriter = '?';

struct TableChange {
  std::string name;
  ChangeKind change = ChangeKind::kReplace;
  std::optional<TableShape> shape;  // needed to replace; if a patch gives one, it must be the table's
  // Estimates over all parts, for the planner and the early checks of memory and row loss.
  std::optional<uint64_t> upserts;
  uint64_t deletes = 0;
  // `upserts` is the caller's promise of how many different IDs get a row, and the commit checks it.
  bool exact = false;
  // The rows came without IDs, and the writer numbers them from 0. FinishPart says so too, for writers that
  // only find out then.
  bool numbered = false;
  std::optional<SourceFiles> files;  // not for arrays, an export, or a draft that others write
  SHEAF_FIELDS(name, change, shape, upserts, deletes, exact, numbered, files)
};

// One number for all that some writers sent, whatever its order and its split into parts: the numbers of
// parts add up. Each record counts once, however many lanes get it.
uint64_t InputChecksum(std::span<const TableTally> sent);

struct BeginDraft {
  // The retry key. If a draft with this key is open or was published, that is the answer, and nothing begins.
  // If the request differs from that one's, the answer is kConflict. An aborted draft's key may be used
  // again, but a publish keeps the base of its first try.
  std::string key;
  std::string label;
  DraftKind kind = DraftKind::kPublish;

  // The draft fails with kConflict if a table that it touches has changed since this version. Without one,
  // deltas that came since it began stop only a diff or a drop. A rollback that names a base touches every
  // table.
  std::optional<uint64_t> base;

  // kPublish.
  std::vector<TableChange> tables;
  uint32_t parts = 1;         // 0 if there are no rows, as when tables are only dropped
  bool allow_shrink = false;  // lets a table lose more than half of its rows

  uint64_t rollback_to = 0;  // kRollback and kPromotion
  uint32_t shards = 0;       // kRebalance, or a publish that replaces every table; 0 keeps the count

  // For a rebalance, or a publish that replaces every table. The cluster remembers both for later plans.
  std::optional<uint32_t> lanes;  // 0 leaves the count to the planner
  Traffic traffic;                // by default, what the routers have seen

  // The draft is aborted if nobody mentions it for this long before it is committed.
  Duration idle_timeout = kDefaultIdleTimeout;
  bool dry_run = false;  // checks and plans, and changes nothing
  // The same in each repeat of one call. If the draft that it began was cancelled, a repeat is cancelled too.
  Uid attempt;
  // kPublish. PublishOptions describes them.
  bool allow_reshape = false;
  bool allow_numbering = false;
  bool allow_similar_names = false;
  // kPublish of one part. The controller may turn a replacement into a patch, as DraftStatus::tables then
  // shows. It is held to the rules of a replacement, and commits only with the digest that FinishPart gives.
  bool diff = false;
  // Keys, bases and conflicts are all within it. Its first publish makes it.
  std::string model = kDefaultModelName;
  // kPublish. PublishOptions describes them.
  bool hold = false;
  Metadata meta;
  Ticket asked;                    // the earliest in any answer to this call, so that a cancel ends its wait
  bool is_export = false;          // kPublish of rows that were served before, and may have changed since
  std::string like;                // kPublish. PublishOptions describes it.
  std::string writer;              // likewise
  uint32_t min_copies = 0;         // likewise
  bool retire_early = false;       // likewise
  std::set<std::string> restored;  // kRollback: only these tables, if there are any
  bool whole_lanes = false;        // with `lanes`
  std::optional<CopyTerms> copy;   // kPublish with a base, which may then have no tables
  // kPublish, which may then have no tables. It takes effect with the version. Only kBeginRebalance may
  // bring one that changes the list.
  std::optional<ErasureEdit> erasures;
  bool is_admins = false;                // not sent: the leader sets it
  std::optional<uint64_t> replay_since;  // kPublish. PublishOptions describes it.
  SHEAF_FIELDS(key, label, kind, base, tables, parts, allow_shrink, rollback_to, shards, lanes, traffic,
               idle_timeout, dry_run, attempt, allow_reshape, allow_numbering, allow_similar_names, diff,
               model, hold, meta, asked, is_export, like, writer, min_copies, retire_early, restored,
               whole_lanes, copy, erasures, replay_since)
};

// Whether it goes to kBeginRebalance, which needs the admin right: spares may take new seats, or it is an
// erasure.
inline bool NeedsAdmin(const BeginDraft& request) {
  const bool only_erases = request.erasures && request.tables.empty() && !request.copy;
  return (request.kind == DraftKind::kRebalance || request.shards != 0 || only_erases) && !request.dry_run;
}

// The option that an earlier release would pass over, and so do something else than was asked. Empty if none.
std::string_view OptionThatNeedsUpgrade(const BeginDraft& request);

// Names a draft by `id`, or if that is empty, the newest draft with `key`. Give both when both are known.
// kNotFound if the controller knows of none.
struct DraftRef {
  Uid id;
  std::string key;
  std::string model = kDefaultModelName;  // of the key
  SHEAF_FIELDS(id, key, model)
};

// A DraftRef with one more field.
struct GetDraft {
  DraftRef draft;
  std::optional<uint32_t> opens_part;  // the caller begins an attempt at it, on this answer's ticket
  SHEAF_FIELDS(draft.id, draft.key, draft.model, opens_part)
};

// Ends the draft `id`, or else what the call `attempt` began or may yet begin. With neither, it ends every
// attempt with the key that had reached a leader by `before`, open or waiting. That must be a ticket of the
// present leader, which otherwise answers kWaiting with one. With `id`, it ends those attempts too, if the
// draft was open. It is a DraftRef with more fields.
struct CancelDraft {
  DraftRef draft;
  Uid attempt;
  Ticket before;
  SHEAF_FIELDS(draft.id, draft.key, draft.model, attempt, before)
};

// An upload replaces one of the same part that was opened earlier, until the draft is committed. If the one
// that stays has other rows, the answer is kConflict.
struct FinishPart {
  DraftRef draft;
  uint32_t number = 0;
  Part part;
  // From a publisher: what the part holds of each table, with each record counted once however many lanes
  // got it, and the tables whose rows it numbered from 0.
  std::vector<TableTally> sent;
  std::vector<std::string> numbered;
  // For each table that a diff patches: the digest of its whole input, which `sent` then tallies too.
  std::map<std::string, Digest> wholes;
  // A new leader may have lost a later attempt with etcd, so it fills a missing part only for a writer that
  // is still there. Until this or `part.opened` names it, it leaves the part missing, and answers with a
  // ticket.
  Ballot leader;
  bool is_export = false;                                  // As in BeginDraft, for writers that join a draft.
  std::vector<std::pair<std::string, SourceFiles>> files;  // For them too, with each table's name.
  SHEAF_FIELDS(draft, number, part, sent, numbered, wholes, leader, is_export, files)
};

// If a part is missing, this fails with kInvalidArgument, naming it, and the draft stays open; a rebalance
// waits for its parts instead. Once accepted, a commit runs to its end even if the caller goes away.
struct CommitDraft {
  DraftRef draft;
  bool wait_for_routers = true;
  // The InputChecksum of all that the caller means to publish, if it knows. kConflict if the draft, or the
  // version that its key already made, came from other input. Without it, a draft with a `disputed_part` is
  // aborted.
  std::optional<uint64_t> input;
  SHEAF_FIELDS(draft, wait_for_routers, input)
};

enum class DraftPhase : uint8_t {
  kWaiting = 0,     // for what `detail` says: other drafts, nodes to come up, or nodes to reserve memory
  kOpen = 1,        // rows may be sent
  kCommitting = 2,  // not decided, or the nodes have not recorded the decision yet
  kWarming = 3,     // published for good; some live router or node does not require it yet
  kPublished = 4,   // final; at least two replicas of every shard have recorded it
  kAborted = 5,     // final; it was never served and never will be
  kPlanned = 6,     // the answer to a dry run
};

struct DraftTarget {
  NodeInfo node;
  bool live = false;  // writers skip the others
  SHEAF_FIELDS(node, live)
};

struct DraftStatus {
  Uid id;
  std::string key;
  std::string label;
  DraftKind kind = DraftKind::kPublish;
  DraftPhase phase = DraftPhase::kWaiting;
  std::string detail;   // what it waits for, in words
  uint64_t number = 0;  // from kWarming on
  Status error;         // kAborted: why

  // While the draft is open, and in a dry run.
  Plan plan;
  std::vector<DraftTable> tables;
  uint32_t part_count = 0;
  std::vector<uint32_t> missing_parts;
  uint64_t received_rows = 0;  // so far, by one holder of each shard
  Duration idle_timeout{};

  // In kOpen and kPlanned, except in a ClusterStatus.
  std::vector<std::vector<DraftTarget>> targets;  // for each shard
  std::optional<Manifest> current;                // what it would change
  Traffic traffic;                                // what plans are made from

  // kWaiting: behind a rebalance or a commit. The leader bounds their lives, so a caller need not give up.
  bool queued = false;
  std::string model = kDefaultModelName;
  bool hold = false;
  Ticket ticket;  // of this answer
  // If format 1 published it, and so kept no checksum of its input: a retained version with the same rows.
  std::optional<uint64_t> rows_kept_in;
  // As in DraftTerms. In kOpen and kPlanned, except in a ClusterStatus.
  std::string predecessor;
  std::string warning;    // from kWarming on: what the publisher should know, such as of too few copies
  uint32_t level = 0;     // the leader's, if it is 5 or more, while the draft has not ended
  uint64_t left_out = 0;  // from kWarming on: how many rows it lacks because their IDs are erased
  bool brings_erasures = false;  // it was begun with some
  SHEAF_FIELDS(id, key, label, kind, phase, detail, number, error, plan, tables, part_count, missing_parts,
               received_rows, idle_timeout, targets, current, traffic, queued, model, hold, ticket,
               rows_kept_in, predecessor, warning, level, left_out, brings_erasures)
};

// DraftStatus::left_out, for the publisher.
std::string DescribeLeftOut(uint64_t version, uint64_t rows);

// "publish", "rollback", "rebalance" or "promote"; "waiting", "open" and so on.
std::string_view DraftKindName(DraftKind kind);
std::string_view DraftPhaseName(DraftPhase phase);

}  // namespace sheaf
