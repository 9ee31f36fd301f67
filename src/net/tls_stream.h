// One connection's TLS, all of it OpenSSL's, between buffers. It owns no socket, so that a frame of many
// records takes one system call.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "net/grant.h"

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

  // False if Read() would need more input.
  bool readable() const;
  // Gives at most one record's bytes, or none if it needs more input.
  Result<size_t> Read(std::span<std::byte> space);
  Status Write(std::span<const ByteSpan> pieces);

  // What must be sent to the peer after any of those, also one that failed.
  Bytes TakeOutput() { return std::exchange(output_, {}).Freeze(); }

 private:
  TlsStream() = default;

  static int ReadInput(bio_st* bio, char* to, size_t wanted, size_t* taken);
  static int WriteOutput(bio_st* bio, const char* from, size_t size, size_t* written);
  Status WriteRecords(ByteSpan text);
  Status Failure() const;

  ssl_st* ssl_ = nullptr;
  Bytes input_;
  size_t input_used_ = 0;
  Buffer output_;
  size_t reads_without_data_ = 0;
  size_t records_under_key_ = 0;
};

}  // namespace sheaf
