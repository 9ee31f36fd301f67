#include "bench/session.h"

#include <algorithm>
#include <numeric>
#include <thread>

#include "base/log.h"
#include "base/status.h"
#include "bench/alarm.h"
#include "bench/cluster_meter.h"
#include "bench/sheaf_clients.h"
#include "bench/trouble.h"
#include "bench/usage.h"
#include "faults/private_network.h"

namespace sheaf::bench {
namespace {

constexpr const char* kDelayRule = "delay";
// Asking every node at once would be a fault of the benchmark's own making.
constexpr Duration kTimeToPoll = 200ms;
constexpr double kShortestWarmUpS = 2;
constexpr double kLongestWarmUpS = 5;
// For showing the planner the traffic.
constexpr double kSampleRate = 300;
constexpr double kSampleS = 0.5;
// In a rebalance every shard connects to every node. Beyond this size, one machine does better to publish
// again.
constexpr uint32_t kMostShardsToRebalance = 60;
// Uncounted load just before the run, so that it does not begin with a step from idle.
constexpr double kLeadInS = 0.5;
constexpr Duration kTimeToStartThreads = 100ms;
constexpr double kOvertimePerVersionS = 21;

// From DelayLine::TakeLateness.
std::string DescribeDelay(double delay_ms, std::vector<uint64_t> lateness) {
  std::partial_sum(lateness.begin(), lateness.end(), lateness.begin());
  const auto late_us = [&](double quantile) {
    return std::ranges::lower_bound(lateness, quantile * lateness.back()) - lateness.begin();
  };
  return Cat(delay_ms, " ms, plus p50 ", late_us(0.5), ", p99 ", late_us(0.99), ", p99.9 ", late_us(0.999),
             " us");
}

}  // namespace

// One measured run: the load, and beside it the publishes, the faults and the meters.
class Session::Run {
 public:
  Run(Session& session, const RunPlan& plan)
      : session_(session),
        spec_(session.workload_.spec()),
        plan_(plan),
        shape_{plan.rate, plan.duration_s, plan.spike_factor, session.clients_->size(), plan.seed},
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
  }

  Result<Tally> Execute() {
    Playback playback(session_.workload_, MakeWholeSchedule(), shape_);
    const CallCounts calls_before = session_.clients_->counts();
    const double delay_ms = session_.options_.delay_ms;
    if (delay_ms > 0) session_.network_->TakeLateness();
    SHEAF_TRY(PlayWithCompany(playback));
    if (delay_ms > 0) tally_.setup["delay"] = DescribeDelay(delay_ms, session_.network_->TakeLateness());
    SHEAF_TRY(CheckAnswers(session_.workload_, session_.reference_, session_.versions_, playback.attempts()));
    CountAttempts(session_.workload_, session_.versions_, shape_.clients, playback.attempts(), tally_);

    // The clients' own counters also cover the lead-in and the overtime.
    const double sent = static_cast<double>(std::ranges::count_if(
        playback.attempts(), [](const Attempt& attempt) { return attempt.fate != Fate::kPending; }));
    const double in_run = static_cast<double>(tally_.Between(0, INFINITY).offered) / std::max(sent, 1.0);
    const CallCounts calls = session_.clients_->counts();
    tally_.costs.calls +=
        static_cast<uint64_t>(in_run * static_cast<double>(calls.calls - calls_before.calls));
    tally_.costs.hedges +=
        static_cast<uint64_t>(in_run * static_cast<double>(calls.hedges - calls_before.hedges));
    return tally_;
  }

 private:
  double Rescaled(double time_s) const { return time_s * plan_.duration_s / spec_.duration_s; }
  size_t later_versions() const { return tally_.versions.size() - spec_.preloaded(); }

  std::vector<Attempt> MakeWholeSchedule() const {
    std::vector<Attempt> lead_in =
        MakeWarmUp(session_.workload_, {plan_.rate, kLeadInS, 1, shape_.clients, ~plan_.seed});
    for (Attempt& attempt : lead_in) attempt.due -= FromSeconds(kLeadInS);
    std::vector<Attempt> schedule = MakeSchedule(session_.workload_, shape_);
    schedule.insert(schedule.begin(), lead_in.begin(), lead_in.end());
    AddOvertime(shape_, kOvertimePerVersionS * static_cast<double>(later_versions()), schedule);
    return schedule;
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
      SHEAF_ASSIGN(const ClusterStatus status, session_.cluster_->GetStatus());
      SHEAF_ASSIGN(meter_, ClusterMeter::Open(session_.cluster_->config(), status));
      tally_.setup["shards"] = Cat(status.shards);
      tally_.setup["replicas"] = Cat(status.replicas);
      tally_.setup["lanes"] = Cat(status.versions.back().manifest.plan.lanes);
      tally_.setup["wide_shards"] = Cat(status.versions.back().manifest.plan.wide_shards);
    }
    UsageMeter usage([this] { return session_.Servers(); });
    SHEAF_ASSIGN(const Time start, ChooseStart());
    playback.set_start(start);

    std::optional<Trouble> trouble;
    if (watches_servers_ && session_.cluster_->local() != nullptr) {
      trouble.emplace(*session_.cluster_, session_.network_, usage, plan_.faults, start);
    }
    std::thread sampler([&] { Sample(start, usage); });
    std::thread publisher([&] { PublishAndAwait(playback, usage); });
    const Status played = session_.clients_->Play(playback);
    if (!played.ok()) abandoned_.Ring();
    played_.Ring();
    sampler.join();
    publisher.join();
    if (trouble) trouble->Finish(tally_);
    SHEAF_TRY(played);

    tally_.costs = usage.costs();
    NoteBalance(start);
    return {};
  }

  void Sample(Time start, UsageMeter& usage) {
    const Time end = start + FromSeconds(plan_.duration_s);
    for (Time next = start; abandoned_.SleepUntil(next); next = std::min(next + 1s, end)) {
      const bool at_an_end = next == start || next == end;
      if (meter_ && at_an_end) meter_->Poll();
      usage.Sample();
      if (next == start) usage.Reset();
      if (next == end) return usage.Freeze();
      if (meter_ && !at_an_end) meter_->Poll(std::min(kTimeToPoll, end - next));
    }
  }

  // Publishes the later versions, then ends the overtime as soon as every client has the last.
  void PublishAndAwait(Playback& playback, UsageMeter& usage) {
    for (size_t v = spec_.preloaded(); v < tally_.versions.size(); ++v) {
      if (session_.options_.follow) {
        session_.versions_[session_.version() + 1] = v;
        continue;
      }
      if (!abandoned_.SleepUntil(playback.start() +
                                 FromSeconds(Rescaled(spec_.versions[v].at_s.value_or(0)))))
        return;
      const Time began = Now();
      const Result<Published> published = session_.cluster_->Publish(session_.workload_, v);
      if (!published.ok()) {
        tally_.problems.push_back(
            Cat("could not publish ", spec_.versions[v].dir, ": ", published.status().message()));
        session_.versions_[session_.version() + 1] = v;  // It may have been published all the same.
        return playback.EndAt(FromSeconds(plan_.duration_s));
      }
      session_.versions_[published->version] = v;
      tally_.versions[v].started_s = Seconds(began - playback.start());
      tally_.versions[v].publish_s = Seconds(Now() - began);
      usage.AddCpu("publisher", published->cpu_s);
    }
    while (later_versions() > 0 && playback.VersionAtAllClients() < session_.version()) {
      if (!played_.SleepUntil(Now() + 10ms)) return;
    }
    playback.EndAt(FromSeconds(plan_.duration_s));
  }

  void NoteBalance(Time start) {
    std::vector<double> jumps_s;
    for (const double at_s : spec_.jumps_s) jumps_s.push_back(Rescaled(at_s));
    if (meter_) {
      meter_->AwaitReplies();
      tally_.balance = meter_->ShardBalance(start, plan_.duration_s, jumps_s);
      const CallCounts routers = meter_->RouterCalls(start, plan_.duration_s);
      tally_.costs.calls = routers.calls;
      tally_.costs.hedges = routers.hedges;
    } else if (session_.fleet_) {
      tally_.balance = Balance::OfLoad(static_cast<PeerClients&>(*session_.clients_).RowsBySecond(), jumps_s);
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
  std::unique_ptr<Session> session(new Session(workload, reference, options, network));
  SHEAF_ASSIGN(session->layout_, MakeLayout(options, AllowedCpus()));
  SHEAF_TRY(options.is_sheaf() ? session->OpenSheaf() : session->OpenPeers());
  if (options.delay_ms > 0) {
    const auto delay =
        std::chrono::duration_cast<std::chrono::microseconds>(FromSeconds(options.delay_ms / 1000));
    SHEAF_TRY(network->Add(kDelayRule, {{.delay = delay}}));
  }
  if (rate == 0) return session;
  const double one_pass_s = workload.requests() * kWarmUpShare / rate;
  SHEAF_TRY(
      session->WarmUp(*session->clients_, rate, std::clamp(one_pass_s, kShortestWarmUpS, kLongestWarmUpS)));
  return session;
}

Status Session::OpenPeers() {
  LogInfo("loading ", layout_.shards, " ", options_.backend, " servers");
  const Time began = Now();
  const size_t content = preloaded_.size() - 1;
  SHEAF_ASSIGN(const auto tables, reference_.TablesAt(content));
  const PeerKind kind = options_.backend == "valkey" ? PeerKind::kValkey : PeerKind::kMemcached;
  SHEAF_ASSIGN(fleet_, PeerFleet::Start(kind, layout_.shards, workload_.spec(), tables, layout_.cores.servers,
                                        layout_.pin, options_.work_dir));
  versions_[PeerClients::kVersion] = content;
  preloaded_.back().publish_s = Seconds(Now() - began);
  const bool quiet = options_.rankers.has_value();
  SHEAF_ASSIGN(clients_,
               PeerClients::Connect(*fleet_, {.threads = layout_.clients * layout_.threads_per_client,
                                              .quiet = quiet,
                                              .cores = layout_.cores.clients,
                                              .pin = layout_.pin && !quiet,
                                              .window = std::chrono::microseconds(layout_.batch_us),
                                              .keys_per_command = layout_.keys_per_command}));
  return {};
}

Status Session::OpenSheaf() {
  SHEAF_ASSIGN(cluster_, SheafCluster::Open(options_, layout_));
  if (options_.loaded) {
    versions_[*options_.loaded] = preloaded_.size() - 1;
  } else {
    SHEAF_TRY(LoadSheaf());
  }
  const ClientOptions client{.cluster = cluster_->path(),
                             .direct = options_.direct,
                             .threads = static_cast<int>(layout_.threads_per_client),
                             .cpus = layout_.pin && !options_.rankers ? layout_.cores.clients : CoreList(),
                             .min_version = version(),
                             .cache = !options_.no_cache,
                             .defences = !options_.no_defences};
  SHEAF_ASSIGN(clients_, SheafClients::Connect(client, layout_.clients, layout_.cores.clients));
  return {};
}

Status Session::PublishPreloaded() {
  for (size_t v = 0; v < preloaded_.size(); ++v) {
    LogInfo("publishing ", preloaded_[v].name);
    const Time began = Now();
    SHEAF_ASSIGN(const Published published, cluster_->Publish(workload_, v));
    preloaded_[v].publish_s = Seconds(Now() - began);
    versions_[published.version] = v;
  }
  return {};
}

Status Session::LoadSheaf() {
  SHEAF_TRY(PublishPreloaded());
  if (workload_.spec().lanes == 1U) return {};

  // The planner hears of traffic from the routers, so direct clients would tell it nothing.
  LogInfo("showing the planner the traffic, and applying its plan");
  SHEAF_ASSIGN(const auto routed,
               SheafClients::Connect({.cluster = cluster_->path()}, 1, layout_.cores.clients));
  SHEAF_TRY(WarmUp(*routed, kSampleRate, kSampleS));
  if (layout_.shards > kMostShardsToRebalance) return PublishPreloaded();
  SHEAF_ASSIGN(const Published rebalanced, cluster_->Rebalance(workload_.spec().lanes));
  versions_[rebalanced.version] = preloaded_.size() - 1;
  return {};
}

Status Session::WarmUp(Clients& clients, double rate, double duration_s) {
  const LoadShape shape{.rate = rate, .duration_s = duration_s, .clients = clients.size()};
  Playback playback(workload_, MakeWarmUp(workload_, shape), shape);
  playback.set_start(Now() + kTimeToStartThreads);
  SHEAF_TRY(clients.Play(playback));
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

std::vector<ServerProcess> Session::Servers() const {
  if (cluster_) return options_.follow ? std::vector<ServerProcess>() : cluster_->RunningProcesses();
  std::vector<ServerProcess> servers;
  for (const pid_t pid : fleet_->pids()) servers.push_back({pid, "shard"});
  return servers;
}

std::map<std::string, std::string> Session::DescribeSetup() const {
  const CoreSplit& cores = layout_.cores;
  const bool routed = cluster_ && !options_.direct;
  std::map<std::string, std::string> setup = {
      {"workload", workload_.spec().name},
      {"backend", options_.backend},
      {"mode", routed ? "routed" : "direct"},
      {"clients", Cat(layout_.clients, " x ", layout_.threads_per_client, " threads")},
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
  if (routed && options_.cluster.empty())
    setup["routers"] = Cat(layout_.routers, " x ", layout_.router_threads, " threads");
  return setup;
}

}  // namespace sheaf::bench
