// Turns layers on disk into a snapshot in memory, for a seal and for a restart alike.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "store/copy_list.h"
#include "store/seal_spec.h"
#include "store/segment_shelf.h"
#include "store/snapshot.h"

namespace sheaf {

class TableBuilder {
 public:
  TableBuilder(SegmentShelf& shelf, PageHeap& heap) : shelf_(shelf), heap_(heap) {}

  // Applies `layers`, oldest first, to `base` or to an empty table. The result shares the arena of `base`,
  // or else that of any `host`.
  // Fails with kInvalidArgument, and sets conflict(), if one layer disagrees with itself about an ID. It
  // saves work to pass `tally`, the sum over every upsert in the layers, repeats included.
  Result<Snapshot::Handle> Build(uint32_t row_bytes, const Snapshot* base, std::span<const Layer> layers,
                                 const std::optional<Digest>& tally = {}, const Snapshot* host = nullptr);

  // Applies `layers` to an empty table. The result shares with `relative` every row that both have, and takes
  // memory only for the others.
  Result<Snapshot::Handle> BuildBeside(const Snapshot& relative, std::span<const Layer> layers);

  const std::optional<Conflict>& conflict() const { return conflict_; }
  // How many different IDs the layers of the last Build upserted.
  uint64_t upserts() const { return upserts_; }

 private:
  SegmentShelf& shelf_;
  PageHeap& heap_;
  std::vector<std::byte> room_;  // For one chunk's rows.
  std::optional<Conflict> conflict_;
  uint64_t upserts_ = 0;
};

}  // namespace sheaf
