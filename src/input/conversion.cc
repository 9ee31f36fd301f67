#include "input/conversion.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "batch/lanes.h"
#include "input/conflict.h"
#include "input/float_rows.h"
#include "input/read_ahead.h"
#include "input/table_choice.h"
#include "model/manifest.h"

namespace sheaf {
namespace {

// Rows are converted a block at a time, which stays in the cache between the passes over it.
constexpr size_t kBlockValues = 16384;

Status RefuseRow(std::string_view table, std::string_view place, uint64_t id, const auto&... why) {
  return Error(Code::kInvalidArgument, "table '", table, "', ID ", IdText(id), ", in ", place, ": ", why...);
}

class ConvertedRows final : public RowSource {
 public:
  ConvertedRows(InputTable from, TableShape to, bool check_finite, Sources sources)
      : from_(std::move(from)), to_(to), check_finite_(check_finite), sources_(sources) {}

  Status VisitRows(const RowVisitor& visit, size_t chunk_bytes) const override {
    Buffers buffers;
    if (sources_ == Sources::kOnAnyThread) {
      const auto read = [&](const RowVisitor& next) {
        return from_.VisitRows([&](auto... chunk) { return PassOn(chunk..., buffers, next); }, chunk_bytes);
      };
      return RunAheadIfLarge(from_.rows, read, visit);
    }
    // Each chunk lasts for its visit, in which another thread may read it.
    const auto convert = [&](std::string_view place, std::span<const uint64_t> ids, ByteSpan rows) {
      return RunAheadIfLarge(
          ids.size(), [&](const RowVisitor& next) { return PassOn(place, ids, rows, buffers, next); }, visit);
    };
    return from_.VisitRows(convert, chunk_bytes);
  }

  Status VisitDeletes(const IdVisitor& visit) const override { return from_.source->VisitDeletes(visit); }
  Status VisitIds(const IdVisitor& visit) const override { return from_.source->VisitIds(visit); }

 private:
  struct Buffers {
    std::vector<float> widened;
    std::vector<std::byte> converted;
  };

  Status RunAheadIfLarge(uint64_t rows, const RowProducer& produce, const RowVisitor& visit) const {
    return rows * from_.shape.row_bytes() > kChunkBytes ? VisitRowsReadAhead(produce, visit) : produce(visit);
  }

  // In pieces that stay in the cache.
  Status PassOn(std::string_view place, std::span<const uint64_t> all_ids, ByteSpan all_rows,
                Buffers& buffers, const RowVisitor& visit) const {
    const size_t row_bytes = from_.shape.row_bytes();
    const size_t most = std::max<size_t>(1, kChunkBytes / (to_.row_bytes() + sizeof(uint64_t)));
    for (size_t first = 0; first < all_ids.size(); first += most) {
      const auto ids = all_ids.subspan(first, std::min(most, all_ids.size() - first));
      const ByteSpan rows = all_rows.subspan(first * row_bytes, ids.size() * row_bytes);
      if (!Convert(rows, buffers)) return Explain(place, ids, rows, buffers);
      SHEAF_TRY(visit(place, ids, to_ == from_.shape ? rows : ByteSpan(buffers.converted)));
    }
    return {};
  }

  // False if some row is refused.
  bool Convert(ByteSpan rows, Buffers& buffers) const {
    if (check_finite_ && !AreFinite(rows, from_.shape)) return false;
    if (to_ == from_.shape) return true;
    const size_t count = rows.size() / from_.shape.row_bytes();
    const size_t block = std::max<size_t>(1, kBlockValues / to_.dim);
    buffers.converted.resize(count * to_.row_bytes());
    for (size_t first = 0; first < count; first += block) {
      const size_t some = std::min(block, count - first);
      const ByteSpan values =
          AsFloat32(rows.subspan(first * from_.shape.row_bytes(), some * from_.shape.row_bytes()), buffers);
      const auto out = std::span(buffers.converted).subspan(first * to_.row_bytes(), some * to_.row_bytes());
      if (!RoundRows(values, to_, out)) return false;
    }
    return true;
  }

  ByteSpan AsFloat32(ByteSpan rows, Buffers& buffers) const {
    if (from_.shape.type == ElementType::kFloat32) return rows;
    buffers.widened.resize(rows.size() / ElementBytes(from_.shape.type));
    SHEAF_CHECK(Dequantize(from_.shape, rows, buffers.widened).ok());
    return std::as_bytes(std::span(buffers.widened));
  }

  Status Explain(std::string_view place, std::span<const uint64_t> ids, ByteSpan rows,
                 Buffers& buffers) const {
    const size_t row_bytes = from_.shape.row_bytes();
    for (size_t i = 0; i < ids.size(); ++i) {
      const ByteSpan row = rows.subspan(i * row_bytes, row_bytes);
      if (Convert(row, buffers)) continue;
      const std::string_view type = ElementTypeName(to_.type);
      if (!AreFinite(row, from_.shape) && (check_finite_ || IsRowwise(to_.type))) {
        return RefuseRow(from_.name, place, ids[i], "the row has a NaN or an infinity",
                         check_finite_ ? "" : Cat(", which ", type, " cannot hold"));
      }
      return RefuseRow(from_.name, place, ids[i], "a value would overflow ", type);
    }
    return Error(Code::kInvalidArgument, place, " changed while it was read");
  }

  const InputTable from_;
  const TableShape to_;
  const bool check_finite_;
  const Sources sources_;
};

// A pattern is as for --table.
bool Names(const std::string& choice, const std::string& table) {
  return choice == table || (IsPattern(choice) && AnswersTo(choice, table));
}

// Its own comes before a pattern's, and that before the one for all.
Result<std::optional<ElementType>> CastOf(const PerTable<ElementType>& casts, const std::string& table) {
  if (casts.named.contains(table)) return casts.For(table);
  const std::pair<const std::string, ElementType>* found = nullptr;
  for (const auto& cast : casts.named) {
    if (!Names(cast.first, table)) continue;
    if (found != nullptr && found->second != cast.second) {
      return Error(Code::kInvalidArgument, "table '", table, "' matches '", found->first, "' and '",
                   cast.first, "', which cast to different types: give it a cast of its own");
    }
    found = &cast;
  }
  return found != nullptr ? found->second : casts.all;
}

Result<TableShape> ShapeAfter(const InputTable& table, std::optional<ElementType> cast) {
  if (!cast || cast == table.shape.type) return table.shape;
  const std::string_view own = ElementTypeName(table.shape.type);
  if (!IsFloat(table.shape.type)) {
    return Error(Code::kInvalidArgument, table.origin, " holds ", own, ", and only floats can be cast. ",
                 "To leave this table as it is, give --cast ", table.name, "=", own);
  }
  if (!IsFloat(*cast) && !IsRowwise(*cast)) {
    return Error(Code::kInvalidArgument, "cannot cast table '", table.name, "' to ", ElementTypeName(*cast),
                 ", which has no scale: choose float32, float16, bfloat16, int8_rowwise or int4_rowwise");
  }
  const TableShape shape{table.shape.dim, *cast};
  SHEAF_TRY(ValidateShape(shape).Within(Cat("cannot cast table '", table.name, "' to ", ShapeText(shape))));
  return shape;
}

}  // namespace

bool IsCast(const PerTable<ElementType>& casts, const std::string& table) {
  const Result<std::optional<ElementType>> cast = CastOf(casts, table);
  return !cast.ok() || cast->has_value();
}

Status ConvertInput(const PerTable<ElementType>& casts, bool check_finite, Sources sources, Input& input) {
  std::map<std::string, ElementType> unknown = casts.named;
  for (const InputTable& table : input.tables) unknown.erase(table.name);
  std::erase_if(unknown, [&](const auto& cast) {
    return std::ranges::any_of(input.tables,
                               [&](const InputTable& table) { return Names(cast.first, table.name); });
  });
  if (!unknown.empty())
    return Error(Code::kInvalidArgument, "there is no table '", unknown.begin()->first, "' to cast");
  input.checks_values = check_finite;
  for (InputTable& table : input.tables) {
    if (table.shape.dim == 0) continue;
    SHEAF_ASSIGN(const std::optional<ElementType> cast, CastOf(casts, table.name));
    SHEAF_ASSIGN(const TableShape shape, ShapeAfter(table, cast));
    if (shape == table.shape && !check_finite) continue;
    table.source = std::make_shared<ConvertedRows>(table, shape, check_finite, sources);
    table.shape = shape;
  }
  return {};
}

Status NarrowFloat64(std::string_view table, std::string_view place, std::span<const uint64_t> ids,
                     ByteSpan rows, std::span<std::byte> out) {
  const lanes::DefaultMode mode;
  const size_t count = out.size() / sizeof(float);
  for (size_t i = 0; i < count; ++i) {
    const auto value = Load<double>(&rows[i * sizeof(double)]);
    const auto rounded = static_cast<float>(value);
    if (std::isinf(rounded) && !std::isinf(value))
      return RefuseRow(table, place, ids[i / (count / ids.size())], "a value would overflow float32");
    Store(&out[i * sizeof(float)], rounded);
  }
  return {};
}

}  // namespace sheaf
