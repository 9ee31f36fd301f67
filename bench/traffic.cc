#include "bench/traffic.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/status.h"
#include "bench/npy.h"
#include "bench/parallel.h"
#include "model/manifest.h"

namespace sheaf::bench {
namespace {

constexpr std::array<std::string_view, 5> kNames = {"kestrel", "flat", "storm", "gusty", "heavy"};
constexpr uint32_t kFewestRows = 40;
constexpr double kLargestScale = 500;
constexpr uint32_t kUsualDim = 32;
constexpr uint32_t kUsualIds = 4000;  // In a request.
constexpr size_t kRequestsPerJob = 100;

constexpr std::array<double, 2> kStormJumpsS = {5, 40};
constexpr uint32_t kStormIds = 500;
constexpr double kStormRepeatShare = 0.05;

constexpr uint32_t kSmallIds = 100, kLargeIds = 20'000;
constexpr double kSmallShare = 0.5, kLargeShare = 0.05;
constexpr double kDriftEveryS = 7;
constexpr size_t kStepsUntilAllNew = 5;
constexpr size_t kDriftingOneIn = 10;  // Of the hot rows, at each step.

constexpr std::array<uint32_t, 8> kHeavyDims = {8, 16, 32, 64, 96, 128, 192, 256};

std::vector<TableLoad> StandardLoads(bool even, double scale) {
  struct Group {
    size_t count;
    TableLoad load;
  };
  const std::vector<Group> kestrel = {
      {5, {2'800'000, 4}}, {10, {450'000, 150}}, {15, {97'000, 140}}, {10, {4500, 38}}};
  const std::vector<Group> flat = {{40, {500'000, 100}}};
  std::vector<TableLoad> loads;
  for (Group group : even ? flat : kestrel) {
    group.load.rows = std::max(static_cast<uint32_t>(std::lround(group.load.rows * scale)), kFewestRows);
    loads.insert(loads.end(), group.count, group.load);
  }
  return loads;
}

}  // namespace

Result<StandardTraffic> StandardTraffic::Make(const Recipe& recipe) {
  const auto bad = [](const auto&... why) { return Error(Code::kInvalidArgument, why...); };
  const auto* const found = std::ranges::find(kNames, recipe.name);
  if (found == kNames.end())
    return bad("no workload is called \"", recipe.name, "\": try kestrel, flat, storm, gusty or heavy");
  const auto kind = static_cast<Kind>(found - kNames.begin());
  if (!(recipe.scale > 0 && recipe.scale <= kLargestScale))
    return bad("--scale must be above 0 and at most ", kLargestScale);
  if (kind == Kind::kHeavy && recipe.dim) return bad("heavy has dimensions of its own, so leave out --dim");
  if (recipe.seeded && (kind == Kind::kStorm || kind == Kind::kGusty))
    return bad("--seeded is for kestrel, flat and heavy");
  SHEAF_TRY(ValidateShape({recipe.dim.value_or(kUsualDim), ElementType::kFloat16}).Within("--dim"));
  StandardTraffic traffic(kind, recipe);
  if (kind == Kind::kStorm) SHEAF_TRY(traffic.ChooseStormRows());
  return traffic;
}

StandardTraffic::StandardTraffic(Kind kind, const Recipe& recipe) : kind_(kind) {
  constexpr std::array<uint64_t, 4> kStrides = {1, 60, 1, uint64_t{1} << 32};
  constexpr double kGoldenSection = 0.6180339887;
  const bool even = kind != Kind::kKestrel && kind != Kind::kGusty;
  const std::vector<TableLoad> loads = StandardLoads(even, recipe.scale);
  const PowerLawFit fit = even ? PowerLawFit() : FitPowerLaw(loads);
  for (size_t t = 0; t < loads.size(); ++t) {
    const uint32_t rows = loads[t].rows;
    StandardTable table{
        .name = Cat(t < 10 ? "t0" : "t", t),
        .dim = kind == Kind::kHeavy ? kHeavyDims[t % kHeavyDims.size()] : recipe.dim.value_or(kUsualDim),
        .load = loads[t],
        .hot_rows = even ? std::max(static_cast<uint32_t>(rows * kHotRowShare), 1U) : fit.hot_rows[t],
        .id_salt = Seeded(recipe.seed, Stream::kIds, t).Next(),
        .id_stride = kind == Kind::kStorm ? kStrides[t % kStrides.size()] : 0,
        .rank_step = static_cast<uint64_t>(rows * kGoldenSection)};
    while (std::gcd(table.rank_step, uint64_t{rows}) != 1) ++table.rank_step;
    tables_.push_back(std::move(table));
    if (!even) laws_.emplace_back(rows, fit.exponent);
  }
  if (kind == Kind::kStorm) jumps_s_.assign(kStormJumpsS.begin(), kStormJumpsS.end());
  for (int step = 1; kind == Kind::kGusty && step * kDriftEveryS < kStandardDurationS; ++step)
    jumps_s_.push_back(step * kDriftEveryS);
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

// At each of gusty's steps, some of the hot rows hand their traffic to cold ones, a quarter of the table
// away. Once, all popularity moves by half of the table instead.
uint64_t StandardTraffic::Drifted(size_t table, uint32_t rank, size_t phase) const {
  if (kind_ != Kind::kGusty) return rank;
  const bool has_drifted =
      rank < tables_[table].hot_rows && (rank + table) % kDriftingOneIn < phase % kStepsUntilAllNew;
  const uint64_t quarters = (phase / kStepsUntilAllNew * 2) + (has_drifted ? 1 : 0);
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

// Each table keeps its share of a request of any size, rounded up or down at random so that the sum is exact.
void StandardTraffic::DrawLengths(Random random, std::span<uint32_t> lengths) const {
  const double size = kind_ == Kind::kGusty ? random.Fraction() : 1;
  const uint32_t ids = size < kSmallShare                 ? kSmallIds
                       : size < kSmallShare + kLargeShare ? kLargeIds
                                                          : kUsualIds;
  uint32_t owed = random.Below(kUsualIds);
  for (size_t t = 0; t < tables_.size(); ++t) {
    owed += tables_[t].load.ids_per_request * ids;
    lengths[t] = owed / kUsualIds;
    owed %= kUsualIds;
  }
}

// `boost` makes up for the places that storm IDs take, so that the shares hold over all lookups.
uint64_t StandardTraffic::DrawId(size_t table, size_t phase, double boost, Random& random) const {
  const StandardTable& rows = tables_[table];
  const double kind = random.Fraction() / boost;
  if (kind < kAbsentLookupShare) return rows.IdAt(uint64_t{rows.rows()} + random.Below(rows.rows()));
  if (!laws_.empty()) return rows.IdOfRank(Drifted(table, laws_[table].Draw(random.Fraction()), phase));
  if (kind_ == Kind::kHeavy) return rows.IdAt(random.Below(rows.rows()));
  if (kind < kAbsentLookupShare + kHotLookupShare) return rows.IdOfRank(random.Below(rows.hot_rows));
  return rows.IdOfRank(rows.hot_rows + random.Below(rows.rows() - rows.hot_rows));
}

void StandardTraffic::DrawIds(Random random, size_t phase, std::span<const uint32_t> lengths,
                              std::span<uint64_t> ids) const {
  const bool is_storming = kind_ == Kind::kStorm && phase > 0;
  const double boost = is_storming ? 1.0 * kUsualIds / (kUsualIds - kStormIds) : 1;
  for (size_t t = 0; t < tables_.size(); ++t) {
    const auto storm = is_storming ? tables_[t].storm_ranks.at(phase - 1) : std::span<const uint32_t>();
    auto size = static_cast<uint32_t>(lengths[t] - storm.size());
    for (uint32_t i = 0; i < size; ++i) {
      const bool repeats = kind_ == Kind::kStorm && i > 0 && random.Fraction() < kStormRepeatShare;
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
