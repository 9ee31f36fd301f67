#include "base/start_thread.h"

#include <sys/mman.h>

#include <cstddef>
#include <exception>
#include <new>

namespace sheaf {
namespace {

// Twice what malloc maps when it cannot extend its heap.
constexpr size_t kRoomBytes = size_t{2} << 20;

// All of a library's thread-local data is one block.
constinit thread_local volatile int first_use = 0;

}  // namespace

ThreadRoom::ThreadRoom()
    : room_(mmap(nullptr, kRoomBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  if (room_ == MAP_FAILED) throw std::bad_alloc();
}

ThreadRoom::~ThreadRoom() {
  if (room_ != nullptr) munmap(room_, kRoomBytes);
}

void ThreadRoom::Use() {
  munmap(std::exchange(room_, nullptr), kRoomBytes);
  first_use =
      std::uncaught_exceptions();  // The C++ runtime may be another library, and needs its own to throw.
}

}  // namespace sheaf
