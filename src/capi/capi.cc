#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "sheaf/client.h"
#include "sheaf/sheaf.h"

struct sheaf_client {
  std::shared_ptr<sheaf::Client> client;
  std::unique_ptr<sheaf::Reader> snapshot;  // Null for the client itself. Declared last: it borrows `client`.

  sheaf::Reader& reader() const { return snapshot ? *snapshot : *client; }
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
              Same(SHEAF_CORRUPT, Code::kCorrupt) && Same(SHEAF_IO_ERROR, Code::kIoError) &&
              Same(SHEAF_INTERNAL, Code::kInternal));
static_assert(Same(SHEAF_FLOAT32, ElementType::kFloat32) && Same(SHEAF_FLOAT16, ElementType::kFloat16) &&
              Same(SHEAF_BFLOAT16, ElementType::kBfloat16) && Same(SHEAF_INT8, ElementType::kInt8) &&
              Same(SHEAF_UINT8, ElementType::kUint8));
static_assert(Same(SHEAF_ROW_FOUND, RowStatus::kFound) && Same(SHEAF_ROW_MISSING, RowStatus::kMissing) &&
              Same(SHEAF_ROW_UNAVAILABLE, RowStatus::kUnavailable));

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

// One lookup, with the copies that must live as long as it does.
class Call {
 public:
  Call(const sheaf_request& request, const sheaf_output& output)
      : tables_(request.tables, request.tables + request.feature_count), output_(output) {
    request_.tables = tables_;
    request_.lengths = {request.lengths, request.feature_count};
    request_.ids = {request.ids, request.id_count};
    constexpr uint64_t kLongestMicroseconds = std::chrono::microseconds(std::chrono::days(1)).count();
    if (request.deadline_us != 0) {
      request_.deadline = std::chrono::microseconds(std::min(request.deadline_us, kLongestMicroseconds));
    }
    request_.min_version = request.min_version;
    request_.allow_partial = request.allow_partial;
  }
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  const Request& request() const { return request_; }

  Status Finish(const Answer& answer, sheaf_outcome& outcome) const {
    SHEAF_TRY(answer.status());
    SHEAF_TRY(answer.CopyTo({static_cast<std::byte*>(output_.rows), output_.rows_capacity},
                            {reinterpret_cast<RowStatus*>(output_.statuses), request_.ids.size()}));
    if (output_.shapes != nullptr) std::ranges::transform(answer.shapes(), output_.shapes, ToC);
    outcome = {answer.version(), answer.complete(), answer.row_bytes()};
    return {};
  }

 private:
  std::vector<std::string> tables_;
  sheaf_output output_;
  Request request_;
};

}  // namespace
}  // namespace sheaf

using sheaf::Report;

sheaf_code sheaf_connect(const sheaf_options* options, sheaf_client** client, sheaf_error* error) {
  *client = nullptr;
  if (options->cluster == nullptr) {
    return Report({sheaf::Code::kInvalidArgument, "sheaf_options.cluster is not set"}, error);
  }
  sheaf::ClientOptions converted{
      .cluster = options->cluster, .direct = options->direct, .min_version = options->min_version};
  if (options->threads != 0) converted.threads = static_cast<int>(options->threads);
  if (options->connect_timeout_ms != 0) {
    converted.connect_timeout = std::chrono::milliseconds(options->connect_timeout_ms);
  }
  auto connected = sheaf::Client::Connect(converted);
  if (!connected.ok()) return Report(connected.status(), error);
  *client = new sheaf_client{*std::move(connected), nullptr};
  return SHEAF_OK;
}

sheaf_client* sheaf_snapshot(sheaf_client* client, uint64_t version) {
  return new sheaf_client{client->client, client->client->Snapshot(version)};
}

void sheaf_close(sheaf_client* client) { delete client; }

uint64_t sheaf_floor(const sheaf_client* client) { return client->client->floor(); }

sheaf_code sheaf_describe_table(sheaf_client* client, const char* table, sheaf_shape* shape, uint64_t* rows,
                                sheaf_error* error) {
  const auto version = client->reader().Describe();
  if (!version.ok()) return Report(version.status(), error);
  for (const sheaf::TableInfo& info : version->tables) {
    if (info.name != table) continue;
    *shape = sheaf::ToC(info.shape);
    if (rows != nullptr) *rows = info.rows;
    return SHEAF_OK;
  }
  return Report(
      sheaf::Error(sheaf::Code::kUnknownTable, "version ", version->version, " has no table '", table, "'"),
      error);
}

sheaf_code sheaf_lookup(sheaf_client* client, const sheaf_request* request, const sheaf_output* output,
                        sheaf_outcome* outcome, sheaf_error* error) {
  const sheaf::Call call(*request, *output);
  sheaf::Status status;
  client->reader().Lookup(call.request(),
                          [&](const sheaf::Answer& answer) { status = call.Finish(answer, *outcome); });
  return Report(status, error);
}

void sheaf_lookup_async(sheaf_client* client, const sheaf_request* request, const sheaf_output* output,
                        sheaf_callback done, void* context) {
  const auto call = std::make_shared<sheaf::Call>(*request, *output);
  client->reader().LookupAsync(call->request(), [call, done, context](const sheaf::Answer& answer) {
    sheaf_outcome outcome;
    sheaf_error error;
    const bool ok = Report(call->Finish(answer, outcome), &error) == SHEAF_OK;
    done(context, ok ? &outcome : nullptr, ok ? nullptr : &error);
  });
}
