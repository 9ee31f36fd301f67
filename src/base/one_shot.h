// Lets one thread wait until another has finished with its stack. It never allocates.
#pragma once

#include <semaphore.h>

#include <ctime>

#include "base/clock.h"

namespace sheaf {

// The waiter may destroy it as soon as the wait has ended, which std::binary_semaphore does not promise.
class OneShot {
 public:
  OneShot() { sem_init(&semaphore_, 0, 0); }
  OneShot(const OneShot&) = delete;
  OneShot& operator=(const OneShot&) = delete;
  ~OneShot() { sem_destroy(&semaphore_); }

  void Fire() { sem_post(&semaphore_); }
  void Wait() {
    while (sem_wait(&semaphore_) != 0) {
    }
  }
  // False after about `timeout`, or when a signal's handler has run on this thread.
  bool WaitFor(Duration timeout) {
    const Duration end = std::chrono::system_clock::now().time_since_epoch() + timeout;
    const timespec until{.tv_sec = end / 1s, .tv_nsec = (end % 1s).count()};
    return sem_timedwait(&semaphore_, &until) == 0;
  }

 private:
  sem_t semaphore_{};
};

}  // namespace sheaf
