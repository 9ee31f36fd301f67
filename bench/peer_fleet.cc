#include "bench/peer_fleet.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <thread>

#include "base/clock.h"
#include "base/status.h"
#include "base/subprocess.h"
#include "bench/parallel.h"

namespace sheaf::bench {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr size_t kRowsPerWrite = 1000;

// memcached's item header without a CAS field, and what it stores beside the key and the value.
constexpr size_t kItemHeaderBytes = 48;
constexpr size_t kItemFramingBytes = 3;
constexpr double kSlabGrowth = 1.25;
constexpr uint64_t kSpareSlabMegabytes = 70;

struct ShardSize {
  uint64_t rows = 0;
  uint64_t item_bytes = 0;
};

sockaddr_in Loopback(uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}}; }

// While the socket stays bound, only a server that asks for this very port can have it.
Result<Fd> ReservePort(uint16_t& port) {
  Fd fd(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address = Loopback(0);
  socklen_t size = sizeof address;
  const int on = 1;
  if (bind(fd.get(), reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      getsockname(fd.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0 ||
      setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0) {
    return ErrnoError("find a free port");
  }
  port = ntohs(address.sin_port);
  return fd;
}

std::vector<std::string> ValkeyCommand(uint16_t port, const std::filesystem::path& dir) {
  // clang-format off
  return {"valkey-server", "--bind", "127.0.0.1", "--port", Cat(port), "--dir", dir,
          "--save", "", "--appendonly", "no", "--disable-thp", "no", "--latency-tracking", "no",
          "--io-threads", "1", "--prefetch-batch-max-size", "128"};
  // clang-format on
}

// The first slab class fits the smallest item exactly, and the hash table never grows.
std::vector<std::string> MemcachedCommand(uint16_t port, ShardSize size, size_t smallest_item_bytes,
                                          size_t threads) {
  constexpr size_t kLine = 64;
  constexpr uint64_t kSmallestHashPower = 16;  // Above that of its lock table.
  const size_t first_class = (smallest_item_bytes + kLine - 1) / kLine * kLine;
  const double most_bytes = (size.item_bytes + size.rows * kLine) * kSlabGrowth;
  const uint64_t hash_power = std::max<uint64_t>(std::bit_width(size.rows) + 1, kSmallestHashPower);
  // clang-format off
  return {"memcached", "-u", "root", "-l", "127.0.0.1", "-p", Cat(port), "-U", "0", "-t", Cat(threads),
          "-c", "4096", "-R", "5000", "-M", "-C", "-L",
          "-m", Cat((static_cast<uint64_t>(most_bytes) >> 20) + kSpareSlabMegabytes),
          "-n", Cat(first_class - kItemHeaderBytes), "-f", Cat(kSlabGrowth),
          "-o", Cat("no_lru_crawler,no_lru_maintainer,no_slab_reassign,no_slab_automove,hash_algorithm=xxh3,"
                    "hashpower=", hash_power)};
  // clang-format on
}

}  // namespace

Result<std::unique_ptr<PeerFleet>> PeerFleet::Start(PeerKind kind, uint32_t shards, const WorkloadSpec& spec,
                                                    std::span<const ReferenceTable> tables,
                                                    const CoreList& cores, bool pin,
                                                    const std::filesystem::path& dir) {
  std::unique_ptr<PeerFleet> fleet(new PeerFleet(PeerProtocol(kind, tables.size())));
  std::vector<RowsByTable> rows(shards, RowsByTable(tables.size()));
  SHEAF_TRY(InParallel(tables.size(), [&](size_t t) {
    tables[t].ForEachRow([&](uint64_t id, const std::byte* row) {
      rows[PeerShardOf(PeerKeyHash(static_cast<uint32_t>(t), id), shards)][t].push_back({id, row});
    });
    return Status();
  }));

  const size_t threads = kind == PeerKind::kMemcached ? std::max<size_t>(cores.size() / shards, 1) : 1;
  const std::vector<std::string> huge_pages = {"MALLOC_CONF=thp:always", "JE_MALLOC_CONF=thp:always",
                                               "GLIBC_TUNABLES=glibc.malloc.hugetlb=1"};
  const auto log_path = [&](size_t shard) { return dir / Cat("shard-", shard, ".log"); };
  std::vector<Fd> reservations;
  uint64_t all_rows = 0, most_rows = 0;
  for (uint32_t shard = 0; shard < shards; ++shard) {
    ShardSize size;
    size_t smallest_item_bytes = SIZE_MAX;
    for (size_t t = 0; t < tables.size(); ++t) {
      const size_t item_bytes = kItemHeaderBytes + kItemFramingBytes + fleet->protocol_.key_bytes() +
                                spec.tables[t].shape.row_bytes();
      smallest_item_bytes = std::min(smallest_item_bytes, item_bytes);
      size.rows += rows[shard][t].size();
      size.item_bytes += rows[shard][t].size() * item_bytes;
    }
    all_rows += size.rows;
    most_rows = std::max(most_rows, size.rows);

    uint16_t& port = fleet->ports_.emplace_back();
    SHEAF_ASSIGN(reservations.emplace_back(), ReservePort(port));
    const Fd log(open(log_path(shard).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
    if (!log.valid()) return ErrnoError(log_path(shard).string());
    // Servers that cannot be dealt evenly are left for the kernel to place.
    const bool is_dealt = shards <= cores.size() || shard < shards - shards % cores.size();
    const ScopedCores inherited(pin && threads == 1 && is_dealt ? CoreList{cores[shard % cores.size()]}
                                                                : cores);
    const auto command = kind == PeerKind::kValkey
                             ? ValkeyCommand(port, dir)
                             : MemcachedCommand(port, size, smallest_item_bytes, threads);
    SHEAF_ASSIGN(const pid_t pid, StartProgram(command, log.get(), log.get(), huge_pages));
    fleet->pids_.push_back(pid);
  }
  fleet->largest_shard_ratio_ = 1.0 * most_rows * shards / all_rows;

  SHEAF_TRY(InParallel(shards, [&](size_t shard) -> Status {
    SHEAF_TRY(fleet->AwaitServer(static_cast<uint32_t>(shard), log_path(shard)));
    return fleet->Load(static_cast<uint32_t>(shard), spec, rows[shard]);
  }));
  return fleet;
}

PeerFleet::~PeerFleet() {
  for (const pid_t pid : pids_) kill(pid, SIGKILL);
  for (const pid_t pid : pids_) waitpid(pid, nullptr, 0);
}

Result<Fd> ConnectToPeer(uint16_t port) {
  Fd fd(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = Loopback(port);
  const int on = 1;
  if (!fd.valid() || setsockopt(fd.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) != 0 ||
      connect(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return ErrnoError(Cat("connect to port ", port));
  }
  return fd;
}

Status PeerFleet::AwaitServer(uint32_t shard, const std::filesystem::path& log) const {
  for (const Time give_up = Now() + kStartTimeout; Now() < give_up; std::this_thread::sleep_for(20ms)) {
    siginfo_t ended{};
    waitid(P_PID, static_cast<id_t>(pids_[shard]), &ended, WEXITED | WNOHANG | WNOWAIT);
    if (ended.si_pid != 0) break;
    if (ConnectToPeer(ports_[shard]).ok()) return {};
  }
  const Result<std::string> said = ReadFile(log);
  return Error(Code::kUnavailable, "server ", shard, " did not start: ", said.ok() ? *said : "");
}

Status PeerFleet::Load(uint32_t shard, const WorkloadSpec& spec, const RowsByTable& rows) const {
  SHEAF_ASSIGN(const Fd connection, ConnectToPeer(ports_[shard]));
  std::string commands, expected, reply;
  for (uint32_t t = 0; t < rows.size(); ++t) {
    for (size_t first = 0; first < rows[t].size(); first += kRowsPerWrite) {
      commands.clear();
      expected.clear();
      for (const Row& row :
           std::span(rows[t]).subspan(first, std::min(kRowsPerWrite, rows[t].size() - first))) {
        protocol_.AppendSet(t, row.id, {row.data, spec.tables[t].shape.row_bytes()}, commands);
        expected += protocol_.SetReply();
      }
      reply.assign(expected.size(), '\0');
      if (send(connection.get(), commands.data(), commands.size(), MSG_NOSIGNAL) < 0 ||
          recv(connection.get(), reply.data(), reply.size(), MSG_WAITALL) < 0) {
        return ErrnoError(Cat("load server ", shard));
      }
      if (reply != expected) {
        const std::string rest(std::ranges::mismatch(reply, expected).in1, reply.end());
        return Error(Code::kUnavailable, "server ", shard,
                     " refused a row: ", rest.substr(0, rest.find('\r')));
      }
    }
  }
  return {};
}

}  // namespace sheaf::bench
