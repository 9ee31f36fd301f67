// One thread's connections to its peers, kept open ahead of need, under a HedgedCaller.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/random.h"
#include "net/connection.h"
#include "net/handshake_pacer.h"
#include "routing/hedged_caller.h"
#include "routing/peers.h"

namespace sheaf {

// A link counts as connected only once the peer has answered a probe, since the kernel accepts connections
// for a paused process too. Used on its loop only.
class Links final : private HedgedCaller::Transport {
 public:
  struct Options {
    Security security;
    uint16_t type;  // of every call
    HedgedCaller::Defences defences;
    HedgedCaller::Counters& counters;
    // The peer could not be reached, or has no address. It will be tried again.
    std::function<void(PeerId)> on_failure;
    // Optional: the user's own timed work. It runs after the caller's.
    std::function<Time()> next_tick;
    std::function<void(Time now)> tick;
  };

  Links(EventLoop& loop, Options options);
  Links(const Links&) = delete;
  Links& operator=(const Links&) = delete;
  ~Links();

  // Connects to the `wanted` peers in order, until `enough` of them are up or on their way. Drops the
  // unwanted.
  void Keep(const std::vector<Peer>& peers, std::vector<PeerId> wanted, size_t enough);

  HedgedCaller& caller() { return caller_; }
  // After any direct use of caller(), or any change to next_tick().
  void Rearm();

  bool any_connected() const;
  // Whether every link has had its first try.
  bool settled() const;
  const Status& last_error() const { return last_error_; }

 private:
  struct Link {
    std::string name;  // of the address
    std::optional<SocketAddress> address;
    std::shared_ptr<Connection> connection;
    bool ready = false;
    bool waiting = false;  // to dial again
    int failures = 0;      // in a row
    EventLoop::Timer timer;
  };

  void Send(PeerId peer, uint64_t attempt, const Payload& payload) override;
  void Reconnect(PeerId peer) override;

  void DialAsNeeded();
  void Dial(PeerId peer);
  void OnFrame(PeerId peer, Frame frame);
  void OnFailure(PeerId peer, const Status& why);
  void Hang(Link& link);
  void WaitBeforeDialling(PeerId peer);

  EventLoop& loop_;
  Options options_;
  HedgedCaller caller_;
  HandshakePacer pacer_{loop_};
  std::vector<Link> links_;  // by PeerId
  std::vector<PeerId> wanted_;
  size_t enough_ = 0;
  Status last_error_;
  Time tick_at_ = kNever;
  EventLoop::Timer tick_timer_;
  Random random_{RandomSeed()};
};

}  // namespace sheaf
