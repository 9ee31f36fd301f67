// A delta's files, sent again, must not undo a later delta (journal/rerun-deltas.md). A model remembers its
// last versions' deltas exactly, the pages of keys have a day's, and of all earlier ones only the latest time
// is kept. So no rerun is forgotten, in bounded room, and a new delta is mistaken for one only if it is
// overtaken for that many versions.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "control/key_pages.h"
#include "protocol/draft_messages.h"

namespace sheaf {

// For each part of files, once.
void AddToSentTables(const FinishPart& part, DraftRecord& draft);

// Once the draft's parts are final. Unsealed tables with the very vectors of an earlier delta's are a copy,
// and take its time, unless the caller chose a key or a base, or each of the two has tables that the other
// lacks.
void BackdateCopy(const Catalog& catalog, const KeyPages& pages, DraftRecord& draft);

// Then too. Notes if the pages of keys show that the delta is new, however long it has waited. They cannot
// for one with no seal, chosen key or base.
void ClearIfUnsent(const Catalog& catalog, const KeyPages& pages, DraftRecord& draft);

// After that: kConflict if it may be such a rerun. `current` is its model's.
Status CheckIsNoRerun(const Catalog& catalog, const VersionRecord& current, const DraftRecord& draft);

// InputRecord::patched_ns of `table`, which is one of the draft's, once that is published.
int64_t PatchedNsAfter(const DraftRecord& draft, const DraftTable& table, int64_t before_ns);
// Sets the times of the last rebuild in `record`, which is that table's, with its new digest.
void DateRebuild(const DraftRecord& draft, const DraftTable& table, const InputRecord& before,
                 TableRecord& record);

// What to keep with the draft's key. Nothing unless it is a delta from files.
std::optional<SentDelta> DeltaToRemember(const DraftRecord& draft, int64_t unix_s);
// A writer whose clock is ahead must not make the other writers' next deltas look old.
int64_t SavedByNs(const SentDelta& delta);
// For when the key leaves Catalog::used_keys.
void ForgetDelta(const SentDelta& delta, ModelRecord& model);
// Bounds the room that a model's keys take for the checksums of single tables.
void ForgetOldTables(std::vector<UsedKey>& keys, uint64_t model_hash);

}  // namespace sheaf
