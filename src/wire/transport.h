// How one thread's read calls reach servers.
#pragma once

#include <cstdint>
#include <span>

#include "model/peers.h"
#include "net/frame.h"

namespace sheaf {

// It carries a call's bytes to a server, and brings back the whole, verified reply. It knows no version, and
// decides neither whom to call nor when to give up.
//
// Each link is closed, opening or open. All methods are for the thread that has its loop's turn, which may be
// a caller's. None waits, and none calls the listener but Poll().
class Transport {
 public:
  // It may use the transport.
  class Listener {
   public:
    // The server has shown who it is, and that it is running.
    virtual void OnOpen(PeerId peer) = 0;
    // An opening or open link has failed, and its calls will get no reply.
    virtual void OnClosed(PeerId peer, const Status& why) = 0;
    // At most once for each call. `reply.header.call` is its number.
    virtual void OnReply(PeerId peer, Frame reply) = 0;

   protected:
    ~Listener() = default;
  };

  virtual ~Transport() = default;

  // Of a closed link. Unless this fails, the link then opens or closes, or stays opening until Close().
  virtual Status Open(PeerId peer, const Peer& server) = 0;
  // The listener hears no more of it.
  virtual void Close(PeerId peer) = 0;
  // Whether all that was sent on an opening or open link has reached the server's machine, as it does when
  // only the process is paused or busy.
  virtual bool ReachesMachine(PeerId peer) const = 0;
  // When part of a reply last came on an open link, if it keeps track. A slow link may take long over one.
  virtual Time LastArrival(PeerId /*peer*/) const { return {}; }

  // On an open link. `call` is as in model/shard_call.h, and `number` is never used again.
  virtual void Send(PeerId peer, uint64_t number, const Bytes& call) = 0;
  // Ends each turn that may have used the transport. Until the next, a reply need wake the loop only if it is
  // from one of `last`, or that is empty. The others may wait for Poll().
  virtual void Flush(std::span<const PeerId> last) = 0;
  // In place of Flush(), for a caller that will do the waiting, and then Poll(). No reply wakes the loop, and
  // that of `last` makes the descriptor readable. With -1 it has done nothing, since it cannot.
  virtual int FlushForCaller(PeerId /*last*/) { return -1; }
  // Hands over the replies that have come without waking the loop.
  virtual void Poll() = 0;
};

}  // namespace sheaf
