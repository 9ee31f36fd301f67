#include "batch/dequantize.h"

#include "base/status.h"
#include "model/manifest.h"

namespace sheaf {
namespace {

using lanes::Isa;

// Decodes a row from element `first` on.
template <Isa kIsa, ElementType kType, size_t kLanes>
[[gnu::always_inline]] inline void DecodeRow(const std::byte* row, lanes::Scaling scaling, size_t first,
                                             size_t dim, float* out) {
  using Floats = lanes::Vector<float, kLanes>;
  for (; first + kLanes <= dim; first += kLanes) {
    Floats values;
    lanes::Widen<kIsa, kType, kLanes>(row, first, values);
    if constexpr (IsRowwise(kType)) {
      Floats total = scaling.bias - Floats{};
      lanes::AddFused<kIsa, kLanes>(values, scaling.scale, total);
      values = total;
    }
    std::memcpy(out + first, &values, sizeof values);
  }
  if constexpr (kLanes > 1) DecodeRow<kIsa, kType, kLanes == 16 ? 8 : 1>(row, scaling, first, dim, out);
}

struct Decoding {
  template <Isa kIsa, ElementType kType>
  [[gnu::always_inline]] void Run() const {
    const size_t dim = shape.dim;
    const size_t row_bytes = shape.row_bytes();
    float* out = values;
    for (std::span rest = rows; !rest.empty(); rest = rest.subspan(row_bytes), out += dim) {
      const lanes::Scaling scaling = lanes::ScalingOf<kIsa, kType>(rest.data(), dim);
      DecodeRow<kIsa, kType, lanes::MostLanes(kIsa)>(rest.data(), scaling, 0, dim, out);
    }
  }

  TableShape shape;
  std::span<const std::byte> rows;
  float* values;
};

}  // namespace

Status DecodeRows(Isa isa, TableShape shape, std::span<const std::byte> rows, std::span<float> values) {
  SHEAF_TRY(ValidateShape(shape));
  if (rows.size() % shape.row_bytes() != 0)
    return Error(Code::kInvalidArgument, rows.size(), " bytes are not whole rows of ", shape.row_bytes());
  if (const size_t floats = rows.size() / shape.row_bytes() * shape.dim; floats > values.size())
    return Error(Code::kInvalidArgument, "the rows need ", floats, " floats, but there is room for ",
                 values.size());
  const lanes::DefaultMode mode;
  const Decoding decoding{shape, rows, values.data()};
  lanes::Run(isa, shape.type, decoding);
  return {};
}

Status Dequantize(TableShape shape, std::span<const std::byte> rows, std::span<float> values) {
  return DecodeRows(lanes::BestIsa(), shape, rows, values);
}

}  // namespace sheaf
