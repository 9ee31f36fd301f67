// Gets one good reply, from any of several servers. It owns no socket, thread or clock.
#pragma once

#include <bit>
#include <optional>

#include "flight/paths.h"

namespace sheaf {

class Flight;

// It has one question: it lacks a reply, so whom does it ask next, and when?
//
// 1. It asks the best of its usual servers that it has not tried. It turns to a last resort only if none of
//    those can be expected to have the rows.
// 2. Leaving a broken server is free: one that hangs up, lacks the rows, is unhealthy or is silent.
// 3. Leaving one that is late, or that has refused because it is busy, costs a hedge.
// 4. With nobody to ask, it has one dialled, and goes round again for a while.
//
// A router's partial reply is a refusal that leaves some rows. The fullest is used if no whole one comes.
class Call final : public Asker {
 public:
  enum class State : uint8_t { kUnsent, kOpen, kAnswered, kFailed };

  // For accounts of it.
  struct History {
    Time started;
    uint32_t first_slot = 0;  // the first server that it waited for; not one that refused at once
    Time first_sent;
    Time last_sent;
    Time answered_at;  // when the reply reached this machine
  };

  // `number` is its place in the flight's rows.
  Call(Flight& flight, uint32_t number, uint32_t shard, Choices choices)
      : flight_(flight), choices_(choices), number_(number), shard_(shard) {}

  void Start(Time now);
  // While it is open: after its flight has had news, and at act_at().
  void Advance(Time now);
  // It ends with its fullest part, if it has one.
  void SettleForPart();
  // Before it is destroyed.
  void Abandon();

  State state() const { return state_; }
  bool is_open() const { return state_ == State::kOpen || state_ == State::kUnsent; }
  bool is_answered() const { return state_ == State::kAnswered; }
  bool is_routed() const { return shard_ == kAnyShard; }
  uint32_t shard() const { return shard_; }
  const Choices& choices() const { return choices_; }
  Time act_at() const { return act_at_; }
  // The server that it waits for, if there is exactly one.
  std::optional<PeerId> OnlyAwaited() const;
  // Whether none of its usual servers can be expected to have the rows.
  bool is_stranded() const { return is_stranded_; }
  // Whether none of them is open.
  bool IsOutOfReach() const;
  bool IsAnyInFirstDial() const;
  // Whether each of them is closed, or is late and has said nothing since.
  bool AwaitsOnlySilence(Time now) const;

  // For accounts of it. The masks have a bit for each of its choices.
  const History& history() const { return history_; }
  uint64_t asked() const { return asked_; }
  uint64_t ever_refused_by() const { return ever_refused_by_; }
  uint32_t hedges() const { return std::max(std::popcount(asked_), 1) - 1; }
  // The last, or ok.
  const Status& refusal() const { return refusal_; }
  // Why the reader could not answer it itself, or empty.
  const std::string& own_refusal() const { return own_refusal_; }
  // Why it has failed, or would if it ended now.
  Status WhyUnanswered() const;

  void OnReply(uint32_t slot, PeerId peer, Frame reply, Time now) override;
  void OnLost(uint32_t slot, const Status& why, bool was_silent) override;

 private:
  struct Pick {
    std::optional<uint32_t> slot;
    Standing standing = Standing::kClosed;
  };

  Pick Choose(Time now);
  void MoveOn(Time now);
  void Rest(Time now);
  void Hedge(Time now);
  void SendTo(uint32_t slot, Time now);
  bool PayForHedge(Time now);
  bool CouldAnswer(PeerId peer, Time now) const;
  Time HedgeAt(Time now) const;
  void OnRefused(uint32_t slot, const Status& why, Time now);
  void KeepPart(const ShardReplyHeader& header, Bytes reply);
  bool HaveAllRefused() const;
  bool IsLongLost(Time now) const;
  bool AwaitsAFirstDial() const;
  bool MayYetHaveAWholeReply() const;
  void End(State state);

  Flight& flight_;
  const Choices choices_;
  const uint32_t number_;
  const uint32_t shard_;
  State state_ = State::kUnsent;
  bool is_stranded_ = false;
  bool has_new_part_ = false;
  bool must_pay_ = false;      // for its next attempt, since its last was refused by a busy server
  bool outwaits_cut_ = false;  // a silent link was replaced under it
  uint32_t last_slot_ = 0;
  uint64_t asked_ = 0;
  uint64_t awaited_ = 0;
  uint64_t refused_by_ = 0;  // in this round
  uint64_t ever_refused_by_ = 0;
  uint64_t lacked_by_ = 0;
  Hedging::Wait wait_;  // of its last attempt
  Time act_at_ = kNever;
  Time rests_until_;  // before its next round
  History history_;
  Time give_up_at_;  // if it has nowhere to go
  Bytes message_;
  Status refusal_;
  std::string own_refusal_;
  Bytes part_;
  size_t part_lacks_ = SIZE_MAX;
};

}  // namespace sheaf
