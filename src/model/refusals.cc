#include "model/refusals.h"

#include "base/status.h"

namespace sheaf {
namespace {

constexpr std::string_view kRemoved = " has been removed";
constexpr std::string_view kRetired = " is retired; the newest is ";

}  // namespace

Status RemovedError(uint64_t version) {
  return Error(Code::kVersionUnavailable, "version ", version, kRemoved);
}

Status RetiredError(uint64_t version, uint64_t newest) {
  return Error(Code::kVersionUnavailable, "version ", version, kRetired, newest);
}

Status UnservedModelError() {
  return {Code::kVersionUnavailable, "the model was dropped, or the router has yet to learn of it"};
}

bool TellsOfRemoval(const Status& refusal, Health refuser) {
  const auto says = [&](std::string_view text) {
    return refusal.code() == Code::kVersionUnavailable && refusal.message().find(text) != std::string::npos;
  };
  if (says(kRemoved)) return true;
  const bool is_informed = refuser == Health::kServing || refuser == Health::kOverloaded;
  return is_informed && (says(kRetired) || refusal.code() == Code::kNotFound ||
                         refusal.message() == UnservedModelError().message());
}

}  // namespace sheaf
