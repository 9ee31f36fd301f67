// Force-included for experiments: switches that ab.py flips during a run, and counters that it reads.
#pragma once
#ifdef __cplusplus
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
namespace xp {
struct Shared {
  struct {
    char name[28];
    volatile int value;
  } switches[128];
  unsigned long counts[16][256];  // histograms; the first is of lookups' latencies
};
inline Shared* Get() {
  static Shared* const shared = []() -> Shared* {
    static Shared none;
    const char* path = getenv("SHEAF_X");
    const int fd = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
    if (fd < 0) return &none;
    void* memory = mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
    return static_cast<Shared*>(memory);
  }();
  return shared;
}
inline const volatile int* Slot(const char* name) {
  static const int unset = -1;
  for (auto& one : Get()->switches)
    if (strcmp(one.name, name) == 0) return &one.value;
  return &unset;
}
// In steps of 50 us.
inline void Count(int which, long ns) {
  __atomic_fetch_add(&Get()->counts[which][ns < 0             ? 0
                                           : ns / 50000 > 255 ? 255
                                                              : ns / 50000],
                     1, __ATOMIC_RELAXED);
}
}  // namespace xp
#define XP(name, usual)                              \
  ([](int d) {                                       \
    static const volatile int* s = ::xp::Slot(name); \
    const int v = *s;                                \
    return v < 0 ? d : v;                            \
  }(usual))
#endif
