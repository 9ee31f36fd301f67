#include "bench/faults/udp_owners.h"

#include <optional>
#include <utility>

#include "base/log.h"
#include "bench/faults/sockets.h"

namespace sheaf {
namespace {

constexpr Duration kListLasts = 100ms;

}  // namespace

std::vector<uint16_t> UdpOwners::Watch(std::set<pid_t> processes) {
  const std::lock_guard lock(mutex_);
  if (processes != watched_) {
    watched_ = std::move(processes);
    open_.clear();
    closed_.clear();
  }
  if (!watched_.empty()) List();
  std::vector<uint16_t> others;
  for (const auto& [port, socket] : open_) {
    if (socket.owner == 0) others.push_back(port);
  }
  return others;
}

pid_t UdpOwners::OwnerOf(uint16_t port, Time time) {
  const std::lock_guard lock(mutex_);
  if (watched_.empty()) return 0;
  if (listed_ + (open_.contains(port) ? kListLasts : 0s) < time) List();
  if (const auto open = open_.find(port); open != open_.end()) return open->second.owner;
  const auto closed = closed_.find(port);
  return closed == closed_.end() ? 0 : closed->second;
}

void UdpOwners::List() {
  listed_ = Now();
  const Result<std::map<uint16_t, uint64_t>> inodes = UdpSocketInodes();
  if (!inodes.ok()) return LogError("datagrams may escape their network fault: ", inodes.status());
  std::optional<std::unordered_map<uint64_t, pid_t>> census;  // It takes milliseconds.
  std::map<uint16_t, Socket> before = std::exchange(open_, {});
  for (const auto& [port, inode] : *inodes) {
    const auto known = before.extract(port);
    if (known && known.mapped().inode == inode) {
      open_[port] = known.mapped();
      continue;
    }
    if (!census) census = SocketOwners(watched_);
    open_[port] = {inode, (*census)[inode]};
  }
  for (const auto& [port, socket] : before) closed_[port] = socket.owner;
}

}  // namespace sheaf
