#include "input/array_file.h"

#include <zlib.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "input/export_format.h"
#include "input/not_data.h"
#include "input/npy.h"
#include "input/npz.h"
#include "input/part_names.h"
#include "input/quantised.h"
#include "input/safetensors.h"
#include "input/torch_archive.h"

namespace sheaf {
namespace {

constexpr uint64_t kStepBytes = 256 << 10;

Result<std::string> ReadStart(InputFile& file, size_t most_bytes) {
  return file.ReadText(0, std::min<uint64_t>(most_bytes, file.stamp().bytes));
}

Result<std::unique_ptr<InputFile>> Reopen(const std::filesystem::path& path, const FileStamp& stamp) {
  SHEAF_ASSIGN(std::unique_ptr<InputFile> file, OpenInputFile(path));
  if (!file->stamp().SameButForChangeTime(stamp)) return ChangedWhileRead(path);
  return file;
}

Result<TensorFile> DescribeNpz(InputFile& file) {
  SHEAF_ASSIGN(auto arrays, ParseNpz(file.stamp().bytes, std::bind_front(&InputFile::ReadText, &file)));
  TensorFile described;
  for (auto& [name, layout] : arrays) {
    ArrayFile& array = described.arrays.emplace_back(ArrayFile{.path = file.path(),
                                                               .tensor = name,
                                                               .stamp = file.stamp(),
                                                               .opaque = !layout.ok(),
                                                               .needs_skip = !layout.ok()});
    if (layout.ok()) {
      array.layout = *std::move(layout);
    } else {
      array.objection = Cat("cannot be read: ", layout.status().message());
    }
  }
  return described;
}

Result<TensorFile> DescribeSafetensors(InputFile& file) {
  const uint64_t file_bytes = file.stamp().bytes;
  SHEAF_ASSIGN(const std::string length, ReadStart(file, kSafetensorsLengthBytes));
  SHEAF_ASSIGN(const size_t header_bytes, SafetensorsHeaderBytes(length, file_bytes));
  SHEAF_ASSIGN(const std::string start, ReadStart(file, header_bytes));
  SHEAF_ASSIGN(SafetensorsHeader header, ParseSafetensorsHeader(start, file_bytes));
  TensorFile described{.notes = std::move(header.notes)};
  const bool exported = HasExportMark(start);
  std::optional<ElementType> stated_type;
  if (const auto note = described.notes.extract(kRowwiseNote)) {
    SHEAF_ASSIGN(stated_type, ParseElementType(note.mapped()));
  }
  for (auto& [name, layout] : header.tensors) {
    described.arrays.push_back({.path = file.path(),
                                .tensor = name,
                                .layout = std::move(layout),
                                .stamp = file.stamp(),
                                .exported = exported,
                                .stated_type = stated_type});
  }
  return described;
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
  SHEAF_ASSIGN(const auto file, OpenDataFile(path));
  SHEAF_ASSIGN(const std::string start, ReadStart(*file, kMaxNpyHeaderBytes));
  Result<ArrayLayout> layout = ParseNpyHeader(start, file->stamp().bytes);
  if (!layout.ok()) return layout.status().Within(path.string());
  const bool exported = HasExportMark(std::string_view(start).substr(0, layout->offset));
  return ArrayFile{.path = path, .layout = std::move(*layout), .stamp = file->stamp(), .exported = exported};
}

bool IsTorchFile(const std::filesystem::path& file) {
  return NameMatches(file, {"[!.]*.pt", "[!.]*.pth", "[!.]*.ckpt", "pytorch_model*.bin"});
}

Result<TensorFile> DescribeTensors(const std::filesystem::path& path) {
  SHEAF_ASSIGN(const auto opened, OpenDataFile(path));
  const FileStamp& stamp = opened->stamp();
  if (IsTorchFile(path)) {
    const PartName part = ParsePartName(path.stem().string());
    const std::string name = part.number.value_or(PartNumber()).count > 0 ? part.stem : path.stem().string();
    SHEAF_ASSIGN(auto arrays, DescribeArchive({.path = path, .stamp = stamp, .bytes = stamp.bytes}, name));
    return TensorFile{.arrays = std::move(arrays)};
  }
  Result<TensorFile> file = path.extension() == ".npz" ? DescribeNpz(*opened) : DescribeSafetensors(*opened);
  if (!file.ok()) return file.status().Within(path.string());
  return file;
}

Result<std::vector<ArrayFile>> DescribeArchive(const ArrayPiece& piece, const std::string& name) {
  SHEAF_ASSIGN(const auto file, Reopen(piece.path, piece.stamp));
  const auto read = [&](uint64_t offset, size_t bytes) {
    return file->ReadText(piece.begin + offset, bytes);
  };
  Result<std::vector<ArrayFile>> arrays = ParseTorchArchive(piece.bytes, read, name);
  if (!arrays.ok()) return arrays.status().Within(piece.path.string());
  const auto place = [&](ArrayFile& array) {
    array.path = piece.path;
    array.stamp = piece.stamp;
    array.layout.offset += piece.begin;
    if (!array.layout.crc) return;
    array.layout.crc->begin += piece.begin;
    array.layout.crc->end += piece.begin;
  };
  for (ArrayFile& array : *arrays) {
    place(array);
    if (!array.scaling) continue;
    place(array.scaling->scales);
    place(array.scaling->biases);
  }
  return arrays;
}

Result<ArrayFile> DescribeRaw(const std::filesystem::path& path, Scalar scalar, uint64_t columns) {
  SHEAF_ASSIGN(const auto file, OpenDataFile(path));
  const FileStamp& stamp = file->stamp();
  const uint64_t row_bytes = std::max<uint64_t>(columns, 1) * scalar.bytes;
  if (stamp.bytes % row_bytes != 0) {
    return Error(Code::kInvalidArgument, path, " is truncated or of another shape: its ", stamp.bytes,
                 " bytes are not a multiple of ", row_bytes);
  }
  ArrayLayout layout{.scalar = scalar, .shape = {stamp.bytes / row_bytes}};
  if (columns > 0) layout.shape.push_back(columns);
  return ArrayFile{.path = path, .layout = std::move(layout), .stamp = stamp};
}

struct ArrayReader::OpenPiece {
  const ArrayPiece* place = nullptr;
  ArrayFile array;
  ArrayReader reader{array};
};

Result<ArrayReader> ArrayReader::Open(const ArrayFile& array) {
  ArrayReader reader(array);
  if (array.pieces) return reader;
  SHEAF_ASSIGN(reader.file_, Reopen(array.path, array.stamp));
  const std::optional<RecordedCrc>& crc = array.layout.crc;
  if (crc && !(crc->checked && *crc->checked)) {
    reader.to_check_ = crc;
    reader.summed_to_ = crc->begin;
    SHEAF_TRY(reader.SumUpTo(array.layout.offset));
  }
  return reader;
}

Status ArrayReader::ReadRows(std::span<std::byte> out) {
  const ArrayLayout& layout = array_->layout;
  const uint64_t row_bytes = layout.columns() * layout.scalar.bytes;
  const uint64_t rows = out.size() / row_bytes;
  SHEAF_CHECK(rows * row_bytes == out.size() && next_row_ + rows <= layout.rows());
  if (array_->pieces) return ReadPieces(rows, out);

  const bool transposed = layout.column_major && layout.columns() > 1;
  SHEAF_TRY(transposed               ? ReadTransposed(rows, out)
            : layout.row_stride != 0 ? ReadStrided(rows, out)
                                     : ReadAt(next_row_ * layout.columns(), out));
  if (layout.scalar.big_endian) ReverseEachWord(layout.scalar.bytes, out);
  next_row_ += rows;
  return next_row_ == layout.rows() ? CheckWhole() : Status();
}

Status ArrayReader::ReadPieces(uint64_t rows, std::span<std::byte> out) {
  const size_t element_bytes = array_->layout.scalar.bytes;
  const size_t row_bytes = array_->layout.columns() * element_bytes;
  const auto end_of = [](const auto& piece) { return piece->place->row + piece->place->rows; };
  std::vector<std::byte> part;
  while (rows > 0) {
    SHEAF_TRY(OpenPiecesAt(next_row_));
    uint64_t band = rows;
    for (const auto& piece : open_pieces_) band = std::min(band, end_of(piece) - next_row_);
    for (const auto& piece : open_pieces_) {
      const size_t width = piece->place->columns * element_bytes;
      if (width == row_bytes) {
        SHEAF_TRY(piece->reader.ReadRows(out.first(band * row_bytes)));
        continue;
      }
      part.resize(band * width);
      SHEAF_TRY(piece->reader.ReadRows(part));
      for (uint64_t row = 0; row < band; ++row)
        std::memcpy(&out[row * row_bytes + piece->place->column * element_bytes], &part[row * width], width);
    }
    next_row_ += band;
    rows -= band;
    out = out.subspan(band * row_bytes);
    std::erase_if(open_pieces_, [&](const auto& piece) { return end_of(piece) == next_row_; });
  }
  return {};
}

Status ArrayReader::OpenPiecesAt(uint64_t row) {
  const ArrayLayout& whole = array_->layout;
  const std::vector<ArrayPiece>& pieces = array_->pieces.value();
  for (; next_piece_ < pieces.size() && pieces[next_piece_].row == row; ++next_piece_) {
    const ArrayPiece& place = pieces[next_piece_];
    SHEAF_ASSIGN(std::vector<ArrayFile> inside, DescribeArchive(place, array_->tensor));
    const auto fits = [&](const ArrayLayout& found) {
      return found.shape.size() == whole.shape.size() && found.rows() == place.rows &&
             found.columns() == place.columns && found.scalar.Name() == whole.scalar.Name();
    };
    if (inside.size() != 1 || !fits(inside[0].layout) || !inside[0].objection.empty() ||
        inside[0].stated_type) {
      return Error(Code::kInvalidArgument, place.path, " does not have the piece of '", array_->tensor,
                   "' that ", array_->path, " places there; are they of one checkpoint?");
    }
    OpenPiece& piece = *open_pieces_.emplace_back(std::make_shared<OpenPiece>());
    piece.place = &place;
    piece.array = std::move(inside[0]);
    SHEAF_ASSIGN(piece.reader, Open(piece.array));
  }
  SHEAF_CHECK(!open_pieces_.empty());
  return {};
}

// The gaps are read too, so that the checksum is summed on the way.
Status ArrayReader::ReadStrided(uint64_t rows, std::span<std::byte> out) {
  const ArrayLayout& layout = array_->layout;
  const uint64_t row_bytes = layout.columns() * layout.scalar.bytes;
  const uint64_t stride = layout.row_stride * layout.scalar.bytes;
  for (uint64_t done = 0; done < rows;) {
    const uint64_t some = std::min(rows - done, kStepBytes / stride + 1);
    const bool has_last = next_row_ + done + some == layout.rows();
    scratch_.resize(some * stride - (has_last ? stride - row_bytes : 0));
    SHEAF_TRY(ReadAt((next_row_ + done) * layout.row_stride, scratch_));
    for (uint64_t row = 0; row < some; ++row, ++done)
      std::memcpy(&out[done * row_bytes], &scratch_[row * stride], row_bytes);
  }
  return {};
}

Status ArrayReader::ReadIds(std::span<uint64_t> ids) {
  const Scalar& scalar = array_->layout.scalar;
  if (scalar.bytes == sizeof(uint64_t)) return ReadRows(std::as_writable_bytes(ids));
  std::vector<std::byte> narrow(ids.size() * scalar.bytes);
  SHEAF_TRY(ReadRows(narrow));
  WithWord(scalar.bytes, [&]<typename Word>(Word word) {
    for (size_t i = 0; i < ids.size(); ++i) {
      std::memcpy(&word, &narrow[i * sizeof word], sizeof word);
      const auto extended = static_cast<uint64_t>(static_cast<std::make_signed_t<Word>>(word));
      ids[i] = scalar.kind == ScalarKind::kSigned ? extended : word;
    }
  });
  return {};
}

Status ArrayReader::ReadAt(uint64_t element, std::span<std::byte> out) {
  const ArrayLayout& layout = array_->layout;
  const uint64_t offset = layout.offset + element * layout.scalar.bytes;
  SHEAF_TRY(file_->Read(offset, out));
  if (to_check_ && offset == summed_to_) Sum(out);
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
  std::vector<std::byte> step;
  while (summed_to_ < offset) {
    step.resize(std::min(kStepBytes, offset - summed_to_));
    SHEAF_TRY(file_->Read(summed_to_, step));
    Sum(step);
  }
  return {};
}

Status ArrayReader::CheckWhole() {
  if (to_check_) SHEAF_TRY(SumUpTo(to_check_->end));
  SHEAF_TRY(file_->CheckUnchanged());
  if (!to_check_) return {};
  if (to_check_->value != crc_) {
    return Error(Code::kInvalidArgument, array_->Name(),
                 " is damaged: it does not match the archive's CRC-32 checksum",
                 array_->layout.has_crc() ? "" : "; was it saved under torch.serialization.skip_data()?");
  }
  if (to_check_->checked) *to_check_->checked = true;
  return {};
}

}  // namespace sheaf
