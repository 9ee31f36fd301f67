#include "base/status.h"

#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "base/log.h"
#include "base/log_hook.h"

namespace sheaf {

std::string_view CodeName(Code code) {
  switch (code) {
    case Code::kOk:
      return "ok";
    case Code::kInvalidArgument:
      return "invalid_argument";
    case Code::kUnknownTable:
      return "unknown_table";
    case Code::kTooLarge:
      return "too_large";
    case Code::kPermissionDenied:
      return "permission_denied";
    case Code::kNotFound:
      return "not_found";
    case Code::kConflict:
      return "conflict";
    case Code::kCancelled:
      return "cancelled";
    case Code::kDeadlineExceeded:
      return "deadline_exceeded";
    case Code::kUnavailable:
      return "unavailable";
    case Code::kOverloaded:
      return "overloaded";
    case Code::kVersionUnavailable:
      return "version_unavailable";
    case Code::kNotLeader:
      return "not_leader";
    case Code::kNoSpace:
      return "no_space";
    case Code::kUnknownOutcome:
      return "unknown_outcome";
    case Code::kCorrupt:
      return "corrupt";
    case Code::kIoError:
      return "io_error";
    case Code::kInternal:
      return "internal";
  }
  return "unknown_error";
}

std::string Status::ToString() const { return ok() ? "ok" : Cat(CodeName(code_), ": ", message_); }

Status Status::Within(std::string_view context) const {
  return ok() ? *this : Reworded(*this, context, ": ", message_);
}

Status ErrnoError(std::string_view what) {
  const int number = errno;
  Code code = Code::kIoError;
  if (number == ENOSPC || number == EDQUOT || number == ENOMEM) code = Code::kNoSpace;
  if (number == ENOENT) code = Code::kNotFound;
  std::array<char, 128> text{};
  return Error(code, what, ": ", strerror_r(number, text.data(), text.size()));
}

void CheckFailed(const char* file, int line, const char* condition) {
  thread_log_hook = nullptr;
  LogError(file, ":", line, ": broken invariant: ", condition);
  std::abort();
}

}  // namespace sheaf
