// The servers' half of each rule for overload: from the calls that it reads, the share to ask for.
#pragma once

#include <algorithm>
#include <cmath>

#include "settings.h"

namespace overload {

struct Advice {
  double share = 1;
  double up_to = 0;  // lookups with more time than this are spared
  double wait = 0;
  double queue = 0;  // the same, smoothed, and beyond what the beat explains
};

class Governor {
 public:
  struct Call {
    double wait;
    double beyond;  // the delay after the server, or below zero if it is not known
    double declared;
    double remaining;
    bool refused;
  };

  const Advice& advice() const { return advice_; }

  void OnCall(const Settings& s, double now, const Call& call) {
    Window& w = window_;
    w.calls += 1;
    w.served += call.refused ? s.late_weight : 1;
    w.demand += 1 / call.declared;
    w.log_time += std::log(std::max(call.remaining, 1.0));
    w.waits += call.wait;
    w.least_wait = std::min(w.least_wait, call.wait);
    if (call.beyond >= 0) w.least_beyond = std::min(w.least_beyond, call.beyond);
    if (now - began_ < s.window || w.calls < s.window_calls) return;
    Close(s, now, now - call.wait);
    window_ = {};
  }

 private:
  static constexpr double kNone = 1e18;
  struct Window {
    double calls = 0, served = 0, demand = 0, log_time = 0, waits = 0;
    double least_wait = kNone, least_beyond = kNone;
  };

  void Close(const Settings& s, double now, double arrived) {
    const Window& w = window_;
    const double length = now - began_;
    const double beyond = w.least_beyond == kNone ? beyond_ : w.least_beyond;
    const double wait = (s.mean_wait != 0 ? w.waits / w.calls : w.least_wait) + beyond;
    const double time = std::exp(w.log_time / w.calls);
    const double target = s.target * time;
    const double keep =
        std::exp(-std::min(length / s.memory, s.memory_calls != 0 ? w.calls / s.memory_calls : 9));
    demand_ = (demand_ * keep) + w.demand;
    span_ = (span_ * keep) + (arrived - arrived_);
    const double drain = std::max(s.drain, time * s.drain_times);
    const double push = std::max(1 - ((wait - target) / drain), s.least_drain);
    double& share = advice_.share;
    standing_ = wait > target ? standing_ + 1 : 0;
    if (standing_ == 1) stood_ = now;
    lowest_ = standing_ == 1 ? wait : std::min(lowest_, wait);
    calm_ = standing_ == 0 ? calm_ + length : 0;
    if (s.steer == 1) {
      if (standing_ >= 2) {
        served_ = (served_ * keep) + w.served;
        serving_ = (serving_ * keep) + length + beyond - beyond_;
        const bool outrun = s.true_onset == 0 || served_ * span_ < demand_ * serving_;
        if (((standing_ >= s.onset && now - stood_ >= s.onset_time && outrun &&
              wait >= lowest_ + (s.growth * target)) ||
             limit_ != kNone) &&
            serving_ > 0)
          limit_ = served_ / serving_;
      } else if (limit_ != kNone && standing_ == 0) {
        const double growth =
            1 + ((s.rise + (s.quicken * calm_ / 1000)) * length / 1000 * (1 - (s.eased * wait / target)));
        limit_ *= growth;
        served_ *= growth;
      }
      if (wait > target && wait > advice_.wait) trim_ *= std::exp(-s.integral * length / 1000);
      if (wait < target) trim_ = std::min(1.0, trim_ * std::exp(s.integral * length / 1000));
      share = std::min(1.0, trim_ * limit_ * push * span_ / demand_);
      if (share == 1 && standing_ == 0) {
        limit_ = kNone;
        served_ = serving_ = 0;
      }
    } else if (s.steer == 2) {
      const double step = (wait - advice_.wait + ((wait - target) * length / drain)) * s.gain / drain;
      share = std::clamp(share * std::exp(-std::clamp(step, -0.5, 0.5)), s.least_share, 1.0);
    } else if (s.steer == 3) {
      share = std::min(1.0, std::exp(-(wait - target) * s.gain / target));
    } else if (s.steer == 4) {
      const double slope = std::clamp(1 - ((wait - advice_.wait) / length), 0.25, 2.0);
      const double room = standing_ == 0 ? 1 + s.rise : 1;
      share = std::min(1.0, w.calls / w.demand * slope * push * room);
    }
    advice_.up_to = s.ample * time;
    advice_.queue += (std::clamp(wait - s.beat, 0.0, s.queue_cap * target) - advice_.queue) * (1 - keep);
    advice_.wait = wait;
    began_ = now;
    arrived_ = arrived;
    beyond_ = beyond;
  }

  Window window_;
  Advice advice_;
  double began_ = 0, arrived_ = 0, beyond_ = 0;
  double demand_ = 0, span_ = 0, served_ = 0, serving_ = 0;
  double standing_ = 0, stood_ = 0, lowest_ = 0, calm_ = 0, trim_ = 1;
  double limit_ = kNone;  // calls a millisecond
};

}  // namespace overload
