// An object for each thread, in a library whose host may have no memory left.
#pragma once

#include <pthread.h>

#include <array>
#include <cstddef>
#include <memory>
#include <new>
#include <optional>
#include <utility>

namespace sheaf {

// The calling thread's T, which is made at its first use and destroyed as the thread ends.
//
// The libraries use this in place of a thread_local with a destructor. To record one of those, the C library
// allocates, and aborts if it cannot. Failing to record this one only leaks it.
template <class T>
T& PerThread() {
  alignas(T) static constinit thread_local std::array<std::byte, sizeof(T)> room{};
  static constinit thread_local T* own = nullptr;
  if (own != nullptr) return *own;

  static constinit pthread_once_t once = PTHREAD_ONCE_INIT;
  static constinit std::optional<pthread_key_t> key;
  pthread_once(&once, [] {
    pthread_key_t made{};
    if (pthread_key_create(&made, [](void*) { std::destroy_at(std::exchange(own, nullptr)); }) == 0)
      key = made;
  });
  own = new (room.data()) T;
  if (key) pthread_setspecific(*key, own);
  return *own;
}

}  // namespace sheaf
