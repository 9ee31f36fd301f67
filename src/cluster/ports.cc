#include "cluster/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <numeric>
#include <optional>
#include <utility>

#include "base/file.h"
#include "base/random.h"
#include "base/status.h"
#include "cluster/process_lock.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// Ports are reserved in blocks: one symbolic link, named after the block's first port, points to its owner.
constexpr uint32_t kFirstPort = 12'288;
constexpr uint32_t kEndPort = 32'768;  // where Linux's default range for outgoing connections starts
constexpr uint32_t kBlockPorts = 32;
constexpr timeval kConnectTimeout{.tv_sec = 0, .tv_usec = 200'000};

sockaddr_in Loopback(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

bool IsFree(uint16_t port) {
  const Fd probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  const sockaddr_in address = Loopback(port);
  return setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0 &&
         bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

// The first port of each block that `owner` does not have: those without an owner first, then the longest
// reserved. Among equals, those that no outgoing connection can take come first, in random order so that
// users who cannot see each other's records seldom meet.
std::vector<uint32_t> BlocksByPreference(const std::optional<fs::path>& registry, const fs::path& owner) {
  Random random(RandomSeed());
  uint32_t first_outgoing = 0, last_outgoing = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_outgoing >> last_outgoing;
  std::vector<std::tuple<time_t, bool, uint64_t, uint32_t>> ranked;
  for (uint32_t first = kFirstPort; first < kEndPort; first += kBlockPorts) {
    const fs::path link = registry ? *registry / Cat(first) : fs::path();
    std::error_code ignored;
    if (fs::equivalent(link, owner, ignored)) continue;
    struct stat record{};
    const bool reserved = PathExists(link) && lstat(link.c_str(), &record) == 0;
    const bool outgoing = first + kBlockPorts > first_outgoing && first <= last_outgoing;
    ranked.emplace_back(reserved ? record.st_mtime : 0, outgoing, random.Next(), first);
  }
  std::ranges::sort(ranked);
  std::vector<uint32_t> blocks;
  blocks.reserve(ranked.size());
  for (const auto& [reserved_at, outgoing, shuffle, first] : ranked) blocks.push_back(first);
  return blocks;
}

// Anyone can take a name in /tmp first, to hold its lock or to point it at the user's files.
bool MakeOwnFolder(const fs::path& folder) {
  mkdir(folder.c_str(), S_IRWXU);
  struct stat found{};
  return lstat(folder.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == geteuid();
}

}  // namespace

// Not under $TMPDIR: programs that differ in it still share the ports.
fs::path UsersPortRegistry() { return Cat("/tmp/sheaf-ports-", getuid()); }

Result<std::vector<uint16_t>> ReservePorts(const fs::path& owner, size_t count, const fs::path& registry) {
  const bool records = MakeOwnFolder(registry);
  SHEAF_ASSIGN(const Fd lock, records ? LockFolder(registry) : Result<Fd>(Fd()));

  std::vector<uint16_t> ports;
  for (const uint32_t first : BlocksByPreference(records ? std::optional(registry) : std::nullopt, owner)) {
    if (ports.size() >= count) break;
    std::vector<uint16_t> block(kBlockPorts);
    std::iota(block.begin(), block.end(), first);
    if (std::ranges::all_of(block, IsFree)) ports.insert(ports.end(), block.begin(), block.end());
  }
  if (ports.size() < count) {
    return Error(Code::kUnavailable, "the cluster needs ", count, " loopback ports, and only ", ports.size(),
                 " are free from ", kFirstPort, " to ", kEndPort - 1);
  }
  for (size_t i = 0; records && i < ports.size(); i += kBlockPorts) {
    const fs::path link = registry / Cat(ports[i]);
    unlink(link.c_str());
    if (symlink(owner.c_str(), link.c_str()) != 0) return ErrnoError(link.string());
  }
  ports.resize(count);
  return ports;
}

bool IsListening(uint16_t port) {
  const Fd probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = Loopback(port);
  return setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &kConnectTimeout, sizeof kConnectTimeout) == 0 &&
         connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace sheaf
