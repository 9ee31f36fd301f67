// A segment: the immutable file that holds the records of one draft or one compaction.
//
//   header | chunk | chunk | ... | index          chunk: upserted IDs | deleted IDs | rows
//
// The list of copies holds the index's place and checksum, and the index holds each chunk's, so a file that
// is damaged, or is not the one that was written, is noticed. README.md has the
// details.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "model/records.h"
#include "store/env.h"
#include "store/file_pool.h"

namespace sheaf {

// Names a finished segment.
struct SegmentRef {
  uint64_t number = 0;
  uint64_t index_offset = 0;
  uint64_t file_bytes = 0;
  uint64_t index_checksum = 0;
  SHEAF_FIELDS(number, index_offset, file_bytes, index_checksum)

  // Those between the header and the index.
  uint64_t record_bytes() const;
  uint64_t index_bytes() const { return file_bytes - index_offset; }

  auto operator<=>(const SegmentRef&) const = default;
};

struct Chunk {
  uint64_t offset = 0;
  uint32_t upserts = 0;
  uint32_t deletes = 0;
  uint32_t writer = 0;  // A position in SegmentIndex::writers.
  uint64_t ids_checksum = 0;
  uint64_t rows_checksum = 0;
  SHEAF_FIELDS(offset, upserts, deletes, writer, ids_checksum, rows_checksum)

  size_t ids() const { return size_t{upserts} + deletes; }
  uint64_t bytes(uint32_t row_bytes) const {
    return ids() * sizeof(uint64_t) + uint64_t{upserts} * row_bytes;
  }
};

// A segment's records for one table.
struct SegmentPart {
  uint32_t row_bytes = 0;
  std::vector<Chunk> chunks;
  SHEAF_FIELDS(row_bytes, chunks)

  uint64_t bytes() const;
  uint64_t ids() const;
};

struct SegmentIndex {
  std::vector<std::string> writers;
  std::map<std::string, SegmentPart> parts;  // A draft's parts are named after their tables.
  SHEAF_FIELDS(writers, parts)
};

std::string SegmentFileName(uint64_t number);
std::optional<uint64_t> ParseSegmentFileName(std::string_view name);

// After any failure the segment is useless: destroy the writer and remove the file.
class SegmentWriter {
 public:
  // Without `read_soon`, it does not pass through the page cache.
  static Result<SegmentWriter> Create(Env& env, uint64_t number, bool read_soon);

  // Writes valid batches, and returns a chunk for each, for the index.
  Result<std::vector<Chunk>> Append(std::span<const RecordBatch> batches);

  // Lets SegmentReader::ReadUnfinished see what has been appended.
  Status Flush() { return file_->Flush(); }

  // Ends the file. Chunks that `index` leaves out are never read. The file can be read from now on.
  Result<SegmentRef> Finish(const SegmentIndex& index) { return FinishEncoded(Encode(index)); }
  // The same with any bytes for an index. Only SegmentReader::ReadEncodedIndex and Check take such a file.
  Result<SegmentRef> FinishEncoded(ByteSpan index);

  // Makes the content durable, though not the name.
  Status Sync() { return file_->Sync(); }

  uint64_t number() const { return number_; }
  uint64_t bytes() const { return bytes_; }

 private:
  SegmentWriter(std::unique_ptr<WritableFile> file, uint64_t number)
      : file_(std::move(file)), number_(number) {}

  Status Write(std::span<const ByteSpan> pieces);

  std::unique_ptr<WritableFile> file_;
  uint64_t number_;
  uint64_t bytes_ = 0;
};

// Safe on any file. Damage of every kind, a missing file included, is kCorrupt. Its const methods are
// thread-safe.
class SegmentReader {
 public:
  static Result<SegmentReader> Open(Env& env, const SegmentRef& ref);
  // For one of many. The pool must outlive it.
  static Result<SegmentReader> Open(FilePool& files, const SegmentRef& ref);

  // Fails where Open would, for a segment that has been opened before. It is much cheaper.
  static Status Check(Env& env, const SegmentRef& ref) { return ReadEncodedIndex(env, ref).status(); }
  static Result<Buffer> ReadEncodedIndex(Env& env, const SegmentRef& ref);

  // One chunk of a segment that may have no index yet, as a batch without its table's name.
  static Result<RecordBatch> ReadUnfinished(Env& env, uint64_t number, const Chunk& chunk,
                                            uint32_t row_bytes);

  // Every chunk lies inside the file and names a writer.
  const SegmentIndex& index() const { return index_; }

  // Reads the chunk's upserted IDs and then its deleted ones into `ids`, which has room for chunk.ids().
  Status ReadIds(const Chunk& chunk, uint64_t* ids) const;

  // The rows are in `room`, or else valid until the next call.
  Result<const std::byte*> ReadRows(const Chunk& chunk, uint32_t row_bytes,
                                    std::vector<std::byte>& room) const;
  Result<const std::byte*> ReadRows(const Chunk& chunk, uint32_t row_bytes) {
    return ReadRows(chunk, row_bytes, rows_);
  }

  // Checks a whole chunk that the caller has read from file().
  Status Verify(const Chunk& chunk, uint32_t row_bytes, const std::byte* content) const;

  void ReleaseRows() { rows_ = decltype(rows_)(); }

  ReadableFile& file() { return *file_; }

 private:
  SegmentReader(std::unique_ptr<ReadableFile> file, uint64_t number)
      : file_(std::move(file)), number_(number) {}

  static Result<SegmentReader> OpenFile(Env& env, const SegmentRef& ref);
  Result<Buffer> ReadEncodedIndex(const SegmentRef& ref);
  Status ReadIndex(const SegmentRef& ref);
  Status ReadChecked(uint64_t offset, size_t size, uint64_t checksum, void* out) const;
  Status VerifyIds(const Chunk& chunk, const std::byte* ids) const;
  Status VerifyAt(uint64_t offset, ByteSpan bytes, uint64_t checksum) const;

  std::unique_ptr<ReadableFile> file_;
  uint64_t number_;
  SegmentIndex index_;
  std::vector<std::byte> rows_;
};

// Whether a segment that fails to be read in this way is of no more use. It goes only once another has taken
// its place, so a failure that would have passed costs nothing but the work.
inline bool NeedsRewriting(const Status& failure) {
  return failure.code() == Code::kCorrupt || failure.code() == Code::kIoError;
}

}  // namespace sheaf
