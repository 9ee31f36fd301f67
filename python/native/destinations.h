// The `out` of a lookup: the caller's own arrays, in the form that the client takes.
#pragma once

#include <vector>

#include "query.h"

namespace sheaf::python {

struct Destinations {
  std::vector<Destination> features;
  nb::object arrays = nb::none();  // a list with the NumPy view that each of `features` points into
};

// `out` is None, one matrix for all IDs, a list with one for each feature, or a mapping by table. Raises if
// it is wrong. Needs the GIL.
Destinations ParseDestinations(nb::handle out, const ParsedQuery& parsed);

}  // namespace sheaf::python
