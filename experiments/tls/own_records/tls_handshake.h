// OpenSSL's part of a connection: the handshake and the checks of the peer's certificate. It owns no socket.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "net/security.h"
#include "net/tls_records.h"

struct ssl_st;
struct bio_st;
struct x509_st;

namespace sheaf {

inline constexpr std::array<std::pair<Rights, std::string_view>, 4> kRightNames = {
    {{kReadRight, "read"}, {kPublishRight, "publish"}, {kAdminRight, "admin"}, {kNodeRight, "node"}}};

// What a certificate grants, once it has been verified.
Rights RightsOf(const x509_st* certificate);
// The cluster that it is for, or nothing.
std::string ClusterNameOf(const x509_st* certificate);

// The reason for this thread's first OpenSSL error. Clears them all.
std::string TakeTlsError();

// Not thread-safe.
class TlsHandshake {
 public:
  static constexpr size_t kMaxInputBytes = RecordLayer::kMaxRecordBytes;

  // Makes a context's handshakes end in a state that a RecordLayer can take over.
  static void Configure(ssl_ctx_st* context);

  TlsHandshake(const Security& security, bool is_server);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake();

  // Takes the peer's next bytes, at most kMaxInputBytes; a client begins with none. Gives null while more are
  // needed, and at last the record layer, which has been given those that followed the handshake. A peer that
  // is refused, or that refuses us, gives kPermissionDenied.
  Result<std::unique_ptr<RecordLayer>> Advance(ByteSpan input);

  // What must be sent to the peer after each Advance(), also one that failed.
  Bytes TakeOutput() { return std::exchange(output_, {}).Freeze(); }
  // Once it has succeeded.
  Rights peer_rights() const { return peer_rights_; }
  const std::string& peer_cluster() const { return peer_cluster_; }

 private:
  static bio_st* NewBio(TlsHandshake* handshake);
  void NoteSecret(std::string_view key_log_line);
  std::unique_ptr<RecordLayer> HandOver();

  ssl_st* ssl_;
  bool is_server_;
  Rights peer_rights_ = 0;
  std::string peer_cluster_;
  ByteSpan input_;
  Buffer output_;
  std::optional<TrafficSecret> sending_;
  std::optional<TrafficSecret> receiving_;
};

}  // namespace sheaf
