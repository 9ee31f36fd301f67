// A node's catalog on its disk: a snapshot, and a log of the patches that have come since. Each is a checked
// file (store/env.h), so after a crash the pair holds one of the catalogs that were written, and damage to
// either is never taken for an older catalog.
#pragma once

#include <vector>

#include "base/patch.h"
#include "protocol/catalog_changes.h"
#include "store/env.h"

namespace sheaf {

inline constexpr const char* kCatalogSnapshotFile = "catalog";
inline constexpr const char* kCatalogLogFile = "catalog-log";

struct CatalogLog {
  std::vector<BytePatch> patches;       // of the common encoding, starting from the snapshot's
  std::vector<CopyChecksum> checksums;  // of the node's duties
  CatalogStamp stamp;                   // that the patches lead to; earlier releases left it out
  SHEAF_FIELDS(patches, checksums, stamp)
};

// Also removes the log.
Status WriteCatalogSnapshot(Env& env, const Catalog& catalog);
Status WriteCatalogLog(Env& env, ByteSpan encoded_log);

// Reads what any release wrote. Fails as ReadCheckedFile and ReadCatalog do.
Result<Catalog> ReadStoredCatalog(Env& env);

// A second copy, for a node that finds nobody to mend or correct the first. It is written in place, with room
// to grow, so a full disk takes it too. Nothing relies on it: it may be torn, or as stale as a peer's.
inline constexpr const char* kSpareCatalogFile = "spare-catalog";
Status WriteSpareCatalog(Env& env, const Catalog& catalog);
Result<Catalog> ReadSpareCatalog(Env& env);

}  // namespace sheaf
