// What a model remembers of versions that have retired, for the requests that name them.
#pragma once

#include <string>

#include "protocol/catalog.h"

namespace sheaf {

// The numbers that have been current in the model, less the oldest. It always has those of retained versions,
// and of the last change to each served table.
NumberSet ServedNumbers(const Catalog& catalog, const std::string& model);

// For when a version of the model has just become current.
void RememberServed(Catalog& catalog, const std::string& model);

}  // namespace sheaf
