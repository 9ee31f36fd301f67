// Finds the IDs in which two served versions of a table differ, in bounded memory
// (journal/diff-and-export.md).
#pragma once

#include <cstddef>
#include <cstdint>

#include "model/manifest.h"
#include "sheaf/client.h"
#include "writer/spill.h"
#include "writer/table_diff.h"

namespace sheaf {

struct TableChanges {
  Digest written;  // of the rows that are new or differ
  uint64_t removed = 0;
  // Each has one group.
  Spill<uint64_t> written_ids;
  Spill<uint64_t> removed_ids;
};

// `most_rows` is the larger of the two row counts. Above `rows_in_memory`, it takes 16 bytes of temporary
// disk for each row of each version, and 8 for each change.
Result<TableChanges> FindChanges(const ChecksumScan& before, const ChecksumScan& after, uint64_t most_rows,
                                 size_t rows_in_memory = kDiffRowsInMemory);

using ChangedRowSink = std::function<Status(std::span<const uint64_t> ids, ByteSpan rows)>;

// Looks the written rows up in the later version. They must add up to the checksums that chose them.
Status CopyChangedRows(Reader& snapshot, const TableEntry& table, TableChanges& changes,
                       const std::function<bool()>& interrupted, const ChangedRowSink& sink);

}  // namespace sheaf
