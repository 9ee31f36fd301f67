// One page of a table's index, as its writer sees it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "store/arena.h"

namespace sheaf {

// A handle, which owns nothing. A page is made, changed and freed under the arena's mutex, and never changed
// once a second version has it. It is sized for its rows, and replaced when it has outgrown that.
class IndexPage {
 public:
  static constexpr uint32_t kMostBuckets = 256;

  // Of a bucket's 15 entries, 10 are taken in a new page, which puts 1% of the rows in a later bucket. It is
  // full at 11.5, with 3%.
  static constexpr size_t BucketsFor(size_t rows) { return rows / 10 + 1; }

  // The counts take a line after the buckets.
  static constexpr size_t BytesFor(size_t buckets) { return (buckets + 1) * sizeof(Bucket); }

  static Result<IndexPage> Empty(Arena& arena, uint32_t buckets, uint32_t depth);
  Result<IndexPage> Clone(Arena& arena) const;
  void ShortenTags(TagMask from, TagMask to) const;

  explicit IndexPage(PageRef ref) : ref_(ref) {}

  // The page lacks the key's ID and has an unused entry.
  void Insert(uint64_t key, TagMask mask, SlotNumber slot) const;
  // A short cut for most new keys. It does nothing unless the key's own bucket has room, was never passed,
  // and lacks the key's tag.
  bool InsertIfTagIsNew(uint64_t key, TagMask mask, SlotNumber slot) const;
  void Erase(Bucket::Entry entry) const;

  // Adds the page's slots to `slots`, but for those that a page of `kin`, which has as many buckets and this
  // mask, has in the same entry. A page and its clones agree in most entries.
  void ListSlots(TagMask mask, std::span<const Bucket* const> kin, std::vector<SlotNumber>& slots) const;

  // Of its buckets.
  bool IsSound() const;
  // Of those and of its slots too. The view has a sound directory.
  bool IsSoundIn(const TableView& view) const;

  PageRef ref() const { return ref_; }
  bool full() const { return size_t{counts().rows + counts().erased} * 2 >= size_t{ref_.buckets()} * 23; }
  bool is_clone() const { return counts().is_clone; }

 private:
  struct Counts {
    uint32_t rows;
    uint32_t erased;  // From buckets that other rows have passed, and would not pass in a new page.
    bool is_clone;
  };

  Counts& counts() const { return *reinterpret_cast<Counts*>(ref_.data() + ref_.buckets()); }

  PageRef ref_;
};

inline bool IndexPage::InsertIfTagIsNew(uint64_t key, TagMask mask, SlotNumber slot) const {
  Bucket* const bucket = ref_.Home(key);
  const uint32_t unused = bucket->unused();
  if (unused == 0 || bucket->WasPassed() || bucket->Matches(mask.TagOf(key), mask.bits()) != 0) return false;
  bucket->Set(std::countr_zero(unused), mask.TagOf(key), slot);
  ++counts().rows;
  return true;
}

inline void IndexPage::Insert(uint64_t key, TagMask mask, SlotNumber slot) const {
  Bucket* bucket = ref_.Home(key);
  for (; bucket->unused() == 0; bucket = ref_.After(bucket)) bucket->NotePassedBy(key);
  bucket->Set(std::countr_zero(bucket->unused()), mask.TagOf(key), slot);
  ++counts().rows;
}

}  // namespace sheaf
