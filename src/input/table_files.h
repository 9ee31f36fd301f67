// The files of one table, checked against each other, and the means to stream their rows.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/array_file.h"
#include "input/input.h"

namespace sheaf {

// One part of a table. IDs and vectors are paired by position.
struct PartFiles {
  std::optional<ArrayFile> ids;
  std::optional<ArrayFile> vectors;
  std::optional<ArrayFile> deleted;
};

// Which of a part's arrays something is.
using ArrayRole = std::optional<ArrayFile> PartFiles::*;

bool IsStored(const Scalar& scalar);
// Whether vectors of this type can be published only with a declared one.
bool NeedsDeclaration(const Scalar& scalar);

// Checks that the parts make one table: either every part with vectors has IDs, or none has and rows are
// numbered from 0 through all the parts. `declared` names the element type of vectors whose file does not
// (2-byte voids, or 16-bit integers standing in for 16-bit floats), and says that uint8 is of a
// row-wise type. It overrides no other type that Sheaf stores. With `narrows`, float64 is read as float32.
Result<InputTable> AssembleTable(std::string name, std::vector<PartFiles> parts,
                                 std::optional<ElementType> declared, bool narrows);

}  // namespace sheaf
