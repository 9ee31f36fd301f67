#include "store/segment_shelf.h"

#include "base/status.h"

namespace sheaf {
namespace {

constexpr uint64_t kLongestGapBytes = uint64_t{16} << 10;

// In the order of the file, and with neighbours joined.
void Preload(ReadableFile& file, std::vector<Stretch> stretches) {
  std::ranges::sort(stretches, {}, &Stretch::offset);
  for (auto next = stretches.begin(); next != stretches.end();) {
    const uint64_t start = next->offset;
    uint64_t end = start;
    for (; next != stretches.end() && next->offset <= end + kLongestGapBytes; ++next)
      end = std::max(end, next->offset + next->bytes);
    file.Preload(start, end - start);
  }
}

void PreloadSmallLayers(SegmentReader& reader) {
  std::vector<Stretch> stretches;
  for (const auto& [name, part] : reader.index().parts) {
    if (part.bytes() < SegmentShelf::kLargeLayerBytes)
      std::ranges::copy(StretchesOf(part), std::back_inserter(stretches));
  }
  Preload(reader.file(), std::move(stretches));
}

}  // namespace

std::vector<Stretch> StretchesOf(const SegmentPart& part) {
  std::vector<Stretch> stretches;
  uint64_t last_end = 0;
  for (const Chunk& chunk : part.chunks) {
    const uint64_t end = chunk.offset + chunk.bytes(part.row_bytes);
    if (stretches.empty() || chunk.offset < last_end || chunk.offset > last_end + kLongestGapBytes ||
        end - stretches.back().offset > Stretch::kUsualBytes) {
      stretches.push_back({.offset = chunk.offset, .chunks = {&chunk, 0}});
    }
    Stretch& stretch = stretches.back();
    stretch.bytes = end - stretch.offset;
    stretch.chunks = {stretch.chunks.data(), stretch.chunks.size() + 1};
    last_end = end;
  }
  return stretches;
}

SegmentShelf::~SegmentShelf() {
  for (auto& [ref, reader] : readers_) reader.file().DropCache();
}

Result<SegmentShelf::OpenLayer> SegmentShelf::Open(const Layer& layer, uint32_t row_bytes) {
  const std::scoped_lock lock(mutex_);
  auto found = readers_.find(layer.segment);
  if (found == readers_.end()) {
    SHEAF_ASSIGN(SegmentReader opened, SegmentReader::Open(files_, layer.segment));
    if (cold_) PreloadSmallLayers(opened);
    found = readers_.emplace(layer.segment, std::move(opened)).first;
  }
  SegmentReader& reader = found->second;
  const auto part = reader.index().parts.find(layer.part);
  if (part == reader.index().parts.end() || part->second.row_bytes != row_bytes)
    return Error(Code::kCorrupt, SegmentFileName(layer.segment.number), " lacks its part '", layer.part, "'");
  return OpenLayer{&reader, &part->second};
}

void SegmentShelf::Expect(const OpenLayer& layer) const {
  if (cold_ && layer.part->bytes() >= kLargeLayerBytes)
    Preload(layer.reader->file(), StretchesOf(*layer.part));
}

}  // namespace sheaf
