// The memory that holds a node's rows and indexes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <utility>

#include "base/huge_memory.h"
#include "sheaf/status.h"

namespace sheaf {

// Most blocks are far smaller than a huge page. This puts each in the smallest gap that fits it, and gives a
// huge page back to the kernel once its last block is freed. The first few small blocks come from the
// ordinary heap, so a node with little data takes no huge page. Thread-safe. Create it with std::make_shared:
// blocks keep it alive.
class PageHeap : public std::enable_shared_from_this<PageHeap> {
 public:
  class Block;

  // Stands for four fifths of the server's memory.
  static constexpr uint64_t kDefaultLimit = INT64_MAX;
  // For loading what is on the disk. Only the server's memory bounds that, since the kernel would otherwise
  // end it at every start.
  static constexpr uint64_t kLoadingLimit = UINT64_MAX;
  // What a limit comes to with the memory that the server has now.
  static uint64_t LimitNow(uint64_t limit_bytes);

  // A limit of 0 means none. `index_seed` is for all the indexes that are built here.
  explicit PageHeap(uint64_t limit_bytes, uint64_t index_seed = 0)
      : index_seed_(index_seed), limit_bytes_(limit_bytes) {}
  PageHeap(const PageHeap&) = delete;
  PageHeap& operator=(const PageHeap&) = delete;
  ~PageHeap() { set_reserved_bytes(0); }

  // Uninitialised, and starting on a cache line. The caller faults it in by filling it. Fails as Admit does.
  Result<Block> Allocate(size_t bytes);

  // If gaps are a noticeable share of the memory, gives some back, which breaks up their huge pages.
  void Trim();

  // Fails with kNoSpace, and the shortfall, if `bytes` more would not fit beside what is used and reserved,
  // or beside all else that the server holds.
  Status Admit(uint64_t bytes) const;

  // How much more its own limit lets it take. 0 if it has none.
  uint64_t UnclaimedBytes() const;

  void set_limit_bytes(uint64_t bytes);
  void set_reserved_bytes(uint64_t bytes);

  uint64_t index_seed() const { return index_seed_; }
  uint64_t used_bytes() const;

  // What one job may take for its IDs, outside the limit (id_share.h). It will allocate `idle_bytes` only
  // after them.
  uint64_t scratch_bytes(uint64_t idle_bytes = 0) const;

  // The bytes that no block uses in the huge pages that some block does, less what Trim gave back.
  uint64_t gap_bytes() const;

 private:
  struct FreeRange {
    size_t bytes = 0;
    size_t gap_bytes = 0;
  };
  using FreeRanges = std::map<std::byte*, FreeRange>;

  Status AdmitLocked(uint64_t bytes) const;
  Status MapRegionLocked(size_t bytes);
  void AddRangeLocked(std::byte* start, size_t bytes);
  size_t RemoveRangeLocked(FreeRanges::iterator range);
  void Free(std::byte* data, size_t bytes, bool ordinary);

  const uint64_t index_seed_;
  mutable std::mutex mutex_;  // Guards every other field.
  uint64_t limit_bytes_;
  uint64_t reserved_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t gap_bytes_ = 0;
  std::map<std::byte*, size_t> regions_;  // Of addresses: only the pages in use have memory. No two touch.
  FreeRanges free_;
  std::set<std::pair<size_t, std::byte*>> free_by_size_;
  std::set<std::byte*> broken_pages_;
};

class PageHeap::Block {
 public:
  Block() = default;

  std::byte* data() const { return data_.get(); }
  size_t size() const { return data_ != nullptr ? data_.get_deleter().bytes : 0; }

 private:
  friend class PageHeap;

  struct Release {
    void operator()(std::byte* data) const { heap->Free(data, bytes, ordinary); }

    std::shared_ptr<PageHeap> heap;
    size_t bytes;
    bool ordinary;
  };

  Block(std::byte* data, Release release) : data_(data, std::move(release)) {}

  std::unique_ptr<std::byte, Release> data_;
};

}  // namespace sheaf
