// Keeps a herd of TLS handshakes from stalling a loop that has deadlines to meet.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "net/event_loop.h"

namespace sheaf {

// A handshake takes about a millisecond, and hundreds fall due together when a zone comes back. While the
// loop is busy, their steps run one at a time with rests between. Used on its loop only.
class HandshakePacer {
 public:
  explicit HandshakePacer(EventLoop& loop) : loop_(loop) {}
  HandshakePacer(const HandshakePacer&) = delete;
  HandshakePacer& operator=(const HandshakePacer&) = delete;
  // Drops the steps that wait.
  ~HandshakePacer() { loop_.Cancel(timer_); }

  // The loop did some of its real work, and so counts as busy for a while.
  void NoteWork(Time now) { worked_at_ = now; }
  // Runs the step later, never inside this call. The newest goes first, so that a handshake that has begun
  // ends before the others begin, however many wait.
  // A step that has an owner is dropped if that has gone, or a long storm would pile them up.
  void Add(EventLoop::Task step, std::optional<std::weak_ptr<void>> owner = std::nullopt);

 private:
  struct Step {
    EventLoop::Task run;
    std::optional<std::weak_ptr<void>> owner;
  };

  void RunStep();

  EventLoop& loop_;
  std::vector<Step> steps_;  // timer_ is set if there are any
  size_t sweep_at_ = 0;
  EventLoop::Timer timer_;
  Time worked_at_;
  Time rested_at_;
};

}  // namespace sheaf
