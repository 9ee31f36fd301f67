// Small conversions of the store's types.
#pragma once

#include <span>
#include <vector>

#include "store/copy.h"

namespace sheaf {

inline std::vector<Digest> DigestsOf(std::span<const CopyTable> tables) {
  std::vector<Digest> digests;
  digests.reserve(tables.size());
  for (const CopyTable& table : tables) digests.push_back(table.digest);
  return digests;
}

inline size_t SizeOf(const RecordBatch& batch) {
  return batch.ids.size() + batch.rows.size() + batch.deleted.size();
}

}  // namespace sheaf
