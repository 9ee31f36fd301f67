// The rules for a mirror's drafts, and for what versions record of their source (journal/mirror.md). Whether
// a copy may overwrite a version is the mirror's decision. These make sure that it overwrites only the
// version that it judged, and with exactly the source's content.
#pragma once

#include "protocol/draft_messages.h"

namespace sheaf {

// For any request to begin. A model has one mirror's draft at a time, which the others join. A copy
// refuses an erasure, which would stop its mirror and leave the source's rows.
Status CheckCopyRules(const Catalog& catalog, const BeginDraft& request);

// Gives any draft's manifest its source. A copy's also gets the source's metadata, and fails with kConflict
// if any version has come since its base.
Status ComposeSource(const Catalog& catalog, const DraftRecord& draft, Manifest& manifest);

// For a candidate that has its digests.
Status CheckEqualsSource(const DraftRecord& draft, const VersionRecord& candidate);

// No writer knows which of its deltas a copied table has, so the next must name a base, as after a restore.
// And none of those that came with it may follow as a replay.
void GuardCopiedTable(const CopyTerms& copy, TableRecord& table);

// On the source: up to `count` keys, for a copy of that version.
CarriedKeys KeysToCarry(const Catalog& catalog, const Manifest& version, size_t count);

}  // namespace sheaf
