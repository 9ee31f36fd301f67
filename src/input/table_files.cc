#include "input/table_files.h"

#include <algorithm>
#include <numeric>

#include "input/conversion.h"
#include "input/quantised.h"

namespace sheaf {
namespace {

// A column-major file takes one read for each column of a chunk, so its chunks have more rows.
constexpr size_t kColumnMajorChunkRows = 2048;
constexpr size_t kMaxChunkBytes = size_t{16} << 20;

Status CheckIds(const ArrayFile& ids) {
  if (!ids.objection.empty()) return Error(Code::kInvalidArgument, ids.Name(), " ", ids.objection);
  const ArrayLayout& layout = ids.layout;
  if (layout.shape.empty() || layout.shape.size() > 2 || layout.columns() != 1) {
    return Error(Code::kInvalidArgument, ids.Name(), " has shape ", layout.ShapeText(),
                 "; IDs must be a flat list");
  }
  // np.array([]) is float64, and holds no ID that could be wrong.
  if (layout.scalar.is_integer() || layout.rows() == 0) return {};
  if (layout.scalar.kind == ScalarKind::kText) {
    return Error(Code::kInvalidArgument, ids.Name(),
                 " holds strings; IDs must be integers, and Sheaf does not hash them for you");
  }
  if (layout.scalar.kind == ScalarKind::kFloat || layout.scalar.kind == ScalarKind::kBrainFloat) {
    return Error(Code::kInvalidArgument, ids.Name(), " holds floating-point IDs (", layout.scalar.Name(),
                 "), which may have lost digits; save them as integers");
  }
  return Error(Code::kInvalidArgument, ids.Name(), " holds ", layout.scalar.Name(), "; IDs must be integers");
}

std::optional<ElementType> StoredType(const Scalar& scalar) {
  if (scalar.kind == ScalarKind::kFloat && scalar.bytes == 4) return ElementType::kFloat32;
  if (scalar.kind == ScalarKind::kFloat && scalar.bytes == 2) return ElementType::kFloat16;
  if (scalar.kind == ScalarKind::kBrainFloat) return ElementType::kBfloat16;
  if (scalar.kind == ScalarKind::kSigned && scalar.bytes == 1) return ElementType::kInt8;
  if (scalar.kind == ScalarKind::kUnsigned && scalar.bytes == 1) return ElementType::kUint8;
  return std::nullopt;
}

bool IsFloat64(const Scalar& scalar) { return scalar.kind == ScalarKind::kFloat && scalar.bytes == 8; }

Result<ElementType> TypeOfVectors(const ArrayFile& vectors, std::optional<ElementType> declared,
                                  bool narrows) {
  if (!vectors.objection.empty())
    return Error(Code::kInvalidArgument, vectors.Name(), " ", vectors.objection);
  const Scalar& scalar = vectors.layout.scalar;
  if (const std::optional<ElementType> stored = StoredType(scalar)) return *stored;
  if (IsFloat64(scalar)) {
    if (narrows) return ElementType::kFloat32;
    return Error(
        Code::kInvalidArgument, vectors.Name(),
        " holds float64, which Sheaf does not store; to round it, give --cast float32 or a smaller type");
  }
  const bool raw_bits = NeedsDeclaration(scalar);
  if (raw_bits && declared && IsRowwise(*declared))
    return Error(Code::kInvalidArgument, vectors.Name(), " holds ", scalar.Name(),
                 ", but packed rows are uint8");
  if (raw_bits && declared && ElementBytes(*declared) == scalar.bytes) return *declared;
  if (raw_bits && declared) {
    return Error(Code::kInvalidArgument, vectors.Name(), " holds ", scalar.Name(),
                 ", which cannot be the declared ", ElementTypeName(*declared), ": the sizes differ");
  }
  if (raw_bits && scalar.bytes == 2) {
    return Error(Code::kInvalidArgument, vectors.Name(), " holds ", scalar.Name(),
                 "; if these are the bits of bfloat16, say so with --dtype bfloat16");
  }
  return Error(Code::kInvalidArgument, vectors.Name(), " holds ", scalar.Name(),
               "; Sheaf stores float32, float16, bfloat16, int8 and uint8");
}

Status CheckVectors(const PartFiles& part) {
  const ArrayFile& vectors = *part.vectors;
  const ArrayLayout& layout = vectors.layout;
  if (layout.shape.size() != 2 || layout.columns() == 0) {
    return Error(Code::kInvalidArgument, vectors.Name(), " has shape ", layout.ShapeText(),
                 "; vectors must be [rows, dim], with dim at least 1");
  }
  if (layout.columns() > kMaxRowBytes / layout.scalar.bytes) {
    return Error(Code::kInvalidArgument, vectors.Name(), " has shape ", layout.ShapeText(),
                 "; a row may have at most ", kMaxRowBytes, " bytes");
  }
  if (part.ids && part.ids->layout.rows() != layout.rows()) {
    return Error(Code::kInvalidArgument, part.ids->Name(), " has ", part.ids->layout.rows(), " IDs, but ",
                 vectors.Name(), " has ", layout.rows(), " vectors");
  }
  return {};
}

size_t ChunkRows(size_t row_bytes, const ArrayFile& file, size_t chunk_bytes) {
  const ArrayLayout& vectors = file.layout;
  // In S3, each of those reads is a request.
  if (IsInS3(file.path) && (vectors.column_major || file.pieces)) chunk_bytes = kMaxChunkBytes;
  const size_t usual = chunk_bytes / (row_bytes + sizeof(uint64_t));
  const size_t wanted = vectors.column_major ? std::max(usual, kColumnMajorChunkRows) : usual;
  return std::max<size_t>(1, std::min({wanted, kMaxChunkBytes / row_bytes, vectors.rows()}));
}

Status VisitPart(const std::string& table, TableShape shape, const PartFiles& part, uint64_t first_row,
                 size_t chunk_bytes, const RowVisitor& visit) {
  const size_t row_bytes = shape.row_bytes();
  SHEAF_ASSIGN(VectorReader vector_reader, VectorReader::Open(*part.vectors, shape));
  std::optional<ArrayReader> id_reader;
  if (part.ids) {
    SHEAF_ASSIGN(id_reader, ArrayReader::Open(*part.ids));
  }
  const uint64_t total = part.vectors->layout.rows();
  std::vector<uint64_t> ids(ChunkRows(row_bytes, *part.vectors, chunk_bytes));
  std::vector<std::byte> rows;
  std::vector<std::byte> doubles;
  const std::string place = part.vectors->Name();
  for (uint64_t done = 0; done < total; done += ids.size()) {
    ids.resize(std::min<uint64_t>(ids.size(), total - done));
    rows.resize(ids.size() * row_bytes);
    if (id_reader) {
      SHEAF_TRY(id_reader->ReadIds(ids));
    } else {
      std::iota(ids.begin(), ids.end(), first_row + done);
    }
    if (IsFloat64(part.vectors->layout.scalar)) {
      doubles.resize(2 * rows.size());
      SHEAF_TRY(vector_reader.ReadRows(doubles));
      SHEAF_TRY(NarrowFloat64(table, place, ids, doubles, rows));
    } else {
      SHEAF_TRY(vector_reader.ReadRows(rows));
    }
    SHEAF_TRY(visit(place, ids, rows));
  }
  return {};
}

Status VisitLists(const std::vector<PartFiles>& parts, ArrayRole role, const IdVisitor& visit) {
  std::vector<uint64_t> ids;
  for (const PartFiles& part : parts) {
    const std::optional<ArrayFile>& list = part.*role;
    if (!list) continue;
    SHEAF_ASSIGN(ArrayReader reader, ArrayReader::Open(*list));
    for (uint64_t left = list->layout.rows(); left > 0; left -= ids.size()) {
      ids.resize(std::min<uint64_t>(left, kChunkBytes / sizeof(uint64_t)));
      SHEAF_TRY(reader.ReadIds(ids));
      SHEAF_TRY(visit(list->Name(), ids));
    }
  }
  return {};
}

class FileRows final : public RowSource {
 public:
  FileRows(std::vector<PartFiles> parts, const InputTable& table)
      : parts_(std::move(parts)), name_(table.name), shape_(table.shape), numbered_(table.numbered) {}

  Status VisitRows(const RowVisitor& visit, size_t chunk_bytes) const override {
    uint64_t first_row = 0;
    for (const PartFiles& part : parts_) {
      if (!part.vectors) continue;
      SHEAF_TRY(VisitPart(name_, shape_, part, first_row, chunk_bytes, visit));
      first_row += part.vectors->layout.rows();
    }
    return {};
  }

  Status VisitDeletes(const IdVisitor& visit) const override {
    return VisitLists(parts_, &PartFiles::deleted, visit);
  }

  Status VisitIds(const IdVisitor& visit) const override {
    return numbered_ ? RowSource::VisitIds(visit) : VisitLists(parts_, &PartFiles::ids, visit);
  }

 private:
  std::vector<PartFiles> parts_;
  std::string name_;
  TableShape shape_;
  bool numbered_;
};

}  // namespace

bool IsStored(const Scalar& scalar) { return StoredType(scalar).has_value(); }

bool NeedsDeclaration(const Scalar& scalar) {
  return scalar.kind == ScalarKind::kUntyped || (scalar.is_integer() && scalar.bytes == 2);
}

Result<InputTable> AssembleTable(std::string name, std::vector<PartFiles> parts,
                                 std::optional<ElementType> declared, bool narrows) {
  InputTable table{.name = std::move(name)};
  const PartFiles* first = nullptr;
  for (const PartFiles& part : parts) {
    if (part.deleted) {
      SHEAF_TRY(CheckIds(*part.deleted));
      table.deletes += part.deleted->layout.rows();
    }
    if (part.ids) {
      SHEAF_TRY(CheckIds(*part.ids));
      if (!part.vectors) return Error(Code::kInvalidArgument, part.ids->Name(), " has no vectors beside it");
    }
    if (!part.vectors) continue;
    SHEAF_ASSIGN(const ElementType type, TypeOfVectors(*part.vectors, declared, narrows));
    SHEAF_TRY(CheckVectors(part));
    SHEAF_ASSIGN(const std::optional<TableShape> rowwise, RowwiseShape(*part.vectors, declared));
    const TableShape shape =
        rowwise.value_or(TableShape{static_cast<uint32_t>(part.vectors->layout.columns()), type});
    if (first == nullptr) {
      first = &part;
      table.shape = shape;
      table.origin = part.vectors->Name();
      table.numbered = !part.ids;
    }
    if (shape != table.shape) {
      return Error(Code::kInvalidArgument, part.vectors->Name(), " has rows of ", ShapeText(shape), ", but ",
                   first->vectors->Name(), " has ", ShapeText(table.shape));
    }
    if (part.ids.has_value() != first->ids.has_value()) {
      return Error(Code::kInvalidArgument, (part.ids ? first : &part)->vectors->Name(),
                   " has no IDs beside it, though other parts of the table do");
    }
    table.rows += part.vectors->layout.rows();
  }
  table.source = std::make_shared<FileRows>(std::move(parts), table);
  return table;
}

}  // namespace sheaf
