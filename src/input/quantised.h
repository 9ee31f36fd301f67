// Makes rows of the row-wise types from what trainers save: packed rows, or codes with their scales apart.
// Layouts of one size differ, so a type is stated by the file or by the caller (journal/quantised-rows.md).
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/array_file.h"
#include "input/input.h"
#include "sheaf/table.h"

namespace sheaf {

// Each has one float for each row of codes.
struct RowScaling {
  ArrayFile scales;
  ArrayFile biases;
  bool are_zero_points = false;  // The bias is then minus the zero point times the scale.
};

// Whether it is a matrix of uint8.
bool HoldsBytes(const ArrayLayout& layout);

// Gives `codes` their scaling, and an objection if it does not fit them.
void AttachScaling(ArrayFile& codes, RowScaling scaling);

// Attaches TorchRec's "T.weight_qscale" and "T.weight_qbias" to "T.weight", and takes them off the list,
// unless they match a pattern in `skip`.
void JoinTorchRecScales(std::vector<ArrayFile>& arrays, const std::set<std::string>& skip);

// Of packed rows of a row-wise type.
Result<TableShape> PackedShape(ElementType type, uint64_t row_bytes);

// None if the vectors, a matrix, are not of a row-wise type.
Result<std::optional<TableShape>> RowwiseShape(const ArrayFile& vectors, std::optional<ElementType> declared);

// Bare codes that were declared to be packed rows would lose their last bytes to a scale and a bias. So this
// fails if `table` is of a row-wise type, and one of `all` looks like its scales.
Status CheckHasNoOtherScales(const InputTable& table, std::span<const InputTable> all);

// Reads vectors as rows of a table's shape, and packs those whose scales lie apart. As ArrayReader.
class VectorReader {
 public:
  static Result<VectorReader> Open(const ArrayFile& vectors, TableShape shape);

  Status ReadRows(std::span<std::byte> out);

 private:
  VectorReader(const ArrayFile& vectors, TableShape shape) : vectors_(&vectors), shape_(shape) {}

  const ArrayFile* vectors_;
  TableShape shape_;
  std::vector<ArrayReader> readers_;  // The vectors', and then any of the scales and the biases.
};

}  // namespace sheaf
