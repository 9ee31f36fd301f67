// One page of a table's index, as its writer sees it.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "store/arena.h"

namespace sheaf {

// It holds the keys that share their top depth() bits. It is made, changed and destroyed under the arena's
// mutex, and never changed once a second version has it.
class IndexPage {
 public:
  using Handle = std::shared_ptr<IndexPage>;

  // Of 8 entries in a bucket, 5.5 may be taken. Then 3.6% of the rows are not in their first bucket.
  static constexpr size_t CapacityOf(uint32_t buckets) { return size_t{buckets} * 11 / 2; }

  static Result<Handle> Empty(Arena& arena, uint32_t buckets, uint32_t depth);
  Result<Handle> Clone() const;

  IndexPage(Arena& arena, PageHeap::Block block, uint32_t depth)
      : arena_(arena), block_(std::move(block)), depth_(depth) {}
  ~IndexPage() { arena_.GivePage(std::move(block_)); }

  // The page lacks the key's ID and is not full.
  void Insert(uint64_t key, const std::byte* slot);
  void Erase(TableView::Entry entry);

  // Adds the page's slots to `slots`, but for those that a page of `kin` has in the same entry. A page and
  // its clones agree in most entries.
  void ListSlots(std::span<const Bucket* const> kin, std::vector<std::byte*>& slots) const;

  Bucket* data() const { return reinterpret_cast<Bucket*>(block_.data()); }
  uint32_t buckets() const { return static_cast<uint32_t>(block_.size() / sizeof(Bucket)); }
  uint32_t depth() const { return depth_; }
  size_t rows() const { return rows_; }
  bool full() const { return rows_ + erased_ >= CapacityOf(buckets()); }

 private:
  Arena& arena_;
  PageHeap::Block block_;
  uint32_t depth_;
  uint32_t rows_ = 0;
  uint32_t erased_ = 0;
};

}  // namespace sheaf
