// Stands in for a client: the production read path behind the production VersionGate.
#pragma once

#include "client/version_gate.h"
#include "read_sim/reader.h"

namespace sheaf::read_sim {

// A lookup, and what was so when it began.
struct Asked {
  Ids ids;
  Duration allowed{};
  bool allow_partial = false;
  uint64_t snapshot = 0;  // the version that it names, if any
  uint64_t min_version = 0;
  Time at;
  CatalogPtr returned;  // see Leader
};

// One run of a ranker's process, from connecting on.
class Ranker {
 public:
  using Done = std::function<void(const Asked&, const Answer&)>;

  Ranker(World& world, Machine& machine, std::string own_name, const Reader::Options& options);

  void LookUp(Asked asked, Done done);
  // kNever until it has connected.
  Time ready_at() const { return ready_at_; }

  const std::string name;
  const LookupPath path;
  Process process;
  uint64_t last_version = 0;  // for whoever checks the order

 private:
  struct Attempt {
    Asked asked;
    Done done;
    VersionGate::Place place;
  };

  void Connect();
  void Submit(const std::shared_ptr<Attempt>& attempt);
  void OnAnswer(const std::shared_ptr<Attempt>& attempt, const Answer& answer);

  VersionGate gate_{0};
  Time patient_until_ = kNever;
  Time ready_at_ = kNever;

 public:
  const std::unique_ptr<Reader> reader;
};

}  // namespace sheaf::read_sim
