// Finds the arrays in a file, and reads them a chunk at a time.
//
// Errors name the file. A file is open only while it is being read, so a folder may hold any number of parts;
// one that changes between being described and being read to its end is refused.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/array.h"
#include "input/file_watch.h"
#include "sheaf/table.h"

namespace sheaf {

// A block of an array's rows and columns, which torch.save wrote into a range of some file.
struct ArrayPiece {
  std::filesystem::path path;
  FileStamp stamp;
  uint64_t begin = 0;
  uint64_t bytes = 0;
  uint64_t row = 0;
  uint64_t column = 0;
  uint64_t rows = 0;
  uint64_t columns = 0;
};

struct RowScaling;

struct ArrayFile {
  std::filesystem::path path;
  std::string tensor;  // Its name inside a file of several arrays; otherwise empty.
  ArrayLayout layout;
  FileStamp stamp;
  std::string tied_to;      // The tensor whose bytes it shares, if only its name is stored.
  std::string objection;    // If not empty, why it must not be published. It follows Name() in a sentence.
  bool opaque = false;      // A Python object, which could hold anything.
  bool needs_skip = false;  // It could be any table, so no choice of tables passes it over.
  bool exported = false;    // `sheaf export` wrote its file.
  bool indexed = false;     // An index places it in its file.
  // For Python's values: the lengths of the lists that it is, or is a piece of, as far as they are known.
  std::set<uint64_t> lengths;
  // If set, the elements are in these, sorted by row, and `layout` has only their type and the whole shape.
  std::optional<std::vector<ArrayPiece>> pieces;
  std::optional<ElementType> stated_type;  // The row-wise type that its file gives it.
  std::shared_ptr<RowScaling> scaling;     // If set, it has only the codes of its rows (quantised.h).

  // For messages: the path, and the tensor if there is one.
  std::string Name() const;
};

struct TensorFile {
  std::vector<ArrayFile> arrays;
  std::map<std::string, std::string> notes;  // Free text in a safetensors header.
};

// A note that Sheaf does not read.
struct HeaderNote {
  std::filesystem::path file;
  std::string key;
  std::string value;
};

Result<ArrayFile> DescribeNpy(const std::filesystem::path& path);
// By its name, whether torch.save wrote it.
bool IsTorchFile(const std::filesystem::path& file);
// A .npz, safetensors or PyTorch file.
Result<TensorFile> DescribeTensors(const std::filesystem::path& path);
// What is in the piece's range, as ParseTorchArchive gives it.
Result<std::vector<ArrayFile>> DescribeArchive(const ArrayPiece& piece, const std::string& name);
// A file with no header: as many rows of `columns` values (0 for a flat list) as it holds.
Result<ArrayFile> DescribeRaw(const std::filesystem::path& path, Scalar scalar, uint64_t columns);

// Reads an array of one or two dimensions from its first row to its last. Reading the last row fails if a
// recorded checksum is wrong. Not thread-safe.
class ArrayReader {
 public:
  // `array` must outlive the reader.
  static Result<ArrayReader> Open(const ArrayFile& array);

  // Fills `out`, a whole number of rows, with the next rows: row-major and little-endian, whatever the file's
  // order.
  Status ReadRows(std::span<std::byte> out);

  // Fills `ids` with the next values of an integer array. Signed ones keep their sign, so -1 is 2^64-1 at
  // any width.
  Status ReadIds(std::span<uint64_t> ids);

 private:
  struct OpenPiece;

  explicit ArrayReader(const ArrayFile& array) : array_(&array) {}

  Status ReadPieces(uint64_t rows, std::span<std::byte> out);
  Status OpenPiecesAt(uint64_t row);
  Status ReadStrided(uint64_t rows, std::span<std::byte> out);
  Status ReadAt(uint64_t element, std::span<std::byte> out);
  Status ReadTransposed(uint64_t rows, std::span<std::byte> out);
  void Sum(std::span<const std::byte> next);
  Status SumUpTo(uint64_t offset);
  Status CheckWhole();

  const ArrayFile* array_;
  std::unique_ptr<InputFile> file_;
  std::vector<std::shared_ptr<OpenPiece>> open_pieces_;  // Those that have the next row.
  size_t next_piece_ = 0;
  std::optional<RecordedCrc> to_check_;
  uint64_t next_row_ = 0;
  uint64_t summed_to_ = 0;  // Where the bytes that crc_ covers end.
  uint32_t crc_ = 0;
  std::vector<std::byte> scratch_;
};

}  // namespace sheaf
