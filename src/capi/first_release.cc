// The symbols that programs built against the first sheaf.h call, with the sizes that its structures had.
#include <cstddef>

// NOLINTBEGIN(readability-identifier-naming): the header's inline functions have taken these names.
#define sheaf_connect inline_connect
#define sheaf_lookup inline_lookup
#define sheaf_lookup_async inline_lookup_async
#include "sheaf/sheaf.h"
#undef sheaf_connect
#undef sheaf_lookup
#undef sheaf_lookup_async
// NOLINTEND(readability-identifier-naming)

namespace {

constexpr size_t kOptionsBytes = 32;
constexpr size_t kRequestBytes = 64;
constexpr size_t kOutputBytes = 32;
constexpr size_t kOutcomeBytes = 24;

// No later field lies in the padding at their ends, which those programs may have left unset.
static_assert(offsetof(sheaf_options, canceller) == kOptionsBytes &&
              offsetof(sheaf_request, canceller) == kRequestBytes &&
              offsetof(sheaf_output, destinations) == kOutputBytes && sizeof(sheaf_outcome) >= kOutcomeBytes);

}  // namespace

extern "C" {

sheaf_code sheaf_connect(const sheaf_options* options, sheaf_client** client, sheaf_error* error) {
  return sheaf_connect_sized(options, kOptionsBytes, client, error);
}

sheaf_code sheaf_lookup(sheaf_client* client, const sheaf_request* request, const sheaf_output* output,
                        sheaf_outcome* outcome, sheaf_error* error) {
  return sheaf_lookup_sized(client, request, kRequestBytes, output, kOutputBytes, outcome, kOutcomeBytes,
                            error);
}

void sheaf_lookup_async(sheaf_client* client, const sheaf_request* request, const sheaf_output* output,
                        sheaf_callback done, void* context) {
  sheaf_lookup_async_sized(client, request, kRequestBytes, output, kOutputBytes, done, kOutcomeBytes,
                           context);
}
}
