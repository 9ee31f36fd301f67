#include "writer/fetch_rows.h"

#include <algorithm>
#include <future>
#include <stop_token>
#include <thread>

#include "base/clock.h"
#include "base/status.h"
#include "writer/retry.h"

namespace sheaf {
namespace {

constexpr auto kLookupDeadline = 5s;
constexpr int kLookupAttempts = 5;
constexpr Duration kRetryPause = 200ms;

}  // namespace

Result<std::unique_ptr<Client>> ConnectForFetching(const std::string& cluster, const std::string& model,
                                                   const std::function<bool()>& interrupted) {
  return Client::Connect({.cluster = cluster,
                          .path = LookupPath::kDirect,
                          .reports_traffic = false,
                          .interrupted = interrupted,
                          .model = model});
}

size_t MostRowsToFetch(TableShape shape) {
  return std::min(kMaxFetchBytes / shape.row_bytes(), kMaxRequestIds);
}

Status FetchRows(Reader& snapshot, const std::string& table, TableShape shape, std::span<const uint64_t> ids,
                 const std::function<bool()>& interrupted, FetchedRows& fetched) {
  const auto is_interrupted = [&] { return interrupted && interrupted(); };
  fetched.rows.resize(ids.size() * shape.row_bytes());
  fetched.statuses.resize(ids.size());
  const auto length = static_cast<uint32_t>(ids.size());
  const std::stop_source stop;
  const Request request{.tables = {&table, 1},
                        .lengths = {&length, 1},
                        .ids = ids,
                        .deadline = kLookupDeadline,
                        .cancel = stop.get_token()};
  for (int attempt = 1;; ++attempt) {
    if (is_interrupted()) return Error(Code::kCancelled, "interrupted");
    const auto outcome = std::make_shared<std::promise<Status>>();
    std::future<Status> ended = outcome->get_future();
    snapshot.LookupAsync(request, Output{.rows = fetched.rows, .statuses = fetched.statuses},
                         [outcome](const Result<Outcome>& result) { outcome->set_value(result.status()); });
    while (ended.wait_for(kRetryPause) != std::future_status::ready) {
      if (is_interrupted()) stop.request_stop();
    }
    Status status = ended.get();
    if (!WorthRetrying(status.code()) || attempt == kLookupAttempts) return status;
    std::this_thread::sleep_for(kRetryPause);
  }
}

}  // namespace sheaf
