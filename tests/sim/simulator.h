// Time, chance and the order of events in one run, all from its seed.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/random.h"
#include "base/text.h"

namespace sheaf::sim {

// One run of a process. Its events wait while it is paused, and vanish when it dies.
struct Life {
  std::string name;
  bool alive = true;
  Time paused_until;
};
using LifeHandle = std::shared_ptr<Life>;

inline LifeHandle NewLife(std::string name) { return std::make_shared<Life>(Life{std::move(name)}); }

class Simulator {
 public:
  using Task = std::function<void()>;

  Simulator(uint64_t seed, bool print) : random_(seed), print_(print) {}

  Time now() const { return now_; }
  void After(LifeHandle life, Duration delay, Task task);

  // Both stop early once the run has failed. RunUntil returns whether `done` came true in time.
  void RunFor(Duration duration);
  bool RunUntil(Duration limit, const std::function<bool()>& done);
  void DropEvents() { events_.clear(); }

  Random& random() { return random_; }
  bool Chance(double probability) { return random_.Fraction() < probability; }
  Duration Between(Duration least, Duration most);
  template <class Items>
  auto& Pick(Items& items) {
    return items[random_.Below(static_cast<uint32_t>(items.size()))];
  }

  template <class... Parts>
  void Trace(const Parts&... parts) {
    if (print_) Print(Cat(parts...));
  }
  // Only the first failure is kept.
  template <class... Parts>
  void Fail(const Parts&... parts) {
    if (!failure_.empty()) return;
    failure_ = Cat(parts...);
    Trace("FAILED: ", failure_);
  }
  const std::string& failure() const { return failure_; }

  // Counts what happened, to show that runs reach the cases that they are meant to.
  void Count(const std::string& what) { ++counts_[what]; }
  const std::map<std::string, uint64_t>& counts() const { return counts_; }

  // Of the times of all events so far. Two runs of one seed must agree.
  uint64_t fingerprint() const { return fingerprint_; }

 private:
  struct Event {
    LifeHandle life;
    Task task;
  };

  void Print(const std::string& line) const;

  Random random_;
  bool print_;
  Time now_ = Time() + 1h;
  const Time start_ = now_;
  std::multimap<Time, Event> events_;  // those of one time stay in the order of their scheduling
  uint64_t fingerprint_ = 0;
  std::string failure_;
  std::map<std::string, uint64_t> counts_;
};

}  // namespace sheaf::sim
