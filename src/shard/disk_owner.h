// Finds out whose disk a node has, while the catalog on it cannot be read.
#pragma once

#include <optional>

#include "shard/catalog_keeper.h"

namespace sheaf {

// The folder's mark or the witness record says so. It only reads.
class DiskOwner {
 public:
  DiskOwner(NodeContext& context, Env& env, const CatalogKeeper& catalogs)
      : context_(context), env_(env), catalogs_(catalogs) {}

  // Looks again, unless it knows. Call it now and then.
  void Search();

  // Whether the disk is known to be of the cluster that the configuration names, or of the known catalog's.
  bool IsOurs() const;

 private:
  NodeContext& context_;
  Env& env_;
  const CatalogKeeper& catalogs_;

  std::optional<ClusterId> owner_;
  bool searching_ = false;
};

}  // namespace sheaf
