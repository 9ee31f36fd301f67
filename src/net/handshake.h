// TLS handshakes, on a thread of their own. A server's yields to lookups.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/fork_gate.h"
#include "net/mailbox.h"
#include "net/security.h"
#include "net/tls_stream.h"

namespace sheaf {

class Handshake;

enum class HandshakeSide : uint8_t { kClient, kServer, kGrpcServer };

// A process has one, whose thread starts with the first handshake and ends with the last Security.
//
// In a server it has a small but sure share of a busy processor. It may wait for that at any instruction, so
// it takes no lock that a connection's loop does, touches no socket, and frees what OpenSSL has allocated.
//
// Steps of dialled handshakes, and of those that have begun, go first and in order. After each lot of them,
// one new caller is greeted, the newest: in a long queue, the oldest are about to give up.
class HandshakeThread {
 public:
  // While one lives, handshakes that begin with this identity's present keys run on their own loops. It is
  // for clients that have no lookups to protect yet, and may be many to the one thread.
  class Bypass {
   public:
    explicit Bypass(const Security& security);
    Bypass(const Bypass&) = delete;
    Bypass& operator=(const Bypass&) = delete;
    ~Bypass();

   private:
    const Security security_;
    const std::shared_ptr<const Keys> keys_;
  };

  // The first role settles the priority. A client keeps its own, since its lookups wait for its dials. So
  // does a controller, which makes no lookups, and must greet nodes before they seem dead.
  static std::shared_ptr<HandshakeThread> OfProcess(Role role);
  HandshakeThread(const HandshakeThread&) = delete;
  HandshakeThread& operator=(const HandshakeThread&) = delete;
  ~HandshakeThread();

  // On `loop`, to which the steps return. kUnavailable for want of a thread or a descriptor.
  Result<std::shared_ptr<Handshake>> Begin(EventLoop& loop, std::shared_ptr<const Keys> keys,
                                           HandshakeSide side);

 private:
  friend class Handshake;
  using Queue = std::deque<std::shared_ptr<Handshake>>;

  explicit HandshakeThread(int niceness) : niceness_(niceness) {}

  Status Start();
  // On the thread.
  void Enqueue(std::shared_ptr<Handshake> handshake);
  void RunNext();

  const int niceness_;
  const ProcessGuard guard_;

  // The thread's own.
  Queue begun_;
  Queue callers_;
  size_t left_in_lot_ = 0;
  size_t sweep_at_ = 0;
  bool is_running_ = false;

  std::mutex mutex_;  // which the thread never takes
  std::map<const EventLoop*, std::weak_ptr<Mailbox>> ways_back_;
  std::set<const Keys*> bypassing_;
  std::shared_ptr<Mailbox> inbox_;
  std::unique_ptr<EventLoop> loop_;
};

// One connection's, and used on its loop only.
class Handshake final : public Mailbox::Letter, public std::enable_shared_from_this<Handshake> {
 public:
  struct Step {
    Status status;
    Bytes output;  // for the peer, also after a failure
    // Once it is done.
    std::unique_ptr<RecordLayer> records;  // unless a gRPC caller speaks TLS 1.2
    Grant peer;
    std::unique_ptr<TlsStream> tls;  // only for gRPC
  };
  using Done = std::function<void(Step)>;

  // For a socket that has had events while its handshake is away. The others can wait.
  static constexpr uint32_t kEventsWhileAway = EPOLLRDHUP | EPOLLET;

  ~Handshake() override;

  // Given what the peer has sent since the last step. `done` runs on the loop, never inside this call.
  void Advance(Bytes input, Done done);
  bool is_away() const { return done_ != nullptr; }
  // Whether a server should close the socket, which has these events, without another step. The caller has
  // given up, or the quota has shut the socket down and needs its descriptor.
  bool IsForsaken(const Fd& socket, uint32_t events) const;
  // `done` is dropped, and the step too unless it has begun. Nothing may be called afterwards.
  void Abandon();

 private:
  friend class HandshakeThread;

  Handshake(HandshakeThread& thread, std::weak_ptr<Mailbox> way_back, std::shared_ptr<const Keys> keys,
            HandshakeSide side, bool bypasses);

  void OnDelivered(std::shared_ptr<Letter> self) override;
  void SendOut();
  // On the thread.
  void RunStep();
  Status Compute();

  HandshakeThread& thread_;  // used only on it
  const std::weak_ptr<Mailbox> way_out_;
  const std::weak_ptr<Mailbox> way_back_;
  const std::shared_ptr<const Keys> keys_;
  const HandshakeSide side_;
  const bool bypasses_;  // Its loop then stands in for the thread.
  std::atomic<bool> is_abandoned_ = false;
  Done done_;         // the loop's own
  size_t steps_ = 0;  // that have come back

  // These go back and forth with it.
  bool is_outbound_ = false;
  Bytes input_;
  std::unique_ptr<TlsStream> tls_;
  Step step_;
};

}  // namespace sheaf
