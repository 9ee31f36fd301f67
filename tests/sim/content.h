// What versions should hold, as plain maps that share no code with the store.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/draft_messages.h"

namespace sheaf::sim {

// Only the last is ever dropped.
inline constexpr std::array<const char*, 3> kModels = {kDefaultModelName, "ctr", "trial"};

// A row's bytes follow from its ID and its flavour.
using Rows = std::map<uint64_t, uint64_t>;  // ID -> flavour

struct TableContent {
  TableShape shape;
  Rows rows;

  bool operator==(const TableContent&) const = default;
};
using Content = std::map<std::string, TableContent>;

std::string RowBytes(uint64_t id, uint64_t flavour, size_t size);

// The few IDs that the simulation uses, with the extreme ones among them.
const std::vector<uint64_t>& AllIds();

struct TableEdit {
  Rows upserts;
  std::set<uint64_t> deletes;
};

// One draft that somebody wants. Its key is also its label, so a version says which
// intent made it.
struct Intent {
  BeginDraft request;
  std::map<std::string, TableEdit> edits;
  bool contradictory = false;  // it gives one ID two rows, and must never be published
};

// What a publish makes of `content`.
Content Apply(const Intent& publish, Content content);

// Gives the replaced tables of `rebuilt` every change from `since` to `served`.
Content Replay(const Intent& publish, const Content& since, const Content& served, Content rebuilt);

using Erased = std::map<std::string, std::set<uint64_t>>;  // by table

void Apply(const ErasureEdit& edit, Erased& erased);
Content Without(const Erased& erased, Content content);

}  // namespace sheaf::sim
