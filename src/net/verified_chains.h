// Spares a handshake the check of a certificate that has passed it before.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

struct stack_st_X509;
struct x509_store_ctx_st;

namespace sheaf {

// A cluster's thousands of processes share a few certificates. With one set of authorities, each of which
// vouches only for what it signed itself, the verdict on one depends only on its bytes, its purpose and the
// date. The peer still proves in each handshake that it has the key.
//
// For one set of authorities. Any thread may call it, and none waits for another.
class VerifiedChains {
 public:
  static constexpr size_t kMostKept = 64;

  // As X509_verify_cert, within a handshake.
  bool Verify(x509_store_ctx_st* check);

 private:
  // The certificate's SHA-256, and whether a client showed it.
  using Subject = std::pair<std::array<unsigned char, 32>, bool>;

  std::mutex mutex_;
  std::map<Subject, std::shared_ptr<stack_st_X509>> chains_;  // guarded by mutex_
};

}  // namespace sheaf
