// The segments that one seal or one load reads.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "store/copy_list.h"

namespace sheaf {

// Reads each segment's index once, and drops them all from the page cache when it is destroyed. Thread-safe.
class SegmentShelf {
 public:
  // A smaller layer is not worth a wait for the disk of its own.
  static constexpr uint64_t kLargeLayerBytes = uint64_t{1} << 20;

  struct OpenLayer {
    SegmentReader* reader = nullptr;
    const SegmentPart* part = nullptr;
  };

  // With `cold`, all of a segment's small layers are read ahead when it is first needed.
  SegmentShelf(Env& env, bool cold) : files_(env), cold_(cold) {}
  SegmentShelf(const SegmentShelf&) = delete;
  SegmentShelf& operator=(const SegmentShelf&) = delete;
  ~SegmentShelf();

  Result<OpenLayer> Open(const Layer& layer, uint32_t row_bytes);

  // The layer is about to be read through the page cache.
  void Expect(const OpenLayer& layer) const;

 private:
  FilePool files_;
  const bool cold_;
  std::mutex mutex_;
  std::map<SegmentRef, SegmentReader> readers_;  // Guarded by mutex_.
};

// Chunks that lie so close together that one read should fetch them.
struct Stretch {
  static constexpr uint64_t kUsualBytes = uint64_t{3} << 19;  // Only a single chunk makes a longer one.

  uint64_t offset = 0;
  uint64_t bytes = 0;
  std::span<const Chunk> chunks;
};
std::vector<Stretch> StretchesOf(const SegmentPart& part);

}  // namespace sheaf
