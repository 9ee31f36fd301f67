// Linked into the programs that gather a profile. Each counts from when /tmp/profile/start appears until
// /tmp/profile/stop does.
#include <signal.h>
#include <unistd.h>

#include <thread>

extern "C" void __gcov_reset();
extern "C" void __gcov_dump();

static const bool kStarted = [] {
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  std::thread([] {
    while (access("/tmp/profile/start", F_OK) != 0) usleep(100'000);
    __gcov_reset();
    while (access("/tmp/profile/stop", F_OK) != 0) usleep(100'000);
    __gcov_dump();
  }).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return true;
}();
