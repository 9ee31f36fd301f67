#include "bench/sheaf_clients.h"

#include <algorithm>
#include <thread>

#include "base/log.h"
#include "base/status.h"
#include "base/thread.h"
#include "bench/parallel.h"

namespace sheaf::bench {
namespace {

// A pacer wakes at most this often, and then submits all that is due. The wait counts as latency.
constexpr Duration kPacingStep = 100us;
// Waking a quiet ranker's thread costs more than adding to a busy one's queue.
constexpr double kBusyRatePerPacer = 50'000;
constexpr double kQuietRatePerPacer = 8'000;
constexpr Duration kLongestWaitForCallbacks = 30s;

Fate FateOf(Code code) {
  if (code == Code::kDeadlineExceeded) return Fate::kTimedOut;
  if (code == Code::kOverloaded) return Fate::kRefused;
  return code == Code::kUnavailable ? Fate::kUnavailable : Fate::kOtherError;
}

}  // namespace

Result<std::unique_ptr<SheafClients>> SheafClients::Connect(const ClientOptions& options, uint32_t count,
                                                            const CoreList& cores) {
  const ScopedCores inherited_by_clients(cores);
  std::vector<std::unique_ptr<Client>> clients(count);
  SHEAF_TRY(InParallel(count, [&](size_t i) -> Status {
    SHEAF_ASSIGN(clients[i], Client::Connect(options));
    return {};
  }));
  return std::make_unique<SheafClients>(std::move(clients), cores);
}

CallCounts SheafClients::counts() const {
  CallCounts total;
  for (const auto& client : clients_) {
    const ClientCounters counters = client->counters();
    total.calls += counters.calls;
    total.hedges += counters.hedges;
  }
  return total;
}

Status SheafClients::Play(Playback& playback) {
  playback_ = &playback;
  for (std::atomic<bool>& explained : fate_explained_) explained = false;
  const double rate_per_pacer = size() == 1 ? kBusyRatePerPacer : kQuietRatePerPacer;
  const size_t pacers =
      std::min(1 + static_cast<size_t>(playback.peak_rate() / rate_per_pacer), cores_.size());
  {
    const ScopedCores inherited_by_pacers(cores_);
    std::vector<std::jthread> threads;
    for (size_t i = 0; i < pacers; ++i) threads.emplace_back([this, i, pacers] { Pace(i, pacers); });
  }
  const Time give_up = Now() + playback.deadline() + kLongestWaitForCallbacks;
  while (in_flight_ > 0 && Now() < give_up) std::this_thread::sleep_for(1ms);
  if (const uint64_t lost = in_flight_; lost > 0) {
    clients_.clear();
    return Error(Code::kInternal, lost, " lookups never called back");
  }
  return {};
}

void SheafClients::Pace(size_t pacer, size_t pacers) {
  NameThread("pacer");
  KeepTimeExactly();
  const std::span<Attempt> attempts = playback_->attempts();
  Time woke;
  for (size_t i = pacer; i < attempts.size() && !playback_->IsPastEnd(attempts[i]); i += pacers) {
    Time now = Now();
    if (const Time due = playback_->DueTime(attempts[i]); due > now) {
      std::this_thread::sleep_until(std::max(due, woke + kPacingStep));
      woke = now = Now();
    }
    Submit(attempts[i], now);
  }
}

void SheafClients::Submit(Attempt& attempt, Time now) {
  const auto left = std::chrono::duration_cast<std::chrono::microseconds>(playback_->DueTime(attempt) +
                                                                          playback_->deadline() - now);
  if (left <= 0us) return playback_->RecordFailure(attempt, Fate::kNotSent);
  const Workload& workload = playback_->workload();
  ++in_flight_;
  clients_[attempt.client]->LookupAsync({.tables = workload.table_names(),
                                         .lengths = workload.lengths(attempt.request),
                                         .ids = workload.ids(attempt.request),
                                         .deadline = left},
                                        [this, &attempt](const Answer& answer) {
                                          OnAnswer(attempt, answer);
                                          --in_flight_;
                                        });
}

void SheafClients::OnAnswer(Attempt& attempt, const Answer& answer) {
  if (!answer.status().ok()) return OnFailure(attempt, answer.status());
  thread_local RowBuffer buffer;
  thread_local std::vector<RowStatus> statuses;
  statuses.resize(playback_->workload().ids(attempt.request).size());
  const std::span<std::byte> rows = buffer.Reserve(answer.row_bytes());
  const Result<LookupStats> stats = answer.CopyTo(rows, statuses);
  if (!stats.ok()) return OnFailure(attempt, stats.status());
  playback_->Record(attempt, Now(), {answer.version(), answer.complete(), rows, statuses, *stats});
}

void SheafClients::OnFailure(Attempt& attempt, const Status& status) {
  const Fate fate = FateOf(status.code());
  playback_->RecordFailure(attempt, fate);
  if (!fate_explained_[static_cast<size_t>(fate)].exchange(true)) {
    LogInfo("first of its kind, at ", attempt.due / 1ms, " ms: ", status);
  }
}

}  // namespace sheaf::bench
