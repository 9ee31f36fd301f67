#include "read_sim/machine.h"

#include <algorithm>

namespace sheaf::read_sim {
namespace {

constexpr Duration kMessageWork = 3us;  // for each side
constexpr double kBytesCopiedPerNs = 10;
constexpr size_t kPacketBytes = 1448;
constexpr Duration kRetransmissionTimeout = 200ms;

}  // namespace

Duration Network::WorkFor(size_t bytes) {
  return kMessageWork + Duration(static_cast<int64_t>(static_cast<double>(bytes) / kBytesCopiedPerNs));
}

void Machine::Run(const sim::LifeHandle& life, Task task) {
  ready_.emplace_back(life, std::move(task));
  if (ready_.size() > 1) return;
  if (busy_until_ <= simulator_.now()) return RunNext();
  simulator_.After(life_, busy_until_ - simulator_.now(), [this] { RunNext(); });
}

void Machine::RunAfter(const sim::LifeHandle& life, Duration delay, Task task) {
  simulator_.After(life, delay,
                   [this, life, task = std::move(task)]() mutable { Run(life, std::move(task)); });
}

void Machine::RunNext() {
  busy_until_ = simulator_.now();
  auto [life, task] = std::move(ready_.front());
  if (life->alive && busy_until_ < life->paused_until) {
    simulator_.After(life, 0ns, [this, life = life, task = std::move(task)] { Run(life, task); });
  } else if (life->alive) {
    task();
  }
  ready_.pop_front();
  if (!ready_.empty()) simulator_.After(life_, busy_until_ - simulator_.now(), [this] { RunNext(); });
}

Time Machine::Transmit(size_t bytes) {
  if (link_bytes_per_s_ == 0) return now();
  const Duration sending(static_cast<int64_t>(1e9 * static_cast<double>(bytes) / link_bytes_per_s_));
  return link_busy_until_ = std::max(link_busy_until_, now()) + sending;
}

void Network::Send(Thread from, Thread to, Time& stream, size_t bytes, std::function<void(Time)> task) {
  from.machine->Spend(WorkFor(bytes));
  Time left = from.machine->Transmit(bytes) + from.process.lag;
  for (Duration wait = kRetransmissionTimeout; left < CutUntil(from.process, to.process); wait *= 2)
    left += wait;
  const Duration flight = simulator_.Between(scenario_.round_trip / 2, scenario_.round_trip * 5 / 8);
  stream = std::max(stream, left + flight + RecoveryFromLosses(bytes));
  Task receive = [machine = to.machine, bytes, arrived = stream, task = std::move(task)] {
    machine->Spend(WorkFor(bytes));
    task(arrived);
  };
  simulator_.After(to.process.life, stream - simulator_.now(), [to, receive = std::move(receive)]() mutable {
    to.machine->Run(to.process.life, std::move(receive));
  });
}

void Network::Post(const Process& from, const Process& to, Task task) {
  if (simulator_.now() >= CutUntil(from, to)) to.Later(scenario_.round_trip / 2, std::move(task));
}

void Network::Cut(const Machine& one, const Machine& other, Duration length) {
  Time& until = cut_until_[std::minmax({&one, &other})];
  until = std::max(until, simulator_.now() + length);
}

Time Network::CutUntil(const Process& one, const Process& other) const {
  const auto cut = cut_until_.find(std::minmax<const Machine*>({one.machine, other.machine}));
  return std::max({one.cut_until, other.cut_until, cut != cut_until_.end() ? cut->second : Time()});
}

// A later packet shows up a loss within a round trip, but a lost tail waits for the timer. Real TCP would
// also learn of that from the stream's next message, so this errs on the slow side.
Duration Network::RecoveryFromLosses(size_t bytes) {
  if (scenario_.packet_loss == 0) return 0ns;
  if (simulator_.Chance(scenario_.packet_loss)) return kRetransmissionTimeout;
  const size_t full_packets = bytes / kPacketBytes;
  return simulator_.Chance(scenario_.packet_loss * static_cast<double>(full_packets)) ? scenario_.round_trip
                                                                                      : 0ns;
}

}  // namespace sheaf::read_sim
