// A delta's files, sent again, must not undo a later delta (journal/rerun-deltas.md). A model remembers its
// last versions' deltas exactly, and of all earlier ones only the latest time. So no rerun is forgotten, in
// bounded room, and a new delta is mistaken for one only if it is overtaken for that many versions.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/catalog.h"

namespace sheaf {

// Once the draft's parts are final: kConflict if it may be such a rerun. `current` is its model's.
Status CheckIsNoRerun(const Catalog& catalog, const VersionRecord& current, const DraftRecord& draft);

// InputRecord::patched_ns of `table`, which is one of the draft's, once that is published.
int64_t PatchedNsAfter(const DraftRecord& draft, const DraftTable& table, int64_t before_ns);

// What to keep with the draft's key. Nothing unless it is a delta from files.
std::optional<SentDelta> DeltaToRemember(const DraftRecord& draft, int64_t unix_s);
// For when the key leaves Catalog::used_keys.
void ForgetDelta(const SentDelta& delta, ModelRecord& model);

}  // namespace sheaf
