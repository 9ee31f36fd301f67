// Making and passing on failures inside Sheaf.
#pragma once

#include <string>
#include <string_view>

#include "base/text.h"
#include "sheaf/status.h"

namespace sheaf {

// Error(Code::kNotFound, "no version ", number)
template <class... Parts>
Status Error(Code code, const Parts&... parts) {
  return {code, Cat(parts...)};
}

// The same failure in other words.
template <class... Parts>
Status Reworded(const Status& failure, const Parts&... parts) {
  return {failure.code(), Cat(parts...), failure.reason()};
}

// `what`, then the text of errno. A full disk is kNoSpace, an absent file kNotFound, anything else kIoError.
Status ErrnoError(std::string_view what);

[[noreturn]] void CheckFailed(const char* file, int line, const char* condition);

inline Status StatusOf(const Status& status) { return status; }
template <class T>
Status StatusOf(const Result<T>& result) {
  return result.status();
}

}  // namespace sheaf

// Stops the process if an invariant is broken, in every build.
#define SHEAF_CHECK(condition) \
  (__builtin_expect(!(condition), 0) ? ::sheaf::CheckFailed(__FILE__, __LINE__, #condition) : void())

// Returns the failure if a Status or Result is not ok.
#define SHEAF_TRY(expression) \
  if (const auto& sheaf_tried = (expression); !sheaf_tried.ok()) return ::sheaf::StatusOf(sheaf_tried)

// SHEAF_ASSIGN(auto file, Open(path)): takes a Result's value, or returns its failure.
#define SHEAF_ASSIGN(target, expression) \
  SHEAF_ASSIGN_AS(SHEAF_JOIN(sheaf_result_, __LINE__), target, expression)
// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define SHEAF_ASSIGN_AS(result, target, expression) \
  auto result = (expression);                       \
  if (!result.ok()) return result.status();         \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)
#define SHEAF_JOIN(a, b) SHEAF_JOIN_EXPANDED(a, b)
#define SHEAF_JOIN_EXPANDED(a, b) a##b
