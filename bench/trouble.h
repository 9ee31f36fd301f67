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
#include "bench/cluster_meter.h"
#include "bench/faults/network_faults.h"
#include "bench/replica_names.h"
#include "bench/sheaf_cluster.h"
#include "bench/tally.h"
#include "bench/usage.h"

namespace sheaf::bench {

// Faults may overlap. One that meets a process that an earlier fault has killed has nothing left to do, and
// counts as applied; one that meets a process that died by itself is a problem.
class Trouble {
 public:
  // Starts at once. `network` may be null if no fault needs it. All must outlive this object.
  Trouble(const SheafCluster& cluster, NetworkFaults* network, UsageMeter& usage, const ClusterMeter& meter,
          std::vector<FaultSpec> faults, Time start);
  ~Trouble();

  // Begins no more faults, and ends those that are in force.
  void Abandon() {
    abandoned_.Ring();
    finishing_.Ring();
  }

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
  void Dispatch(std::span<const FaultSpec> faults);
  void Stop();
  Status Disturb(std::span<const FaultSpec> faults);
  Status Apply(const FaultSpec& fault);
  Result<Victim*> Choose(const FaultSpec& fault);
  Status Pause(Victim& victim, Duration length);
  void NoteApplied(const FaultSpec& fault, const Victim& victim, Time began, double rows_per_s);
  double RowsPerSecond(const Victim& victim) const;
  Status Kill(Victim& victim, bool erase);
  Status Revive(Victim& victim);

  const SheafCluster& cluster_;
  const LocalCluster& local_;
  NetworkFaults* const network_;
  UsageMeter& usage_;
  const ClusterMeter& meter_;
  const Time start_;
  std::map<std::string, Victim> victims_;
  Alarm finishing_, abandoned_;
  std::atomic<uint64_t> network_faults_ = 0;

  std::mutex mutex_;
  ReplicaNames names_;                 // Guarded by mutex_.
  std::vector<FaultEvent> applied_;    // Guarded by mutex_.
  std::vector<std::string> problems_;  // Guarded by mutex_.

  std::list<std::future<void>> running_;  // The dispatcher's, until it has ended.
  std::thread dispatcher_;
};

}  // namespace sheaf::bench
