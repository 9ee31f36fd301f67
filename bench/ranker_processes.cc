#include "bench/ranker_processes.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/subprocess.h"
#include "base/thread.h"
#include "bench/peer_clients.h"
#include "bench/sheaf_clients.h"
#include "bench/tally.h"

namespace sheaf::bench {
namespace {

constexpr size_t kIdsPerPage = 4096 / sizeof(uint64_t);

// A ranker gets one Connect, and then Prepare and Empty (which means: play) in turn. Each has a Reply.
struct Connect {
  std::string workload;
  ClientSpec spec;
  SHEAF_FIELDS(workload, spec)
};

struct Prepare {
  std::vector<RequestFiles> added;
  std::string playback;
  SHEAF_FIELDS(added, playback)
};

struct Reply {
  std::vector<std::vector<double>> rows_by_second;
  SHEAF_FIELDS(rows_by_second)
};

Status Lost() { return Error(Code::kUnavailable, "a ranker's process, or its parent, has ended"); }

template <class Message>
Status Send(int socket, const Message& message) {
  const Bytes body = Encode(message);
  const auto size = static_cast<ssize_t>(body.size());
  const bool sent = send(socket, &size, sizeof size, MSG_NOSIGNAL) == sizeof size &&
                    send(socket, body.data(), body.size(), MSG_NOSIGNAL) == size;
  return sent ? Status() : Lost();
}

template <class Message>
Result<Message> Receive(int socket) {
  ssize_t size = 0;
  if (recv(socket, &size, sizeof size, MSG_WAITALL) != sizeof size) return Lost();
  std::string body(static_cast<size_t>(size), '\0');
  if (recv(socket, body.data(), body.size(), MSG_WAITALL) != size) return Lost();
  return Decode<Message>(Bytes::Copy(AsBytes(body)));
}

// Mapping the whole trace in every ranker would take long, and page faults would count against the run.
void TouchRequests(const Workload& workload, std::span<const Attempt> attempts) {
  for (const Attempt& attempt : attempts) {
    const std::span<const volatile uint64_t> ids = workload.ids(attempt.request);
    for (size_t i = 0; !ids.empty() && i < ids.size() + kIdsPerPage; i += kIdsPerPage) [[maybe_unused]]
      const uint64_t id = ids[std::min(i, ids.size() - 1)];
  }
}

class RankerProcesses : public Clients {
 public:
  RankerProcesses() = default;
  RankerProcesses(const RankerProcesses&) = delete;
  RankerProcesses& operator=(const RankerProcesses&) = delete;
  ~RankerProcesses() override {
    for (const pid_t pid : pids_) kill(pid, SIGKILL);
    for (const pid_t pid : pids_) waitpid(pid, nullptr, 0);
  }

  Status Start(const ClientSpec& spec, uint32_t per_process, const Workload& workload) {
    const ScopedCores inherited(spec.cores);
    Connect order{std::filesystem::absolute(workload.dir()), spec};
    const uint32_t processes = (spec.count + per_process - 1) / per_process;
    // As many connect at once as would in one process.
    const size_t at_once = std::max<size_t>(spec.cores.size() / per_process, 1);
    for (uint32_t replied = 0; replied < processes;) {
      if (pids_.size() < std::min<size_t>(processes, replied + at_once)) {
        order.spec.count = std::min(per_process, spec.count - order.spec.first);
        SHEAF_TRY(StartOne(order));
        order.spec.first += order.spec.count;
      } else {
        SHEAF_TRY(Receive<Reply>(sockets_[replied++].get()));
      }
    }
    return {};
  }

  Status Prepare(const Playback& playback) override {
    return OrderAll(bench::Prepare{playback.workload().added(), playback.path()});
  }
  Status Play(Playback& /*playback*/) override { return OrderAll(Empty()); }
  std::vector<std::vector<double>> RowsBySecond() const override { return rows_by_second_; }
  std::vector<pid_t> processes() const override { return pids_; }

 private:
  Status StartOne(const Connect& order) {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return ErrnoError("socketpair");
    sockets_.emplace_back(ends[0]);
    const Fd its_end(ends[1]);
    SHEAF_ASSIGN(const pid_t pid,
                 StartProgram({OwnProgramPath(), kRankerCommand}, its_end.get(), STDERR_FILENO));
    pids_.push_back(pid);
    return Send(ends[0], order);
  }

  template <class Order>
  Status OrderAll(const Order& order) {
    for (const Fd& socket : sockets_) SHEAF_TRY(Send(socket.get(), order));
    rows_by_second_.clear();
    for (const Fd& socket : sockets_) {
      SHEAF_ASSIGN(const Reply reply, Receive<Reply>(socket.get()));
      AddEach(rows_by_second_, reply.rows_by_second);
    }
    return {};
  }

  std::vector<pid_t> pids_;
  std::vector<Fd> sockets_;
  std::vector<std::vector<double>> rows_by_second_;
};

}  // namespace

Result<std::unique_ptr<Clients>> ConnectClients(const ClientSpec& spec) {
  return spec.ports.empty() ? SheafClients::Connect(spec) : PeerClients::Connect(spec);
}

Result<std::unique_ptr<Clients>> StartRankerProcesses(const ClientSpec& spec, uint32_t per_process,
                                                      const Workload& workload) {
  auto rankers = std::make_unique<RankerProcesses>();
  SHEAF_TRY(rankers->Start(spec, per_process, workload));
  return std::unique_ptr<Clients>(std::move(rankers));
}

Status RunRanker() {
  SHEAF_ASSIGN(const Connect connect, Receive<Connect>(STDOUT_FILENO));
  SHEAF_ASSIGN(Workload workload, Workload::Open(connect.workload, Paging::kLater));
  SHEAF_ASSIGN(const std::unique_ptr<Clients> clients, ConnectClients(connect.spec));
  for (;;) {
    SHEAF_TRY(Send(STDOUT_FILENO, Reply{clients->RowsBySecond()}));
    SHEAF_ASSIGN(const Prepare prepare, Receive<Prepare>(STDOUT_FILENO));
    while (workload.added().size() < prepare.added.size())
      SHEAF_TRY(workload.AddRequests(prepare.added[workload.added().size()]));
    SHEAF_ASSIGN(Playback playback, Playback::Join(workload, prepare.playback));
    for (uint32_t i = 0; i < connect.spec.count; ++i)
      TouchRequests(workload, playback.attempts(connect.spec.first + i));
    SHEAF_TRY(Send(STDOUT_FILENO, Reply()));
    SHEAF_TRY(Receive<Empty>(STDOUT_FILENO));
    SHEAF_TRY(clients->Play(playback));
  }
}

}  // namespace sheaf::bench
