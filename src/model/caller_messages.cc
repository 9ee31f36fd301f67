#include "model/caller_messages.h"

namespace sheaf {

LookupEnd EndOf(const Status& status, bool complete) {
  switch (status.code()) {
    case Code::kOk:
      return complete ? LookupEnd::kOk : LookupEnd::kPartial;
    case Code::kOverloaded:
      return IsOverLimit(status) ? LookupEnd::kLimited : LookupEnd::kOverloaded;
    case Code::kDeadlineExceeded:
      return LookupEnd::kDeadline;
    case Code::kUnknownTable:
      return LookupEnd::kUnknownTable;
    case Code::kInvalidArgument:
    case Code::kTooLarge:
      return LookupEnd::kInvalid;
    case Code::kCancelled:
      return LookupEnd::kCancelled;
    default:
      return LookupEnd::kUnavailable;
  }
}

CallerCounts& CallerCounts::operator+=(const CallerCounts& other) {
  lookups += other.lookups;
  failed_lookups += other.failed_lookups;
  calls += other.calls;
  ids += other.ids;
  refusals += other.refusals;
  return *this;
}

CallerCounts CallerCounts::operator-(const CallerCounts& earlier) const {
  return {.lookups = lookups - earlier.lookups,
          .failed_lookups = failed_lookups - earlier.failed_lookups,
          .calls = calls - earlier.calls,
          .ids = ids - earlier.ids,
          .refusals = refusals - earlier.refusals};
}

}  // namespace sheaf
