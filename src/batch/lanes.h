// Decodes a row's elements to float32, several at a time. Every processor gives the same bits, provided that
// the including file is compiled with -ffp-contract=off.
#pragma once

#include <cfenv>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "sheaf/table.h"

namespace sheaf::lanes {

template <class T, size_t kLanes>
using Vector [[gnu::vector_size(kLanes * sizeof(T))]] = T;

enum class Isa : uint8_t { kAny, kAvx2, kAvx512 };

constexpr size_t MostLanes(Isa isa) { return isa == Isa::kAvx512 ? 16 : 8; }

// The byte of a row in which an element begins.
constexpr size_t OffsetOf(ElementType type, size_t element) {
  return type == ElementType::kInt4Rowwise ? element / 2 : element * ElementBytes(type);
}

// While it lives, its thread has the default floating-point mode, whatever the host has set.
class DefaultMode {
 public:
  DefaultMode() {
    std::fegetenv(&hosts_);
    std::fesetenv(FE_DFL_ENV);
  }
  DefaultMode(const DefaultMode&) = delete;
  DefaultMode& operator=(const DefaultMode&) = delete;
  ~DefaultMode() { std::fesetenv(&hosts_); }

 private:
  std::fenv_t hosts_{};
};

// An instruction's operand in memory. Intrinsics cannot be used in a template that serves several targets.
template <size_t kBytes>
[[gnu::always_inline]] inline auto& Operand(const std::byte* at) {
  return *reinterpret_cast<const std::byte(*)[kBytes]>(at);  // NOLINT(*-c-arrays)
}

template <size_t kLanes>
[[gnu::always_inline]] inline void WidenFloat16(const Vector<uint32_t, kLanes>& bits,
                                                Vector<float, kLanes>& values) {
  using Floats = Vector<float, kLanes>;
  using Words = Vector<uint32_t, kLanes>;
  constexpr uint32_t kRebias = (127 - 15) << 23;
  const Words exponent = bits & 0x7c00;
  const Words normal = ((bits & 0x7fff) << 13) + kRebias;
  const Floats subnormal =
      __builtin_convertvector(reinterpret_cast<Vector<int32_t, kLanes>>(bits & 0x3ff), Floats) * 0x1p-24F;
  const Words finite = exponent == 0 ? reinterpret_cast<Words>(subnormal) : normal;
  values =
      reinterpret_cast<Floats>(((bits & 0x8000) << 16) | (exponent == 0x7c00 ? normal + kRebias : finite));
}

// Widens the elements from number `first` on, exactly. Those of a row-wise type are its codes.
template <Isa kIsa, ElementType kType, size_t kLanes>
[[gnu::always_inline]] inline void Widen(const std::byte* row, size_t first, Vector<float, kLanes>& values) {
  using enum ElementType;
  using Floats = Vector<float, kLanes>;
  using Ints = Vector<int32_t, kLanes>;
  constexpr bool kByInstruction = kIsa != Isa::kAny && kLanes > 1;
  const std::byte* const at = row + OffsetOf(kType, first);
  Ints ints{};
  if constexpr (kType == kFloat32) {
    std::memcpy(&values, at, sizeof values);
  } else if constexpr (kType == kInt4Rowwise && kLanes == 1) {
    values[0] = static_cast<float>((std::to_integer<int>(*at) >> (first % 2 * 4)) & 15);
  } else if constexpr (kType == kInt4Rowwise && kLanes == 8) {
    int32_t codes = 0;
    std::memcpy(&codes, at, sizeof codes);
    values = __builtin_convertvector(((ints + codes) >> Ints{0, 4, 8, 12, 16, 20, 24, 28}) & 15, Floats);
  } else if constexpr (kType == kInt4Rowwise) {
    // The upper eight lanes take the second word. The permutation looks only at a lane's low four bits.
    constexpr Floats kCodes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    asm("vpbroadcastd %1, %0" : "=v"(ints) : "m"(Operand<4>(at)));
    asm("vpbroadcastd %1, %0%{%2%}" : "+v"(ints) : "m"(Operand<4>(at + 4)), "Yk"(uint16_t{0xff00}));
    ints >>= Ints{0, 4, 8, 12, 16, 20, 24, 28, 0, 4, 8, 12, 16, 20, 24, 28};
    asm("vpermps %2, %1, %0" : "=v"(values) : "v"(ints), "v"(kCodes));
  } else if constexpr (ElementBytes(kType) == 1) {
    if constexpr (!kByInstruction) {
      Vector<std::conditional_t<kType == kInt8, int8_t, uint8_t>, kLanes> bytes;
      std::memcpy(&bytes, at, sizeof bytes);
      ints = __builtin_convertvector(bytes, Ints);
    } else if constexpr (kType == kInt8) {
      asm("vpmovsxbd %1, %0" : "=v"(ints) : "m"(Operand<kLanes>(at)));
    } else {
      asm("vpmovzxbd %1, %0" : "=v"(ints) : "m"(Operand<kLanes>(at)));
    }
    values = __builtin_convertvector(ints, Floats);
  } else if constexpr (kByInstruction && kType == kFloat16) {
    asm("vcvtph2ps %1, %0" : "=v"(values) : "m"(Operand<kLanes * 2>(at)));
  } else if constexpr (kByInstruction) {
    asm("vpmovzxwd %1, %0" : "=v"(ints) : "m"(Operand<kLanes * 2>(at)));
    values = reinterpret_cast<Floats>(ints << 16);
  } else {
    Vector<uint16_t, kLanes> halves;
    std::memcpy(&halves, at, sizeof halves);
    const auto bits = __builtin_convertvector(halves, Vector<uint32_t, kLanes>);
    values = reinterpret_cast<Floats>(bits << 16);
    if constexpr (kType == kFloat16) WidenFloat16<kLanes>(bits, values);
  }
}

// Of a row of a row-wise type: a value is its code times the scale, plus the bias.
struct Scaling {
  float scale = 1;
  float bias = 0;
};

template <Isa kIsa, ElementType kType>
[[gnu::always_inline]] inline Scaling ScalingOf(const std::byte* row, size_t dim) {
  Vector<float, 4> both = {1, 0};
  if constexpr (kType == ElementType::kInt8Rowwise) {
    Scaling scaling;
    std::memcpy(&scaling.scale, row + dim, sizeof(float));
    std::memcpy(&scaling.bias, row + dim + sizeof(float), sizeof(float));
    return scaling;
  } else if constexpr (kType == ElementType::kInt4Rowwise) {
    uint32_t halves = 0;
    std::memcpy(&halves, row + (dim / 2), sizeof halves);
    if constexpr (kIsa == Isa::kAny) {
      WidenFloat16<4>(Vector<uint32_t, 4>{halves & 0xffff, halves >> 16}, both);
    } else {
      asm("vcvtph2ps %1, %0" : "=x"(both) : "x"(Vector<uint32_t, 4>{halves}));
    }
  }
  return {both[0], both[1]};
}

// Adds `values * factor` to `total`, and rounds once.
template <Isa kIsa, size_t kLanes>
[[gnu::always_inline]] inline void AddFused(const Vector<float, kLanes>& values, float factor,
                                            Vector<float, kLanes>& total) {
  if constexpr (kIsa != Isa::kAny && kLanes > 1) {
    asm("vfmadd231ps %2, %1, %0" : "+v"(total) : "v"(values), "v"(factor - Vector<float, kLanes>{}));
  } else {
    for (size_t i = 0; i < kLanes; ++i) total[i] = std::fma(values[i], factor, total[i]);
  }
}

// Not SHEAF_VECTORISED, since no compiler's clone would use the instructions above.
#if defined(__x86_64__) && !defined(__clang__)
inline Isa BestIsa() {
  if (__builtin_cpu_supports("x86-64-v4")) return Isa::kAvx512;
  return __builtin_cpu_supports("x86-64-v3") ? Isa::kAvx2 : Isa::kAny;
}

template <ElementType kType, class Work>
[[gnu::target("avx2,f16c,fma")]] void RunWithAvx2(Work& work) {
  work.template Run<Isa::kAvx2, kType>();
}

template <ElementType kType, class Work>
[[gnu::target("avx512f,avx512vl,f16c,fma")]] void RunWithAvx512(Work& work) {
  work.template Run<Isa::kAvx512, kType>();
}
#else
inline Isa BestIsa() { return Isa::kAny; }
#endif

template <ElementType kType, class Work>
[[gnu::noinline]] void RunAs([[maybe_unused]] Isa isa, Work& work) {
#if defined(__x86_64__) && !defined(__clang__)
  if (isa == Isa::kAvx512) return RunWithAvx512<kType>(work);
  if (isa == Isa::kAvx2) return RunWithAvx2<kType>(work);
#endif
  work.template Run<Isa::kAny, kType>();
}

// Calls `work.Run<isa, type>()`, which must be always_inline. `isa` is at most BestIsa().
template <class Work>
void Run(Isa isa, ElementType type, Work& work) {
  using enum ElementType;
  switch (type) {
    case kFloat32:
      return RunAs<kFloat32>(isa, work);
    case kFloat16:
      return RunAs<kFloat16>(isa, work);
    case kBfloat16:
      return RunAs<kBfloat16>(isa, work);
    case kInt8:
      return RunAs<kInt8>(isa, work);
    case kUint8:
      return RunAs<kUint8>(isa, work);
    case kInt8Rowwise:
      return RunAs<kInt8Rowwise>(isa, work);
    case kInt4Rowwise:
      return RunAs<kInt4Rowwise>(isa, work);
  }
}

}  // namespace sheaf::lanes
