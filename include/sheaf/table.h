// What a table looks like.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "sheaf/status.h"

namespace sheaf {

inline constexpr size_t kMaxTables = 4096;
inline constexpr size_t kMaxTableNameBytes = 200;
inline constexpr size_t kMaxRowBytes = 65536;

// Rows are opaque bytes, little-endian, and are never converted. The numbers are stored and never change.
enum class ElementType : uint8_t {
  kFloat32 = 0,
  kFloat16 = 1,
  kBfloat16 = 2,
  kInt8 = 3,
  kUint8 = 4,
  // PyTorch's packed rows. A value is its unsigned code times the row's scale, plus the row's bias.
  kInt8Rowwise = 5,  // `dim` bytes of codes, then the scale and the bias as float32
  kInt4Rowwise = 6,  // `dim` / 2 bytes of codes, low half first, then both as float16; `dim` is even
};

constexpr bool IsRowwise(ElementType type) {
  return type == ElementType::kInt8Rowwise || type == ElementType::kInt4Rowwise;
}

// A row of a row-wise type counts as an array of bytes.
constexpr size_t ElementBytes(ElementType type) {
  if (type == ElementType::kFloat32) return 4;
  return type == ElementType::kFloat16 || type == ElementType::kBfloat16 ? 2 : 1;
}

// "float32", "float16", "bfloat16", "int8", "uint8", "int8_rowwise" or "int4_rowwise".
std::string_view ElementTypeName(ElementType type);
Result<ElementType> ParseElementType(std::string_view name);

struct TableShape {
  uint32_t dim = 0;  // values in a row
  ElementType type = ElementType::kFloat32;

  constexpr size_t row_bytes() const {
    if (type == ElementType::kInt8Rowwise) return size_t{dim} + 8;
    if (type == ElementType::kInt4Rowwise) return (dim / 2) + 4;
    return dim * ElementBytes(type);
  }
  // The width of an array of its rows as they are stored.
  constexpr size_t columns() const { return IsRowwise(type) ? row_bytes() : dim; }
  bool operator==(const TableShape&) const = default;
};

// Writes `dim` floats for each of `rows`, which have no padding. Row-wise types give the bits that PyTorch
// unpacks, and the others are widened exactly. Writes nothing, and returns kInvalidArgument, if the rows are
// not whole or there is too little room. Any thread may call it.
Status Dequantize(TableShape shape, std::span<const std::byte> rows, std::span<float> values);

struct TableInfo {
  std::string name;
  TableShape shape;
  uint64_t rows = 0;
};

// What a lookup says of one ID. The numbers travel on the wire and never change.
enum class RowStatus : uint8_t {
  kFound = 0,
  kMissing = 1,      // the version has no row for the ID
  kUnavailable = 2,  // no replica answered in time; only in a partial result
};

}  // namespace sheaf
