// For bindings in this tree whose callers get an answer later than the library's thread has it.
#pragma once

#include "base/bytes.h"
#include "sheaf/sheaf.h"

namespace sheaf {

// What would have been written at the start of sheaf_output.rows and of sheaf_pooling.vectors.
struct StagedOutput {
  Buffer rows;
  Buffer vectors;
};

// As sheaf_lookup_async() without destinations, but only the capacities of those two are used. `staged` is
// borrowed until `done` is called.
void LookupStaged(sheaf_client* client, const sheaf_request& request, const sheaf_output& output,
                  StagedOutput& staged, sheaf_callback done, void* context);

}  // namespace sheaf
