// The files of one table, checked against each other, and the means to stream their rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "ingest/array_file.h"
#include "sheaf/table.h"

namespace sheaf {

// One part of a table. IDs and vectors are paired by position.
struct PartFiles {
  std::optional<ArrayFile> ids;
  std::optional<ArrayFile> vectors;
  std::optional<ArrayFile> deleted;
};

// Which of a part's arrays something is.
using ArrayRole = std::optional<ArrayFile> PartFiles::*;

struct TableFiles {
  std::string name;
  TableShape shape;  // Its dimension is 0 if the table has deletes only.
  uint64_t rows = 0;
  uint64_t deletes = 0;
  // Either every part with vectors has IDs, or none has and rows are numbered from 0 through all the parts.
  std::vector<PartFiles> parts;
};

// `table` must have vectors.
const ArrayFile& FirstVectors(const TableFiles& table);

// For messages: "32 x float16".
std::string ShapeText(TableShape shape);

// Checks that the parts make one table. `declared` names the element type of vectors whose file does not
// (2-byte voids, or 16-bit integers standing in for 16-bit floats); it never overrides a type that Sheaf
// stores.
Result<TableFiles> AssembleTable(std::string name, std::vector<PartFiles> parts,
                                 std::optional<ElementType> declared);

// Each of these streams the table through a buffer of a few megabytes, and stops at the first failure, the
// visitor's included. The spans last for one call. `source` is the file that holds the rows or deletes.
using RowVisitor = std::function<Status(const ArrayFile& source, std::span<const uint64_t> ids,
                                        std::span<const std::byte> rows)>;
using IdVisitor = std::function<Status(const ArrayFile& source, std::span<const uint64_t> ids)>;
// By default a chunk is small enough to stay in a core's cache between being read and being visited.
inline constexpr size_t kChunkBytes = size_t{256} << 10;
Status VisitRows(const TableFiles& table, const RowVisitor& visit, size_t chunk_bytes = kChunkBytes);
Status VisitDeletes(const TableFiles& table, const IdVisitor& visit);
// The IDs of the rows, without their vectors. Nothing if the table has no files of IDs.
Status VisitIds(const TableFiles& table, const IdVisitor& visit);

}  // namespace sheaf
