// Promise 4: a client hands answers over in non-decreasing version order.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>

namespace sheaf {

// Every lookup holds a place, marked with the oldest version that it might yet hand over:
//
//   Enter -> Arrive -> [held: wait for `wake`, or Insist] -> hand over -> Leave
//                   \-> [stale: Leave, and start again]
//
// An answer is held while any place has an older mark. An answer that insists makes older lookups stale
// rather than wait for them, but still waits for hand-overs that have begun. So when a hand-over begins,
// every older one has ended and no older one will begin. Thread-safe; it owns no thread or clock.
class VersionGate {
 public:
  enum class Verdict : uint8_t { kHandOver, kHold, kStale };

  // What a description waits for, of older versions.
  enum class Awaits : uint8_t { kLookups, kHandOvers, kNothing };

  // Owned by the lookup, and not moved between Enter() and Leave().
  class Place {
   public:
    // The min_version to send.
    uint64_t mark() const { return mark_; }

   private:
    friend class VersionGate;
    uint64_t mark_ = 0;
    bool handing_over_ = false;
    std::function<void()> wake_;  // while held
  };

  explicit VersionGate(uint64_t floor) : floor_(floor), oldest_allowed_(floor), newest_seen_(floor) {}

  void Enter(Place& place, uint64_t min_version);
  // The lookup has an answer from `version`, at least its mark. On kHold, `wake` will be called, from any
  // thread and under the gate's lock, when Arrive() is worth repeating; but not after another Arrive() or
  // Leave().
  Verdict Arrive(Place& place, uint64_t version, bool insist, std::function<void()> wake);
  void Leave(Place& place);

  // A description of `version` passes as an answer does, but takes no time. On kHold, repeat it soon.
  Verdict Describe(uint64_t version, Awaits awaits);
  // What lookups that enter now ask for. It is no lower than the floor.
  uint64_t newest_seen();
  // It takes no lock, so the child of a fork() may call it.
  uint64_t floor() const { return floor_; }

 private:
  struct Places {
    size_t all = 0;
    size_t handing_over = 0;
  };

  void Release(Place& place);
  void Unhold(Place& place);
  bool MustWait(uint64_t version) const;
  void WakeThoseFree();

  std::mutex mutex_;
  std::atomic<uint64_t> floor_;
  uint64_t oldest_allowed_;  // above the floor while an insisting answer waits for hand-overs to end
  uint64_t newest_seen_;     // new lookups ask for this, so that the old version drains
  std::map<uint64_t, Places> places_;           // by mark
  std::set<std::pair<uint64_t, Place*>> held_;  // by mark
};

}  // namespace sheaf
