// The memory that holds a node's rows and indexes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "base/huge_memory.h"
#include "sheaf/status.h"

namespace sheaf {

// Most tables on a node are far smaller than a huge page. This lays blocks end to end, in runs that start on
// an empty huge page, and gives a page back to the kernel once its last block is freed. Gaps are never
// refilled: blocks that are made together mostly go together, and the FoldScheduler moves those that outlive
// their neighbours. The first few small blocks come from the ordinary heap, so a node with little data takes
// no huge page. Thread-safe. Create it with std::make_shared: blocks keep it alive.
class PageHeap : public std::enable_shared_from_this<PageHeap> {
 public:
  class Block;

  // Overlays come and go with every delta while tables stay, so they are kept out of the runs.
  enum class Use : uint8_t { kTable, kOverlay };

  // 0 means no limit.
  explicit PageHeap(uint64_t limit_bytes, uint64_t index_seed = 0)
      : index_seed_(index_seed), limit_bytes_(limit_bytes) {}
  PageHeap(const PageHeap&) = delete;
  PageHeap& operator=(const PageHeap&) = delete;
  ~PageHeap();

  // Uninitialised, and starting on a cache line. The caller faults it in by filling it. Fails as Admit does.
  Result<Block> Allocate(size_t bytes, Use use = Use::kTable);

  // Makes the next block start a new run, and returns that run's number. Runs are numbered in order. If the
  // rest of the last page is a noticeable share of the node's memory, it goes back to the kernel.
  uint64_t EndRun();

  // Fails with kNoSpace, and the shortfall, if `bytes` more would not fit beside what is used and reserved.
  Status Admit(uint64_t bytes) const;

  void set_limit_bytes(uint64_t bytes);
  void set_reserved_bytes(uint64_t bytes);

  uint64_t index_seed() const { return index_seed_; }
  uint64_t used_bytes() const;

  // The bytes that no block uses in the huge pages that some block does.
  uint64_t gap_bytes() const;

 private:
  // A range of addresses, of which only the pages in use have memory behind them.
  struct Region {
    void* mapping = nullptr;
    std::byte* start = nullptr;        // On a huge page's boundary.
    std::vector<uint32_t> page_users;  // The number of blocks on each huge page.
  };

  Status AdmitLocked(uint64_t bytes) const;
  Status FindRoomLocked(size_t bytes);
  void Free(Region* region, const std::byte* data, size_t bytes);

  const uint64_t index_seed_;
  mutable std::mutex mutex_;  // Guards every field.
  uint64_t limit_bytes_;
  uint64_t reserved_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t gap_bytes_ = 0;
  std::list<Region> regions_;

  // The current run goes on at offset `next_` of `region_`, and may grow up to `end_`.
  uint64_t run_ = 1;
  Region* region_ = nullptr;
  size_t next_ = 0;
  size_t end_ = 0;
};

class PageHeap::Block {
 public:
  Block() = default;

  std::byte* data() const { return data_.get(); }
  size_t size() const { return data_.get_deleter().bytes; }
  uint64_t index_seed() const { return data_.get_deleter().heap->index_seed(); }
  uint64_t run() const { return data_.get_deleter().run; }

 private:
  friend class PageHeap;

  struct Release {
    void operator()(std::byte* data) const;

    std::shared_ptr<PageHeap> heap;
    Region* region;  // Null outside the runs.
    size_t bytes;
    uint64_t run;
    HugeMemory pages;  // Outside the runs: the block's own, or none if it is on the ordinary heap.
  };

  Block(std::byte* data, Release release) : data_(data, std::move(release)) {}

  std::unique_ptr<std::byte, Release> data_;
};

}  // namespace sheaf
