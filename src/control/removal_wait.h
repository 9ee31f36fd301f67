// Whom a drop or a discard has to wait for. As with a publish, a node either has the catalog or has no lease
// left on an older one, and then says that it is cut off.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/term.h"

namespace sheaf {

class RemovalWait {
 public:
  // The removal is in the term's saved catalog.
  explicit RemovalWait(const Term& term) : stamp_(term.saved->stamp), began_(term.now()) {}

  // A member that may still vouch for what was removed. Call it often: it notes when each node has heard.
  std::optional<std::string> AwaitedNode(const Term& term, bool has_proof);

  const CatalogStamp& stamp() const { return stamp_; }
  Time began() const { return began_; }

 private:
  CatalogStamp stamp_;
  Time began_;
  std::map<std::string, Time> known_since_;  // by the nodes whose last report has the removal
  std::optional<Time> widely_known_since_;   // by most witnesses
};

}  // namespace sheaf
