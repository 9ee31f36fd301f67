// An accepted socket that carries plain bytes, through TLS unless the cluster is insecure.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/file.h"
#include "net/handshake.h"
#include "net/security.h"
#include "net/tls_stream.h"

namespace sheaf {

// It never blocks. One thread at a time. Any failure is final.
class GrpcPipe {
 public:
  // With no keys, it is open at once.
  GrpcPipe(Fd socket, std::shared_ptr<const Keys> keys)
      : socket_(std::move(socket)), keys_(std::move(keys)) {}

  const Fd& socket() const { return socket_; }
  // Whether the handshake, if there is one, is done.
  bool open() const { return !keys_ || peer_; }
  // Once open. Empty if insecure.
  std::string PeerCertificate() const { return certificate_; }
  std::optional<Grant> peer() const { return peer_; }

  // Reads the socket once, and hands over what that brings: until it is open, the handshake's bytes.
  Status Receive(const std::function<Status(std::string_view)>& take);
  // Sends the step's output. If that ends the handshake, hands over what has come after it.
  Status OnStep(Handshake::Step step, const std::function<Status(std::string_view)>& take);
  // Once open, and only if nothing is unsent.
  Status Write(std::string_view text);
  Status Flush();
  void Close() { socket_ = Fd(); }
  bool has_unsent() const { return !unsent_.empty(); }

 private:
  Status DecryptAndAnswer(const std::function<Status(std::string_view)>& take);
  Status Decrypt(const std::function<Status(std::string_view)>& take);
  void Queue(Bytes output);

  Fd socket_;
  std::shared_ptr<const Keys> keys_;  // those of its handshake
  // Once a handshake is done.
  std::optional<Grant> peer_;
  std::string certificate_;
  std::unique_ptr<TlsStream> tls_;        // if the caller speaks TLS 1.2
  std::unique_ptr<RecordLayer> records_;  // otherwise
  Bytes unsent_;
};

}  // namespace sheaf
