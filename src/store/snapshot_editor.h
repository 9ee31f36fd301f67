// Makes a snapshot.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/crew.h"
#include "store/snapshot.h"

namespace sheaf {

// Each ID may be put or erased once. Every failure is kNoSpace, kTooLarge, or kCorrupt for damaged memory:
// destroy the editor, which gives back what it took. It holds the arena's mutex, so its thread may not
// destroy another version of the table.
class SnapshotEditor {
 public:
  // Starts from `base`, which must outlive the editor and of which only the directory is copied, or else from
  // an empty table in the arena of `host`, or in a new one. There is room for `puts` calls of Put.
  static Result<SnapshotEditor> Start(PageHeap& heap, uint32_t row_bytes, const Snapshot* base, size_t puts,
                                      const Snapshot* host = nullptr);

  // Starts from the first `rows` slots of the block, where they stay, and makes their digest(). Fails with
  // kConflict if an ID is repeated.
  static Result<SnapshotEditor> Adopt(PageHeap& heap, uint32_t row_bytes, PageHeap::Block slots, size_t rows,
                                      Crew& crew);

  // Both take the row that they displace out of digest(). Adding the new row is left to the caller, who may
  // know the sum already. An absent ID may be erased.
  Status Put(uint64_t id, const std::byte* row);
  Status Erase(uint64_t id);

  // Moves each row that lies in a closed block of the arena. A row that `moved`'s old versions have too goes
  // where their new ones have it. Any other takes a free slot.
  using Moved = std::vector<std::pair<const Snapshot*, Snapshot::Handle>>;
  Status LeaveClosedBlocks(const Moved& moved);

  Digest& digest() { return snapshot_->digest_; }
  const TableView& view() const { return snapshot_->view_; }

  Snapshot::Handle Finish() &&;

 private:
  explicit SnapshotEditor(std::shared_ptr<Arena> arena);

  Status MakeIndex(uint32_t row_bytes, size_t expected_rows);
  Status IndexSlots(SlotNumber first, std::span<uint64_t> keys, size_t ways, Crew& crew);
  Status Fork(const Snapshot& base);
  Status ShortenTags();
  Status MoveRow(SlotNumber from, const Moved& moved);

  void Record(std::vector<SlotNumber> Snapshot::Edit::* list, SlotNumber slot);
  Status SetDirectory(std::span<const PageRef> pages);
  void Point(uint64_t key, IndexPage page);
  Status OwnPage(uint64_t key);
  Status MakeRoom(uint64_t key);
  Status Rebuild(uint64_t key);

  Arena& arena() const { return snapshot_->arena(); }

  const Snapshot* base_ = nullptr;
  std::optional<Snapshot::Edit> edit_;  // While it is worth recording.
  std::unique_ptr<Snapshot> snapshot_;
  std::unique_lock<std::mutex> lock_;  // Released before an unfinished snapshot is destroyed.
};

}  // namespace sheaf
