// What a caller believes about one connected peer.
#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "model/identity.h"

namespace sheaf {

// A peer is trusted while it says that it is serving and answers promptly. Otherwise it is probed until it
// does both again. Probes grow rarer until a real call succeeds, since a peer may answer them and still fail.
class PeerHealth {
 public:
  static constexpr Duration kSilence = 250ms;

  void OnWord(Health word, Time now) {
    said_ = word;
    heard_at_ = now;
  }
  // It was late with a call, or failed one.
  void OnLapse(Time now) {
    if (!std::exchange(suspect_, true)) PutOffProbe(now);
  }
  // It kept a call for `wait`, and then refused it for overload. Probes skip its queue, so if that was long,
  // they come no more often than that.
  void OnShed(Duration wait) {
    while (wait >= kSilence && doublings_ < kMostDoublings && ProbeInterval() < wait) ++doublings_;
  }
  void OnPromptCall() {
    suspect_ = false;
    if (said_ == Health::kServing) doublings_ = 0;
  }
  // It has answered a probe promptly, or was only busy.
  void Forgive() { suspect_ = false; }
  // A call has come through its queue, in time or not.
  void OnServed(Duration latency, Time now) { busy_until_ = now + (2 * latency); }

  // Whether to send one now.
  bool TakeProbe(Time now) {
    if (now < probe_at_) return false;
    PutOffProbe(now);
    return true;
  }

  bool trusted() const { return !suspect_ && said_ == Health::kServing; }
  bool says_broken() const { return said_ != Health::kServing && said_ != Health::kOverloaded; }
  bool MayHaveMended(Time now) const { return says_broken() && now - heard_at_ >= kSilence; }
  // Not if its word or its last call shows that the wait is a queue: leaving would only lengthen the others'.
  bool IsSilentAfter(Duration wait, Time now) const {
    const bool says_overloaded = said_ == Health::kOverloaded && now - heard_at_ < kWordLasts;
    return wait >= kSilence && now >= busy_until_ && !says_overloaded;
  }
  Health said() const { return said_; }
  Time heard_at() const { return heard_at_; }

 private:
  static constexpr Duration kFirstProbeInterval = 10ms;
  static constexpr int kMostDoublings = 9;
  static constexpr Duration kWordLasts = 1s;

  Duration ProbeInterval() const { return kFirstProbeInterval * (1 << doublings_); }
  void PutOffProbe(Time now) {
    probe_at_ = now + ProbeInterval();
    doublings_ = std::min(doublings_ + 1, kMostDoublings);
  }

  Health said_ = Health::kServing;
  bool suspect_ = false;
  int doublings_ = 0;
  Time busy_until_;
  Time heard_at_;
  Time probe_at_;
};

}  // namespace sheaf
