// Tells apart the processes that have had one node's name.
#pragma once

#include <string>
#include <string_view>

#include "protocol/catalog.h"

namespace sheaf {

// What every place of that name begins with.
inline std::string PlacesOf(std::string_view name) { return Cat(name, '\n'); }

// A process shows that an earlier one with the same place has ended, and nothing of one with another.
inline std::string PlaceOf(const NodeDescription& node) {
  return Cat(PlacesOf(node.info.name), node.info.address, '\n', node.machine);
}

}  // namespace sheaf
