#include "bench/tally.h"

#include <algorithm>
#include <numeric>

#include "base/file.h"
#include "base/status.h"
#include "bench/parallel.h"

namespace sheaf::bench {
namespace {

constexpr double kSettleS = 2;
constexpr double kElectionS = 5;  // A new leader is promised its proof within this.
constexpr std::string_view kFileMagic = "sheaf-bench tally 2\n";

void NoteSwitches(const VersionMap& versions, uint32_t clients, std::span<const Attempt> attempts,
                  Tally& tally) {
  // For each version and client: when it first got exactly that version.
  std::vector<std::vector<double>> first(tally.versions.size(), std::vector<double>(clients, INFINITY));
  for (const Attempt& attempt : attempts) {
    if (!IsCompleteAnswer(attempt.fate)) continue;
    double& time = first[std::min(versions.at(attempt.version), first.size() - 1)][attempt.client];
    time = std::min(time, Seconds(attempt.done));
  }
  std::vector<double> reached(clients, INFINITY);
  for (size_t v = first.size(); v-- > 0;) {
    for (uint32_t client = 0; client < clients; ++client)
      reached[client] = std::min(reached[client], first[v][client]);
    std::vector<double> in_order = reached;
    std::ranges::sort(in_order);
    VersionTimes& version = tally.versions[v];
    version.first_s = in_order.front();
    version.half_s = in_order[(clients - 1) / 2];
    version.most_s = in_order[(clients - 1) * 9 / 10];
    version.switched_s = in_order.back();
    if (tally.breakdown) tally.breakdown->publishes.at(v).rankers_s = reached;
  }
}

}  // namespace

Counts& Counts::operator+=(const Counts& other) {
  offered += other.offered;
  on_time += other.on_time;
  answers += other.answers;
  ids += other.ids;
  cached_ids += other.cached_ids;
  shards += other.shards;
  in_doubt += other.in_doubt;
  return *this;
}

Balance Balance::OfLoad(const std::vector<std::vector<double>>& rows_by_second,
                        std::span<const double> jumps_s) {
  const auto ratio = [](const std::vector<double>& rows) {
    const double sum = std::accumulate(rows.begin(), rows.end(), 0.0);
    return sum > 0 ? std::ranges::max(rows) * static_cast<double>(rows.size()) / sum : NAN;
  };
  Balance balance;
  std::vector<double> whole_run;
  double from_s = 0;
  for (const std::vector<double>& rows : rows_by_second) {
    AddEach(whole_run, rows);
    balance.worst_second = std::fmax(balance.worst_second, ratio(rows));
    if (std::ranges::none_of(jumps_s,
                             [&](double at_s) { return from_s + 1 > at_s && from_s < at_s + kSettleS; })) {
      balance.worst_settled_second = std::fmax(balance.worst_settled_second, ratio(rows));
    }
    ++from_s;
  }
  balance.busiest = ratio(whole_run);
  return balance;
}

Counts Tally::Between(double from_s, double until_s) const {
  constexpr double kRounding = 1e-6;
  const double end = std::min(until_s / Seconds(kTick) - kRounding, static_cast<double>(ticks.size()));
  Counts sum;
  for (double tick = std::max(std::floor(from_s / Seconds(kTick) + kRounding), 0.0); tick < end; ++tick) {
    sum += ticks[static_cast<size_t>(tick)];
  }
  return sum;
}

void Tally::ExcuseDoubts() {
  const double slice_s = Seconds(kTick * kTicksPerSlice);
  for (size_t slice = 0; slice < slices_in_doubt.size(); ++slice) {
    const double from_s = slice_s * static_cast<double>(slice);
    const auto explains = [&](const FaultEvent& fault) {
      return fault.of_control_plane && fault.at_s <= from_s &&
             from_s < fault.at_s + (fault.for_ms / 1000) + kElectionS;
    };
    if (std::ranges::none_of(faults, explains)) continue;
    slices[slice] += std::exchange(slices_in_doubt[slice], {});
    for (size_t tick = slice * kTicksPerSlice; tick < std::min((slice + 1) * kTicksPerSlice, ticks.size());
         ++tick) {
      const uint64_t excused = std::exchange(ticks[tick].in_doubt, 0);
      ticks[tick].on_time += excused;
      excused_doubts += excused;
      fates[static_cast<size_t>(Fate::kInDoubt)] -= excused;
      fates[static_cast<size_t>(Fate::kOnTime)] += excused;
    }
  }
}

Status Tally::Merge(const Tally& other) {
  if (setup["workload"] != std::map(other.setup)["workload"] || duration_s != other.duration_s ||
      deadline_ms != other.deadline_ms || spike_factor != other.spike_factor ||
      stream.has_value() != other.stream.has_value() ||
      (!stream && versions.size() != other.versions.size())) {
    return Error(Code::kInvalidArgument,
                 "it is not from the same workload, duration and settings as the first");
  }
  rate += other.rate;
  AddEach(fates, other.fates);
  AddEach(ticks, other.ticks);
  AddEach(slices, other.slices);
  AddEach(slices_in_doubt, other.slices_in_doubt);
  excused_doubts += other.excused_doubts;
  AddEach(cache_fetched_bytes, other.cache_fetched_bytes);
  shortest_repeat_s = std::min(shortest_repeat_s, other.shortest_repeat_s);
  is_void = is_void || other.is_void;
  stopped_early = stopped_early || other.stopped_early;
  // A follower also expects the deltas that a trainer was too late for.
  versions.resize(std::min(versions.size(), other.versions.size()));
  for (size_t v = 0; v < versions.size(); ++v) {
    const VersionTimes own = versions[v], theirs = other.versions[v];
    if (theirs.started_s) versions[v] = theirs;
    versions[v].first_s = std::min(own.first_s, theirs.first_s);
    // So these hold on every machine.
    for (const auto share : {&VersionTimes::half_s, &VersionTimes::most_s, &VersionTimes::switched_s})
      versions[v].*share = std::max(own.*share, theirs.*share);
  }
  if (stream) {
    const uint32_t rankers = stream->rankers + other.stream->rankers;
    if (!other.stream->confirmed.empty()) stream = other.stream;
    stream->rankers = rankers;
  }
  faults.insert(faults.end(), other.faults.begin(), other.faults.end());
  problems.insert(problems.end(), other.problems.begin(), other.problems.end());
  costs.client_cpu_s += other.costs.client_cpu_s;
  costs.stolen_cpu_s += other.costs.stolen_cpu_s;
  costs.wire_bytes += other.costs.wire_bytes;
  costs.calls += other.costs.calls;
  costs.hedges += other.costs.hedges;
  if (other.balance) {  // The one generator that watched the servers.
    balance = other.balance;
    costs.server_cpu_s = other.costs.server_cpu_s;
    costs.peak_memory_bytes = other.costs.peak_memory_bytes;
  }
  if (other.breakdown) (breakdown ? *breakdown : breakdown.emplace()) += *other.breakdown;
  ExcuseDoubts();  // Only one generator knows of the faults.
  return {};
}

Status Tally::Save(const std::string& path) const {
  return WriteFile(path, Cat(kFileMagic, AsText(Encode(*this))));
}

Result<Tally> Tally::Load(const std::string& path) {
  SHEAF_ASSIGN(const std::string file, ReadFile(path));
  if (!file.starts_with(kFileMagic)) return Error(Code::kInvalidArgument, path, " is not from `run --save`");
  Result<Tally> tally = Decode<Tally>(Bytes::Copy(AsBytes(std::string_view(file).substr(kFileMagic.size()))));
  if (!tally.ok() || tally->fates.size() != kFates) return Error(Code::kCorrupt, path, " is damaged");
  return tally;
}

Status CheckAnswers(const Workload& workload, Reference& reference, const VersionMap& versions,
                    std::span<Attempt> attempts) {
  constexpr size_t kAttemptsPerJob = 256;
  const size_t own_versions = workload.spec().versions.size();
  std::map<size_t, std::vector<bool>> wanted;
  for (Attempt& attempt : attempts) {
    if (!IsCompleteAnswer(attempt.fate)) continue;
    if (const auto known = versions.find(attempt.version); known == versions.end()) {
      attempt.fate = Fate::kUnknownVersion;
    } else if (known->second < own_versions) {
      wanted.try_emplace(known->second, workload.requests()).first->second[attempt.request] = true;
    }
  }
  std::map<size_t, std::span<const std::optional<uint64_t>>> digests;
  for (const auto& [version, requests] : wanted) {
    SHEAF_ASSIGN(digests[version], reference.Digests(version, requests));
  }
  // A request seldom comes twice to one of a stream's versions.
  const auto right_digest = [&](const Attempt& attempt) {
    const size_t version = versions.at(attempt.version);
    return version < own_versions ? digests.at(version)[attempt.request]
                                  : reference.SeededDigest(version, attempt.request);
  };
  return InParallel((attempts.size() + kAttemptsPerJob - 1) / kAttemptsPerJob, [&](size_t job) {
    const std::span rest = attempts.subspan(job * kAttemptsPerJob);
    for (Attempt& attempt : rest.first(std::min(rest.size(), kAttemptsPerJob))) {
      if (IsCompleteAnswer(attempt.fate) && right_digest(attempt) != attempt.digest)
        attempt.fate = Fate::kWrongBytes;
    }
    return Status();
  });
}

void CountAttempts(const Workload& workload, const VersionMap& versions, uint32_t clients,
                   std::span<const Attempt> attempts, Tally& tally) {
  const Duration duration = FromSeconds(tally.duration_s);
  tally.ticks.resize(static_cast<size_t>((duration + Tally::kTick - 1ns) / Tally::kTick));
  tally.slices.resize((tally.ticks.size() + Tally::kTicksPerSlice - 1) / Tally::kTicksPerSlice);
  tally.slices_in_doubt.resize(tally.slices.size());
  for (const Attempt& attempt : attempts) {
    const bool in_run = attempt.due >= 0s && attempt.due < duration;
    if (in_run || IsWrong(attempt.fate)) ++tally.fates[static_cast<size_t>(attempt.fate)];
    if (!in_run) continue;
    const auto tick = static_cast<size_t>(attempt.due / Tally::kTick);
    Counts& counts = tally.ticks[tick];
    ++counts.offered;
    if (!IsCompleteAnswer(attempt.fate)) continue;
    ++counts.answers;
    counts.ids += workload.ids(attempt.request).size();
    counts.cached_ids += attempt.cached_ids;
    counts.shards += attempt.shards;
    if (attempt.fate == Fate::kLate) continue;
    const bool in_doubt = attempt.fate == Fate::kInDoubt;
    ++(in_doubt ? counts.in_doubt : counts.on_time);
    (in_doubt ? tally.slices_in_doubt : tally.slices)[tick / Tally::kTicksPerSlice].Add(attempt.done -
                                                                                        attempt.due);
  }
  NoteSwitches(versions, clients, attempts, tally);
  tally.ExcuseDoubts();
}

}  // namespace sheaf::bench
