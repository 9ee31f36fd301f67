// The reads of a job that goes over many layers in small steps.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "store/copy_list.h"

namespace sheaf {

// It keeps few files open, and little of them in the page cache.
class LayerReader {
 public:
  explicit LayerReader(Env& env) : files_(env) {}
  LayerReader(const LayerReader&) = delete;
  LayerReader& operator=(const LayerReader&) = delete;
  ~LayerReader() { Close(); }

  // The part, which has chunks. It is valid until the next Open, CountIds or Close.
  Result<const SegmentPart*> Open(const Layer& layer);
  Result<uint64_t> CountIds(const Chain& chain, size_t from_depth = 0);

  // Of a chunk of that part. Its IDs come first, and both results are valid until the next chunk's.
  Result<std::span<const uint64_t>> ReadIds(const Chunk& chunk, bool rows_follow);
  Result<const std::byte*> ReadRows(const Chunk& chunk);

  // An open file keeps its space.
  void Close();

  // What the reads since the last call have cost, counted in bytes.
  uint64_t TakeWork() { return std::exchange(work_, 0); }

  // The segment that made a call fail, by being damaged or unreadable.
  std::optional<uint64_t> damaged_segment() const { return damaged_segment_; }

 private:
  struct alignas(kDiskBlockBytes) DiskBlock {
    std::array<std::byte, kDiskBlockBytes> bytes;
  };

  bool IsReadOnce(const Chunk& chunk) const;
  Status ReadOnce(const Chunk& chunk);
  Status NoteRead(Status outcome);
  void Preload(const Chunk& first, bool with_rows);

  FilePool files_;
  std::map<SegmentRef, SegmentReader> readers_;  // A segment may have layers of thousands of tables.
  SegmentReader* reader_ = nullptr;              // Of `segment_`.
  uint64_t segment_ = 0;
  std::optional<uint64_t> damaged_segment_;
  uint64_t cached_bytes_ = 0;
  const SegmentPart* part_ = nullptr;  // The open one.
  bool is_short_ = false;              // Its file.
  size_t preloaded_ = 0;               // How many of its chunks.
  uint64_t work_ = 0;
  std::vector<uint64_t> ids_;
  std::vector<DiskBlock> room_;
  const std::byte* rows_ = nullptr;  // In there, if they came with the IDs.
};

}  // namespace sheaf
