// A batch on its way: which calls have ended, and which lookups can therefore be answered. It owns no socket,
// thread or clock.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "batch/batch.h"
#include "calls/hedged_caller.h"
#include "engine/path_chooser.h"

namespace sheaf {

//   Add() each lookup -> Plan() -> StartCalls() and Settle(), again whenever has_news() or at review_at()
//
// A lookup is answered as soon as its whole batch is; if some call is slow, as soon as its own calls are.
//
// With kIfCurrent, an answer also needs a server's word that the version is current, which any reply gives. A
// lookup that needs no call gets it by a question, a call for no rows. That goes to one shard after another
// until one answers; if none does, the lookup fails. A node that says that it is cut off is believed only
// if questions soon find nobody better, and not while a client has only just dialled another. Nor is it once
// another has said that the version was removed: lookups then wait for the view that shows that, or fail.
// An answer on such a node's word alone, or a part on nobody's, is in_doubt().
class PendingBatch {
 public:
  struct Answered {
    PendingLookup lookup;
    AnswerPtr answer;
    uint32_t member = 0;
  };
  // A server has told of a later version than the batch's.
  struct Newer {
    uint64_t number = 0;
    PeerId teller = 0;
    bool required = false;  // the lookups must start again
  };

  struct LostShard {
    uint32_t shard;
    bool refused;  // or else out of reach
  };

  // `flags` are those of every call. The caller and the chooser must outlive this.
  PendingBatch(HedgedCaller& caller, PathChooser& paths, VersionPtr version,
               std::shared_ptr<const HotCache> cache, uint16_t flags);
  PendingBatch(const PendingBatch&) = delete;
  PendingBatch& operator=(const PendingBatch&) = delete;
  // Cancels its calls. Its lookups must have been taken.
  ~PendingBatch();

  // Whether it has room for the lookup, and the lookup would not suffer from the others' deadlines.
  bool Suits(const PendingLookup& lookup, Time now) const;
  // Whether the version can answer it. If not, Settle() gives the reason, once the version is known to be
  // current.
  bool Add(PendingLookup&& lookup);
  // Before Plan(). Makes a router's batch wait for a node's word, as a client's does.
  void RequireWord() {
    word_ = Word::kNone;
    heeds_doubt_ = true;
  }
  // `patience` is what its calls offer, if their deadline allows.
  void Plan(size_t router_turn, Duration patience, Time now);
  // As many as keep the bytes asked for and not yet received within a bound. The routed call goes first.
  void StartCalls(Time now);
  // While others wait, no call does for a shard that has long been silent. With kAllowPartial none ever does.
  // A client's calls wait for first dials all the same, unless that holds up other lookups or rows.
  void GiveWay(bool others_wait);
  // While connections are made that would let it start again, its lookups keep waiting.
  void AwaitNodes(bool awaits) { awaits_nodes_ = awaits; }
  // Moves the lookups that have nothing more to wait for to `answered`.
  void Settle(Time now, std::vector<Answered>& answered);
  // Gives away all the lookups that it still has.
  std::vector<PendingLookup> TakeLookups();
  // Where the time went, for one that Settle() has just answered.
  std::string Trace(const Answered& answered, Time now) const;

  // Those whose replicas have said so since this was last asked.
  std::vector<uint32_t> TakeCrowdedShards() { return std::exchange(crowded_shards_, {}); }
  // Likewise, those whose calls have failed.
  std::vector<LostShard> TakeLostShards() { return std::exchange(lost_shards_, {}); }
  // Who has overruled a cut-off server by telling of a removal, and so has a newer view. It is given once.
  std::optional<PeerId> TakeOverruler() {
    return IsOverruled() ? std::exchange(overruler_, {}) : std::nullopt;
  }

  bool has_news() const { return has_news_; }
  Time review_at() const { return review_at_; }
  bool empty() const { return waiting_ == 0; }
  Time started() const { return started_; }
  Time earliest_deadline() const { return earliest_deadline_; }
  uint16_t flags() const { return flags_; }
  const BatchPath& path() const { return path_; }
  // The longest that a shard node has kept one of its calls waiting.
  Duration node_wait() const { return node_wait_; }
  const VersionRoutes& version() const { return batch_->version(); }
  ByGroup<Demand> demand() const { return batch_->demand(); }
  const Newer& newer() const { return newer_; }
  bool awaits_a_router() const;
  // Whether no router in reach had all the rows of some call, or it has failed because one had not.
  bool RoutersLackAShard(Time now) const;
  // Likewise for the version or its model, and of questions too.
  bool RoutersLackTheVersion() const;
  bool WasAnsweredByARouter() const;
  // One with no connected replica.
  bool CallsAShardOutOfReach() const;
  // None of the routers that it knew of is connected, and there are others now.
  bool CallsRoutersThatMoved() const;
  // Whose reply is likely to come last, while nothing can be done before it comes.
  std::optional<PeerId> LastAwaited() const;
  // Whether a call that has no answer has been refused so, by a router or else by a shard node.
  bool WasRefused(bool routed, Code code) const;
  size_t waiting() const { return waiting_; }
  size_t call_count() const { return batch_->call_count(); }
  const PendingLookup& last_added() const { return entries_.back().lookup; }

 private:
  class Call;
  struct Entry {
    PendingLookup lookup;  // `done` is null once it has been given away
    size_t member = 0;
    Status refusal;
  };

  // What servers have said of whether the version is current, from least to most. For a snapshot, any server
  // will do that retains the version, and it thereby sees that the model is read. A router is such a server.
  enum class Word : uint8_t { kNone, kDoubted, kGiven };

  void Address(Call& call, size_t router_turn);
  void Start(Call& call, Time now);
  void Hear(const ShardReplyHeader& header, Health health, PeerId peer);
  void AskIfDue(Time now);
  // To somebody who has not been asked. Null if there is nobody.
  Call* AddQuestion(Time now);
  void SoundDoubters(Time now);
  bool NeedsQuestion(const Entry& entry) const;
  Time DoubtEnd(Time deadline) const;
  bool IsDiallingForAnOpinion(Time now) const;
  bool CallsOneThatMayKnowBetter(Time now) const;
  bool NoneMayKnowBetter(const Call& question, Time now) const;
  bool IsOverruled() const { return word_ == Word::kDoubted && !removal_.ok(); }
  bool wants_current() const { return (flags_ & ShardCallHeader::kIfCurrent) != 0; }
  bool AwaitsWord(Time deadline, Time now) const;
  // Null if it should wait.
  AnswerPtr AnswerOf(const Entry& entry, Time now);
  AnswerPtr Failure(const PendingLookup& lookup, const Status& why) const;
  Status WhyUnconfirmed(Time now) const;
  // A call that the member needs and that has had no whole answer, or null.
  const Call* LackedBy(size_t member) const;
  Status Explain(const Call& call, Time now) const;
  std::string OwnDelays(const PendingLookup& lookup, Duration least) const;
  RouterDelays DelaysOf(const Entry& entry, const Answer& answer, Time now) const;

  HedgedCaller& caller_;
  PathChooser& paths_;
  const uint16_t flags_;
  const std::shared_ptr<Batch> batch_;
  std::vector<Entry> entries_;
  size_t members_ = 0;
  size_t waiting_ = 0;
  Time earliest_deadline_ = kNever;
  Time latest_deadline_;

  BatchPath path_;
  Duration node_wait_{};
  std::vector<uint32_t> crowded_shards_;
  // Of the last reply.
  const Call* last_call_ = nullptr;
  PeerId last_peer_ = 0;
  ReplyDelays last_delays_;
  Duration stall_{};  // the latest that the thread has been for a review
  Duration patience_{};
  std::shared_ptr<const Candidates> candidates_;
  std::vector<Call> calls_;          // as numbered by the batch
  std::vector<uint32_t> unstarted_;  // the next is last
  HedgedCaller::Siblings siblings_;
  bool heeds_doubt_ = false;  // A snapshot does too, since its version may have been removed.
  Word word_;
  std::list<Call> questions_;
  HedgedCaller::Siblings later_questions_{.reported = true};  // they say nothing of overload
  size_t router_turn_ = 0;
  Time ask_at_ = kNever;  // the next question
  Time doubted_at_ = kNever;
  std::vector<PeerId> doubters_;
  Status removal_;  // a refusal that told of one
  std::optional<PeerId> overruler_;
  size_t bytes_awaited_ = 0;
  size_t calls_ended_ = 0;
  size_t calls_answered_ = 0;
  Time started_;
  Time review_at_;
  bool has_news_ = false;
  bool awaits_nodes_ = false;
  std::vector<LostShard> lost_shards_;
  Newer newer_;
};

}  // namespace sheaf
