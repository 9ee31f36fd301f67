// Puts catalogs into the leader's replies as patches of those that the nodes already have
// (protocol/catalog_changes.h).
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/term.h"

namespace sheaf {

class CatalogFeed {
 public:
  // How many catalogs a node may miss and still get a patch.
  static constexpr size_t kMostBases = 64;

  // Call with the catalog in force, before the others. Cheap if it has not changed.
  void Follow(const std::shared_ptr<const Catalog>& in_force);

  // Replaces the whole catalogs in `reply` by patches, if the node's is a recent one, and adds the node's
  // checksums. `pending` is the catalog that `reply.to_witness` encodes.
  void Shorten(const Heartbeat& report, const std::shared_ptr<const Catalog>& pending, HeartbeatReply& reply);

 private:
  // One encoding, and the patches to it that have been needed, by base.
  struct Target {
    Outlined encoded;
    std::map<uint64_t, BytePatch> patches;

    const BytePatch& From(const Outline& base);
  };

  std::vector<CopyChecksum> ChecksumsOf(const Heartbeat& report) const;

  std::shared_ptr<const Catalog> in_force_;
  Target common_;                                               // of in_force_
  std::map<std::string, std::vector<CopyChecksum>> checksums_;  // in in_force_, by holder
  std::deque<Outline> bases_;                                   // newest first
  std::shared_ptr<const Catalog> pending_;
  Target witnessed_;  // all of pending_
};

// A catalog that was taken from a node has only that node's checksums. Adds to term.catalog those that the
// others report.
void CollectChecksums(Term& term);

}  // namespace sheaf
