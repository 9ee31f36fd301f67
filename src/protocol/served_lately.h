// Which versions a model has lately had as its current one, for readers' news and views.
#pragma once

#include <string>
#include <vector>

#include "protocol/catalog.h"

namespace sheaf {

// The last View::kMostServed numbers, in order, whether or not they are retained.
std::vector<uint64_t> ServedLately(const Catalog& catalog, const std::string& model);

}  // namespace sheaf
