#include "model/refusals.h"

#include "base/status.h"

namespace sheaf {

Status RemovedError(uint64_t version) {
  return {Code::kVersionUnavailable, Cat("version ", version, " has been removed"), Reason::kRemoved};
}

Status RetiredError(uint64_t version, uint64_t newest) {
  return {Code::kVersionUnavailable, Cat("version ", version, " is retired; the newest is ", newest),
          Reason::kRetired};
}

Status UnservedModelError() {
  return {Code::kVersionUnavailable, "the model was dropped, or the router has yet to learn of it",
          Reason::kUnservedModel};
}

Status OverLimitError(std::string_view caller, uint64_t ids_per_s) {
  return {Code::kOverloaded,
          Cat("the caller ", caller, " is over the limit that an administrator has set for it, of ",
              ids_per_s, " IDs a second at each server, and as many in one call: see sheaf clients"),
          Reason::kOverLimit};
}

bool TellsOfRemoval(const Status& refusal, Health refuser) {
  const Reason reason = refusal.reason();
  if (reason == Reason::kRemoved) return true;
  const bool is_informed = refuser == Health::kServing || refuser == Health::kOverloaded;
  return is_informed && (reason == Reason::kRetired || reason == Reason::kUnservedModel ||
                         refusal.code() == Code::kNotFound);
}

}  // namespace sheaf
