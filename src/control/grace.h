// How long readers get to prepare for a version (model/cut_over.h).
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "control/term.h"

namespace sheaf {

// A delta is *small* if readers will be told which keys it changed (model/changed_keys.h), so that they have
// little to prepare. This is the number of its rows, as far as that is known yet; nothing if it is not small.
std::optional<uint64_t> RowsOfSmallDelta(const Catalog& catalog, const DraftRecord& draft);

// The time in which all nodes take a catalog, in turns.
Duration CatalogRound(const Term& term, bool for_small_delta);

// Nothing of it is saved: a new leader names no moment for a version that it finds.
class Graces {
 public:
  void OnPublished(const Catalog& catalog, const DraftRecord& draft, uint64_t number);
  // The last of the small deltas that follow this version without a gap, or else the version itself.
  uint64_t SkipSmallDeltas(const Catalog& saved, uint64_t number) const;
  // For the saved versions after `before` and up to `current`, which it then forgets. Zero if no client is
  // reading what they replace.
  Duration Choose(const Term& term, uint64_t before, uint64_t current);

 private:
  std::map<uint64_t, uint64_t> small_rows_;  // by version
};

}  // namespace sheaf
