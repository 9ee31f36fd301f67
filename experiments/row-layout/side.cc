// One side of duel.cc: a checkout's gather, in a namespace of its own. NARROW hides AVX-512 from it.
#ifdef NARROW
#define __builtin_cpu_supports(feature) \
  (__builtin_strncmp(feature, "avx512", 6) != 0 && __builtin_cpu_supports(feature))
#endif
#define JOIN(a, b) a##b
#define NAMED(a, b) JOIN(a, b)
#define sheaf NAMED(sheaf_, SIDE)
#include "base/crc32c.cc"
#include "store/gather.cc"

using namespace sheaf;

// It stands in for the pool, which the gatherer needs once.
Bytes::Block* Bytes::Obtain(size_t size) {
  return (Block*)aligned_alloc(64, RoundUp(size, 64) + sizeof(Block));
}
void Bytes::Recycle(Block*) {}
Buffer::Buffer(size_t size) { bytes_.data_ = (std::byte*)(Bytes::Obtain(size) + 1), bytes_.size_ = size; }

void* NAMED(SIDE, Make)(const void* views, size_t count, int loop) {
  return new Gatherer({(const TableView*)views, count}, GatherLoop(loop));
}
bool NAMED(SIDE, Gather)(void* gatherer, const void* sections, size_t count, const uint64_t* ids,
                         size_t id_count, std::byte* rows, void* statuses, uint8_t burst, uint8_t lag) {
  const auto pace = [&]<class P = Pace> {
    if constexpr (std::is_enum_v<P>)
      return P(burst);
    else
      return P{uint8_t(burst & 127), lag, burst > 127};
  }();
  return ((Gatherer*)gatherer)
      ->Gather({(const CallSection*)sections, count}, {ids, id_count}, rows, (RowStatus*)statuses, pace);
}
