#include "bench/report.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "bench/breakdown_report.h"

namespace sheaf::bench {
namespace {

constexpr double kWorstSpanS = 2;
constexpr double kDeltaLimitS = 8;
constexpr double kRebuildLimitS = 20;
constexpr double kSliceS = 0.1;
constexpr size_t kWorstSlicesShown = 5;

std::string Percent(double share) { return Cat(Round(share * 100, 2), '%'); }

Counts Whole(const Tally& tally) { return tally.Between(0, INFINITY); }
Counts Slice(const Tally& tally, size_t index) {
  return tally.Between(index * kSliceS, (index + 1) * kSliceS);
}

Latencies AllLatencies(const Tally& tally) {
  Latencies all;
  for (const Latencies& slice : tally.slices) all += slice;
  return all;
}

uint64_t Wrong(const Tally& tally) {
  return tally.count(Fate::kWrongBytes) + tally.count(Fate::kBackwardVersion) +
         tally.count(Fate::kUnknownVersion);
}

uint64_t Errors(const Tally& tally) {
  return tally.count(Fate::kPending) + tally.count(Fate::kNotSent) + tally.count(Fate::kTimedOut) +
         tally.count(Fate::kRefused) + tally.count(Fate::kUnavailable) + tally.count(Fate::kOtherError);
}

struct CutOver {
  const VersionTimes* version;
  double from_s;
  double until_s;
};

std::vector<CutOver> CutOvers(const Tally& tally) {
  std::vector<CutOver> cut_overs;
  for (const VersionTimes& version : tally.versions) {
    if (version.preloaded || !version.started_s) continue;
    cut_overs.push_back({&version, *version.started_s, version.switched_s + kCutOverTailS});
  }
  return cut_overs;
}

// A version that is loaded first is visible once its publish returns.
double VisibleS(const VersionTimes& version) {
  return version.preloaded ? version.publish_s.value_or(NAN)
                           : version.switched_s - version.started_s.value_or(NAN);
}

double WorstCutOverOnTime(const Tally& tally) {
  double worst = NAN;
  for (const CutOver& cut : CutOvers(tally)) {
    worst = std::fmin(worst, tally.Between(cut.from_s, cut.until_s).on_time_share());
  }
  return worst;
}

double WorstCutOverCacheHits(const Tally& tally) {
  double worst = NAN;
  for (const CutOver& cut : CutOvers(tally)) {
    for (auto i = static_cast<size_t>(cut.from_s / kSliceS);
         i < tally.slices.size() && i * kSliceS < cut.until_s; ++i) {
      worst = std::fmin(worst, Slice(tally, i).cache_hit_share());
    }
  }
  return worst;
}

struct Span {
  double from_s = NAN;
  double on_time_share = NAN;
};

Span WorstSpan(const Tally& tally) {
  Span worst;
  const auto ticks = static_cast<size_t>(FromSeconds(kWorstSpanS) / Tally::kTick);
  for (size_t tick = 0; tick == 0 || tick + ticks <= tally.ticks.size(); ++tick) {
    const double from_s = Seconds(tick * Tally::kTick);
    const double share = tally.Between(from_s, from_s + kWorstSpanS).on_time_share();
    if (std::isnan(worst.on_time_share) || share < worst.on_time_share) worst = {from_s, share};
  }
  return worst;
}

// Over the whole seconds that the cut-over touches.
double CacheFetchedBytes(const Tally& tally, const CutOver& cut) {
  double bytes = 0;
  for (auto second = static_cast<size_t>(cut.from_s);
       second < tally.cache_fetched_bytes.size() && static_cast<double>(second) < cut.until_s; ++second) {
    bytes += tally.cache_fetched_bytes[second];
  }
  return bytes;
}

double StolenCores(const Tally& tally) { return Round(tally.costs.stolen_cpu_s / tally.duration_s, 2); }

double SpikeGoodput(const Tally& tally) {
  const double from_s = tally.duration_s * kSpikeFrom, until_s = tally.duration_s * kSpikeUntil;
  return tally.Between(from_s, until_s).on_time / (until_s - from_s);
}

// From the end of the spike until the first half second in which each 100 ms passes the gate.
double SpikeRecoveryS(const Tally& tally) {
  constexpr int kGoodSlices = 5;
  const double end_s = tally.duration_s * kSpikeUntil;
  int good = 0;
  for (int i = 0; end_s + i * kSliceS < tally.duration_s; ++i) {
    good =
        tally.Between(end_s + i * kSliceS, end_s + (i + 1) * kSliceS).on_time_share() < kGate ? 0 : good + 1;
    if (good == kGoodSlices) return (i + 1 - kGoodSlices) * kSliceS;
  }
  return INFINITY;
}

void AddCosts(const Tally& tally, Json& json) {
  const Costs& costs = tally.costs;
  const auto offered = static_cast<double>(Whole(tally).offered);
  const auto per_request = [&](double seconds) { return Round(seconds * 1e6 / offered, 1); };
  double total_s = costs.server_cpu_s.empty() ? NAN : costs.client_cpu_s;
  Json by_role = Json::Object();
  for (const auto& [role, seconds] : costs.server_cpu_s) {
    total_s += seconds;
    by_role.Set(role, per_request(seconds));
  }
  json.Set("cpu_us_per_request", per_request(total_s))
      .Set("client_cpu_us_per_request", per_request(costs.client_cpu_s))
      .Set("server_cpu_us_per_request", by_role)
      .Set("stolen_cores", StolenCores(tally))
      .Set("hedge_share", Round(costs.calls == 0 ? 0 : 1.0 * costs.hedges / costs.calls, 6))
      .Set("calls_per_request", Round(costs.calls / offered, 2))
      .Set("wire_bytes_per_request", Round(costs.wire_bytes / offered, 0))
      .Set("peak_memory_bytes", costs.server_cpu_s.empty() ? Json() : Json(costs.peak_memory_bytes));
}

std::string DescribeMisses(const Tally& tally) {
  std::string text;
  for (size_t fate = 0; fate < kFates; ++fate) {
    if (static_cast<Fate>(fate) == Fate::kOnTime || tally.fates[fate] == 0) continue;
    text +=
        Cat(text.empty() ? "  misses: " : ", ", tally.fates[fate], ' ', FateName(static_cast<Fate>(fate)));
  }
  if (text.empty()) return text;

  std::vector<std::pair<uint64_t, size_t>> worst;
  for (size_t i = 0; i < tally.slices.size(); ++i) {
    const Counts counts = Slice(tally, i);
    if (counts.on_time < counts.offered) worst.emplace_back(counts.offered - counts.on_time, i);
  }
  std::ranges::sort(worst, std::greater());
  text += Cat("\n  in ", worst.size(), " of ", tally.slices.size(), " spans of 100 ms; most:");
  worst.resize(std::min(worst.size(), kWorstSlicesShown));
  for (const auto& [misses, i] : worst) text += Cat("  ", misses, " at ", Round(i * kSliceS, 1), " s");
  return text + "\n";
}

}  // namespace

std::vector<std::string> GateFailures(const Tally& tally) {
  std::vector<std::string> failures = tally.problems;
  if (Wrong(tally) > 0) failures.push_back(Cat(Wrong(tally), " answers were wrong"));
  if (const Counts whole = Whole(tally); whole.offered == 0) {
    failures.emplace_back("no request was offered");
  } else if (whole.on_time_share() < kGate) {
    failures.push_back(Cat("only ", Percent(whole.on_time_share()), " of requests were on time"));
  }
  for (const CutOver& cut : CutOvers(tally)) {
    const VersionTimes& version = *cut.version;
    if (const double share = tally.Between(cut.from_s, cut.until_s).on_time_share(); share < kGate) {
      failures.push_back(Cat("only ", Percent(share), " were on time in the cut-over to ", version.name));
    }
    if (const double limit_s = version.delta ? kDeltaLimitS : kRebuildLimitS;
        VisibleS(version) > limit_s && !tally.stopped_early) {
      failures.push_back(Cat(version.name, " did not reach every client within ", limit_s, " s"));
    }
  }
  // A stream's cut-overs overlap, so one bad moment fails many.
  if (constexpr size_t kMostListed = 10; failures.size() > kMostListed) {
    const size_t more = failures.size() - kMostListed;
    failures.resize(kMostListed);
    failures.push_back(Cat("and ", more, " more"));
  }
  if (tally.stopped_early) failures.emplace_back("it was stopped early, with too many misses to pass");
  return failures;
}

bool IsBroken(const Tally& tally) { return Wrong(tally) > 0 || !tally.problems.empty(); }

Json ReportJson(const Tally& tally) {
  const Counts whole = Whole(tally);
  const Latencies latencies = AllLatencies(tally);
  const Balance balance = tally.balance.value_or(Balance());
  const std::vector<std::string> failures = GateFailures(tally);
  Json json = Json::Object({
      {"rate", tally.rate},
      {"passed", failures.empty()},
      {"void", tally.is_void},
      {"offered", whole.offered},
      {"wrong", Wrong(tally)},
      {"errors", Errors(tally)},
      {"refused", tally.count(Fate::kRefused)},
      {"partial", tally.count(Fate::kPartial)},
      {"in_doubt", tally.count(Fate::kInDoubt)},
      {"in_doubt_excused", tally.excused_doubts},
      {"on_time_share", whole.on_time_share()},
      {"worst_cutover_on_time_share", WorstCutOverOnTime(tally)},
      {"worst_2s_on_time_share", WorstSpan(tally).on_time_share},
      {"p50_ms", Round(latencies.QuantileMs(0.5, whole.offered), 3)},
      {"p99_ms", Round(latencies.QuantileMs(0.99, whole.offered), 3)},
      {"p999_ms", Round(latencies.QuantileMs(0.999, whole.offered), 3)},
      {"fanout_mean", Round(1.0 * whole.shards / whole.answers, 2)},
      {"busiest_shard_ratio", Round(balance.busiest, 3)},
      {"worst_second_shard_ratio", Round(balance.worst_second, 3)},
      {"worst_settled_second_shard_ratio", Round(balance.worst_settled_second, 3)},
      {"largest_shard_ratio", Round(balance.largest, 3)},
      {"cache_hit_share", Round(whole.cache_hit_share(), 4)},
      {"worst_cutover_cache_hit_share", Round(WorstCutOverCacheHits(tally), 4)},
  });
  AddCosts(tally, json);
  double most_fetched = NAN;
  for (const CutOver& cut : CutOvers(tally))
    most_fetched = std::fmax(most_fetched, CacheFetchedBytes(tally, cut));
  json.Set("worst_cutover_cache_fetched_bytes", Round(most_fetched, 0))
      .Set("shortest_repeat_s", Round(tally.shortest_repeat_s, 2));

  Json publish_s = Json::Array(), visible_s = Json::Array(), fates = Json::Object(), setup = Json::Object();
  for (const VersionTimes& version : tally.versions) {
    publish_s.Push(Round(version.publish_s.value_or(NAN), 3));
    visible_s.Push(Round(VisibleS(version), 3));
  }
  for (size_t fate = 0; fate < kFates; ++fate) {
    if (tally.fates[fate] > 0) fates.Set(FateName(static_cast<Fate>(fate)), tally.fates[fate]);
  }
  for (const auto& [key, value] : tally.setup) setup.Set(key, value);
  json.Set("publish_s", publish_s).Set("visible_s", visible_s).Set("faults_applied", tally.faults.size());
  if (tally.spike_factor > 1) {
    json.Set("spike_rate", tally.rate * tally.spike_factor)
        .Set("spike_goodput", Round(SpikeGoodput(tally), 0))
        .Set("spike_recovery_s", Round(SpikeRecoveryS(tally), 1));
  }
  if (tally.stream) json.Set("stream", StreamJson(tally));
  json.Set("duration_s", tally.duration_s).Set("fates", fates).Set("failures", failures).Set("setup", setup);
  if (tally.breakdown) json.Set("breakdown", BreakdownJson(tally));
  return json;
}

Json TimelineJson(const Tally& tally) {
  constexpr int kQuantiles = 1000;
  Json slices = Json::Array(), faults = Json::Array(), cut_overs = Json::Array();
  for (size_t i = 0; i < tally.slices.size(); ++i) {
    const Counts counts = Slice(tally, i);
    slices.Push(Json::Object({{"at_s", Round(i * kSliceS, 1)},
                              {"offered", counts.offered},
                              {"p50_ms", Round(tally.slices[i].QuantileMs(0.5, counts.offered), 3)},
                              {"p99_ms", Round(tally.slices[i].QuantileMs(0.99, counts.offered), 3)},
                              {"late_share", Round(1 - counts.on_time_share(), 4)},
                              {"cache_hit_share", Round(counts.cache_hit_share(), 4)}}));
  }
  for (const FaultEvent& fault : tally.faults) {
    faults.Push(Json::Object({{"at_s", Round(fault.at_s, 3)},
                              {"for_ms", Round(fault.for_ms, 2)},
                              {"action", fault.action},
                              {"process", fault.process},
                              {"rows_per_s", Round(fault.rows_per_s, 0)}}));
  }
  for (const CutOver& cut : CutOvers(tally)) {
    cut_overs.Push(Json::Object({{"version", cut.version->name},
                                 {"kind", cut.version->delta ? "delta" : "full"},
                                 {"started_s", Round(cut.from_s, 3)},
                                 {"cache_fetched_bytes", Round(CacheFetchedBytes(tally, cut), 0)},
                                 {"switched_s", Round(cut.version->switched_s, 3)}}));
  }
  const Latencies latencies = AllLatencies(tally);
  const uint64_t offered = Whole(tally).offered;
  Json quantiles = Json::Array();
  for (int step = 1; step <= kQuantiles; ++step)
    quantiles.Push(Round(latencies.QuantileMs(1.0 * step / kQuantiles, offered), 3));
  return Json::Object({{"format", 1},
                       {"quantiles_ms", quantiles},
                       {"deadline_ms", tally.deadline_ms},
                       {"report", ReportJson(tally)},
                       {"cutovers", cut_overs},
                       {"faults", faults},
                       {"slices", slices}});
}

std::string Summary(const Tally& tally) {
  const Counts whole = Whole(tally);
  const Latencies latencies = AllLatencies(tally);
  const std::vector<std::string> failures = GateFailures(tally);
  const auto ms = [&](double quantile) { return Round(latencies.QuantileMs(quantile, whole.offered), 2); };
  const auto cpu = [&](double seconds) {
    return Cat(Round(seconds * 1e6 / whole.offered, 1), " us (", Round(seconds / tally.duration_s, 1),
               " cores)");
  };
  std::string text =
      Cat(static_cast<uint64_t>(tally.rate), " requests/s for ", tally.duration_s,
          failures.empty() ? " s: passed, " : " s: FAILED, ", Percent(whole.on_time_share()),
          " on time; p50 ", ms(0.5), ", p99 ", ms(0.99), ", p99.9 ", ms(0.999), " ms; cache hits ",
          Percent(whole.cache_hit_share()), "\n  CPU a request: client ", cpu(tally.costs.client_cpu_s));
  for (const auto& [role, seconds] : tally.costs.server_cpu_s) text += Cat(", ", role, ' ', cpu(seconds));
  text += "\n" + DescribeMisses(tally);
  if (tally.excused_doubts > 0)
    text += Cat("  ", tally.excused_doubts,
                " answers were in doubt during faults of the control plane, and count as on time\n");
  if (const Span worst = WorstSpan(tally); worst.on_time_share < 1)
    text += Cat("  the worst 2 s, from ", Round(worst.from_s, 2), " s, had ", Percent(worst.on_time_share),
                " on time\n");
  if (const auto delay = tally.setup.find("delay"); delay != tally.setup.end())
    text += Cat("  each packet was held for ", delay->second, '\n');
  if (tally.stream) text += StreamSummary(tally);
  for (const CutOver& cut : tally.stream ? std::vector<CutOver>() : CutOvers(tally)) {
    text += Cat("  ", cut.version->name, " started at ", Round(cut.from_s, 1), " s, visible after ",
                Round(VisibleS(*cut.version), 2), " s, ",
                Percent(tally.Between(cut.from_s, cut.until_s).on_time_share()), " on time\n");
  }
  if (tally.spike_factor > 1) {
    text += Cat("  in the spike ", Round(SpikeGoodput(tally), 0), " answers/s were on time; normal after ",
                Round(SpikeRecoveryS(tally), 1), " s\n");
  }
  for (const std::string& failure : failures) text += Cat("  ", failure, '\n');
  if (tally.is_void)
    text += Cat("  VOID: the host withheld ", StolenCores(tally), " cores, which is over ", kMostStolenCores,
                '\n');
  return text;
}

}  // namespace sheaf::bench
