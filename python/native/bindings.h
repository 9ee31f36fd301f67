// The parts of the module sheaf._native. The package's public face is written in Python, over these.
#pragma once

#include <nanobind/nanobind.h>

#include <chrono>
#include <cstdint>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/fork_gate.h"
#include "base/status.h"
#include "gil.h"
#include "sheaf/writer.h"

namespace sheaf::python {

namespace nb = nanobind;

void BindInput(nb::module_& module);
void BindLookups(nb::module_& module);
void BindWriter(nb::module_& module);
void BindModels(nb::module_& module);

// These need the GIL.
//
// Raises unless the time is above 0 and at most a day.
std::chrono::microseconds FromMilliseconds(double milliseconds);
// A str. Messages can quote file names, which need not be UTF-8.
nb::object Text(std::string_view text);
// The sheaf.SheafError that stands for `failure`.
nb::object ExceptionFor(const Status& failure);
void RaiseIfFailed(const Status& status);

template <class T>
T ValueOrRaise(Result<T> result) {
  RaiseIfFailed(result.status());
  return *std::move(result);
}

// Raises the pending exception. A note on it tells of a version that the call made, or of an unknown outcome.
[[noreturn]] void RaisePending(const Status& status, uint64_t version_made);

template <class Outcome>
uint64_t VersionMade(const Outcome& outcome) {
  if constexpr (std::is_same_v<Outcome, Result<Published>>) return outcome.ok() ? outcome->version : 0;
  return 0;
}

// Returns what `work` does, or raises its failure, or the exception that Interrupted() left pending.
template <class Work>
auto RunWithoutGil(Work work) {
  auto result = WithoutGil(work);
  if (PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0)
    RaisePending(StatusOf(result), VersionMade(result));
  RaiseIfFailed(StatusOf(result));
  return result;
}

}  // namespace sheaf::python
