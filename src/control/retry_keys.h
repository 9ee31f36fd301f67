// A retry means what its first try meant, on the same base, or it fails. Pure functions of the catalog and
// its pages.
#pragma once

#include <cstdint>
#include <optional>

#include "control/key_pages.h"
#include "protocol/draft_messages.h"

namespace sheaf {

// As keys hold it.
uint64_t ModelHash(const std::string& model);
// Its InputChecksum. Unknown until every part is finished, and for parts that format 1 recorded.
std::optional<uint64_t> InputOf(const DraftRecord& draft);

// Tells apart two requests that use one key. It hashes named values, so messages can gain fields. Flags that
// only permit something are left out, since a retry may add one.
uint32_t Fingerprint(const BeginDraft& request);
// What format 1 stored with its keys.
uint32_t Format1Fingerprint(const BeginDraft& request);

// Whether the key names an open draft or a published version. kConflict if that came from another request, or
// if the key was used in a model of this name that has been dropped.
Result<bool> IsRetry(const Catalog& catalog, const BeginDraft& request, const KeyPages& pages = {});

// kConflict if the caller says what it means to publish, and the draft or its version has other input, or
// nothing shows that the version has the same.
Status CheckSameInput(const Catalog& catalog, const CommitDraft& request, const KeyPages& pages = {});

// For DraftStatus::rows_kept_in.
std::optional<uint64_t> WhereToCheckInput(const Catalog& catalog, const DraftOutcome& outcome);

// The base of an earlier publish with this key that began and was never published.
std::optional<uint64_t> BaseOfFirstTry(const Catalog& catalog, const DraftRecord& draft);

// Whether that was a delta with no base too, from the same named writer, which has published nothing since.
// Then the draft can undo none of its writer's deltas, and may pass those of others.
bool IsWritersLatest(const Catalog& catalog, const DraftRecord& draft);

// Nothing unless the key made a recent version of its model.
std::optional<UsedKey> FindUsedKey(const Catalog& catalog, const DraftRef& ref, const KeyPages& pages = {});
// For when a model is dropped. Its keys name nothing from then on, and cannot be used again.
// With `below`, only those that made a lower number, or were first tried on one.
void ForgetKeys(Catalog& catalog, const std::string& model, uint64_t below = UINT64_MAX);

// For when a draft opens, and when it is published. Each model remembers its own last keys, and those that
// are dropped or were never made share one list. A mirror's draft brings the source's keys, which go before
// its own.
void RememberTry(Catalog& catalog, const DraftRecord& draft);
void RememberPublished(Catalog& catalog, const DraftRecord& draft, uint64_t number, int64_t unix_s);

// Stops the call `request.attempt`, and all with the key that had reached a leader by `request.before`.
void RememberCancel(Catalog& catalog, const CancelDraft& request);
bool WasCancelled(const Catalog& catalog, const BeginDraft& request);
// Whether the draft was, or without an id, any attempt with the key.
bool HasCancel(const Catalog& catalog, const DraftRef& ref);

}  // namespace sheaf
