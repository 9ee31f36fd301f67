#include "bench/generate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "bench/npy.h"
#include "bench/parallel.h"
#include "bench/popularity.h"
#include "bench/workload.h"
#include "model/manifest.h"

namespace sheaf::bench {
namespace {

constexpr double kDurationS = 60;
constexpr double kDeadlineMs = 12;
constexpr double kRequests = 25'200;
constexpr uint32_t kFewestRequests = 1200;
constexpr uint32_t kFewestRows = 40;
constexpr double kLargestScale = 500;
constexpr double kDeltaShare = 0.05;

constexpr std::array<double, 2> kStormJumpsS = {5, 40};
constexpr uint32_t kStormIds = 500;
constexpr double kStormRepeatShare = 0.05;

constexpr double kPauseMs = 50;
constexpr double kPausesPerSecond = 4;
constexpr double kRouterPauseEveryS = 10;
constexpr uint32_t kAnyIndex = 720'720;  // Divisible by most cluster sizes, so that a modulo stays even.

constexpr uint32_t kRequestsPerJob = 100;
constexpr size_t kWordsPerWrite = size_t{1} << 17;

enum class Stream : uint8_t { kIds, kVectors, kDelta, kRequest, kArrivals, kFaults };

// One table of a workload. A row's position is its place in the files; positions from rows() on name IDs
// that have no row. Neither a position nor an ID says anything about popularity.
struct Table {
  std::string name;
  TableLoad load;
  uint32_t hot_rows = 0;
  uint64_t id_salt = 0;    // For sparse IDs.
  uint64_t id_stride = 0;  // If not 0, IDs are multiples of this instead.
  uint64_t rank_step = 1;  // Coprime to the number of rows.
  std::array<std::vector<uint32_t>, kStormJumpsS.size()> storm_ranks;

  uint32_t rows() const { return load.rows; }
  uint32_t PositionOfRank(uint32_t rank) const {
    return static_cast<uint32_t>((rank + 1ULL) * rank_step % rows());
  }
  uint64_t IdAt(uint64_t position) const {
    return id_stride != 0 ? position * id_stride : Mix(position + id_salt);
  }
  uint64_t IdOfRank(uint32_t rank) const { return IdAt(PositionOfRank(rank)); }
};

std::vector<TableLoad> StandardLoads(const std::string& name, double scale) {
  struct Group {
    size_t count;
    TableLoad load;
  };
  const std::vector<Group> kestrel = {
      {5, {2'800'000, 4}}, {10, {450'000, 150}}, {15, {97'000, 140}}, {10, {4500, 38}}};
  const std::vector<Group> flat = {{40, {500'000, 100}}};
  std::vector<TableLoad> loads;
  for (Group group : name == "kestrel" ? kestrel : flat) {
    group.load.rows = std::max(static_cast<uint32_t>(std::lround(group.load.rows * scale)), kFewestRows);
    loads.insert(loads.end(), group.count, group.load);
  }
  return loads;
}

class Generator {
 public:
  Generator(const GenerateOptions& options, std::filesystem::path dir)
      : options_(options),
        dir_(std::move(dir)),
        is_storm_(options.name == "storm"),
        requests_(
            std::max(static_cast<uint32_t>(kRequests * std::min(options.scale, 1.0)), kFewestRequests)) {
    MakeTables();
  }

  Status Run() {
    if (is_storm_) SHEAF_TRY(PrepareStorm());
    const WorkloadSpec spec = MakeSpec();
    SHEAF_TRY(InParallel(spec.versions.size() * tables_.size(), [&](size_t job) {
      return WriteTable(spec, job % spec.versions.size(), job / spec.versions.size());
    }));
    SHEAF_TRY(WriteRequests());
    return WriteWorkloadSpec(dir_, spec);  // Last, so that an unfinished folder is no workload.
  }

 private:
  Random Seeded(Stream stream, uint64_t a = 0, uint64_t b = 0) const {
    return Random(Mix(Mix(Mix(options_.seed) + static_cast<uint64_t>(stream)) + a) + b);
  }

  void MakeTables() {
    constexpr std::array<uint64_t, 4> kStrides = {1, 60, 1, uint64_t{1} << 32};
    constexpr double kGoldenSection = 0.6180339887;
    const std::vector<TableLoad> loads = StandardLoads(options_.name, options_.scale);
    for (size_t t = 0; t < loads.size(); ++t) {
      Table table{.name = Cat(t < 10 ? "t0" : "t", t),
                  .load = loads[t],
                  .hot_rows = std::max(static_cast<uint32_t>(loads[t].rows * kHotRowShare), 1U),
                  .id_salt = Seeded(Stream::kIds, t).Next(),
                  .id_stride = is_storm_ ? kStrides[t % kStrides.size()] : 0,
                  .rank_step = static_cast<uint64_t>(loads[t].rows * kGoldenSection)};
      while (std::gcd(table.rank_step, uint64_t{table.rows()}) != 1) ++table.rank_step;
      ids_per_request_ += table.load.ids_per_request;
      tables_.push_back(std::move(table));
    }
    if (options_.name != "kestrel") return;
    const PowerLawFit fit = FitPowerLaw(loads);
    for (size_t t = 0; t < loads.size(); ++t) {
      tables_[t].hot_rows = fit.hot_rows[t];
      laws_.emplace_back(loads[t].rows, fit.exponent);
    }
    LogInfo("the power law's exponent is ", std::round(fit.exponent * 1000) / 1000);
  }

  // Shards own contiguous ranges of keys, so the cold rows with the lowest keys share the first shard at any
  // shard count, and those with the highest the last.
  Status PrepareStorm() {
    Random random = Seeded(Stream::kArrivals);
    for (uint32_t i = 0; i < requests_; ++i) arrivals_.push_back(random.Fraction());
    std::ranges::sort(arrivals_);
    SHEAF_TRY(WriteNpy(dir_ / "requests/at.npy", "<f8", {requests_}, std::as_bytes(std::span(arrivals_))));
    return InParallel(tables_.size(), [&](size_t t) {
      Table& table = tables_[t];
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

  WorkloadSpec MakeSpec() const {
    WorkloadSpec spec{.name = options_.name, .duration_s = kDurationS, .deadline_ms = kDeadlineMs};
    for (const Table& table : tables_)
      spec.tables.push_back({table.name, {options_.dim, ElementType::kFloat16}});
    spec.versions = {
        {"v1", false, {}}, {"v2", true, 10}, {"v3", true, 20}, {"v4", false, 30}, {"v5", true, 50}};
    spec.faults = MakeFaults();
    spec.generated = true;
    if (is_storm_) {
      spec.lanes = 1;
      spec.jumps_s.assign(kStormJumpsS.begin(), kStormJumpsS.end());
    }
    return spec;
  }

  std::vector<FaultSpec> MakeFaults() const {
    Random random = Seeded(Stream::kFaults);
    const auto any = [&] { return random.Below(kAnyIndex); };
    std::vector<FaultSpec> faults;
    for (int i = 0; i < kDurationS * kPausesPerSecond; ++i) {
      faults.push_back(
          {(i + 0.5) / kPausesPerSecond, FaultAction::kPause, FaultRole::kShard, any(), any(), kPauseMs});
    }
    for (int i = 0; i < kDurationS / kRouterPauseEveryS; ++i) {
      faults.push_back(
          {(i + 0.2) * kRouterPauseEveryS, FaultAction::kPause, FaultRole::kRouter, 0, any(), kPauseMs});
    }
    const uint64_t shard = any(), replica = any();
    faults.push_back({15, FaultAction::kKill, FaultRole::kShard, shard, replica, 0});
    faults.push_back({45, FaultAction::kRestart, FaultRole::kShard, shard, replica, 0});
    faults.push_back({25, FaultAction::kIsolate, FaultRole::kShard, shard + 1, replica + 1, 3000});
    std::ranges::stable_sort(faults, {}, &FaultSpec::at_s);
    return faults;
  }

  // Every hot row, and cold ones at random to make up the share.
  std::vector<uint32_t> DeltaPositions(size_t version, size_t t) const {
    const Table& table = tables_[t];
    std::vector<bool> always(table.rows());
    for (uint32_t rank = 0; rank < table.hot_rows; ++rank) always[table.PositionOfRank(rank)] = true;
    for (const auto& ranks : table.storm_ranks) {
      for (const uint32_t rank : ranks) always[table.PositionOfRank(rank)] = true;
    }
    Random random = Seeded(Stream::kDelta, version, t);
    std::vector<uint32_t> positions;
    for (uint32_t position = 0; position < table.rows(); ++position) {
      if (always[position] || random.Fraction() < (kDeltaShare - kHotRowShare) / (1 - kHotRowShare)) {
        positions.push_back(position);
      }
    }
    return positions;
  }

  Status WriteTable(const WorkloadSpec& spec, size_t version, size_t t) const {
    const Table& table = tables_[t];
    const std::filesystem::path dir = dir_ / spec.versions[version].dir / table.name;
    std::vector<uint64_t> ids;
    if (spec.versions[version].delta) {
      for (const uint32_t position : DeltaPositions(version, t)) ids.push_back(table.IdAt(position));
    } else {
      for (uint32_t position = 0; position < table.rows(); ++position) ids.push_back(table.IdAt(position));
    }
    SHEAF_TRY(WriteNpy(dir / "ids.npy", "<u8", {ids.size()}, std::as_bytes(std::span(ids))));

    SHEAF_ASSIGN(const NpyWriter vectors,
                 NpyWriter::Create(dir / "vectors.npy", "<f2", {ids.size(), options_.dim}));
    Random random = Seeded(Stream::kVectors, version, t);
    std::vector<uint64_t> words(kWordsPerWrite);
    const size_t total = ids.size() * spec.tables[t].shape.row_bytes();
    for (size_t at = 0; at < total;) {
      const size_t size = std::min(total - at, kWordsPerWrite * sizeof(uint64_t));
      for (size_t i = 0; i * sizeof(uint64_t) < size; ++i) words[i] = random.Next();
      SHEAF_TRY(vectors.WriteAt(at, std::as_bytes(std::span(words)).first(size)));
      at += size;
    }
    return {};
  }

  // `boost` makes up for the places that storm IDs take, so that the shares hold over all lookups.
  uint64_t DrawId(size_t t, double boost, Random& random) const {
    const Table& table = tables_[t];
    const double kind = random.Fraction() / boost;
    if (kind < kAbsentLookupShare) return table.IdAt(uint64_t{table.rows()} + random.Below(table.rows()));
    if (!laws_.empty()) return table.IdOfRank(laws_[t].Draw(random.Fraction()));
    if (kind < kAbsentLookupShare + kHotLookupShare) return table.IdOfRank(random.Below(table.hot_rows));
    return table.IdOfRank(table.hot_rows + random.Below(table.rows() - table.hot_rows));
  }

  void DrawRequest(uint32_t request, std::span<uint64_t> ids) const {
    Random random = Seeded(Stream::kRequest, request);
    const auto is_past = [&](double jump_s) {
      return is_storm_ && arrivals_[request] >= jump_s / kDurationS;
    };
    const auto jumps = static_cast<size_t>(std::ranges::count_if(kStormJumpsS, is_past));
    const double boost = jumps == 0 ? 1 : 1.0 * ids_per_request_ / (ids_per_request_ - kStormIds);
    for (size_t t = 0; t < tables_.size(); ++t) {
      const Table& table = tables_[t];
      const auto storm = jumps == 0 ? std::span<const uint32_t>() : table.storm_ranks[jumps - 1];
      auto size = static_cast<uint32_t>(table.load.ids_per_request - storm.size());
      for (uint32_t i = 0; i < size; ++i) {
        const bool repeats = is_storm_ && i > 0 && random.Fraction() < kStormRepeatShare;
        ids[i] = repeats ? ids[random.Below(i)] : DrawId(t, boost, random);
      }
      for (const uint32_t rank : storm) {
        ids[size] = table.IdOfRank(rank);
        std::swap(ids[size], ids[random.Below(size + 1)]);
        ++size;
      }
      ids = ids.subspan(size);
    }
  }

  Status WriteRequests() const {
    std::vector<uint32_t> lengths;
    for (uint32_t request = 0; request < requests_; ++request) {
      for (const Table& table : tables_) lengths.push_back(table.load.ids_per_request);
    }
    SHEAF_TRY(WriteNpy(dir_ / "requests/lengths.npy", "<u4", {requests_, tables_.size()},
                       std::as_bytes(std::span(lengths))));
    const size_t width = ids_per_request_;
    SHEAF_ASSIGN(const NpyWriter file,
                 NpyWriter::Create(dir_ / "requests/ids.npy", "<u8", {requests_ * width}));
    return InParallel((requests_ + kRequestsPerJob - 1) / kRequestsPerJob, [&](size_t job) {
      const auto first = static_cast<uint32_t>(job * kRequestsPerJob);
      const uint32_t count = std::min(kRequestsPerJob, requests_ - first);
      std::vector<uint64_t> ids(count * width);
      for (uint32_t i = 0; i < count; ++i) DrawRequest(first + i, std::span(ids).subspan(i * width, width));
      return file.WriteAt(first * width * sizeof(uint64_t), std::as_bytes(std::span(ids)));
    });
  }

  const GenerateOptions& options_;
  const std::filesystem::path dir_;
  const bool is_storm_;
  const uint32_t requests_;
  uint32_t ids_per_request_ = 0;
  std::vector<Table> tables_;
  std::vector<PowerLaw> laws_;    // For kestrel.
  std::vector<double> arrivals_;  // For storm.
};

// Generating twice into one folder is common. Anything that is not a generated workload's is left alone.
Status ClearFolder(const std::filesystem::path& dir) {
  constexpr std::array<std::string_view, 7> kOurs = {
      "workload.json", "requests", "v1", "v2", "v3", "v4", "v5"};
  std::error_code error;
  std::filesystem::create_directories(dir, error);
  if (error) return Error(Code::kIoError, dir.string(), ": ", error.message());
  if (std::filesystem::is_empty(dir)) return {};
  const Result<Workload> earlier = Workload::Open(dir);
  bool replaceable = earlier.ok() && earlier->spec().generated;
  for (const auto& entry : std::filesystem::directory_iterator(dir)) {
    replaceable = replaceable && std::ranges::count(kOurs, entry.path().filename().string()) != 0;
  }
  if (!replaceable)
    return Error(Code::kConflict, dir.string(), " holds something other than a generated workload");
  for (const std::string_view name : kOurs) std::filesystem::remove_all(dir / name, error);
  return {};
}

}  // namespace

Status Generate(const GenerateOptions& options, const std::filesystem::path& dir) {
  if (options.name != "kestrel" && options.name != "flat" && options.name != "storm") {
    return Error(Code::kInvalidArgument, "no workload is called \"", options.name,
                 "\": try kestrel, flat or storm");
  }
  if (!(options.scale > 0 && options.scale <= kLargestScale)) {
    return Error(Code::kInvalidArgument, "--scale must be above 0 and at most ", kLargestScale);
  }
  SHEAF_TRY(ValidateShape({options.dim, ElementType::kFloat16}).Within("--dim"));
  SHEAF_TRY(ClearFolder(dir));
  return Generator(options, dir).Run();
}

}  // namespace sheaf::bench
