// Holds each answer against the promises, and against what the ranker could have had.
#pragma once

#include "read_sim/ranker.h"

namespace sheaf::read_sim {

// A run fails unless, for each lookup:
//
// 1. Every row is that of the answer's version, and it ends by its deadline.
// 2. If it began after a publish or a drop had returned, it reads the result, fails, or is marked in_doubt.
// 3. Its version is no older than its floor, or than the last that its ranker was handed.
//
// The rest holds once nothing has changed for some seconds:
//
// 4. If it has a second or more, and its rows are in reach by its ranker's path, it is answered in full.
// 5. If a server under lease is in reach too, it is not marked.
// 6. With no fault, both hold whatever its deadline.
class Judge {
 public:
  explicit Judge(World& world) : world_(world) {}

  // From a task of the ranker.
  void OnAnswer(Ranker& ranker, const Asked& asked, const Answer& answer, bool is_calm);
  // Of all that the rankers were told, the messages of errors too.
  uint64_t fingerprint() const { return fingerprint_; }

 private:
  static Status CheckPromises(Ranker& ranker, const Asked& asked, const Answer& answer);
  Status CheckEffort(const Ranker& ranker, const Asked& asked, const Answer& answer, bool is_calm);
  void Count(const Ranker& ranker, const Asked& asked, const Answer& answer, Duration took);
  CatalogPtr NewestInReach(const Ranker& ranker) const;
  // The version that it is owed, by that catalog. 0 if there is none.
  uint64_t VersionOwed(const Ranker& ranker, const Asked& asked) const;
  bool ReachesEveryShard(const Process& reader, uint64_t version) const;
  bool ReachesRows(const Ranker& ranker, uint64_t version) const;
  bool ReachesALease(const Ranker& ranker, uint64_t version) const;

  World& world_;
  uint64_t fingerprint_ = 0;
};

}  // namespace sheaf::read_sim
