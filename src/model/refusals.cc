#include "model/refusals.h"

#include "base/status.h"

namespace sheaf {
namespace {

constexpr std::string_view kRemoved = " has been removed";

}  // namespace

Status RemovedError(uint64_t version) {
  return Error(Code::kVersionUnavailable, "version ", version, kRemoved);
}

Status UnservedModelError() {
  return {Code::kVersionUnavailable, "the model was dropped, or the router has yet to learn of it"};
}

bool TellsOfRemoval(const Status& refusal, Health refuser) {
  if (refusal.code() == Code::kVersionUnavailable && refusal.message().find(kRemoved) != std::string::npos)
    return true;
  const bool is_informed = refuser == Health::kServing || refuser == Health::kOverloaded;
  return is_informed &&
         (refusal.code() == Code::kNotFound || refusal.message() == UnservedModelError().message());
}

}  // namespace sheaf
