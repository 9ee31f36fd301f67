#include "sim/simulator.h"

#include <cstdio>

namespace sheaf::sim {
namespace {

constexpr Duration kPollInterval = 250ms;

}  // namespace

void Simulator::After(LifeHandle life, Duration delay, Task task) {
  events_.emplace(now_ + delay, Event{std::move(life), std::move(task)});
}

void Simulator::RunFor(Duration duration) {
  const Time end = now_ + duration;
  while (failure_.empty() && !events_.empty() && events_.begin()->first <= end) {
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    const Life& life = *event.mapped().life;
    if (!life.alive) continue;
    if (now_ < life.paused_until) {
      event.key() = life.paused_until;
      events_.insert(std::move(event));
      continue;
    }
    fingerprint_ = Mix(fingerprint_ ^ static_cast<uint64_t>(now_.time_since_epoch().count()));
    event.mapped().task();
  }
  if (failure_.empty()) now_ = end;
}

bool Simulator::RunUntil(Duration limit, const std::function<bool()>& done) {
  const Time end = now_ + limit;
  while (failure_.empty() && !done()) {
    if (now_ >= end) return false;
    RunFor(kPollInterval);
  }
  return failure_.empty();
}

Duration Simulator::Between(Duration least, Duration most) {
  return least + std::chrono::duration_cast<Duration>((most - least) * random_.Fraction());
}

void Simulator::Print(const std::string& line) const {
  std::printf("%9.4f %s\n", Seconds(now_ - start_), line.c_str());
}

}  // namespace sheaf::sim
