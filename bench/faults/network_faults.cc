#include "bench/faults/network_faults.h"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <random>
#include <ranges>
#include <tuple>

#include "base/log.h"
#include "base/status.h"
#include "base/subprocess.h"
#include "bench/faults/private_network.h"

namespace sheaf {
namespace {

constexpr pid_t kAny = PacketRule::kAnyProcess;

std::string DivertSocket(PortPair end) {
  if (end.remote == 0) return Cat("add element ip sheaf listeners { ", end.local, " };");
  return Cat("add element ip sheaf flows { ", end.local, " . ", end.remote, ", ", end.remote, " . ",
             end.local, " };");
}

bool IsGeneral(const PacketRule& rule) { return rule.from == kAny && rule.to == kAny; }

bool IsGeneralDelay(const PacketRule& rule) { return IsGeneral(rule) && rule.delay.count() > 0; }

std::string LoseInKernel(const PacketRule& rule) {
  constexpr int64_t kParts = 1'000'000'000;
  const int64_t lost = std::llround(rule.drop_share * kParts);
  if (lost == 0) return "";
  return Cat("add rule ip sheaf divert meta l4proto ", rule.only_datagrams ? "udp" : "{ tcp, udp }",
             " numgen random mod ", kParts, " <= ", lost - 1, " drop;");
}

bool Chance(double share) {
  thread_local std::mt19937_64 random{std::random_device{}()};
  return share > 0 && std::bernoulli_distribution(share)(random);
}

}  // namespace

std::vector<PacketRule> Isolation(pid_t pid) {
  return {{.from = pid, .drop_share = 1}, {.to = pid, .drop_share = 1}};
}

Result<std::unique_ptr<NetworkFaults>> NetworkFaults::Start(Divert divert, uint32_t threads) {
  if (!InPrivateNetwork()) {
    return Error(Code::kPermissionDenied,
                 "network faults need a network namespace of their own, and so root");
  }
  std::unique_ptr<NetworkFaults> faults(new NetworkFaults(divert));
  auto judge = [self = faults.get()](const PacketHeader& packet) { return self->Judge(packet); };
  SHEAF_ASSIGN(faults->line_, DelayLine::Create("sheaf", threads, judge));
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
  std::set<pid_t> named;
  Duration least_delay{};
  for (const PacketRule& rule : rules | std::views::values) {
    named.insert({rule.from, rule.to});
    if (IsGeneral(rule) && !rule.only_datagrams) least_delay += rule.delay;
  }
  named.erase(kAny);
  std::vector<uint16_t> bystanders = udp_owners_.Watch(named);
  if (divert_ == Divert::kNamedProcesses) bystanders_ = std::move(bystanders);
  std::vector<pid_t> newcomers;
  {
    const std::lock_guard lock(mutex_);
    std::ranges::set_difference(named, watched_, std::back_inserter(newcomers));
    std::erase_if(owners_, [&](const auto& owner) { return !named.contains(owner.second); });
    watched_ = std::move(named);
    rules_ = std::move(rules);
    line_->SetLeastDelay(least_delay);
  }
  // New connections are watched for before the old ones are listed, so that none falls between the two.
  SHEAF_TRY(WriteFilter());
  for (const pid_t pid : newcomers) {
    SHEAF_ASSIGN(const std::vector<PortPair> sockets, TcpSocketsOf(pid));
    const std::lock_guard lock(mutex_);
    for (const PortPair end : sockets) owners_[end] = pid;
  }
  return WriteFilter();
}

// nftables applies the whole script as one transaction. The hook is emptied but never removed, because that
// would make the kernel drop every packet that is being held.
Status NetworkFaults::WriteFilter() {
  std::string script =
      "add chain ip sheaf divert { type filter hook prerouting priority 0; }; flush chain ip sheaf divert;"
      "add set ip sheaf listeners { type inet_service; }; flush set ip sheaf listeners;"
      "add set ip sheaf flows { type inet_service . inet_service; }; flush set ip sheaf flows;"
      "add set ip sheaf bystanders { type inet_service; }; flush set ip sheaf bystanders;";
  const auto divert = [&](std::string_view match) {
    script += Cat("add rule ip sheaf divert ", match, ' ', line_->Divert(), ';');
  };
  if (const std::shared_lock lock(mutex_); !rules_.empty()) {
    for (const PacketRule& rule : rules_ | std::views::values | std::views::filter(IsGeneral))
      script += LoseInKernel(rule);
    script +=
        Cat("add rule ip sheaf divert tcp flags & (syn | ack) == syn ", DelayLine::DivertOpening(), ';');
    if (divert_ == Divert::kEverything || std::ranges::any_of(rules_ | std::views::values, IsGeneralDelay)) {
      divert("meta l4proto { tcp, udp }");
    } else if (!watched_.empty()) {
      for (const uint16_t port : bystanders_)
        script += Cat("add element ip sheaf bystanders { ", port, " };");
      divert("udp sport != @bystanders");
      divert("udp dport != @bystanders");
      divert("tcp sport @listeners");
      divert("tcp dport @listeners");
      divert("tcp sport . tcp dport @flows");
      for (const PortPair end : owners_ | std::views::keys) {
        const bool was_accepted = end.remote != 0 && owners_.contains({end.local, 0});
        if (!was_accepted) script += DivertSocket(end);
      }
    }
  }
  if (script == filter_) return {};
  SHEAF_TRY(RunProgram({"nft", script}));
  filter_ = std::move(script);
  return {};
}

void NetworkFaults::NoteNewConnection(const PacketHeader& syn) {
  std::shared_lock lock(mutex_);
  const std::set<pid_t> candidates = watched_;
  lock.unlock();
  if (candidates.empty()) return;
  const PortPair listening{syn.ports.remote, 0};
  const std::optional<uint64_t> caller = TcpSocketInode(syn.source_address, syn.target_address, syn.ports);
  const std::optional<uint64_t> listener = TcpSocketInode(syn.target_address, 0, listening);
  // A census takes milliseconds and holds up every other opening. So a burst of connections shares one, and
  // a dead process, which is dialled hundreds of times a second, causes none.
  if (listener && (census_.begun < syn.taken || census_.processes != candidates)) TakeCensus(candidates);
  const auto owner_of = [&](std::optional<uint64_t> inode) {
    const auto found = listener && inode ? census_.owners.find(*inode) : census_.owners.end();
    return found == census_.owners.end() ? kAny : found->second;
  };
  NoteOwner(syn.ports, owner_of(caller));
  NoteOwner(listening, owner_of(listener));
}

void NetworkFaults::TakeCensus(std::set<pid_t> processes) {
  census_ = {.begun = Now(), .processes = std::move(processes)};
  census_.owners = SocketOwners(census_.processes);
}

void NetworkFaults::NoteOwner(PortPair end, pid_t owner) {
  {
    const std::lock_guard lock(mutex_);
    if (!watched_.contains(owner)) {
      owners_.erase(end);  // The ports may have passed to another process.
      return;
    }
    if (!owners_.insert_or_assign(end, owner).second || divert_ == Divert::kEverything) return;
  }
  const std::lock_guard lock(filter_mutex_);
  if (const Status written = WriteFilter(); !written.ok()) {
    LogError("a connection of process ", owner, " escaped its network fault: ", written);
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
  const auto owner_of = [&](PortPair end) {
    return packet.is_datagram ? udp_owners_.OwnerOf(end.local, packet.taken) : OwnerOf(end);
  };
  const pid_t sender = owner_of(packet.ports);
  const pid_t receiver = owner_of(packet.ports.Reversed());
  std::chrono::microseconds delay{};
  for (const PacketRule& rule : rules_ | std::views::values) {
    if ((rule.from != kAny && rule.from != sender) || (rule.to != kAny && rule.to != receiver)) continue;
    if (rule.only_datagrams && !packet.is_datagram) continue;
    if (!IsGeneral(rule) && Chance(rule.drop_share)) return {};
    delay += rule.delay;
  }
  return delay;
}

}  // namespace sheaf
