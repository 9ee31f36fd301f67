// The catalog: one document that says what should exist. The leading controller changes it in etcd and hands
// it to every shard node, which stores it and may pass it to its peers. Nodes report what they hold
// (node_messages.h), and each side works towards the other, so any message may be lost, late or repeated.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/number_set.h"
#include "model/erasures.h"
#include "model/identity.h"
#include "model/read_messages.h"
#include "model/records.h"
#include "model/source_files.h"
#include "protocol/lineage.h"

namespace sheaf {

// Format 2 has the same fields, but etcd held it as one value, and every node knew every shard checksum.
inline constexpr uint32_t kCatalogFormat = 3;
inline constexpr uint64_t kUnknownChecksum = 0;
// What an accepted loss adds to the epoch, the next number and the next serial: far more than the lost nodes
// are likely to have used.
inline constexpr uint64_t kSkippedAtLoss = 1'000'000;
inline constexpr uint32_t kMaxParts = 4096;
inline constexpr size_t kMaxKeyBytes = 200;
inline constexpr size_t kMaxLabelBytes = 200;

// For each shard, the names of some nodes.
using Holders = std::vector<std::vector<std::string>>;

// A position that a node asks for. It is granted if it is free, whatever the node's machine.
struct Seat {
  uint32_t shard = 0;
  uint32_t replica = 0;
  SHEAF_FIELDS(shard, replica)

  bool operator==(const Seat&) const = default;
};

// What a shard node says about itself.
struct NodeDescription {
  NodeInfo info;
  std::string machine;
  std::optional<Seat> wish;
  // The running kernel's identity, which containers on one host share. Empty if `machine` was configured.
  std::string boot;
  SHEAF_FIELDS(info, machine, wish, boot)

  bool operator==(const NodeDescription&) const = default;
};

struct Member {
  NodeDescription node;
  bool draining = false;
  std::set<uint32_t> hosted;  // shards that it serves in place of their replicas (control/hosts.h)
  SHEAF_FIELDS(node, draining, hosted)
};

// Where a table's IDs came from. Format 1 did not record it.
enum class IdOrigin : uint8_t { kUnknown = 0, kGiven = 1, kNumbered = 2 };

// What a trainer's files had, when a table was last published from some (control/input_records.h). Each is
// unknown until then.
struct InputRecord {
  std::optional<uint32_t> files;  // of the whole table
  // Whether a list of checksums came with the whole table, and with a delta.
  std::optional<bool> whole_listed;
  std::optional<bool> delta_listed;
  std::optional<ListReach> whole_reach;
  std::optional<ListReach> delta_reach;
  // Its last few, oldest first. An empty one at the end stands for any other publishes since.
  std::vector<DeltaStamp> deltas;
  int64_t made_ns = 0;     // the latest of its parts', from files or not
  int64_t patched_ns = 0;  // when the latest delta since its rebuild was saved (control/reruns.h)
  int64_t rebuilt_ns = 0;  // when that rebuild's rows were first saved
  uint32_t rebuilt_checksum = 0;
  int64_t resaved_ns = 0;  // when they were last saved again, if ever
  SHEAF_FIELDS(files, whole_listed, delta_listed, whole_reach, delta_reach, deltas, made_ns, patched_ns,
               rebuilt_ns, rebuilt_checksum, resaved_ns)

  bool operator==(const InputRecord&) const = default;
};

struct TableRecord {
  Digest digest;            // of the whole table, counted once however many lanes hold it
  uint64_t changed_in = 0;  // the last version that changed it; a rebalance changes nothing
  IdOrigin ids = IdOrigin::kUnknown;
  bool rolled_back = false;  // that version was a rollback
  uint64_t replaced_in = 0;  // the last version that changed it other than by a delta
  bool overtook = false;     // `changed_in` withdrew changes that were made after its own base
  InputRecord input;
  uint64_t withdrawn_in = 0;  // the last version for which `rolled_back` or `overtook` was set
  uint64_t erasures = 0;  // the mark of the erased IDs that it lacks; erasing leaves `changed_in` as it is
  SHEAF_FIELDS(digest, changed_in, ids, rolled_back, replaced_in, overtook, input, withdrawn_in, erasures)
};

enum class DraftKind : uint8_t {
  kPublish = 0,    // writers send rows
  kRollback = 1,   // no rows: every table is carried from `source`
  kRebalance = 2,  // shard nodes send the rows of `source`, placed by a new plan
  kPromotion = 3,  // like a rollback, but `source` is held
};

// Whether such a draft only makes its source current.
inline bool Restores(DraftKind kind) { return kind == DraftKind::kRollback || kind == DraftKind::kPromotion; }

// A published version, or a draft's candidate for one.
struct VersionRecord {
  Manifest manifest;
  DraftKind kind = DraftKind::kPublish;
  uint64_t content = 0;  // the number of the version that first had these rows
  int64_t published_unix_s = 0;
  std::vector<TableRecord> tables;  // in the manifest's order

  // For each shard, ShardChecksum of its tables. A node serves, reports and hands on a copy of a published
  // version only if the copy matches. Empty in a candidate that is not yet proposed. A node is told only
  // its own (catalog_changes.h), so read them with ChecksumOf.
  std::vector<uint64_t> shard_checksums;

  // Who must have each shard: its replicas, then any parked copies and outgoing replicas. A holder that lacks
  // its copy fetches it from the others.
  Holders holders;
  // Former holders, who may delete their copy: the shard's replicas all have theirs.
  Holders released;
  bool pinned = false;
  uint64_t promoted_as = 0;  // for a held version: its last promotion, with which it retires
  // For a held version: its draft's, which its promotion takes on.
  std::optional<uint32_t> lanes;
  std::optional<Traffic> traffic;
  std::optional<int64_t> replaced_unix_s;  // if it is kept by its age, which counts from then
  bool is_read = false;                    // control/readings.h
  bool sets_shards = false;                // for a held version, likewise its draft's
  uint64_t erasures = 0;                   // the mark of the list of erased IDs that it was built with
  uint64_t follows = 0;                    // see LastBeforeErasures
  SHEAF_FIELDS(manifest, kind, content, published_unix_s, tables, shard_checksums, holders, released, pinned,
               promoted_as, lanes, traffic, replaced_unix_s, is_read, sets_shards, erasures, follows)

  // Nothing if there is none yet, or this copy of the catalog lacks it.
  std::optional<uint64_t> ChecksumOf(uint32_t shard) const;
};

// The version's own number or, for an erasure, that of the last version before it that was none.
inline uint64_t LastBeforeErasures(const VersionRecord& version) {
  return version.follows != 0 ? version.follows : version.manifest.number;
}

// Null if there is no version, or it has no such table.
const TableEntry* FindTableIn(const VersionRecord* version, std::string_view name);

// One number for the content of one shard of a version. `tables` is in the manifest's order.
uint64_t ShardChecksum(std::span<const Digest> tables);

enum class ChangeKind : uint8_t { kReplace = 0, kPatch = 1, kDrop = 2 };

// What a draft does to one table.
struct DraftTable {
  // The name, shape and class that writers place rows by. `rows` is the expected number of upserts, or 0.
  TableEntry entry;
  ChangeKind change = ChangeKind::kReplace;
  SHEAF_FIELDS(entry, change)

  bool operator==(const DraftTable&) const = default;
};

// A moment at which a leader answered a caller. A later request carries it, so that a copy of that request
// which arrives late has no effect on what began since. The default is earlier than any other.
struct Ticket {
  Ballot ballot;
  uint64_t count = 0;
  SHEAF_FIELDS(ballot, count)

  auto operator<=>(const Ticket&) const = default;
};

// The finished attempt at one part of a draft.
struct Part {
  Uid upload;
  uint64_t upserts = 0;
  uint64_t deletes = 0;
  // The controllers' own, from FinishPart: its InputChecksum.
  std::optional<uint64_t> input;
  std::map<std::string, Digest> unused;  // keeps the place of a field that is stored
  Ticket opened;                         // from the DraftStatus on which the attempt began
  bool contested = false;                // the controllers' own: there may be another attempt at the part
  std::vector<IdOrigin> ids;  // theirs too: of its rows for each of the draft's tables, if it has any
  // By the trainer's clock, when its rows were first sealed, or else when the attempt began.
  int64_t made_ns = 0;
  // The controllers' own: for sealed files, their tables' positions in the draft. None stands for all the
  // part's tables.
  std::map<SaveSpan, std::vector<uint16_t>> saves;
  int64_t saved_ns = 0;  // the latest SourceFiles::saved_ns of its tables
  SHEAF_FIELDS(upload, upserts, deletes, input, unused, opened, contested, ids, made_ns, saves, saved_ns)
};

// What the parts of a delta's files hold of one table.
struct TableInput {
  uint64_t checksum = 0;  // the InputChecksum of that table alone
  bool has_upserts = false;
  int64_t saved_ns = 0;  // the latest SourceFiles::saved_ns of its own files, or a copy's original's
  bool is_copy = false;
  SHEAF_FIELDS(checksum, has_upserts, saved_ns, is_copy)
};

// What a publish said of its rows, by table.
struct DraftTerms {
  bool allow_numbering = false;
  std::map<std::string, uint64_t> declared_rows;
  std::map<std::string, IdOrigin> ids;
  std::map<std::string, Digest> wholes;  // what each table that a diff patches must come to
  bool is_export = false;
  std::string predecessor;  // the model that its new tables take after, if any (control/predecessor.h)
  // What it sets or inherits, for each of the draft's tables. Empty if that is nothing.
  std::vector<InputRecord> inputs;
  std::map<std::string, uint64_t> fewest_rows;  // of each table that comes in fewer files than before
  std::vector<TableInput> sent;                 // for each of the draft's tables, or empty
  SHEAF_FIELDS(allow_numbering, declared_rows, ids, wholes, is_export, predecessor, inputs, fewest_rows, sent)
};

struct SentTables {
  uint32_t count = 0;
  std::vector<uint64_t> checksums;  // as in TableInput, and sorted; only the latest deltas keep them
  int64_t first_saved_ns = 0;       // the earliest of their times
  SHEAF_FIELDS(count, checksums, first_saved_ns)
};

// A published delta that came from files (control/reruns.h).
struct SentDelta {
  int64_t saved_ns = 0;  // by the trainer's clock
  int64_t published_unix_s = 0;
  std::optional<SentTables> tables;  // if it had several
  SHEAF_FIELDS(saved_ns, published_unix_s, tables)
};

// The retry key of a published version.
struct UsedKey {
  uint64_t key_hash = 0;
  uint64_t number = 0;
  uint32_t fingerprint = 0;
  std::optional<uint64_t> input;  // its InputChecksum; format 1 had none
  uint64_t model_hash = 0;        // 0 for the default model
  bool model_dropped = false;
  std::optional<SentDelta> delta;
  SHEAF_FIELDS(key_hash, number, fingerprint, input, model_hash, model_dropped, delta)
};

// What a model knows of its latest publishes, for a copy to know them too.
struct CarriedKeys {
  std::vector<UsedKey> keys;  // oldest first
  int64_t forgotten_ns = 0;   // as in ModelRecord
  SHEAF_FIELDS(keys, forgotten_ns)
};

// What makes a publish a mirror's (control/copies.h).
struct CopyTerms {
  VersionSource source;
  uint64_t checksum = 0;  // the ContentChecksum that it must come to
  // For the mirrors that join it. The source's nodes find a patch since this version, unless the table is one
  // of those that are compared with the copy's.
  VersionId since;
  std::set<std::string> compared;
  CarriedKeys carried;  // of the source's versions after the copy's
  SHEAF_FIELDS(source, checksum, since, compared, carried)
};

// How the nodes leave the erased rows out of one table of a candidate.
struct TableFilter {
  ErasedTable erased;
  bool base_is_clean = false;  // only the draft's own rows can have those IDs
  bool is_on_source = false;   // the table is patched on the draft's `source`, and not on its `base`
  bool replays = false;        // first it gets every change between the draft's `source` and its `base`
  SHEAF_FIELDS(erased, base_is_clean, is_on_source, replays)

  bool operator==(const TableFilter&) const = default;
};

// control/erasure_rules.h
struct DraftErasures {
  std::optional<ErasureMode> mode;  // if it edits the model's list
  std::optional<ErasedList> list;   // the model's once it is published, if it edits or inherits one
  uint64_t added = 0;               // IDs
  uint64_t lifted = 0;
  std::map<std::string, TableFilter> filters;  // for the candidate; other tables need none
  uint64_t left_out = 0;                       // its rows that they removed, once it has its number
  SHEAF_FIELDS(mode, list, added, lifted, filters, left_out)
};

//   kWriting ──► kSealing ──► kProposed ──► published ──► retired
//       └───────────┴─────────────┴──► aborted
enum class DraftState : uint8_t {
  // Holders open the draft, reserve memory for it and accept rows.
  kWriting = 0,
  // Holders make their copy of `candidate`: from the draft's rows and their copy of `base`, or else by
  // fetching
  // it from another holder. Many drafts may be sealing at once.
  kSealing = 1,
  // The same, but it is the draft's turn in its model. If another was published meanwhile, the candidate has
  // a new identity and base, and holders seal again. Then it gets its final number and checksums, which one
  // candidate in the cluster has at a time.
  kProposed = 2,
};

struct DraftRecord {
  Uid id;
  std::string key;
  uint32_t fingerprint = 0;  // of the request, to notice a key that is reused for something else
  std::string label;
  DraftKind kind = DraftKind::kPublish;
  DraftState state = DraftState::kWriting;
  uint64_t began_at = 0;  // the draft fails if a table that it touches has changed since this version
  Uid source;  // a rollback's, rebalance's, diff's or replay's; it stays retained while the draft is open
  bool allow_shrink = false;
  Duration idle_timeout{};

  Plan plan;
  std::vector<DraftTable> tables;  // sorted by name; a rebalance replaces all, a rollback lists none
  Holders holders;                 // who accepts rows, for each shard of `plan`

  uint32_t part_count = 0;
  std::map<uint32_t, Part> parts;  // by part number, from 0; final once the draft is sealing

  // A rebalance has one part for each shard of `source`. While part s is unfinished, the node senders[s]
  // writes it as any writer would (write_messages.h), then calls kFinishPart. It sends its rows of every wide
  // table, and of laned tables only if s is in the source's lane 0. After any failure it starts a new upload.
  std::vector<std::string> senders;

  // Once sealing. Of the candidate's tables, those in `tables` are replaced or patched, and the rest are
  // carried from the version `base`, which is empty if nothing is patched or carried. The candidate's own
  // `holders` say who must have it. Its number and row counts are provisional until it has shard checksums.
  std::optional<VersionRecord> candidate;
  Uid base;
  uint64_t proposed_in = 0;  // the epoch
  Uid attempt;               // of the request that began it
  // The controllers' own: how long some shard of the candidate has had too few replicas that can make it.
  Duration hopeless_for{};
  DraftTerms terms;
  std::string author;  // the caller that began it
  std::string model = kDefaultModelName;
  bool hold = false;
  Metadata meta;                  // what the publish adds
  bool overtakes_deltas = false;  // to the tables that it replaces or patches
  Ticket asked;                   // when the request that began it first reached a leader
  bool commit_requested = false;
  bool sets_meta = false;  // a rollback whose source only has its target's rows; `meta` is the target's
  // What the model remembers for later plans, once this draft's version is current.
  std::optional<uint32_t> lanes;
  std::optional<Traffic> traffic;
  // An earlier draft with its key was aborted. That one's writers may still come, and look like its own.
  bool is_rerun = false;
  std::optional<uint32_t> disputed_part;  // of a rerun: two attempts at it had different rows
  uint64_t writer = 0;                    // control/writers.h; 0 if an earlier release began it
  uint32_t min_copies = 0;                // as in BeginDraft
  bool retire_early = false;              // likewise
  // How often the leader has made room for it. At each change, a holder that lacked room tries again.
  uint32_t room_round = 0;
  // If a rollback is only of these tables, they come from `source`, and the others from `base`.
  std::set<std::string> restored;
  bool is_writer_named = false;
  uint64_t unsent_in = 0;  // if not 0, the pages showed then that its delta had never been published
  std::optional<CopyTerms> copy;
  bool sets_shards = false;  // it is a publish that asked for its plan's shard count
  DraftErasures erasures;
  bool replays = false;  // since `source` (control/replay.h)
  SHEAF_FIELDS(id, key, fingerprint, label, kind, state, began_at, source, allow_shrink, idle_timeout, plan,
               tables, holders, part_count, parts, senders, candidate, base, proposed_in, attempt,
               hopeless_for, terms, author, model, hold, meta, overtakes_deltas, asked, commit_requested,
               sets_meta, lanes, traffic, is_rerun, disputed_part, writer, min_copies, retire_early,
               room_round, restored, is_writer_named, unsent_in, copy, sets_shards, erasures, replays)

  const DraftTable* FindTable(std::string_view name) const;
  bool IsErasure() const { return erasures.mode && tables.empty(); }
  // Whether it is a rebalance that adds or removes whole lanes, and so has no parts (control/lane_change.h).
  bool ChangesOnlyLanes() const { return kind == DraftKind::kRebalance && part_count == 0; }
};

// How a draft ended.
struct DraftOutcome {
  Uid draft;
  std::string key;
  std::string label;
  DraftKind kind = DraftKind::kPublish;
  uint64_t number = 0;  // 0 if it was aborted
  uint64_t content = 0;
  Status error;  // why it was aborted
  int64_t unix_s = 0;
  Uid attempt;
  std::string model = kDefaultModelName;
  bool held = false;
  bool model_dropped = false;  // since; so its key names it no longer
  uint64_t left_out = 0;       // rows with erased IDs
  std::string overwrote;       // which deltas, in words
  SHEAF_FIELDS(draft, key, label, kind, number, content, error, unix_s, attempt, model, held, model_dropped,
               left_out, overwrote)
};

// Some published keys, which are kept beside the catalog on the witnesses' disks (control/key_pages.h).
struct KeyPage {
  uint64_t checksum = 0;  // of its bytes
  uint64_t last = 0;      // the highest of their versions
  int64_t saved_ns = 0;   // none of their deltas was saved later
  SHEAF_FIELDS(checksum, last, saved_ns)
};

struct PagedKeys {
  std::vector<KeyPage> pages;  // oldest first
  // Most witnesses have stored the keys of the versions after the first of these, and up to the second.
  uint64_t dropped_to = 0;
  uint64_t stored_to = 0;
  int64_t unpaged_ns = 0;  // no forgotten delta that the pages lack was saved later
  uint64_t spent_in = 0;   // the newest version when `spent_keys` last grew
  SHEAF_FIELDS(pages, dropped_to, stored_to, unpaged_ns, spent_in)
};

// The retry key of a publish that began and has not been published.
struct TriedKey {
  uint64_t key_hash = 0;
  uint64_t base = 0;
  uint64_t model_hash = 0;  // 0 for the default model
  bool model_dropped = false;
  uint64_t writer = 0;  // if it was a delta with no base, from one that has a name
  SHEAF_FIELDS(key_hash, base, model_hash, model_dropped, writer)
};

// A cancel, for the requests to begin that it must still stop.
struct CancelledKey {
  uint64_t key_hash = 0;
  uint64_t model_hash = 0;
  Uid attempt;          // it stops this one
  Ticket before;        // and any that had reached a leader by then
  uint64_t serial = 0;  // of the draft that it ended, if any
  SHEAF_FIELDS(key_hash, model_hash, attempt, before, serial)
};

// control/writers.h
struct KnownWriter {
  uint64_t hash = 0;
  uint64_t knows_of = 0;    // the withdrawals up to this version
  uint64_t rebuilt_in = 0;  // the last version in which it replaced a table
  uint64_t published_in = 0;
  SHEAF_FIELDS(hash, knows_of, rebuilt_in, published_in)
};

// What a rollback needs of a version that may have retired, while another has its rows.
struct ServedVersion {
  uint64_t number = 0;
  uint64_t content = 0;
  std::string label;
  Metadata meta;
  SHEAF_FIELDS(number, content, label, meta)
};

// A model keeps one version for each period of `every_s`, until `for_s` after it was replaced. Both are 0 if
// it keeps none so.
struct KeepByAge {
  int64_t every_s = 0;
  int64_t for_s = 0;
  SHEAF_FIELDS(every_s, for_s)

  bool operator==(const KeepByAge&) const = default;
};

// What the controllers know of a model beyond its versions and drafts.
struct ModelRecord {
  uint32_t serial = kDefaultModel;  // another model has none until its first version is published
  uint32_t shard_count = 0;         // for the next publish that replaces every table; 0 for the catalog's
  uint32_t fixed_lanes = 0;         // 0 leaves the lane count to the planner
  Traffic traffic;                  // as of the last plan
  // For the check of a draft's base: the version that dropped each of the last few tables to be dropped, and
  // the newest version whose drops are no longer all listed.
  std::map<std::string, uint64_t> dropped_in;
  uint64_t drops_forgotten_in = 0;
  NumberSet served;                   // the numbers that have been current, less the oldest
  std::vector<ServedVersion> recent;  // oldest first
  uint64_t meta_changed_in = 0;
  uint64_t first = 0;                   // a named model's first number; 0 if an earlier release published it
  std::optional<uint32_t> predecessor;  // the serial of the model that its first version took after
  int64_t forgotten_ns = 0;             // no delta that has left `used_keys` was saved later
  std::vector<KnownWriter> writers;     // by their last publishes
  KeepByAge by_age;
  bool whole_lanes = false;  // of `fixed_lanes`
  ErasedList erased;
  SHEAF_FIELDS(serial, shard_count, fixed_lanes, traffic, dropped_in, drops_forgotten_in, served, recent,
               meta_changed_in, first, predecessor, forgotten_ns, writers, by_age, whole_lanes, erased)
};

// A change that someone made, for `sheaf history`.
struct Event {
  int64_t unix_s = 0;
  std::string who;       // a caller, or the controller that decided by itself
  std::string action;    // one word, such as "rollback"
  uint64_t version = 0;  // the one that it made, if any
  std::string detail;
  std::string model;  // empty if it concerns the whole cluster
  SHEAF_FIELDS(unix_s, who, action, version, detail, model)
};

// A command that took effect (control/commands.h).
struct CommandRecord {
  Uid attempt;
  uint64_t subject = 0;  // a hash of what it concerns
  SHEAF_FIELDS(attempt, subject)
};

// Leave to stop a node (control/reservations.h).
struct Reservation {
  std::string holder;
  Duration lasts{};
  SHEAF_FIELDS(holder, lasts)
};

struct Catalog {
  uint32_t format = kCatalogFormat;
  // A release below it must not read the catalog, or it would drop fields. See control/levels.h.
  uint32_t level = 2;  // that of a catalog which records none
  CatalogStamp stamp;
  std::string cluster_name;  // from the first leader whose configuration gave one

  // A majority of these, and of any incoming ones, has stored the catalog (control/proof.h). Both are sorted,
  // and empty until the cluster is founded.
  std::vector<WitnessId> witnesses;
  std::vector<WitnessId> incoming;
  Lineage lineage;
  // The nodes that an administrator has told to give up another history, and that history's last ballot.
  std::map<std::string, Ballot> discarded_histories;

  uint32_t shard_count = 0;  // for new models
  uint32_t replica_count = 0;
  std::map<std::string, Member> members;  // every shard node, by name; those not in `replicas` are spares
  // `replica_count` names for each shard that anything uses; "" marks a vacancy.
  Holders replicas;
  std::vector<NodeInfo> routers;

  std::vector<VersionRecord> versions;  // of all models, held ones too; oldest first
  std::vector<DraftRecord> drafts;      // open, oldest first
  uint64_t next_number = 1;
  uint64_t next_serial = 1;
  NumberSet discarded;  // the serials of aborted drafts and of retired versions

  // The controllers' own.
  std::vector<DraftOutcome> history;              // recent, oldest first
  std::vector<UsedKey> used_keys;                 // recent, oldest first
  std::vector<TriedKey> tried_keys;               // recent, oldest first
  uint32_t keep_versions = 0;                     // leaders only raise it
  std::vector<Event> events;                      // recent, oldest first
  std::map<std::string, uint64_t> caller_limits;  // as in the View
  ModelRecord default_model;
  std::map<std::string, ModelRecord> models;  // the others
  std::vector<Uid> removals;  // the attempt of the last discard or drop, which nodes hear of at once
  std::vector<CancelledKey> cancelled_keys;  // recent, oldest first
  // The next number after the last restore or accepted loss. Lower ones may have gone to lost versions.
  uint64_t resumed_at = 0;
  uint64_t least_epoch = 0;             // after a restore: above any that the lost history can have reached
  std::vector<CommandRecord> commands;  // recent, oldest first
  uint64_t command_count = 0;           // of all that there have been
  // The last run of Skipped(), from the first up to the second.
  uint64_t skipped_from = 0;
  uint64_t skipped_to = 0;
  // These three are a restore's (control/restore.h).
  Uid awaited_founding;        // of a blank catalog: the only one that may take its place
  std::vector<Uid> ancestors;  // as in ClusterId
  bool just_restored = false;  // no leader has saved it since it got its founding
  NumberSet skipped_earlier;
  std::map<std::string, Reservation> reservations;  // by node
  // Short hashes of the keys that have left `used_keys` and are in no page, oldest first.
  std::string spent_keys;
  PagedKeys paged_keys;
  SHEAF_FIELDS(format, level, stamp, cluster_name, witnesses, incoming, lineage, discarded_histories,
               shard_count, replica_count, members, replicas, routers, versions, drafts, next_number,
               next_serial, discarded, history, used_keys, default_model.fixed_lanes, default_model.traffic,
               default_model.dropped_in, default_model.drops_forgotten_in, tried_keys, keep_versions, events,
               caller_limits, default_model.shard_count, models, removals, default_model.served,
               default_model.recent, default_model.meta_changed_in, cancelled_keys, resumed_at, least_epoch,
               commands, command_count, skipped_from, skipped_to, awaited_founding, ancestors, just_restored,
               skipped_earlier, reservations, spent_keys, default_model.forgotten_ns, default_model.writers,
               default_model.by_age, paged_keys, default_model.whole_lanes, default_model.erased)

  // The numbers that recent cold starts and accepted losses passed over. A lost history may have given them.
  NumberSet Skipped() const;
  // Raises next_number, and adds to those.
  void SkipTo(uint64_t number);
  // Whether a version with this number can only be of another history.
  bool NeverMade(uint64_t number) const { return number >= next_number || Skipped().Contains(number); }
  // Until then an older server may drop the highest level's fields, so nothing may rely on them.
  bool IsUpgraded() const { return level >= kHighestLevel; }
  ClusterId cluster() const { return {cluster_name, stamp.cluster, ancestors}; }
  // Whether it is, or descends from, the catalog with that stamp.
  bool Follows(const CatalogStamp& earlier) const;
  bool HasWitness(const WitnessId& witness) const;

  // Each gives null if there is none.
  const VersionRecord* Current(std::string_view model = kDefaultModelName) const;
  const ModelRecord* FindModel(const std::string& name) const;  // also one that only a draft names
  const VersionRecord* FindVersion(const Uid& identity) const;
  const VersionRecord* FindVersion(uint64_t number) const;
  const DraftRecord* FindDraft(const Uid& id) const;

  // 0 if the model has no current version.
  uint64_t CurrentNumber(std::string_view model) const;
  bool IsCurrent(const VersionRecord& version) const { return &version == Current(version.manifest.model); }
  // Of each model that has one, oldest first.
  std::vector<const VersionRecord*> CurrentVersions() const;
  bool HasModel(const std::string& name) const;
  // An empty record if there is none.
  const ModelRecord& Model(const std::string& name) const;
  ModelRecord& EditModel(const std::string& name);

  // Checks the format and every size and name that readers of a catalog index by. Call it on whatever comes
  // from a disk or a socket.
  Status Validate() const;
};

// Decodes and validates a catalog of this format or an earlier one, from etcd, a disk or a socket.
// kInvalidArgument if it needs a newer release, and kCorrupt if it is damaged.
Result<Catalog> ReadCatalog(ByteSpan encoded);
// The same checks, of just the format and the level with which `encoded` begins.
Result<uint32_t> ReadCatalogFormat(ByteSpan encoded);

// Whether `node`, which has the catalog `held`, is of the same cluster as `catalog` and of a history that
// `catalog` neither follows nor has discarded.
bool IsOtherHistory(const Catalog& catalog, const CatalogStamp& held, const std::string& node);

// Whether `node` takes `offered` in place of the catalog `held`, from a controller or from a peer.
bool MayReplace(const Catalog& offered, const CatalogStamp& held, const std::string& node);

// What readers are told.
View MakeView(const Catalog& catalog, const GetViewRequest& request = {});

// Whether the catalog explicitly lets `node` delete its copy of `shard` of the version or candidate
// `identity`. Nothing else does, and a copy from another history stays until that is discarded. The node must
// have the catalog on disk before it deletes.
bool MayDropCopy(const Catalog& catalog, std::string_view node, const Uid& identity, uint32_t shard);

// Whether the draft has ended, so that a node may free those of its rows that no copy needs.
bool IsDraftClosed(const Catalog& catalog, const Uid& draft);

bool Lists(const std::vector<std::string>& nodes, std::string_view name);
// "a, b, c"
std::string JoinNames(const std::vector<std::string>& names);

}  // namespace sheaf
