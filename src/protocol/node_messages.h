// The one exchange between a shard node and the leading controller.
//
// A node always has a heartbeat outstanding. The leader answers when it has a pressing catalog, or within
// kHeartbeatHold; the node then sends the next at once, without waiting for its disk. A node that takes more
// than about a second to do so is silent, and publishes go on without it. When its report changes, the node
// sends another heartbeat straight away, and the leader answers the earlier one with nothing new. On
// kNotLeader, any other error, or no answer within kHeartbeatTimeout, the node pauses briefly and tries the
// next controller.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/patch.h"
#include "model/cut_over.h"
#include "protocol/catalog_changes.h"

namespace sheaf {

inline constexpr uint16_t kHeartbeat = 100;  // Heartbeat -> HeartbeatReply; needs the node right

inline constexpr Duration kHeartbeatHold = 1s;
inline constexpr Duration kHeartbeatTimeout = 2s;
// This long after a leader's last answer, a node that most witnesses do not answer either says that it is cut
// off. Until then, publishes wait for it.
inline constexpr Duration kNodeLease = kHeartbeatTimeout + 1250ms;
// How long the node itself relies on an answer. The rest is for the journey, and for clocks' rates.
inline constexpr Duration kAnswerLasts = kNodeLease - 250ms;
// How long a node waits for a peer's answer in gossip, and so how long after giving it the peer must reckon
// that the node relies on it.
inline constexpr Duration kCompareTimeout = 1s;
inline constexpr Duration kPeerLease = kCompareTimeout + kNodeLease;

// Within this long, running readers hear of a new address or seat. A client asks once in each kCallerWindow.
inline constexpr Duration kMoveReachesReaders = 4s;

// By a node's name, the oldest version that it may call current on the strength of a peer's answers.
using LeasedVersions = std::map<std::string, uint64_t>;
// Stands for those that a witness may have answered before it restarted.
inline constexpr const char* kAnyNode = "";

// The latest moment, up to `now`, that `when` reaches for most of the witnesses, and most of any incoming
// ones.
Time WhenMostWitnesses(const Catalog& catalog, Time now, const std::function<Time(const WitnessId&)>& when);

// Whether the disk is full or failing.
bool IsDiskFailure(const Status& status);

enum class CopyState : uint8_t {
  kWorking = 0,  // being loaded, sealed or fetched
  // The whole shard of the version, inherited tables included, is synced to disk, verified and in memory, and
  // the node serves it to any reader that names it.
  kHeld = 1,
  // It cannot be made from what the node has (it missed rows, restarted, or lacks the base), and no peer has
  // offered it yet. The node keeps asking.
  kLacking = 2,
  // See `error`. Bad rows or too little memory on a replica abort a draft. So do too many failed disks.
  kFailed = 3,
};

// Why a node lacks copies of a shard.
enum class DutyOrigin : uint8_t {
  kUnknown = 0,  // It has lacked some ever since its process started, or cannot tell yet.
  kNew = 1,      // It has been given duties since it last had all of its copies, or had none to hold.
  kLost = 2,     // This process held one that it now lacks.
};

// One for each shard of each version and candidate that lists the node as a holder, and for any other copy
// of a published version that the node has and may not delete.
struct CopyReport {
  Uid identity;
  uint32_t shard = 0;
  CopyState state = CopyState::kWorking;
  Status error;
  std::vector<Digest> tables;  // only for a held candidate; in the manifest's order
  // Beside those, if the node sealed it from a draft's rows: how many different IDs they wrote in each table.
  std::vector<uint64_t> written;
  // From the first fetch that found no room to the latest. Zero while another is under way.
  std::optional<Duration> short_of_space_for;
  bool is_disk_failure = false;  // of `error`, whose reason is not encoded
  // These two are for a copy that is not held, and are the same for all such copies of a shard. The count
  // rises while the node gets on with any of them, and a change in it is no reason for an early heartbeat.
  std::optional<uint64_t> progress;
  // A transfer ended when its version was no longer current, and the node has not caught up since.
  bool is_outrun = false;
  DutyOrigin origin = DutyOrigin::kUnknown;  // of a copy that is not held
  // Beside `tables`, if the node sealed it and some table has a filter: the rows that each has lost to that.
  std::vector<LeftOutRows> left_out;
  SHEAF_FIELDS(identity, shard, state, error, tables, written, short_of_space_for, is_disk_failure, progress,
               is_outrun, origin, left_out)
};

// One for each shard of each draft in kWriting that lists the node as a holder, once the node has opened it
// or failed to. An error, such as kNoSpace with the shortfall, aborts the draft if the node is the shard's
// replica.
struct DraftReport {
  Uid draft;
  uint32_t shard = 0;
  Status error;
  uint64_t received_rows = 0;    // for display; a change in it alone is no reason for an early heartbeat
  bool is_disk_failure = false;  // as in CopyReport
  uint32_t room_round = 0;       // the draft's, when the node opened it
  SHEAF_FIELDS(draft, shard, error, received_rows, is_disk_failure, room_round)
};

// For display; a change is no reason for an early heartbeat.
struct NodeUsage {
  uint64_t memory_bytes = 0;
  uint64_t memory_limit_bytes = 0;
  uint64_t disk_bytes = 0;
  bool has_clients = false;        // that call it directly, and often
  std::set<uint32_t> read_models;  // as in RouterHeartbeat
  uint32_t clients = 0;            // how many, as ClientCount gives it
  std::optional<uint64_t> free_disk_bytes;
  SHEAF_FIELDS(memory_bytes, memory_limit_bytes, disk_bytes, has_clients, read_models, clients,
               free_disk_bytes)
};

// What a node's witness record holds (shard/witness.h).
struct WitnessState {
  Uid disk;  // random; a new one whenever the record is lost
  Ballot promised;
  CatalogStamp stored;
  SHEAF_FIELDS(disk, promised, stored)

  // Each returns whether it was taken. `in_force` is the stamp of the node's own catalog.
  bool Promise(Ballot ballot);
  bool Store(const Catalog& catalog, const std::string& node, const CatalogStamp& in_force);

  bool operator==(const WitnessState&) const = default;
};

struct WitnessReport {
  WitnessState synced;   // all that a leader may count on
  WitnessState taken;    // on its way to the disk, so the leader need not ask again
  bool failing = false;  // the last write failed, or hangs
  SHEAF_FIELDS(synced, taken, failing)
};

// A witness's part in keeping the catalog's pages of keys, each of which is named by its checksum.
struct PageReport {
  std::vector<uint64_t> lacked;  // of those that the known catalog lists
  bool takes_more = false;       // its disk is ready for some of them
  std::vector<Bytes> pages;      // that the last reply wanted
  SHEAF_FIELDS(lacked, takes_more, pages)
};

inline constexpr size_t kMostPagesAtOnce = 16;

// The same for the pages of erased IDs, which every node keeps.
struct ErasedPagesReport {
  std::vector<uint64_t> lacked;
  bool takes_more = false;
  std::vector<ErasedPage> pages;
  SHEAF_FIELDS(lacked, takes_more, pages)
};

inline constexpr size_t kMostErasedPagesAtOnce = 8;

struct Heartbeat {
  NodeDescription node;
  Uid incarnation;        // new at each start of the process
  uint64_t sequence = 0;  // rises with each heartbeat of an incarnation
  // From the newest reply; 0 at first. The leader believes a report only if it echoes the session given to
  // this incarnation, so a late message from before a restart acknowledges nothing.
  uint64_t session = 0;

  // The catalog that the node acts on. The reports below follow it: a copy that it lets the node delete is
  // not reported, and one that is reported as held will not be deleted on the word of an older catalog.
  CatalogStamp known;
  // The newest catalog that is synced to the node's disk. Commits wait for this, so a node stores a new
  // version's catalog as soon as it can, and then reports at once.
  CatalogStamp stored;

  std::vector<CopyReport> copies;
  std::vector<DraftReport> drafts;
  NodeUsage usage;
  std::optional<Catalog> catalog;  // the known one, if the newest reply asked for it
  std::string cluster_name;        // in the known catalog
  WitnessReport witness;
  std::optional<Catalog> witnessed;  // the synced record's, if the newest reply asked for it
  uint64_t required = 0;             // the version below which it turns clients away (model/version_news.h)
  // The checksum of the known catalog's common part, or 0 to be sent whole catalogs.
  uint64_t patch_base = 0;
  std::vector<CopyChecksum> checksums;  // of its duties, for a leader that has lost them

  // For a leader's judgement and for display. A change is no reason for an early heartbeat.
  Vitals vitals;
  Status disk_failure;  // ok unless the disk is full, failing or stuck
  Duration disk_failing_for{};

  uint64_t hold_after = 0;        // as it was last told
  uint32_t level = kLowestLevel;  // the highest of a catalog that it can read
  bool unused_flag = false;       // keeps the place of a former field
  // The parts of rebalances that it has failed to send several times, with the last error.
  std::vector<DraftReport> failed_sends;
  std::vector<std::string> unused_list;  // as `unused_flag`
  uint64_t process = 0;                  // the draw of its ProcessToken, or 0 if it has none
  CatalogStamp ruled_out;  // of the last catalog that it refused because its disk has another's records
  LeasedVersions leased;   // to the peers that it has answered within kPeerLease
  // A leader has called this process, or it cannot call itself at the address that it advertises.
  bool misses_are_faults = false;
  bool storing_seat = false;  // as HasUnstoredSeat says
  // This process has yet to take a proven leader's catalog, so its disk may have gone back in time. Or that
  // lists it elsewhere, so its disk may be a copy.
  bool catching_up = false;
  std::vector<Uid> ancestors;  // in the known catalog
  // A cluster that was restored from its own has answered in place of its controllers or a seed.
  bool has_met_heir = false;
  // When its wall clock last leapt ahead, as it does once a machine has resumed from a snapshot of its
  // memory.
  int64_t leapt_unix_s = 0;
  Uid origin;  // of the known catalog's ClusterId; an earlier release sends neither this nor `ancestors`
  bool is_listed_here = false;          // the known catalog has it at this address, and not by a repair note
  std::optional<PageReport> key_pages;  // from a witness that has listed its files
  bool has_left = false;  // the process will never answer a reader or a peer again, and so needs no lease
  std::optional<ErasedPagesReport> erased;  // if the known catalog names any pages
  SHEAF_FIELDS(node, incarnation, sequence, session, known, stored, copies, drafts, usage, catalog,
               cluster_name, witness, witnessed, required, patch_base, checksums, vitals, disk_failure,
               disk_failing_for, hold_after, level, unused_flag, failed_sends, unused_list, process,
               ruled_out, leased, misses_are_faults, storing_seat, catching_up, ancestors, has_met_heir,
               leapt_unix_s, origin, is_listed_here, key_pages, has_left, erased)
};

// Whether the node knows of a seat of its own that a restart would make it forget.
bool HasUnstoredSeat(const Catalog& known, const Catalog& stored, std::string_view node);

// As in Heartbeat.
bool IsListedHere(const Catalog& known, const NodeInfo& node);
// Whether a node that has taken this catalog from a proven leader is no longer catching up.
bool EndsCatchingUp(const Catalog& known, const NodeDescription& node);

// The addresses of both lists, in order, each once.
std::vector<std::string> WithoutRepeats(const std::vector<std::string>& first,
                                        const std::vector<std::string>& second = {});

// Why a leader will not use a node. The node keeps all that it has.
inline constexpr Code kOtherCluster = Code::kPermissionDenied;
inline constexpr Code kOtherHistory = Code::kConflict;

struct HeartbeatReply {
  uint64_t session = 0;
  bool send_catalog = false;  // the node's known catalog is news to the leader
  // An encoded Catalog that is in force, or nothing. The node takes it only if MayReplace allows.
  Bytes catalog;

  std::optional<Ballot> promise;  // to refuse lower ballots from now on
  Bytes to_witness;               // an encoded Catalog for the witness record; it is not in force
  bool send_witnessed = false;

  bool vouches = false;  // the witnesses have proved the leader's catalog, and still answer it
  Status refusal;        // kOtherCluster or kOtherHistory
  // A version that is safely recorded and should be required by now, even by a node that cannot store it.
  uint64_t overdue = 0;

  // In place of `catalog` and `to_witness`. Both apply to the heartbeat's `patch_base`.
  std::optional<BytePatch> catalog_patch;
  std::optional<BytePatch> to_witness_patch;
  std::vector<CopyChecksum> checksums;  // of the node's copies; `catalog_patch` has none

  std::vector<std::string> controllers;  // the addresses of those that are running
  // Readers are shown later versions only as coming. 0 ends that; without a value, the last word stands.
  std::optional<uint64_t> hold_after;
  // How long the leader had the heartbeat.
  std::optional<uint64_t> held_ms;
  // Of the nodes from which this one awaits rows, those that have been silent for long enough to lose a seat.
  std::set<std::string> absent_peers;
  bool witnesses_lost = false;  // so many are absent or wiped that none can be replaced
  CutOverTimes cut_overs;
  bool was_proven = false;  // like `vouches`, but the witnesses may since have gone, so it gives no lease
  Uid awaited_founding;     // as in Catalog, which the leader of a restore soon stops handing out
  std::vector<Bytes> key_pages;  // for a witness that lacks them
  std::vector<uint64_t> wanted_pages;
  std::vector<ErasedPage> erased_pages;  // like those two
  std::vector<uint64_t> wanted_erased;
  SHEAF_FIELDS(session, send_catalog, catalog, promise, to_witness, send_witnessed, vouches, refusal, overdue,
               catalog_patch, to_witness_patch, checksums, controllers, hold_after, held_ms, absent_peers,
               witnesses_lost, cut_overs, was_proven, awaited_founding, key_pages, wanted_pages, erased_pages,
               wanted_erased)
};

}  // namespace sheaf
