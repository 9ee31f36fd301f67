// OpenSSL's part of one connection, between buffers: the handshake, and the records of TLS 1.2. Those of
// TLS 1.3 are a RecordLayer's.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "net/grant.h"
#include "net/tls_records.h"

struct ssl_st;
struct ssl_ctx_st;
struct bio_st;

namespace sheaf {

// The reason for this thread's first OpenSSL error. Clears them all.
std::string TakeTlsError();

// Not thread-safe: reading and writing share their state. Any failure is final.
class TlsStream {
 public:
  // With the protocol's settings, and no certificates yet.
  static Result<std::shared_ptr<ssl_ctx_st>> NewContext();
  static Result<std::unique_ptr<TlsStream>> Start(ssl_ctx_st* context, bool is_server);
  // A server's, for callers with other libraries: they may speak TLS 1.2, and may know only the root.
  static Result<std::unique_ptr<TlsStream>> StartForGrpc(ssl_ctx_st* context);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream();

  // The peer's next bytes. Only once the last have been used up.
  void Feed(Bytes input) { input_ = std::move(input); }
  bool has_input() const { return !input_.empty(); }

  // True once it is done. A peer that is refused, or that refuses us, gives kPermissionDenied; but a server
  // whose certificate has expired is kUnavailable, since another may do.
  Result<bool> Handshake();
  // After the handshake.
  Grant peer() const;
  // The peer's own certificate, in PEM.
  std::string PeerCertificate() const;
  // Once, after the handshake. It gets the keys and the unused input, and nothing more is read or written
  // here. Null for TLS 1.2.
  Result<std::unique_ptr<RecordLayer>> TakeRecords();

  // These three are for TLS 1.2. False if Read() would need more input.
  bool readable() const;
  // Gives at most one record's bytes, or none if it needs more input.
  Result<size_t> Read(std::span<std::byte> space);
  Status Write(ByteSpan text);

  // What must be sent to the peer after any of those, also one that failed.
  Bytes TakeOutput() { return std::exchange(output_, {}).Freeze(); }

 private:
  TlsStream() = default;

  static int ReadInput(bio_st* bio, char* to, size_t wanted, size_t* taken);
  static int WriteOutput(bio_st* bio, const char* from, size_t size, size_t* written);
  static void NoteSecret(const ssl_st* ssl, const char* line);
  Status Failure() const;

  ssl_st* ssl_ = nullptr;
  Bytes input_;
  size_t input_used_ = 0;
  Buffer output_;
  size_t reads_without_data_ = 0;
  std::optional<TrafficSecret> sending_;
  std::optional<TrafficSecret> receiving_;
};

}  // namespace sheaf
