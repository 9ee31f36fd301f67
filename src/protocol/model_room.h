// Keeps one model's drafts out of the memory that the others' deltas need (journal/room-for-deltas.md).
#pragma once

#include <cstdint>
#include <map>

#include "protocol/catalog.h"

namespace sheaf {

// A draft that takes more than `own_bytes` must leave `others_bytes` of `limit_bytes` free.
struct RoomTerms {
  uint64_t limit_bytes = 0;
  uint64_t others_bytes = 0;
  uint64_t own_bytes = 0;
};

// Each served model has a room for deltas. Once a node is too full for all the rooms, a model can still grow
// by its own, and no further.
class ModelRoom {
 public:
  // For a draft that is about to open on a node with that limit, of which 0 means none.
  RoomTerms TermsFor(const Catalog& catalog, const DraftRecord& draft, uint32_t shard, uint64_t limit_bytes,
                     uint64_t used_bytes);

 private:
  // By model and shard: its footprint when every room was last free, or the least since.
  std::map<std::pair<std::string, uint32_t>, uint64_t> granted_;
};

}  // namespace sheaf
