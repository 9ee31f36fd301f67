// Rounds rows of float32 to a smaller type, with the bits that PyTorch gives on x86-64: Tensor.to() for
// float16 and bfloat16, and embedding_bag_byte_prepack and embedding_bag_4bit_prepack for the row-wise types.
#pragma once

#include <cstddef>
#include <span>

#include "sheaf/table.h"

namespace sheaf {

constexpr bool IsFloat(ElementType type) {
  return type == ElementType::kFloat32 || type == ElementType::kFloat16 || type == ElementType::kBfloat16;
}

// `shape` is valid, and of a float or row-wise type. `values` has `shape.dim` float32 for each row of `out`,
// at any alignment. False if a finite value would not stay finite, or a row-wise row has one that is not:
// `out` then holds nothing of use.
[[nodiscard]] bool RoundRows(std::span<const std::byte> values, TableShape shape, std::span<std::byte> out);

// Whether no row has a NaN or an infinity: as a value, or as its scale or bias.
bool AreFinite(std::span<const std::byte> rows, TableShape shape);

}  // namespace sheaf
