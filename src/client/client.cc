#include "sheaf/client.h"

#include <algorithm>
#include <stop_token>
#include <thread>

#include "base/allocator_slack.h"
#include "base/log.h"
#include "base/one_shot.h"
#include "client/blocking_lookup.h"
#include "client/calls_under_way.h"
#include "client/describe.h"
#include "client/host_code.h"
#include "client/ordered_lookup.h"
#include "client/source_floor.h"
#include "engine/engine.h"
#include "net/handshake.h"

namespace sheaf {
namespace {

constexpr std::chrono::seconds kDescribeTimeout = 2s;
constexpr Duration kDescribeRound = 250ms;
constexpr Duration kInterruptPoll = 50ms;
// As good as for ever, and it fits in a Duration.
constexpr std::chrono::milliseconds kLongestConnect = std::chrono::years(100);

using InterruptHook = std::function<bool()>;

// What only a reader of a real cluster can do.
class ClusterReader {
 public:
  // As LookupAsync(). If the `caller_waits` for `done`, this may do some of that waiting, and run it.
  virtual void Start(const Request& request, AnswerCallback done, bool caller_waits) = 0;
  virtual Result<VersionInfo> DescribeUnless(const InterruptHook& interrupted) = 0;

 protected:
  ~ClusterReader() = default;
};

Status Heed(const InterruptHook& interrupted) {
  return interrupted && interrupted() ? Status(Code::kCancelled, "interrupted") : Status();
}

// Whether a server has answered a request that left after this began. Each round may turn to other servers.
Result<bool> HearAServer(Directory& directory, const InterruptHook& interrupted) {
  const Time began = Now();
  for (; Now() < began + kDescribeTimeout; std::this_thread::sleep_for(10ms)) {
    SHEAF_TRY(Heed(interrupted));
    SHEAF_TRY(WithReserve([&] { return directory.Sync(kDescribeRound, interrupted); }));
    if (directory.currency().HasHeardSince(began)) return true;
  }
  return false;
}

// `version` 0 is the newest, which must be at least `floor`.
Result<VersionInfo> DescribeVersion(Directory& directory, uint64_t version, uint64_t floor) {
  const std::shared_ptr<const View> view = directory.view();
  // After the view is taken, since that may be of a later model of the name.
  SHEAF_TRY(WithReserve([&] { return directory.outage(); }));
  const uint64_t wanted = std::max(version, floor);
  if (std::ranges::count(view->others, wanted) > 0) return OfAnotherModel(wanted, view->model);
  if (!view->has_model()) return NoSuchModel(view->model);
  const VersionView* found = view->Find(version != 0 ? version : std::max(view->newest_number(), floor));
  // Of the versions that are coming, a view has only the last.
  if (found == nullptr && version == 0 && view->coming && view->coming->manifest.number > floor)
    found = &*view->coming;
  if (found == nullptr || (version == 0 && found->manifest.held)) {
    if (view->versions.empty() && version == 0)
      return Error(Code::kVersionUnavailable, "no version has been published");
    return Error(Code::kVersionUnavailable, "version ", wanted, " is retired or not published");
  }
  SHEAF_TRY(WithReserve([&] { return directory.KeepModel(view->model_serial); }));
  VersionInfo info{.version = found->manifest.number, .meta = found->manifest.meta};
  for (const TableEntry& table : found->manifest.tables)
    info.tables.push_back({table.name, table.shape, table.rows});
  return info;
}

struct VersionRead {
  uint64_t number = 0;
  bool in_doubt = true;
};

// What a lookup of no IDs reads, with any second opinion that this takes. `exact` 0 is the current version.
Result<VersionRead> LookUpNothing(Engine& engine, uint64_t exact, const InterruptHook& interrupted) {
  Result<VersionRead> version = VersionRead();
  OneShot finished;
  const std::stop_source stop;
  {
    const UseReserve reserve;
    PendingLookup lookup(
        {.deadline = kDescribeTimeout, .cancel = stop.get_token()}, Now(), [&](const AnswerPtr& answer) {
          version = answer->status().ok()
                        ? Result<VersionRead>(VersionRead{answer->version(), answer->in_doubt()})
                        : answer->status();
          finished.Fire();
        });
    lookup.exact.number = exact;
    (exact == 0 ? lookup.if_current : lookup.if_retained) = true;
    lookup.fills_cache = lookup.checksums = true;
    engine.Submit(std::move(lookup));
  }
  while (interrupted && !stop.stop_requested()) {
    if (finished.WaitFor(kInterruptPoll)) return version;
    if (interrupted()) stop.request_stop();
  }
  finished.Wait();
  return version;
}

// Brings the view up to date, and gives the least number that the newest version has.
Result<VersionRead> AskForCurrent(Engine& engine, const InterruptHook& interrupted) {
  const Time began = Now();
  Directory& directory = engine.directory();
  const Status unheard(Code::kUnavailable, "no server has said which version is the newest");
  VersionRead current;
  // A callback cannot wait for a lookup. A second lookup may go round routers that failed the first.
  for (; !engine.OwnsThisThread(); std::this_thread::sleep_for(50ms)) {
    const Result<VersionRead> read = LookUpNothing(engine, 0, interrupted);
    SHEAF_TRY(Heed(interrupted));
    if (read.ok()) current = *read;
    if (read.status().code() != Code::kUnavailable && read.status().code() != Code::kDeadlineExceeded) break;
    SHEAF_TRY(WithReserve([&] { return directory.outage(); }));
    if (Now() >= began + kDescribeTimeout)
      return Error(unheard.code(), unheard.message(), ": ", read.status().message());
  }
  SHEAF_ASSIGN(const bool has_heard, HearAServer(directory, interrupted));
  if (current.number != 0) return current;
  if (!has_heard) return unheard;
  SHEAF_TRY(WithReserve([&] { return directory.SeekSecondOpinion(began, kNever, interrupted); }));
  if (directory.currency().IsInDoubtSince(began) && !directory.view()->has_model()) return unheard;
  return current;
}

// False if a newer version has passed first. A callback cannot wait, since it may be an older hand-over.
bool PassesGate(VersionGate& gate, uint64_t version, bool in_callback) {
  using enum VersionGate::Awaits;
  const UseReserve reserve;
  for (const Time insist_at = Now() + kLongestHold;; std::this_thread::sleep_for(200us)) {
    const VersionGate::Awaits usual = Now() < insist_at ? kLookups : kHandOvers;
    const VersionGate::Verdict verdict = gate.Describe(version, in_callback ? kNothing : usual);
    if (verdict != VersionGate::Verdict::kHold) return verdict == VersionGate::Verdict::kHandOver;
  }
}

void Refuse(Status refusal, const AnswerCallback& done) {
  const AnswerPtr answer = FailedAnswer(std::move(refusal));
  const InHostCode host;
  done(*answer);
}

// Whether a lookup may start. If not, it has been answered. Needs the reserve.
bool Admit(const ProcessGuard& process, const AnswerCallback& done) {
  Status refusal = process.Check();
  if (refusal.ok() && IsReserveLow()) refusal = {Code::kNoSpace, "out of memory"};
  if (refusal.ok()) return true;
  Refuse(std::move(refusal), done);
  return false;
}

class SnapshotReader final : public Reader, public ClusterReader {
 public:
  SnapshotReader(Engine& engine, CallsUnderWay& calls, ProcessGuard process, uint64_t version)
      : engine_(engine), calls_(calls), process_(process), version_(version) {}

  void LookupAsync(const Request& request, AnswerCallback done) override {
    Start(request, std::move(done), /*caller_waits=*/false);
  }
  void Start(const Request& request, AnswerCallback done, bool caller_waits) override {
    const CallsUnderWay::Call call(calls_);
    const UseReserve reserve;
    if (!Admit(process_, done)) return;
    // Shared, since the host's code for copying it cannot use the reserve.
    PendingLookup lookup(request, Now(),
                         [&tally = engine_.tally(),
                          done = std::make_shared<AnswerCallback>(std::move(done))](const AnswerPtr& answer) {
                           tally.Record(*answer);
                           const InHostCode host;
                           (*done)(*answer);
                         });
    if (const Status valid = Check(request.min_version); !valid.ok()) return lookup.Fail(valid);
    lookup.exact.number = version_;
    lookup.caller_waits = caller_waits;
    lookup.meter = &engine_.tally().meter();
    engine_.RunForCaller(
        [&engine = engine_, lookup = std::move(lookup)]() mutable { engine.Submit(std::move(lookup)); });
  }

  Result<VersionInfo> Describe() override { return DescribeUnless({}); }
  Result<VersionInfo> DescribeUnless(const InterruptHook& interrupted) override {
    return UnlessOutOfMemory([&]() -> Result<VersionInfo> {
      SHEAF_TRY(process_.Check());
      SHEAF_TRY(Check(0));
      Directory& directory = engine_.directory();
      const Time began = Now();
      SHEAF_ASSIGN(const bool has_heard, HearAServer(directory, interrupted));
      if (has_heard && directory.view()->Find(version_) == nullptr)
        SHEAF_TRY(WithReserve([&] { return directory.SeekSecondOpinion(began, kNever, interrupted); }));
      const bool is_sure = has_heard && !directory.currency().IsInDoubtSince(began);
      Result<VersionInfo> info = DescribeVersion(directory, version_, 0);
      if (info.ok()) {
        SHEAF_ASSIGN(const bool is_confirmed, has_heard ? IsConfirmed(interrupted) : Result<bool>(false));
        info->in_doubt = !is_confirmed;
        SHEAF_TRY(Heed(interrupted));
      }
      const Code code = info.status().code();
      if (is_sure || (code != Code::kVersionUnavailable && code != Code::kNotFound)) return info;
      return Error(Code::kUnavailable, "no server that is up to date has said whether version ", version_,
                   " is retained");
    });
  }

 private:
  // An error if the version has gone meanwhile. A callback cannot wait for a lookup.
  Result<bool> IsConfirmed(const InterruptHook& interrupted) const {
    if (engine_.OwnsThisThread()) return false;
    const Result<VersionRead> read = LookUpNothing(engine_, version_, interrupted);
    const Code code = read.status().code();
    if (code == Code::kVersionUnavailable || code == Code::kNotFound) return read.status();
    return read.ok() && !read->in_doubt;
  }

  Status Check(uint64_t min_version) const {
    if (version_ == 0) return Error(Code::kInvalidArgument, "versions count from 1");
    if (version_ < min_version)
      return Error(Code::kInvalidArgument, "version ", version_, " is below min_version");
    return {};
  }

  Engine& engine_;
  CallsUnderWay& calls_;
  const ProcessGuard process_;
  uint64_t version_;
};

class OrderedClient final : public Client, public ClusterReader {
 public:
  explicit OrderedClient(uint64_t floor) : gate_(new VersionGate(floor)) {}
  OrderedClient(const OrderedClient&) = delete;
  OrderedClient& operator=(const OrderedClient&) = delete;

  ~OrderedClient() override {
    if (process_.forked()) return;  // It would wait for ever for the parent's threads.
    const UseReserve reserve;
    const auto end = [engine = engine_, gate = gate_, calls = calls_] {
      calls->AwaitNone();
      const HoldForks hold;
      const UseReserve own_reserve;
      delete engine;
      delete gate;
      delete calls;
      GiveBackFreeMemory();  // One large lookup can leave hundreds of megabytes.
    };
    if (engine_ == nullptr || !(engine_->OwnsThisThread() || calls_->HasOneOnThisThread())) {
      end();
      return;
    }
    // A callback was its last owner, and a thread cannot wait for itself.
    try {
      std::thread(end).detach();
    } catch (const std::exception& error) {
      LogWarning("a destroyed client's threads will stay, idle: ", error.what());
    }
  }

  Status StartEngine(EngineOptions options, const Security& security) {
    const HoldForks hold;
    SHEAF_ASSIGN(std::unique_ptr<Engine> engine, Engine::Start(std::move(options), security));
    engine_ = engine.release();
    return {};
  }
  Engine& engine() const { return *engine_; }

  void LookupAsync(const Request& request, AnswerCallback done) override {
    Start(request, std::move(done), /*caller_waits=*/false);
  }
  void Start(const Request& request, AnswerCallback done, bool caller_waits) override {
    const CallsUnderWay::Call call(*calls_);
    const UseReserve reserve;
    if (!Admit(process_, done)) return;
    std::shared_ptr<SourceFloor> unmet = SettleSource().ok() ? nullptr : source_;
    Request floored = request;
    floored.min_version = std::max(request.min_version, source_->local());
    LookupInOrder(*engine_, *gate_, std::move(unmet), floored, std::move(done), caller_waits);
  }
  Result<VersionInfo> Describe() override { return DescribeUnless({}); }
  Result<VersionInfo> DescribeUnless(const InterruptHook& interrupted) override {
    return UnlessOutOfMemory([&]() -> Result<VersionInfo> {
      SHEAF_TRY(process_.Check());
      SHEAF_ASSIGN(const VersionRead current, AskForCurrent(*engine_, interrupted));
      SHEAF_TRY(WithReserve([&] { return SettleSource(); }));
      for (;;) {
        const uint64_t floor = std::max({current.number, gate_->newest_seen(), source_->local()});
        SHEAF_ASSIGN(VersionInfo info, DescribeVersion(engine_->directory(), 0, floor));
        info.in_doubt = current.in_doubt;
        if (PassesGate(*gate_, info.version, engine_->OwnsThisThread())) return info;
      }
    });
  }
  uint64_t floor() const override { return gate_->floor(); }
  Result<std::string> source_floor() override {
    return UnlessOutOfMemory([&]() -> Result<std::string> {
      SHEAF_TRY(process_.Check());
      return source_->Name(floor(), *engine_->directory().view());
    });
  }
  Status RequireSource(std::string_view floor) override {
    return UnlessOutOfMemory([&]() -> Status {
      SHEAF_TRY(process_.Check());
      return source_->Raise(floor);
    });
  }
  std::unique_ptr<Reader> Snapshot(uint64_t version) override {
    const UseReserve reserve;  // Its virtual destructor brings it back to the library.
    return std::make_unique<SnapshotReader>(*engine_, *calls_, process_, version);
  }
  ClientCounters counters() const override { return engine_->counters(); }
  Result<ClientMetrics> Metrics() const override {
    return UnlessOutOfMemory([&]() -> Result<ClientMetrics> {
      SHEAF_TRY(process_.Check());
      const ClientMetrics metrics = [&] {
        const UseReserve reserve;
        return engine_->Metrics();
      }();
      return ClientMetrics(metrics);  // a copy that the host may keep
    });
  }

 private:
  Status SettleSource() {
    if (source_->is_settled()) return {};
    Directory& directory = engine_->directory();
    Status settled = source_->Settle(*directory.view());
    if (!settled.ok()) directory.Refresh();
    return settled;
  }

  const ProcessGuard process_;
  const std::shared_ptr<SourceFloor> source_ = std::make_shared<SourceFloor>();
  // All three are owned. Callbacks may still use them while they are being destroyed.
  VersionGate* const gate_;
  CallsUnderWay* const calls_ = new CallsUnderWay;
  Engine* engine_ = nullptr;
};

Result<Outcome> CopyOut(const Answer& answer, const Output& output) {
  return UnlessOutOfMemory([&]() -> Result<Outcome> {
    SHEAF_TRY(answer.status());
    Outcome outcome{.version = answer.version(),
                    .complete = answer.complete(),
                    .shapes = {answer.shapes().begin(), answer.shapes().end()},
                    .in_doubt = answer.in_doubt()};
    if (const LookupTiming* timing = answer.timing()) outcome.timing = *timing;
    if (output.pooling != nullptr) {
      SHEAF_ASSIGN(outcome.stats, answer.PoolTo(*output.pooling, output.statuses));
      return outcome;
    }
    SHEAF_ASSIGN(outcome.stats, output.features.empty() ? answer.CopyTo(output.rows, output.statuses)
                                                        : answer.ScatterTo(output.features, output.statuses));
    return outcome;
  });
}

ThreadLogHook HookFor(const ClientOptions& options) {
  return [log = options.log](std::string_view level, std::string_view text) {
    const InHostCode host;
    if (log) log(level == "info" ? LogLevel::kInfo : LogLevel::kWarning, text);
  };
}

Result<std::unique_ptr<Client>> ConnectClient(const ClientOptions& options) {
  if (options.threads < 1 || options.threads > kMaxEngineThreads) {
    return Error(Code::kInvalidArgument, "a client has 1 to ", kMaxEngineThreads, " threads, not ",
                 options.threads);
  }
  SHEAF_ASSIGN(ClusterConfig cluster, ClusterConfig::Load(options.cluster, options.model));
  if (options.direct && options.path.value_or(LookupPath::kDirect) != LookupPath::kDirect)
    return Error(Code::kInvalidArgument, "a client cannot be direct and have another path");
  cluster.path = options.direct ? LookupPath::kDirect : options.path.value_or(cluster.path);
  if (options.cache_bytes) cluster.cache_bytes = options.cache_bytes;
  if (!options.cache) cluster.cache_bytes = 0;
  SHEAF_ASSIGN(const Security security, Security::Load(cluster.credentials));
  auto client = std::make_unique<OrderedClient>(options.min_version);
  if (!options.min_source.empty()) SHEAF_TRY(client->RequireSource(options.min_source));
  EngineOptions engine{.cluster = std::move(cluster),
                       .threads = options.threads,
                       .cpus = options.cpus,
                       .defences = options.defences,
                       .reports_traffic = options.reports_traffic,
                       .log = HookFor(options)};
  SHEAF_TRY(WithReserve([&] {
    const HandshakeThread::Bypass while_connecting(security);
    SHEAF_TRY(client->StartEngine(std::move(engine), security));
    return client->engine().WaitUntilReady(std::clamp(options.connect_timeout, 0ms, kLongestConnect), [&] {
      const InHostCode host;
      return options.interrupted && options.interrupted();
    });
  }));
  return std::unique_ptr<Client>(std::move(client));
}

}  // namespace

Result<std::unique_ptr<Client>> Client::Connect(const ClientOptions& options) {
  if (IsHeapFull()) return Status(Code::kNoSpace, "out of memory");
  return UnlessOutOfMemory([&] { return ConnectClient(options); });
}

Result<std::string> Client::source_floor() {
  return Error(Code::kInvalidArgument, "this client has no cluster");
}

Status Client::RequireSource(std::string_view /*floor*/) { return source_floor().status(); }

Result<VersionInfo> DescribeUnless(Reader& reader, const std::function<bool()>& interrupted) {
  auto* const waits = dynamic_cast<ClusterReader*>(&reader);
  if (waits == nullptr || !interrupted) return reader.Describe();
  bool was_interrupted = false;
  return waits->DescribeUnless([&] {
    const InHostCode host;
    was_interrupted = was_interrupted || interrupted();
    return was_interrupted;
  });
}

std::string DoubtNotice(uint64_t version) {
  return Cat("version ", version,
             " is in doubt: no server under lease confirmed it, so it may have been replaced or removed");
}

void Reader::LookupAsync(const Request& request, Output output, std::function<void(Result<Outcome>)> done) {
  const auto copying = [&]() -> AnswerCallback {
    const UseReserve reserve;
    return [output, done = std::move(done)](const Answer& answer) { done(CopyOut(answer, output)); };
  };
  LookupAsync(request, copying());
}

void LookupPolling(Reader& reader, const Request& request, const AnswerCallback& done,
                   const std::function<void()>& poll) {
  OneShot finished;
  const auto finish = [&done, &finished](const Answer& answer) {
    done(answer);
    finished.Fire();
  };
  auto* const cluster = dynamic_cast<ClusterReader*>(&reader);
  cluster != nullptr ? cluster->Start(request, finish, /*caller_waits=*/true)
                     : reader.LookupAsync(request, finish);
  if (!poll) return finished.Wait();
  while (!finished.WaitFor(kInterruptPoll)) poll();
}

void Reader::Lookup(const Request& request, const AnswerCallback& done) {
  LookupPolling(*this, request, done, {});
}

Result<Outcome> Reader::Lookup(const Request& request, Output output) {
  Result<Outcome> outcome = Outcome();
  Lookup(request, [&](const Answer& answer) { outcome = CopyOut(answer, output); });
  return outcome;
}

}  // namespace sheaf
