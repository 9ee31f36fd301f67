#include "base/record_tree.h"

#include "base/hash.h"

namespace sheaf {
namespace {

constexpr size_t kMostDepth = 32;

class Splitter {
 public:
  Splitter(std::string_view whole, std::map<uint64_t, std::string>& records)
      : whole_(whole), records_(records) {}

  TreeRecord Hollow(const Piece& piece, std::span<const Piece> within) {
    TreeRecord record;
    size_t done = piece.offset;
    while (!within.empty()) {
      const Piece& inner = within.front();
      record.text += whole_.substr(done, inner.offset - done);
      record.holes.emplace_back(record.text.size(), Add(inner, TakeFirstPiece(within)));
      done = inner.end();
    }
    record.text += whole_.substr(done, piece.end() - done);
    return record;
  }

 private:
  uint64_t Add(const Piece& piece, std::span<const Piece> within) {
    const std::string encoded(AsText(Encode(Hollow(piece, within))));
    uint64_t name = Checksum(encoded);
    while (records_.try_emplace(name, encoded).first->second != encoded) ++name;
    return name;
  }

  std::string_view whole_;
  std::map<uint64_t, std::string>& records_;
};

// `budget` is in bytes, of the output and of the records that are read for it.
Status Expand(const RecordTree& tree, const TreeRecord& record, size_t depth, size_t& budget,
              std::string& out) {
  size_t done = 0;
  for (const auto& [at, name] : record.holes) {
    const auto found = tree.records.find(name);
    if (found == tree.records.end()) return Error(Code::kCorrupt, "record ", name, " is missing");
    if (at < done || at > record.text.size() || depth == kMostDepth || found->second.size() > budget)
      return Error(Code::kCorrupt, "the records are malformed");
    budget -= found->second.size();
    out.append(record.text, done, at - done);
    done = at;
    SHEAF_ASSIGN(const TreeRecord inner, Decode<TreeRecord>(AsBytes(found->second)));
    SHEAF_TRY(Expand(tree, inner, depth + 1, budget, out));
  }
  out.append(record.text, done);
  return {};
}

}  // namespace

RecordTree SplitIntoRecords(const Outlined& whole) {
  RecordTree tree{.checksum = whole.outline.checksum};
  tree.root = Splitter(AsText(whole.bytes), tree.records)
                  .Hollow({.size = static_cast<uint32_t>(whole.bytes.size())}, whole.outline.pieces);
  return tree;
}

Result<Bytes> JoinRecords(const RecordTree& tree) {
  std::string whole;
  size_t budget = kMostOutlinedBytes;
  SHEAF_TRY(Expand(tree, tree.root, 0, budget, whole));
  if (Checksum(whole) != tree.checksum) return Error(Code::kCorrupt, "the records fail their checksum");
  return Bytes::Copy(AsBytes(whole));
}

}  // namespace sheaf
