// Reads a rewritten chain back before the old one goes, so that a mistake in a sweep costs no rows.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/id_set.h"
#include "store/id_share.h"
#include "store/layer_reader.h"

namespace sheaf {

// It shares none of the sweep's reasoning, and reads only files.
class ChainCheck {
 public:
  struct Claim {
    Chain chain;
    Digest digest;  // What it must load to.
    // Apart from layers that are known to be right, it differs from a chain with that digest only in having
    // `added` at its end in place of `removed`.
    Chain removed;
    Chain added;
  };
  enum class Verdict : uint8_t { kOpen, kRight, kWrong };

  // `scratch_bytes` and `seed` are as for an IdShare.
  ChainCheck(LayerReader& reader, Claim claim, uint64_t scratch_bytes, uint64_t seed);

  // Reads one chunk.
  Result<Verdict> Step();

 private:
  // What some layers do to any table: the newest record of each ID.
  struct Effect {
    Digest upserts;
    Digest deletes;

    bool operator==(const Effect&) const = default;
  };

  // Where the adding up of one effect stands. Each share of the IDs goes from the newest layer to the oldest.
  struct Sum {
    IdShare share;
    std::vector<bool> is_newest;  // For each record, in that order.
    std::optional<IdSet> seen;
    size_t layer = 0;
    size_t chunk = 0;
    size_t record = 0;
    Effect effect;
  };

  Result<std::optional<Effect>> AddUp(const Chain& layers);
  Status AddChunk(const Chunk& chunk, uint32_t row_bytes);

  LayerReader& reader_;
  Claim claim_;
  uint64_t scratch_bytes_;
  uint64_t seed_;
  // Equal effects of the two ends spare it the whole chain, of which a merge changes very little.
  bool compares_ends_;
  std::optional<Effect> of_removed_;
  std::optional<Sum> sum_;
};

}  // namespace sheaf
