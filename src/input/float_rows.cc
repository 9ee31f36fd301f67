#include "input/float_rows.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cfloat>
#include <cmath>
#include <cstring>

#include "base/bytes.h"
#include "base/cpu.h"
#include "batch/lanes.h"

namespace sheaf {
namespace {

// PyTorch's own width, which decides between 0 and -0 as a row's least value.
constexpr size_t kLanes = 8;
constexpr size_t kGroupRows = 16;
using Floats = lanes::Vector<float, kLanes>;
using Words = lanes::Vector<uint32_t, kLanes>;

constexpr uint32_t kSign = 0x8000'0000;
constexpr uint32_t kInfinity = 0x7f80'0000;
constexpr uint16_t kInfinityOfFloat16 = 0x7c00;
constexpr uint16_t kInfinityOfBfloat16 = kInfinity >> 16;
// Adding it rounds a small value to an integer, with ties to even, and leaves that in the low bits.
constexpr float kRounder = 0x1.8p23F;

// These have no branches, so that loops of them are vectorised. Both round to nearest, with ties to even.
[[gnu::always_inline]] inline uint32_t ToFloat16(uint32_t bits) {
  constexpr uint32_t kLeastNormal = (127 - 14) << 23;
  constexpr uint32_t kRebias = (127 - 15) << 23;
  const uint32_t size = bits & ~kSign;
  const uint32_t normal = (size - kRebias + 0xfff + ((size >> 13) & 1)) >> 13;
  // The floats from one half on are as far apart as float16's subnormals.
  const uint32_t subnormal =
      std::bit_cast<uint32_t>(std::bit_cast<float>(size) + 0.5F) - std::bit_cast<uint32_t>(0.5F);
  const uint32_t number = size < kLeastNormal ? subnormal : std::min<uint32_t>(normal, kInfinityOfFloat16);
  return ((bits & kSign) >> 16) | (size > kInfinity ? 0x7e00 | ((size >> 13) & 0x3ff) : number);
}

[[gnu::always_inline]] inline uint32_t ToBfloat16(uint32_t bits) {
  return (bits & ~kSign) > kInfinity ? 0xffff : (bits + 0x7fff + ((bits >> 16) & 1)) >> 16;
}

[[gnu::always_inline]] inline float FromFloat16(uint32_t half) {
  const float size = std::bit_cast<float>((half & 0x7fff) << 13) * 0x1p112F;
  return std::bit_cast<float>(std::bit_cast<uint32_t>(size) | ((half & 0x8000) << 16));
}

template <uint32_t (*kRound)(uint32_t), uint16_t kNarrowInfinity>
[[gnu::always_inline]] inline bool RoundEach(const std::byte* __restrict values, size_t count,
                                             std::byte* __restrict out) {
  uint32_t overflows = 0;
  for (size_t i = 0; i < count; ++i) {
    const auto bits = Load<uint32_t>(values + (i * sizeof(float)));
    const uint32_t rounded = kRound(bits);
    overflows |= (rounded & 0x7fff) == kNarrowInfinity ? (bits & ~kSign) ^ kInfinity : 0;
    Store(out + (i * sizeof(uint16_t)), static_cast<uint16_t>(rounded));
  }
  return overflows == 0;
}

SHEAF_VECTORISED bool RoundToFloat16(const std::byte* values, size_t count, std::byte* out) {
  return RoundEach<ToFloat16, kInfinityOfFloat16>(values, count, out);
}

SHEAF_VECTORISED bool RoundToBfloat16(const std::byte* values, size_t count, std::byte* out) {
  return RoundEach<ToBfloat16, kInfinityOfBfloat16>(values, count, out);
}

template <class Word>
[[gnu::always_inline]] inline bool NoneHasAllOf(Word exponent, const std::byte* values, size_t count) {
  Word most = 0;
  for (size_t i = 0; i < count; ++i)
    most = std::max<Word>(most, Load<Word>(values + (i * sizeof(Word))) & exponent);
  return most != exponent;
}

SHEAF_VECTORISED bool AreFiniteFloats(ByteSpan values, ElementType type) {
  if (type == ElementType::kFloat32) return NoneHasAllOf(kInfinity, values.data(), values.size() / 4);
  return NoneHasAllOf(type == ElementType::kFloat16 ? kInfinityOfFloat16 : kInfinityOfBfloat16, values.data(),
                      values.size() / 2);
}

struct Extent {
  float least = FLT_MAX;
  float most = -FLT_MAX;
};

[[gnu::always_inline]] inline Extent ExtentOf(const std::byte* row, size_t dim) {
  Extent extent;
  Floats least = extent.least - Floats{};
  Floats most = extent.most - Floats{};
  size_t i = 0;
  for (Floats some; i + kLanes <= dim; i += kLanes) {
    std::memcpy(&some, row + (i * sizeof(float)), sizeof some);
    least = least < some ? least : some;
    most = most > some ? most : some;
  }
  // Of equal values, the one in the lowest lane stays.
  const auto fold = [&](const Words& partners) __attribute__((always_inline)) {
    Floats lower{};
    Floats higher{};
    for (size_t lane = 0; lane < kLanes; ++lane) {
      lower[lane] = least[partners[lane]];
      higher[lane] = most[partners[lane]];
    }
    least = lower < least ? lower : least;
    most = higher > most ? higher : most;
  };
  fold(Words{1, 0, 3, 2, 5, 4, 7, 6});
  fold(Words{2, 3, 0, 1, 6, 7, 4, 5});
  fold(Words{4, 5, 6, 7, 0, 1, 2, 3});
  extent = {least[0], most[0]};
  for (; i < dim; ++i) {
    const auto value = Load<float>(row + (i * sizeof(float)));
    extent = {std::min(extent.least, value), std::max(extent.most, value)};
  }
  return extent;
}

// A row's codes are its values, less the bias, times the factor.
struct Coding {
  std::array<float, kGroupRows> bias;
  std::array<float, kGroupRows> factor;
  std::array<uint32_t, kGroupRows> stored_scale;
  std::array<uint32_t, kGroupRows> stored_bias;
};

// Of eight values, or of one. The code is in the low bits.
template <class Values>
[[gnu::always_inline]] inline void RoundToCodes(Values& values, float bias, float factor, float top) {
  values = (values - bias) * factor;
  values = values > 0 ? values : 0;
  values = (values < top ? values : top) + kRounder;
}

struct Int8 {
  static constexpr float kTop = 255;
  static constexpr size_t kCodesInByte = 1;
  using Stored = uint32_t;

  // False if it overflows.
  [[gnu::always_inline]] static bool Choose(Extent extent, size_t row, Coding& coding) {
    constexpr float kLeastRange = 1e-8F;
    const float range = extent.most - extent.least;
    coding.bias[row] = extent.least;
    coding.factor[row] = kTop / (range + kLeastRange);
    coding.stored_scale[row] = std::bit_cast<uint32_t>(range / kTop);
    coding.stored_bias[row] = std::bit_cast<uint32_t>(extent.least);
    return std::bit_cast<uint32_t>(range) != kInfinity;
  }

  [[gnu::always_inline]] static void StoreCodes(const Floats& codes, std::byte* out) {
    const auto bytes = reinterpret_cast<lanes::Vector<uint8_t, sizeof codes>>(codes);
    Store(out, __builtin_shufflevector(bytes, bytes, 0, 4, 8, 12, 16, 20, 24, 28));
  }
};

struct Int4 {
  static constexpr float kTop = 15;
  static constexpr size_t kCodesInByte = 2;
  using Stored = uint16_t;

  [[gnu::always_inline]] static bool Choose(Extent extent, size_t row, Coding& coding) {
    constexpr uint32_t kOne = 0x3c00;
    const uint32_t bias = ToFloat16(std::bit_cast<uint32_t>(extent.least));
    const uint32_t scale = ToFloat16(std::bit_cast<uint32_t>((extent.most - FromFloat16(bias)) / kTop));
    coding.stored_scale[row] = (scale & 0x7fff) == 0 ? kOne : scale;
    coding.stored_bias[row] = bias;
    coding.bias[row] = FromFloat16(bias);
    coding.factor[row] = 1 / FromFloat16(coding.stored_scale[row]);
    return std::max(bias & 0x7fff, scale & 0x7fff) < kInfinityOfFloat16;
  }

  [[gnu::always_inline]] static void StoreCodes(const Floats& codes, std::byte* out) {
    const auto pairs = reinterpret_cast<lanes::Vector<uint64_t, kLanes / 2>>(codes);
    const auto bytes =
        reinterpret_cast<lanes::Vector<uint8_t, sizeof codes>>((pairs & 15) | ((pairs >> 32) << 4));
    Store(out, __builtin_shufflevector(bytes, bytes, 0, 8, 16, 24));
  }
};

template <class Type>
[[gnu::always_inline]] inline void Encode(const std::byte* row, size_t dim, float bias, float factor,
                                          std::byte* out) {
  size_t i = 0;
  for (Floats some; i + kLanes <= dim; i += kLanes) {
    std::memcpy(&some, row + (i * sizeof(float)), sizeof some);
    RoundToCodes(some, bias, factor, Type::kTop);
    Type::StoreCodes(some, out + (i / Type::kCodesInByte));
  }
  for (; i < dim; ++i) {
    auto one = Load<float>(row + (i * sizeof(float)));
    RoundToCodes(one, bias, factor, Type::kTop);
    const auto code = static_cast<std::byte>(std::bit_cast<uint32_t>(one));
    std::byte& place = out[i / Type::kCodesInByte];
    place = i % Type::kCodesInByte == 0 ? code : place | (code << 4);
  }
}

// A row's scale takes a long chain of steps, so a group's are worked out side by side.
template <class Type>
[[gnu::always_inline]] inline bool Pack(const std::byte* values, size_t rows, size_t dim, std::byte* out) {
  using Stored = typename Type::Stored;
  std::array<Extent, kGroupRows> extents;
  extents.fill({0, 0});
  Coding coding{};
  for (size_t count = 0; rows > 0; rows -= count) {
    count = std::min(rows, kGroupRows);
    for (size_t row = 0; row < count; ++row)
      extents[row] = ExtentOf(values + (row * dim * sizeof(float)), dim);
    uint32_t overflows = 0;
    for (size_t row = 0; row < kGroupRows; ++row)
      overflows |= Type::Choose(extents[row], row, coding) ? 0 : 1;
    if (overflows != 0) return false;
    for (size_t row = 0; row < count; ++row, values += dim * sizeof(float)) {
      Encode<Type>(values, dim, coding.bias[row], coding.factor[row], out);
      out += dim / Type::kCodesInByte;
      Store(out, std::array{static_cast<Stored>(coding.stored_scale[row]),
                            static_cast<Stored>(coding.stored_bias[row])});
      out += 2 * sizeof(Stored);
    }
  }
  return true;
}

SHEAF_VECTORISED bool PackInt8(const std::byte* values, size_t rows, size_t dim, std::byte* out) {
  return Pack<Int8>(values, rows, dim, out);
}

SHEAF_VECTORISED bool PackInt4(const std::byte* values, size_t rows, size_t dim, std::byte* out) {
  return Pack<Int4>(values, rows, dim, out);
}

}  // namespace

bool RoundRows(ByteSpan values, TableShape shape, std::span<std::byte> out) {
  const lanes::DefaultMode mode;
  const size_t rows = out.size() / shape.row_bytes();
  if (IsRowwise(shape.type) && !AreFiniteFloats(values, ElementType::kFloat32)) return false;
  switch (shape.type) {
    case ElementType::kFloat16:
      return RoundToFloat16(values.data(), rows * shape.dim, out.data());
    case ElementType::kBfloat16:
      return RoundToBfloat16(values.data(), rows * shape.dim, out.data());
    case ElementType::kInt8Rowwise:
      return PackInt8(values.data(), rows, shape.dim, out.data());
    case ElementType::kInt4Rowwise:
      return PackInt4(values.data(), rows, shape.dim, out.data());
    default:
      std::ranges::copy(values, out.begin());
      return true;
  }
}

bool AreFinite(ByteSpan rows, TableShape shape) {
  if (!IsRowwise(shape.type)) return !IsFloat(shape.type) || AreFiniteFloats(rows, shape.type);
  const size_t row_bytes = shape.row_bytes();
  const size_t tail = TableShape{0, shape.type}.row_bytes();
  const ElementType type =
      shape.type == ElementType::kInt8Rowwise ? ElementType::kFloat32 : ElementType::kFloat16;
  for (; !rows.empty(); rows = rows.subspan(row_bytes)) {
    if (!AreFiniteFloats(rows.subspan(row_bytes - tail, tail), type)) return false;
  }
  return true;
}

}  // namespace sheaf
