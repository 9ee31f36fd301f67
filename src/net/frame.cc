#include "net/frame.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr int kHealthShift = 8;
constexpr int kReasonShift = 12;

uint32_t HeaderChecksum(const FrameHeader& header) {
  return static_cast<uint32_t>(
      Checksum(std::as_bytes(std::span(&header, 1)).first(offsetof(FrameHeader, header_checksum))));
}

}  // namespace

Payload::Payload(Bytes contents) : bytes(std::move(contents)), checksum(Checksum(bytes)) {}

Status Payload::CheckSize() const {
  if (bytes.size() <= kMaxPayloadBytes) return {};
  return Error(Code::kTooLarge, "a message has at most ", kMaxPayloadBytes, " bytes, not ", bytes.size());
}

FrameHeader MakeFrameHeader(uint16_t type, uint64_t call, Code code, const Payload& payload, Health health,
                            Reason reason) {
  SHEAF_CHECK(payload.bytes.size() <= kMaxPayloadBytes);
  FrameHeader header{
      .type = type,
      .code = static_cast<Code>(static_cast<uint16_t>(code) | static_cast<uint16_t>(health) << kHealthShift |
                                static_cast<uint16_t>(reason) << kReasonShift),
      .call = call,
      .payload_checksum = payload.checksum,
      .payload_bytes = static_cast<uint32_t>(payload.bytes.size())};
  header.header_checksum = HeaderChecksum(header);
  return header;
}

Status Frame::status() const {
  return header.code == Code::kOk ? Status() : Status(header.code, std::string(AsText(payload)), reason);
}

std::span<std::byte> FrameReader::Space(size_t at_least, size_t expected) {
  if (end_ + std::max<size_t>(at_least, 1) > buffer_.size() || start_ + needed_ > buffer_.size()) {
    const size_t pending = end_ - start_;
    // A frame's last piece may bring the next frame's start, which must not make it move again.
    const size_t frame = needed_ > pending ? needed_ + (at_least > 0 ? kLongestPiece : 0) : 2 * pending;
    Buffer next(std::max({read_size_, pending + std::max(at_least, expected), frame}));
    std::copy_n(buffer_.data() + start_, pending, next.data());
    buffer_ = std::move(next);
    start_ = 0;
    end_ = pending;
  }
  return buffer_.span().subspan(end_);
}

void FrameReader::Received(size_t size) {
  end_ += size;
  if (end_ == buffer_.size()) read_size_ = std::min(2 * read_size_, kLargestRead);
  if (start_ == end_) Release();
}

void FrameReader::Release() {
  buffer_ = Buffer();
  start_ = end_ = 0;
}

Result<std::optional<FrameHeader>> FrameReader::Peek() const {
  if (end_ - start_ < sizeof(FrameHeader)) return std::optional<FrameHeader>();
  const auto header = Load<FrameHeader>(buffer_.data() + start_);
  if (header.magic != FrameHeader::kMagic) {
    return Error(Code::kCorrupt,
                 "the peer does not speak this version of Sheaf's protocol, or only it uses TLS");
  }
  if (header.header_checksum != HeaderChecksum(header) || header.payload_bytes > kMaxPayloadBytes) {
    return Error(Code::kCorrupt, "damaged frame header");
  }
  return std::optional(header);
}

Result<std::optional<Frame>> FrameReader::Take(const FrameHeader& header) {
  needed_ = header.frame_bytes();
  read_size_ = std::max(read_size_, std::min(std::bit_ceil(needed_), kLargestRead));
  if (end_ - start_ < needed_) return std::optional<Frame>();

  Frame frame{.header = header, .payload = buffer_.Share(start_ + sizeof header, header.payload_bytes)};
  if (Checksum(frame.payload) != header.payload_checksum) return Error(Code::kCorrupt, "damaged frame");
  const auto packed = static_cast<uint16_t>(header.code);
  frame.health = static_cast<Health>((packed % (1U << kReasonShift)) >> kHealthShift);
  frame.reason = static_cast<Reason>(packed >> kReasonShift);
  frame.header.code = static_cast<Code>(static_cast<uint8_t>(packed));
  start_ += std::exchange(needed_, 0);
  if (start_ == end_) {
    // A frame keeps its whole block alive, so small frames should not come in large blocks for long.
    small_reads_ = end_ < read_size_ / 8 ? std::min(small_reads_ + 1, kSmallReadsToShrink) : 0;
    if (small_reads_ == kSmallReadsToShrink && read_size_ > kSmallestRead) read_size_ /= 2;
    Release();
  }
  return std::optional(std::move(frame));
}

}  // namespace sheaf
