#include "faults/network_faults.h"

#include <algorithm>
#include <csignal>
#include <random>
#include <ranges>
#include <tuple>

#include "base/log.h"
#include "base/status.h"
#include "faults/private_network.h"
#include "faults/subprocess.h"

namespace sheaf {
namespace {

constexpr pid_t kAny = PacketRule::kAnyProcess;
constexpr const char* kMark = "83";  // The packet mark, and the routing table, that lead to the delay line.

// nftables applies the whole script as one transaction.
Status Nft(const std::string& script) { return RunProgram({"nft", script}).status(); }

std::string DivertSocket(PortPair end) {
  if (end.remote == 0) return Cat("add element ip sheaf listeners { ", end.local, " };");
  return Cat("add element ip sheaf flows { ", end.local, " . ", end.remote, ", ", end.remote, " . ",
             end.local, " };");
}

// Sends marked packets to the delay line, and accepts loopback addresses coming back from it.
Status RouteMarkedPackets() {
  const std::string device = DelayLine::kDevice;
  for (const std::string& scope : {std::string("all"), device}) {
    SHEAF_TRY(SetNetworkParameter("ipv4/conf/" + scope + "/route_localnet", "1"));
    SHEAF_TRY(SetNetworkParameter("ipv4/conf/" + scope + "/accept_local", "1"));
    SHEAF_TRY(SetNetworkParameter("ipv4/conf/" + scope + "/rp_filter", "0"));
  }
  const std::vector<std::vector<std::string>> commands = {
      {"ip", "link", "set", device, "up", "mtu", "65535", "txqueuelen", "20000"},
      {"ip", "route", "add", "default", "dev", device, "table", kMark},
      // The rule for local addresses normally comes first, and would keep every packet on loopback.
      {"ip", "rule", "flush"},
      {"ip", "rule", "add", "priority", "10", "fwmark", kMark, "table", kMark},
      {"ip", "rule", "add", "priority", "20", "table", "local"},
  };
  for (const auto& command : commands) SHEAF_TRY(RunProgram(command));
  // Already gone if this namespace has had faults before.
  std::ignore = RunProgram({"ip", "rule", "delete", "priority", "0"});
  return {};
}

bool Chance(double share) {
  thread_local std::mt19937_64 random{std::random_device{}()};
  return share > 0 && std::bernoulli_distribution(share)(random);
}

}  // namespace

std::vector<PacketRule> Isolation(pid_t pid) {
  return {{.from = pid, .drop_share = 1}, {.to = pid, .drop_share = 1}};
}

Result<std::unique_ptr<NetworkFaults>> NetworkFaults::Start(uint32_t threads) {
  if (!InPrivateNetwork()) {
    return Error(Code::kPermissionDenied,
                 "network faults need a network namespace of their own, and so root");
  }
  std::unique_ptr<NetworkFaults> faults(new NetworkFaults());
  auto judge = [self = faults.get()](const PacketHeader& packet) { return self->Judge(packet); };
  SHEAF_ASSIGN(faults->line_, DelayLine::Create(threads, judge));
  SHEAF_TRY(RouteMarkedPackets());
  SHEAF_TRY(faults->LiftAll());
  return faults;
}

NetworkFaults::~NetworkFaults() {
  if (line_ != nullptr) std::ignore = LiftAll();
}

Status NetworkFaults::Add(const std::string& name, const std::vector<PacketRule>& rules) {
  const std::lock_guard lock(filter_mutex_);
  Rules next = rules_;
  for (const PacketRule& rule : rules) {
    for (const pid_t pid : {rule.from, rule.to}) {
      if (pid != kAny && (pid < 0 || kill(pid, 0) != 0)) return Error(Code::kNotFound, "no process ", pid);
    }
    if (!(rule.drop_share >= 0 && rule.drop_share <= 1) || rule.delay.count() < 0) {
      return Error(Code::kInvalidArgument, "a delay cannot be negative, and a loss lies between 0 and 100%");
    }
    next.emplace(name, rule);
  }
  return Enforce(std::move(next));
}

Status NetworkFaults::Lift(const std::string& name) {
  const std::lock_guard lock(filter_mutex_);
  Rules next = rules_;
  next.erase(name);
  return Enforce(std::move(next));
}

Status NetworkFaults::LiftAll() {
  const std::lock_guard lock(filter_mutex_);
  return Enforce({});
}

Status NetworkFaults::Enforce(Rules rules) {
  std::vector<pid_t> named;
  for (const PacketRule& rule : rules | std::views::values) {
    for (const pid_t pid : {rule.from, rule.to}) {
      if (pid != kAny && std::ranges::find(named, pid) == named.end()) named.push_back(pid);
    }
  }
  bool has_newcomer = false;
  {
    const std::lock_guard lock(mutex_);
    has_newcomer =
        std::ranges::any_of(named, [&](pid_t pid) { return std::ranges::count(watched_, pid) == 0; });
    watched_ = named;
    std::erase_if(owners_, [&](const auto& owner) { return std::ranges::count(named, owner.second) == 0; });
    rules_ = rules;
  }
  // New connections are watched for before the old ones are listed, so that none falls between the two.
  if (has_newcomer) SHEAF_TRY(WriteFilter(rules));
  for (const pid_t pid : named) {
    SHEAF_ASSIGN(const std::vector<PortPair> sockets, TcpSocketsOf(pid));
    const std::lock_guard lock(mutex_);
    for (const PortPair end : sockets) owners_[end] = pid;
  }
  return WriteFilter(rules);
}

Status NetworkFaults::WriteFilter(const Rules& rules) {
  std::string script = "add table ip sheaf; delete table ip sheaf;";
  if (rules.empty()) return Nft(script);

  script +=
      "add table ip sheaf;"
      "add set ip sheaf listeners { type inet_service; };"
      "add set ip sheaf flows { type inet_service . inet_service; };"
      "add chain ip sheaf divert { type route hook output priority 0; };";
  const auto divert = [&](std::string_view match) {
    script += Cat("add rule ip sheaf divert ", match, " meta mark set ", kMark, " accept;");
  };
  if (std::ranges::any_of(rules | std::views::values,
                          [](const PacketRule& rule) { return rule.from == kAny && rule.to == kAny; })) {
    divert("meta l4proto tcp");
  }
  divert("tcp flags & (syn | ack) == syn");
  divert("tcp sport @listeners");
  divert("tcp dport @listeners");
  divert("tcp sport . tcp dport @flows");
  {
    const std::shared_lock lock(mutex_);
    for (const PortPair end : owners_ | std::views::keys) {
      const bool was_accepted = end.remote != 0 && owners_.contains({end.local, 0});
      if (!was_accepted) script += DivertSocket(end);
    }
  }
  return Nft(script);
}

void NetworkFaults::NoteNewConnection(const PacketHeader& syn) {
  std::vector<pid_t> candidates;
  {
    const std::shared_lock lock(mutex_);
    candidates = watched_;
  }
  if (candidates.empty()) return;
  const std::optional<uint64_t> inode = TcpSocketInode(syn.source_address, syn.target_address, syn.ports);
  const auto owner = std::ranges::find_if(
      candidates, [&](pid_t pid) { return inode && SocketInodesOf(pid).contains(*inode); });
  if (owner == candidates.end()) {
    const std::lock_guard lock(mutex_);
    owners_.erase(syn.ports);  // The ports may have passed to another process.
    return;
  }
  const std::lock_guard filter_lock(filter_mutex_);
  {
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(watched_, *owner) == 0) return;
    if (!owners_.insert_or_assign(syn.ports, *owner).second) return;
  }
  if (const Status added = Nft(DivertSocket(syn.ports)); !added.ok()) {
    LogError("a connection of process ", *owner, " escaped its network fault: ", added);
  }
}

pid_t NetworkFaults::OwnerOf(PortPair end) const {
  auto found = owners_.find(end);
  if (found == owners_.end()) found = owners_.find({end.local, 0});
  return found == owners_.end() ? kAny : found->second;
}

std::optional<std::chrono::microseconds> NetworkFaults::Judge(const PacketHeader& packet) {
  if (packet.opens_connection) NoteNewConnection(packet);
  const std::shared_lock lock(mutex_);
  const pid_t sender = OwnerOf(packet.ports);
  const pid_t receiver = OwnerOf(packet.ports.Reversed());
  std::chrono::microseconds delay{};
  for (const PacketRule& rule : rules_ | std::views::values) {
    if ((rule.from != kAny && rule.from != sender) || (rule.to != kAny && rule.to != receiver)) continue;
    if (Chance(rule.drop_share)) return {};
    delay += rule.delay;
  }
  return delay;
}

}  // namespace sheaf
