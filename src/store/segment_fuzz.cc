// Opens a store on a folder that the input has damaged. The input is XORed onto a valid folder's list of
// copies, segment index and records, in that order. Checksums are then made right, to reach the code behind
// them.
#include <algorithm>
#include <array>

#include "base/hash.h"
#include "base/status.h"
#include "store/copy_list.h"
#include "store/difference.h"
#include "store/list_file.h"
#include "store/memory_env.h"
#include "store/store.h"
#include "store/table_builder.h"

namespace sheaf {
namespace {

ByteSpan Take(ByteSpan& input, size_t size) {
  const ByteSpan taken = input.first(std::min(size, input.size()));
  input = input.subspan(taken.size());
  return taken;
}

Bytes WithRightChecksums(ByteSpan encoded_index, ByteSpan body) {
  Result<SegmentIndex> index = Decode<SegmentIndex>(encoded_index);
  if (!index.ok()) return Bytes::Copy(encoded_index);
  for (auto& [name, part] : index->parts) {
    for (Chunk& chunk : part.chunks) {
      ByteSpan rest = body;
      Take(rest, chunk.offset);
      const uint64_t upserted = Checksum(Take(rest, chunk.upserts * sizeof(uint64_t)));
      chunk.ids_checksum = Checksum(Take(rest, chunk.deletes * sizeof(uint64_t)), upserted);
      chunk.rows_checksum = Checksum(Take(rest, size_t{chunk.upserts} * part.row_bytes));
    }
  }
  return Encode(*index);
}

// Any part that loads must give the same rows through a scan as its digest promises.
void BuildEveryPart(Env& env, const SegmentRef& ref) {
  const Result<SegmentReader> reader = SegmentReader::Open(env, ref);
  if (!reader.ok()) return;
  const auto heap = std::make_shared<PageHeap>(0);
  SegmentShelf shelf(env, /*cold=*/true);
  TableBuilder builder(shelf, *heap);
  Snapshot::Handle last;
  for (const auto& [name, part] : reader->index().parts) {
    const Snapshot* base = last != nullptr && last->row_bytes() == part.row_bytes ? last.get() : nullptr;
    const Result<Snapshot::Handle> built = builder.Build(part.row_bytes, base, std::array{Layer{ref, name}});
    if (!built.ok()) continue;
    last = *built;
    Digest digest;
    const std::vector<uint64_t> ids = *DifferingIds(*last, nullptr);
    for (const uint64_t id : ids) digest.Add(id, last->Find(id), part.row_bytes);
    SHEAF_CHECK(digest == last->digest());
  }
}

void OpenStore(Env& env, ByteSpan encoded_list, const SegmentRef& ref) {
  Result<ListHead> list = Decode<ListHead>(encoded_list);
  if (!list.ok()) return;
  for (ListEdit& edit : list->edits) {
    for (SegmentRef& segment : edit.segments) {
      if (segment.number == ref.number) segment = ref;
    }
  }
  SHEAF_CHECK(StageCheckedFile(env, kCopyListFileName, AsText(Encode(*list)), ListHead::kFormat).ok());
  SHEAF_CHECK(CommitCheckedFile(env, kCopyListFileName).ok());
  const auto store = ShardStore::Open(env, {}, nullptr);
  SHEAF_CHECK(store.ok());
  for (const CopyKey& key : (*store)->List()) {
    const CopyHandle copy = (*store)->Find(key);
    for (size_t i = 0; i < copy->tables().size(); ++i) {
      SHEAF_CHECK(copy->snapshots()[i]->row_bytes() == copy->tables()[i].row_bytes);
      SHEAF_CHECK(copy->snapshots()[i]->digest() == copy->tables()[i].digest);
    }
  }
  SHEAF_CHECK((*store)->Maintain().ok());
  SHEAF_CHECK((*store)->Scrub(uint64_t{1} << 20).damage.lost.empty());
}

struct Folder {
  std::string list;
  std::string index;
  std::string body;
};

// Two copies that share one segment. The second patches the table of the first.
Folder MakeValidFolder() {
  const auto ids = [](const std::vector<uint64_t>& values) {
    return Bytes::Copy(std::as_bytes(std::span(values)));
  };
  const std::vector<RecordBatch> batches = {{"t", 2, ids({1, 2, 3, 1}), Bytes::Copy(AsBytes("aabbccaa")), {}},
                                            {"t", 2, ids({2, 4}), Bytes::Copy(AsBytes("ddee")), ids({3})}};
  MemoryEnv env;
  SegmentWriter writer = *SegmentWriter::Create(env, 1, /*read_soon=*/true);
  const std::vector<Chunk> chunks = *writer.Append(batches);
  const SegmentIndex index{{"w"}, {{"a", {2, {chunks[0]}}}, {"b", {2, {chunks[1]}}}}};
  std::string body(writer.bytes(), '\0');
  SHEAF_CHECK((*env.Open(SegmentFileName(1)))->Read(0, body.size(), body.data()).ok());
  const SegmentRef ref = *writer.Finish(index);

  const auto heap = std::make_shared<PageHeap>(0);
  Records records;
  Chain chain;
  for (const auto& [name, part] : index.parts) {
    chain.push_back({ref, name, part.bytes()});
    SegmentShelf shelf(env, /*cold=*/true);
    const Digest digest = (*TableBuilder(shelf, *heap).Build(2, nullptr, chain.From(0)))->digest();
    const CopyKey key{{1, chain.size()}, 0};
    records[key] = Freeze({key, chain.size(), {{"t", 2, digest}}, {chain}});
  }
  const ListHead list{.edits = EditsBetween({}, records)};
  return {std::string(AsText(Encode(list))), std::string(AsText(Encode(index))), body};
}

void Fuzz(ByteSpan input) {
  static const Folder kValid = MakeValidFolder();
  Folder folder = kValid;
  // The first two bytes say where the damage starts, so that short inputs reach everywhere.
  size_t skip = input.size() >= 2 ? Load<uint16_t>(Take(input, 2).data()) : 0;
  skip %= folder.list.size() + folder.index.size() + folder.body.size();
  for (std::string* piece : {&folder.list, &folder.index, &folder.body}) {
    size_t at = std::min(skip, piece->size());
    skip -= at;
    for (const std::byte flips : Take(input, piece->size() - at)) (*piece)[at++] ^= static_cast<char>(flips);
  }

  const ByteSpan body = AsBytes(folder.body);
  const Bytes index = WithRightChecksums(AsBytes(folder.index), body);
  const SegmentRef ref{1, body.size(), body.size() + index.size(), Checksum(index)};
  MemoryEnv env;
  SHEAF_CHECK((*env.Create(SegmentFileName(1)))->Append(std::array<ByteSpan, 2>{body, index}).ok());
  BuildEveryPart(env, ref);
  OpenStore(env, AsBytes(folder.list), ref);
}

}  // namespace
}  // namespace sheaf

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  sheaf::Fuzz(std::as_bytes(std::span(data, size)));
  return 0;
}
