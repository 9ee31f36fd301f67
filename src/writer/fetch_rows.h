// A patient lookup, for the commands that read a served table in bulk.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "sheaf/client.h"

namespace sheaf {

inline constexpr size_t kMaxFetchBytes = size_t{4} << 20;

struct FetchedRows {
  std::vector<std::byte> rows;
  std::vector<RowStatus> statuses;
};

// A client whose lookups sway no plan and no cache.
Result<std::unique_ptr<Client>> ConnectForFetching(const std::string& cluster, const std::string& model,
                                                   const std::function<bool()>& interrupted);

// How many IDs one call may ask for.
size_t MostRowsToFetch(TableShape shape);

// Tries a few times. `interrupted` is polled several times a second, unless it is empty.
Status FetchRows(Reader& snapshot, const std::string& table, TableShape shape, std::span<const uint64_t> ids,
                 const std::function<bool()>& interrupted, FetchedRows& fetched);

}  // namespace sheaf
