#include "net/handshake_pacer.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr Duration kBusyAfterWork = 100ms;
constexpr int kRestPerStep = 4;         // so handshakes get a fifth of a busy loop's time
constexpr Duration kLongestRest = 5ms;  // a step seems long if the thread was descheduled in it

}  // namespace

void HandshakePacer::Add(EventLoop::Task step, std::optional<std::weak_ptr<void>> owner) {
  if (steps_.empty()) timer_ = loop_.At(rested_at_, [this] { RunStep(); });
  if (steps_.size() >= sweep_at_) {
    std::erase_if(steps_, [](const Step& each) { return each.owner && each.owner->expired(); });
    sweep_at_ = 2 * steps_.size();
  }
  steps_.push_back({std::move(step), std::move(owner)});
}

void HandshakePacer::RunStep() {
  const EventLoop::Task step = std::move(steps_.back().run);
  steps_.pop_back();
  const Time began = Now();
  step();
  const Time now = Now();
  const bool busy = now < worked_at_ + kBusyAfterWork;
  rested_at_ = now + (busy ? std::min(kRestPerStep * (now - began), kLongestRest) : 0ns);
  loop_.Cancel(timer_);  // the step may have added another
  if (!steps_.empty()) timer_ = loop_.At(rested_at_, [this] { RunStep(); });
}

}  // namespace sheaf
