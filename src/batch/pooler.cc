// Compiled with -ffp-contract=off, so that every processor rounds alike.
#include "batch/pooler.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/status.h"

namespace sheaf {
namespace {

using lanes::Isa;

// Some rows of one bag.
struct Stretch {
  std::span<const std::byte* const> rows;
  const RowStatus* statuses;
  const float* weights;  // or null
  size_t dim;
  bool starts_bag;
  float* sum;
  // What AddBlock() saw.
  uint32_t absent = 0;
  bool unavailable = false;
};

// Adds up `kVectors * kLanes` columns, in registers.
template <Isa kIsa, ElementType kType, bool kWeighted, size_t kLanes, size_t kVectors>
[[gnu::always_inline]] inline void AddBlock(Stretch& stretch, size_t first) {
  using Floats = lanes::Vector<float, kLanes>;
  float* const out = stretch.sum + first;
  Floats totals[kVectors];  // NOLINT(*-c-arrays): keeps the attribute
#pragma GCC unroll 8
  for (size_t v = 0; v < kVectors; ++v) {
    Floats total{};
    if (!stretch.starts_bag) [[unlikely]]
      std::memcpy(&total, out + (v * kLanes), sizeof total);
    totals[v] = total;
  }
  stretch.absent = 0;
  for (size_t i = 0; i < stretch.rows.size(); ++i) {
    if (stretch.statuses[i] != RowStatus::kFound) [[unlikely]] {
      ++stretch.absent;
      stretch.unavailable |= stretch.statuses[i] == RowStatus::kUnavailable;
      continue;
    }
    const std::byte* const row = stretch.rows[i];
    const float weight = kWeighted ? stretch.weights[i] : 1.0F;
    const auto [scale, bias] = lanes::ScalingOf<kIsa, kType>(row, stretch.dim);
    // Only a block of one column can start within a byte, and an even dimension leaves none.
    const std::byte* block = row + lanes::OffsetOf(kType, first);
    asm("" : "+r"(block));  // or GCC spends a register on each vector's offset
#pragma GCC unroll 8
    for (size_t v = 0; v < kVectors; ++v) {
      Floats values;
      lanes::Widen<kIsa, kType, kLanes>(block, v * kLanes, values);
      if constexpr (IsRowwise(kType)) {
        Floats total = totals[v] + (bias * weight);
        lanes::AddFused<kIsa, kLanes>(values, scale * weight, total);
        totals[v] = total;
      } else {
        totals[v] += values * weight;
      }
    }
  }
#pragma GCC unroll 8
  for (size_t v = 0; v < kVectors; ++v) {
    const Floats total = totals[v];
    std::memcpy(out + (v * kLanes), &total, sizeof total);
  }
}

// Adds up the columns from `first` on, in blocks of `kColumns` and then in ever narrower ones.
template <Isa kIsa, ElementType kType, bool kWeighted,
          size_t kColumns = (kIsa == Isa::kAny ? 1 : 8) * lanes::MostLanes(kIsa)>
[[gnu::always_inline]] inline void AddColumns(Stretch& stretch, size_t first = 0) {
  constexpr size_t kLanes = kColumns < 8 ? 1 : std::min(kColumns, lanes::MostLanes(kIsa));
  for (; first + kColumns <= stretch.dim; first += kColumns)
    AddBlock<kIsa, kType, kWeighted, kLanes, kColumns / kLanes>(stretch, first);
  if constexpr (kColumns > 1) {
    if (first < stretch.dim) AddColumns<kIsa, kType, kWeighted, kColumns / 2>(stretch, first);
  }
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
    if (mode > PoolMode::kNone) return wrong("feature ", i, " has no known mode");
    ids += lengths[i];
    if (mode == PoolMode::kNone && bags != 0) return wrong("feature ", i, " is not pooled, but has bags");
    if (mode == PoolMode::kNone) continue;
    if (bags > rest.size()) return wrong("there are more bags than the ", pooling.lengths.size(), " lengths");
    const std::span own = std::exchange(rest, rest.subspan(bags)).first(bags);
    if (const uint64_t total = std::accumulate(own.begin(), own.end(), uint64_t{0}); total != lengths[i])
      return wrong("the bags of feature ", i, " hold ", total, " IDs, but it has ", lengths[i]);
    floats += size_t{bags} * shapes[i].dim;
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

size_t UnpooledBytes(const Pooling& pooling, std::span<const uint32_t> lengths,
                     std::span<const TableShape> shapes) {
  size_t bytes = 0;
  for (size_t i = 0; i < shapes.size(); ++i) {
    if (pooling.features[i].mode == PoolMode::kNone) bytes += lengths[i] * shapes[i].row_bytes();
  }
  return bytes;
}

Status CheckRoom(const Request& request, std::span<const TableShape> shapes, const Pooling& pooling,
                 std::span<RowStatus> statuses) {
  SHEAF_ASSIGN(const size_t floats, PooledFloats(pooling, request.lengths, shapes));
  const size_t kept_bytes = UnpooledBytes(pooling, request.lengths, shapes);
  if (pooling.rows.size() < kept_bytes) {
    return Error(Code::kInvalidArgument, "the unpooled features need ", kept_bytes,
                 " bytes of rows, but there is room for ", pooling.rows.size());
  }
  const size_t bags = pooling.lengths.size();
  if (pooling.vectors.size() >= floats && pooling.bag_statuses.size() >= bags &&
      statuses.size() >= request.ids.size())
    return {};
  return Error(Code::kInvalidArgument, "the answer needs ", floats, " floats, ", bags,
               " statuses of bags and ", request.ids.size(), " of IDs, but there is room for ",
               pooling.vectors.size(), ", ", pooling.bag_statuses.size(), " and ", statuses.size());
}

void Pooler::Keep(std::span<const std::byte* const> rows, size_t row_bytes) {
  for (const std::byte* row : rows) kept_ = std::copy_n(row, row_bytes, kept_);
  if (weights_ != nullptr) weights_ += rows.size();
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

Pooler::Pooler(const Pooling& pooling, std::span<const TableShape> shapes, Isa isa)
    : isa_(isa),
      pooling_(pooling),
      shapes_(shapes),
      weights_(pooling.weights.empty() ? nullptr : pooling.weights.data()),
      sum_(pooling.vectors.data()) {
  Add({}, nullptr);  // closes the empty bags at the start
}

// Goes on until the feature ends or a bag needs more rows, and returns how many it took. A constant
// `kDim` spares short rows the choice of blocks.
template <Isa kIsa, ElementType kType, size_t kDim>
[[gnu::always_inline]] inline size_t Pooler::AddBags(std::span<const std::byte* const> rows,
                                                     const RowStatus* statuses) {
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
    const size_t count = std::min<size_t>(lengths[bag] - open.added, rows.size() - i);
    Stretch stretch{rows.subspan(i, count), statuses + i, nullptr, dim, open.added == 0, out};
    if (weights != nullptr) {
      stretch.weights = weights + i;
      AddColumns<kIsa, kType, true>(stretch);
    } else {
      AddColumns<kIsa, kType, false>(stretch);
    }
    i += count;
    open.found += count - stretch.absent;
    open.unavailable |= stretch.unavailable;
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

// The rows that are still to be added.
struct Pooler::Adding {
  template <Isa kIsa, ElementType kType>
  [[gnu::always_inline]] void Run() {
    const uint32_t dim = pooler.shape_.dim;
    const size_t taken = dim == 16   ? pooler.AddBags<kIsa, kType, 16>(rows, statuses)
                         : dim == 32 ? pooler.AddBags<kIsa, kType, 32>(rows, statuses)
                                     : pooler.AddBags<kIsa, kType, 0>(rows, statuses);
    rows = rows.subspan(taken);
    statuses += taken;
  }

  Pooler& pooler;
  std::span<const std::byte* const> rows;
  const RowStatus* statuses;
};

void Pooler::Add(std::span<const std::byte* const> rows, const RowStatus* statuses) {
  Adding adding{*this, rows, statuses};
  do {
    OpenFeature();
    lanes::Run(isa_, shape_.type, adding);
  } while (bag_ == features_end_ && bag_ < pooling_.lengths.size());
}

}  // namespace sheaf
