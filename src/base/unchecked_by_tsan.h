// Debian's gRPC is built without ThreadSanitizer, which then sees gRPC's allocations and copies but not its
// locks, and takes them all for races.
#pragma once

#ifdef SHEAF_TSAN
extern "C" void __tsan_ignore_thread_begin();
extern "C" void __tsan_ignore_thread_end();
#endif

namespace sheaf {

// While one lives, ThreadSanitizer ignores this thread's memory accesses. Only for calls into gRPC.
class [[maybe_unused]] UncheckedByTsan {
#ifdef SHEAF_TSAN
 public:
  UncheckedByTsan() { __tsan_ignore_thread_begin(); }
  ~UncheckedByTsan() { __tsan_ignore_thread_end(); }
#endif
};

}  // namespace sheaf
