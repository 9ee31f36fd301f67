// Giving up and taking the GIL. A thread that asks for it while the interpreter is finishing is ended with
// pthread_exit(), which aborts the process if it unwinds through C++. Such a thread sleeps here instead,
// until the process has ended.
#pragma once

#include <Python.h>

namespace sheaf::python {

// Takes the GIL while it lives.
class WithGil {
 public:
  WithGil();
  WithGil(const WithGil&) = delete;
  WithGil& operator=(const WithGil&) = delete;
  ~WithGil();

 private:
  PyGILState_STATE state_{};
  bool is_finisher_ = false;  // the thread that finishes the interpreter, which alone may then have the GIL
};

class ReleasedGil {
 public:
  ReleasedGil() : thread_(PyEval_SaveThread()) {}
  ReleasedGil(const ReleasedGil&) = delete;
  ReleasedGil& operator=(const ReleasedGil&) = delete;
  ~ReleasedGil();

 private:
  PyThreadState* thread_;
};

template <class Work>
auto WithoutGil(Work work) {
  const ReleasedGil released;
  return work();
}

// Without the GIL: runs Python's signal handlers. An exception of theirs stays pending on this thread.
bool Interrupted();

}  // namespace sheaf::python
