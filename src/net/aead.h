// AES-128-GCM with a full tag, from the system's libraries. journal/sealed-records.md has the figures.
#pragma once

#include <array>
#include <span>

#include "base/bytes.h"

struct IMB_MGR;
struct evp_cipher_ctx_st;

namespace sheaf {

// One key, which both seals and opens, for one thread at a time. It is erased with the object.
//
// With intel-ipsec-mb nothing here allocates, and only a forged message fails. With OpenSSL any call fails if
// memory is short or IsOpenSslGone().
class Aead {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  static constexpr size_t kTagBytes = 16;
  // Of a text, and of its associated data.
  static constexpr size_t kMaxBytes = size_t{1} << 30;

  // From slowest to quickest. A machine that has one has all before it.
  enum class Library : uint8_t { kOpenSsl, kIpsecMbAvx2, kIpsecMbAvx512 };
  // kOpenSsl if intel-ipsec-mb is not installed, or OpenSSL is in FIPS mode. The first call loads the
  // library, so make it after PrepareOpenSsl(), and under HoldForks. Loading certificates does.
  static Library Quickest();

  explicit Aead(Library library = Quickest());
  Aead(const Aead&) = delete;
  Aead& operator=(const Aead&) = delete;
  ~Aead();

  // Expands a key, in place of any other. Until that has succeeded, nothing is sealed or opened.
  [[nodiscard]] bool SetKey(const Key& key);

  // Writes the pieces, joined and encrypted, and then the tag. A piece lies exactly where its ciphertext
  // goes, or apart from all that is written. The caller sees to it that no key meets a nonce twice.
  [[nodiscard]] bool Seal(const Nonce& nonce, ByteSpan associated, std::span<const ByteSpan> pieces,
                          std::byte* to);
  // `sealed` ends with its tag. If it is authentic, its text is then at `to`, which is its start or apart
  // from it. Otherwise nothing of the text is left there.
  [[nodiscard]] bool Open(const Nonce& nonce, ByteSpan associated, ByteSpan sealed, std::byte* to);

 private:
  alignas(kCacheLineBytes) std::array<std::byte, 1024> expanded_;  // by intel-ipsec-mb
  IMB_MGR* const manager_;                                         // null for OpenSSL
  evp_cipher_ctx_st* context_ = nullptr;                           // OpenSSL's
  bool has_key_ = false;
};

}  // namespace sheaf
