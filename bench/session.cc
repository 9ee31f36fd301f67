#include "bench/session.h"

#include <algorithm>
#include <numeric>
#include <thread>

#include "base/log.h"
#include "base/status.h"
#include "bench/alarm.h"
#include "bench/cluster_meter.h"
#include "bench/core_meter.h"
#include "bench/early_stop.h"
#include "bench/faults/private_network.h"
#include "bench/floors.h"
#include "bench/peer_clients.h"
#include "bench/ranker_processes.h"
#include "bench/report.h"
#include "bench/rollout.h"
#include "bench/trouble.h"
#include "bench/usage.h"

namespace sheaf::bench {
namespace {

constexpr const char* kDelayRule = "delay";
// Asking every node at once would be a fault of the benchmark's own making.
constexpr Duration kTimeToPoll = 200ms;
constexpr double kWarmUpS = 2;
constexpr double kLargeCachesWarmUpS = 12;
// The first plan cannot carry the full rate, and the planner needs only to see the traffic.
constexpr double kShareOfRateForPlanner = 0.25;
constexpr double kLeastRateForPlanner = 300;
constexpr Duration kTimeBetweenVerdicts = 50ms;
// Uncounted load just before the run, so that it does not begin with a step from idle.
constexpr double kLeadInS = 0.5;
constexpr Duration kTimeToStartThreads = 200ms;
constexpr double kOvertimePerVersionS = 21;
constexpr double kRolloutS = 8;  // Over which the rankers move to a new model.

// From DelayLine::TakeLateness.
std::string DescribeDelay(double delay_ms, std::vector<uint64_t> lateness) {
  std::partial_sum(lateness.begin(), lateness.end(), lateness.begin());
  const auto late_us = [&](double quantile) {
    return std::ranges::lower_bound(lateness, quantile * lateness.back()) - lateness.begin();
  };
  return Cat(delay_ms, " ms, plus p50 ", late_us(0.5), ", p99 ", late_us(0.99), ", p99.9 ", late_us(0.999),
             " us");
}

RouterWork RouterWorkOf(const Workload& workload) {
  constexpr size_t kIdsOfASmallLookup = 500;
  if (workload.spec().whole_lanes) return RouterWork::kSparseTables;
  if (workload.spec().lanes == 1U) return RouterWork::kEverything;
  uint32_t small = 0;
  for (uint32_t request = 0; request < workload.requests(); ++request)
    small += workload.ids(request).size() <= kIdsOfASmallLookup ? 1 : 0;
  return small > workload.requests() / 4 ? RouterWork::kSmallLookups : RouterWork::kSparseTables;
}

}  // namespace

Result<Workload> OpenWorkload(const std::filesystem::path& dir, const SystemOptions& options) {
  if (options.lanes == 0U || (options.whole_lanes && !options.lanes))
    return Error(Code::kInvalidArgument, "--lanes is at least 1, and --whole-lanes needs it");
  SHEAF_ASSIGN(Workload workload, Workload::Open(dir));
  if (options.lanes) workload.SetLanes(*options.lanes, options.whole_lanes);
  return workload;
}

// One measured run: the load, and beside it the publishes, the faults and the meters.
class Session::Run {
 public:
  Run(Session& session, const RunPlan& plan)
      : session_(session),
        spec_(session.workload_.spec()),
        plan_(plan),
        shape_{plan.rate, plan.duration_s,   plan.spike_factor, session.layout_.clients,
               plan.seed, plan.skips_bursts, plan.breakdown},
        watches_servers_(session.cluster_ && !session.options_.follow),
        tally_{.setup = session.DescribeSetup(),
               .rate = plan.rate,
               .duration_s = plan.duration_s,
               .deadline_ms = spec_.deadline_ms,
               .spike_factor = plan.spike_factor,
               .versions = session.preloaded_} {
    for (size_t v = spec_.preloaded(); plan.later_versions && v < spec_.versions.size(); ++v) {
      tally_.versions.push_back({.name = spec_.versions[v].dir, .delta = spec_.versions[v].delta});
    }
    if (plan.breakdown) tally_.breakdown.emplace().publishes.resize(tally_.versions.size());
  }

  Result<Tally> Execute() {
    SHEAF_ASSIGN(Playback playback, Playback::Create(session_.workload_, MakeWholeSchedule(), shape_));
    SHEAF_TRY(session_.clients_->Prepare(playback));
    const double delay_ms = session_.options_.delay_ms;
    if (delay_ms > 0) session_.network_->TakeLateness();
    SHEAF_TRY(PlayWithCompany(playback));
    if (delay_ms > 0) tally_.setup["delay"] = DescribeDelay(delay_ms, session_.network_->TakeLateness());
    if (tally_.stream && session_.cluster_->local() != nullptr)
      SHEAF_TRY(tally_.stream->TimeDisk(session_.cluster_->local()->dir(), replicas_));
    SHEAF_TRY(CheckAnswers(session_.workload_, session_.reference_, session_.versions_, playback.attempts()));
    CountAttempts(session_.workload_, session_.versions_, shape_.clients, playback.attempts(), tally_);
    if (tally_.breakdown) SHEAF_TRY(FinishBreakdown(playback));
    return tally_;
  }

 private:
  double Rescaled(double time_s) const { return time_s * plan_.duration_s / spec_.duration_s; }
  bool has_stream() const { return plan_.later_versions && spec_.stream; }
  size_t later_versions() const { return tally_.versions.size() - spec_.preloaded(); }

  std::vector<Attempt> MakeWholeSchedule() {
    std::vector<Attempt> lead_in =
        MakeWarmUp(session_.workload_, {plan_.rate, kLeadInS, 1, shape_.clients, ~plan_.seed});
    for (Attempt& attempt : lead_in) attempt.due -= FromSeconds(kLeadInS);
    std::vector<Attempt> schedule = MakeSchedule(session_.workload_, shape_);
    tally_.shortest_repeat_s = ShortestRepeatS(session_.workload_, schedule);
    schedule.insert(schedule.begin(), lead_in.begin(), lead_in.end());
    AddOvertime(shape_, kOvertimePerVersionS * static_cast<double>(has_stream() ? 1 : later_versions()),
                schedule);
    return schedule;
  }

  // The limits are measured now, on the same cores, while the cluster is idle.
  Status FinishBreakdown(const Playback& playback) {
    Breakdown& breakdown = *tally_.breakdown;
    const auto is_in_run = [end = FromSeconds(tally_.duration_s)](const Attempt& attempt) {
      return attempt.due >= 0s && attempt.due < end;
    };
    CountRequests(playback, is_in_run, tally_, breakdown);
    breakdown.cores = std::move(core_times_.cores);
    breakdown.threads = std::move(core_times_.threads);
    if (!watches_servers_) return {};
    for (const auto& [number, v] : session_.versions_) {
      if (v >= breakdown.publishes.size() || !tally_.versions[v].started_s) continue;
      SHEAF_ASSIGN(breakdown.publishes.at(v).bytes, session_.workload_.BytesWritten(v));
      breakdown.publishes[v].bytes *= replicas_;
      meter_->NotePublish(number, playback.start(), *tally_.versions[v].started_s, breakdown.publishes[v]);
    }
    const Counts whole = tally_.Between(0, INFINITY);
    if (whole.answers == 0) return {};
    SHEAF_ASSIGN(const uint64_t stored_bytes, session_.workload_.RowBytes());
    const LocalCluster* local = session_.cluster_->local();
    const MeanRequest mean{
        .ids = whole.ids / whole.answers,
        .cached_ids = whole.cached_ids / whole.answers,
        .row_bytes = MeanRowBytes(session_.workload_),
        .calls = std::max<size_t>((clients_calls_ + (whole.answers / 2)) / whole.answers, 1),
        .stored_bytes = stored_bytes,
        .is_encrypted = !session_.cluster_->config().credentials.insecure};
    SHEAF_ASSIGN(breakdown.floors, MeasureFloors(mean));
    if (local == nullptr) return {};
    breakdown.floors->cores = AllowedCpuCount();
    if (later_versions() > 0) {
      SHEAF_ASSIGN(breakdown.floors->disk_bytes_per_s, MeasureDisk(local->dir()));
    }
    return {};
  }

  // Its last reading comes before the rankers' threads end.
  void WatchCores(Time start) {
    constexpr double kShareWatched = 0.95;
    if (!abandoned_.SleepUntil(start)) return;
    const bool has_servers = session_.cluster_->local() != nullptr;
    const CoreMeter meter(session_.layout_.cores, has_servers, [this] { return session_.Processes(); });
    abandoned_.SleepUntil(start + FromSeconds(kShareWatched * plan_.duration_s));
    core_times_ = meter.Read();
  }

  // Once a second is too seldom to tell a publish's phases apart.
  void WatchPublishes() {
    while (played_.SleepUntil(Now() + 10ms)) {
      if (awaited_version_ > meter_->VersionAtAllServers()) meter_->Poll(kTimeToPoll);
    }
  }

  Result<Time> ChooseStart() const {
    const Time earliest = Now() + kTimeToStartThreads + FromSeconds(kLeadInS);
    if (!plan_.start_unix_s) return earliest;
    const Duration wait =
        FromSeconds(*plan_.start_unix_s) - std::chrono::system_clock::now().time_since_epoch();
    if (Now() + wait < earliest) {
      return Error(Code::kDeadlineExceeded, "this generator was ready ", (earliest - Now() - wait) / 1ms,
                   " ms too late for --start-at");
    }
    return Now() + wait;
  }

  Status PlayWithCompany(Playback& playback) {
    const ScopedCores inherited_by_company(session_.layout_.cores.servers);
    if (watches_servers_) {
      SHEAF_ASSIGN(const ClusterState state, session_.cluster_->GetState());
      SHEAF_ASSIGN(const VersionState version, session_.cluster_->GetVersion());
      SHEAF_ASSIGN(meter_, ClusterMeter::Open(session_.cluster_->config(), state, version));
      tally_.setup["shards"] = Cat(version.shards);
      replicas_ = state.replicas;
      tally_.setup["replicas"] = Cat(state.replicas);
      tally_.setup["lanes"] = Cat(version.lanes);
      tally_.setup["wide_shards"] = Cat(version.wide_shards);
    }
    UsageMeter usage([this] { return session_.Processes(); });
    SHEAF_ASSIGN(const Time start, ChooseStart());
    playback.set_start(start);

    std::optional<Trouble> trouble;
    if (watches_servers_ && session_.cluster_->local() != nullptr) {
      trouble.emplace(*session_.cluster_, session_.network_, usage, *meter_, plan_.faults, start);
    }
    std::jthread sampler, publisher, referee, core_watcher, publish_watcher;
    Status played;
    try {
      sampler = std::jthread([&] { Sample(playback, usage); });
      publisher = std::jthread([&] { PublishAndAwait(playback, usage); });
      if (plan_.stop_early) referee = std::jthread([&] { StopOnceLost(playback); });
      if (plan_.breakdown) core_watcher = std::jthread([&] { WatchCores(start); });
      if (plan_.breakdown && meter_) publish_watcher = std::jthread([&] { WatchPublishes(); });
      played = session_.clients_->Play(playback);
    } catch (const std::system_error& error) {
      played = Error(Code::kNoSpace, "cannot start a thread: ", error.what());
    }
    if (!played.ok()) abandoned_.Ring();
    played_.Ring();
    sampler = {};
    referee = {};
    core_watcher = {};
    publish_watcher = {};
    if (trouble && stopped_s_) trouble->Abandon();
    publisher = {};
    if (trouble) trouble->Finish(tally_);
    SHEAF_TRY(played);

    tally_.stopped_early = stopped_s_.has_value();
    tally_.duration_s = stopped_s_.value_or(plan_.duration_s);
    tally_.costs = usage.costs();
    tally_.is_void = tally_.costs.stolen_cpu_s > kMostStolenCores * tally_.duration_s;
    NoteCounters(start);
    return {};
  }

  void Sample(const Playback& playback, UsageMeter& usage) {
    const Time start = playback.start(), end = start + FromSeconds(plan_.duration_s);
    if (meter_ && abandoned_.SleepUntil(start - (2 * kTimeToPoll))) meter_->Poll(kTimeToPoll);
    for (Time next = start;; next = std::min(next + 1s, end)) {
      const bool is_last = !abandoned_.SleepUntil(next) || next == end;
      clients_history_.Add(Now(), playback.counts());
      if (meter_ && is_last) meter_->Poll();
      usage.Sample();
      if (next == start) usage.Reset();
      if (is_last) return usage.Freeze();
      if (meter_ && next != start) meter_->Poll(std::min(kTimeToPoll, end - next));
    }
  }

  void StopOnceLost(Playback& playback) {
    EarlyStop judge(plan_.rate * plan_.spike_factor, plan_.duration_s);
    for (Duration time = kTimeBetweenVerdicts; time < FromSeconds(plan_.duration_s);
         time += kTimeBetweenVerdicts) {
      if (!played_.SleepUntil(playback.start() + time)) return;
      if (!judge.IsLost(Seconds(time), playback.misses(), playback.VersionAtAllClients() < awaited_version_))
        continue;
      stopped_s_ = Seconds(time);
      playback.EndAt(time);
      return abandoned_.Ring();
    }
  }

  // Publishes the later versions, then ends the overtime as soon as every client has the last.
  void PublishAndAwait(Playback& playback, UsageMeter& usage) {
    for (size_t v = spec_.preloaded(); v < tally_.versions.size(); ++v) {
      if (session_.options_.follow) {
        session_.versions_[session_.NextNumber()] = v;
        continue;
      }
      if (!abandoned_.SleepUntil(playback.start() +
                                 FromSeconds(Rescaled(spec_.versions[v].at_s.value_or(0)))))
        return;
      const Time began = Now();
      awaited_version_ = session_.NextNumber();
      const bool rolls_out = session_.options_.rollout && IsRebuild(session_.workload_, v);
      if (rolls_out) session_.cluster_->BeginNextDay();
      const Result<Published> published =
          session_.cluster_->Publish(session_.workload_, v, session_.versions_);
      if (!published.ok()) {
        tally_.problems.push_back(
            Cat("could not publish ", spec_.versions[v].dir, ": ", published.status().message()));
        session_.versions_[session_.NextNumber()] = v;  // It may have been published all the same.
        return playback.EndAt(FromSeconds(plan_.duration_s));
      }
      session_.versions_[published->version] = v;
      tally_.versions[v].started_s = Seconds(began - playback.start());
      tally_.versions[v].publish_s = Seconds(Now() - began);
      usage.AddCpu("publisher", published->cpu_s);
      if (rolls_out && !RollOut(playback, published->version)) return;
    }
    if (const Status streamed = has_stream() ? Stream(playback, usage) : Status(); !streamed.ok())
      tally_.problems.push_back(streamed.message());
    while (later_versions() > 0 && playback.VersionAtAllClients() < session_.version()) {
      if (!played_.SleepUntil(Now() + 10ms)) return;
    }
    playback.EndAt(FromSeconds(plan_.duration_s));
  }

  Status Stream(const Playback& playback, UsageMeter& usage) {
    StreamTally& stream = tally_.stream.emplace(StreamTally{.rankers = shape_.clients});
    const LocalCluster* local = session_.cluster_->local();
    const Duration length = FromSeconds(plan_.duration_s);
    std::vector<uint64_t> order;
    if (session_.options_.follow) {
      for (const StreamedDelta& delta : DeltasDue(spec_, length)) {
        session_.versions_[session_.NextNumber()] = tally_.versions.size();
        tally_.versions.push_back({.name = Cat("version ", session_.version()), .delta = true});
        order.push_back(delta.number);
      }
      return session_.reference_.FollowStream(order);
    }
    std::jthread gauge([&] {
      for (int step = 0; local != nullptr && step < StreamTally::kFootprints; ++step) {
        if (!abandoned_.SleepUntil(playback.start() + (length * step / StreamTally::kFootprints))) return;
        stream.footprints.push_back(Footprint::Of(*local));
      }
    });
    SHEAF_ASSIGN(const Training training,
                 RunTrainers({session_.workload_.dir(), session_.cluster_->path(), *spec_.stream,
                              playback.start().time_since_epoch(), length}));
    usage.AddCpu("publisher", training.cpu_s);
    for (const StreamedDelta& delta : training.deltas) {
      if (!delta.failure.ok()) {
        if (stream.failed++ == 0)
          tally_.problems.push_back(Cat("could not publish a delta: ", delta.failure.message()));
        continue;
      }
      session_.versions_[delta.version] = tally_.versions.size();
      tally_.versions.push_back({.name = Cat("version ", delta.version),
                                 .delta = true,
                                 .started_s = delta.due_s,
                                 .publish_s = delta.returned_s - delta.due_s});
      stream.confirmed.push_back(delta);
      order.push_back(delta.number);
    }
    return session_.reference_.FollowStream(order);
  }

  // Returns whether every ranker moved before the run's end.
  bool RollOut(Playback& playback, uint64_t first_version) {
    playback.BeginRollout(first_version, FromSeconds(std::min(kRolloutS, plan_.duration_s / 4)));
    while (playback.rollout().moves < playback.rollout().day * shape_.clients) {
      if (!played_.SleepUntil(Now() + 10ms)) return false;
    }
    if (const Status dropped = session_.cluster_->DropYesterday(); !dropped.ok())
      tally_.problems.push_back(Cat("could not drop the old model: ", dropped.message()));
    if (const Result<VersionState> made = session_.cluster_->GetVersion(); made.ok())
      tally_.setup["rollout"] =
          Cat(session_.cluster_->model(), ": ", made->lanes, " lanes, ", made->wide_shards, " wide shards");
    return true;
  }

  void NoteCounters(Time start) {
    clients_history_.CountInto(start, tally_);
    clients_calls_ = tally_.costs.calls;
    std::vector<double> jumps_s;
    for (const double at_s : spec_.jumps_s) jumps_s.push_back(Rescaled(at_s));
    if (meter_) {
      meter_->AwaitReplies();
      tally_.balance = meter_->ShardBalance(start, tally_.duration_s, jumps_s);
      meter_->CountRoutersInto(start, tally_);
    } else if (session_.fleet_) {
      tally_.balance = Balance::OfLoad(session_.clients_->RowsBySecond(), jumps_s);
      tally_.balance->largest = session_.fleet_->largest_shard_ratio();
    }
  }

  Session& session_;
  const WorkloadSpec& spec_;
  const RunPlan& plan_;
  const LoadShape shape_;
  const bool watches_servers_;
  Tally tally_;  // The publisher's alone while it runs.
  std::unique_ptr<ClusterMeter> meter_;
  ReaderHistory clients_history_;  // The sampler's.
  uint64_t clients_calls_ = 0;
  uint32_t replicas_ = 0;
  CoreTimes core_times_;  // The core watcher's.
  std::atomic<uint64_t> awaited_version_ = 0;
  std::optional<double> stopped_s_;  // The referee's.
  Alarm played_, abandoned_;
};

Session::Session(const Workload& workload, Reference& reference, const SystemOptions& options,
                 NetworkFaults* network)
    : workload_(workload), reference_(reference), options_(options), network_(network) {
  for (size_t v = 0; v < workload.spec().preloaded(); ++v) {
    const VersionSpec& version = workload.spec().versions[v];
    preloaded_.push_back({.name = version.dir, .delta = version.delta, .preloaded = true});
  }
}

Session::~Session() {
  if (network_ != nullptr) std::ignore = network_->LiftAll();
}

Result<std::unique_ptr<Session>> Session::Open(const Workload& workload, Reference& reference,
                                               const SystemOptions& options, NetworkFaults* network,
                                               double rate) {
  if (options.rollout) SHEAF_TRY(CheckRollout(workload, options));
  std::unique_ptr<Session> session(new Session(workload, reference, options, network));
  SHEAF_ASSIGN(session->layout_, MakeLayout(options, AllowedCpus(), RouterWorkOf(workload)));
  const Layout& layout = session->layout_;
  ClientSpec spec{.count = layout.clients,
                  .threads = layout.threads_per_client,
                  .cores = layout.cores.clients,
                  .pin = layout.pin && !options.rankers};
  SHEAF_TRY(options.is_sheaf() ? session->OpenSheaf(spec) : session->OpenPeers(spec));
  session->client_spec_ = spec;
  const uint32_t per_process = options.processes ? 1 : kMostRankersInAProcess;
  SHEAF_ASSIGN(session->clients_, options.processes || spec.count > per_process
                                      ? StartRankerProcesses(spec, per_process, workload)
                                      : ConnectClients(spec));
  if (options.is_sheaf() && !options.loaded && !options.no_rebalance) SHEAF_TRY(session->Rebalance(rate));
  if (options.delay_ms > 0 || options.loss_percent > 0) {
    const auto delay =
        std::chrono::duration_cast<std::chrono::microseconds>(FromSeconds(options.delay_ms / 1000));
    SHEAF_TRY(network->Add(kDelayRule, {{.drop_share = options.loss_percent / 100, .delay = delay}}));
  }
  if (rate > 0)
    SHEAF_TRY(session->WarmUp(rate, workload.spec().cache_factor > 1 ? kLargeCachesWarmUpS : kWarmUpS));
  return session;
}

Status Session::OpenPeers(ClientSpec& spec) {
  LogInfo("loading ", layout_.shards, " ", options_.backend, " servers");
  const Time began = Now();
  const size_t content = preloaded_.size() - 1;
  SHEAF_ASSIGN(const auto tables, reference_.TablesAt(content));
  const PeerKind kind = options_.backend == "valkey" ? PeerKind::kValkey : PeerKind::kMemcached;
  SHEAF_ASSIGN(fleet_, PeerFleet::Start(kind, layout_.shards, workload_.spec(), tables, layout_.cores.servers,
                                        layout_.pin, options_.work_dir));
  versions_[PeerClients::kVersion] = content;
  preloaded_.back().publish_s = Seconds(Now() - began);
  spec.peer = kind;
  spec.tables = static_cast<uint32_t>(tables.size());
  spec.ports = fleet_->ports();
  spec.window = std::chrono::microseconds(layout_.batch_us);
  spec.keys_per_command = layout_.keys_per_command;
  return {};
}

Status Session::OpenSheaf(ClientSpec& spec) {
  SHEAF_ASSIGN(const uint64_t row_bytes, workload_.RowBytes());
  const auto bytes = [&](double share) {
    return static_cast<uint64_t>(share * workload_.spec().cache_factor * static_cast<double>(row_bytes));
  };
  SHEAF_ASSIGN(cluster_, SheafCluster::Open(options_, layout_, bytes(layout_.router_cache_share)));
  if (options_.loaded) {
    versions_[*options_.loaded] = preloaded_.size() - 1;
    SHEAF_ASSIGN(next_after_load_, cluster_->GetNextNumber());
  }
  for (size_t v = 0; !options_.loaded && v < preloaded_.size(); ++v) {
    LogInfo("publishing ", preloaded_[v].name);
    const Time began = Now();
    SHEAF_ASSIGN(const Published published, cluster_->Publish(workload_, v, versions_));
    preloaded_[v].publish_s = Seconds(Now() - began);
    versions_[published.version] = v;
  }
  spec.cluster = cluster_->path();
  spec.path = options_.path();
  spec.model = cluster_->model();
  spec.cache_bytes = bytes(layout_.client_cache_share);
  spec.defences = !options_.no_defences;
  spec.min_version = version();
  return {};
}

Status Session::Rebalance(double rate) {
  if (workload_.spec().lanes == 1U || workload_.spec().whole_lanes) return {};
  LogInfo("showing the planner the traffic, and applying its plan");
  SHEAF_TRY(WarmUp(std::max(rate * kShareOfRateForPlanner, kLeastRateForPlanner), kWarmUpS));
  SHEAF_ASSIGN(const Published rebalanced, cluster_->Rebalance(workload_.spec().lanes));
  versions_[rebalanced.version] = preloaded_.size() - 1;
  return {};
}

Status Session::WarmUp(double rate, double duration_s) {
  const LoadShape shape{.rate = rate, .duration_s = duration_s, .clients = layout_.clients};
  SHEAF_ASSIGN(Playback playback, Playback::Create(workload_, MakeWarmUp(workload_, shape), shape));
  SHEAF_TRY(clients_->Prepare(playback));
  playback.set_start(Now() + kTimeToStartThreads);
  SHEAF_TRY(clients_->Play(playback));
  SHEAF_TRY(CheckAnswers(workload_, reference_, versions_, playback.attempts()));
  for (const Attempt& attempt : playback.attempts()) {
    if (IsWrong(attempt.fate)) wrong_in_warm_up_.push_back(attempt.fate);
  }
  return {};
}

Result<Tally> Session::Measure(const RunPlan& plan) {
  if (!plan.faults.empty() && (!cluster_ || cluster_->local() == nullptr)) {
    return Error(Code::kInvalidArgument, "faults cannot reach a cluster on other machines; add --no-faults");
  }
  SHEAF_ASSIGN(Tally tally, Run(*this, plan).Execute());
  for (const Fate fate : std::exchange(wrong_in_warm_up_, {})) ++tally.fates[static_cast<size_t>(fate)];
  return tally;
}

std::vector<ServerProcess> Session::Processes() const {
  std::vector<ServerProcess> processes;
  if (cluster_ && !options_.follow) processes = cluster_->RunningProcesses();
  for (const pid_t pid : fleet_ ? fleet_->pids() : std::vector<pid_t>()) processes.push_back({pid, "shard"});
  for (const pid_t pid : clients_->processes()) processes.push_back({pid, kClientRole});
  return processes;
}

std::map<std::string, std::string> Session::DescribeSetup() const {
  const CoreSplit& cores = layout_.cores;
  std::map<std::string, std::string> setup = {
      {"workload", workload_.spec().name},
      {"backend", options_.backend},
      {"mode", fleet_ || options_.direct ? "direct"
               : options_.routed         ? "routed"
                                         : "default"},
      {"clients", Cat(layout_.clients, " x ", layout_.threads_per_client, " threads",
                      options_.processes ? ", a process each" : "")},
      {"shards", Cat(layout_.shards)},
      {"replicas", Cat(layout_.replicas)},
      {"security", cluster_ && !cluster_->config().credentials.insecure ? "tls" : "plain"},
      {"network", InPrivateNetwork() ? "private" : "host"},
      {"cores", Cat(cores.servers.size(), " shared")},
  };
  if (cores.is_split) {
    setup["cores"] =
        Cat(cores.clients.size(), " client, ", cores.routers == cores.servers ? 0 : cores.routers.size(),
            " router, ", cores.servers.size(), " server");
    if (!layout_.network_cores.empty()) setup["cores"] += Cat(", ", layout_.network_cores.size(), " network");
  }
  if (fleet_) setup["batching"] = Cat(layout_.batch_us, " us, ", layout_.keys_per_command, " keys a command");
  if (cluster_ && options_.cluster.empty()) setup["routers"] = Cat(layout_.routers);
  if (layout_.threads_per_node > 1) setup["node_threads"] = Cat(layout_.threads_per_node);
  if (cluster_ && options_.no_rebalance) setup["plan"] = "first";
  if (cluster_ && options_.cache_factor != 1) setup["cache_factor"] = Cat(options_.cache_factor);
  if (options_.loss_percent > 0) setup["loss"] = Cat(options_.loss_percent, '%');
  if (options_.mtu) setup["mtu"] = Cat(*options_.mtu, options_.no_offloads ? ", no offloads" : "");
  return setup;
}

}  // namespace sheaf::bench
