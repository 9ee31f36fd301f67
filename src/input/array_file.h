// Finds the arrays in a file, and reads them a chunk at a time.
//
// Errors name the file. A file is open only while it is being read, so a folder may hold any number of parts;
// one that changes between being described and being read to its end is refused.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"
#include "input/array.h"
#include "input/file_watch.h"

namespace sheaf {

struct ArrayFile {
  std::filesystem::path path;
  std::string tensor;  // Its name inside a file of several arrays; otherwise empty.
  ArrayLayout layout;
  FileStamp stamp;
  std::string tied_to;    // The tensor whose bytes it shares, if only its name is stored.
  std::string objection;  // If not empty, why it must not be published. It follows Name() in a sentence.

  // For messages: the path, and the tensor if there is one.
  std::string Name() const;
};

struct TensorFile {
  std::vector<ArrayFile> arrays;
  std::map<std::string, std::string> notes;  // Free text in a safetensors header.
};

Result<ArrayFile> DescribeNpy(const std::filesystem::path& path);
// A .npz or safetensors file.
Result<TensorFile> DescribeTensors(const std::filesystem::path& path);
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
  ArrayReader(const ArrayFile& array, Fd file)
      : array_(&array), file_(std::move(file)), summed_to_(array.layout.crc.value_or(RecordedCrc()).begin) {}

  Status ReadAt(uint64_t element, std::span<std::byte> out);
  Status ReadTransposed(uint64_t rows, std::span<std::byte> out);
  void Sum(std::span<const std::byte> next);
  Status SumUpTo(uint64_t offset);
  Status CheckWhole();

  const ArrayFile* array_;
  Fd file_;
  uint64_t next_row_ = 0;
  uint64_t summed_to_;  // Where the bytes that crc_ covers end.
  uint32_t crc_ = 0;
  std::vector<std::byte> scratch_;
};

}  // namespace sheaf
