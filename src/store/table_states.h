// The distinct table contents that a node's copies hold, and how their chains are related.
#pragma once

#include <cstddef>
#include <vector>

#include "store/copy_list.h"
#include "store/snapshot.h"

namespace sheaf {

struct TableState {
  Chain chain;  // Not empty.
  Snapshot::Handle content;
  Snapshot::Handle parent;  // The state with the longest chain that this one extends, if there is one.
  size_t parent_layers = 0;

  // The layers that it adds to its parent.
  std::vector<Layer> own_layers() const { return chain.From(parent_layers); }
  uint64_t own_bytes() const { return chain.bytes() - chain.First(parent_layers).bytes(); }
};

// Parents come before their children.
std::vector<TableState> FindStates(const HeldCopies& copies);

}  // namespace sheaf
