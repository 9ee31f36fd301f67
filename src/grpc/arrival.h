// A gRPC caller from its socket's acceptance until its first plain bytes, and so through its TLS handshake.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "grpc/connection.h"
#include "grpc/pipe.h"
#include "net/connection_quota.h"
#include "net/event_loop.h"
#include "net/socket.h"

namespace sheaf {

// Used on its loop only, which keeps it alive until it opens or closes. That loop serves no calls, and
// leaves OpenSSL's work to the HandshakeThread, so a herd of handshakes delays none.
class GrpcArrival final : public EventLoop::Watcher, public std::enable_shared_from_this<GrpcArrival> {
 public:
  using OnOpen = std::function<void(GrpcPipe pipe, std::string first_bytes)>;

  // `setting` must outlive the loop.
  static Result<std::weak_ptr<GrpcArrival>> Accept(EventLoop& loop, Fd socket, const GrpcSetting& setting,
                                                   OnOpen on_open);

  bool open() const { return !first_bytes_.empty(); }
  void Close();

 private:
  GrpcArrival(EventLoop& loop, GrpcPipe pipe, const GrpcSetting& setting, OnOpen on_open)
      : loop_(loop), setting_(setting), pipe_(std::move(pipe)), on_open_(std::move(on_open)) {}

  void OnEvents(uint32_t events) override;
  void OnLoopGone() override { EndHandshake(); }
  void EndHandshake();
  void OnStep(Handshake::Step step);
  Status Receive();
  Status Keep(std::string_view bytes);
  // Opens, closes or waits, as the work leaves it.
  void Advance(const std::function<Status()>& work);
  GrpcPipe Leave();

  EventLoop& loop_;
  const GrpcSetting& setting_;
  GrpcPipe pipe_;
  std::shared_ptr<Handshake> handshake_;  // until the pipe is open
  ConnectionQuota::Place place_;          // ends before the socket does
  const std::string host_ = PeerHost(pipe_.socket());
  const OnOpen on_open_;
  bool is_parked_ = false;  // with Handshake::kEventsWhileAway
  std::string first_bytes_;
  EventLoop::Timer timer_;
};

}  // namespace sheaf
