// The content of one table in one version, on one node.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "model/records.h"
#include "store/index_page.h"
#include "store/scan_orders.h"

namespace sheaf {

// Versions of a table share the rows and the index pages that they have in common, and each is read in the
// same way. Any thread may read a snapshot, without a lock, because:
// - Only its SnapshotEditor changes it, before anyone else has it.
// - An editor writes only to pages that no other version has, and to slots that no version names.
// - Rows and pages never move. They are reused only after every version that named them has been destroyed.
//
// Destroying one takes time and the arena's mutex, so keep that off serving threads.
class Snapshot {
 public:
  using Handle = std::shared_ptr<const Snapshot>;

  // What a small delta did to the version that it began from. It spares comparing all of their pages.
  struct Edit {
    uint64_t base_name = 0;             // 0 if the edit is not known.
    std::vector<SlotNumber> displaced;  // All that the base names, and this version does not.
    std::vector<SlotNumber> filled;     // And the other way round.
    uint64_t checksum = 0;

    uint64_t Sum() const;
  };

  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot();

  const std::byte* Find(uint64_t id) const { return view_.Find(id); }

  // Adds to `slots` those of the page at `position`, and returns the next page's position. Pages lie in
  // [0, end()). Most of the slots that `others` name too are left out.
  size_t ListSlots(size_t position, std::span<const TableView* const> others,
                   std::vector<SlotNumber>& slots) const;
  size_t end() const { return view_.directory_size(); }
  bool SharesPage(size_t position, const TableView& other) const {
    return other.Page(FirstKeyAt(position)) == view_.directory[position];
  }

  // Null unless this version is a known edit of `base`, and the record of that is sound.
  const Edit* EditOf(const Snapshot& base) const;

  // About the most memory that a delta of this many records needs beside its rows, mostly for copies of
  // pages.
  uint64_t IndexBytesToCopy(uint64_t records) const;

  const TableView& view() const { return view_; }
  const Digest& digest() const { return digest_; }
  uint32_t row_bytes() const { return view_.row_bytes; }
  Arena& arena() const { return *arena_; }
  ScanOrders& scan_orders() const { return scan_orders_; }

 private:
  friend class SnapshotEditor;

  explicit Snapshot(std::shared_ptr<Arena> arena) : arena_(std::move(arena)) {}

  // How many entries of the directory the page fills.
  size_t SpanOf(PageRef page) const { return end() >> page.depth(); }
  uint64_t FirstKeyAt(size_t position) const { return uint64_t{position} << view_.shift << 32; }
  void FreeWhatNoOtherHas() const;
  void FreeUnlessNamed(std::span<const SlotNumber> slots, std::span<const TableView* const> others) const;

  std::shared_ptr<Arena> arena_;
  PageHeap::Block directory_;  // With the extents.
  TableView view_;
  Digest digest_;
  uint64_t name_ = 0;  // Among the arena's versions.
  Edit edit_;
  mutable ScanOrders scan_orders_;
};

}  // namespace sheaf
