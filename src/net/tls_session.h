// TLS as a transformation of bytes. It owns no socket, so that a whole frame costs one system call rather
// than one for each 16 KiB record.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "net/security.h"

struct ssl_st;
struct bio_st;
struct x509_st;

namespace sheaf {

inline constexpr std::array<std::pair<Rights, std::string_view>, 4> kRightNames = {
    {{kReadRight, "read"}, {kPublishRight, "publish"}, {kAdminRight, "admin"}, {kNodeRight, "node"}}};

// What a certificate grants, once it has been verified.
Rights RightsOf(const x509_st* certificate);

// The reason for this thread's first OpenSSL error. Clears them all.
std::string TakeTlsError();

// Not thread-safe.
class TlsSession {
 public:
  TlsSession(const Security& security, bool is_server);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Borrows bytes from the peer until Decrypt() has returned 0.
  void Feed(ByteSpan ciphertext) { input_ = ciphertext; }
  // Advances the handshake, then fills `out` as far as it can. 0 means that more input is needed. A peer that
  // is refused, or that refuses us, gives kPermissionDenied.
  Result<size_t> Decrypt(std::span<std::byte> out);

  bool established() const { return established_; }
  // Once established.
  Rights peer_rights() const { return peer_rights_; }
  Status Encrypt(std::span<const ByteSpan> pieces);

  // What must be sent to the peer. Any of the calls above may add to it, also when it fails.
  Bytes TakeOutput() { return std::exchange(output_, {}).Freeze(); }

 private:
  Status Handshake();
  // Ok if the call that returned `result` only wants more input.
  Status Explain(int result);

  static bio_st* NewBio(TlsSession* session);

  ssl_st* ssl_;
  bool is_server_;
  bool established_ = false;
  Rights peer_rights_ = 0;
  ByteSpan input_;
  Buffer output_;
};

}  // namespace sheaf
