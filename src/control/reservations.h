// Leave to stop shard nodes. A node that someone may be about to stop counts as stopped for everyone else.
//
// Reservations are in the catalog, so they outlast a leader. Their time is kept here, and starts again at
// each election. A node's restart does not end one, since that may have been a crash before the holder's own
// stop.
#pragma once

#include <map>
#include <string>

#include "protocol/admin_messages.h"

namespace sheaf {

struct Term;

class Reservations {
 public:
  // Edits term.catalog, or fails and leaves it as it was.
  Status Apply(Term& term, const ReserveStop& request);
  void Expire(Term& term);

  // The holder of each reserved node. A node that was released is listed until it reports again or falls
  // silent, because its last report may be a stopped process's.
  std::map<std::string, std::string> HoldersByNode(const Term& term) const;

 private:
  struct Release {
    std::string holder;
    Time at;
  };

  template <class Predicate>
  void ReleaseIf(Term& term, Predicate of_node_and_reservation);

  std::map<std::string, Time> began_;
  std::map<std::string, Release> released_;
};

}  // namespace sheaf
