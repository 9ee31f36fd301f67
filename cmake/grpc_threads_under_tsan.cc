// Hides gRPC's own threads from ThreadSanitizer. The linker sends here the calls to pthread_create from
// static libraries, and so from gRPC; std::thread is in a shared library and stays checked.
#include <pthread.h>

#include <utility>

#include "base/unchecked_by_tsan.h"

using ThreadBody = void* (*)(void*);

extern "C" int __real_pthread_create(pthread_t*, const pthread_attr_t*, ThreadBody, void*);

extern "C" int __wrap_pthread_create(pthread_t* thread, const pthread_attr_t* attributes, ThreadBody body,
                                     void* argument) {
  using Start = std::pair<ThreadBody, void*>;
  const ThreadBody run_unchecked = [](void* pointer) {
    const sheaf::UncheckedByTsan unchecked;
    const Start start = *static_cast<Start*>(pointer);
    delete static_cast<Start*>(pointer);
    return start.first(start.second);
  };
  return __real_pthread_create(thread, attributes, run_unchecked, new Start(body, argument));
}
