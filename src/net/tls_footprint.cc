#include "net/tls_footprint.h"

#include <openssl/ssl.h>

#include <utility>

#include "base/cpu.h"
#include "net/wide_cipher.h"

namespace sheaf {
namespace {

// In OpenSSL 3.0 on 64 bits, the ranges of an SSL that a record touches. Prefetching all of it gains nothing.
constexpr auto kUsedRanges = std::to_array<std::pair<size_t, size_t>>({{0, 0x100},
                                                                       {0x2e0, 0x2e8},
                                                                       {0x4c0, 0x4c8},
                                                                       {0x848, 0x898},
                                                                       {0x918, 0x920},
                                                                       {0x9e8, 0xa28},
                                                                       {0xc58, 0xcf0},
                                                                       {0x12a8, 0x12f8},
                                                                       {0x1ca8, 0x1d98}});
constexpr std::array<size_t, 2> kCipherContextAt = {0x848, 0x878};
constexpr size_t kSessionsFragmentLimitAt = 0x368;
constexpr size_t kCipherContextBytes = 184;
constexpr size_t kBioBytes = 128;
constexpr size_t kSuiteBytes = 64;
constexpr size_t kMethodBytes = 200;

[[gnu::always_inline]] inline void PrefetchRange(const void* object, size_t begin, size_t end) {
  for (; begin < end; begin += kCacheLineBytes) Prefetch(object, begin);
  Prefetch(object, end - 1);
}

}  // namespace

void TlsFootprint::Learn(const SSL* ssl) {
  if (OPENSSL_version_major() != 3 || OPENSSL_version_minor() != 0) return;
  ssl_ = ssl;
  bio_ = SSL_get_rbio(ssl);
  session_ = SSL_get_session(ssl);
  suite_ = SSL_get_current_cipher(ssl);
  method_ = SSL_get_ssl_method(ssl);
  for (size_t way = 0; way < ciphers_.size(); ++way) {
    ciphers_[way].context =
        Load<const void*>(reinterpret_cast<const std::byte*>(ssl) + kCipherContextAt[way]);
    if (const void* key = TakeNewestWideKey(/*sealing=*/way == 1)) ciphers_[way].key = key;
  }
}

void TlsFootprint::Prefetch(bool sealing) const {
  if (ssl_ == nullptr) return;
  const Cipher& cipher = ciphers_[sealing ? 1 : 0];
  PrefetchRange(cipher.context, 0, kCipherContextBytes);
  PrefetchRange(bio_, 0, kBioBytes);
  sheaf::Prefetch(session_, kSessionsFragmentLimitAt);
  PrefetchRange(suite_, 0, kSuiteBytes);
  PrefetchRange(method_, 0, kMethodBytes);
  for (const auto& [begin, end] : kUsedRanges) PrefetchRange(ssl_, begin, end);
  if (cipher.key != nullptr) PrefetchRange(cipher.key, 0, kWideKeyBytes);
}

}  // namespace sheaf
