// One shard of one version, in memory and ready to serve.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/hash.h"
#include "base/random.h"
#include "model/records.h"
#include "model/shard_call.h"
#include "store/gather.h"

namespace sheaf {

class Snapshot;

struct CopyKey {
  Uid version;
  uint32_t shard = 0;
  SHEAF_FIELDS(version, shard)

  std::string ToString() const;
  auto operator<=>(const CopyKey&) const = default;
};

struct CopyTable {
  std::string name;
  uint32_t row_bytes = 0;
  Digest digest;
  SHEAF_FIELDS(name, row_bytes, digest)

  bool operator==(const CopyTable&) const = default;
};

// Where a scan stands. It starts default-constructed and may travel between processes.
struct ScanCursor {
  uint32_t table = 0;
  uint64_t content = 0;  // Stands for the table's rows and its base's.
  uint64_t position = 0;
  SHEAF_FIELDS(table, content, position)

  static uint64_t ContentOf(const Digest& table, const Digest& base) {
    return Mix(table.checksum) + base.checksum;
  }
  // How many positions a chunk of one table spans, unless it is the last.
  static uint64_t StepFor(size_t max_bytes, uint32_t row_bytes) {
    return max_bytes / (sizeof(uint64_t) + row_bytes) + 1;
  }
};

// Which IDs a scan yields, by the table's position. Two filters that differ must have different names.
struct ScanFilter {
  uint64_t name = 0;
  std::function<bool(uint32_t table, uint64_t id)> keeps;  // empty for all
};

struct ScanChunk {
  std::vector<RecordBatch> batches;  // May be empty before the end.
  ScanCursor next;
  bool done = false;
  SHEAF_FIELDS(batches, next, done)

  bool damaged = false;  // The scan has met damaged memory, and ends. Such a chunk is never sent.
};

// Immutable, so any thread may use it. Every method works on memory alone, and only Scan takes a lock.
class Copy {
 public:
  Copy(CopyKey key, std::vector<CopyTable> tables, std::vector<std::shared_ptr<const Snapshot>> snapshots,
       Bytes note = {});

  const CopyKey& key() const { return key_; }

  // The SealSpec's. Empty if an earlier release sealed the copy.
  const Bytes& note() const { return note_; }

  // In the order of the SealSpec.
  const std::vector<CopyTable>& tables() const { return tables_; }

  // The same as tables()[table].row_bytes, from a cache line that Gather needs anyway.
  uint32_t row_bytes(uint32_t table) const { return gatherer_.table(table).row_bytes; }

  // Looks up the IDs of a whole call. Writes their rows end to end to `rows`, zeros for a missing one, and a
  // status for each to `statuses`. The caller has checked that the sections' counts add up to ids.size(), and
  // that every table number is below tables().size().
  //
  // Returns false if it has met damaged memory. Nothing that it wrote may then be used.
  [[nodiscard]] bool Gather(std::span<const CallSection> sections, std::span<const uint64_t> ids,
                            std::byte* rows, RowStatus* statuses) const {
    return gatherer_.Gather(sections, ids, rows, statuses);
  }

  // Of what Gather keeps for itself, apart from the snapshots.
  bool HasSoundViews() const;

  // The row of one ID, valid while the copy lives, or null. It is not checked for damage.
  const std::byte* Find(uint32_t table, uint64_t id) const;

  // Returns about `max_bytes` of records from `cursor` on, for peer repair and rebalancing.
  //
  // With a `base`, a table for which base->HasTable holds yields only the upserts and deletes that turn the
  // base's table into this one: seal it with kPatch. Every other table yields all its rows: seal it with
  // kReplace. Use the same base throughout a scan.
  //
  // A scan yields each record once, in the order of the IDs, and a table's first chunk sorts them. A cursor
  // also works on another object with the same content, after a restart or on another node. Any cursor is
  // safe to pass.
  ScanChunk Scan(const ScanCursor& cursor, size_t max_bytes, const Copy* base = nullptr,
                 const ScanFilter& filter = {}) const;

  // The chunk of one table at a cursor that the caller has worked out, in any order. It is `done` at or past
  // the table's end. The sorted IDs of a difference, or of a table of several chunks, are kept until EndScan.
  ScanChunk ScanPiece(const ScanCursor& cursor, size_t max_bytes, const Copy* base,
                      const ScanFilter& filter = {}) const;
  void EndScan(const ScanCursor& cursor) const;

  std::optional<uint32_t> FindTable(std::string_view name) const;
  bool HasTable(std::string_view name, uint32_t row_bytes) const;

  // How much of a table `other` has too, from 0 to 1, judging by a sample.
  double ShareIn(const Copy& other, uint32_t table) const;

  // Above this share, a Scan with `other` as its base is shorter than the table.
  static constexpr double kLeastUsefulShare = 0.25;

  // The named tables alone, in this copy's order, sharing its memory. Whoever drops the result may be the one
  // who frees that memory, so keep it off serving threads.
  Copy Select(std::span<const std::string> names) const;

  // For the store: the tables' contents, in the order of tables().
  const std::vector<std::shared_ptr<const Snapshot>>& snapshots() const { return snapshots_; }
  // Null if the copy has no such table.
  const Snapshot* FindSnapshot(std::string_view name, uint32_t row_bytes) const;

 private:
  CopyKey key_;
  std::vector<CopyTable> tables_;
  std::vector<std::shared_ptr<const Snapshot>> snapshots_;
  std::vector<uint32_t> by_name_;  // Positions in `tables_`.
  Gatherer gatherer_;
  Bytes note_;
};

// Keeps a copy's memory alive, even past ShardStore::Drop. Releasing it never frees memory while the store
// lives.
using CopyHandle = std::shared_ptr<const Copy>;

}  // namespace sheaf
