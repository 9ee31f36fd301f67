#include "gil.h"

#include <unistd.h>

namespace sheaf::python {
namespace {

[[noreturn]] void SleepForEver() {
  for (;;) pause();
}

// The unwinding stops in this frame, before it reaches one that may not throw.
template <class Take>
[[gnu::noinline]] void TakeGil(const Take& take) {
  try {
    take();
  } catch (...) {
    SleepForEver();
  }
}

}  // namespace

WithGil::WithGil() {
  if (Py_IsInitialized() == 0 && PyGILState_GetThisThreadState() == nullptr) SleepForEver();
  TakeGil([this] { state_ = PyGILState_Ensure(); });
  is_finisher_ = Py_IsInitialized() == 0;
}

WithGil::~WithGil() {
  // Python code that ran meanwhile may have been ended in the same way.
  if (Py_IsInitialized() == 0 && !is_finisher_) SleepForEver();
  PyGILState_Release(state_);
}

ReleasedGil::~ReleasedGil() {
  TakeGil([this] { PyEval_RestoreThread(thread_); });
}

bool Interrupted() {
  const WithGil held;
  return PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
}

}  // namespace sheaf::python
