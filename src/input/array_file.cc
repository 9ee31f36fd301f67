#include "input/array_file.h"

#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/bytes.h"
#include "input/npy.h"
#include "input/npz.h"
#include "input/safetensors.h"

namespace sheaf {
namespace {

Status CannotRead(const std::filesystem::path& path) { return ErrnoError(Cat("cannot read ", path)); }

Status ReadExactly(const Fd& file, const std::filesystem::path& path, uint64_t offset,
                   std::span<std::byte> out) {
  while (!out.empty()) {
    const ssize_t got = pread(file.get(), out.data(), out.size(), static_cast<off_t>(offset));
    if (got < 0 && errno == EINTR) continue;
    if (got < 0) return CannotRead(path);
    if (got == 0) return ChangedWhileRead(path);
    offset += static_cast<uint64_t>(got);
    out = out.subspan(static_cast<size_t>(got));
  }
  return {};
}

Result<std::string> ReadText(const OpenedFile& opened, const std::filesystem::path& path, uint64_t offset,
                             size_t bytes) {
  std::string text(bytes, '\0');
  SHEAF_TRY(ReadExactly(opened.file, path, offset, std::as_writable_bytes(std::span(text))));
  return text;
}

Result<std::string> ReadStart(const OpenedFile& opened, const std::filesystem::path& path,
                              size_t most_bytes) {
  return ReadText(opened, path, 0, std::min<uint64_t>(most_bytes, opened.stamp.bytes));
}

Result<SafetensorsHeader> ReadHeader(const OpenedFile& opened, const std::filesystem::path& path) {
  if (path.extension() == ".npz") {
    const auto read = [&](uint64_t offset, size_t bytes) { return ReadText(opened, path, offset, bytes); };
    SHEAF_ASSIGN(auto arrays, ParseNpz(opened.stamp.bytes, read));
    return SafetensorsHeader{.tensors = std::move(arrays)};
  }
  SHEAF_ASSIGN(const std::string length, ReadStart(opened, path, kSafetensorsLengthBytes));
  SHEAF_ASSIGN(const size_t header_bytes, SafetensorsHeaderBytes(length, opened.stamp.bytes));
  SHEAF_ASSIGN(const std::string start, ReadStart(opened, path, header_bytes));
  return ParseSafetensorsHeader(start, opened.stamp.bytes);
}

// Calls `visit` with a value of the unsigned type that is `bytes` wide.
template <typename Visit>
void WithWord(uint32_t bytes, Visit visit) {
  switch (bytes) {
    case 1:
      return visit(uint8_t{});
    case 2:
      return visit(uint16_t{});
    case 4:
      return visit(uint32_t{});
    default:
      SHEAF_CHECK(bytes == 8);
      return visit(uint64_t{});
  }
}

void ReverseEachWord(uint32_t bytes, std::span<std::byte> data) {
  WithWord(bytes, [data]<typename Word>(Word word) {
    for (size_t at = 0; at < data.size(); at += sizeof word) {
      std::memcpy(&word, &data[at], sizeof word);
      word = static_cast<Word>(__builtin_bswap64(word) >> (64 - 8 * sizeof word));
      std::memcpy(&data[at], &word, sizeof word);
    }
  });
}

}  // namespace

std::string ArrayFile::Name() const {
  return tensor.empty() ? path.string() : Cat(path, " (tensor '", tensor, "')");
}

Result<ArrayFile> DescribeNpy(const std::filesystem::path& path) {
  SHEAF_ASSIGN(const OpenedFile opened, OpenInputFile(path));
  SHEAF_ASSIGN(const std::string start, ReadStart(opened, path, kMaxNpyHeaderBytes));
  Result<ArrayLayout> layout = ParseNpyHeader(start, opened.stamp.bytes);
  if (!layout.ok()) return layout.status().Within(path.string());
  return ArrayFile{.path = path, .layout = std::move(*layout), .stamp = opened.stamp};
}

Result<TensorFile> DescribeTensors(const std::filesystem::path& path) {
  SHEAF_ASSIGN(const OpenedFile opened, OpenInputFile(path));
  auto header = ReadHeader(opened, path);
  if (!header.ok()) return header.status().Within(path.string());

  TensorFile file{.notes = std::move(header->notes)};
  for (auto& [name, layout] : header->tensors) {
    file.arrays.push_back({.path = path, .tensor = name, .layout = std::move(layout), .stamp = opened.stamp});
  }
  return file;
}

Result<ArrayFile> DescribeRaw(const std::filesystem::path& path, Scalar scalar, uint64_t columns) {
  SHEAF_ASSIGN(const OpenedFile opened, OpenInputFile(path));
  const uint64_t row_bytes = std::max<uint64_t>(columns, 1) * scalar.bytes;
  if (opened.stamp.bytes % row_bytes != 0) {
    return Error(Code::kInvalidArgument, path, " is truncated or of another shape: its ", opened.stamp.bytes,
                 " bytes are not a multiple of ", row_bytes);
  }
  ArrayLayout layout{.scalar = scalar, .shape = {opened.stamp.bytes / row_bytes}};
  if (columns > 0) layout.shape.push_back(columns);
  return ArrayFile{.path = path, .layout = std::move(layout), .stamp = opened.stamp};
}

Result<ArrayReader> ArrayReader::Open(const ArrayFile& array) {
  SHEAF_ASSIGN(OpenedFile opened, OpenInputFile(array.path));
  if (opened.stamp != array.stamp) return ChangedWhileRead(array.path);
  ArrayReader reader(array, std::move(opened.file));
  if (array.layout.crc) SHEAF_TRY(reader.SumUpTo(array.layout.offset));
  return reader;
}

Status ArrayReader::ReadRows(std::span<std::byte> out) {
  const ArrayLayout& layout = array_->layout;
  const uint64_t row_bytes = layout.columns() * layout.scalar.bytes;
  const uint64_t rows = out.size() / row_bytes;
  SHEAF_CHECK(rows * row_bytes == out.size() && next_row_ + rows <= layout.rows());

  const bool transposed = layout.column_major && layout.columns() > 1;
  SHEAF_TRY(transposed ? ReadTransposed(rows, out) : ReadAt(next_row_ * layout.columns(), out));
  if (layout.scalar.big_endian) ReverseEachWord(layout.scalar.bytes, out);
  next_row_ += rows;
  return next_row_ == layout.rows() ? CheckWhole() : Status();
}

Status ArrayReader::ReadIds(std::span<uint64_t> ids) {
  const Scalar& scalar = array_->layout.scalar;
  if (scalar.bytes == sizeof(uint64_t)) return ReadRows(std::as_writable_bytes(ids));
  scratch_.resize(ids.size() * scalar.bytes);
  SHEAF_TRY(ReadRows(scratch_));
  WithWord(scalar.bytes, [&]<typename Word>(Word word) {
    for (size_t i = 0; i < ids.size(); ++i) {
      std::memcpy(&word, &scratch_[i * sizeof word], sizeof word);
      const auto extended = static_cast<uint64_t>(static_cast<std::make_signed_t<Word>>(word));
      ids[i] = scalar.kind == ScalarKind::kSigned ? extended : word;
    }
  });
  return {};
}

Status ArrayReader::ReadAt(uint64_t element, std::span<std::byte> out) {
  const ArrayLayout& layout = array_->layout;
  const uint64_t offset = layout.offset + element * layout.scalar.bytes;
  SHEAF_TRY(ReadExactly(file_, array_->path, offset, out));
  if (layout.crc && offset == summed_to_) Sum(out);
  return {};
}

Status ArrayReader::ReadTransposed(uint64_t rows, std::span<std::byte> out) {
  const ArrayLayout& layout = array_->layout;
  const uint64_t columns = layout.columns();
  const uint64_t column_bytes = rows * layout.scalar.bytes;
  // Columns whose distance is a power of two would all fall into the same few sets of the CPU's cache.
  const uint64_t stride = column_bytes | kCacheLineBytes;
  scratch_.resize(stride * columns);
  for (uint64_t column = 0; column < columns; ++column) {
    SHEAF_TRY(ReadAt(column * layout.rows() + next_row_,
                     std::span(scratch_).subspan(column * stride, column_bytes)));
  }
  WithWord(layout.scalar.bytes, [&]<typename Word>(Word) {
    std::byte* to = out.data();
    for (uint64_t row = 0; row < rows; ++row) {
      const std::byte* from = scratch_.data() + row * sizeof(Word);
      for (uint64_t column = 0; column < columns; ++column, to += sizeof(Word)) {
        std::memcpy(to, from + column * stride, sizeof(Word));
      }
    }
  });
  return {};
}

void ArrayReader::Sum(std::span<const std::byte> next) {
  crc_ = static_cast<uint32_t>(crc32_z(crc_, reinterpret_cast<const Bytef*>(next.data()), next.size()));
  summed_to_ += next.size();
}

// Reads what was not read in order: the header, and most of a column-major array.
Status ArrayReader::SumUpTo(uint64_t offset) {
  constexpr uint64_t kStepBytes = 256 << 10;
  std::vector<std::byte> step;
  while (summed_to_ < offset) {
    step.resize(std::min(kStepBytes, offset - summed_to_));
    SHEAF_TRY(ReadExactly(file_, array_->path, summed_to_, step));
    Sum(step);
  }
  return {};
}

Status ArrayReader::CheckWhole() {
  const std::optional<RecordedCrc>& recorded = array_->layout.crc;
  if (recorded) SHEAF_TRY(SumUpTo(recorded->end));
  SHEAF_ASSIGN(const FileStamp stamp, StampOf(file_, array_->path));
  if (stamp != array_->stamp) return ChangedWhileRead(array_->path);
  if (!recorded || recorded->value == crc_) return {};
  return Error(Code::kInvalidArgument, array_->Name(),
               " is damaged: it does not match the archive's CRC-32 checksum");
}

}  // namespace sheaf
