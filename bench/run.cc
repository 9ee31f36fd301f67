#include "bench/run.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <ranges>

#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "base/thread.h"
#include "bench/breakdown_report.h"
#include "bench/faults/private_network.h"
#include "bench/report.h"
#include "bench/search.h"
#include "bench/session.h"
#include "bench/trace_growth.h"
#include "bench/work_folder.h"

namespace sheaf::bench {
namespace {

constexpr double kMostRequests = 2e8;  // Each is remembered, in 48 bytes, until the check.
constexpr double kBriefProbeS = 1;
constexpr double kProbeGapS = 4;  // With --start-at: for checking one probe and leading into the next.
constexpr double kNearMissShare = 0.9;
constexpr double kGuessPerCore = 100;
constexpr int kMostVoidRepeats = 2;  // Of one step of a search.
constexpr int kMostHalvings = 2;
constexpr double kShareOfBurstServed = 0.6;  // While it lasts. The rest waits.
constexpr uint32_t kMostDelayThreads = 8;

// `void_runs` counts the void runs of the search that led to this one.
Status Print(const Tally& tally, const OutputOptions& output, std::optional<int> void_runs = {}) {
  (output.json ? std::cerr : std::cout) << Summary(tally) << BreakdownText(tally) << std::flush;
  if (output.json) PrintJson(ReportJson(tally).Set("void_runs", void_runs.value_or(tally.is_void ? 1 : 0)));
  std::cout.flush();  // a pipe gets each probe as it ends
  if (!output.timeline.empty()) SHEAF_TRY(WriteFile(output.timeline, TimelineJson(tally).text() + "\n"));
  return output.save.empty() ? Status() : tally.Save(output.save);
}

Status Judge(const Tally& tally) {
  const std::vector<std::string> failures = GateFailures(tally);
  return failures.empty() ? Status()
                          : Error(Code::kDeadlineExceeded, "the run missed the gate: ", failures[0]);
}

Verdict VerdictOf(const Tally& tally) {
  if (IsBroken(tally)) return Verdict::kBroken;
  if (GateFailures(tally).empty()) return Verdict::kPassed;
  return tally.Between(0, INFINITY).on_time_share() >= kNearMissShare ? Verdict::kNearMiss : Verdict::kFailed;
}

// The rates that the options name, or the first one to try.
Result<std::vector<double>> ChosenRates(const RunOptions& options) {
  if (int{options.rate.has_value()} + int{options.find_max} + int{!options.rates.empty()} != 1) {
    return Error(Code::kInvalidArgument, "give one of --rate, --rates and --find-max");
  }
  std::vector<double> rates;
  if (options.rate) rates.push_back(*options.rate);
  if (options.find_max) rates.push_back(options.guess.value_or(kGuessPerCore * AllowedCpuCount()));
  for (const auto word : std::views::split(options.rates, ',')) {
    rates.push_back(ParseNumber<double>(std::string(word.begin(), word.end())).value_or(0));
  }
  if (!std::ranges::all_of(rates, [](double rate) { return rate > 0 && std::isfinite(rate); })) {
    return Error(Code::kInvalidArgument, "a rate is a positive number of requests a second");
  }
  return rates;
}

Status Validate(const RunOptions& options) {
  const auto bad = [](const char* why) { return Error(Code::kInvalidArgument, why); };
  const auto is_duration = [](double seconds) { return seconds > 0 && seconds <= 86'400; };
  if (!is_duration(options.duration_s.value_or(1)) || !is_duration(options.probe_s)) {
    return bad("a duration is above 0 and at most a day");
  }
  if (!(options.overload_factor > 1)) return bad("--overload-factor must be above 1");
  if (options.breakdown && !options.system.is_sheaf()) return bad("--breakdown is for Sheaf");
  if (options.overload && options.find_max) return bad("--overload does not go with --find-max");
  if (options.find_max && (options.start_unix_s || options.system.follow))
    return bad("--start-at and --follow need --rate or --rates");
  if (options.find_max && options.system.loaded && !options.calm && !options.no_confirm) {
    return bad("each confirming run loads the cluster anew, so leave out --loaded");
  }
  for (const std::string& file : {options.output.timeline, options.output.save}) {
    if (!file.empty() && access(std::filesystem::absolute(file).parent_path().c_str(), W_OK) != 0)
      return ErrnoError(file);
  }
  return MakeLayout(options.system, AllowedCpus()).status();
}

// Otherwise the kernel might write a fresh workload's gigabytes in the middle of the run.
void FlushToDisk(const std::filesystem::path& dir) {
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(dir, error)) {
    if (entry.is_regular_file(error)) fdatasync(Fd(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC)).get());
  }
}

// At their true pace, for a run of any length.
std::vector<FaultSpec> Repeated(const std::vector<FaultSpec>& faults, double period_s, double duration_s) {
  std::vector<FaultSpec> all;
  for (int round = 0; round * period_s < duration_s; ++round) {
    for (FaultSpec fault : faults) {
      fault.at_s += round * period_s;
      if (fault.at_s < duration_s) all.push_back(fault);
    }
  }
  return all;
}

// Everything that lasts from one session to the next.
class Benchmark {
 public:
  Benchmark(RunOptions options, Workload workload)
      : options_(std::move(options)), workload_(std::move(workload)), reference_(workload_) {}

  Status Prepare() {
    RaiseOpenFileLimit();
    signal(SIGPIPE, SIG_IGN);
    SystemOptions& system = options_.system;
    system.program = options_.program.empty()
                         ? std::filesystem::read_symlink("/proc/self/exe").replace_filename("sheaf")
                         : std::filesystem::absolute(options_.program);
    const bool needs_network =
        system.has_bad_network() || std::ranges::any_of(FullFaults(), &FaultSpec::needs_network);
    if (system.cluster.empty()) {
      if (const Status entered = EnterPrivateNetwork(); !entered.ok() && needs_network) {
        return entered.Within("network faults, delay, loss and --mtu need a network of their own");
      }
      SHEAF_ASSIGN(folder_, WorkFolder::Create(options_.work_parent.empty() ? DefaultWorkParent()
                                                                            : options_.work_parent));
      system.work_dir = folder_->path();
    } else if (needs_network && !InPrivateNetwork()) {
      return Error(
          Code::kInvalidArgument,
          "network faults cannot reach this cluster: add --no-faults, or start it and the benchmark under "
          "one `sheaf-faults enter`");
    }
    if (needs_network) {
      SHEAF_ASSIGN(const Layout layout, MakeLayout(system, AllowedCpus()));
      const ScopedCores inherited(layout.network_cores.empty() ? AllowedCpus() : layout.network_cores);
      const auto cores = static_cast<uint32_t>(AllowedCpuCount());
      SHEAF_ASSIGN(network_, NetworkFaults::Start(NetworkFaults::Divert::kNamedProcesses,
                                                  std::min(cores, kMostDelayThreads)));
    }
    if (system.mtu) SHEAF_TRY(SetLoopback(*system.mtu, !system.no_offloads));
    FlushToDisk(workload_.dir());
    SHEAF_ASSIGN(growth_, TraceGrowth::For(workload_, options_.seed.value_or(RandomSeed())));
    return {};
  }

  Status Run(const std::vector<double>& rates) {
    if (options_.find_max) return FindMax(rates[0]);
    SHEAF_TRY(CheckSize(std::ranges::max(rates), options_.rate ? FullDurationS() : options_.probe_s));
    // Now, so that nothing is left to do between runs that start at fixed times.
    SHEAF_TRY(
        Grow(CalmPlan(std::ranges::max(rates),
                      options_.rate ? FullDurationS() : options_.duration_s.value_or(options_.probe_s))));
    SHEAF_TRY(OpenSession(rates[0]));
    SHEAF_TRY(FitCores(rates[0]));
    for (size_t i = 0; i < rates.size(); ++i) {
      RunPlan plan = options_.rate ? FullPlan(rates[i])
                                   : ProbePlan(rates[i], options_.duration_s.value_or(options_.probe_s));
      if (plan.start_unix_s) *plan.start_unix_s += static_cast<double>(i) * (plan.duration_s + kProbeGapS);
      OutputOptions output = options_.output;
      if (!options_.rate && !output.save.empty()) output.save += Cat('.', i);
      SHEAF_ASSIGN(const Tally tally, Measure(plan));
      SHEAF_TRY(Print(tally, output));
      if (options_.rate || IsBroken(tally)) return Judge(tally);
    }
    return {};
  }

  Status Load() {
    SHEAF_TRY(OpenSession(0));
    PrintJson(Json::Object({{"version", session_->version()}}));
    return {};
  }

 private:
  // Peers get no faults and no publishes.
  bool is_calm() const { return options_.calm || !options_.system.is_sheaf(); }
  bool has_faults() const { return !is_calm() && !options_.no_faults && !options_.system.follow; }
  double FullDurationS() const { return options_.duration_s.value_or(workload_.spec().duration_s); }

  std::vector<FaultSpec> FullFaults() const {
    if (!has_faults() || !options_.rates.empty() || options_.no_confirm) return {};
    std::vector<FaultSpec> faults = workload_.spec().faults;
    std::erase_if(faults, [&](const FaultSpec& fault) { return fault.at_s > workload_.spec().duration_s; });
    if (workload_.spec().stream) return Repeated(faults, workload_.spec().duration_s, FullDurationS());
    for (FaultSpec& fault : faults) fault.at_s *= FullDurationS() / workload_.spec().duration_s;
    return faults;
  }

  RunPlan CalmPlan(double rate, double duration_s) const {
    return {.rate = rate,
            .duration_s = duration_s,
            .spike_factor = options_.overload ? options_.overload_factor : 1,
            .seed = options_.seed.value_or(RandomSeed()),
            .start_unix_s = options_.start_unix_s,
            .breakdown = options_.breakdown};
  }

  RunPlan FullPlan(double rate) const {
    RunPlan plan = CalmPlan(rate, FullDurationS());
    plan.faults = FullFaults();
    plan.later_versions = !is_calm();
    plan.stop_early = options_.stop_early || options_.find_max;
    return plan;
  }

  // Leaves the cluster as it was: of the trouble it has only the first seconds' pauses, at their true pace.
  RunPlan ProbePlan(double rate, double duration_s) const {
    RunPlan plan = CalmPlan(rate, duration_s);
    for (const FaultSpec& fault : workload_.spec().faults) {
      if (has_faults() && fault.action == FaultAction::kPause && fault.at_s < duration_s)
        plan.faults.push_back(fault);
    }
    return plan;
  }

  Status CheckSize(double rate, double duration_s) const {
    if (rate * duration_s * (options_.overload ? options_.overload_factor : 1) <= kMostRequests) return {};
    return Error(Code::kTooLarge, "one run offers at most ", static_cast<uint64_t>(kMostRequests),
                 " requests");
  }

  Status OpenSession(double rate) {
    session_.reset();
    SHEAF_ASSIGN(session_, Session::Open(workload_, reference_, options_.system, network_.get(), rate));
    return {};
  }

  // Unless the split of the cores was given, measures each role's CPU, and starts afresh if another split
  // suits it better. Returns whether it did.
  Result<bool> FitCores(double rate) {
    if (!fits_cores_ || !session_->layout().cores.is_split) return false;
    Tally tally;
    // The cores must suit the bursts, in which servers merge far more than between them.
    const std::optional<Bursts>& bursts = workload_.spec().bursts;
    const double peak = rate * (bursts ? std::lerp(1, bursts->factor, kShareOfBurstServed) : 1);
    // In an overload, work is refused or goes another way.
    for (int halvings = 0; halvings <= kMostHalvings; ++halvings) {
      SHEAF_ASSIGN(tally, session_->Measure({.rate = std::ldexp(peak, -halvings),
                                             .duration_s = kBriefProbeS,
                                             .skips_bursts = true}));
      if (IsBroken(tally)) {
        SHEAF_TRY(Print(tally, options_.output));
        return Judge(tally);
      }
      if (VerdictOf(tally) != Verdict::kFailed) break;
    }
    CoreLoad load{.clients = tally.costs.client_cpu_s / tally.duration_s};
    for (const auto& [role, seconds] : tally.costs.server_cpu_s)
      (role == "router" ? load.routers : load.servers) += seconds / tally.duration_s;
    const Layout& layout = session_->layout();
    const std::optional<CoreCounts> better = layout.cores.BetterFor(
        load, layout.routers, options_.system.is_sheaf() ? layout.shards * layout.replicas : 0);
    if (!better) return false;
    LogInfo("starting again with --client-cores ", better->clients, " --router-cores ", better->routers);
    options_.system.client_cores = better->clients;
    options_.system.router_cores = better->routers;
    SHEAF_TRY(OpenSession(rate));
    return true;
  }

  Status Grow(const RunPlan& plan) {
    return growth_->GrowFor({plan.rate, plan.duration_s, plan.spike_factor, 1, plan.seed});
  }

  Result<Tally> Measure(const RunPlan& plan) {
    SHEAF_TRY(CheckSize(plan.rate, plan.duration_s));
    SHEAF_TRY(Grow(plan));
    LogInfo("offering ", static_cast<uint64_t>(plan.rate), " requests/s for ", plan.duration_s, " s");
    return session_->Measure(plan);
  }

  Status FindMax(double guess) {
    if (guess < kLowestRate) return Error(Code::kInvalidArgument, "--guess is at least ", kLowestRate);
    SHEAF_TRY(CheckSize(guess, options_.probe_s));
    std::optional<Tally> outcome;  // The best run that passed, or else the last. A broken one overrides.
    int void_runs = 0;
    bool is_spent = false;  // The session's cluster is no longer as it began.
    const auto measure = [&](const RunPlan& plan) -> Result<Verdict> {
      Tally tally;
      for (int repeats = 0;; ++repeats) {
        if (std::exchange(is_spent, plan.later_versions)) SHEAF_TRY(OpenSession(plan.rate));
        SHEAF_ASSIGN(tally, Measure(plan));
        std::cerr << Summary(tally);
        void_runs += tally.is_void ? 1 : 0;
        if (!tally.is_void || IsBroken(tally) || repeats == kMostVoidRepeats) break;
      }
      const Verdict verdict = VerdictOf(tally);
      if (!outcome || VerdictOf(*outcome) != Verdict::kPassed || verdict == Verdict::kPassed ||
          IsBroken(tally)) {
        outcome = std::move(tally);
      }
      return verdict;
    };
    const auto probe = [&](double rate, bool brief) {
      return measure(ProbePlan(rate, brief ? std::min(kBriefProbeS, options_.probe_s) : options_.probe_s));
    };
    const auto confirm = [&](double rate) { return measure(FullPlan(rate)); };

    SHEAF_TRY(OpenSession(guess));
    SHEAF_ASSIGN(double best, ProbeForMaxRate(guess, probe));
    const SystemOptions first = options_.system;
    SHEAF_ASSIGN(const bool has_new_split, IsBroken(*outcome) ? Result<bool>(false) : FitCores(best));
    if (has_new_split) {
      std::optional<Tally> first_outcome = std::exchange(outcome, std::nullopt);
      SHEAF_ASSIGN(const double second_best, ProbeForMaxRate(best, probe));
      if (second_best < best && !IsBroken(*outcome)) {
        options_.system = first;
        outcome = std::move(first_outcome);
        is_spent = true;
      }
      best = std::max(best, second_best);
    }
    if (!options_.no_confirm && !IsBroken(*outcome)) {
      outcome.reset();
      SHEAF_TRY(ConfirmMaxRate(best, confirm));
    }
    SHEAF_TRY(Print(*outcome, options_.output, void_runs));
    return Judge(*outcome);
  }

  RunOptions options_;
  const bool fits_cores_ = !options_.system.client_cores && !options_.system.router_cores;
  Workload workload_;
  std::optional<TraceGrowth> growth_;
  Reference reference_;
  std::unique_ptr<WorkFolder> folder_;
  std::unique_ptr<NetworkFaults> network_;
  std::unique_ptr<Session> session_;
};

}  // namespace

Status RunBenchmark(RunOptions options) {
  SHEAF_ASSIGN(const std::vector<double> rates, ChosenRates(options));
  SHEAF_TRY(Validate(options));
  SHEAF_ASSIGN(Workload workload, OpenWorkload(options.workload, options.system));
  if (options.trainers || options.delta_rows || options.min_copies) {
    const StreamSpec usual = workload.spec().stream.value_or(StreamSpec());
    SHEAF_TRY(workload.SetStream({options.trainers.value_or(usual.writers), usual.every_ms,
                                  options.delta_rows.value_or(usual.rows), options.min_copies.value_or(0)}));
  }
  if (workload.spec().stream.value_or(StreamSpec()).writers > 1 && options.system.follow && !options.calm)
    return Error(Code::kInvalidArgument, "--follow cannot know the order of several trainers' deltas");
  Benchmark benchmark(std::move(options), std::move(workload));
  SHEAF_TRY(benchmark.Prepare());
  return benchmark.Run(rates);
}

Status LoadCluster(RunOptions options) {
  options.calm = true;
  SHEAF_ASSIGN(Workload workload, OpenWorkload(options.workload, options.system));
  Benchmark benchmark(std::move(options), std::move(workload));
  SHEAF_TRY(benchmark.Prepare());
  return benchmark.Load();
}

Status MergeTallies(const std::vector<std::string>& paths, const OutputOptions& output) {
  SHEAF_ASSIGN(Tally total, Tally::Load(paths.at(0)));
  for (const std::string& path : std::span(paths).subspan(1)) {
    SHEAF_ASSIGN(const Tally part, Tally::Load(path));
    if (const Status merged = total.Merge(part); !merged.ok()) return merged.Within(path);
  }
  total.setup["generators"] = Cat(paths.size());
  SHEAF_TRY(Print(total, output));
  return Judge(total);
}

}  // namespace sheaf::bench
