// How Sheaf reports expected failures.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

// The C++ interface passes standard strings and containers, so their layout must be the library's.
#if !defined(__GLIBCXX__) || !_GLIBCXX_USE_CXX11_ABI || defined(_GLIBCXX_DEBUG)
#error \
    "Sheaf's C++ interface needs libstdc++ with _GLIBCXX_USE_CXX11_ABI=1 and no _GLIBCXX_DEBUG; use sheaf/sheaf.h"
#endif

namespace sheaf {

// The numbers travel on the wire and never change.
enum class Code : uint16_t {
  kOk = 0,
  // The caller's doing. Sending the same thing again will fail again.
  kInvalidArgument = 1,
  kUnknownTable = 2,
  kTooLarge = 3,
  kPermissionDenied = 4,
  kNotFound = 5,
  kConflict = 6,  // the state is not the one that the call assumed
  kCancelled = 7,
  // The cluster's doing. Trying again may work.
  kDeadlineExceeded = 20,
  kUnavailable = 21,
  kOverloaded = 22,
  kVersionUnavailable = 23,  // retired, or not held by the node that was asked
  kNotLeader = 24,
  kNoSpace = 25,         // disk or memory
  kUnknownOutcome = 26,  // a change may or may not have been applied
  // Something is broken.
  kCorrupt = 40,
  kIoError = 41,
  kInternal = 42,
};

// "deadline_exceeded" and the like.
std::string_view CodeName(Code code);

// Tells apart failures that share a code. The numbers travel on the wire, in four bits, and never change.
enum class Reason : uint8_t {
  kNone = 0,
  kOverLimit = 1,      // kOverloaded: the caller is over the limit that an administrator has set for it
  kRemoved = 2,        // kVersionUnavailable: it was discarded, or its model was dropped
  kRetired = 3,        // kVersionUnavailable: it is older than those that are retained
  kUnservedModel = 4,  // kVersionUnavailable: a router has never served its model
  kDiskFull = 5,       // kNoSpace: a node lacks disk, and not memory
};

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Code code, std::string message, Reason reason = Reason::kNone)
      : code_(code), reason_(reason), message_(std::move(message)) {}

  bool ok() const { return code_ == Code::kOk; }
  Code code() const { return code_; }
  Reason reason() const { return reason_; }
  const std::string& message() const { return message_; }

  // "code: message", or "ok".
  std::string ToString() const;
  // The same failure, with "context: " before its message.
  Status Within(std::string_view context) const;

 private:
  Code code_ = Code::kOk;
  Reason reason_ = Reason::kNone;
  std::string message_;
};

// A value, or the failure that stands in its place. Reading the value of a failure stops the process.
template <class T>
class [[nodiscard]] Result {
 public:
  Result(T value) : value_(std::move(value)) {}            // NOLINT(google-explicit-constructor)
  Result(Status failure) : status_(std::move(failure)) {}  // NOLINT(google-explicit-constructor)

  bool ok() const { return value_.has_value(); }
  const Status& status() const& { return status_; }
  Status status() const&& { return status_; }  // A reference into a temporary would dangle.

  // NOLINTBEGIN(bugprone-unchecked-optional-access): value() is the check.
  T& operator*() & { return value_.value(); }
  const T& operator*() const& { return value_.value(); }
  T&& operator*() && { return std::move(value_.value()); }
  T* operator->() { return &value_.value(); }
  const T* operator->() const { return &value_.value(); }
  // NOLINTEND(bugprone-unchecked-optional-access)

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace sheaf
