#include "base/patch.h"

#include <algorithm>
#include <map>

#include "base/hash.h"

namespace sheaf {

BytePatch MakePatch(const Outline& base, const Outlined& wanted) {
  std::map<uint64_t, const Piece*> known;
  for (const Piece& piece : base.pieces) known.emplace(piece.checksum, &piece);

  BytePatch patch{.base = base.checksum, .result = wanted.outline.checksum};
  const std::string_view text = AsText(wanted.bytes);
  size_t done = 0;
  for (std::span<const Piece> left = wanted.outline.pieces; !left.empty();) {
    const Piece& piece = left.front();
    const auto found = known.find(piece.checksum);
    if (found == known.end() || found->second->size != piece.size) {
      left = left.subspan(1);
      continue;
    }
    const uint32_t offset = found->second->offset;
    BytePatch::Step* last = patch.steps.empty() ? nullptr : &patch.steps.back();
    if (last != nullptr && done == piece.offset && last->offset + last->size == offset) {
      last->size += piece.size;
    } else {
      patch.steps.push_back({std::string(text.substr(done, piece.offset - done)), offset, piece.size});
    }
    done = piece.end();
    TakeFirstPiece(left);
  }
  patch.steps.push_back({.added = std::string(text.substr(done))});
  return patch;
}

BytePatch PatchInPlace(ByteSpan base, ByteSpan wanted) {
  constexpr size_t kLeastRunBytes = 16;  // what a step takes
  BytePatch patch{.base = Checksum(base), .result = Checksum(wanted)};
  const std::string_view text = AsText(wanted);
  size_t done = 0;
  for (size_t at = 0; at < std::min(base.size(), wanted.size()); ++at) {
    const size_t start = at;
    at = std::ranges::mismatch(wanted.subspan(at), base.subspan(at)).in1 - wanted.begin();
    if (at - start <= kLeastRunBytes) continue;
    patch.steps.push_back({std::string(text.substr(done, start - done)), static_cast<uint32_t>(start),
                           static_cast<uint32_t>(at - start)});
    done = at;
  }
  patch.steps.push_back({.added = std::string(text.substr(done))});
  return patch;
}

Result<Bytes> ApplyPatch(ByteSpan base, const BytePatch& patch) {
  if (Checksum(base) != patch.base) return Error(Code::kConflict, "the patch is for another base");
  size_t size = 0;
  for (const BytePatch::Step& step : patch.steps) {
    size += step.added.size() + step.size;
    if (size_t{step.offset} + step.size > base.size() || size > kMostOutlinedBytes)
      return Error(Code::kCorrupt, "the patch is malformed");
  }
  Buffer result(size);
  std::byte* to = result.data();
  for (const BytePatch::Step& step : patch.steps) {
    to = std::ranges::copy(AsBytes(step.added), to).out;
    to = std::ranges::copy(base.subspan(step.offset, step.size), to).out;
  }
  if (Checksum(result.span()) != patch.result) return Error(Code::kCorrupt, "the patch fails its checksum");
  return std::move(result).Freeze();
}

}  // namespace sheaf
