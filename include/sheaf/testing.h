// A client for unit tests, which needs no cluster.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sheaf/client.h"

namespace sheaf {

struct InMemoryTable {
  std::string name;
  TableShape shape;
  std::span<const uint64_t> ids;
  std::span<const std::byte> rows;  // one for each ID, without padding
};

// Answers from tables in this process, with a Client's results, limits and errors, and retains every version.
// It has no threads: a callback runs on the caller's, before LookupAsync() returns. Any thread may use it,
// but a callback of one version may still be running when that of the next begins.
class InMemoryClient : public Client {
 public:
  [[gnu::abi_tag("v5")]] static std::unique_ptr<InMemoryClient> Make();  // the tag of ClientOptions

  // Copies the tables into a new version, and returns its number. Tables that are not named carry over.
  virtual Result<uint64_t> Publish(const std::vector<InMemoryTable>& tables) = 0;
  // Makes lookups of the table's IDs fail with kUnavailable, or with allow_partial have that status.
  virtual void SetUnavailable(const std::string& table, bool unavailable) = 0;
  // Marks every answer and description from now on, also those of snapshots.
  virtual void SetInDoubt(bool in_doubt) = 0;
};

}  // namespace sheaf
