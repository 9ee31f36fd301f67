#include "store/segment.h"

#include <array>

#include "base/cpu_pace.h"
#include "base/hash.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr std::string_view kNamePrefix = "segment-";

struct SegmentHeader {
  std::array<char, 8> magic = {'S', 'H', 'E', 'A', 'F', 'S', 'E', 'G'};
  uint64_t format = 1;

  bool operator==(const SegmentHeader&) const = default;
};
static_assert(sizeof(SegmentHeader) == 16);

// The two arrays of IDs arrive apart, so one's checksum seeds the other's.
uint64_t IdsChecksum(ByteSpan upserted, ByteSpan deleted) { return Checksum(deleted, Checksum(upserted)); }

Status Damaged(uint64_t number, std::string_view what) {
  return Error(Code::kCorrupt, SegmentFileName(number), " ", what);
}

}  // namespace

uint64_t SegmentRef::record_bytes() const { return index_offset - sizeof(SegmentHeader); }

uint64_t SegmentPart::bytes() const {
  uint64_t total = 0;
  for (const Chunk& chunk : chunks) total += chunk.bytes(row_bytes);
  return total;
}

uint64_t SegmentPart::ids() const {
  uint64_t total = 0;
  for (const Chunk& chunk : chunks) total += chunk.ids();
  return total;
}

std::string SegmentFileName(uint64_t number) { return Cat(kNamePrefix, number); }

std::optional<uint64_t> ParseSegmentFileName(std::string_view name) {
  if (!name.starts_with(kNamePrefix)) return std::nullopt;
  return ParseNumber<uint64_t>(name.substr(kNamePrefix.size()));
}

Result<SegmentWriter> SegmentWriter::Create(Env& env, uint64_t number, bool read_soon) {
  SHEAF_ASSIGN(auto file, env.Create(SegmentFileName(number)));
  if (!read_soon) file->BypassCache();
  SegmentWriter writer(std::move(file), number);
  const SegmentHeader header;
  SHEAF_TRY(writer.Write(std::array<ByteSpan, 1>{std::as_bytes(std::span(&header, 1))}));
  return writer;
}

Status SegmentWriter::Write(std::span<const ByteSpan> pieces) {
  PaceBackgroundWork();
  SHEAF_TRY(file_->Append(pieces));
  for (const ByteSpan piece : pieces) bytes_ += piece.size();
  return {};
}

Result<std::vector<Chunk>> SegmentWriter::Append(std::span<const RecordBatch> batches) {
  std::vector<Chunk> chunks;
  std::vector<ByteSpan> pieces;
  uint64_t offset = bytes_;
  for (const RecordBatch& batch : batches) {
    chunks.push_back({.offset = offset,
                      .upserts = static_cast<uint32_t>(batch.upserts()),
                      .deletes = static_cast<uint32_t>(batch.deletes()),
                      .ids_checksum = IdsChecksum(batch.ids, batch.deleted),
                      .rows_checksum = Checksum(batch.rows)});
    offset += chunks.back().bytes(batch.row_bytes);
    pieces.insert(pieces.end(), {batch.ids, batch.deleted, batch.rows});
  }
  SHEAF_TRY(Write(pieces));
  return chunks;
}

Result<SegmentRef> SegmentWriter::FinishEncoded(ByteSpan index) {
  const SegmentRef ref{number_, bytes_, bytes_ + index.size(), Checksum(index)};
  SHEAF_TRY(Write(std::array{index}));
  SHEAF_TRY(file_->Flush());
  return ref;
}

Result<SegmentReader> SegmentReader::OpenFile(Env& env, const SegmentRef& ref) {
  auto file = env.Open(SegmentFileName(ref.number));
  if (file.status().code() == Code::kNotFound) return Damaged(ref.number, "is gone");
  SHEAF_TRY(file);
  return SegmentReader(*std::move(file), ref.number);
}

Result<Buffer> SegmentReader::ReadEncodedIndex(Env& env, const SegmentRef& ref) {
  SHEAF_ASSIGN(SegmentReader reader, OpenFile(env, ref));
  return reader.ReadEncodedIndex(ref);
}

Result<SegmentReader> SegmentReader::Open(Env& env, const SegmentRef& ref) {
  SHEAF_ASSIGN(SegmentReader reader, OpenFile(env, ref));
  SHEAF_TRY(reader.ReadIndex(ref));
  return reader;
}

Result<SegmentReader> SegmentReader::Open(FilePool& files, const SegmentRef& ref) {
  SegmentReader reader(files.Add(SegmentFileName(ref.number)), ref.number);
  SHEAF_TRY(reader.ReadIndex(ref));
  return reader;
}

Result<RecordBatch> SegmentReader::ReadUnfinished(Env& env, uint64_t number, const Chunk& chunk,
                                                  uint32_t row_bytes) {
  SHEAF_ASSIGN(SegmentReader reader, OpenFile(env, {.number = number}));
  std::vector<uint64_t> ids(chunk.ids());
  SHEAF_TRY(reader.ReadIds(chunk, ids.data()));
  SHEAF_ASSIGN(const std::byte* rows, reader.ReadRows(chunk, row_bytes));
  const std::span<const uint64_t> all(ids);
  return RecordBatch{.row_bytes = row_bytes,
                     .ids = Bytes::Copy(std::as_bytes(all.first(chunk.upserts))),
                     .rows = Bytes::Copy(ByteSpan(rows, size_t{chunk.upserts} * row_bytes)),
                     .deleted = Bytes::Copy(std::as_bytes(all.last(chunk.deletes)))};
}

Result<Buffer> SegmentReader::ReadEncodedIndex(const SegmentRef& ref) {
  SHEAF_ASSIGN(const uint64_t size, file_->Size());
  if (size != ref.file_bytes || ref.index_offset > size) {
    return Damaged(number_, Cat("has ", size, " bytes instead of ", ref.file_bytes));
  }
  SegmentHeader header;
  SHEAF_TRY(file_->Read(0, sizeof header, &header));
  // A release that writes another format also raises that of the list of copies, which is read first.
  if (header != SegmentHeader()) return Damaged(number_, "has a damaged header");

  Buffer encoded(size - ref.index_offset);
  SHEAF_TRY(ReadChecked(ref.index_offset, encoded.size(), ref.index_checksum, encoded.data()));
  return encoded;
}

Status SegmentReader::ReadIndex(const SegmentRef& ref) {
  SHEAF_ASSIGN(Buffer encoded, ReadEncodedIndex(ref));
  SHEAF_ASSIGN(index_, Decode<SegmentIndex>(std::move(encoded).Freeze()));
  uint64_t total_bytes = 0;
  for (const auto& [name, part] : index_.parts) {
    if (part.row_bytes > kMaxRowBytes) return Damaged(number_, "has an impossible row size");
    for (const Chunk& chunk : part.chunks) {
      const uint64_t bytes = chunk.bytes(part.row_bytes);
      total_bytes += bytes;
      if (total_bytes > ref.index_offset || chunk.offset > ref.index_offset - bytes ||
          chunk.writer >= index_.writers.size()) {
        return Damaged(number_, "has an impossible chunk");
      }
    }
  }
  return {};
}

Status SegmentReader::VerifyAt(uint64_t offset, ByteSpan bytes, uint64_t checksum) const {
  return Checksum(bytes) == checksum ? Status()
                                     : Damaged(number_, Cat("fails its checksum at byte ", offset));
}

Status SegmentReader::VerifyIds(const Chunk& chunk, const std::byte* ids) const {
  const ByteSpan all(ids, chunk.ids() * sizeof(uint64_t));
  const size_t upserted = chunk.upserts * sizeof(uint64_t);
  if (IdsChecksum(all.first(upserted), all.subspan(upserted)) == chunk.ids_checksum) return {};
  return Damaged(number_, Cat("fails its checksum at byte ", chunk.offset));
}

Status SegmentReader::Verify(const Chunk& chunk, uint32_t row_bytes, const std::byte* content) const {
  SHEAF_TRY(VerifyIds(chunk, content));
  const size_t id_bytes = chunk.ids() * sizeof(uint64_t);
  return VerifyAt(chunk.offset + id_bytes, {content + id_bytes, size_t{chunk.upserts} * row_bytes},
                  chunk.rows_checksum);
}

Status SegmentReader::ReadChecked(uint64_t offset, size_t size, uint64_t checksum, void* out) const {
  SHEAF_TRY(file_->Read(offset, size, out));
  return VerifyAt(offset, {static_cast<const std::byte*>(out), size}, checksum);
}

Status SegmentReader::ReadIds(const Chunk& chunk, uint64_t* ids) const {
  PaceBackgroundWork();
  SHEAF_TRY(file_->Read(chunk.offset, chunk.ids() * sizeof(uint64_t), ids));
  return VerifyIds(chunk, reinterpret_cast<const std::byte*>(ids));
}

Result<const std::byte*> SegmentReader::ReadRows(const Chunk& chunk, uint32_t row_bytes,
                                                 std::vector<std::byte>& room) const {
  const size_t size = size_t{chunk.upserts} * row_bytes;
  if (room.size() < size) room.resize(size);
  SHEAF_TRY(
      ReadChecked(chunk.offset + chunk.ids() * sizeof(uint64_t), size, chunk.rows_checksum, room.data()));
  return static_cast<const std::byte*>(room.data());
}

}  // namespace sheaf
