// Finds the parts that two encodings of a large value have in common, so that only the rest need be stored
// (record_tree.h) or sent (patch.h).
//
// An outline marks each long list of an encoding, and cuts it between elements into pages of about 1 KiB.
// The cuts depend on the elements and not on their positions, so an edit changes only the pages that it
// touches. It follows SHEAF_FIELDS, so a new field needs nothing here.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/codec.h"

namespace sheaf {

// Patches and records that would give more than this are refused.
inline constexpr size_t kMostOutlinedBytes = size_t{256} << 20;

// A range of an encoding.
struct Piece {
  uint64_t checksum = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  SHEAF_FIELDS(checksum, offset, size)

  size_t end() const { return size_t{offset} + size; }
};

struct Outline {
  uint64_t checksum = 0;      // of the whole encoding
  std::vector<Piece> pieces;  // by offset, each before those that lie within it
  SHEAF_FIELDS(checksum, pieces)

  // The same, with only the `count` largest different pieces.
  Outline Coarse(size_t count) const;
};

struct Outlined {
  Bytes bytes;
  Outline outline;
};

namespace codec {

// Walks a value beside its encoding.
class Outliner {
 public:
  explicit Outliner(Bytes bytes) : bytes_(std::move(bytes)) {}

  template <class T>
  void Pass(const T& value) {
    if constexpr (Plain<T> || std::is_same_v<T, bool>) {
      at_ += sizeof value;
    } else if constexpr (Record<T>) {
      at_ += sizeof(uint32_t);
      std::apply([&](const auto&... field) { (Pass(field), ...); }, value.fields());
    } else if constexpr (std::is_same_v<T, TableShape>) {
      Pass(std::pair(value.dim, value.type));
    } else if constexpr (std::is_same_v<T, Status>) {
      Pass(std::pair(value.code(), value.message()));
    } else if constexpr (Pair<T>) {
      Pass(value.first);
      Pass(value.second);
    } else if constexpr (Optional<T>) {
      Pass(value.has_value());
      if (value) Pass(*value);
    } else if constexpr (PlainSequence<T> || std::is_same_v<T, Bytes>) {
      PassArray(value.size() * sizeof *value.data());
    } else {
      const size_t list = at_;
      size_t page = at_ += sizeof(uint32_t);
      for (const auto& element : value) {
        const size_t start = at_;
        Pass(element);
        if (EndsPage(page, start)) Mark(std::exchange(page, at_));
      }
      if (page > list + sizeof(uint32_t)) Mark(page);
      Mark(list);
    }
  }

  Outlined Finish() &&;

 private:
  void PassArray(size_t bytes);
  // Whether the element that has just been passed is the last of its page.
  bool EndsPage(size_t page, size_t element) const;
  // Makes a piece of all that has been passed since `start`, unless that is short.
  void Mark(size_t start);

  Bytes bytes_;
  size_t at_ = 0;
  std::vector<Piece> pieces_;
};

}  // namespace codec

// Encode(value), with its outline.
template <class T>
Outlined EncodeOutlined(const T& value) {
  codec::Outliner outliner(Encode(value));
  outliner.Pass(value);
  return std::move(outliner).Finish();
}

// Takes the first piece off `pieces`, which are in an outline's order, and returns those within it, which it
// takes off too.
std::span<const Piece> TakeFirstPiece(std::span<const Piece>& pieces);

}  // namespace sheaf
