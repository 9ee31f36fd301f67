// Looks host names up without blocking the caller.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/clock.h"
#include "net/socket.h"

namespace sheaf {

// Its threads exist only while names are being looked up, and nobody waits for them to end. Any thread may
// call. It must be owned by a shared_ptr.
class Resolver : public std::enable_shared_from_this<Resolver> {
 public:
  using LookUp = std::function<Result<SocketAddresses>(const std::string& address)>;

  explicit Resolver(LookUp look_up = SocketAddress::Resolve) : look_up_(std::move(look_up)) {}

  // Starts a look-up of "host:port", unless one is under way. The descriptor is readable once it has ended.
  Result<std::shared_ptr<const Fd>> Refresh(const std::string& address);
  // What the last look-up that succeeded gave, so a resolver's outage loses no peer. If none has, why not.
  Result<SocketAddresses> Latest(const std::string& address) const;

  // The servers that configured addresses stand for, by the latest look-ups, in a steady order. A name with
  // several addresses of one family gives way to them. Any other is one server, to be looked up when dialled.
  //
  // It renews look-ups that are a few seconds old, so call it again whenever the servers seem wrong. It waits
  // only for a name's first look-up, until that has taken `patience`.
  std::vector<std::string> FindServers(const std::vector<std::string>& configured, Duration patience = 0s);

  static constexpr Duration kUsualPatience = 1s;  // for callers that may block

 private:
  static constexpr size_t kMaxThreads = 16;

  struct Name {
    Result<SocketAddresses> latest = Status(Code::kUnavailable, "its name has not been resolved yet");
    std::vector<std::weak_ptr<const Fd>> waiting;
    bool pending = false;
    bool has_ended = false;  // any look-up
    Time began_at;           // the last
  };

  void RenewIfOld(const std::string& address);
  Result<SocketAddresses> LookUpApart(const std::string& address) const;
  void Work();

  const LookUp look_up_;
  mutable std::mutex mutex_;
  std::condition_variable ended_;
  std::unordered_map<std::string, Name> names_;  // guarded by mutex_
  std::deque<std::string> queue_;                // guarded by mutex_
  size_t threads_ = 0;                           // guarded by mutex_
};

}  // namespace sheaf
