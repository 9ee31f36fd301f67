#include "base/bytes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <mutex>
#include <new>

#include "base/cpu.h"
#include "base/memory_ledger.h"
#include "base/per_thread.h"
#include "base/sanitizers.h"
#include "base/status.h"

namespace sheaf {

// Free blocks, by power-of-two capacity. The last one freed is reused first, while it is still in the
// processor's cache. A block that comes back on the thread that took it stays in that thread's pool. Others
// go to a common pool, which nobody ever waits for.
class Bytes::Pool {
 public:
  static Block* Take(size_t size) {
    if (kAddressSanitizer || size > kLargestPooled || gone) return Allocate(size);
    const size_t capacity = std::bit_ceil(std::max(size, kSmallest));
    Pool& own = OfThisThread();
    Block* block = own.Pop(capacity);
    if (block == nullptr) {
      // A pool grows only after a miss, so this is soon enough to heed a new limit.
      own.most_bytes_ = std::min(kThreadPart.bytes(), kAllThreadsPart.bytes() / std::max<size_t>(threads, 1));
      if (const std::unique_lock lock(common_mutex, std::try_to_lock); lock) {
        common.most_bytes_ = kCommonPart.bytes();
        block = common.Pop(capacity);
      }
    }
    if (block == nullptr) {
      block = Allocate(capacity);
      if (capacity <= kLargestTouched) Touch(block);
    }
    block->home = &own;
    return block;
  }

  static void Give(Block* block) {
    if (block->home == nullptr || gone) return Free(block);
    if (Pool& own = OfThisThread(); block->home == &own && own.Push(block)) return;
    if (const std::unique_lock lock(common_mutex, std::try_to_lock); lock && common.Push(block)) return;
    Free(block);
  }

  static void EmptyOwnAndCommon() {
    OfThisThread().Empty();
    std::unique_lock lock(common_mutex);
    Pool taken = std::exchange(common, Pool(kCommonPart.bytes()));
    lock.unlock();
    taken.Empty();
  }

  static Pool& OfThisThread() {
    if (lent != nullptr) return *lent;
    struct Owner {
      Owner() { ++threads; }
      ~Owner() {
        --threads;
        gone = true;
        pool.Empty();
      }
      Pool pool{kThreadPart.most_bytes};
    };
    return PerThread<Owner>().pool;
  }

  static inline constinit thread_local Pool* lent = nullptr;

 private:
  static constexpr size_t kSmallest = 256;
  static constexpr size_t kLargestPooled = size_t{8} << 20;
  static constexpr size_t kLargestTouched = size_t{1} << 20;  // a larger one may be far from full
  static constexpr MemoryPart kThreadPart{.most_bytes = size_t{64} << 20, .one_in = 128};
  // No thread can empty another's pool, and a router has threads for each model.
  static constexpr MemoryPart kAllThreadsPart{.one_in = 8};
  static constexpr MemoryPart kCommonPart{.most_bytes = size_t{256} << 20, .one_in = 32};

  explicit constexpr Pool(size_t most_bytes) noexcept : most_bytes_(most_bytes) {}

  static Block* Allocate(size_t capacity) {
    void* memory = ::operator new(sizeof(Block) + capacity, std::align_val_t{kCacheLineBytes});
    return new (memory) Block{.references = 0, .capacity = capacity, .next_free = nullptr, .home = nullptr};
  }
  // A page that is first written by a socket's read is mapped under the lock on the whole address space. Each
  // thread that grows its heap then waits for that, and holds up the others' reads in turn. A page that we
  // touch takes no such lock, from Linux 6.4 on. The figures are in journal/first-bursts.md.
  static void Touch(Block* block) {
    constexpr size_t kSmallestPage = 4096;
    auto* const data = reinterpret_cast<volatile char*>(block + 1);
    for (size_t end = block->capacity; end > 0; end -= std::min(end, kSmallestPage)) data[end - 1] = 0;
  }
  static void Free(Block* block) { ::operator delete(block, std::align_val_t{kCacheLineBytes}); }

  Block* Pop(size_t capacity) {
    Block*& head = free_[std::countr_zero(capacity)];
    if (head == nullptr) return nullptr;
    bytes_ -= capacity;
    Prefetch<Cache::kFirst>(head->next_free);  // a ranker takes one for each reply, and they are cold
    return std::exchange(head, head->next_free);
  }

  bool Push(Block* block) {
    if (bytes_ + block->capacity > most_bytes_) return false;
    bytes_ += block->capacity;
    block->next_free = std::exchange(free_[std::countr_zero(block->capacity)], block);
    return true;
  }

  void Empty() {
    for (Block*& block : free_) {
      while (block != nullptr) Free(std::exchange(block, block->next_free));
    }
    bytes_ = 0;
  }

  static inline thread_local bool gone = false;   // the thread is ending
  static inline std::atomic<size_t> threads = 0;  // that have a pool
  static inline std::mutex common_mutex;
  static Pool common;  // guarded by common_mutex

  std::array<Block*, std::bit_width(kLargestPooled)> free_{};
  size_t bytes_ = 0;
  size_t most_bytes_;
};

constinit Bytes::Pool Bytes::Pool::common(kCommonPart.most_bytes);

Bytes::Block* Bytes::Obtain(size_t size) { return Pool::Take(size); }

void Bytes::Recycle(Block* block) { Pool::Give(block); }

void Bytes::EmptyPool() { Pool::EmptyOwnAndCommon(); }

Bytes::Pool& Bytes::OwnPool() { return Pool::OfThisThread(); }

Bytes::PoolLoan::PoolLoan(Pool& pool) : before_(std::exchange(Pool::lent, &pool)) {}

Bytes::PoolLoan::~PoolLoan() { Pool::lent = before_; }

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
