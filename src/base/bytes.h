// Shared byte buffers, recycled so that the request path neither allocates nor faults pages in.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <utility>

namespace sheaf {

inline constexpr size_t kCacheLineBytes = 64;

using ByteSpan = std::span<const std::byte>;

inline ByteSpan AsBytes(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view AsText(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Reads and writes a plain value at any alignment.
template <class T>
T Load(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}
template <class T>
void Store(std::byte* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

constexpr size_t RoundUp(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

// A read-only slice of a reference-counted block. Copying is cheap, and copies may live on any thread.
class Bytes {
 public:
  Bytes() = default;
  Bytes(const Bytes& other) : block_(other.block_), data_(other.data_), size_(other.size_) {
    if (block_ != nullptr) block_->references.fetch_add(1, std::memory_order_relaxed);
  }
  Bytes(Bytes&& other) noexcept { Swap(other); }
  Bytes& operator=(Bytes other) noexcept {
    Swap(other);
    return *this;
  }
  ~Bytes() {
    if (block_ != nullptr && block_->references.fetch_sub(1, std::memory_order_acq_rel) == 1) Recycle(block_);
  }

  static Bytes Copy(ByteSpan bytes);

  // Frees the blocks that are kept for reuse by the calling thread, or by any.
  static void EmptyPool();

  class Pool;
  // The calling thread's blocks for reuse. It lasts as long as the thread.
  static Pool& OwnPool();
  // While it lives, the calling thread uses another's pool, whose owner must not use Bytes meanwhile.
  class PoolLoan {
   public:
    explicit PoolLoan(Pool& pool);
    PoolLoan(const PoolLoan&) = delete;
    PoolLoan& operator=(const PoolLoan&) = delete;
    ~PoolLoan();

   private:
    Pool* const before_;
  };

  // Puts a large, short-lived object in a recycled block.
  template <class T>
  struct Allocator {
    using value_type = T;  // NOLINT(readability-identifier-naming)

    Allocator() = default;
    template <class Other>
    explicit Allocator(const Allocator<Other>& /*other*/) {}
    T* allocate(size_t count) { return reinterpret_cast<T*>(Obtain(count * sizeof(T)) + 1); }
    void deallocate(T* memory, size_t /*count*/) { Recycle(reinterpret_cast<Block*>(memory) - 1); }
    bool operator==(const Allocator&) const = default;
  };

  const std::byte* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  ByteSpan span() const { return {data_, size_}; }
  operator ByteSpan() const { return span(); }  // NOLINT(google-explicit-constructor)

  // The range must lie inside this slice.
  Bytes Slice(size_t offset, size_t size) const;

 private:
  friend class Buffer;

  struct alignas(kCacheLineBytes) Block {
    std::atomic<uint32_t> references;
    size_t capacity;
    Block* next_free;
    const Pool* home;  // of the thread that took it, only ever compared; null if it is not for pooling
  };

  static Block* Obtain(size_t size);
  static void Recycle(Block* block);

  void Swap(Bytes& other) noexcept {
    std::swap(block_, other.block_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  Block* block_ = nullptr;
  std::byte* data_ = nullptr;
  size_t size_ = 0;
};

// Writable, uninitialised memory that starts on a cache line. Fill it, then share it as Bytes.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(size_t size);
  Buffer(Buffer&&) noexcept = default;
  Buffer& operator=(Buffer&&) noexcept = default;
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() = default;

  std::byte* data() const { return bytes_.data_; }
  size_t size() const { return bytes_.size_; }
  std::span<std::byte> span() const { return {data(), size()}; }
  template <class T>
  T* as(size_t offset = 0) const {
    return reinterpret_cast<T*>(data() + offset);
  }

  // Keeps the contents, but may move them. Not after Share().
  void Resize(size_t size) {
    if (bytes_.block_ == nullptr || size > bytes_.block_->capacity) Grow(size);
    bytes_.size_ = size;
  }

  // Shares a range, which must not be written again.
  Bytes Share(size_t offset, size_t size) const { return bytes_.Slice(offset, size); }
  Bytes Freeze() && { return std::move(bytes_); }

 private:
  void Grow(size_t size);

  Bytes bytes_;
};

}  // namespace sheaf
