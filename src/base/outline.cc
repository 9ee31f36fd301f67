#include "base/outline.h"

#include <algorithm>
#include <tuple>

#include "base/hash.h"

namespace sheaf {
namespace {

constexpr size_t kLeastPieceBytes = 256;
constexpr size_t kUsualPageBytes = 1024;
constexpr size_t kLargestPageBytes = 8192;  // unless one element is larger

void PutInOrder(std::vector<Piece>& pieces) {
  std::ranges::sort(pieces, [](const Piece& a, const Piece& b) {
    return std::pair(a.offset, b.size) < std::pair(b.offset, a.size);
  });
}

}  // namespace

Outline Outline::Coarse(size_t count) const {
  std::vector<Piece> largest = pieces;
  std::ranges::sort(largest, std::greater(),
                    [](const Piece& piece) { return std::tuple(piece.size, piece.checksum, piece.offset); });
  largest.erase(std::ranges::unique(largest, {}, &Piece::checksum).begin(), largest.end());
  largest.resize(std::min(count, largest.size()));
  PutInOrder(largest);
  return {checksum, std::move(largest)};
}

std::span<const Piece> TakeFirstPiece(std::span<const Piece>& pieces) {
  const std::span<const Piece> rest = pieces.subspan(1);
  const auto after = std::ranges::lower_bound(rest, pieces.front().end(), {}, &Piece::offset);
  pieces = {after, rest.end()};
  return {rest.begin(), after};
}

namespace codec {

void Outliner::PassArray(size_t bytes) {
  const size_t list = at_;
  at_ += sizeof(uint32_t);
  for (; bytes > kLargestPageBytes; bytes -= kLargestPageBytes)
    Mark(std::exchange(at_, at_ + kLargestPageBytes));
  at_ += bytes;
  Mark(list);
}

bool Outliner::EndsPage(size_t page, size_t element) const {
  SHEAF_CHECK(at_ <= bytes_.size());
  if (at_ - page < kLeastPieceBytes) return false;
  const ByteSpan encoded = bytes_.span().subspan(element, at_ - element);
  return encoded.size() >= kUsualPageBytes || at_ - page >= kLargestPageBytes ||
         Checksum(encoded) % kUsualPageBytes < encoded.size();
}

void Outliner::Mark(size_t start) {
  const size_t size = at_ - start;
  if (size < kLeastPieceBytes) return;
  SHEAF_CHECK(at_ <= bytes_.size());
  const Piece piece{Checksum(bytes_.span().subspan(start, size)), static_cast<uint32_t>(start),
                    static_cast<uint32_t>(size)};
  // A page may be just one list.
  if (pieces_.empty() || pieces_.back().offset != piece.offset || pieces_.back().size != piece.size)
    pieces_.push_back(piece);
}

Outlined Outliner::Finish() && {
  SHEAF_CHECK(at_ == bytes_.size());
  PutInOrder(pieces_);
  const uint64_t checksum = Checksum(bytes_.span());
  return {std::move(bytes_), {checksum, std::move(pieces_)}};
}

}  // namespace codec
}  // namespace sheaf
