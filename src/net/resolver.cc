#include "net/resolver.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <exception>
#include <set>
#include <thread>

#include "base/fork_gate.h"
#include "base/reserve.h"
#include "base/start_thread.h"
#include "base/status.h"
#include "base/thread.h"

namespace sheaf {
namespace {

constexpr Duration kRenewAfter = 2s;

// One address of each family is how a single host is usually named.
std::set<std::string> ServersAt(const std::string& name, const SocketAddresses& addresses) {
  std::set<std::string> servers;
  std::set<sa_family_t> families;
  for (const SocketAddress& address : addresses) {
    servers.insert(address.ToString());
    families.insert(address.storage.sin6_family);
  }
  return servers.size() > families.size() ? servers : std::set{name};
}

Status NoThread(const std::string& address, const std::exception& error) {
  return Error(Code::kUnavailable, "no thread to resolve ", address, ": ", error.what());
}

}  // namespace

Result<std::shared_ptr<const Fd>> Resolver::Refresh(const std::string& address) {
  auto ended = std::make_shared<const Fd>(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!ended->valid()) return ErrnoError(Cat("cannot resolve ", address));
  const std::lock_guard lock(mutex_);
  Name& name = names_[address];
  if (!name.pending) {
    try {
      if (threads_ < kMaxThreads) {
        StartThread([self = shared_from_this()] { self->Work(); }).detach();
        ++threads_;
      }
    } catch (const std::exception& error) {
      if (threads_ == 0) return NoThread(address, error);
    }
    queue_.push_back(address);
    name.pending = true;
    name.began_at = Now();
  }
  std::erase_if(name.waiting, [](const auto& weak) { return weak.expired(); });
  name.waiting.push_back(ended);
  return ended;
}

Result<SocketAddresses> Resolver::Latest(const std::string& address) const {
  const std::lock_guard lock(mutex_);
  const auto found = names_.find(address);
  return found != names_.end() ? found->second.latest : Name().latest;
}

void Resolver::RenewIfOld(const std::string& address) {
  std::unique_lock lock(mutex_);
  if (const auto name = names_.find(address);
      name != names_.end() && Now() < name->second.began_at + kRenewAfter)
    return;
  lock.unlock();
  if (SocketAddress::Parse(address).status().code() == Code::kUnavailable) std::ignore = Refresh(address);
}

std::vector<std::string> Resolver::FindServers(const std::vector<std::string>& configured,
                                               Duration patience) {
  for (const std::string& address : configured) RenewIfOld(address);
  std::vector<std::string> servers;
  std::unique_lock lock(mutex_);
  for (const std::string& address : configured) {
    SocketAddresses addresses;
    if (const auto found = names_.find(address); found != names_.end()) {
      const Name& name = found->second;
      ended_.wait_until(lock, name.began_at + patience, [&] { return name.has_ended; });
      if (name.latest.ok()) addresses = *name.latest;
    }
    std::ranges::copy(ServersAt(address, addresses), std::back_inserter(servers));
  }
  return servers;
}

// glibc takes a lock for the whole process in a lookup, and again when that thread ends.
Result<SocketAddresses> Resolver::LookUpApart(const std::string& address) const try {
  const HoldForks hold(HoldForks::By::kResolver);
  Result<SocketAddresses> found = SocketAddresses();
  StartThread([&] {
    const UseReserve reserve;
    found = look_up_(address);
  }).join();
  return found;
} catch (const std::exception& error) {
  return NoThread(address, error);
}

void Resolver::Work() {
  NameThread("sheaf-resolve");
  const UseReserve reserve;
  std::unique_lock lock(mutex_);
  while (!queue_.empty()) {
    const std::string address = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    Result<SocketAddresses> found = LookUpApart(address);
    lock.lock();
    Name& name = names_.at(address);
    if (found.ok() || !name.latest.ok()) name.latest = std::move(found);
    name.pending = false;
    name.has_ended = true;
    ended_.notify_all();
    for (const auto& weak : std::exchange(name.waiting, {})) {
      if (const auto ended = weak.lock()) eventfd_write(ended->get(), 1);
    }
  }
  --threads_;
}

}  // namespace sheaf
