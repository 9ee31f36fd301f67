// The modelled hardware: processors that do one thing at a time, and TCP over links that may be capped.
#pragma once

#include <deque>
#include <map>

#include "read_sim/scenario.h"
#include "sim/simulator.h"

namespace sheaf::read_sim {

using Task = sim::Simulator::Task;

// One core and one link. Tasks run in the order that they became ready.
class Machine {
 public:
  Machine(sim::Simulator& simulator, double link_bytes_per_s, Duration clock_offset)
      : simulator_(simulator), link_bytes_per_s_(link_bytes_per_s), clock_offset_(clock_offset) {}

  void Run(const sim::LifeHandle& life, Task task);
  void RunAfter(const sim::LifeHandle& life, Duration delay, Task task);
  // From a task.
  void Spend(Duration work) { busy_until_ += work; }
  Time now() const { return busy_until_; }
  // Of its own clock from the simulation's. Machines do not share a beat.
  Duration clock_offset() const { return clock_offset_; }
  // When the last of the bytes has left. Socket buffers take whatever the link cannot.
  Time Transmit(size_t bytes);

 private:
  void RunNext();

  sim::Simulator& simulator_;
  const double link_bytes_per_s_;
  const Duration clock_offset_;
  const sim::LifeHandle life_ = sim::NewLife("machine");
  std::deque<std::pair<sim::LifeHandle, Task>> ready_;
  Time busy_until_;
  Time link_busy_until_;
};

struct Process {
  void Later(Duration delay, Task task) const { machine->RunAfter(life, delay, std::move(task)); }
  bool IsRunning(Time now) const { return life->alive && now >= life->paused_until; }

  Machine* machine = nullptr;
  sim::LifeHandle life = sim::NewLife("process");
  Time cut_until;  // its packets vanish
  Duration lag{};  // added to all that it sends
};

// Where some of a process's work is done.
struct Thread {
  const Process& process;
  Machine* machine = process.machine;
};

class Network {
 public:
  Network(sim::Simulator& simulator, const Scenario& scenario) : simulator_(simulator), scenario_(scenario) {}

  // What a message costs each side.
  static Duration WorkFor(size_t bytes);
  // From a task of `from`. Messages of one `stream`, which is when its last one arrives, stay in order.
  // `task` is told when the message reached the machine.
  void Send(Thread from, Thread to, Time& stream, size_t bytes, std::function<void(Time)> task);
  // A small message that costs nothing, and is lost in a cut.
  void Post(const Process& from, const Process& to, Task task);

  // Packets between the two vanish.
  void Cut(const Machine& one, const Machine& other, Duration length);
  Time CutUntil(const Process& one, const Process& other) const;
  // Whether `to` would answer now.
  bool Reaches(const Process& from, const Process& to) const {
    return to.IsRunning(simulator_.now()) && simulator_.now() >= CutUntil(from, to);
  }

 private:
  Duration RecoveryFromLosses(size_t bytes);

  sim::Simulator& simulator_;
  const Scenario& scenario_;
  std::map<std::pair<const Machine*, const Machine*>, Time> cut_until_;
};

}  // namespace sheaf::read_sim
