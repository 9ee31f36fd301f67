#include "bench/peer_clients.h"

#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <deque>
#include <thread>

#include "base/status.h"
#include "base/thread.h"
#include "bench/tally.h"

namespace sheaf::bench {
namespace {

constexpr size_t kRequestsPerBatch = 8;
constexpr size_t kMostRequestsInFlight = 64;  // For each thread. Without a cap, overload never clears.
constexpr size_t kReadBytes = 256 << 10;
constexpr Duration kLongestSilence = 30s;

struct Repeat {
  std::byte* row;
  RowStatus* status;
  // The first fetch of the same key, in Batch::by_shard.
  uint32_t shard;
  uint32_t index;
};

struct Batch {
  struct Member {
    Attempt* attempt;
    size_t row_bytes = 0;
    LookupStats stats;
  };

  std::vector<Member> members;
  RowBuffer rows;  // The members' answers, one after another.
  std::vector<RowStatus> statuses;
  std::vector<std::vector<Fetch>> by_shard;
  std::vector<Repeat> repeats;
  size_t commands_left = 0;
};

struct Command {
  Batch* batch;
  std::span<const Fetch> fetches;
  PeerProtocol::Progress progress;
};

struct Connection {
  Fd socket;
  std::string unsent;
  std::string unread;  // The start of a row whose rest has not come.
  std::deque<Command> commands;
};

}  // namespace

class PeerClients::Worker {
 public:
  explicit Worker(const PeerFleet& fleet)
      : protocol_(fleet.protocol()), epoll_(epoll_create1(EPOLL_CLOEXEC)), connections_(fleet.shards()) {}

  Status Connect(const PeerFleet& fleet) {
    for (uint32_t shard = 0; shard < connections_.size(); ++shard) {
      SHEAF_ASSIGN(connections_[shard].socket, fleet.Connect(shard));
      epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {&connections_[shard]}};
      if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, connections_[shard].socket.get(), &event) != 0) {
        return ErrnoError("watch a connection");
      }
    }
    return {};
  }

  Status Play(Playback& playback, std::span<Attempt* const> attempts) {
    prctl(PR_SET_TIMERSLACK, 1);
    playback_ = &playback;
    rows_by_second_.clear();
    while (!attempts.empty() || in_flight_ > 0) {
      SHEAF_TRY(StartDue(attempts));
      const bool can_start = !attempts.empty() && in_flight_ < kMostRequestsInFlight;
      if (!can_start && in_flight_ == 0) break;
      SHEAF_ASSIGN(const bool heard,
                   Poll(can_start ? playback.DueTime(*attempts[0]) - Now() : kLongestSilence));
      if (!heard && !can_start) return Error(Code::kDeadlineExceeded, "a server has stopped answering");
    }
    return {};
  }

  uint64_t commands_sent() const { return commands_sent_; }
  const std::vector<std::vector<double>>& rows_by_second() const { return rows_by_second_; }

 private:
  Status StartDue(std::span<Attempt* const>& attempts) {
    const Time now = Now();
    if (idle_.empty()) idle_.push_back(&batches_.emplace_back());
    Batch& batch = *idle_.back();
    batch.members.clear();
    for (; !attempts.empty() && playback_->DueTime(*attempts[0]) <= now; attempts = attempts.subspan(1)) {
      if (batch.members.size() == kRequestsPerBatch || in_flight_ == kMostRequestsInFlight) break;
      if (now - playback_->DueTime(*attempts[0]) >= playback_->deadline()) {
        playback_->RecordFailure(*attempts[0], Fate::kNotSent);
      } else {
        batch.members.push_back({attempts[0]});
        ++in_flight_;
      }
    }
    if (batch.members.empty()) return {};
    idle_.pop_back();
    ListFetches(batch);
    return Send(batch);
  }

  // Fills in the batch's fetches and repeats.
  void ListFetches(Batch& batch) {
    const Workload& workload = playback_->workload();
    const std::vector<TableSpec>& tables = workload.spec().tables;
    size_t id_count = 0, row_bytes = 0;
    for (Batch::Member& member : batch.members) {
      const std::span<const uint32_t> lengths = workload.lengths(member.attempt->request);
      for (size_t t = 0; t < tables.size(); ++t) member.row_bytes += lengths[t] * tables[t].shape.row_bytes();
      id_count += workload.ids(member.attempt->request).size();
      row_bytes += member.row_bytes;
    }
    const std::span<std::byte> rows = batch.rows.Reserve(row_bytes);
    batch.statuses.resize(id_count);
    batch.by_shard.resize(connections_.size());
    for (std::vector<Fetch>& fetches : batch.by_shard) fetches.clear();
    batch.repeats.clear();
    seen_.assign(std::bit_ceil(id_count * 4), 0);

    std::byte* row = rows.data();
    RowStatus* status = batch.statuses.data();
    for (Batch::Member& member : batch.members) {
      touched_.assign(connections_.size(), 0);
      std::span<const uint64_t> ids = workload.ids(member.attempt->request);
      for (uint32_t t = 0; t < tables.size(); ++t) {
        const auto size = static_cast<uint32_t>(tables[t].shape.row_bytes());
        const uint32_t length = workload.lengths(member.attempt->request)[t];
        for (const uint64_t id : ids.first(length)) {
          Add(batch, {id, row, status++, t, size});
          row += size;
        }
        ids = ids.subspan(length);
      }
      member.stats.shards = static_cast<uint32_t>(std::ranges::count(touched_, 1));
    }
  }

  void Add(Batch& batch, const Fetch& fetch) {
    const uint64_t hash = PeerKeyHash(fetch.table, fetch.id);
    const uint32_t shard = PeerShardOf(hash, static_cast<uint32_t>(connections_.size()));
    touched_[shard] = 1;
    std::vector<Fetch>& fetches = batch.by_shard[shard];
    const size_t mask = seen_.size() - 1;
    size_t slot = hash & mask;
    for (; seen_[slot] != 0; slot = (slot + 1) & mask) {
      const uint32_t index = seen_[slot] - 1;  // If it is another shard's, the keys will differ.
      if (index < fetches.size() && fetches[index].id == fetch.id && fetches[index].table == fetch.table) {
        return batch.repeats.push_back({fetch.row, fetch.status, shard, index});
      }
    }
    fetches.push_back(fetch);
    seen_[slot] = static_cast<uint32_t>(fetches.size());
  }

  Status Send(Batch& batch) {
    const Duration due = batch.members[0].attempt->due;
    for (size_t shard = 0; shard < connections_.size(); ++shard) {
      const std::span<const Fetch> fetches = batch.by_shard[shard];
      if (fetches.empty()) continue;
      Connection& connection = connections_[shard];
      protocol_.AppendGet(fetches, connection.unsent);
      connection.commands.push_back({&batch, fetches, {}});
      ++batch.commands_left;
      ++commands_sent_;
      if (due >= 0s) CountRows(static_cast<size_t>(due / 1s), shard, fetches.size());
      SHEAF_TRY(Flush(connection));
    }
    if (batch.commands_left == 0) Finish(batch);
    return {};
  }

  void CountRows(size_t second, size_t shard, size_t rows) {
    if (second >= rows_by_second_.size())
      rows_by_second_.resize(second + 1, std::vector<double>(connections_.size()));
    rows_by_second_[second][shard] += static_cast<double>(rows);
  }

  static Status Flush(Connection& connection) {
    if (connection.unsent.empty()) return {};
    const ssize_t sent = send(connection.socket.get(), connection.unsent.data(), connection.unsent.size(),
                              MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0) return errno == EAGAIN ? Status() : ErrnoError("send to a server");
    connection.unsent.erase(0, static_cast<size_t>(sent));
    return {};
  }

  // False if the time ran out.
  Result<bool> Poll(Duration longest) {
    std::array<epoll_event, 64> events{};
    longest = std::max(longest, Duration());
    const timespec timeout{longest / 1s, (longest % 1s).count()};
    const int ready = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
    if (ready < 0 && errno != EINTR) return ErrnoError("wait for the servers");
    for (const epoll_event& event : std::span(events).first(static_cast<size_t>(std::max(ready, 0)))) {
      Connection& connection = *static_cast<Connection*>(event.data.ptr);
      SHEAF_TRY(Flush(connection));
      if ((event.events & EPOLLIN) != 0) SHEAF_TRY(Receive(connection));
    }
    return ready != 0;
  }

  Status Receive(Connection& connection) {
    for (bool more = true; more;) {
      const size_t kept = connection.unread.copy(buffer_.data(), buffer_.size());
      const ssize_t size = recv(connection.socket.get(), &buffer_[kept], buffer_.size() - kept, MSG_DONTWAIT);
      if (size == 0) return Error(Code::kUnavailable, "a server closed its connection");
      if (size < 0) return errno == EAGAIN ? Status() : ErrnoError("read from a server");
      std::string_view input(buffer_.data(), kept + static_cast<size_t>(size));
      more = input.size() == buffer_.size();
      while (!connection.commands.empty()) {
        Command& command = connection.commands.front();
        SHEAF_ASSIGN(const size_t used, protocol_.ReadGet(input, command.fetches, command.progress));
        input.remove_prefix(used);
        if (!command.progress.finished) break;
        if (--command.batch->commands_left == 0) Finish(*command.batch);
        connection.commands.pop_front();
      }
      connection.unread = input;
    }
    return {};
  }

  void Finish(Batch& batch) {
    for (const Repeat& repeat : batch.repeats) {
      const Fetch& original = batch.by_shard[repeat.shard][repeat.index];
      std::memcpy(repeat.row, original.row, original.row_bytes);
      *repeat.status = *original.status;
    }
    const Time done = Now();
    std::span<const std::byte> rows = batch.rows.bytes();
    std::span<const RowStatus> statuses = batch.statuses;
    for (const Batch::Member& member : batch.members) {
      const size_t ids = playback_->workload().ids(member.attempt->request).size();
      playback_->Record(*member.attempt, done,
                        {kVersion, true, rows.first(member.row_bytes), statuses.first(ids), member.stats});
      rows = rows.subspan(member.row_bytes);
      statuses = statuses.subspan(ids);
    }
    in_flight_ -= batch.members.size();
    idle_.push_back(&batch);
  }

  const PeerProtocol& protocol_;
  Playback* playback_ = nullptr;
  Fd epoll_;
  std::vector<Connection> connections_;
  std::deque<Batch> batches_;
  std::vector<Batch*> idle_;  // The last is the warmest in the processor's cache.
  size_t in_flight_ = 0;
  uint64_t commands_sent_ = 0;
  std::vector<std::vector<double>> rows_by_second_;

  // Scratch space.
  std::vector<char> buffer_ = std::vector<char>(kReadBytes);
  std::vector<uint32_t> seen_;  // A hash set of positions in a shard's fetches, plus 1.
  std::vector<uint32_t> touched_;
};

PeerClients::PeerClients(bool quiet, CoreList cores, bool pin)
    : quiet_(quiet), cores_(std::move(cores)), pin_(pin) {}
PeerClients::~PeerClients() = default;

Result<std::unique_ptr<PeerClients>> PeerClients::Connect(const PeerFleet& fleet, uint32_t threads,
                                                          bool quiet, const CoreList& cores, bool pin) {
  std::unique_ptr<PeerClients> clients(new PeerClients(quiet, cores, pin));
  for (uint32_t i = 0; i < threads; ++i) {
    SHEAF_TRY(clients->workers_.emplace_back(std::make_unique<Worker>(fleet))->Connect(fleet));
  }
  return clients;
}

Status PeerClients::Play(Playback& playback) {
  std::vector<std::vector<Attempt*>> shares(workers_.size());
  size_t turn = 0;
  for (Attempt& attempt : playback.attempts()) {
    shares[quiet_ ? attempt.client : turn++ % shares.size()].push_back(&attempt);
  }
  std::vector<Status> outcomes(workers_.size());
  {
    std::vector<std::jthread> threads;
    for (size_t i = 0; i < workers_.size(); ++i) {
      const ScopedCores inherited(pin_ ? CoreList{cores_[i % cores_.size()]} : cores_);
      threads.emplace_back([&, i] {
        NameThread("peer-client");
        outcomes[i] = workers_[i]->Play(playback, shares[i]);
      });
    }
  }
  for (const Status& outcome : outcomes) SHEAF_TRY(outcome);
  return {};
}

CallCounts PeerClients::counts() const {
  CallCounts total;
  for (const auto& worker : workers_) total.calls += worker->commands_sent();
  return total;
}

std::vector<std::vector<double>> PeerClients::RowsBySecond() const {
  std::vector<std::vector<double>> total;
  for (const auto& worker : workers_) {
    const auto& part = worker->rows_by_second();
    total.resize(std::max(total.size(), part.size()));
    for (size_t second = 0; second < part.size(); ++second) AddEach(total[second], part[second]);
  }
  return total;
}

}  // namespace sheaf::bench
