// Keeps a program that leaks connections from using up a server's descriptors and memory.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/file.h"
#include "base/status.h"

namespace sheaf {

// Counts clients' open connections by caller, which is a certificate's name on one host. No caller has a
// limit of its own, since thousands of rankers may share both. Only when the total is reached does the caller
// with the most give way: it gets no more, and loses its oldest to anyone with fewer.
//
// Connections that are still shaking hands have what the open ones leave, and the oldest gives way. So all
// together never take the last eighth of the descriptors, which is the server's own. Thread-safe.
class ConnectionQuota {
 public:
  // What the process may use.
  struct Means {
    static Means OfProcess();

    size_t open_files = 0;
    uint64_t memory_bytes = 0;
    bool has_room = true;  // for one more connection, beside all else that the server holds
  };

  // One connection's part, until it is destroyed or released. One thread at a time.
  class Place {
   public:
    Place() = default;
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { Release(); }

    // Before the socket is closed.
    void Release();

   private:
    friend class ConnectionQuota;

    ConnectionQuota* quota_ = nullptr;
    bool exempt_ = false;
    bool kept_ = false;
    bool awaited_ = false;
    std::string caller_;
    int socket_ = -1;
    std::optional<std::list<Place*>::iterator> entry_;  // guarded by the quota's mutex; none once displaced
  };

  // The one for all ports, as they share the descriptors.
  static ConnectionQuota& OfProcess();

  // For a connection that was just accepted, until Admit or Exempt. One that gives way has its socket shut
  // down, so its owner reads the end of the stream. The quota must outlive the place.
  void Await(Place& place, const Fd& socket, const Means& means = Means::OfProcess());
  // kOverloaded if there is no room for this caller.
  Status Admit(Place& place, const Fd& socket, std::string_view name, std::string_view host,
               const Means& means = Means::OfProcess());
  // For an administrator whom Admit has refused. A few places are kept, from which nobody is displaced.
  bool AdmitAdministrator(Place& place);
  // For a connection between servers. It is never refused or displaced, but leaves clients one file less.
  void Exempt(Place& place);
  // Before that, for a router's connection to this node. Routers make thousands, so kOverloaded if the memory
  // is full.
  Status CheckRoomForRouter(const Means& means = Means::OfProcess()) const;
  // What clients' connections take while they are idle, at most.
  uint64_t idle_bytes();

 private:
  size_t Files(const Means& means) const;
  size_t Total(const Means& means) const;
  // These need mutex_.
  void DisplaceAwaited(const Means& means);
  void Displace(Place& place);
  void Remove(Place& place);

  std::atomic<size_t> exempt_count_ = 0;
  std::atomic<size_t> kept_count_ = 0;  // of those
  std::mutex mutex_;
  std::map<std::string, std::list<Place*>> by_caller_;  // guarded by mutex_; oldest first
  std::list<Place*> awaited_;                           // guarded by mutex_; oldest first
  size_t count_ = 0;                                    // guarded by mutex_
};

}  // namespace sheaf
