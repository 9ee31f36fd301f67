#include "sheaf/client.h"

#include <future>

#include "base/thread.h"
#include "client/ordered_lookup.h"
#include "engine/engine.h"

namespace sheaf {
namespace {

constexpr Duration kDescribeTimeout = 2s;

// `version` 0 is the newest, which must be at least `floor`.
Result<VersionInfo> DescribeVersion(Directory& directory, uint64_t version, uint64_t floor) {
  SHEAF_TRY(directory.Sync(kDescribeTimeout));
  const std::shared_ptr<const View> view = directory.view();
  const VersionView* found = version == 0 ? view->Newest() : view->Find(version);
  if (found == nullptr || found->manifest.number < floor) {
    if (view->versions.empty()) return Error(Code::kVersionUnavailable, "no version has been published");
    return Error(Code::kVersionUnavailable, "version ", std::max(version, floor),
                 " is retired or not published");
  }
  VersionInfo info{.version = found->manifest.number};
  for (const TableEntry& table : found->manifest.tables)
    info.tables.push_back({table.name, table.shape, table.rows});
  return info;
}

class SnapshotReader final : public Reader {
 public:
  SnapshotReader(Engine& engine, uint64_t version) : engine_(engine), version_(version) {}

  void LookupAsync(const Request& request, AnswerCallback done) override {
    PendingLookup lookup(request, Now(),
                         [done = std::move(done)](const AnswerPtr& answer) { done(*answer); });
    if (const Status valid = Check(request.min_version); !valid.ok()) return lookup.Fail(valid);
    lookup.exact.number = version_;
    engine_.Submit(std::move(lookup));
  }

  Result<VersionInfo> Describe() override {
    SHEAF_TRY(Check(0));
    return DescribeVersion(engine_.directory(), version_, 0);
  }

 private:
  Status Check(uint64_t min_version) const {
    if (version_ == 0) return Error(Code::kInvalidArgument, "versions count from 1");
    if (version_ < min_version)
      return Error(Code::kInvalidArgument, "version ", version_, " is below min_version");
    return {};
  }

  Engine& engine_;
  uint64_t version_;
};

class OrderedClient final : public Client {
 public:
  OrderedClient(std::unique_ptr<Engine> engine, uint64_t floor)
      : gate_(floor), engine_(*engine), owned_engine_(std::move(engine)) {}

  void LookupAsync(const Request& request, AnswerCallback done) override {
    LookupInOrder(engine_, gate_, request, std::move(done));
  }
  Result<VersionInfo> Describe() override {
    SHEAF_ASSIGN(VersionInfo info, DescribeVersion(engine_.directory(), 0, floor()));
    gate_.AskFor(info.version);
    return info;
  }
  uint64_t floor() const override { return gate_.floor(); }
  std::unique_ptr<Reader> Snapshot(uint64_t version) override {
    return std::make_unique<SnapshotReader>(engine_, version);
  }
  ClientCounters counters() const override { return engine_.counters(); }

 private:
  VersionGate gate_;
  Engine& engine_;  // callbacks may still use it while it is being destroyed
  std::unique_ptr<Engine> owned_engine_;
};

Result<Outcome> CopyOut(const Answer& answer, Output output) {
  SHEAF_ASSIGN(const LookupStats stats, answer.CopyTo(output.rows, output.statuses));
  return Outcome{.version = answer.version(),
                 .complete = answer.complete(),
                 .shapes = {answer.shapes().begin(), answer.shapes().end()},
                 .stats = stats};
}

}  // namespace

Result<std::unique_ptr<Client>> Client::Connect(const ClientOptions& options) {
  if (options.threads < 1 || options.threads > kMaxEngineThreads) {
    return Error(Code::kInvalidArgument, "a client has 1 to ", kMaxEngineThreads, " threads, not ",
                 options.threads);
  }
  SHEAF_ASSIGN(ClusterConfig cluster, ClusterConfig::Load(options.cluster));
  if (options.direct && options.path.value_or(LookupPath::kDirect) != LookupPath::kDirect)
    return Error(Code::kInvalidArgument, "a client cannot be direct and have another path");
  cluster.path = options.direct ? LookupPath::kDirect : options.path.value_or(cluster.path);
  if (options.cache_bytes) cluster.cache_bytes = options.cache_bytes;
  if (!options.cache) cluster.cache_bytes = 0;
  if (cluster.path == LookupPath::kDirect) RaiseOpenFileLimit();  // each thread may connect to every node
  SHEAF_ASSIGN(const Security security, Security::Load(cluster.credentials));
  SHEAF_ASSIGN(std::unique_ptr<Engine> engine, Engine::Start({.cluster = std::move(cluster),
                                                              .threads = options.threads,
                                                              .cpus = options.cpus,
                                                              .defences = options.defences,
                                                              .reports_traffic = options.reports_traffic},
                                                             security));
  SHEAF_TRY(engine->WaitUntilReady(options.connect_timeout));
  return std::unique_ptr<Client>(std::make_unique<OrderedClient>(std::move(engine), options.min_version));
}

void Reader::LookupAsync(const Request& request, Output output, std::function<void(Result<Outcome>)> done) {
  LookupAsync(request,
              [output, done = std::move(done)](const Answer& answer) { done(CopyOut(answer, output)); });
}

void Reader::Lookup(const Request& request, const AnswerCallback& done) {
  const auto finished = std::make_shared<std::promise<void>>();
  LookupAsync(request, [&done, finished](const Answer& answer) {
    done(answer);
    finished->set_value();
  });
  finished->get_future().wait();
}

Result<Outcome> Reader::Lookup(const Request& request, Output output) {
  Result<Outcome> outcome = Outcome();
  Lookup(request, [&](const Answer& answer) { outcome = CopyOut(answer, output); });
  return outcome;
}

}  // namespace sheaf
