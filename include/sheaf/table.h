// What a table looks like.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "sheaf/status.h"

namespace sheaf {

inline constexpr size_t kMaxTables = 4096;
inline constexpr size_t kMaxTableNameBytes = 200;
inline constexpr size_t kMaxRowBytes = 65536;

// Rows are opaque bytes, little-endian, and are never converted. The numbers are stored and never change.
enum class ElementType : uint8_t { kFloat32 = 0, kFloat16 = 1, kBfloat16 = 2, kInt8 = 3, kUint8 = 4 };

constexpr size_t ElementBytes(ElementType type) {
  if (type == ElementType::kFloat32) return 4;
  return type == ElementType::kFloat16 || type == ElementType::kBfloat16 ? 2 : 1;
}

// "float32", "float16", "bfloat16", "int8" or "uint8".
std::string_view ElementTypeName(ElementType type);
Result<ElementType> ParseElementType(std::string_view name);

struct TableShape {
  uint32_t dim = 0;
  ElementType type = ElementType::kFloat32;

  constexpr size_t row_bytes() const { return dim * ElementBytes(type); }
  bool operator==(const TableShape&) const = default;
};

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
