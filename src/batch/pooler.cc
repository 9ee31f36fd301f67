// Compiled with -ffp-contract=off, so that every processor rounds alike.
#include "batch/pooler.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/cpu.h"
#include "base/status.h"

namespace sheaf {
namespace {

template <class T, size_t kLanes>
using Vector [[gnu::vector_size(kLanes * sizeof(T))]] = T;

// Widens that many elements, exactly, and adds them to `sum`.
template <ElementType kType, size_t kLanes>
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
  if (pooling.vectors.size() >= floats && pooling.bag_statuses.size() >= bags && statuses.size() >= request.ids.size())
    return {};
  return Error(Code::kInvalidArgument, "the answer needs ", floats, " floats, ", bags, " statuses of bags and ",
               request.ids.size(), " of IDs, but there is room for ", pooling.vectors.size(), ", ",
               pooling.bag_statuses.size(), " and ", statuses.size());
}

[[gnu::always_inline]] inline void Pooler::CloseBag() {
  RowStatus status = found_ > 0 ? RowStatus::kFound : RowStatus::kMissing;
  if (unavailable_) {
    status = RowStatus::kUnavailable;
    std::fill_n(sum_, shape_.dim, 0.0F);
  } else if (mode_ == PoolMode::kMean && found_ > 1) {
    for (float& element : std::span(sum_, shape_.dim)) element /= static_cast<float>(found_);
  }
  pooling_.bag_statuses[bag_++] = status;
  sum_ += shape_.dim;
  found_ = 0;
  unavailable_ = false;
}

// Closes the empty ones on the way.
[[gnu::always_inline]] inline void Pooler::OpenNextBag() {
  for (; bag_ < pooling_.lengths.size(); CloseBag()) {
    for (; bag_ == features_end_; ++next_feature_) {
      const PooledFeature& feature = pooling_.features[next_feature_];
      features_end_ += feature.bags;
      mode_ = feature.mode;
      shape_ = shapes_[next_feature_];
      std::fill_n(sum_, size_t{feature.bags} * shape_.dim, 0.0F);
    }
    awaited_ = pooling_.lengths[bag_];
    if (awaited_ > 0) return;
  }
}

Pooler::Pooler(const Pooling& pooling, std::span<const TableShape> shapes)
    : pooling_(pooling),
      shapes_(shapes),
      weight_(pooling.weights.empty() ? nullptr : pooling.weights.data()),
      sum_(pooling.vectors.data()) {
  OpenNextBag();
}

template <ElementType kType>
[[gnu::always_inline]] inline void Pooler::AddRows(std::span<const std::byte* const> rows, const RowStatus* statuses) {
  constexpr size_t kLanes = 8;
  const size_t dim = shape_.dim;
  float* const sum = sum_;
  const float* const weights = weight_;
  size_t found = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (statuses[i] != RowStatus::kFound) {
      unavailable_ |= statuses[i] == RowStatus::kUnavailable;
      continue;
    }
    ++found;
    const std::byte* const row = rows[i];
    const float* const weight = weights != nullptr ? weights + i : nullptr;
    size_t at = 0;
    for (; at + kLanes <= dim; at += kLanes)
      AddLanes<kType, kLanes>(row + (at * ElementBytes(kType)), weight, sum + at);
    for (; at < dim; ++at) AddLanes<kType, 1>(row + (at * ElementBytes(kType)), weight, sum + at);
  }
  found_ += found;
}

SHEAF_VECTORISED void Pooler::Add(std::span<const std::byte* const> rows, const RowStatus* statuses) {
  while (!rows.empty()) {
    const std::span own = rows.first(std::min(rows.size(), awaited_));
    switch (shape_.type) {
      case ElementType::kFloat32: AddRows<ElementType::kFloat32>(own, statuses); break;
      case ElementType::kFloat16: AddRows<ElementType::kFloat16>(own, statuses); break;
      case ElementType::kBfloat16: AddRows<ElementType::kBfloat16>(own, statuses); break;
      case ElementType::kInt8: AddRows<ElementType::kInt8>(own, statuses); break;
      case ElementType::kUint8: AddRows<ElementType::kUint8>(own, statuses); break;
    }
    rows = rows.subspan(own.size());
    statuses += own.size();
    if (weight_ != nullptr) weight_ += own.size();
    awaited_ -= own.size();
    if (awaited_ > 0) return;
    CloseBag();
    OpenNextBag();
  }
}

}  // namespace sheaf
