#include "control/caller_limits.h"

#include "control/history.h"
#include "model/caller_messages.h"

namespace sheaf {

Status ApplyCallerLimit(Term& term, const LimitCaller& request) {
  if (request.name.empty() || request.name.size() > kMaxCallerNameBytes)
    return Error(Code::kInvalidArgument, "a caller's name has 1 to ", kMaxCallerNameBytes, " bytes");
  std::map<std::string, uint64_t>& limits = term.catalog.caller_limits;
  const auto found = limits.find(request.name);
  const std::optional<uint64_t> before = found == limits.end() ? std::nullopt : std::optional(found->second);
  if (before == request.ids_per_s) return {};
  if (!before && limits.size() >= kMaxLimitedCallers)
    return Error(Code::kTooLarge, "at most ", kMaxLimitedCallers,
                 " callers can have a limit: lift one first");

  std::string detail = Cat(request.name, " has no limit");
  if (request.ids_per_s) {
    limits[request.name] = *request.ids_per_s;
    detail = Cat(request.name, " may ask each server for ", *request.ids_per_s, " IDs a second");
  } else {
    limits.erase(found);
  }
  RecordEvent(term, term.catalog, {.action = "limit", .detail = std::move(detail)});
  return {};
}

}  // namespace sheaf
