// The scattered memory that OpenSSL needs for one connection's next record. A quiet connection's is cold, and
// OpenSSL would miss its lines one after another. journal/cold-calls.md has the gain.
#pragma once

#include <array>

struct ssl_st;

namespace sheaf {

// It knows only OpenSSL 3.0's layout. The addresses are prefetched and never followed, so one that is wrong
// or stale costs only time.
class TlsFootprint {
 public:
  // After each step of the handshake, on the same thread.
  void Learn(const ssl_st* ssl);
  void Prefetch(bool sealing) const;

  // An EVP_CIPHER_CTX, or null if the layout is not known.
  const void* cipher_context(bool sealing) const { return ciphers_[sealing ? 1 : 0].context; }

 private:
  struct Cipher {
    const void* context = nullptr;
    const void* key = nullptr;
  };

  const ssl_st* ssl_ = nullptr;
  const void* bio_ = nullptr;
  const void* session_ = nullptr;
  const void* suite_ = nullptr;
  const void* method_ = nullptr;
  std::array<Cipher, 2> ciphers_;  // to open, and to seal
};

}  // namespace sheaf
