// Applies a workload's faults to a local cluster, from outside its processes.
#pragma once

#include <future>
#include <list>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "bench/alarm.h"
#include "bench/sheaf_cluster.h"
#include "bench/tally.h"
#include "bench/usage.h"
#include "faults/network_faults.h"

namespace sheaf::bench {

// Faults may overlap. One that meets a process that an earlier fault has killed has nothing left to do, and
// counts as applied; one that meets a process that died by itself is a problem.
class Trouble {
 public:
  // Starts at once. `network` may be null if no fault needs it. All must outlive this object.
  Trouble(const SheafCluster& cluster, NetworkFaults* network, UsageMeter& usage,
          std::vector<FaultSpec> faults, Time start);
  ~Trouble();

  // Waits until every fault has begun, ends those that are still in force, and notes in the tally what was
  // done, what could not be, and which processes died by themselves.
  void Finish(Tally& tally);

 private:
  struct Victim {
    const LocalProcess* process = nullptr;
    std::mutex mutex;
    bool killed = false;  // Guarded by mutex.
    int pauses = 0;       // In force. Guarded by mutex.
  };

  Time DispatchTime(const FaultSpec& fault) const;
  void Dispatch(const std::vector<FaultSpec>& faults);
  void Stop();
  Status PrepareAndApply(const FaultSpec& fault);
  Status Apply(const FaultSpec& fault);
  Result<Victim*> Choose(const FaultSpec& fault);
  Status Pause(Victim& victim, Duration length);
  Status Disturb(Victim& victim, const FaultSpec& fault, Duration length);
  Status Kill(Victim& victim, bool erase);
  Status Revive(Victim& victim);

  const SheafCluster& cluster_;
  const LocalCluster& local_;
  NetworkFaults* const network_;
  UsageMeter& usage_;
  const Time start_;
  std::map<std::string, Victim> victims_;
  Alarm finishing_;
  std::atomic<uint64_t> network_faults_ = 0;

  std::mutex mutex_;
  std::vector<FaultEvent> applied_;    // Guarded by mutex_.
  std::vector<std::string> problems_;  // Guarded by mutex_.

  std::list<std::future<void>> running_;  // The dispatcher's, until it has ended.
  std::thread dispatcher_;
};

}  // namespace sheaf::bench
