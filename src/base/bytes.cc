#include "base/bytes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <new>

#include "base/status.h"

namespace sheaf {

// One thread's free blocks, by power-of-two capacity. The last one freed is reused first, while it is still
// in the processor's cache. A block joins the pool of the thread that frees it.
class Bytes::Pool {
 public:
  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() {
    gone = true;
    Empty();
  }

  static Pool& OfThisThread() {
    static thread_local Pool pool;
    return pool;
  }

  void Empty() {
    for (Block*& block : free_) {
      while (block != nullptr) Free(std::exchange(block, block->next_free));
    }
    allowance_ = 0;
  }

  static Block* Take(size_t size) {
    if (size > kLargestPooled || gone) return Allocate(size);
    const size_t capacity = std::bit_ceil(std::max(size, kSmallest));
    Pool& pool = OfThisThread();
    Block*& head = pool.free_[std::countr_zero(capacity)];
    if (head == nullptr) {
      pool.allowance_ = std::min(pool.allowance_ + capacity, kMaxPooledBytes);
      return Allocate(capacity);
    }
    pool.allowance_ += capacity;
    return std::exchange(head, head->next_free);
  }

  static void Give(Block* block) {
    if (block->capacity > kLargestPooled || gone || !std::has_single_bit(block->capacity)) return Free(block);
    Pool& pool = OfThisThread();
    if (pool.allowance_ < block->capacity) return Free(block);
    pool.allowance_ -= block->capacity;
    block->next_free = std::exchange(pool.free_[std::countr_zero(block->capacity)], block);
  }

 private:
  static constexpr size_t kSmallest = 256;
  static constexpr size_t kLargestPooled = size_t{8} << 20;
  static constexpr size_t kMaxPooledBytes = size_t{64} << 20;

  static Block* Allocate(size_t capacity) {
    void* memory = ::operator new(sizeof(Block) + capacity, std::align_val_t{kCacheLineBytes});
    return new (memory) Block{.references = 0, .capacity = capacity, .next_free = nullptr};
  }
  static void Free(Block* block) { ::operator delete(block, std::align_val_t{kCacheLineBytes}); }

  static inline thread_local bool gone = false;  // the thread is ending

  std::array<Block*, std::bit_width(kLargestPooled)> free_{};
  // How many more bytes may be kept. Only taking earns it, so a thread that just frees hoards nothing.
  size_t allowance_ = 0;
};

Bytes::Block* Bytes::Obtain(size_t size) { return Pool::Take(size); }

void Bytes::Recycle(Block* block) { Pool::Give(block); }

void Bytes::EmptyPool() { Pool::OfThisThread().Empty(); }

Bytes Bytes::Copy(ByteSpan bytes) {
  Buffer buffer(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return std::move(buffer).Freeze();
}

Bytes Bytes::Slice(size_t offset, size_t size) const {
  SHEAF_CHECK(offset <= size_ && size <= size_ - offset);
  Bytes slice(*this);
  slice.data_ += offset;
  slice.size_ = size;
  return slice;
}

Buffer::Buffer(size_t size) {
  bytes_.block_ = Bytes::Obtain(size);
  bytes_.block_->references.store(1, std::memory_order_relaxed);
  bytes_.data_ = reinterpret_cast<std::byte*>(bytes_.block_ + 1);
  bytes_.size_ = size;
}

void Buffer::Grow(size_t size) {
  Buffer larger(std::max(size, 2 * this->size()));
  std::ranges::copy(span(), larger.data());
  *this = std::move(larger);
}

}  // namespace sheaf
