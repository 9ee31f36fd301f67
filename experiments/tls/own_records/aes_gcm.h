// AES-128-GCM, from whichever library is faster on this processor.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace sheaf {

// One key, used in one direction for one message at a time: Start(), any number of Update(), then the end
// that fits the direction. Not thread-safe. The key is erased with the object.
class AesGcm {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  static constexpr size_t kTagBytes = 16;

  enum class Direction { kSeal, kOpen };
  enum class Library { kOpenSsl, kIpsecMb };

  // kIpsecMb where the processor has AES on 512-bit vectors, which OpenSSL 3.0 does not use.
  static Library Fastest();
  // `library` is kOpenSsl or Fastest().
  static std::unique_ptr<AesGcm> Create(const Key& key, Direction direction, Library library = Fastest());
  virtual ~AesGcm() = default;

  // A nonce must never seal two messages.
  virtual void Start(const Nonce& nonce, ByteSpan associated_data) = 0;
  // Writes as many bytes as it reads, to memory apart from them.
  virtual void Update(ByteSpan from, std::byte* to) = 0;
  virtual void EndSealing(std::byte* tag) = 0;
  // Whether the message is authentic. Nothing that Update() wrote may be used unless it is.
  [[nodiscard]] virtual bool EndOpening(const std::byte* tag) = 0;
};

}  // namespace sheaf
