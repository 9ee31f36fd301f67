// How a draft becomes a version: the conflict rules, and the checks on what the nodes built. Pure functions.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "protocol/catalog.h"

namespace sheaf {

// The `began_at` of a rollback that named no base, which applies whatever was published meanwhile; and of
// such a promotion, which is judged by what has changed since its hold.
inline constexpr uint64_t kAnyBase = std::numeric_limits<uint64_t>::max();

struct Composition {
  VersionRecord version;  // with no identity, number, holders or shard checksums
  Uid base;
  std::map<std::string, TableFilter> filters;
};

// For each table that has a filter, the rows that it removed, if that is known.
using LeftOut = std::map<std::string, std::optional<LeftOutRows>>;

// Whether it only patches, and named no base. Such drafts never conflict with each other: each is sealed on
// whichever version is current when its turn comes.
bool IsFreeDelta(const Catalog& catalog, const DraftRecord& draft);

// The version that the draft would make if it were published now. kConflict if a table that it touches, or
// the plan that its rows were placed by, has changed since it began.
Result<Composition> Compose(const Catalog& catalog, const DraftRecord& draft);

// Completes the candidate from the digests that its holders report, `shards[shard][table]`. kCorrupt unless
// all lanes of a table agree, and every table that the draft does not change is what it was, less the rows
// that are left out.
Status SettleDigests(const Catalog& catalog, const DraftRecord& draft,
                     const std::vector<std::vector<Digest>>& shards, VersionRecord& candidate,
                     const LeftOut& left_out = {});

// Checks the shards' digests against a proposed candidate, and fills in any checksums that were lost with
// etcd.
Status ConfirmDigests(const std::vector<std::vector<Digest>>& shards, VersionRecord& candidate);

// Notes the tables of the current version that `next` lacks, and any change of metadata, just before `next`
// becomes current.
void RecordChanges(Catalog& catalog, const Manifest& next);

// Sets the candidate's number, and what follows from it. With the rows of a retained version, it gets that
// version's content, and so takes no other's place.
void AssignNumber(const Catalog& catalog, const DraftRecord& draft, VersionRecord& candidate);

}  // namespace sheaf
