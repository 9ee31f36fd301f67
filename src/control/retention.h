// Which versions stay, and when the others are retired.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "control/term.h"
#include "protocol/admin_messages.h"

namespace sheaf {

// The numbers of the newest version of each model's last few contents, of held and pinned versions, and of
// those that drafts build on. It keeps the catalog's `keep_versions` contents, or the leader's `configured`
// count if that is higher.
std::set<uint64_t> KeptVersions(const Catalog& catalog, uint32_t configured);

// For a full catalog: retires the model's oldest version in its grace period, or else its oldest that is not
// current, held, pinned or needed by a draft. Returns its number, if there is one.
std::optional<uint64_t> RetireLeastNeeded(Catalog& catalog, const std::string& model);

// An administrator's request, which is the only way to lower the count. Returns the count in force.
Result<KeepVersions> ChangeKeepVersions(Term& term, const KeepVersions& request);

class Retention {
 public:
  // Retires the versions that have not been kept for the grace period, which counts from the save
  // that displaced them. One stays longer while no later version of its model has a live copy of every shard.
  void Tick(Term& term);

 private:
  std::map<uint64_t, Time> unkept_since_;
};

}  // namespace sheaf
