// What one version holds and where each ID lives. A manifest never changes, but that it may lose its
// last whole lanes, which moves no ID.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/codec.h"
#include "base/hash.h"
#include "base/random.h"
#include "model/identity.h"
#include "model/model_name.h"
#include "sheaf/table.h"

namespace sheaf {

inline constexpr uint32_t kMaxShards = 4000;

// Lane l is the shards [l * lane_size(), (l + 1) * lane_size()). If `wide_shards` is 0, wide tables are
// hashed over all shards, the lanes' too. Otherwise the plan is split: they are hashed over the last
// `wide_shards` shards, and the lanes divide the others exactly. In a `whole` plan the lanes divide all
// shards exactly and every table is laned, so the shards at one offset of all lanes are *twins*, with the
// same rows.
struct Plan {
  uint32_t shards = 1;
  uint32_t lanes = 1;
  uint32_t wide_shards = 0;
  bool whole = false;

  // A release that knows only the first two fields would look for rows on the wrong shards of a split plan,
  // and call them missing. So such a plan shows it 0 lanes, which it refuses, and the true count comes last.
  auto fields() { return std::tie(shards, lanes, wide_shards, lanes, whole); }
  auto fields() const { return std::tuple(shards, split() ? 0 : lanes, wide_shards, lanes, whole); }

  bool split() const { return wide_shards > 0; }
  uint32_t lane_size() const { return (shards - wide_shards) / lanes; }
  uint32_t wide_width() const { return split() ? wide_shards : shards; }
  // Writers send to so many shards, from the first. The others get the rows from their twins.
  uint32_t written_shards() const { return whole ? lane_size() : shards; }
  Plan AsWritten() const { return whole ? Plan{.shards = lane_size(), .whole = true} : *this; }
  // Whether the two can differ only in how many whole lanes they have.
  bool HasLanesLike(Plan other) const { return whole && other.whole && lane_size() == other.lane_size(); }
  bool operator==(const Plan&) const = default;
};

struct TableEntry {
  std::string name;
  TableShape shape;
  uint64_t rows = 0;   // distinct IDs, however many lanes hold them
  bool laned = false;  // copied into every lane; otherwise wide, hashed once over many shards
  SHEAF_FIELDS(name, shape, rows, laned)

  bool operator==(const TableEntry&) const = default;
};

// The version of another cluster that a mirror last copied into a model.
struct VersionSource {
  std::string cluster;  // its name
  Uid founding;
  uint64_t number = 0;
  Uid identity;
  uint64_t erasures = 0;    // that cluster's mark for the version's list of erased IDs
  bool is_changed = false;  // someone else has published here since, so the model is no longer a copy
  SHEAF_FIELDS(cluster, founding, number, identity, erasures, is_changed)

  bool operator==(const VersionSource&) const = default;
};

struct Manifest {
  uint64_t number = 0;
  Uid identity;
  std::string label;
  Plan plan;
  std::vector<TableEntry> tables;  // sorted by name, bytewise; shard calls name a table by its position here
  std::string model = kDefaultModelName;
  uint32_t model_serial = kDefaultModel;  // never reused, so it tells apart two models that had one name
  bool held = false;                      // it is never current, and is read only by its number
  Metadata meta;
  std::optional<VersionSource> source;
  SHEAF_FIELDS(number, identity, label, plan, tables, model, model_serial, held, meta, source)

  // Null unless this is an exact copy of that version.
  const VersionSource* copied_from() const { return source && !source->is_changed ? &*source : nullptr; }
  VersionId id() const { return {.model = model_serial, .number = number, .identity = identity}; }
  std::optional<uint32_t> FindTable(std::string_view name) const;
  // The most shards that one batch of requests can call, since it keeps to one lane.
  uint32_t BatchShards() const;
  // Checks everything that Placement and the readers rely on.
  Status Validate() const;
  bool operator==(const Manifest&) const = default;
};

// A name is 1 to kMaxTableNameBytes bytes, with no control character, '/' or '='.
Status ValidateTableName(std::string_view name);
Status ValidateShape(TableShape shape);
Status ValidatePlan(Plan plan);

inline uint64_t TableSalt(std::string_view table_name) { return Checksum(table_name); }

// An ID's key, one to one within a table. Its high half picks the shard; indexes are built on the whole of
// it.
constexpr uint64_t KeyOf(uint64_t id, uint64_t salt) { return Mix(id ^ salt); }

// Where one table's rows live under a plan: there are copies() of each row, and a reader in lane l reads
// copy l % copies().
class Placement {
 public:
  Placement(Plan plan, const TableEntry& table)
      : salt_(TableSalt(table.name)),
        first_(table.laned ? 0 : plan.shards - plan.wide_width()),
        width_(table.laned ? plan.lane_size() : plan.wide_width()),
        copies_(table.laned ? plan.lanes : 1) {}

  uint64_t salt() const { return salt_; }
  uint32_t copies() const { return copies_; }
  // One copy is spread over the shards [FirstShard(copy), FirstShard(copy) + width()).
  uint32_t width() const { return width_; }
  uint32_t FirstShard(uint32_t copy) const { return first_ + copy * width_; }
  static uint32_t OffsetOfKey(uint64_t key, uint32_t width) {
    return Reduce(static_cast<uint32_t>(key >> 32), width);
  }
  uint32_t OffsetOfKey(uint64_t key) const { return OffsetOfKey(key, width_); }
  uint32_t OffsetOf(uint64_t id) const { return OffsetOfKey(KeyOf(id, salt_)); }
  uint32_t ShardOf(uint64_t id, uint32_t copy) const { return FirstShard(copy) + OffsetOf(id); }

  // The copy that the shard holds a part of, if any.
  std::optional<uint32_t> CopyOn(uint32_t shard) const {
    if (shard < first_ || shard >= FirstShard(copies_)) return std::nullopt;
    return (shard - first_) / width_;
  }

  bool operator==(const Placement&) const = default;

 private:
  uint64_t salt_;
  uint32_t first_;
  uint32_t width_;
  uint32_t copies_;
};

}  // namespace sheaf
