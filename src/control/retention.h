// Which versions stay, and when the others are retired.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "control/term.h"

namespace sheaf {

// The numbers of the newest version of each of the last `contents` contents, and of those that drafts build
// on.
std::set<uint64_t> KeptVersions(const Catalog& catalog, uint32_t contents);

class Retention {
 public:
  // Retires the versions that have not been kept for the grace period.
  void Tick(Term& term);

 private:
  std::map<uint64_t, Time> unkept_since_;
};

}  // namespace sheaf
