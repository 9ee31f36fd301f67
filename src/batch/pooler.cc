// Compiled with -ffp-contract=off, so that every processor rounds alike.
#include "batch/pooler.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/status.h"

namespace sheaf {
namespace {

template <class T, size_t kLanes>
using Vector [[gnu::vector_size(kLanes * sizeof(T))]] = T;

// Widens that many elements, exactly, and adds them to `sum`.
template <bool kAvx2, ElementType kType, size_t kLanes>
[[gnu::always_inline]] inline void AddLanes(const std::byte* row, const float* weight, float* sum) {
  using Floats = Vector<float, kLanes>;
  using Words = Vector<uint32_t, kLanes>;
  Floats values;
  if constexpr (kType == ElementType::kFloat32) {
    std::memcpy(&values, row, sizeof values);
  } else if constexpr (ElementBytes(kType) == 1) {
    Vector<std::conditional_t<kType == ElementType::kInt8, int8_t, uint8_t>, kLanes> bytes;
    std::memcpy(&bytes, row, sizeof bytes);
    values = __builtin_convertvector(__builtin_convertvector(bytes, Vector<int32_t, kLanes>), Floats);
  } else if constexpr (kAvx2 && kType == ElementType::kFloat16) {
    Vector<uint16_t, kLanes> halves;
    std::memcpy(&halves, row, sizeof halves);
    asm("vcvtph2ps %1, %0" : "=x"(values) : "x"(halves));
  } else {
    Vector<uint16_t, kLanes> halves;
    std::memcpy(&halves, row, sizeof halves);
    const Words bits = __builtin_convertvector(halves, Words);
    Words widened = bits << 16;
    if constexpr (kType == ElementType::kFloat16) {
      constexpr uint32_t kRebias = (127 - 15) << 23;
      const Words exponent = bits & 0x7c00;
      const Words normal = ((bits & 0x7fff) << 13) + kRebias;
      const Floats subnormal =
          __builtin_convertvector(reinterpret_cast<Vector<int32_t, kLanes>>(bits & 0x3ff), Floats) * 0x1p-24F;
      const Words finite = exponent == 0 ? reinterpret_cast<Words>(subnormal) : normal;
      widened = (widened & 0x8000'0000) | (exponent == 0x7c00 ? normal + kRebias : finite);
    }
    values = reinterpret_cast<Floats>(widened);
  }
  if (weight != nullptr) values *= *weight;
  Floats total;
  std::memcpy(&total, sum, sizeof total);
  total += values;
  std::memcpy(sum, &total, sizeof total);
}

}  // namespace

Result<size_t> PooledFloats(const Pooling& pooling, std::span<const uint32_t> lengths,
                            std::span<const TableShape> shapes) {
  const auto wrong = [](const auto&... why) { return Error(Code::kInvalidArgument, "pooling: ", why...); };
  if (pooling.features.size() != lengths.size())
    return wrong("it has ", pooling.features.size(), " features, but the request has ", lengths.size());
  std::span<const uint32_t> rest = pooling.lengths;
  size_t floats = 0;
  size_t ids = 0;
  for (size_t i = 0; i < lengths.size(); ++i) {
    const auto [bags, mode] = pooling.features[i];
    if (mode > PoolMode::kMean) return wrong("feature ", i, " has no known mode");
    if (bags > rest.size()) return wrong("there are more bags than the ", pooling.lengths.size(), " lengths");
    const std::span own = std::exchange(rest, rest.subspan(bags)).first(bags);
    if (const uint64_t total = std::accumulate(own.begin(), own.end(), uint64_t{0}); total != lengths[i])
      return wrong("the bags of feature ", i, " hold ", total, " IDs, but it has ", lengths[i]);
    floats += size_t{bags} * shapes[i].dim;
    ids += lengths[i];
  }
  if (!rest.empty()) return wrong("there are ", rest.size(), " more lengths than bags");
  if (!pooling.weights.empty() && pooling.weights.size() != ids)
    return wrong("there are ", pooling.weights.size(), " weights for ", ids, " IDs");
  if (floats > kMaxAnswerBytes / sizeof(float)) {
    return Error(Code::kTooLarge, "an answer has at most ", kMaxAnswerBytes, " bytes of vectors, not ",
                 floats * sizeof(float));
  }
  return floats;
}

Status CheckRoom(const Request& request, std::span<const TableShape> shapes, const Pooling& pooling,
                 std::span<RowStatus> statuses) {
  SHEAF_ASSIGN(const size_t floats, PooledFloats(pooling, request.lengths, shapes));
  const size_t bags = pooling.lengths.size();
  if (pooling.vectors.size() >= floats && pooling.bag_statuses.size() >= bags &&
      statuses.size() >= request.ids.size())
    return {};
  return Error(Code::kInvalidArgument, "the answer needs ", floats, " floats, ", bags,
               " statuses of bags and ", request.ids.size(), " of IDs, but there is room for ",
               pooling.vectors.size(), ", ", pooling.bag_statuses.size(), " and ", statuses.size());
}

// Passes features that have no bags.
void Pooler::OpenFeature() {
  while (bag_ == features_end_ && next_feature_ < shapes_.size()) {
    const PooledFeature& feature = pooling_.features[next_feature_];
    features_end_ += feature.bags;
    mode_ = feature.mode;
    shape_ = shapes_[next_feature_++];
  }
}

Pooler::Pooler(const Pooling& pooling, std::span<const TableShape> shapes)
    : pooling_(pooling),
      shapes_(shapes),
      weights_(pooling.weights.empty() ? nullptr : pooling.weights.data()),
      sum_(pooling.vectors.data()) {
  std::fegetenv(&hosts_mode_);
  std::fesetenv(FE_DFL_ENV);
  Add({}, nullptr);  // closes the empty bags at the start
}

Pooler::~Pooler() { std::fesetenv(&hosts_mode_); }

// Goes on until the feature ends or a bag needs more rows, and returns how many it took. With a constant
// `kDim`, the sum stays in registers.
template <bool kAvx2, ElementType kType, size_t kDim>
[[gnu::always_inline]] inline size_t Pooler::AddBags(std::span<const std::byte* const> rows,
                                                     const RowStatus* statuses) {
  constexpr size_t kLanes = 8;
  const size_t dim = kDim != 0 ? kDim : shape_.dim;
  const uint32_t* const lengths = pooling_.lengths.data();
  RowStatus* const bag_statuses = pooling_.bag_statuses.data();
  const float* const weights = weights_;
  const size_t end = features_end_;
  const bool is_mean = mode_ == PoolMode::kMean;
  float* out = sum_;
  size_t bag = bag_;
  OpenBag open = open_;
  size_t i = 0;
  for (; bag < end; ++bag, out += dim, open = {}) {
    Vector<float, kLanes> registers[std::max<size_t>(kDim / kLanes, 1)] =
        {};  // NOLINT(*-c-arrays): keeps the attribute
    float* const sum = kDim != 0 ? reinterpret_cast<float*>(registers) : out;
    if (kDim != 0 && open.added > 0) std::memcpy(sum, out, dim * sizeof(float));
    if (kDim == 0 && open.added == 0) std::fill_n(sum, dim, 0.0F);
    const size_t count = std::min<size_t>(lengths[bag] - open.added, rows.size() - i);
    for (const size_t last = i + count; i < last; ++i) {
      if (statuses[i] != RowStatus::kFound) {
        open.unavailable |= statuses[i] == RowStatus::kUnavailable;
        continue;
      }
      ++open.found;
      const std::byte* const row = rows[i];
      const float* const weight = weights != nullptr ? weights + i : nullptr;
      size_t at = 0;
#pragma GCC unroll 4
      for (; at + kLanes <= dim; at += kLanes)
        AddLanes<kAvx2, kType, kLanes>(row + (at * ElementBytes(kType)), weight, sum + at);
      for (; at < dim; ++at) AddLanes<false, kType, 1>(row + (at * ElementBytes(kType)), weight, sum + at);
    }
    if (kDim != 0) {
#pragma GCC unroll 4
      for (size_t at = 0; at != kDim / kLanes; ++at) {
        const Vector<float, kLanes> lanes = registers[at];
        std::memcpy(out + (at * kLanes), &lanes, sizeof lanes);
      }
    }
    open.added += count;
    if (open.added < lengths[bag]) break;

    bag_statuses[bag] = open.found > 0 ? RowStatus::kFound : RowStatus::kMissing;
    if (open.unavailable) {
      bag_statuses[bag] = RowStatus::kUnavailable;
      std::fill_n(out, dim, 0.0F);
    } else if (is_mean && open.found > 1) {
      for (float& element : std::span(out, dim)) element /= static_cast<float>(open.found);
    }
  }
  sum_ = out;
  bag_ = bag;
  open_ = open;
  if (weights != nullptr) weights_ += i;
  return i;
}

template <bool kAvx2>
[[gnu::always_inline]] inline size_t Pooler::AddToFeature(std::span<const std::byte* const> rows,
                                                          const RowStatus* statuses) {
  using enum ElementType;
  switch (shape_.type) {
    case kFloat32:
      if (shape_.dim == 16) return AddBags<kAvx2, kFloat32, 16>(rows, statuses);
      if (shape_.dim == 32) return AddBags<kAvx2, kFloat32, 32>(rows, statuses);
      return AddBags<kAvx2, kFloat32, 0>(rows, statuses);
    case kFloat16:
      if (shape_.dim == 16) return AddBags<kAvx2, kFloat16, 16>(rows, statuses);
      if (shape_.dim == 32) return AddBags<kAvx2, kFloat16, 32>(rows, statuses);
      return AddBags<kAvx2, kFloat16, 0>(rows, statuses);
    case kBfloat16:
      return AddBags<kAvx2, kBfloat16, 0>(rows, statuses);
    case kInt8:
      return AddBags<kAvx2, kInt8, 0>(rows, statuses);
    default:
      return AddBags<kAvx2, kUint8, 0>(rows, statuses);
  }
}

// Not SHEAF_VECTORISED, since no compiler's clone would use the instruction that widens float16.
#if defined(__x86_64__) && !defined(__clang__)
[[gnu::target("avx2,f16c")]] size_t Pooler::AddWithAvx2(std::span<const std::byte* const> rows,
                                                        const RowStatus* statuses) {
  return AddToFeature<true>(rows, statuses);
}
#endif

void Pooler::Add(std::span<const std::byte* const> rows, const RowStatus* statuses) {
  const auto add = [&] {
#if defined(__x86_64__) && !defined(__clang__)
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("f16c")) return AddWithAvx2(rows, statuses);
#endif
    return AddToFeature<false>(rows, statuses);
  };
  do {
    OpenFeature();
    const size_t taken = add();
    rows = rows.subspan(taken);
    statuses += taken;
  } while (bag_ == features_end_ && bag_ < pooling_.lengths.size());
}

}  // namespace sheaf
