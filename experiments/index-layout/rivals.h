// The layouts that lost to the one in src/store. Each holds one shard, and gathers with the same staged
// prefetch.
#pragma once

#include <array>
#include <cstring>
#include <memory>
#include <vector>

#include "store/page_heap.h"
#include "store/table_view.h"
#include "workload.h"

namespace sheaf::layout {

[[gnu::always_inline]] inline void Prefetch(const void* address) { __builtin_prefetch(address, 0, 2); }

// The pipeline of src/store/gather.cc, around a layout's three steps: Start prefetches the index, Locate
// prefetches the row, and Finish returns it or null.
template <size_t kRowBytes, class Layout>
void StagedGather(const Layout& layout, const Call& call, std::byte* rows, RowStatus* statuses) {
  constexpr size_t kMaxIds = 1024;
  constexpr size_t kAhead = 64;
  constexpr size_t kCopiesAhead = 4;
  constexpr size_t kStride = 8;
  std::array<uint16_t, kMaxIds + kStride> numbers;
  std::array<typename Layout::Probe, kMaxIds> probes;
  const auto* tables = layout.tables();
  const uint64_t* ids = call.ids.data();
  size_t count = 0;
  for (const CallSection& section : call.sections) {
    Prefetch(tables + section.table);
    for (size_t i = 0; i < section.count; i += kStride)
      std::fill_n(&numbers[count + i], kStride, section.table);
    count += section.count;
  }
  const auto start = [&](size_t i) __attribute__((always_inline)) {
    if (i < count) Layout::Start(tables[numbers[i]], probes[i], ids[i]);
  };
  const auto locate = [&](size_t i) __attribute__((always_inline)) {
    start(i + kAhead);
    if (i < count) Layout::Locate(tables[numbers[i]], probes[i], ids[i], kRowBytes);
  };
  for (size_t i = 0; i < std::min(count, kAhead); ++i) start(i);
  for (size_t i = 0; i < std::min(count, kAhead); ++i) locate(i);
  for (size_t i = 0; i < count; ++i, rows += kRowBytes) {
    locate(i + kAhead);
    for (size_t at = 0; kRowBytes > 64 && i + kCopiesAhead < count && at < kRowBytes; at += kCacheLineBytes) {
      if (probes[i + kCopiesAhead].row != nullptr) __builtin_prefetch(probes[i + kCopiesAhead].row + at);
      __builtin_prefetch(rows + kCopiesAhead * kRowBytes + at);
    }
    const std::byte* row = Layout::Finish(probes[i], ids[i]);
    row != nullptr ? std::memcpy(rows, row, kRowBytes) : std::memset(rows, 0, kRowBytes);
    statuses[i] = row != nullptr ? RowStatus::kFound : RowStatus::kMissing;
  }
}

[[gnu::always_inline]] inline void PrefetchRow(const std::byte* row, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kCacheLineBytes) Prefetch(row + at);
}

// Each version has its own index of cache-line buckets, which point at aligned rows that versions share. A
// delta copies the index and puts its rows in the places that retired versions have freed. Two versions are
// retained.
class BucketedShard {
  struct Bucket;

 public:
  struct Table {
    Bucket* buckets;
    std::byte* rows;
    uint32_t bucket_count;
  };
  struct Probe {
    uint32_t bucket;
    const std::byte* row;
  };

  BucketedShard(const Workload& workload, uint32_t deltas) : row_bytes_(workload.row_bytes) {
    for (size_t number = 0; number < workload.tables.size(); ++number) {
      const TableLoad& load = workload.tables[number];
      Table& table = tables_.emplace_back();
      Owner& owner = owners_.emplace_back();
      table.bucket_count = static_cast<uint32_t>(load.rows / (kWays * kLoad)) + 1;
      const size_t index_bytes = table.bucket_count * sizeof(Bucket);
      // Room for the rows of one delta beyond the table's own. The slack is a few standard deviations.
      const auto spare = static_cast<size_t>(deltas > 0 ? load.rows / 20.0 + std::sqrt(load.rows) + 8 : 0);
      owner.rows = *heap_->Allocate((load.rows + spare) * row_bytes_);
      table.rows = owner.rows.data();
      std::vector<uint32_t> free_rows;
      for (size_t row = load.rows + spare; row-- > 0;) free_rows.push_back(row);

      for (uint32_t delta = 0; delta <= deltas; ++delta) {
        owner.previous_index = std::move(owner.index);
        owner.index = *heap_->Allocate(index_bytes);
        table.buckets = reinterpret_cast<Bucket*>(owner.index.data());
        std::memset(owner.index.data(), 0, index_bytes);
        if (delta > 0) std::memcpy(owner.index.data(), owner.previous_index.data(), index_bytes);
        ApplyDelta(table, number, ChangedRanks(workload, number, delta), delta, free_rows);
      }
    }
  }

  uint64_t memory_bytes() const { return heap_->used_bytes(); }

  const Table* tables() const { return tables_.data(); }

  static void Start(const Table& table, Probe& probe, uint64_t id) {
    probe.bucket = Reduce(KeyOf(id), table.bucket_count);
    Prefetch(table.buckets + probe.bucket);
  }
  [[gnu::always_inline]] static void Locate(const Table& table, Probe& probe, uint64_t id, size_t row_bytes) {
    const uint32_t* row = FindRow(table, probe.bucket, id);
    probe.row = row != nullptr ? table.rows + *row * row_bytes : nullptr;
    if (row != nullptr) PrefetchRow(probe.row, row_bytes);
  }
  static const std::byte* Finish(const Probe& probe, uint64_t /*id*/) { return probe.row; }

 private:
  static constexpr uint32_t kWays = 5;
  static constexpr double kLoad = 0.6;  // The lowest that keeps 64 B rows within 1.35 times their bytes.

  struct alignas(kCacheLineBytes) Bucket {
    std::array<uint64_t, kWays> ids;
    std::array<uint32_t, kWays> rows;
    uint32_t count;  // A full bucket spills into the next.
  };
  struct Owner {
    PageHeap::Block rows;
    PageHeap::Block index;
    PageHeap::Block previous_index;
  };

  // Leaves `at` on the bucket that has the ID, or has room for it.
  static uint32_t* FindRow(const Table& table, uint32_t& at, uint64_t id) {
    for (;; at = at + 1 < table.bucket_count ? at + 1 : 0) {
      Bucket& bucket = table.buckets[at];
      uint32_t matches = 0;
#pragma GCC unroll 5
      for (uint32_t way = 0; way < kWays; ++way) matches |= uint32_t{bucket.ids[way] == id} << way;
      matches &= (1U << bucket.count) - 1;
      if (matches != 0) return &bucket.rows[__builtin_ctz(matches)];
      if (bucket.count < kWays) return nullptr;
    }
  }

  void ApplyDelta(Table& table, size_t number, const std::vector<uint32_t>& ranks, uint32_t delta,
                  std::vector<uint32_t>& free_rows) const {
    std::vector<uint32_t> replaced;
    for (const uint32_t rank : ranks) {
      const uint64_t id = IdOf(number, rank);
      uint32_t at = Reduce(KeyOf(id), table.bucket_count);
      uint32_t* row = FindRow(table, at, id);
      if (row != nullptr) {
        replaced.push_back(*row);
      } else {
        Bucket& bucket = table.buckets[at];
        bucket.ids[bucket.count] = id;
        row = &bucket.rows[bucket.count++];
      }
      *row = free_rows.back();
      free_rows.pop_back();
      FillRow(id, delta, {table.rows + *row * row_bytes_, row_bytes_});
    }
    free_rows.insert(free_rows.end(), replaced.begin(), replaced.end());
  }

  size_t row_bytes_;
  std::shared_ptr<PageHeap> heap_ = std::make_shared<PageHeap>(0);
  std::vector<Table> tables_;
  std::vector<Owner> owners_;
};

// The same perfect hash as src/store, with IDs and aligned rows in two arrays. It has no deltas.
class SplitShard {
 public:
  struct Table {
    PerfectHash::Function hash;
    const uint64_t* ids;
    const std::byte* rows;
  };
  struct Probe {
    uint64_t key;
    const uint64_t* id;
    const std::byte* row;
  };

  explicit SplitShard(const Workload& workload) : row_bytes_(workload.row_bytes) {
    for (size_t number = 0; number < workload.tables.size(); ++number) {
      std::vector<uint64_t> keys;
      for (uint32_t rank = 0; rank < workload.tables[number].rows; ++rank)
        keys.push_back(KeyOf(IdOf(number, rank)));
      const PerfectHash hash(keys);
      const size_t slots = hash.slots();
      std::byte* rows =
          blocks_.emplace_back(*heap_->Allocate(slots * (row_bytes_ + 8) + hash.pilots().size())).data();
      auto* ids = reinterpret_cast<uint64_t*>(rows + slots * row_bytes_);
      auto* pilots = reinterpret_cast<uint8_t*>(ids + slots);
      std::ranges::copy(hash.pilots(), pilots);
      std::fill_n(ids, slots, IdOf(number, 0));
      Table& table = tables_.emplace_back(Table{hash.function(), ids, rows});
      table.hash.pilots = pilots;
      for (uint32_t rank = 0; rank < keys.size(); ++rank) {
        const size_t slot = table.hash.Slot(keys[rank]);
        ids[slot] = IdOf(number, rank);
        FillRow(ids[slot], 0, {rows + slot * row_bytes_, row_bytes_});
      }
    }
  }

  uint64_t memory_bytes() const { return heap_->used_bytes(); }

  const Table* tables() const { return tables_.data(); }

  static void Start(const Table& table, Probe& probe, uint64_t id) {
    probe.key = KeyOf(id);
    Prefetch(table.hash.pilots + table.hash.Bucket(probe.key));
  }
  [[gnu::always_inline]] static void Locate(const Table& table, Probe& probe, uint64_t /*id*/,
                                            size_t row_bytes) {
    const size_t slot = table.hash.Slot(probe.key);
    probe.id = table.ids + slot;
    probe.row = table.rows + slot * row_bytes;
    Prefetch(probe.id);
    PrefetchRow(probe.row, row_bytes);
  }
  static const std::byte* Finish(const Probe& probe, uint64_t id) {
    return *probe.id == id ? probe.row : nullptr;
  }

 private:
  size_t row_bytes_;
  std::shared_ptr<PageHeap> heap_ = std::make_shared<PageHeap>(0);
  std::vector<Table> tables_;
  std::vector<PageHeap::Block> blocks_;
};

}  // namespace sheaf::layout
