#include "grpc/service.h"

#include <absl/synchronization/mutex.h>
#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <grpcpp/health_check_service_interface.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/security/tls_certificate_provider.h>
#include <grpcpp/security/tls_credentials_options.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>

#include <algorithm>
#include <future>
#include <map>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/out_of_memory.h"
#include "base/status.h"
#include "batch/pooler.h"
#include "health.pb.h"
#include "lookup.grpc.pb.h"
#include "net/event_loop.h"
#include "net/keyring.h"

namespace sheaf {
namespace {

using std::chrono::microseconds;

// Calls beyond this many at once are refused with RESOURCE_EXHAUSTED.
constexpr int kMaxThreads = 256;
constexpr int kMaxRequestBytes =
    16 << 20;  // Room for the largest request, so that the limit on IDs speaks first.
constexpr microseconds kLongestDeadline = 10s;
constexpr microseconds kDefaultDeadline = 1s;
// A partial result is of use only if it arrives, so its lookup gets less than the whole of the call's time.
constexpr int kPartialPercent = 75;
constexpr Duration kHealthPeriod = 250ms;
constexpr size_t kRememberedCertificates = 10'000;

grpc::StatusCode GrpcCode(Code code) {
  switch (code) {
    case Code::kOk:
      return grpc::OK;
    case Code::kInvalidArgument:
    case Code::kTooLarge:
      return grpc::INVALID_ARGUMENT;
    case Code::kUnknownTable:
    case Code::kNotFound:
      return grpc::NOT_FOUND;
    case Code::kPermissionDenied:
      return grpc::PERMISSION_DENIED;
    case Code::kDeadlineExceeded:
      return grpc::DEADLINE_EXCEEDED;
    case Code::kOverloaded:
      return grpc::RESOURCE_EXHAUSTED;
    case Code::kVersionUnavailable:
      return grpc::FAILED_PRECONDITION;
    case Code::kUnavailable:
    case Code::kCancelled:
      return grpc::UNAVAILABLE;
    default:
      return grpc::INTERNAL;
  }
}

// Judges callers as Sheaf's own connections do: gRPC's TLS has only checked that they lead to a root.
class Gate {
 public:
  explicit Gate(Security security) : security_(std::move(security)) {}

  // Sets `name` to the certificate's, if that is genuine, and gives the models that it may read.
  Result<ModelScope> Admit(const grpc::ServerContext& context, std::string& name) {
    const std::shared_ptr<const Keys> keys = security_.keys();
    if (keys == nullptr) return ModelScope();
    SHEAF_ASSIGN(const Grant grant, GrantOf(*context.auth_context(), *keys));
    name = grant.holder;
    if (const Status valid = grant.CheckExpiry(); !valid.ok()) {
      ExpiredCertificates().Add();
      return Status(Code::kPermissionDenied, valid.message());
    }
    SHEAF_TRY(keys->own.CheckExpiry());
    if ((grant.rights & kReadRight) != 0) return grant.models;
    return Error(Code::kPermissionDenied, "the caller's certificate lacks the read right");
  }

 private:
  // Verifying costs far more than a lookup, so the result is kept.
  Result<Grant> GrantOf(const grpc::AuthContext& caller, const Keys& keys) {
    const auto own = caller.FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
    if (own.size() != 1) return Error(Code::kPermissionDenied, "the caller has no certificate");
    const std::string_view pem(own[0].data(), own[0].size());
    const std::lock_guard lock(mutex_);
    if (const auto known = grants_.find(pem); known != grants_.end() && keys.Trusts(known->second))
      return known->second;
    std::string chain(pem);
    for (const auto& more : caller.FindPropertyValues(GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME))
      chain.append(more.data(), more.size());
    const Result<Grant> grant = security_.VerifyClient(chain);
    if (!grant.ok()) return grant.status().Within("the caller's certificate");
    if (grants_.size() == kRememberedCertificates) grants_.clear();
    return grants_[std::string(pem)] = *grant;
  }

  const Security security_;
  std::mutex mutex_;
  std::map<std::string, Grant, std::less<>> grants_;  // guarded by mutex_
};

// gRPC gives "ipv4:192.0.2.1:5000", or "ipv6:%5B::1%5D:5000".
std::string HostOf(const grpc::ServerContext& context) {
  const std::string peer = context.peer();
  const size_t start = peer.find(':') + 1;
  const std::string host = peer.substr(start, peer.rfind(':') - start);
  return host.starts_with("%5B") ? Cat('[', host.substr(3, host.size() - 6), ']') : host;
}

microseconds TimeFor(const grpc::ServerContext& context, bool allow_partial) {
  if (context.deadline() == std::chrono::system_clock::time_point::max()) return kDefaultDeadline;
  const auto left =
      std::chrono::duration_cast<microseconds>(context.deadline() - std::chrono::system_clock::now());
  return std::min(allow_partial ? left / 100 * kPartialPercent : left, kLongestDeadline);
}

// A request's pooling, which has no features if there is none.
struct Bags {
  std::vector<PooledFeature> features;
  std::vector<uint32_t> lengths;
  std::vector<float> weights;
};

Result<Bags> BagsOf(const v1::LookupRequest& asked) {
  Bags bags;
  const bool weighted = std::ranges::any_of(asked.tables(), &v1::TableIds::weights_size);
  const bool pooled = weighted || std::ranges::any_of(asked.tables(), [](const v1::TableIds& table) {
                        return table.pool() != v1::POOL_MODE_UNSPECIFIED || table.bag_lengths_size() > 0;
                      });
  if (!pooled) return bags;
  for (const v1::TableIds& table : asked.tables()) {
    if (table.pool() != v1::POOL_MODE_SUM && table.pool() != v1::POOL_MODE_MEAN)
      return Error(Code::kInvalidArgument, "in a pooled lookup, every table needs pool set to sum or mean");
    if (table.weights_size() != 0 && table.weights_size() != table.ids_size()) {
      return Error(Code::kInvalidArgument, "a table has ", table.weights_size(), " weights for ",
                   table.ids_size(), " IDs");
    }
    bags.features.push_back({static_cast<uint32_t>(table.bag_lengths_size()),
                             table.pool() == v1::POOL_MODE_SUM ? PoolMode::kSum : PoolMode::kMean});
    bags.lengths.insert(bags.lengths.end(), table.bag_lengths().begin(), table.bag_lengths().end());
    bags.weights.insert(bags.weights.end(), table.weights().begin(), table.weights().end());
    if (weighted && table.weights().empty()) bags.weights.resize(bags.weights.size() + table.ids_size(), 1);
  }
  return bags;
}

// An answer, taken out of the routing engine's buffers.
struct CopiedAnswer {
  uint64_t version = 0;
  bool complete = false;
  std::vector<TableShape> shapes;
  Buffer rows;
  Buffer statuses;
  Buffer bag_statuses;
};

Result<CopiedAnswer> Pool(const Answer& answer, const Request& request, const Bags& bags) {
  SHEAF_TRY(answer.status());
  Pooling pooling{.features = bags.features, .lengths = bags.lengths, .weights = bags.weights};
  SHEAF_ASSIGN(const size_t floats, PooledFloats(pooling, request.lengths, answer.shapes()));
  CopiedAnswer copy{.version = answer.version(),
                    .complete = answer.complete(),
                    .rows = Buffer(floats * sizeof(float)),
                    .statuses = Buffer(request.ids.size()),
                    .bag_statuses = Buffer(bags.lengths.size())};
  for (const TableShape shape : answer.shapes()) copy.shapes.push_back({shape.dim, ElementType::kFloat32});
  pooling.vectors = {copy.rows.as<float>(), floats};
  pooling.bag_statuses = {copy.bag_statuses.as<RowStatus>(), bags.lengths.size()};
  SHEAF_TRY(answer.PoolTo(pooling, {copy.statuses.as<RowStatus>(), request.ids.size()}));
  return copy;
}

Result<CopiedAnswer> Copy(const Answer& answer, size_t id_count) {
  SHEAF_TRY(answer.status());
  CopiedAnswer copy{answer.version(),
                    answer.complete(),
                    {answer.shapes().begin(), answer.shapes().end()},
                    Buffer(answer.row_bytes()),
                    Buffer(id_count)};
  SHEAF_TRY(answer.CopyTo(copy.rows.span(), {copy.statuses.as<RowStatus>(), id_count}));
  return copy;
}

void Fill(const Request& request, const Bags& bags, const CopiedAnswer& answer,
          v1::LookupResponse& response) {
  static_assert(v1::ELEMENT_TYPE_FLOAT32 == 1 + static_cast<int>(ElementType::kFloat32) &&
                v1::ELEMENT_TYPE_UINT8 == 1 + static_cast<int>(ElementType::kUint8));
  response.set_version(answer.version);
  response.set_complete(answer.complete);
  const char* rows = answer.rows.as<char>();
  const char* statuses = answer.statuses.as<char>();
  const char* bag_statuses = answer.bag_statuses.as<char>();
  for (size_t feature = 0; feature < request.tables.size(); ++feature) {
    const TableShape shape = answer.shapes[feature];
    const size_t ids = request.lengths[feature];
    const size_t count = bags.features.empty() ? ids : bags.features[feature].bags;
    v1::TableRows& table = *response.add_tables();
    table.set_table(request.tables[feature]);
    table.set_element_type(static_cast<v1::ElementType>(1 + static_cast<int>(shape.type)));
    table.set_dimension(shape.dim);
    table.mutable_rows()->assign(rows, count * shape.row_bytes());
    table.mutable_statuses()->assign(statuses, ids);
    rows += count * shape.row_bytes();
    statuses += ids;
    if (!bags.features.empty() && count > 0)
      table.set_bag_statuses(std::exchange(bag_statuses, bag_statuses + count), count);
  }
}

std::string ModelOf(const v1::LookupRequest& asked) {
  return asked.model().empty() ? kDefaultModelName : asked.model();
}

void List(const View& view, v1::ListModelsResponse& response) {
  if (view.versions.empty() && view.held.empty()) return;
  v1::Model& model = *response.add_models();
  model.set_name(view.model);
  model.set_version(view.newest_number());
  if (const VersionView* newest = view.Newest())
    model.mutable_meta()->insert(newest->manifest.meta.begin(), newest->manifest.meta.end());
}

class LookupService final : public GrpcService, private v1::Sheaf::Service {
 public:
  LookupService(Security security, std::shared_ptr<Callers> callers, GrpcService::Lookup lookup, Views views,
                std::function<Status()> ready)
      : gate_(std::move(security)),
        callers_(std::move(callers)),
        lookup_(std::move(lookup)),
        views_(std::move(views)),
        ready_(std::move(ready)) {}
  ~LookupService() override {
    health_loop_.Stop();
    if (server_) server_->Shutdown(std::chrono::system_clock::now() + 1s);
  }

  Status Listen(const std::string& address, std::shared_ptr<grpc::ServerCredentials> credentials) {
    grpc::ServerBuilder builder;
    builder.AddListeningPort(address, std::move(credentials))
        .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
        .SetMaxReceiveMessageSize(kMaxRequestBytes)
        .SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(kMaxThreads))
        // gRPC ends every idle thread beyond this many, and would start one for nearly each call.
        .SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, kMaxThreads / 8)
        .RegisterService(this);
    server_ = builder.BuildAndStart();
    if (!server_) return Error(Code::kUnavailable, "grpc_listen: cannot listen on ", address);
    health_loop_.Call([this] { WatchHealth(); });
    return {};
  }

 private:
  void WatchHealth() {
    const bool ready = ready_().ok();
    server_->GetHealthCheckService()->SetServingStatus(ready);
    server_->GetHealthCheckService()->SetServingStatus(v1::Sheaf::service_full_name(), ready);
    health_loop_.After(kHealthPeriod, [this] { WatchHealth(); });
  }

  grpc::Status Lookup(grpc::ServerContext* context, const v1::LookupRequest* request,
                      v1::LookupResponse* response) override {
    const Status status = UnlessOutOfMemory([&] { return Account(*context, *request, *response); });
    return {GrpcCode(status.code()), status.message()};
  }

  Status Account(const grpc::ServerContext& context, const v1::LookupRequest& asked,
                 v1::LookupResponse& response) {
    Callers::Who who{.host = HostOf(context), .release = "grpc"};
    const Result<ModelScope> scope = gate_.Admit(context, who.name);
    Status status = scope.ok() ? scope->Check(ModelOf(asked)) : scope.status();
    CallerMeter meter;
    callers_->Join(meter, who);
    size_t ids = 0;
    for (const v1::TableIds& table : asked.tables()) ids += table.ids_size();
    if (status.ok()) status = meter.Admit(ids, Now()) ? Serve(context, asked, response) : meter.OverLimit();
    if (!status.ok()) meter.NoteRefusal(status);
    LookupReport report{.outcomes = std::vector<uint64_t>(kLookupEndNames.size())};
    report.outcomes[static_cast<size_t>(EndOf(status, response.complete()))] = 1;
    callers_->NoteReport(meter, report);
    return status;
  }

  grpc::Status ListModels(grpc::ServerContext* context, const v1::ListModelsRequest* /*request*/,
                          v1::ListModelsResponse* response) override {
    const Status status = UnlessOutOfMemory([&]() -> Status {
      std::string caller;
      SHEAF_ASSIGN(const ModelScope scope, gate_.Admit(*context, caller));
      const std::vector<std::shared_ptr<const View>> views = views_();
      if (views.empty()) return ready_();
      for (const std::shared_ptr<const View>& view : views) {
        if (scope.Covers(view->model)) List(*view, *response);
      }
      return {};
    });
    return {GrpcCode(status.code()), status.message()};
  }

  Status Serve(const grpc::ServerContext& context, const v1::LookupRequest& asked,
               v1::LookupResponse& response) {
    const std::string model = ModelOf(asked);
    SHEAF_TRY(ValidateModelName(model));
    if (asked.version_case() == v1::LookupRequest::VERSION_NOT_SET) {
      return Error(Code::kInvalidArgument,
                   "set min_version to the highest version that you have seen, or to 0 at first");
    }
    if (asked.has_exact_version() && asked.exact_version() == 0) {
      return Error(Code::kInvalidArgument, "exact_version is 0, but the first version is 1");
    }

    std::vector<std::string> tables;
    std::vector<uint32_t> lengths;
    std::vector<uint64_t> ids;
    for (const v1::TableIds& table : asked.tables()) {
      tables.push_back(table.table());
      lengths.push_back(table.ids_size());
      ids.insert(ids.end(), table.ids().begin(), table.ids().end());
    }
    const Request request{tables,
                          lengths,
                          ids,
                          TimeFor(context, asked.allow_partial()),
                          asked.min_version(),
                          asked.allow_partial()};
    if (request.deadline <= 0us)
      return Error(Code::kDeadlineExceeded, "the deadline passed before the lookup began");

    SHEAF_ASSIGN(const Bags bags, BagsOf(asked));
    // Shared, because this thread may return while the other is still inside set_value.
    const auto promise = std::make_shared<std::promise<Result<CopiedAnswer>>>();
    auto future = promise->get_future();
    const auto take = [promise, &request, &bags](const Answer& answer) {
      promise->set_value(UnlessOutOfMemory([&] {
        return bags.features.empty() ? Copy(answer, request.ids.size()) : Pool(answer, request, bags);
      }));
    };
    lookup_(request, asked.exact_version(), take, model);
    SHEAF_ASSIGN(const CopiedAnswer answer, future.get());
    Fill(request, bags, answer, response);
    return {};
  }

  Gate gate_;
  const std::shared_ptr<Callers> callers_;
  const GrpcService::Lookup lookup_;
  const Views views_;
  const std::function<Status()> ready_;
  std::unique_ptr<grpc::Server> server_;
  EventLoop health_loop_{"sheaf-health"};
};

std::shared_ptr<grpc::ServerCredentials> FollowFiles(const Credentials& credentials) {
  if (credentials.insecure) return grpc::InsecureServerCredentials();
  grpc::experimental::TlsServerCredentialsOptions options(
      std::make_shared<grpc::experimental::FileWatcherCertificateProvider>(
          credentials.key, credentials.cert, credentials.ca, Keyring::kRefreshInterval / 1s));
  options.watch_identity_key_cert_pairs();
  options.watch_root_certs();
  options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  return grpc::experimental::TlsServerCredentials(options);
}

}  // namespace

Result<std::unique_ptr<GrpcService>> GrpcService::Start(const std::string& address,
                                                        const Credentials& credentials,
                                                        const Security& security,
                                                        std::shared_ptr<Callers> callers, Lookup lookup,
                                                        Views views, std::function<Status()> ready) {
  // Debian builds Abseil with deadlock detection, which slows each of gRPC's locks.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  grpc::EnableDefaultHealthCheckService(true);
  grpc::reflection::InitProtoReflectionServerBuilderPlugin();
  grpc::health::v1::HealthCheckRequest::descriptor();  // Links the descriptors in, for reflection.

  if (!credentials.insecure && !security.keys()->has_root) {
    return Error(Code::kInvalidArgument, "grpc_listen: gRPC needs the root authority in ", credentials.ca,
                 " too");
  }
  auto service = std::make_unique<LookupService>(security, std::move(callers), std::move(lookup),
                                                 std::move(views), std::move(ready));
  SHEAF_TRY(service->Listen(address, FollowFiles(credentials)));
  return std::unique_ptr<GrpcService>(std::move(service));
}

}  // namespace sheaf
