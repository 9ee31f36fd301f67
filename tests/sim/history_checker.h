// Judges the catalogs that come into force, without trusting what they say of their own lineage.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/node_messages.h"
#include "sim/simulator.h"

namespace sheaf::sim {

class HistoryChecker {
 public:
  explicit HistoryChecker(Simulator& simulator) : simulator_(simulator) {}

  // A leader has put the catalog in etcd: a majority of its witnesses must have had it on disk. New
  // witnesses, and a new version's number, must have been announced in an earlier save.
  void OnWritten(const Catalog& catalog);

  // Catalogs in force form one line, along which nothing that was published, discarded or taken is undone.
  // Only an accepted loss begins another, and even then no number is given twice.
  void OnInForce(const Catalog& catalog);

  // Notes what is on the node's disk.
  void OnWitnessed(const std::string& node, const WitnessState& durable);

  uint64_t highest_taken() const { return numbers_.empty() ? 0 : numbers_.rbegin()->first; }

  // Every disk has gone back in time, so what follows is judged afresh.
  void Forget() { lines_.clear(); }
  // From now on the line may fork anywhere. Still no number is given twice.
  void ExpectLostHistories() { has_one_history_ = false; }

 private:
  void CheckSuccession(const Catalog& earlier, const Catalog& later);

  Simulator& simulator_;
  std::map<Uid, std::vector<Catalog>> lines_;  // by cluster, oldest first
  bool has_one_history_ = true;
  std::map<uint64_t, Uid> numbers_;
  std::set<uint64_t> jumps_;
  std::map<Ballot, Catalog> last_written_;
  std::map<WitnessId, std::vector<CatalogStamp>> witnessed_;
};

}  // namespace sheaf::sim
