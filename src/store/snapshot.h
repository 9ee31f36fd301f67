// The content of one table in one version, on one node.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "model/records.h"
#include "sheaf/status.h"
#include "store/flat_table.h"
#include "store/scan_orders.h"

namespace sheaf {

// A flat table, which other versions may share, and at most one overlay that holds every difference from it.
// Overlays never stack: a delta makes a new one that includes the last. Its content never
// changes, though the flat table may where the overlay hides it.
class Snapshot {
 public:
  using Handle = std::shared_ptr<const Snapshot>;

  // `digest` describes the resulting content, here and below.
  static Handle Flat(FlatTable flat, const Digest& digest);

  // `deletes` are distinct IDs that `flat` has and `upserts` does not.
  static Result<Handle> Overlaid(PageHeap& heap, std::shared_ptr<const FlatTable> flat, FlatTable upserts,
                                 std::span<const uint64_t> deletes, const Digest& digest);

  // The same content as a new flat table.
  Result<Handle> Fold(PageHeap& heap) const;

  // The same content as an overlay on `flat`. `twin` has the content of `flat`, and comparing with it takes
  // time in proportion to the two overlays if it shares this snapshot's flat table.
  Result<Handle> Rebase(PageHeap& heap, std::shared_ptr<const FlatTable> flat, const Snapshot& twin) const;

  // Whether the IDs are those of the flat table, so that its perfect hash still fits.
  bool KeepsIds() const;

  // The same content, with an overlay that also hides each row that newest->FoldInPlace() will change.
  // `newest` shares this snapshot's flat table, has an overlay and KeepsIds.
  Result<Handle> Shield(PageHeap& heap, const Handle& newest) const;
  bool IsShieldedFrom(const Handle& newest) const { return shielded_from_.lock() == newest; }

  // Writes the overlay's rows into the flat table, and returns the same content without an overlay. Every
  // other snapshot of that table that is alive, on any thread, must be shielded from this one.
  Handle FoldInPlace() const;

  const std::byte* Find(uint64_t id) const { return view_.Find(id); }

  ScanOrders& scan_orders() const { return *scan_orders_; }
  const TableView& view() const { return view_; }
  const Digest& digest() const { return digest_; }
  uint32_t row_bytes() const { return view_.row_bytes; }
  const std::shared_ptr<const FlatTable>& flat() const { return flat_; }

  // Both are null without an overlay.
  const FlatTable* upserts() const { return overlay_ ? &overlay_->upserts : nullptr; }
  const FlatTable* deletes() const { return overlay_ ? &overlay_->deletes : nullptr; }
  size_t overlay_ids() const { return overlay_ ? overlay_->upserts.rows() + overlay_->deletes.rows() : 0; }

 private:
  struct Overlay {
    FlatTable upserts;
    FlatTable deletes;
    PageHeap::Block filter;
  };

  Snapshot(std::shared_ptr<const FlatTable> flat, const Digest& digest);

  Status SetOverlay(PageHeap& heap, FlatTable upserts, std::span<const uint64_t> deletes);
  bool OverlayHas(uint64_t id) const;
  Result<FlatTable> CopyRows(PageHeap& heap, PageHeap::Use use, std::span<const uint64_t> ids,
                             const FlatTable* like = nullptr) const;
  void WriteOverlayTo(const FlatTable& flat) const;

  TableView view_;
  Digest digest_;
  std::unique_ptr<ScanOrders> scan_orders_ = std::make_unique<ScanOrders>();
  std::shared_ptr<const FlatTable> flat_;
  std::unique_ptr<Overlay> overlay_;
  std::weak_ptr<const Snapshot> shielded_from_;
};

// Sorted: the IDs whose rows differ between the two; with no base, all those of `target`.
std::vector<uint64_t> DifferingIds(const Snapshot& target, const Snapshot* base);

// Fills `batch` with the first of `ids`, as upserts or deletes, until they take `max_bytes`. Returns how
// many.
size_t ReadRecords(const Snapshot& table, std::span<const uint64_t> ids, size_t max_bytes,
                   RecordBatch& batch);

// The upserts and deletes that turn `base` into `target`; with no base, the rows of `target`. They are spread
// over the positions [0, size()), so a walk can stop and go on later. It borrows both snapshots.
class Difference {
 public:
  struct Change {
    uint64_t id;
    const std::byte* row;  // Null for a delete.
  };

  Difference(const Snapshot& target, const Snapshot* base);

  uint64_t size() const { return size_; }

  // Most positions of a small difference hold nothing. It is fastest to ask for them in order.
  std::optional<Change> At(uint64_t position) const;

  // Equal for two differences between the same contents only if their positions agree.
  uint64_t layout() const;

  // Adds to `batch`, which must be empty, the changes from `position` on, until they take `max_bytes` or a
  // proportionate number of positions has been examined. Returns the position at which to go on.
  uint64_t Read(uint64_t position, size_t max_bytes, RecordBatch& batch) const;

 private:
  const Snapshot& target_;
  const Snapshot* base_;
  std::vector<const FlatTable*>
      sources_;  // Every ID that differs is in one of these. Positions are their slots.
  uint64_t size_ = 0;
};

}  // namespace sheaf
