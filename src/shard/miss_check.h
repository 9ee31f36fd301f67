// Keeps a node from calling an ID missing when it was asked of the wrong shard.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/read_mostly.h"
#include "model/manifest.h"
#include "model/shard_call.h"
#include "protocol/catalog.h"
#include "store/copy.h"

namespace sheaf {

// A row that is found proves itself. A miss means something only if the version's plan puts the ID here.
class MissCheck {
 public:
  // For one thread. Takes the plans of the catalog's versions and candidates, and of `others`. That of a
  // version which has left the catalog is kept while the node `holds` a copy of it.
  void Learn(const Catalog& catalog, const std::function<bool(const Uid&)>& holds,
             std::span<const Manifest> others = {});

  // For any thread, with the outcome of copy.Gather. Fails with kInvalidArgument if a missing ID belongs to
  // another shard, and with kVersionUnavailable if one is missing and the version's plan is unknown.
  Status Check(const Copy& copy, std::span<const CallSection> sections, std::span<const uint64_t> ids,
               const RowStatus* statuses) const;
  // See ReadMostly.
  [[gnu::always_inline]] void Expect() const { placements_.Expect(); }

 private:
  struct Version {
    Uid identity;
    std::vector<Placement> tables;
  };
  using Placements = std::vector<Version>;  // By identity.

  static const Version* Find(const Placements& placements, const Uid& identity);

  ReadMostly<Placements> placements_;
};

}  // namespace sheaf
