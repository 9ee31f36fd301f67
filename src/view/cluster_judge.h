// Which cluster a reader belongs to, and whether that still exists. It owns no socket, thread or clock.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/view.h"
#include "net/hello.h"

namespace sheaf {

// What kind of server gave an answer.
enum class Source : uint8_t { kNode, kRouter, kController };
Source SourceOf(const Hello& server);

// Gathers the first views of a reader that is not yet bound to a cluster.
class FirstViews {
 public:
  // With its `name`, a server that answers at several addresses counts once.
  void Add(const std::string& address, Source source, View view, const std::string& name = "",
           bool has_lease = false);
  // A restored server greets with its cluster before it has a view to give. This outlasts Decide().
  void OnHello(const std::string& address, const ClusterId& cluster) { greetings_[address] = cluster; }
  bool empty() const { return offers_.empty(); }
  // One shard node alone may have another cluster's disk.
  bool RestsOnOneNode() const;
  // Whether to ask all seeds and the leader before deciding: in that case, if the views are of several
  // clusters or of one that seems to have been replaced, or if all are from routers in doubt.
  bool NeedsSecondOpinion() const;
  // Empties it, and gives the newest. A cluster does not count beside one that was restored from it, unless
  // it still has a leader or a node under lease. Routers may have outlived their cluster, so they count only
  // if nobody else does. It is an error if those that count disagree, unless a leader with proof sides with a
  // seed. So it is if all who offer the chosen one are in doubt, and its replacement has greeted the reader.
  Result<View> Decide();

 private:
  struct Offer {
    Source source;
    View view;
    std::string server;
    bool has_lease;
  };

  Status CheckNotReplaced(const ClusterId& cluster) const;

  std::map<std::string, Offer> offers_;
  std::map<std::string, ClusterId> greetings_;
};

// The answers to one round of asking every address that a bound reader knows.
class RollCall {
 public:
  void OnOwn() { any_own_ = true; }
  void OnStranger(Source source, const ClusterId& cluster, bool in_doubt = false,
                  const std::string& name = "");

  bool any_own() const { return any_own_; }
  // Not ok if no server of the reader's cluster answered, and servers of another did.
  Status Outage(const ClusterId& own) const;
  // The cluster that was restored in place of `own`, if that is gone, and there is only one. It may descend
  // from `own`. Or it has the same origin, and a server that is not in doubt, since nothing says which of two
  // such restores came later.
  std::optional<ClusterId> Heir(const ClusterId& own) const;
  // Whether a router, a controller or most of `nodes` shard nodes are of that cluster. A rehearsal may have
  // got the address of one that was retired.
  bool HasTakenOver(const ClusterId& cluster, size_t nodes) const;
  // The cluster that was made anew in place of `own`, if that is gone, and shard nodes and controllers agree.
  std::optional<ClusterId> Successor(const ClusterId& own, bool has_controllers) const;

 private:
  struct Stranger {
    Source source;
    ClusterId cluster;
    bool in_doubt;
    std::string name;
  };

  bool any_own_ = false;
  std::vector<Stranger> strangers_;
};

}  // namespace sheaf
