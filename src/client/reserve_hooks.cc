// With the linker's --wrap, the library's own calls of operator new and delete come here. They go on to the
// host's, and turn to the reserve only when those fail. The host's calls are not touched.
#include <cstddef>
#include <new>

#include "base/bytes.h"
#include "base/reserve.h"

namespace {

template <class Allocate>
void* FromHeapOrReserve(size_t size, const Allocate& allocate) {
  try {
    return allocate();
  } catch (const std::bad_alloc&) {
    if (void* memory = sheaf::TakeFromReserve(size)) return memory;
    throw;
  }
}

}  // namespace

// The names are the linker's.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp,misc-use-internal-linkage)
extern "C" {

void* __real__Znwm(size_t size);
void* __real__ZnwmSt11align_val_t(size_t size, std::align_val_t alignment);
void __real__ZdlPv(void* memory) noexcept;
void __real__ZdlPvm(void* memory, size_t size) noexcept;
void __real__ZdlPvSt11align_val_t(void* memory, std::align_val_t alignment) noexcept;
void __real__ZdlPvmSt11align_val_t(void* memory, size_t size, std::align_val_t alignment) noexcept;

void* __wrap__Znwm(size_t size) {
  return FromHeapOrReserve(size, [&] { return __real__Znwm(size); });
}

void* __wrap__ZnwmSt11align_val_t(size_t size, std::align_val_t alignment) {
  const auto allocate = [&] { return __real__ZnwmSt11align_val_t(size, alignment); };
  return alignment > std::align_val_t{sheaf::kCacheLineBytes} ? allocate()
                                                              : FromHeapOrReserve(size, allocate);
}

void __wrap__ZdlPv(void* memory) noexcept {
  if (!sheaf::GiveBackToReserve(memory)) __real__ZdlPv(memory);
}

void __wrap__ZdlPvm(void* memory, size_t size) noexcept {
  if (!sheaf::GiveBackToReserve(memory)) __real__ZdlPvm(memory, size);
}

void __wrap__ZdlPvSt11align_val_t(void* memory, std::align_val_t alignment) noexcept {
  if (!sheaf::GiveBackToReserve(memory)) __real__ZdlPvSt11align_val_t(memory, alignment);
}

void __wrap__ZdlPvmSt11align_val_t(void* memory, size_t size, std::align_val_t alignment) noexcept {
  if (!sheaf::GiveBackToReserve(memory)) __real__ZdlPvmSt11align_val_t(memory, size, alignment);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp,misc-use-internal-linkage)
