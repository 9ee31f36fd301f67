#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "batch/denial.h"
#include "batch/pooler.h"
#include "capi/staging.h"
#include "client/describe.h"
#include "client/host_code.h"
#include "model/model_name.h"
#include "sheaf/client.h"
#include "sheaf/sheaf.h"

struct sheaf_client {
  std::shared_ptr<sheaf::Client> client;
  std::unique_ptr<sheaf::Reader> snapshot;  // Null for the client itself. Declared last: it borrows `client`.

  sheaf::Reader& reader() const { return snapshot ? *snapshot : *client; }
};

struct sheaf_canceller {
  std::stop_source source;
};

namespace sheaf {
namespace {

template <class Enum>
constexpr bool Same(int c_value, Enum value) {
  return c_value == static_cast<int>(value);
}
static_assert(Same(SHEAF_OK, Code::kOk) && Same(SHEAF_INVALID_ARGUMENT, Code::kInvalidArgument) &&
              Same(SHEAF_UNKNOWN_TABLE, Code::kUnknownTable) && Same(SHEAF_TOO_LARGE, Code::kTooLarge) &&
              Same(SHEAF_PERMISSION_DENIED, Code::kPermissionDenied) &&
              Same(SHEAF_NOT_FOUND, Code::kNotFound) && Same(SHEAF_CANCELLED, Code::kCancelled) &&
              Same(SHEAF_DEADLINE_EXCEEDED, Code::kDeadlineExceeded) &&
              Same(SHEAF_UNAVAILABLE, Code::kUnavailable) && Same(SHEAF_OVERLOADED, Code::kOverloaded) &&
              Same(SHEAF_VERSION_UNAVAILABLE, Code::kVersionUnavailable) &&
              Same(SHEAF_NO_SPACE, Code::kNoSpace) && Same(SHEAF_CORRUPT, Code::kCorrupt) &&
              Same(SHEAF_IO_ERROR, Code::kIoError) && Same(SHEAF_INTERNAL, Code::kInternal));
static_assert(Same(SHEAF_FLOAT32, ElementType::kFloat32) && Same(SHEAF_FLOAT16, ElementType::kFloat16) &&
              Same(SHEAF_BFLOAT16, ElementType::kBfloat16) && Same(SHEAF_INT8, ElementType::kInt8) &&
              Same(SHEAF_UINT8, ElementType::kUint8) && Same(SHEAF_INT8_ROWWISE, ElementType::kInt8Rowwise) &&
              Same(SHEAF_INT4_ROWWISE, ElementType::kInt4Rowwise));
static_assert(Same(SHEAF_ROW_FOUND, RowStatus::kFound) && Same(SHEAF_ROW_MISSING, RowStatus::kMissing) &&
              Same(SHEAF_ROW_UNAVAILABLE, RowStatus::kUnavailable));

static_assert(Same(SHEAF_LOG_INFO, LogLevel::kInfo) && Same(SHEAF_LOG_WARNING, LogLevel::kWarning));

static_assert(Same(SHEAF_PEER_SERVING, PeerState::kServing) &&
              Same(SHEAF_PEER_CONNECTING, PeerState::kConnecting) &&
              Same(SHEAF_PEER_SLOW, PeerState::kSlow) &&
              Same(SHEAF_PEER_OVERLOADED, PeerState::kOverloaded) &&
              Same(SHEAF_PEER_UNHEALTHY, PeerState::kUnhealthy) &&
              Same(SHEAF_PEER_SILENT, PeerState::kSilent) &&
              Same(SHEAF_PEER_UNREACHABLE, PeerState::kUnreachable));

// A later header's sheaf_outcome may be this large.
constexpr size_t kMostOutcomeBytes = 512;

sheaf_code Report(const Status& status, sheaf_error* error) {
  const auto code = static_cast<sheaf_code>(status.code());
  if (error != nullptr && !status.ok()) {
    error->code = code;
    error->message[status.message().copy(error->message, sizeof error->message - 1)] = '\0';
  }
  return code;
}

sheaf_shape ToC(TableShape shape) {
  return {shape.dim, static_cast<sheaf_element_type>(shape.type), static_cast<uint32_t>(shape.row_bytes())};
}

Result<ElementType> FromC(const sheaf_element_type& theirs) {
  const auto type = Load<uint32_t>(reinterpret_cast<const std::byte*>(&theirs));  // C allows any number
  if (type > SHEAF_INT4_ROWWISE)
    return Error(Code::kInvalidArgument, "no element type has the number ", type);
  return static_cast<ElementType>(type);
}

// The caller's structure, of any release's size, as this release's.
template <class Struct>
Result<Struct> Read(const char* name, const Struct* theirs, size_t size) {
  const std::span bytes(reinterpret_cast<const std::byte*>(theirs), size);
  const size_t known = std::min(size, sizeof(Struct));
  if (std::ranges::any_of(bytes.subspan(known), [](std::byte byte) { return byte != std::byte{0}; }))
    return Error(Code::kInvalidArgument, name, " sets a field that this older library does not know");
  Struct ours{};
  std::memcpy(&ours, theirs, known);
  return ours;
}

void WriteOutcome(const Answer& answer, void* theirs, size_t size) {
  sheaf_outcome ours;
  std::memset(&ours, 0, sizeof ours);  // A later header may have fields in the padding.
  ours.version = answer.version();
  ours.complete = answer.complete();
  ours.row_bytes = answer.row_bytes();
  ours.in_doubt = answer.in_doubt();
  std::memset(theirs, 0, size);
  std::memcpy(theirs, &ours, std::min(size, sizeof ours));
}

sheaf_timing TimingOf(const LookupTiming& timing, LookupStats stats) {
  sheaf_timing theirs{.total_us = static_cast<uint64_t>(timing.total.count()),
                      .queued_us = static_cast<uint64_t>(timing.queued.count()),
                      .server_queued_us = static_cast<uint64_t>(timing.server_queued.count()),
                      .hedges = timing.hedges,
                      .cached_ids = stats.cached_ids};
  timing.slowest_peer.copy(theirs.slowest_peer, sizeof theirs.slowest_peer - 1);
  return theirs;
}

// One lookup, with the copies that must live as long as it does.
class Call {
 public:
  Call() = default;
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  Status Prepare(const sheaf_request* their_request, size_t request_size, const sheaf_output* output,
                 size_t output_size) {
    SHEAF_ASSIGN(const sheaf_request request, Read("sheaf_request", their_request, request_size));
    SHEAF_ASSIGN(output_, Read("sheaf_output", output, output_size));
    tables_.assign(request.tables, request.tables + request.feature_count);
    request_.tables = tables_;
    request_.lengths = {request.lengths, request.feature_count};
    request_.ids = {request.ids, request.id_count};
    constexpr uint64_t kLongestMicroseconds = std::chrono::microseconds(std::chrono::days(1)).count();
    if (request.deadline_us != 0) {
      request_.deadline = std::chrono::microseconds(std::min(request.deadline_us, kLongestMicroseconds));
    }
    request_.min_version = request.min_version;
    request_.allow_partial = request.allow_partial;
    request_.timing = output_.timing != nullptr;
    if (request.canceller != nullptr) request_.cancel = request.canceller->source.get_token();
    if (output_.pooling != nullptr) return TakePooling(*output_.pooling);
    if (output_.destinations == nullptr) return {};
    destinations_.reserve(request.feature_count);
    for (const sheaf_destination& to : std::span(output_.destinations, request.feature_count)) {
      SHEAF_ASSIGN(const ElementType type, FromC(to.type));
      destinations_.push_back({.rows = {static_cast<std::byte*>(to.rows), to.capacity},
                               .shape = {to.dim, type},
                               .stride = to.stride});
    }
    return {};
  }

  const Request& request() const { return request_; }
  void StageIn(StagedOutput* staged) { staged_ = staged; }

  sheaf_code Finish(const Answer& answer, void* outcome, size_t outcome_size, sheaf_error* error) const {
    if (!answer.status().ok()) return Report(answer.status(), error);
    const std::span statuses(reinterpret_cast<RowStatus*>(output_.statuses), request_.ids.size());
    const UseReserve reserve;
    const Result<LookupStats> copied = UnlessOutOfMemory([&] { return Copy(answer, statuses); });
    if (!copied.ok()) return Report(copied.status(), error);
    if (output_.shapes != nullptr) std::ranges::transform(answer.shapes(), output_.shapes, ToC);
    if (output_.timing != nullptr) *output_.timing = TimingOf(*answer.timing(), *copied);
    WriteOutcome(answer, outcome, outcome_size);
    return SHEAF_OK;
  }

 private:
  Status TakePooling(const sheaf_pooling& pooling) {
    static_assert(Same(SHEAF_POOL_SUM, PoolMode::kSum) && Same(SHEAF_POOL_MEAN, PoolMode::kMean) &&
                  Same(SHEAF_POOL_NONE, PoolMode::kNone));
    for (const sheaf_pooled_feature& feature : std::span(pooling.features, tables_.size()))
      pooled_features_.push_back({feature.bags, PoolMode{feature.mode}});
    pooling_ = {.features = pooled_features_,
                .lengths = {pooling.lengths, pooling.bag_count},
                .weights = {pooling.weights, pooling.weights != nullptr ? request_.ids.size() : 0},
                .vectors = {pooling.vectors, pooling.capacity},
                .bag_statuses = {reinterpret_cast<RowStatus*>(pooling.bag_statuses), pooling.bag_count},
                .rows = {static_cast<std::byte*>(output_.rows), output_.rows_capacity}};
    return {};
  }

  Result<LookupStats> Copy(const Answer& answer, std::span<RowStatus> statuses) const {
    if (staged_ != nullptr) return Stage(answer, statuses);
    if (output_.pooling != nullptr) return answer.PoolTo(pooling_, statuses);
    if (output_.destinations != nullptr) return answer.ScatterTo(destinations_, statuses);
    return answer.CopyTo({static_cast<std::byte*>(output_.rows), output_.rows_capacity}, statuses);
  }

  Result<LookupStats> Stage(const Answer& answer, std::span<RowStatus> statuses) const {
    if (output_.pooling == nullptr) {
      staged_->rows = Buffer(std::min(answer.row_bytes(), output_.rows_capacity));
      return answer.CopyTo(staged_->rows.span(), statuses);
    }
    SHEAF_ASSIGN(size_t floats, PooledFloats(pooling_, request_.lengths, answer.shapes()));
    floats = std::min(floats, pooling_.vectors.size());
    staged_->vectors = Buffer(floats * sizeof(float));
    staged_->rows =
        Buffer(std::min(UnpooledBytes(pooling_, request_.lengths, answer.shapes()), pooling_.rows.size()));
    Pooling pooling = pooling_;
    pooling.vectors = {staged_->vectors.as<float>(), floats};
    pooling.rows = staged_->rows.span();
    return answer.PoolTo(pooling, statuses);
  }

  StagedOutput* staged_ = nullptr;
  std::vector<std::string> tables_;
  std::vector<Destination> destinations_;
  sheaf_output output_{};
  Request request_;
  std::vector<PooledFeature> pooled_features_;
  Pooling pooling_;
};

struct AsyncCall {
  void operator()(const Answer& answer) const {
    alignas(sheaf_outcome) std::array<std::byte, kMostOutcomeBytes> outcome{};
    sheaf_error error;
    const bool ok = call.Finish(answer, outcome.data(), sizeof(sheaf_outcome), &error) == SHEAF_OK;
    done(context, ok ? reinterpret_cast<const sheaf_outcome*>(outcome.data()) : nullptr,
         ok ? nullptr : &error);
  }

  Call call;
  sheaf_callback done = nullptr;
  void* context = nullptr;
};

// Runs `work`, and reports its Status. It may use the reserve, unless that is needed for work in flight.
template <class Work>
sheaf_code Try(sheaf_error* error, const Work& work) {
  if (IsReserveLow()) return Report({Code::kNoSpace, "out of memory"}, error);
  const UseReserve reserve;
  return Report(UnlessOutOfMemory(work), error);
}

void StartLookup(sheaf_client* client, const sheaf_request* request, size_t request_size,
                 const sheaf_output* output, size_t output_size, StagedOutput* staged, sheaf_callback done,
                 size_t outcome_size, void* context) {
  std::unique_ptr<AsyncCall> owner;
  sheaf_error error;
  const sheaf_code code = Try(&error, [&] {
    if (outcome_size > kMostOutcomeBytes)
      return Error(Code::kInvalidArgument, "sheaf_outcome cannot have ", outcome_size, " bytes");
    owner = std::make_unique<AsyncCall>();
    owner->done = done;
    owner->context = context;
    owner->call.StageIn(staged);
    return owner->call.Prepare(request, request_size, output, output_size);
  });
  if (code != SHEAF_OK) return done(context, nullptr, &error);
  // A plain pointer fits in the callback without an allocation, and it is called exactly once.
  const AsyncCall* call = owner.release();
  client->reader().LookupAsync(call->call.request(), [call](const Answer& answer) {
    (*call)(answer);
    delete call;
  });
}

ClientOptions Convert(const sheaf_options& options) {
  ClientOptions converted{
      .cluster = options.cluster, .direct = options.direct, .min_version = options.min_version};
  if (options.model != nullptr) converted.model = options.model;
  if (options.threads != 0) converted.threads = static_cast<int>(options.threads);
  if (options.connect_timeout_ms != 0)
    converted.connect_timeout = std::chrono::milliseconds(options.connect_timeout_ms);
  if (options.canceller != nullptr)
    converted.interrupted = [token = options.canceller->source.get_token()] {
      return token.stop_requested();
    };
  if (options.log != nullptr) {
    converted.log = [log = options.log, context = options.log_context](LogLevel level,
                                                                       std::string_view text) {
      std::array<char, SHEAF_MESSAGE_BYTES> line{};
      text.copy(line.data(), line.size() - 1);
      log(context, static_cast<sheaf_log_level>(level), line.data());
    };
  }
  return converted;
}

Status Connect(const sheaf_options* their_options, size_t size, sheaf_client*& client) {
  SHEAF_ASSIGN(const sheaf_options options, Read("sheaf_options", their_options, size));
  if (options.cluster == nullptr) return {Code::kInvalidArgument, "sheaf_options.cluster is not set"};
  SHEAF_ASSIGN(std::shared_ptr<Client> connected, Client::Connect(Convert(options)));
  client = new sheaf_client{std::move(connected), nullptr};
  return {};
}

// What a snapshot describes is true of its version, whether or not that is in doubt.
bool MayBeOutdated(const sheaf_client& client, const VersionInfo& version) {
  return version.in_doubt && !client.snapshot;
}

// A caller that has no room for the mark gets no description that needs it.
Result<VersionInfo> Describe(const sheaf_client& client, bool* in_doubt) {
  SHEAF_ASSIGN(VersionInfo version, client.reader().Describe());
  if (in_doubt != nullptr) {
    *in_doubt = version.in_doubt;
  } else if (MayBeOutdated(client, version)) {
    return Error(Code::kUnavailable, DoubtNotice(version.version),
                 "; the functions that end in _marked describe it");
  }
  return version;
}

Status CopyText(const std::string& text, std::span<char> value) {
  if (text.size() >= value.size())
    return Error(Code::kInvalidArgument, "the value needs ", text.size() + 1, " bytes");
  value[text.copy(value.data(), text.size())] = '\0';
  return {};
}

Status CopyMetadata(const sheaf_client& client, const char* key, std::span<char> value, uint64_t* number,
                    bool* in_doubt) {
  static_assert(SHEAF_METADATA_BYTES >= kMaxMetadataBytes);  // of which the key takes at least one
  SHEAF_ASSIGN(const VersionInfo version, Describe(client, in_doubt));
  const auto found = version.meta.find(key);
  if (found == version.meta.end()) {
    return Denial(Error(Code::kNotFound, "version ", version.version, " has no metadata '", key, "'"),
                  MayBeOutdated(client, version));
  }
  SHEAF_TRY(CopyText(found->second, value));
  if (number != nullptr) *number = version.version;
  return {};
}

Status DescribeNumber(const sheaf_client& client, uint64_t& number, bool* in_doubt) {
  SHEAF_ASSIGN(const VersionInfo version, Describe(client, in_doubt));
  number = version.version;
  return {};
}

Status DescribeTable(const sheaf_client& client, const char* table, sheaf_shape* shape, uint64_t* rows,
                     bool* in_doubt) {
  SHEAF_ASSIGN(const VersionInfo version, Describe(client, in_doubt));
  for (const TableInfo& info : version.tables) {
    if (info.name != table) continue;
    *shape = ToC(info.shape);
    if (rows != nullptr) *rows = info.rows;
    return {};
  }
  return Denial(Error(Code::kUnknownTable, "version ", version.version, " has no table '", table, "'"),
                MayBeOutdated(client, version));
}

// With all that its pointers point to.
class OwnedMetrics : public sheaf_metrics {
 public:
  explicit OwnedMetrics(ClientMetrics read) : sheaf_metrics{}, source_(std::move(read)) {
    for (const auto& [code, count] : source_.outcomes) outcomes[static_cast<size_t>(code)] = count;
    for (const LatencyBucket& bucket : source_.latency)
      buckets_.push_back({static_cast<uint64_t>(bucket.bound.count()), bucket.count});
    buckets_.back().bound_us = UINT64_MAX;
    for (const PeerMetrics& peer : source_.peers) {
      peers_.push_back({peer.name.c_str(), peer.address.c_str(), peer.detail.c_str(),
                        static_cast<sheaf_peer_state>(peer.state), peer.is_router});
    }
    partial = source_.partial;
    bucket_count = buckets_.size();
    latency = buckets_.data();
    total_latency_us = source_.total_latency.count();
    ids = source_.ids;
    cached_ids = source_.cached_ids;
    calls = source_.counters.calls;
    hedges = source_.counters.hedges;
    refused = source_.counters.refused;
    cache_fetched_bytes = source_.counters.cache_fetched_bytes;
    peer_count = peers_.size();
    peers = peers_.data();
    in_doubt = source_.in_doubt;
  }

 private:
  const ClientMetrics source_;
  std::vector<sheaf_latency_bucket> buckets_;
  std::vector<sheaf_peer> peers_;
};

Status ReadMetrics(const Client& client, const sheaf_metrics*& metrics) {
  SHEAF_ASSIGN(ClientMetrics read, client.Metrics());
  metrics = new OwnedMetrics(std::move(read));
  return {};
}

}  // namespace
}  // namespace sheaf

using sheaf::Report;
using sheaf::UnlessOutOfMemory;

sheaf_canceller* sheaf_canceller_new() {
  sheaf_canceller* canceller = nullptr;
  sheaf::RunsWithinMemory([&] { canceller = new sheaf_canceller; });
  return canceller;
}

void sheaf_cancel(sheaf_canceller* canceller) { canceller->source.request_stop(); }

void sheaf_canceller_free(sheaf_canceller* canceller) { delete canceller; }

sheaf_code sheaf_connect_sized(const sheaf_options* options, size_t options_size, sheaf_client** client,
                               sheaf_error* error) {
  *client = nullptr;
  return Report(UnlessOutOfMemory([&] { return sheaf::Connect(options, options_size, *client); }), error);
}

sheaf_client* sheaf_snapshot(sheaf_client* client, uint64_t version) {
  const sheaf::UseReserve reserve;
  return new sheaf_client{client->client, client->client->Snapshot(version)};
}

void sheaf_close(sheaf_client* client) { delete client; }

uint64_t sheaf_floor(const sheaf_client* client) { return client->client->floor(); }

sheaf_code sheaf_source_floor(sheaf_client* client, char* floor, size_t capacity, sheaf_error* error) {
  const auto copy = [&]() -> sheaf::Status {
    SHEAF_ASSIGN(const std::string text, client->client->source_floor());
    return sheaf::CopyText(text, {floor, capacity});
  };
  return Report(UnlessOutOfMemory(copy), error);
}

sheaf_code sheaf_require_source(sheaf_client* client, const char* floor, sheaf_error* error) {
  return Report(client->client->RequireSource(floor != nullptr ? floor : ""), error);
}

sheaf_code sheaf_read_metrics(const sheaf_client* client, const sheaf_metrics** metrics, sheaf_error* error) {
  *metrics = nullptr;
  return Report(UnlessOutOfMemory([&] { return sheaf::ReadMetrics(*client->client, *metrics); }), error);
}

void sheaf_metrics_free(const sheaf_metrics* metrics) {
  delete static_cast<const sheaf::OwnedMetrics*>(metrics);
}

sheaf_code sheaf_describe_version(sheaf_client* client, uint64_t* version, bool* in_doubt,
                                  sheaf_error* error) {
  return Report(UnlessOutOfMemory([&] { return sheaf::DescribeNumber(*client, *version, in_doubt); }), error);
}

sheaf_code sheaf_describe_table_marked(sheaf_client* client, const char* table, sheaf_shape* shape,
                                       uint64_t* rows, bool* in_doubt, sheaf_error* error) {
  return Report(
      UnlessOutOfMemory([&] { return sheaf::DescribeTable(*client, table, shape, rows, in_doubt); }), error);
}

sheaf_code sheaf_metadata_marked(sheaf_client* client, const char* key, char* value, size_t capacity,
                                 uint64_t* version, bool* in_doubt, sheaf_error* error) {
  const auto copy = [&] { return sheaf::CopyMetadata(*client, key, {value, capacity}, version, in_doubt); };
  return Report(UnlessOutOfMemory(copy), error);
}

sheaf_code sheaf_describe_table(sheaf_client* client, const char* table, sheaf_shape* shape, uint64_t* rows,
                                sheaf_error* error) {
  return sheaf_describe_table_marked(client, table, shape, rows, nullptr, error);
}

sheaf_code sheaf_metadata(sheaf_client* client, const char* key, char* value, size_t capacity,
                          uint64_t* version, sheaf_error* error) {
  return sheaf_metadata_marked(client, key, value, capacity, version, nullptr, error);
}

sheaf_code sheaf_dequantize(const sheaf_shape* shape, const void* rows, size_t rows_bytes, float* values,
                            size_t capacity, sheaf_error* error) {
  const auto dequantize = [&]() -> sheaf::Status {
    SHEAF_ASSIGN(const sheaf::ElementType type, sheaf::FromC(shape->type));
    return sheaf::Dequantize({shape->dim, type}, {static_cast<const std::byte*>(rows), rows_bytes},
                             {values, capacity});
  };
  return Report(UnlessOutOfMemory(dequantize), error);
}

sheaf_code sheaf_lookup_sized(sheaf_client* client, const sheaf_request* request, size_t request_size,
                              const sheaf_output* output, size_t output_size, sheaf_outcome* outcome,
                              size_t outcome_size, sheaf_error* error) {
  sheaf::Call call;
  sheaf_code code =
      sheaf::Try(error, [&] { return call.Prepare(request, request_size, output, output_size); });
  if (code != SHEAF_OK) return code;
  const auto finish = [&](const sheaf::Answer& answer) {
    code = call.Finish(answer, outcome, outcome_size, error);
  };
  client->reader().Lookup(call.request(), std::cref(finish));
  return code;
}

void sheaf_lookup_async_sized(sheaf_client* client, const sheaf_request* request, size_t request_size,
                              const sheaf_output* output, size_t output_size, sheaf_callback done,
                              size_t outcome_size, void* context) {
  sheaf::StartLookup(client, request, request_size, output, output_size, nullptr, done, outcome_size,
                     context);
}

void sheaf::LookupStaged(sheaf_client* client, const sheaf_request& request, const sheaf_output& output,
                         StagedOutput& staged, sheaf_callback done, void* context) {
  StartLookup(client, &request, sizeof request, &output, sizeof output, &staged, done, sizeof(sheaf_outcome),
              context);
}
