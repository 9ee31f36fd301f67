// The versions that exports and verifications are reading. The catalog marks them, so that they outlast an
// election, and each leader times the marks anew.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "model/model_name.h"
#include "protocol/admin_messages.h"

namespace sheaf {

struct Term;

class Readings {
 public:
  static constexpr size_t kMostVersions = 8;  // of each model
  static constexpr size_t kMostJobs = 256;    // for each version

  // kOverloaded beyond those.
  Status Note(Term& term, const NoteReading& request, const ModelScope& scope);
  // Ends the job's reading of all but these, and notes those of them that are the model's and can be kept.
  void KeepOnly(Term& term, const Uid& job, const std::string& model, const std::set<uint64_t>& numbers);
  // Takes the mark off each version whose jobs have all ended or fallen silent.
  void Expire(Term& term);

 private:
  using Jobs = std::map<Uid, Time>;  // until when each counts

  Jobs& JobsOf(const Term& term, const VersionRecord& version);

  std::map<uint64_t, Jobs> jobs_;  // by version
};

}  // namespace sheaf
