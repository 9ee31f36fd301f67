// One gRPC caller's connection. nghttp2 speaks HTTP/2, and this turns its streams into calls.
//
// A call is judged by its headers, before any of its request is kept, and again before each of its messages
// is served. The certificate is also judged every few seconds. Each byte of a request or a reply is charged
// to the connection's holdings. A call that the caller stops reading or sending is reset, and loses all that
// it held. So is one that trickles while memory is short. If nothing else moves either, the connection ends.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "grpc/call.h"
#include "grpc/gate.h"
#include "grpc/pipe.h"
#include "grpc/request_headers.h"
#include "net/callers.h"
#include "net/connection_quota.h"

struct nghttp2_session;

namespace sheaf {

// A library finds a new router only when a connection ends. But nothing orders the answers on two
// connections. So one first has its caller queue new calls, and gives notice only behind its last answer
// (journal/ending-grpc-connections.md).
struct GrpcRedial {
  // After another router has started: between half of this and all of it, so that DNS has it. 0 means never.
  Duration within = 2min;
  // How long the connection must have had its versions. By then every router has them, or says that it is in
  // doubt.
  Duration settling = 10s;
  // If its lookups take longer to end, it takes calls again, and tries later.
  Duration longest_pause = 100ms;
};

// What a server's connections share.
struct GrpcSetting {
  // Logs and counts it, if the connection ends because the server refuses it.
  void NoteDropped(const std::string& holder, const std::string& host, const Status& why) const;

  Security security;
  std::shared_ptr<Callers> callers;
  GrpcMethods methods;
  std::shared_ptr<MemoryBudget> budget;
  MemoryPart connection_memory;
  GrpcRedial redial;
  std::function<Time()> peer_started_at;
};

// Used on its loop only, which keeps it alive until it closes.
class GrpcConnection final : public EventLoop::Watcher, public std::enable_shared_from_this<GrpcConnection> {
 public:
  static constexpr uint32_t kMaxCalls = 1024;  // at once; a caller's library queues the rest
  static constexpr Duration kLongestStall = 10s;
  static constexpr Duration kLongestStallInShortage = 1s;  // while the budget is used up
  static constexpr Duration kLongestWaitInShortage = 10s;  // for a message that does move

  // `setting` must outlive the connection.
  static Result<std::weak_ptr<GrpcConnection>> Start(const std::shared_ptr<EventLoop>& loop, GrpcPipe pipe,
                                                     std::string_view first_bytes,
                                                     const GrpcSetting& setting);
  ~GrpcConnection() override;

  // Asks the caller to begin no more calls. Those that it began before it heard are served, and the
  // connection closes when the last has ended (RFC 9113, 6.8).
  void GiveNotice();
  // The same, but it takes no more calls, whether or not the caller has heard.
  void Drain();
  // Whether a call is in progress, or its last bytes may be on their way.
  bool is_busy() const;
  void Close();

 private:
  friend class GrpcCall;
  struct Callbacks;

  struct Reply {
    std::vector<Bytes> pieces;  // what is left, the next one last
    std::shared_ptr<Holdings::Charge> charge;
  };
  struct Stream {
    explicit Stream(const std::shared_ptr<Holdings>& holdings) : received(holdings) {}

    bool awaits_caller() const { return !replies.empty() || (reader && reader->buffered() > 0); }

    GrpcCall call;
    RequestHeaders headers;
    const GrpcMethod* method = nullptr;
    std::optional<GrpcMessageReader> reader;  // while messages are wanted
    Holdings::Charge received;                // with the stream itself
    std::list<Reply> replies;
    bool responding = false;  // its response's headers are submitted
    bool has_message = false;
    bool finished = false;
    bool reset = false;
    Duration stalled{};        // by the checks since its last bytes
    Duration awaited{};        // by those since it began to await the caller
    int pings_since_sent = 0;  // since its last bytes, and with its window shut
    GrpcCode code = GrpcCode::kOk;
    std::string error;
  };

  GrpcConnection(const std::shared_ptr<EventLoop>& loop, GrpcPipe pipe, const GrpcSetting& setting);

  void OnEvents(uint32_t events) override;
  void OnReceived(const Status& received);
  Status ReadSome();
  Status Take(std::string_view bytes);
  void NoteProgress(Stream& stream);
  Status StartSession();
  Status SendSettings(bool allows_calls);
  void GoAwayAfter(int32_t last_call);
  void Linger();
  void Transmit();
  // Never within a method's call, which could then re-enter nghttp2, or lose its stream.
  void TransmitSoon();
  Status WriteSome();
  bool OnlyItsWindowIsShut(int32_t id) const;
  void PingBehindShutWindows();
  bool IsUnread(const Stream& stream) const;
  void ResetUnreadHoldUps();
  void WatchForStall();
  void CheckForStall();
  bool AwaitsCaller() const;

  void ReviewLater();
  void Review();

  bool OrderIsDispensable() const;
  void PauseIfDue();
  void GiveNoticeIfQuiet();
  void Resume();

  Stream* Find(int32_t id);
  void OnNewStream(int32_t id);
  void OnHeaders(Stream& stream);
  Status ReadMessages(Stream& stream, std::string_view bytes);
  void Serve(Stream& stream, const std::string& message);
  void OnLastByte(Stream& stream);
  void Reset(Stream& stream, uint32_t http2_error);
  void Refuse(Stream& stream, const Status& why);
  void Refuse(Stream& stream, const GrpcRefusal& refusal);
  void Send(Stream& stream, std::vector<Bytes> framed_message, std::shared_ptr<Holdings::Charge> charge);
  void Finish(Stream& stream, GrpcCode code, std::string_view error, int http_status = 200);

  EventLoop& loop_;
  const std::weak_ptr<EventLoop> weak_loop_;
  const GrpcSetting& setting_;
  GrpcPipe pipe_;
  ConnectionQuota::Place place_;  // ends before the socket does
  const std::string host_;
  GrpcGate gate_;
  const std::shared_ptr<Holdings> holdings_;
  Holdings::Charge unsent_{holdings_};  // in the pipe
  // What is unpacked counts as read. While that is ahead of the turns' shares, further input waits.
  size_t unpacked_ahead_ = 0;
  std::optional<std::string> waiting_input_;
  Holdings::Charge waiting_{holdings_};
  nghttp2_session* session_ = nullptr;
  std::map<int32_t, Stream> streams_;
  ReplyOrder order_;

  uint32_t events_ = EPOLLIN;
  EventLoop::Timer timer_;  // for stalls
  bool awaits_pong_ = false;
  bool watches_for_stall_ = false;
  Duration stalled_{};  // by the checks since any call's last bytes
  Duration receipt_late_{};
  bool a_waiting_call_moved_ = false;  // since the last check
  Time last_progress_;
  EventLoop::Timer review_timer_;
  Duration refused_for_{};  // by the reviews since the certificate last passed
  bool transmits_soon_ = false;
  const Time began_ = Now();
  const Duration redial_delay_;
  Time resumed_at_ = Time::min();
  bool paused_ = false;  // the caller is told to begin no call
  EventLoop::Timer pause_timer_;
  int unconfirmed_settings_ = 0;
  bool has_given_notice_ = false;
  int32_t last_call_ = INT32_MAX;  // that will be taken
  bool lingering_ = false;
  bool closed_ = false;
};

}  // namespace sheaf
