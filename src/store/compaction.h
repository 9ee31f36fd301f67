// Writes a new segment that takes the place of some layers, so that old segments can go. There are two kinds:
// a Sweep reclaims space, and a Restoration replaces damaged segments.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "store/copy_list.h"

namespace sheaf {

// It works in steps, between which copies may come and go. After a failure, destroy it.
class Compaction {
 public:
  static constexpr size_t kStepBytes = size_t{4} << 20;
  static constexpr size_t kChunkBytes = size_t{1} << 20;

  Compaction(Env& env, uint64_t segment_number) : env_(env), segment_number_(segment_number) {}
  virtual ~Compaction() = default;

  // Reads or writes a few megabytes. Returns true once the segment is complete and its content durable.
  virtual Result<bool> Step() = 0;

  // Once complete: a chain with the same content as `chain`, using the new segment where it can.
  Chain Translate(const Chain& chain) const;
  // The same for many chains, of which it visits each shared layer once. They must outlive `known`.
  using Translated = std::unordered_map<const Layer*, Chain>;
  Chain Translate(const Chain& chain, Translated& known) const;
  bool changes_any_chain() const { return !translations_.empty(); }

  uint64_t segment_number() const { return segment_number_; }
  uint64_t bytes() const { return segment_ ? segment_->bytes() : 0; }

 protected:
  // The file is made for the first batch that is not empty.
  Status Append(size_t part, const RecordBatch& batch);
  Status FinishSegment();

  // After FinishSegment. A part without records adds no layer.
  void AddLayer(size_t part, Chain& chain) const;
  void Replace(const Chain& chain, Chain replacement) { translations_[chain] = std::move(replacement); }
  void Forget(const Chain& chain) { translations_.erase(chain); }

 private:
  Env& env_;
  uint64_t segment_number_;
  std::optional<SegmentWriter> segment_;
  SegmentIndex index_{.writers = {"compaction"}};
  SegmentRef ref_;
  std::map<Chain, Chain> translations_;
};

}  // namespace sheaf
