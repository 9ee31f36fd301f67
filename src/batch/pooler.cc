// Compiled with -ffp-contract=off, so that every processor rounds alike.
#include "batch/pooler.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/bytes.h"
#include "base/cpu.h"
#include "base/status.h"

namespace sheaf {
namespace {

using lanes::Isa;

template <Isa kIsa, ElementType kType, size_t kLanes, size_t kVectors>
[[gnu::always_inline]] inline void AddRow(const std::byte* row, size_t dim, size_t first, float weight,
                                          lanes::Vector<float, kLanes>* totals) {
  const auto [scale, bias] = lanes::ScalingOf<kIsa, kType>(row, dim);
  // Only a block of one column can start within a byte, and an even dimension leaves none.
  const std::byte* block = row + lanes::OffsetOf(kType, first);
  asm("" : "+r"(block));  // or GCC spends a register on each vector's offset
#pragma GCC unroll 8
  for (size_t v = 0; v < kVectors; ++v) {
    lanes::Vector<float, kLanes> values;
    lanes::Widen<kIsa, kType, kLanes>(block, v * kLanes, values);
    if constexpr (IsRowwise(kType)) {
      lanes::Vector<float, kLanes> total = totals[v] + (bias * weight);
      lanes::AddFused<kIsa, kLanes>(values, scale * weight, total);
      totals[v] = total;
    } else {
      totals[v] += values * weight;
    }
  }
}

// Adds rows to one feature's bags, until either run out. It takes a block of columns through all the bags,
// so that the sums stay in registers, and a short bag does not pay for the choice of blocks.
struct Sums {
  template <Isa kIsa, ElementType kType>
  [[gnu::always_inline]] void Run() const {
    const Sums own = *this;  // which no store can change
    weights != nullptr ? own.AddColumns<kIsa, kType, true>(0) : own.AddColumns<kIsa, kType, false>(0);
  }

  // From column `first` on, in blocks of `kColumns` and then in ever narrower ones.
  template <Isa kIsa, ElementType kType, bool kWeighted,
            size_t kColumns = (kIsa == Isa::kAny ? 2 : 8) * lanes::MostLanes(kIsa)>
  [[gnu::always_inline]] void AddColumns(size_t first) const {
    constexpr size_t kLanes = kColumns < 8 ? 1 : std::min(kColumns, lanes::MostLanes(kIsa));
    for (; first + kColumns <= dim; first += kColumns)
      AddBlock<kIsa, kType, kWeighted, kLanes, kColumns / kLanes>(first);
    if constexpr (kColumns > 1) AddColumns<kIsa, kType, kWeighted, kColumns / 2>(first);
  }

  template <Isa kIsa, ElementType kType, bool kWeighted, size_t kLanes, size_t kVectors>
  [[gnu::always_inline]] void AddBlock(size_t first) const {
    using Floats = lanes::Vector<float, kLanes>;
    float* out = sums + first;
    Floats totals[kVectors];  // NOLINT(*-c-arrays): keeps the attribute
#pragma GCC unroll 8
    for (size_t v = 0; v < kVectors; ++v) {
      Floats total{};
      if (added > 0) std::memcpy(&total, out + (v * kLanes), sizeof total);
      totals[v] = total;
    }
    size_t i = 0;
    size_t bags_end = 0;  // counted from the first bag's start
    for (const uint32_t length : lengths) {
      bags_end += length;
      for (const size_t end = std::min(bags_end - added, rows.size()); i < end; ++i) {
        if (statuses[i] == RowStatus::kFound) [[likely]]
          AddRow<kIsa, kType, kLanes, kVectors>(rows[i], dim, first, kWeighted ? weights[i] : 1.0F, totals);
      }
#pragma GCC unroll 8
      for (size_t v = 0; v < kVectors; ++v) {
        const Floats total = totals[v];
        std::memcpy(out + (v * kLanes), &total, sizeof total);
        totals[v] = Floats{};
      }
      if (i < bags_end - added) break;
      out += dim;
    }
  }

  std::span<const std::byte* const> rows;
  const RowStatus* statuses;
  const float* weights;  // or null
  std::span<const uint32_t> lengths;
  size_t added;  // the rows that are in the first bag's sum already
  size_t dim;
  float* sums;
};

SHEAF_VECTORISED void Divide(std::span<float> values, float divisor) {
  lanes::Vector<float, 8> some;
  for (; values.size_bytes() >= sizeof some; values = values.subspan(8)) {
    std::memcpy(&some, values.data(), sizeof some);
    some /= divisor;
    std::memcpy(values.data(), &some, sizeof some);
  }
  for (float& value : values) value /= divisor;
}

// The first position from `at` on whose row was not found, or `end`.
size_t NextAbsent(const RowStatus* statuses, size_t at, size_t end) {
  static_assert(RowStatus::kFound == RowStatus{});
  while (at + 8 <= end && Load<uint64_t>(reinterpret_cast<const std::byte*>(statuses + at)) == 0) at += 8;
  while (at < end && statuses[at] == RowStatus::kFound) ++at;
  return at;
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

// Goes on until the feature ends or a bag needs more rows, and returns how many it took.
size_t Pooler::AddToFeature(std::span<const std::byte* const> rows, const RowStatus* statuses) {
  const size_t dim = shape_.dim;
  const Sums sums{rows,        statuses, weights_, pooling_.lengths.subspan(bag_, features_end_ - bag_),
                  open_.added, dim,      sum_};
  lanes::Run(isa_, shape_.type, sums);

  const uint32_t* const lengths = pooling_.lengths.data();
  RowStatus* const bag_statuses = pooling_.bag_statuses.data();
  const size_t end = features_end_;
  const bool is_mean = mode_ == PoolMode::kMean;
  float* out = sum_;
  size_t bag = bag_;
  OpenBag open = open_;
  size_t i = 0;
  size_t absent = NextAbsent(statuses, 0, rows.size());
  for (; bag < end; ++bag, out += dim, open = {}) {
    if (open.added == 0 && !is_mean) {
      // Most bags are whole, and need only a status.
      for (; bag < end && i + lengths[bag] <= absent; ++bag, out += dim) {
        const uint32_t length = lengths[bag];
        i += length;
        bag_statuses[bag] = length > 0 ? RowStatus::kFound : RowStatus::kMissing;
      }
      if (bag == end) break;
    }
    const size_t count = std::min<size_t>(lengths[bag] - open.added, rows.size() - i);
    i += count;
    open.found += count;
    for (; absent < i; absent = NextAbsent(statuses, absent + 1, rows.size())) {
      --open.found;
      open.unavailable |= statuses[absent] == RowStatus::kUnavailable;
    }
    open.added += count;
    if (open.added < lengths[bag]) break;

    bag_statuses[bag] = open.found > 0 ? RowStatus::kFound : RowStatus::kMissing;
    if (open.unavailable) {
      bag_statuses[bag] = RowStatus::kUnavailable;
      std::fill_n(out, dim, 0.0F);
    } else if (is_mean && open.found > 1) {
      Divide({out, dim}, static_cast<float>(open.found));
    }
  }
  sum_ = out;
  bag_ = bag;
  open_ = open;
  if (weights_ != nullptr) weights_ += i;
  return i;
}

void Pooler::Add(std::span<const std::byte* const> rows, const RowStatus* statuses) {
  do {
    OpenFeature();
    const size_t taken = AddToFeature(rows, statuses);
    rows = rows.subspan(taken);
    statuses += taken;
  } while (bag_ == features_end_ && bag_ < pooling_.lengths.size());
}

}  // namespace sheaf
