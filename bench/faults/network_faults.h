#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <shared_mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "bench/faults/delay_line.h"
#include "bench/faults/sockets.h"
#include "bench/faults/udp_owners.h"
#include "sheaf/status.h"

namespace sheaf {

// What happens to the packets that one process sends to another.
struct PacketRule {
  static constexpr pid_t kAnyProcess = 0;

  pid_t from = kAnyProcess;
  pid_t to = kAnyProcess;
  double drop_share = 0;              // From 0 to 1.
  std::chrono::microseconds delay{};  // The delays of all matching rules add up.
  bool only_datagrams = false;        // TCP is spared, as by a firewall that passes nothing else.
};

// Rules under which everything that a process sends or is sent vanishes.
std::vector<PacketRule> Isolation(pid_t pid);

// Drops and delays the TCP and UDP traffic of chosen processes from outside, in a private network namespace.
// Needs root and the `nft` program. Thread-safe.
//
// While a rule names a process, a packet filter diverts its connections to a DelayLine, together with every
// packet that opens a connection, so that the process's new connections are recognised before they carry
// anything. So is every datagram, unless both of its ports were other processes' when the rules last changed.
// With no rule nothing is diverted. The kernel itself loses the packets of a rule that names no process, so
// that costs nothing at any rate.
//
// Sockets are told apart by their ports, and must be IPv4. A segmented send (GSO) is lost or delayed whole,
// unless SetLoopback has turned offloads off.
class NetworkFaults {
 public:
  // What is diverted while there is any rule.
  enum class Divert : uint8_t {
    // Spares heavy traffic between bystanders. But each change of rules, and each new connection of a named
    // process, runs `nft` and holds up new connections meanwhile, so it suits one or two such processes.
    kNamedProcesses,
    // For light traffic and many rules: only the first rule and the last lift run `nft`.
    kEverything,
  };

  // Refuses to touch any namespace but one from EnterPrivateNetwork. One object a namespace at a time.
  static Result<std::unique_ptr<NetworkFaults>> Start(Divert divert, uint32_t threads);
  ~NetworkFaults();

  // Returns once the rules are in force. Adds to any that already have this name. Naming a process that no
  // rule names yet takes tens of milliseconds, which a rule that neither drops nor delays can spend
  // beforehand.
  Status Add(const std::string& name, const std::vector<PacketRule>& rules);
  // Removes the rules with this name, if any.
  Status Lift(const std::string& name);
  Status LiftAll();

  // See DelayLine::TakeLateness.
  std::vector<uint64_t> TakeLateness() { return line_->TakeLateness(); }

 private:
  using Rules = std::multimap<std::string, PacketRule>;

  // Who had which sockets open.
  struct Census {
    Time begun;
    std::set<pid_t> processes;
    std::unordered_map<uint64_t, pid_t> owners;  // By inode.
  };

  explicit NetworkFaults(Divert divert) : divert_(divert) {}

  Status Enforce(Rules rules);
  Status WriteFilter();
  void NoteNewConnection(const PacketHeader& syn);
  void TakeCensus(std::set<pid_t> processes);
  void NoteOwner(PortPair end, pid_t owner);
  std::optional<std::chrono::microseconds> Judge(const PacketHeader& packet);
  pid_t OwnerOf(PortPair end) const;

  const Divert divert_;
  std::mutex filter_mutex_;  // Held through each change to the kernel's filter. Taken before mutex_.
  std::string filter_;       // The script that is in force. Guarded by filter_mutex_.
  mutable std::shared_mutex mutex_;
  Rules rules_;                       // Guarded by mutex_.
  std::map<PortPair, pid_t> owners_;  // The sockets of the processes in watched_. Guarded by mutex_.
  std::set<pid_t> watched_;           // Guarded by mutex_.
  std::vector<uint16_t>
      bystanders_;  // Open UDP ports that no watched process holds. Guarded by filter_mutex_.
  UdpOwners udp_owners_;
  Census census_;                    // Used only by the thread that judges openings.
  std::unique_ptr<DelayLine> line_;  // Last, so that its threads end first.
};

}  // namespace sheaf
