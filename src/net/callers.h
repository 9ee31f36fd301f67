// A server's account of who is asking and who is refused, by name, and the limits on them.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "model/caller_messages.h"
#include "net/caller_meter.h"

namespace sheaf {

struct CallerAccount {
  std::string name;
  std::atomic<uint64_t> ids_per_s = 0;  // the limit, for meters that are told that there is one
  std::atomic<Time> paid_until{};       // when the IDs admitted so far would have been due at that rate

  // Guarded by the mutex of Callers.
  uint64_t serial = 0;
  std::string host;
  std::string release;
  std::set<CallerMeter*> meters;
  std::list<CallerAccount*>::iterator place;  // among the absent, if it has no meters
  CallerCounts settled;                       // all but what is in the meters
  Status last_error;
  Time last_error_at;
};

// It keeps an account for each name that is connected, and for the latest kMaxAbsent that are not. Make it
// with make_shared. Any thread may call anything.
class Callers : public std::enable_shared_from_this<Callers> {
 public:
  static constexpr size_t kMaxAbsent = 256;
  static constexpr size_t kMaxListed = 1000;

  struct Who {
    std::string name;  // if empty, the host stands for it
    std::string host;
    std::string release;
    bool is_server = false;  // a router asks for many, so it is never limited
  };
  struct Mark {
    Time at;
    std::map<uint64_t, CallerCounts> counts;  // by serial
  };

  Callers();

  // Before the meter is used. It leaves when it is destroyed.
  void Join(CallerMeter& meter, const Who& who);
  void NoteRefusedConnection(const Who& who, const Status& why);
  // From the caller of a meter that has joined.
  void NoteReport(const CallerMeter& meter, const LookupReport& report);

  // IDs a second, by name. A caller may run a second ahead.
  void SetLimits(const std::map<std::string, uint64_t>& limits);

  Mark MarkNow() const;
  // Those that have read or been refused, with what they did since the mark: the refused and the busiest
  // first.
  CallerList ListSince(const Mark& mark) const;

 private:
  friend class CallerMeter;

  void Leave(CallerMeter& meter);
  // These need mutex_.
  CallerAccount& Open(const Who& who);
  void Shelve(CallerAccount& account);
  void ApplyLimit(CallerAccount& account, CallerMeter& meter) const;
  static CallerCounts CountsOf(const CallerMeter& meter);
  static CallerCounts TotalOf(const CallerAccount& account);

  mutable std::mutex mutex_;
  std::map<std::string, CallerAccount> accounts_;  // guarded by mutex_
  std::list<CallerAccount*> absent_;               // guarded by mutex_; longest first
  std::map<std::string, uint64_t> limits_;         // guarded by mutex_
  uint64_t serials_ = 0;                           // guarded by mutex_
};

}  // namespace sheaf
