#include "protocol/format1.h"

#include <utility>

namespace sheaf {
namespace {

// These are the stored bytes. Never change them, and let none refer to a struct that may change.
namespace v1 {

using Holders = std::vector<std::vector<std::string>>;

struct NodeInfo {
  std::string name, address, zone;
  SHEAF_FIELDS(name, address, zone)
};
struct Seat {
  uint32_t shard = 0, replica = 0;
  SHEAF_FIELDS(shard, replica)
};
struct NodeDescription {
  NodeInfo info;
  std::string machine;
  std::optional<Seat> wish;
  SHEAF_FIELDS(info, machine, wish)
};
struct Member {
  NodeDescription node;
  bool draining = false;
  SHEAF_FIELDS(node, draining)
};
// The lane count comes twice. A split plan has 0 in the first place, and the oldest plans lack the second.
struct Plan {
  uint32_t shards = 1, unsplit_lanes = 1, wide_shards = 0, lanes = 0;
  SHEAF_FIELDS(shards, unsplit_lanes, wide_shards, lanes)
};
struct TableEntry {
  std::string name;
  TableShape shape;
  uint64_t rows = 0;
  bool laned = false;
  SHEAF_FIELDS(name, shape, rows, laned)
};
struct Manifest {
  uint64_t number = 0;
  Uid identity;
  std::string label;
  Plan plan;
  std::vector<TableEntry> tables;
  SHEAF_FIELDS(number, identity, label, plan, tables)
};
struct Digest {
  uint64_t rows = 0, checksum = 0;
  SHEAF_FIELDS(rows, checksum)
};
struct TableRecord {
  Digest digest;
  uint64_t changed_in = 0;
  SHEAF_FIELDS(digest, changed_in)
};
struct VersionRecord {
  Manifest manifest;
  uint8_t kind = 0;
  uint64_t content = 0;
  int64_t published_unix_s = 0;
  std::vector<TableRecord> tables;
  std::vector<uint64_t> shard_checksums;
  Holders holders, released;
  SHEAF_FIELDS(manifest, kind, content, published_unix_s, tables, shard_checksums, holders, released)
};
struct DraftTable {
  TableEntry entry;
  uint8_t change = 0;
  SHEAF_FIELDS(entry, change)
};
struct Part {
  Uid upload;
  uint64_t upserts = 0, deletes = 0;
  SHEAF_FIELDS(upload, upserts, deletes)
};
struct DraftRecord {
  Uid id, source, base, attempt;
  std::string key, label;
  uint32_t fingerprint = 0, part_count = 0;
  uint8_t kind = 0, state = 0;
  uint64_t began_at = 0, proposed_in = 0;
  bool allow_shrink = false;
  Duration idle_timeout{}, hopeless_for{};
  Plan plan;
  std::vector<DraftTable> tables;
  Holders holders;
  std::map<uint32_t, Part> parts;
  std::vector<std::string> senders;
  std::optional<VersionRecord> candidate;
  SHEAF_FIELDS(id, key, fingerprint, label, kind, state, began_at, source, allow_shrink, idle_timeout, plan,
               tables, holders, part_count, parts, senders, candidate, base, proposed_in, attempt,
               hopeless_for)
};
struct DraftOutcome {
  Uid draft, attempt;
  std::string key, label;
  uint8_t kind = 0;
  uint64_t number = 0, content = 0;
  Status error;
  int64_t unix_s = 0;
  SHEAF_FIELDS(draft, key, label, kind, number, content, error, unix_s, attempt)
};
struct UsedKey {
  uint64_t key_hash = 0, number = 0;
  uint32_t fingerprint = 0;
  SHEAF_FIELDS(key_hash, number, fingerprint)
};
struct Revision {
  uint64_t epoch = 0, sequence = 0;
  SHEAF_FIELDS(epoch, sequence)
};
struct CatalogStamp {
  Uid cluster;
  Revision revision;
  uint64_t term = 0, published = 0, proposed = 0;
  SHEAF_FIELDS(cluster, revision, term, published, proposed)
};
struct NumberSet {
  std::map<uint64_t, uint64_t> runs;
  SHEAF_FIELDS(runs)
};
struct Traffic {
  uint64_t requests = 0;
  std::map<std::string, uint64_t> ids;
  SHEAF_FIELDS(requests, ids)
};
struct Catalog {
  uint32_t format = 0, shard_count = 0, replica_count = 0, fixed_lanes = 0;
  CatalogStamp stamp;
  std::map<std::string, Member> members;
  Holders replicas, unheard;
  std::vector<NodeInfo> routers;
  std::vector<VersionRecord> versions;
  std::vector<DraftRecord> drafts;
  uint64_t next_number = 1, next_serial = 1, drops_forgotten_in = 0;
  NumberSet discarded;
  std::vector<DraftOutcome> history;
  std::vector<UsedKey> used_keys;
  Traffic traffic;
  std::map<std::string, uint64_t> dropped_in;
  SHEAF_FIELDS(format, stamp, shard_count, replica_count, members, replicas, routers, versions, drafts,
               next_number, next_serial, discarded, history, used_keys, fixed_lanes, traffic, unheard,
               dropped_in, drops_forgotten_in)
};

}  // namespace v1

// A class, so that the overloads may call each other in any order.
struct Converter {
  template <class Old>
  static auto From(const std::vector<Old>& old) {
    std::vector<decltype(From(old.front()))> converted;
    converted.reserve(old.size());
    for (const Old& item : old) converted.push_back(From(item));
    return converted;
  }
  template <class Key, class Old>
  static auto From(const std::map<Key, Old>& old) {
    std::map<Key, decltype(From(old.begin()->second))> converted;
    for (const auto& [key, item] : old) converted.emplace(key, From(item));
    return converted;
  }
  template <class Old>
  static auto From(const std::optional<Old>& old) {
    return old ? std::optional(From(*old)) : std::nullopt;
  }

  static NodeInfo From(const v1::NodeInfo& old) { return {old.name, old.address, old.zone}; }
  static Seat From(const v1::Seat& old) { return {old.shard, old.replica}; }
  static Member From(const v1::Member& old) {
    return {.node = {.info = From(old.node.info), .machine = old.node.machine, .wish = From(old.node.wish)},
            .draining = old.draining};
  }
  static Plan From(const v1::Plan& old) {
    return {.shards = old.shards,
            .lanes = old.lanes == 0 ? old.unsplit_lanes : old.lanes,
            .wide_shards = old.wide_shards};
  }
  static TableEntry From(const v1::TableEntry& old) {
    return {.name = old.name, .shape = old.shape, .rows = old.rows, .laned = old.laned};
  }
  static Manifest From(const v1::Manifest& old) {
    return {.number = old.number,
            .identity = old.identity,
            .label = old.label,
            .plan = From(old.plan),
            .tables = From(old.tables)};
  }
  static TableRecord From(const v1::TableRecord& old) {
    return {.digest = {old.digest.rows, old.digest.checksum}, .changed_in = old.changed_in};
  }
  static VersionRecord From(const v1::VersionRecord& old) {
    return {.manifest = From(old.manifest),
            .kind = DraftKind{old.kind},
            .content = old.content,
            .published_unix_s = old.published_unix_s,
            .tables = From(old.tables),
            .shard_checksums = old.shard_checksums,
            .holders = old.holders,
            .released = old.released};
  }
  static DraftTable From(const v1::DraftTable& old) {
    return {.entry = From(old.entry), .change = ChangeKind{old.change}};
  }
  static Part From(const v1::Part& old) {
    return {.upload = old.upload, .upserts = old.upserts, .deletes = old.deletes};
  }
  static DraftRecord From(const v1::DraftRecord& old) {
    return {.id = old.id,
            .key = old.key,
            .fingerprint = old.fingerprint,
            .label = old.label,
            .kind = DraftKind{old.kind},
            .state = DraftState{old.state},
            .began_at = old.began_at,
            .source = old.source,
            .allow_shrink = old.allow_shrink,
            .idle_timeout = old.idle_timeout,
            .plan = From(old.plan),
            .tables = From(old.tables),
            .holders = old.holders,
            .part_count = old.part_count,
            .parts = From(old.parts),
            .senders = old.senders,
            .candidate = From(old.candidate),
            .base = old.base,
            .proposed_in = old.proposed_in,
            .attempt = old.attempt,
            .hopeless_for = old.hopeless_for};
  }
  static DraftOutcome From(const v1::DraftOutcome& old) {
    return {.draft = old.draft,
            .key = old.key,
            .label = old.label,
            .kind = DraftKind{old.kind},
            .number = old.number,
            .content = old.content,
            .error = old.error,
            .unix_s = old.unix_s,
            .attempt = old.attempt};
  }
  static UsedKey From(const v1::UsedKey& old) {
    return {.key_hash = old.key_hash, .number = old.number, .fingerprint = old.fingerprint};
  }
  static CatalogStamp From(const v1::CatalogStamp& old) {
    return {.cluster = old.cluster,
            .revision = {old.revision.epoch, old.revision.sequence},
            .term = old.term,
            .published = old.published,
            .proposed = old.proposed,
            .unwitnessed = true};
  }
  static Catalog From(const v1::Catalog& old) {
    // A leader that had gone on without some nodes would have skipped their numbers at the next draft.
    const uint64_t skipped = old.unheard.empty() ? 0 : kSkippedAtLoss;
    return {.stamp = From(old.stamp),
            .shard_count = old.shard_count,
            .replica_count = old.replica_count,
            .members = From(old.members),
            .replicas = old.replicas,
            .routers = From(old.routers),
            .versions = From(old.versions),
            .drafts = From(old.drafts),
            .next_number = old.next_number + skipped,
            .next_serial = old.next_serial + skipped,
            .discarded = {old.discarded.runs},
            .history = From(old.history),
            .used_keys = From(old.used_keys),
            .default_model = {.fixed_lanes = old.fixed_lanes,
                              .traffic = {.requests = old.traffic.requests, .ids = old.traffic.ids},
                              .dropped_in = old.dropped_in,
                              .drops_forgotten_in = old.drops_forgotten_in}};
  }
};

}  // namespace

Result<Catalog> ConvertFormat1(ByteSpan stored) {
  SHEAF_ASSIGN(const v1::Catalog old, Decode<v1::Catalog>(stored));
  return Converter::From(old);
}

}  // namespace sheaf
