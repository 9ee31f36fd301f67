#include "bench/peer_clients.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <deque>
#include <thread>
#include <utility>

#include "base/status.h"
#include "base/thread.h"
#include "bench/peer_fleet.h"
#include "bench/tally.h"

namespace sheaf::bench {
namespace {

constexpr size_t kRequestsPerBatch = 8;        // Without a window.
constexpr size_t kMostRequestsInFlight = 128;  // For each thread. Without a cap, overload never clears.
constexpr size_t kSlotsPerId = 16;
constexpr size_t kRowsAhead = 16;    // Prefetched while an answer is put together.
constexpr size_t kErrorBytes = 256;  // Room for a server's complaint.
constexpr Duration kLongestSilence = 30s;

struct Batch;

// What one batch asks of one server, in one or more commands.
struct Part {
  Batch* batch = nullptr;
  std::vector<Fetch> fetches;  // Only grows; the first `count` are in use.
  uint32_t count = 0;
  uint32_t count_before_table = 0;
  size_t most_reply_bytes = 0;

  std::vector<char> reply;  // Only grows. Rows stay here until the answers are put together.
  size_t received = 0;
  size_t parsed = 0;
  std::span<Fetch> unanswered;  // From the command that is being read.
  PeerProtocol::Progress progress;
};

// Of a fetch, in Batch::parts.
struct Place {
  uint32_t shard = 0;
  uint32_t index = 0;
};

struct Batch {
  struct Member {
    Attempt* attempt;
    std::span<const uint64_t> unlisted;
    size_t first_place = 0;
    size_t row_bytes = 0;
  };

  std::vector<Member> members;
  std::vector<Place> places;  // For each ID of each member.
  std::vector<Part> parts;    // By shard.
  size_t parts_left = 0;
};

// The last key that hashed to one slot. A collision only costs a repeated fetch.
struct Seen {
  uint64_t id = 0;
  uint32_t round = 0;  // Stands for the table and the batch.
  uint32_t index = 0;  // Among its shard's fetches.
};

struct Connection {
  Fd socket;
  std::string unsent;
  std::deque<Part*> parts;
};

int64_t WindowOf(const Attempt& attempt, Duration window) {
  return static_cast<int64_t>(std::floor(Seconds(attempt.due) / Seconds(window)));
}

}  // namespace

class PeerClients::Worker {
 public:
  // `messages_sent` is shared by the workers of a client.
  Worker(const ClientSpec& spec, uint32_t client, std::shared_ptr<std::atomic<uint64_t>> messages_sent)
      : protocol_(spec.peer, spec.tables),
        window_(spec.window),
        keys_per_command_(spec.keys_per_command),
        client_(client),
        messages_sent_(std::move(messages_sent)),
        epoll_(epoll_create1(EPOLL_CLOEXEC)),
        connections_(spec.ports.size()) {}

  Status Connect(std::span<const uint16_t> ports) {
    for (uint32_t shard = 0; shard < connections_.size(); ++shard) {
      SHEAF_ASSIGN(connections_[shard].socket, ConnectToPeer(ports[shard]));
      epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {&connections_[shard]}};
      if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, connections_[shard].socket.get(), &event) != 0) {
        return ErrnoError("watch a connection");
      }
    }
    return {};
  }

  Status Play(Playback& playback, std::span<Attempt* const> attempts) {
    WakeOnTime();
    playback_ = &playback;
    rows_by_second_.clear();
    CountMessages(0);
    while (!attempts.empty() || in_flight_ > 0) {
      if (!attempts.empty() && playback.IsPastEnd(*attempts[0])) attempts = {};
      SHEAF_TRY(StartDue(attempts));
      const bool can_start = !attempts.empty() && in_flight_ < kMostRequestsInFlight;
      if (!can_start && in_flight_ == 0) break;
      SHEAF_ASSIGN(const bool heard, Poll(can_start ? SendTime(*attempts[0]) - Now() : kLongestSilence));
      if (!heard && !can_start) return Error(Code::kDeadlineExceeded, "a server has stopped answering");
    }
    return {};
  }

  const std::vector<std::vector<double>>& rows_by_second() const { return rows_by_second_; }

 private:
  Time SendTime(const Attempt& attempt) const {
    return window_ == 0s ? playback_->DueTime(attempt)
                         : playback_->start() + (WindowOf(attempt, window_) + 1) * window_;
  }

  bool Joins(const Attempt& attempt, const Batch& batch) const {
    return window_ == 0s ? batch.members.size() < kRequestsPerBatch
                         : SendTime(attempt) == SendTime(*batch.members[0].attempt);
  }

  Status StartDue(std::span<Attempt* const>& attempts) {
    const Time now = Now();
    if (idle_.empty()) idle_.push_back(&batches_.emplace_back());
    Batch& batch = *idle_.back();
    batch.members.clear();
    for (; !attempts.empty() && SendTime(*attempts[0]) <= now; attempts = attempts.subspan(1)) {
      if (in_flight_ == kMostRequestsInFlight || (!batch.members.empty() && !Joins(*attempts[0], batch)))
        break;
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

  // Going table by table keeps the set of seen keys small.
  void ListFetches(Batch& batch) {
    const Workload& workload = playback_->workload();
    size_t id_count = 0;
    for (Batch::Member& member : batch.members) {
      member.unlisted = workload.ids(member.attempt->request);
      member.first_place = std::exchange(id_count, id_count + member.unlisted.size());
    }
    batch.places.resize(std::max(batch.places.size(), id_count));
    batch.parts.resize(connections_.size());
    for (Part& part : batch.parts) {
      part.count = 0;
      part.most_reply_bytes = kErrorBytes;
    }
    for (uint32_t table = 0; table < workload.spec().tables.size(); ++table) ListTable(batch, table);
  }

  void ListTable(Batch& batch, uint32_t table) {
    const Workload& workload = playback_->workload();
    const auto row_bytes = static_cast<uint32_t>(workload.spec().tables[table].shape.row_bytes());
    const auto shards = static_cast<uint32_t>(batch.parts.size());
    size_t id_count = 0;
    for (const Batch::Member& member : batch.members)
      id_count += workload.lengths(member.attempt->request)[table];
    const size_t mask = std::bit_floor(id_count * kSlotsPerId + 1) - 1;
    seen_.resize(std::max(seen_.size(), mask + 1));
    const uint32_t round = ++round_;
    for (Part& part : batch.parts) part.count_before_table = part.count;

    for (Batch::Member& member : batch.members) {
      const uint32_t request = member.attempt->request, length = workload.lengths(request)[table];
      Place* place =
          batch.places.data() + member.first_place + (workload.ids(request).size() - member.unlisted.size());
      for (const uint64_t id : member.unlisted.first(length)) {
        const uint64_t hash = PeerKeyHash(table, id);
        const uint32_t shard = PeerShardOf(hash, shards);
        Part& part = batch.parts[shard];
        Seen& seen = seen_[hash & mask];
        // Repeats are too common to branch on.
        const uint32_t is_new = ((seen.id ^ id) | (seen.round ^ round)) != 0 ? 1 : 0;
        const uint32_t index = seen.index + is_new * (part.count - seen.index);
        if (part.count == part.fetches.size()) part.fetches.emplace_back();
        part.fetches[part.count] = {.id = id, .table = table, .row_bytes = row_bytes};
        part.count += is_new;
        seen = {id, round, index};
        *place++ = {shard, index};
      }
      member.unlisted = member.unlisted.subspan(length);
      member.row_bytes += size_t{length} * row_bytes;
    }
    for (Part& part : batch.parts) {
      part.most_reply_bytes +=
          (part.count - part.count_before_table) * (row_bytes + PeerProtocol::kMostFramingBytes);
    }
  }

  std::span<Fetch> FirstCommand(std::span<Fetch> fetches) const {
    return fetches.first(std::min(fetches.size(), keys_per_command_));
  }

  Status Send(Batch& batch) {
    const Duration due = batch.members[0].attempt->due;
    for (size_t shard = 0; shard < connections_.size(); ++shard) {
      Part& part = batch.parts[shard];
      if (part.count == 0) continue;
      part.batch = &batch;
      part.reply.resize(std::max(part.reply.size(), part.most_reply_bytes));
      part.received = part.parsed = 0;
      part.unanswered = std::span(part.fetches).first(part.count);
      Connection& connection = connections_[shard];
      for (std::span<Fetch> rest = part.unanswered; !rest.empty();
           rest = rest.subspan(FirstCommand(rest).size())) {
        protocol_.AppendGet(FirstCommand(rest), connection.unsent);
      }
      connection.parts.push_back(&part);
      ++batch.parts_left;
      if (due >= 0s) CountRows(static_cast<size_t>(due / 1s), shard, part.count);
      SHEAF_TRY(Flush(connection));
    }
    CountMessages(batch.parts_left);
    if (batch.parts_left == 0) Finish(batch);
    return {};
  }

  void CountMessages(size_t more) {
    playback_->RecordCounts(client_, {.calls = static_cast<double>(*messages_sent_ += more)});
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
      if (connection.parts.empty()) return {};
      Part& part = *connection.parts.front();
      const size_t room = part.reply.size() - part.received;
      const ssize_t size =
          recv(connection.socket.get(), part.reply.data() + part.received, room, MSG_DONTWAIT);
      if (size == 0) return Error(Code::kUnavailable, "a server closed its connection");
      if (size < 0) return errno == EAGAIN ? Status() : ErrnoError("read from a server");
      part.received += static_cast<size_t>(size);
      more = std::cmp_equal(size, room);
      SHEAF_TRY(Parse(connection));
    }
    return {};
  }

  // A read may have run on into the replies of later parts, which then take their bytes from there.
  Status Parse(Connection& connection) {
    std::string_view surplus;
    while (!connection.parts.empty()) {
      Part& part = *connection.parts.front();
      const size_t taken = surplus.copy(part.reply.data() + part.received, part.reply.size() - part.received);
      part.received += taken;
      while (!part.unanswered.empty()) {
        const std::span<Fetch> command = FirstCommand(part.unanswered);
        const std::string_view input(part.reply.data() + part.parsed, part.received - part.parsed);
        SHEAF_ASSIGN(const size_t used, protocol_.ReadGet(input, command, part.progress));
        part.parsed += used;
        if (!part.progress.finished) return {};
        part.progress = {};
        part.unanswered = part.unanswered.subspan(command.size());
      }
      surplus = taken > 0 ? surplus.substr(part.parsed)
                          : std::string_view(part.reply.data(), part.received).substr(part.parsed);
      connection.parts.pop_front();
      if (--part.batch->parts_left == 0) Finish(*part.batch);
    }
    return {};
  }

  void Finish(Batch& batch) {
    for (const Batch::Member& member : batch.members) Answer(batch, member);
    in_flight_ -= batch.members.size();
    idle_.push_back(&batch);
  }

  void Answer(const Batch& batch, const Batch::Member& member) {
    const size_t ids = playback_->workload().ids(member.attempt->request).size();
    const std::span<const Place> places = std::span(batch.places).subspan(member.first_place, ids);
    fetches_.resize(ids);
    statuses_.resize(ids);
    touched_.assign(connections_.size(), 0);
    for (size_t i = 0; i < ids; ++i) {
      fetches_[i] = &batch.parts[places[i].shard].fetches[places[i].index];
      __builtin_prefetch(fetches_[i]);
      touched_[places[i].shard] = 1;
    }
    std::byte* row = rows_.Reserve(member.row_bytes).data();
    for (size_t i = 0; i < ids; ++i) {
      if (const Fetch& ahead = *fetches_[std::min(i + kRowsAhead, ids - 1)]; ahead.row != nullptr) {
        __builtin_prefetch(ahead.row);
        __builtin_prefetch(ahead.row + ahead.row_bytes - 1);
      }
      const Fetch& fetch = *fetches_[i];
      statuses_[i] = fetch.row != nullptr ? RowStatus::kFound : RowStatus::kMissing;
      if (fetch.row != nullptr) {
        std::memcpy(row, fetch.row, fetch.row_bytes);
      } else {
        std::memset(row, 0, fetch.row_bytes);
      }
      row += fetch.row_bytes;
    }
    const LookupStats stats{.shards = static_cast<uint32_t>(std::ranges::count(touched_, 1))};
    playback_->Record(*member.attempt, Now(), {kVersion, true, rows_.bytes(), statuses_, stats});
  }

  const PeerProtocol protocol_;
  const Duration window_;
  const size_t keys_per_command_;
  const uint32_t client_;
  const std::shared_ptr<std::atomic<uint64_t>> messages_sent_;
  Playback* playback_ = nullptr;
  Fd epoll_;
  std::vector<Connection> connections_;
  std::deque<Batch> batches_;
  std::vector<Batch*> idle_;  // The last is the warmest in the processor's cache.
  size_t in_flight_ = 0;
  std::vector<std::vector<double>> rows_by_second_;

  // Scratch space.
  std::vector<Seen> seen_;
  uint32_t round_ = 0;
  std::vector<const Fetch*> fetches_;
  RowBuffer rows_;
  std::vector<RowStatus> statuses_;
  std::vector<uint32_t> touched_;
};

PeerClients::PeerClients(ClientSpec spec) : spec_(std::move(spec)) {}
PeerClients::~PeerClients() = default;

Result<std::unique_ptr<Clients>> PeerClients::Connect(const ClientSpec& spec) {
  auto clients = std::make_unique<PeerClients>(spec);
  for (uint32_t client = spec.first; client < spec.first + spec.count; ++client) {
    const auto messages_sent = std::make_shared<std::atomic<uint64_t>>(0);
    for (uint32_t i = 0; i < spec.threads; ++i) {
      clients->workers_.push_back(std::make_unique<Worker>(spec, client, messages_sent));
      SHEAF_TRY(clients->workers_.back()->Connect(spec.ports));
    }
  }
  return std::unique_ptr<Clients>(std::move(clients));
}

Status PeerClients::Play(Playback& playback) {
  std::vector<std::vector<Attempt*>> shares(workers_.size());
  size_t turn = 0;
  for (uint32_t i = 0; i < spec_.count; ++i) {
    for (Attempt& attempt : playback.attempts(spec_.first + i)) {
      turn = spec_.window == 0s ? turn + 1 : static_cast<size_t>(WindowOf(attempt, spec_.window));
      shares[(size_t{i} * spec_.threads) + (turn % spec_.threads)].push_back(&attempt);
    }
  }
  std::vector<Status> outcomes(workers_.size());
  {
    std::vector<std::jthread> threads;
    for (size_t i = 0; i < workers_.size(); ++i) {
      const CoreList& cores = spec_.cores;
      const ScopedCores inherited(spec_.pin ? CoreList{cores[i % cores.size()]} : cores);
      threads.emplace_back([&, i] {
        NameThread("peer-client");
        outcomes[i] = workers_[i]->Play(playback, shares[i]);
      });
    }
  }
  for (const Status& outcome : outcomes) SHEAF_TRY(outcome);
  return {};
}

std::vector<std::vector<double>> PeerClients::RowsBySecond() const {
  std::vector<std::vector<double>> total;
  for (const auto& worker : workers_) AddEach(total, worker->rows_by_second());
  return total;
}

}  // namespace sheaf::bench
