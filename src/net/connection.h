// A stream of frames over one socket, with or without TLS.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "net/caller_meter.h"
#include "net/connection_quota.h"
#include "net/event_loop.h"
#include "net/frame.h"
#include "net/memory_budget.h"
#include "net/security.h"
#include "net/socket.h"

namespace sheaf {

class Dialler;
class Handshake;
class RecordLayer;

// Its loop reads it and runs its handlers. Any thread may send: the sender does the write itself, while the
// bytes are still in its cache, and the loop only writes what the kernel would not take at once.
//
// The loop moves a TLS handshake's bytes, and the process's HandshakeThread does the rest of it.
//
// It opens once each side has accepted the other's Hello. A refusal closes it with kUnavailable, as any other
// failure to connect does, and no call has then been sent.
// Once either side's certificate has expired, it ends as soon as anything arrives or is sent. So it does
// within seconds of its peer's authority being removed. If its own certificate has been renewed, it ends at a
// random time before the old one expires, so that not all connections end together.
//
// An accepted connection applies back-pressure. It stops handing frames over while too much output is unsent
// or too much input is on loan, so a peer that floods or stops reading holds a bounded amount of memory.
class Connection final : public EventLoop::Watcher,
                         public LocalIdentity::Observer,
                         public std::enable_shared_from_this<Connection> {
 public:
  struct Handlers {
    std::function<void(Connection&, Frame)> on_frame;
    // Called once, unless Close() came first.
    std::function<void(const Status&)> on_close;
    // Optional: both hellos were accepted. It comes before any frame.
    std::function<void(Connection&)> on_open;
    // Optional: just before on_close, if that is for a refusal by either side, at the start or later.
    std::function<void(const Refusal&)> on_refusal;
    // Optional: given the dialler's purpose, the loop that is to serve the connection from then on.
    std::function<EventLoop*(uint16_t purpose)> choose_loop;
    // Optional: covers a caller's unfinished frame and unread replies, unless it may publish or is a node. A
    // connection that would overdraw it is closed, and so is one that stalls while it is short.
    std::shared_ptr<MemoryBudget> budget;
    // Optional: the same for the other callers.
    std::shared_ptr<MemoryBudget> bulk_budget;
  };

  // The longest payload from a caller that may neither publish nor act as a node. The largest read call fits.
  static constexpr size_t kMaxReaderPayloadBytes = size_t{16} << 20;
  // A peer whose machine takes our bytes may say nothing for this long. Then it may be its replies that are
  // lost.
  static constexpr Duration kLongestSilence = 10s;

  // On the loop's thread. No handler runs before these return. The loop keeps the connection until it closes.
  // A host name is looked up on another thread, and each of its addresses is tried until one opens.
  static Result<std::shared_ptr<Connection>> Dial(EventLoop& loop, const std::string& address,
                                                  const Security& security, Handlers handlers,
                                                  DialIntent intent = {});
  static Result<std::shared_ptr<Connection>> Accept(EventLoop& loop, Fd socket, const Security& security,
                                                    Handlers handlers);
  ~Connection() override;

  // Any thread. Frames leave in order, once the connection is open; after it has closed they are dropped.
  // A reply carries health(), unless the server `was_cut_off` when it began to answer.
  void Send(uint16_t type, uint64_t call, const Payload& payload, Code code = Code::kOk,
            bool was_cut_off = false, Reason reason = Reason::kNone);
  void SendError(uint16_t type, uint64_t call, const Status& error, bool was_cut_off = false);
  Health health() const { return accepted_ ? security_.identity().health() : Health::kServing; }
  size_t unsent_bytes() const { return unsent_bytes_.load(std::memory_order_relaxed); }
  bool is_backlogged() const { return unsent_bytes() > kMaxUnsentBytes; }
  // kOverloaded if a reply with so many bytes of rows should give way to that error.
  Status CheckRoomToQueue(size_t bytes) const;
  // Counts a received payload towards back-pressure, from a handler, until it is returned from any thread.
  void Borrow(size_t bytes) { borrowed_bytes_.fetch_add(bytes + kLoanOverhead); }
  void Return(size_t bytes);

  // The loop's thread only.
  void Close();
  bool open() const { return open_; }
  // What arrives while it is muted does not wake the loop, and waits for Poll(). A hang-up is still served.
  void Mute(bool muted);
  int descriptor() const { return socket_.get(); }
  void Poll() { Serve(EPOLLIN); }
  // All that was written has reached the peer's machine, whether or not its process has read it.
  bool Delivered() const { return socket_.valid() && AllAcknowledged(socket_); }
  bool LosesPackets() const { return socket_.valid() && IsBackingOff(socket_); }
  Time last_arrival() const { return arrived_; }
  SendProgress send_progress() const { return SendProgressOf(socket_); }
  void LimitRate(std::optional<double> bytes_per_s) const { LimitSendRate(socket_, bytes_per_s); }
  Rights peer_rights() const { return peer_grant_.rights; }
  const ModelScope& peer_models() const { return peer_grant_.models; }
  // Once open: the peer's latest.
  const Hello& peer() const { return peer_; }
  // The name in the peer's certificate. Any thread, once open.
  const std::string& peer_holder() const { return peer_grant_.holder; }
  // Of an accepted connection; any thread.
  const std::string& peer_host() const { return peer_host_; }
  CallerMeter& meter() { return meter_; }

 private:
  static constexpr size_t kLoanOverhead = size_t{16}
                                          << 10;  // at least the block that the payload keeps alive
  static constexpr size_t kMaxHelloBytes = 4096;
  static constexpr size_t kMaxBorrowedBytes = size_t{32} << 20;
  static constexpr size_t kMaxUnsentBytes = size_t{8} << 20;
  static constexpr Rights kBulkRights = kPublishRight | kNodeRight;

  struct Outgoing {
    FrameHeader header;
    Bytes payload;
  };

  Connection(EventLoop& loop, Security security, Handlers handlers, bool accepted);

  // Short enough to need no memory itself.
  static Status OutOfMemory() { return {Code::kUnavailable, "out of memory"}; }

  void OnEvents(uint32_t events) override;
  void OnLoopGone() override;
  void OnClusterChanged() override;
  Status Attach();
  void Detach();
  void Serve(uint32_t events);
  void OnDialled(Result<Fd> socket, SocketAddresses others);
  bool DialOthers();
  Status Begin(Fd socket);
  Status Receive();
  Result<size_t> ReceiveInto(std::span<std::byte> space);
  // Any thread may call these two, once it is open. The second returns when the first certificate ends.
  bool IsReviewDue(Time now) const;
  Result<int64_t> JudgeCertificates(const Keys& latest) const;
  Status ReviewCertificates();
  void AdvanceHandshake(Bytes input);
  Status OnHandshaken(std::unique_ptr<RecordLayer> records, Grant peer);
  Result<bool> OpenRecord();
  Status Admit(const FrameHeader& header);
  Status AwaitRest(size_t frame_bytes);
  void Greet();
  Status OnHello(const Frame& frame);
  Status Reconsider();
  std::optional<Refusal> Judge(const Hello& peer) const;
  Status Refuse(const Refusal& refusal);
  Status TakePlace();
  void BecomeOpen();
  Status Deliver();
  void MoveTo(EventLoop& loop);
  bool PauseIfCongested();
  void WatchForStall();
  void FailUnless(const Status& status);
  void SendLastWord(std::string_view why, Code code = Code::kPermissionDenied);

  Hello OwnHello() const;

  // These need mutex_.
  void DropSocket();
  void TransmitHello(const Hello& hello);
  bool AnnounceChange();
  void Transmit(const FrameHeader& header, const Bytes& payload);
  size_t Offer(std::span<const ByteSpan> pieces) { return unsent_.empty() ? Write(pieces) : 0; }
  void Emit(const Bytes& bytes);
  void Queue(Bytes bytes);
  void Abort();
  void Flush();
  size_t Write(std::span<const ByteSpan> pieces);
  bool Congested() const;
  void ResumeIfRelieved();
  void UpdateEvents();

  const bool accepted_;
  const Security security_;
  Handlers handlers_;
  std::weak_ptr<Dialler> dialler_;
  SocketAddresses other_addresses_;  // to try if this one does not open
  FrameReader reader_;
  std::shared_ptr<const Keys> keys_;  // those of its handshake
  Grant peer_grant_;
  std::string peer_host_;
  std::optional<int64_t> outdated_unix_s_;
  uint64_t changes_judged_ = 0;  // of the identity
  Time arrived_;                 // of the last bytes read
  Time drained_ = Now();         // whatever is still unread came later

  // The loop's thread may read the fields below without the mutex where only it writes them.
  std::mutex mutex_;
  EventLoop* loop_;
  Fd socket_;                             // none while dialling, and once closed
  ConnectionQuota::Place place_;          // it ends before the socket does
  std::shared_ptr<Handshake> handshake_;  // during the handshake
  std::unique_ptr<RecordLayer> records_;  // after it; the loop receives without the mutex
  bool handshaking_ = false;
  MemoryBudget::Share share_;
  size_t awaited_bytes_ = 0;  // of a large frame that has begun to arrive
  DialIntent intent_;
  Hello peer_;
  uint64_t changes_announced_ = 0;  // of the identity
  bool closed_ = false;
  bool open_ = false;
  bool watched_ = false;
  bool muted_ = false;
  bool watches_for_stall_ = false;
  bool has_flushed_ = false;   // since it last looked for a stall
  bool has_received_ = false;  // likewise; only the loop touches it
  uint32_t events_ = 0;
  std::vector<Outgoing> early_;  // sent before the connection opened
  std::deque<Bytes> unsent_;
  std::atomic<bool> paused_ = false;
  std::atomic<size_t> unsent_bytes_ = 0;
  // Every call touches these, so they lie together.
  bool outdated_ = false;
  std::atomic<Time> review_at_{};           // by the steady clock, since the other may be set back
  std::atomic<int64_t> review_unix_s_ = 0;  // or sooner, at a certificate's date
  std::atomic<size_t> borrowed_bytes_ = 0;
  CallerMeter meter_;
};

}  // namespace sheaf
