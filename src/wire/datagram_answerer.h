// A serving thread's side of datagram calls. It owns no socket, thread or clock.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <unordered_map>

#include "net/caller_meter.h"
#include "wire/datagram_format.h"
#include "wire/outbox.h"

namespace sheaf {

// It joins pieces into calls, cuts replies into slices, and keeps each reply for a moment, so that what is
// lost can be asked for again. Whatever it forgets costs the reader only another call.
class DatagramAnswerer {
 public:
  // One sender, while it is in use. It stands for a connection.
  struct Session {
    Session(const Pass& shown, const Aead::Key& key);
    Session(const Session&) = delete;
    Session& operator=(const Session&) = delete;
    ~Session();

    const Pass pass;
    const ModelScope models;
    CallerMeter meter;
    bool has_joined = false;  // the user's, for the meter

    // The answerer's.
    Aead::Key reply_key;
    bool must_renew = false;
    bool was_used = true;  // since the last EndTheIdle()
  };

  struct Call {
    std::shared_ptr<Session> session;
    Frame frame;
  };

  // At most `most_bytes` of replies and unfinished calls are kept. `seed` is secret.
  DatagramAnswerer(std::shared_ptr<const EntryRules> rules, size_t most_bytes, uint64_t seed,
                   Secrets::Draw draw = DrawSecret);

  CallOpener& opener() { return opener_; }
  Outbox& outbox() { return outbox_; }
  size_t kept_bytes() const { return kept_bytes_; }
  // Of the calls that await Answer().
  size_t working_bytes() const { return working_bytes_; }

  // As the opener's. If the cluster is another, it also forgets every call.
  void Follow(std::shared_ptr<const EntryRules> rules);
  // Returns the call that the datagram completes, if any.
  std::optional<Call> Receive(const Arrival& arrival, Time now, int64_t unix_s);
  void Answer(const Session& session, WholeFrame reply, Time now);
  // Forgets what has been kept long enough. Call it after receiving, since what is unread may ask for it.
  void Expire(Time now);
  // Ends the sessions that have sent nothing since the last time, whose keys and replay windows stay, and the
  // calls that have been working since then.
  void EndTheIdle();

 private:
  using Key = std::pair<const Session*, uint64_t>;
  using Expiries = std::multimap<Time, Key>;

  struct Hash {
    size_t operator()(const Key& key) const {
      return Mix(Mix(reinterpret_cast<uintptr_t>(key.first) ^ seed) ^ key.second);
    }
    uint64_t seed;
  };

  // Arriving, working or answered.
  struct Exchange {
    std::shared_ptr<Session> session;
    Way way;
    PieceText terms;  // from its latest piece, but with the latest round
    std::optional<PartialFrame> arriving;
    std::optional<WholeFrame> reply;
    uint16_t reply_number = 0;
    size_t slices_left = 0;  // that may still be asked for
    size_t bytes = 0;
    bool is_overdue = false;
    std::optional<Expiries::iterator> expiry;  // none while it is working
  };

  std::optional<Call> OnPiece(const std::shared_ptr<Session>& session, const Arrival& arrival, ByteSpan text,
                              Time now);
  void OnAsk(const Session& session, const Way& way, const AskText& ask, Time now);
  void Echo(const Session& session, const Arrival& arrival, const ProbeText& probe);
  void SendSlices(const Exchange& exchange, const SliceSet& wanted);
  void Send(const Session& session, const Way& way, ReplyText label, const WholeFrame::Part& part = {});
  void Keep(Exchange& exchange, size_t bytes, Time until);
  void StopKeeping(Exchange& exchange);
  void Forget(Key key);
  void Trim();

  CallOpener opener_;
  ReplySealer sealer_;
  const Secrets::Draw draw_;
  const size_t most_bytes_;
  Outbox outbox_;
  std::unordered_map<Key, Exchange, Hash> exchanges_;
  Expiries expiries_;  // of replies
  // Apart, so that calls which are never finished, and so never counted, push out no reply.
  Expiries unfinished_;
  size_t kept_bytes_ = 0;
  size_t working_bytes_ = 0;
  uint16_t replies_ = 0;
};

}  // namespace sheaf
