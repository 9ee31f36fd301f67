#include "model/refusals.h"

#include "base/status.h"

namespace sheaf {
namespace {

constexpr std::string_view kRemoved = " has been removed";
constexpr std::string_view kRetired = " is retired; the newest is ";
constexpr std::string_view kUnserved = "the model was dropped, or the router has yet to learn of it";
constexpr std::string_view kOverLimit = " is over the limit that an administrator has set for it, of ";

}  // namespace

Status RemovedError(uint64_t version) {
  return {Code::kVersionUnavailable, Cat("version ", version, kRemoved), Reason::kRemoved};
}

Status RetiredError(uint64_t version, uint64_t newest) {
  return {Code::kVersionUnavailable, Cat("version ", version, kRetired, newest), Reason::kRetired};
}

Status UnservedModelError() {
  return {Code::kVersionUnavailable, std::string(kUnserved), Reason::kUnservedModel};
}

Status OverLimitError(std::string_view caller, uint64_t ids_per_s) {
  return {Code::kOverloaded,
          Cat("the caller ", caller, kOverLimit, ids_per_s,
              " IDs a second at each server, and as many in one call: see sheaf clients"),
          Reason::kOverLimit};
}

Reason ReasonOfOlderServer(Code code, std::string_view message) {
  const auto says = [&](std::string_view text) { return message.find(text) != std::string_view::npos; };
  if (code == Code::kOverloaded && says(kOverLimit)) return Reason::kOverLimit;
  if (code != Code::kVersionUnavailable) return Reason::kNone;
  if (says(kRemoved)) return Reason::kRemoved;
  if (says(kRetired)) return Reason::kRetired;
  return message == kUnserved ? Reason::kUnservedModel : Reason::kNone;
}

bool TellsOfRemoval(const Status& refusal, Health refuser) {
  const Reason reason = refusal.reason();
  if (reason == Reason::kRemoved) return true;
  const bool is_informed = refuser == Health::kServing || refuser == Health::kOverloaded;
  return is_informed && (reason == Reason::kRetired || reason == Reason::kUnservedModel ||
                         refusal.code() == Code::kNotFound);
}

}  // namespace sheaf
