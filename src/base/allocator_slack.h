#pragma once

#include <cstdint>

namespace sheaf {

// glibc gives each thread a heap. Once a large block has been freed, each keeps twice that much free at its
// end, which nothing can make it give back. A router has threads for each model, so that could fill its
// container. After this, hundreds of heaps keep at most an eighth of `limit_bytes` together.
//
// It holds for the whole process, so it is for servers, and never for a library's host.
void BoundAllocatorSlack(uint64_t limit_bytes);

// Gives the system back the buffers that Bytes::EmptyPool frees, and all else that the heaps have free. It
// locks each thread's heap in turn, so it is for rare moments, and not for a thread of low priority.
void GiveBackFreeMemory();

}  // namespace sheaf
