// From operators to the leading controller. ControlClient wraps these calls. All are idempotent.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "model/read_messages.h"
#include "protocol/draft_messages.h"
#include "protocol/node_messages.h"

namespace sheaf {

// These take any right. Both are answered from reports that the nodes make after the call.
inline constexpr uint16_t kGetStatus = 120;  // Empty -> ClusterStatus
inline constexpr uint16_t kCheckStop = 121;  // CheckStop -> StopVerdict
// This needs the admin right.
inline constexpr uint16_t kChangeNode = 122;  // ChangeNode -> Empty
// So do these.
inline constexpr uint16_t kRecover = 123;       // Recover -> Empty
inline constexpr uint16_t kKeepVersions = 129;  // KeepVersions -> KeepVersions
inline constexpr uint16_t kDropModel = 151;     // DropModel -> Empty
inline constexpr uint16_t kLimitCaller = 141;   // LimitCaller -> Empty
inline constexpr uint16_t kInit = 142;          // Init -> Empty
inline constexpr uint16_t kReserveStop = 143;   // ReserveStop -> Empty
// These take any right.
inline constexpr uint16_t kGetHistory = 140;   // Empty -> EventList
inline constexpr uint16_t kNoteReading = 152;  // NoteReading -> Empty
// This needs the publish right.
inline constexpr uint16_t kChangeVersion = 150;  // ChangeVersion -> Empty

// Goes with each call that changes the cluster, so that neither a repeat nor a late copy undoes a later one.
struct CommandTicket {
  Uid attempt;                    // the same in each repeat of one call
  std::optional<uint64_t> after;  // ClusterStatus::command_count, just before this repeat
  SHEAF_FIELDS(attempt, after)
};

// Founds a cluster; nothing else does. kConflict if etcd or a node has one.
struct Init {
  CommandTicket ticket;
  // Only for a name that was just drawn. Otherwise the first number comes from the clock, so that a cluster
  // which is made again repeats none.
  bool from_one = false;
  bool restore = false;  // only draws the founding, for restored disks (control/restore.h)
  SHEAF_FIELDS(ticket, from_one, restore)
};

// Why a leader that knows of no cluster changes nothing.
inline constexpr const char* kNotFounded =
    "the leader has no catalog yet: start the shard nodes that have it, or if the cluster is new, run sheaf "
    "init";

enum class VersionAction : uint8_t { kPin = 0, kUnpin = 1, kDiscard = 2 };

// kNotFound unless the version is retained. Only a held version that is not pinned can be discarded.
struct ChangeVersion {
  uint64_t number = 0;
  VersionAction action = VersionAction::kPin;
  CommandTicket ticket;
  SHEAF_FIELDS(number, action, ticket.attempt, ticket.after)
};

// kConflict if one of its versions is pinned, or without `force` if it was read in the last minute.
struct DropModel {
  std::string model;
  bool force = false;
  CommandTicket ticket;
  SHEAF_FIELDS(model, force, ticket.attempt, ticket.after)
};

inline constexpr uint32_t kMostKeptContents = 32;

inline constexpr int64_t kMostKeptByAge = 64;  // in each model

// How many different contents the cluster retains, and which versions one model keeps by their age. A request
// that has neither only asks. The answer has both.
struct KeepVersions {
  std::optional<uint32_t> count;
  CommandTicket ticket;
  std::string model = kDefaultModelName;
  std::optional<KeepByAge> by_age;
  SHEAF_FIELDS(count, ticket, model, by_age)

  bool only_asks() const { return !count && !by_age; }
};

inline constexpr Duration kReadingLasts = 30s;

// Keeps a version from retiring for kReadingLasts, or until the job ends. kNotFound unless it is retained.
struct NoteReading {
  uint64_t number = 0;
  Uid job;
  bool ends = false;
  SHEAF_FIELDS(number, job, ends)
};

struct LimitCaller {
  std::string name;
  std::optional<uint64_t> ids_per_s;  // at each server; none lifts the limit
  CommandTicket ticket;
  SHEAF_FIELDS(name, ids_per_s, ticket)
};

struct EventList {
  std::vector<Event> events;  // oldest first
  SHEAF_FIELDS(events)
};

struct NodeStatus {
  NodeDescription node;
  std::optional<Seat> seat;  // none for a spare
  bool up = false;
  bool draining = false;
  uint32_t copies = 0;          // that it must hold, of drafts too if it is draining; 0 once it is drained
  uint32_t missing_copies = 0;  // those that it does not report; above 0 means behind
  uint64_t version = 0;         // the newest that it holds
  Duration silent_for{};
  NodeUsage usage;
  std::string problem;  // the latest failure that it reports
  // A replica that alone keeps it from being drained: it is dead or its disk is bad, and no spare replaces
  // it.
  std::string held_up_by;
  SHEAF_FIELDS(node, seat, up, draining, copies, missing_copies, version, silent_for, usage, problem,
               held_up_by)
};

struct RouterStatus {
  RouterHeartbeat last;
  bool up = false;
  SHEAF_FIELDS(last, up)
};

struct VersionStatus {
  Manifest manifest;
  DraftKind kind = DraftKind::kPublish;
  uint64_t content = 0;  // the version that first had these rows
  int64_t published_unix_s = 0;
  std::vector<TableRecord> tables;  // in the manifest's order
  uint32_t fewest_copies = 0;       // on live nodes, in the worst shard
  uint32_t parked_copies = 0;
  bool retiring = false;
  bool current = false;
  bool pinned = false;
  uint64_t promoted_as = 0;
  std::optional<int64_t> kept_until_unix_s;  // if it is kept by its age
  bool is_read = false;                      // by an export or a verification
  uint64_t erasures = 0;                     // as in VersionRecord
  SHEAF_FIELDS(manifest, kind, content, published_unix_s, tables, fewest_copies, parked_copies, retiring,
               current, pinned, promoted_as, kept_until_unix_s, is_read, erasures)
};

struct ModelStatus {
  std::string name;
  uint64_t version = 0;  // the current one; 0 if it has only held versions
  Metadata meta;         // that version's
  int64_t published_unix_s = 0;
  uint64_t erasures = 0;  // the mark of its list of erased IDs
  uint64_t erased_ids = 0;
  std::string predecessor;  // that its first version took after, if that is still there
  SHEAF_FIELDS(name, version, meta, published_unix_s, erasures, erased_ids, predecessor)

  bool operator==(const ModelStatus&) const = default;
};

// Nodes of this cluster whose catalog the leader's does not follow. They keep their copies, and sit out.
struct OtherHistory {
  std::string id;
  uint64_t version = 0;  // its newest
  std::vector<std::string> nodes;
  SHEAF_FIELDS(id, version, nodes)
};

// A process that was refused, since it belongs to another cluster or cannot be talked to.
struct ForeignNode {
  std::string name;
  std::string why;
  SHEAF_FIELDS(name, why)
};

struct RecoveryStatus {
  // While the leader has no proof that its catalog is the newest: the witnesses that it has not heard.
  std::vector<std::string> awaited;
  std::vector<std::string> witnesses;
  uint64_t next_version = 0;
  std::vector<OtherHistory> other_histories;
  std::vector<ForeignNode> foreign;
  Uid awaited_founding;  // of a restore that has yet to end
  SHEAF_FIELDS(awaited, witnesses, next_version, other_histories, foreign, awaited_founding)
};

// An administrator's decisions, taken in this order. If one is refused, none is taken.
struct Recover {
  // Goes on without these nodes, and without all that is newer than the live nodes' catalog. It must name
  // every awaited node, and does nothing if none is awaited.
  std::vector<std::string> accept_loss;
  // kInvalidArgument if it would lower the next number. Beside `accept_loss`, the higher of the two holds.
  std::optional<uint64_t> next_version;
  std::vector<std::string> discard_histories;  // their running nodes delete that history's copies, and rejoin
  CommandTicket ticket;
  // The caller's. With etcd lost, one that the newest catalog found does not list may know a later one, so it
  // must report or be named in `accept_loss`.
  std::vector<std::string> seeds;
  SHEAF_FIELDS(accept_loss, next_version, discard_histories, ticket, seeds)
};

struct ClusterStatus {
  Uid cluster;
  std::string leader;  // the controller's name
  Revision revision;
  uint64_t version = 0;  // the default model's; 0 before its first publish
  uint32_t shards = 0;
  uint32_t replicas = 0;
  uint32_t under_replicated = 0;  // shards with a replica that is vacant, down or behind
  uint32_t unavailable = 0;       // shards of some current version that no live node holds
  std::vector<NodeStatus> nodes;  // by seat, then the spares
  std::vector<RouterStatus> routers;
  std::vector<VersionStatus> versions;  // retained, oldest first
  std::vector<DraftStatus> drafts;
  std::vector<DraftOutcome> history;  // recent publishes and aborts, oldest first
  std::vector<std::string> warnings;
  std::string cluster_name;
  RecoveryStatus recovery;
  // By name. This, the versions, the drafts and the history leave out models that the caller's rights do.
  std::vector<ModelStatus> models;
  uint64_t command_count = 0;       // for a CommandTicket
  std::vector<std::string> unused;  // keeps the place of a former field
  SHEAF_FIELDS(cluster, leader, revision, version, shards, replicas, under_replicated, unavailable, nodes,
               routers, versions, drafts, history, warnings, cluster_name, recovery, models, command_count,
               unused)
};

// A caller's place in line, once only drafts keep its nodes from stopping. Later drafts do not, as long as
// the replicas that would stay are the same processes, and so have been there for all of their rows.
struct StopTurn {
  uint64_t next_serial = 0;  // the catalog's
  uint64_t sessions = 0;     // the sum of those replicas'
  SHEAF_FIELDS(next_serial, sessions)
};

// Asks whether these shard nodes can stop together. kNotFound for an unknown name.
struct CheckStop {
  std::vector<std::string> nodes;
  std::optional<StopTurn> turn;  // from the last verdict on them
  SHEAF_FIELDS(nodes, turn)
};

// Safe means that every shard that they hold keeps two live replicas with all retained versions (one, if the
// cluster has only two replicas a shard), that a majority of three or more witnesses stays up, and that none
// of them holds rows of an open draft or is reserved. Reserved nodes count as stopped.
struct StopVerdict {
  bool safe = false;
  std::vector<std::string> reasons;  // why not
  std::optional<StopTurn> turn;      // unless there is a reason other than drafts
  SHEAF_FIELDS(safe, reasons, turn)
};

inline constexpr size_t kMaxHolderBytes = 64;
inline constexpr Duration kLongestReservation = 24h;

inline Status CheckReservedTime(Duration lasts) {
  if (lasts >= 1s && lasts <= kLongestReservation) return {};
  return Error(Code::kInvalidArgument, "a reservation lasts from 1 to ", kLongestReservation / 1s, " s");
}

// Replaces what the holder has reserved, so with no nodes it releases. kConflict unless they are safe to
// stop.
struct ReserveStop {
  std::string holder;
  std::vector<std::string> nodes;
  Duration lasts{};
  CommandTicket ticket;
  std::optional<StopTurn> turn;
  SHEAF_FIELDS(holder, nodes, lasts, ticket, turn)
};

enum class NodeAction : uint8_t {
  // Gives the node's seat to a spare, whether the node is up or dead, and keeps it out of any other. It holds
  // its copies until the spare has them. kConflict if no spare suits.
  kDrain = 0,
  kUndrain = 1,  // makes a drained node a spare again
  kForget = 2,   // removes a router, or a node with no copies, that is down; otherwise kConflict
};

struct ChangeNode {
  std::string node;
  NodeAction action = NodeAction::kDrain;
  CommandTicket ticket;
  SHEAF_FIELDS(node, action, ticket)
};

}  // namespace sheaf
