#include "input/quantised.h"

#include <algorithm>
#include <array>
#include <map>

#include "base/bytes.h"
#include "batch/lanes.h"
#include "input/not_data.h"
#include "input/words.h"
#include "model/manifest.h"

namespace sheaf {
namespace {

constexpr std::string_view kFusedByFbgemm =
    "is TorchRec's, and has no weight_qscale and weight_qbias, so its rows may be in FBGEMM's layout, which "
    "is padded and has the scale first. Quantise with quant_state_dict_split_scale_bias, or, if PyTorch's "
    "prepack made them, name the tensor .vectors";

uint64_t RowBytes(const ArrayLayout& layout) { return layout.columns() * layout.scalar.bytes; }

// A float16 may be saved as the two bytes that it was in a fused row.
bool HasFloatForEach(uint64_t rows, const ArrayLayout& layout) {
  if (layout.shape.empty() || layout.shape.size() > 2 || layout.rows() != rows) return false;
  if (HoldsBytes(layout)) return layout.columns() == 2;
  return layout.scalar.kind == ScalarKind::kFloat && layout.columns() == 1 && layout.scalar.bytes <= 4;
}

Result<std::vector<float>> ReadFloats(ArrayReader& reader, const ArrayLayout& layout, size_t rows) {
  std::vector<float> floats(rows);
  std::vector<std::byte> bytes(rows * RowBytes(layout));
  SHEAF_TRY(reader.ReadRows(bytes));
  for (size_t i = 0; i < rows; ++i)
    floats[i] = RowBytes(layout) == 2 ? static_cast<float>(Load<_Float16>(&bytes[2 * i]))
                                      : Load<float>(&bytes[4 * i]);
  return floats;
}

Result<TableShape> ShapeOfCodes(const ArrayFile& codes, std::optional<ElementType> type) {
  const auto& [scales, biases, are_zero_points] = *codes.scaling;
  if (!type || !IsRowwise(*type)) {
    return Error(Code::kInvalidArgument,
                 "it has scales and biases, but nothing says how many bits a code has: give --dtype "
                 "int8_rowwise or --dtype int4_rowwise. To publish the bare codes, give --dtype uint8 ",
                 SkipFlag(scales.tensor), " ", SkipFlag(biases.tensor));
  }
  const bool is_int4 = type == ElementType::kInt4Rowwise;
  // PyTorch itself rounds the scales of a quantised tensor when it loads one.
  if (is_int4 && !are_zero_points && std::max(RowBytes(scales.layout), RowBytes(biases.layout)) > 2)
    return Error(Code::kInvalidArgument,
                 "its scales or biases are float32, and int4_rowwise has only float16");
  const TableShape shape{static_cast<uint32_t>(codes.layout.columns()) * (is_int4 ? 2 : 1), *type};
  SHEAF_TRY(ValidateShape(shape));
  return shape;
}

}  // namespace

bool HoldsBytes(const ArrayLayout& layout) {
  return layout.shape.size() == 2 && layout.scalar.kind == ScalarKind::kUnsigned && layout.scalar.bytes == 1;
}

void AttachScaling(ArrayFile& codes, RowScaling scaling) {
  for (const ArrayFile* each : {&scaling.scales, &scaling.biases}) {
    if (!codes.objection.empty()) break;
    if (!each->objection.empty()) {
      codes.objection = Cat("needs '", each->tensor, "', which ", each->objection);
    } else if (!HasFloatForEach(codes.layout.rows(), each->layout)) {
      codes.objection =
          Cat("needs one float16 or float32 for each of its ", codes.layout.rows(), " rows, but '",
              each->tensor, "' is ", each->layout.ShapeText(), " of ", each->layout.scalar.Name());
    }
  }
  codes.scaling = std::make_shared<RowScaling>(std::move(scaling));
}

void JoinTorchRecScales(std::vector<ArrayFile>& arrays, const std::set<std::string>& skip) {
  std::multimap<std::string, const ArrayFile*> by_name;
  for (const ArrayFile& array : arrays) by_name.emplace(array.tensor, &array);
  std::set<std::string> joined;
  for (ArrayFile& codes : arrays) {
    if (!HoldsBytes(codes.layout) || codes.scaling) continue;
    // Ranks repeat the names in their own files, whereas one writer may spread them over several.
    const auto fellow = [&](const std::string& name) -> const ArrayFile* {
      const bool is_whole = by_name.count(name) == 1 && by_name.count(codes.tensor) == 1;
      for (auto [each, end] = by_name.equal_range(name); each != end; ++each) {
        if ((is_whole || each->second->path == codes.path) && !MatchesAny(skip, name)) return each->second;
      }
      return nullptr;
    };
    const ArrayFile* scales = fellow(codes.tensor + "_qscale");
    const ArrayFile* biases = fellow(codes.tensor + "_qbias");
    if (scales != nullptr && biases != nullptr) {
      AttachScaling(codes, {*scales, *biases});
      joined.insert({scales->Name(), biases->Name()});
    } else if (scales != nullptr || biases != nullptr) {
      codes.objection = "has only one of weight_qscale and weight_qbias";
    } else if (codes.stated_type && IsTorchFile(codes.path)) {
      codes.objection = kFusedByFbgemm;
    }
  }
  std::erase_if(arrays, [&](const ArrayFile& array) { return joined.contains(array.Name()); });
}

Result<TableShape> PackedShape(ElementType type, uint64_t row_bytes) {
  const size_t tail = TableShape{0, type}.row_bytes();
  if (row_bytes <= tail || row_bytes > kMaxRowBytes) {
    return Error(Code::kInvalidArgument, "a row of ", ElementTypeName(type), " has codes, and then ", tail,
                 " bytes of scale and bias, so ", tail + 1, " to ", kMaxRowBytes, " bytes and not ",
                 row_bytes);
  }
  return TableShape{static_cast<uint32_t>(row_bytes - tail) * (type == ElementType::kInt4Rowwise ? 2 : 1),
                    type};
}

Result<std::optional<TableShape>> RowwiseShape(const ArrayFile& vectors,
                                               std::optional<ElementType> declared) {
  const std::optional<ElementType> type = vectors.stated_type ? vectors.stated_type : declared;
  const auto named = [&](const Result<TableShape>& shape) -> Result<std::optional<TableShape>> {
    if (!shape.ok()) return shape.status().Within(vectors.Name());
    return std::optional(*shape);
  };
  if (vectors.scaling) return named(ShapeOfCodes(vectors, type));
  if (!HoldsBytes(vectors.layout) || type == ElementType::kUint8) return std::optional<TableShape>();
  // TorchRec saves any table of a quantised collection as bytes, even one of floats.
  if (!vectors.stated_type &&
      MatchesAny({"*embedding_bags.*.weight", "*embeddings.*.weight"}, vectors.tensor)) {
    return Error(Code::kInvalidArgument, vectors.Name(), " ", kFusedByFbgemm,
                 ". Save floats as floats. To publish plain bytes, give --dtype TABLE=uint8");
  }
  if (!type || !IsRowwise(*type)) return std::optional<TableShape>();
  return named(PackedShape(*type, vectors.layout.columns()));
}

Status CheckHasNoOtherScales(const InputTable& table, std::span<const InputTable> all) {
  if (!IsRowwise(table.shape.type)) return {};
  for (const InputTable& other : all) {
    // Rows that have their own scales are nobody else's.
    if (IsRowwise(other.shape.type) || other.rows != table.rows) continue;
    if (!other.name.starts_with(table.name + ".") && !SpeaksOfScales(WordsOf(other.name))) continue;
    return Error(Code::kInvalidArgument, other.origin, " may hold the scales of table '", table.name,
                 "', though rows of ", ElementTypeName(table.shape.type),
                 " must have their own; if they do, rename it");
  }
  return {};
}

Result<VectorReader> VectorReader::Open(const ArrayFile& vectors, TableShape shape) {
  VectorReader opened(vectors, shape);
  std::vector<const ArrayFile*> arrays = {&vectors};
  if (vectors.scaling) arrays.insert(arrays.end(), {&vectors.scaling->scales, &vectors.scaling->biases});
  for (const ArrayFile* array : arrays) {
    SHEAF_ASSIGN(ArrayReader reader, ArrayReader::Open(*array));
    opened.readers_.push_back(std::move(reader));
  }
  return opened;
}

Status VectorReader::ReadRows(std::span<std::byte> out) {
  if (!vectors_->scaling) return readers_[0].ReadRows(out);
  const RowScaling& scaling = *vectors_->scaling;
  const size_t rows = out.size() / shape_.row_bytes();
  const size_t width = vectors_->layout.columns();
  std::vector<std::byte> codes(rows * width);
  SHEAF_TRY(readers_[0].ReadRows(codes));
  SHEAF_ASSIGN(const std::vector<float> scales, ReadFloats(readers_[1], scaling.scales.layout, rows));
  SHEAF_ASSIGN(const std::vector<float> biases, ReadFloats(readers_[2], scaling.biases.layout, rows));
  const lanes::DefaultMode mode;
  for (size_t i = 0; i < rows; ++i) {
    std::byte* const tail = std::copy_n(&codes[i * width], width, &out[i * shape_.row_bytes()]);
    const float bias = scaling.are_zero_points ? -(biases[i] * scales[i]) : biases[i];
    if (shape_.type == ElementType::kInt8Rowwise) {
      Store(tail, std::array{scales[i], bias});
    } else {
      Store(tail, std::array{static_cast<_Float16>(scales[i]), static_cast<_Float16>(bias)});
    }
  }
  return {};
}

}  // namespace sheaf
