#include "wire/datagram_format.h"

#include <algorithm>

namespace sheaf {

WholeFrame::Part WholeFrame::PartAt(size_t index, size_t part_bytes, ByteSpan before) const {
  static constexpr std::array<std::byte, kFrameAlignment> kZeros{};
  const ByteSpan padding = ByteSpan(kZeros).first(bytes() - sizeof header - payload.size());
  Part part;
  part.Add(before);
  size_t skip = index * part_bytes;
  for (ByteSpan span : {ByteSpan(std::as_bytes(std::span(&header, 1))), payload.span(), padding}) {
    const size_t skipped = std::min(skip, span.size());
    skip -= skipped;
    span = span.subspan(skipped, std::min(span.size() - skipped, part_bytes));
    part_bytes -= span.size();
    part.Add(span);
  }
  return part;
}

PartialFrame::PartialFrame(size_t bytes, size_t part_bytes)
    : reader_(bytes),
      room_(reader_.Space(bytes).first(bytes)),
      part_bytes_(part_bytes),
      missing_(FirstSlices(PartsIn(bytes, part_bytes))) {
  SHEAF_CHECK(PartsIn(bytes, part_bytes) <= missing_.size());
}

std::byte* PartialFrame::PlaceOf(size_t index, size_t size) const {
  if (index >= missing_.size() || !missing_[index]) return nullptr;
  const size_t offset = index * part_bytes_;
  return size == std::min(part_bytes_, bytes() - offset) ? &room_[offset] : nullptr;
}

Result<Frame> PartialFrame::Take(uint64_t call) {
  SHEAF_CHECK(missing_.none());
  reader_.Received(bytes());
  SHEAF_ASSIGN(const std::optional<FrameHeader> header, reader_.Peek());
  if (!header || header->frame_bytes() != bytes() || header->call != call)
    return Error(Code::kCorrupt, "datagrams that do not make up their call's frame");
  SHEAF_ASSIGN(std::optional<Frame> frame, reader_.Take(*header));
  return *std::move(frame);
}

}  // namespace sheaf
