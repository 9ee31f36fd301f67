#include "bench/traffic.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/status.h"
#include "bench/npy.h"
#include "bench/parallel.h"
#include "model/manifest.h"

namespace sheaf::bench {
namespace {

constexpr size_t kRequestsPerJob = 100;

constexpr std::array<double, 2> kStormJumpsS = {5, 40};
constexpr uint32_t kStormIds = 500;

constexpr uint32_t kSmallIds = 100, kLargeIds = 20'000;
constexpr double kSmallShare = 0.5, kLargeShare = 0.05;
// Log-normal sizes, of which one in a hundred is five times the mean.
constexpr double kTailDeviation = 0.85, kLongestTail = 10;

constexpr double kDriftEveryS = 7, kJumpEveryS = 17.5;
constexpr size_t kStepsUntilAllNew = 5;
constexpr size_t kDriftingOneIn = 10;  // Of the hot rows, at each step.

}  // namespace

using enum Shape::HotSet;

Result<StandardTraffic> StandardTraffic::Make(const Recipe& recipe) {
  SHEAF_ASSIGN(Shape shape, Shape::Of(recipe));
  StandardTraffic traffic(std::move(shape), recipe.seed);
  if (traffic.shape_.hot_set == kStorms) SHEAF_TRY(traffic.ChooseStormRows());
  return traffic;
}

StandardTraffic::StandardTraffic(Shape shape, uint64_t seed) : shape_(std::move(shape)) {
  constexpr double kGoldenSection = 0.6180339887;
  const bool even = shape_.popularity != Shape::Popularity::kPowerLaw;
  const auto hottest = even ? std::vector<uint32_t>() : HottestRows(shape_.loads(), shape_.exponent);
  for (size_t t = 0; t < shape_.tables.size(); ++t) {
    const auto& [load, dim, id_stride] = shape_.tables[t];
    StandardTable table{
        .name = Cat(t < 10 ? "t0" : "t", t),
        .dim = dim,
        .load = load,
        .hot_rows = even ? std::max(static_cast<uint32_t>(load.rows * kHotRowShare), 1U) : hottest[t],
        .id_salt = Seeded(seed, Stream::kIds, t).Next(),
        .id_stride = id_stride,
        .rank_step = static_cast<uint64_t>(load.rows * kGoldenSection)};
    while (std::gcd(table.rank_step, uint64_t{load.rows}) != 1) ++table.rank_step;
    tables_.push_back(std::move(table));
    if (!even) laws_.emplace_back(load.rows, shape_.exponent);
  }
  if (shape_.hot_set == kStorms) {
    jumps_s_.assign(kStormJumpsS.begin(), kStormJumpsS.end());
  } else if (shape_.hot_set != kSteady) {
    const double step_s = shape_.hot_set == kJumps ? kJumpEveryS : kDriftEveryS;
    for (int step = 1; step * step_s < kStandardDurationS; ++step) jumps_s_.push_back(step * step_s);
  }
}

// Shards own contiguous ranges of keys, so the cold rows with the lowest keys share the first shard at any
// shard count, and those with the highest the last.
Status StandardTraffic::ChooseStormRows() {
  return InParallel(tables_.size(), [&](size_t t) {
    StandardTable& table = tables_[t];
    const uint64_t salt = TableSalt(table.name);
    std::vector<std::pair<uint64_t, uint32_t>> by_key;
    for (uint32_t rank = table.hot_rows; rank < table.rows(); ++rank) {
      by_key.emplace_back(KeyOf(table.IdOfRank(rank), salt), rank);
    }
    std::ranges::sort(by_key);
    for (size_t i = 0; i < (kStormIds + t) / tables_.size(); ++i) {
      table.storm_ranks[0].push_back(by_key[i].second);
      table.storm_ranks[1].push_back(by_key[by_key.size() - 1 - i].second);
    }
    return Status();
  });
}

// At each step of a drift, some of the hot rows hand their traffic to cold ones, a quarter of the table away.
// In a jump all popularity moves: by a quarter of the table, or by half if there is drift too.
uint64_t StandardTraffic::Drifted(size_t table, uint32_t rank, size_t phase) const {
  const auto drift = [&](size_t steps) {
    return rank < tables_[table].hot_rows && (rank + table) % kDriftingOneIn < steps ? 1U : 0U;
  };
  uint64_t quarters = 0;
  if (shape_.hot_set == kDrifts) quarters = drift(phase);
  if (shape_.hot_set == kJumps) quarters = phase;
  if (shape_.hot_set == kDriftsAndJumps)
    quarters = (phase / kStepsUntilAllNew * 2) + drift(phase % kStepsUntilAllNew);
  return rank + (quarters * tables_[table].rows() / 4);
}

std::vector<uint32_t> StandardTraffic::HotPositions(size_t table, size_t phase) const {
  const StandardTable& rows = tables_[table];
  std::vector<uint32_t> positions;
  positions.reserve(rows.hot_rows);
  for (uint32_t rank = 0; rank < rows.hot_rows; ++rank)
    positions.push_back(rows.PositionOfRank(Drifted(table, rank, phase)));
  for (const auto& ranks : rows.storm_ranks) {
    for (const uint32_t rank : ranks) positions.push_back(rows.PositionOfRank(rank));
  }
  return positions;
}

uint32_t StandardTraffic::DrawSize(Random& random) const {
  const uint32_t usual = shape_.ids();
  if (shape_.sizes == Shape::Sizes::kEven) return usual;
  const double draw = random.Fraction();
  if (shape_.sizes == Shape::Sizes::kSmallAndLarge)
    return draw < kSmallShare ? kSmallIds : draw < kSmallShare + kLargeShare ? kLargeIds : usual;
  const double normal =
      std::sqrt(-2 * std::log(1 - draw)) * std::cos(2 * std::numbers::pi * random.Fraction());
  const double factor = std::exp(kTailDeviation * (normal - kTailDeviation / 2));
  return static_cast<uint32_t>(std::ceil(usual * std::min(factor, kLongestTail)));
}

// Each table keeps its share of a request of any size, rounded up or down at random so that the sum is exact.
void StandardTraffic::DrawLengths(Random random, std::span<uint32_t> lengths) const {
  const uint32_t usual = shape_.ids(), ids = DrawSize(random);
  uint32_t owed = random.Below(usual);
  for (size_t t = 0; t < tables_.size(); ++t) {
    owed += tables_[t].load.ids_per_request * ids;
    lengths[t] = owed / usual;
    owed %= usual;
  }
}

// `boost` makes up for the places that storm IDs take, so that the shares hold over all lookups.
uint64_t StandardTraffic::DrawId(size_t table, size_t phase, double boost, Random& random) const {
  const StandardTable& rows = tables_[table];
  const double kind = random.Fraction() / boost;
  if (kind < shape_.absent_share) return rows.IdAt(uint64_t{rows.rows()} + random.Below(rows.rows()));
  if (!laws_.empty()) return rows.IdOfRank(Drifted(table, laws_[table].Draw(random.Fraction()), phase));
  if (shape_.popularity == Shape::Popularity::kUniform) return rows.IdAt(random.Below(rows.rows()));
  if (kind < shape_.absent_share + kHotLookupShare) return rows.IdOfRank(random.Below(rows.hot_rows));
  return rows.IdOfRank(rows.hot_rows + random.Below(rows.rows() - rows.hot_rows));
}

void StandardTraffic::DrawIds(Random random, size_t phase, std::span<const uint32_t> lengths,
                              std::span<uint64_t> ids) const {
  const bool is_storming = shape_.hot_set == kStorms && phase > 0;
  const double boost = is_storming ? 1.0 * shape_.ids() / (shape_.ids() - kStormIds) : 1;
  for (size_t t = 0; t < tables_.size(); ++t) {
    const auto storm = is_storming ? tables_[t].storm_ranks.at(phase - 1) : std::span<const uint32_t>();
    auto size = static_cast<uint32_t>(lengths[t] - storm.size());
    for (uint32_t i = 0; i < size; ++i) {
      const bool repeats = shape_.repeat_share > 0 && i > 0 && random.Fraction() < shape_.repeat_share;
      ids[i] = repeats ? ids[random.Below(i)] : DrawId(t, phase, boost, random);
    }
    for (const uint32_t rank : storm) {
      ids[size] = tables_[t].IdOfRank(rank);
      std::swap(ids[size], ids[random.Below(size + 1)]);
      ++size;
    }
    ids = ids.subspan(size);
  }
}

Status StandardTraffic::WriteRequests(uint64_t seed, std::span<const uint32_t> phases,
                                      const RequestFiles& files) const {
  const size_t count = phases.size();
  std::vector<uint32_t> lengths(count * tables_.size());
  const auto lengths_of = [&](size_t i) {
    return std::span(lengths).subspan(i * tables_.size(), tables_.size());
  };
  std::vector<uint64_t> offsets(count + 1);
  for (size_t i = 0; i < count; ++i) {
    DrawLengths(Seeded(seed, Stream::kLengths, i), lengths_of(i));
    offsets[i + 1] = std::accumulate(lengths_of(i).begin(), lengths_of(i).end(), offsets[i]);
  }
  SHEAF_TRY(WriteNpy(files.lengths, "<u4", {count, tables_.size()}, std::as_bytes(std::span(lengths))));
  SHEAF_ASSIGN(const NpyWriter file, NpyWriter::Create(files.ids, "<u8", {offsets.back()}));
  return InParallel((count + kRequestsPerJob - 1) / kRequestsPerJob, [&](size_t job) {
    const size_t first = job * kRequestsPerJob, end = std::min(first + kRequestsPerJob, count);
    std::vector<uint64_t> ids(offsets[end] - offsets[first]);
    for (size_t i = first; i < end; ++i) {
      DrawIds(Seeded(seed, Stream::kRequest, i), phases[i], lengths_of(i),
              std::span(ids).subspan(offsets[i] - offsets[first]));
    }
    return file.WriteAt(offsets[first] * sizeof(uint64_t), std::as_bytes(std::span(ids)));
  });
}

}  // namespace sheaf::bench
