#include "net/connection_quota.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "base/memory_ledger.h"

namespace sheaf {
namespace {

constexpr uint64_t kBytesPerConnection = 64 << 10;  // a little more than an idle one takes with gRPC
constexpr size_t kKeptPlaces = 4;

// So many fit in the margin that the ledger leaves, whatever else has filled the memory.
size_t Assured(const ConnectionQuota::Means& means) {
  constexpr size_t kLeast = 64;
  constexpr size_t kOneIn = 32;
  return std::max<size_t>(means.memory_bytes / kOneIn / kBytesPerConnection, kLeast);
}

}  // namespace

ConnectionQuota::Means ConnectionQuota::Means::OfProcess() {
  Means means{.open_files = OpenFileLimit(), .memory_bytes = ServerLimits().memory_bytes};
  // Those who are turned away shake hands first, and come again.
  means.has_room = CheckMemoryRoom(kBytesPerConnection, Assured(means) * kBytesPerConnection).ok();
  return means;
}

void ConnectionQuota::Place::Release() {
  ConnectionQuota* quota = std::exchange(quota_, nullptr);
  if (quota == nullptr) return;
  if (std::exchange(exempt_, false)) {
    --quota->exempt_count_;
    if (std::exchange(kept_, false)) --quota->kept_count_;
    return;
  }
  const std::lock_guard lock(quota->mutex_);
  if (entry_) quota->Remove(*this);
}

ConnectionQuota& ConnectionQuota::OfProcess() {
  static auto* const kQuota = new ConnectionQuota();  // connections may end after main() has
  return *kQuota;
}

size_t ConnectionQuota::Files(const Means& means) const {
  return means.open_files - std::min<size_t>(exempt_count_, means.open_files);
}

// The last quarter is for handshakes, the disk and new peers.
size_t ConnectionQuota::Total(const Means& means) const {
  return std::max<size_t>(std::min<uint64_t>(Files(means) / 4 * 3, means.memory_bytes / kBytesPerConnection),
                          1);
}

void ConnectionQuota::Await(Place& place, const Fd& socket, const Means& means) {
  SHEAF_CHECK(place.quota_ == nullptr);
  place.socket_ = socket.get();
  const std::lock_guard lock(mutex_);
  place.entry_ = awaited_.insert(awaited_.end(), &place);
  place.awaited_ = true;
  place.quota_ = this;
  DisplaceAwaited(means);
}

void ConnectionQuota::DisplaceAwaited(const Means& means) {
  const size_t shared = Files(means) / 8 * 7;
  size_t most = std::min(means.open_files / 4, shared - std::min(shared, count_));
  if (!means.has_room) most = std::min(most, Assured(means));
  while (awaited_.size() > std::max<size_t>(most, 1)) Displace(*awaited_.front());
}

bool ConnectionQuota::AdmitAdministrator(Place& place) {
  place.Release();
  const std::lock_guard lock(mutex_);
  // One that has connections already is no worse off than any other caller.
  if (kept_count_ >= kKeptPlaces || by_caller_.contains(place.caller_)) return false;
  Exempt(place);
  place.kept_ = true;
  ++kept_count_;
  return true;
}

void ConnectionQuota::Exempt(Place& place) {
  place.Release();
  place.quota_ = this;
  place.exempt_ = true;
  ++exempt_count_;
}

Status ConnectionQuota::CheckRoomForRouter(const Means& means) const {
  if (exempt_count_ < Assured(means)) return {};
  // Publishes may have taken all the room that was left beside this router before it restarted.
  if (CheckRoomToReturn(kBytesPerConnection, Assured(means) * kBytesPerConnection / 2).ok()) return {};
  return Error(Code::kOverloaded, "the node's memory allows no more than its ", exempt_count_.load(),
               " connections of servers");
}

Status ConnectionQuota::Admit(Place& place, const Fd& socket, std::string_view name, std::string_view host,
                              const Means& means) {
  place.Release();
  place.caller_ = Cat(name, "@", host);
  place.socket_ = socket.get();
  const std::lock_guard lock(mutex_);
  if (count_ >= Total(means) || (!means.has_room && count_ >= Assured(means))) {
    const auto found = by_caller_.find(place.caller_);
    const size_t own = found == by_caller_.end() ? 0 : found->second.size();
    const std::list<Place*>& most =
        std::ranges::max_element(by_caller_, {}, [](const auto& each) { return each.second.size(); })->second;
    // Otherwise the two would take the place from each other for ever.
    if (own + 1 >= most.size()) {
      return Error(Code::kOverloaded, "the server's open files and memory allow no more than its ", count_,
                   " connections of clients, of which ", own, " have this caller's name and host");
    }
    Displace(*most.front());
  }
  std::list<Place*>& places = by_caller_[place.caller_];
  place.entry_ = places.insert(places.end(), &place);
  place.quota_ = this;
  ++count_;
  DisplaceAwaited(means);
  return {};
}

uint64_t ConnectionQuota::idle_bytes() {
  const std::lock_guard lock(mutex_);
  return count_ * kBytesPerConnection;
}

void ConnectionQuota::Displace(Place& place) {
  shutdown(place.socket_, SHUT_RDWR);
  Remove(place);
}

void ConnectionQuota::Remove(Place& place) {
  if (std::exchange(place.awaited_, false)) {
    awaited_.erase(*std::exchange(place.entry_, std::nullopt));
    return;
  }
  const auto found = by_caller_.find(place.caller_);
  found->second.erase(*std::exchange(place.entry_, std::nullopt));
  if (found->second.empty()) by_caller_.erase(found);
  --count_;
}

}  // namespace sheaf
