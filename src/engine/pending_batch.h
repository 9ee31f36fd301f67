// A batch on its way: its lookups, its calls, and what servers have said of its version. It owns no socket,
// thread or clock.
#pragma once

#include <bit>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "batch/batch.h"
#include "calls/hedged_caller.h"
#include "engine/path_chooser.h"
#include "flight/shared_budget.h"
#include "view/view_source.h"

namespace sheaf {

class Recovery;
class SecondOpinions;

// What one thread's batches share. It outlives them.
struct BatchContext {
  HedgedCaller& caller;
  PathChooser& paths;
  SecondOpinions& opinions;
  ViewSource& views;
  const Currency& currency = views.currency();
};

//   Add() each lookup -> Plan() -> StartCalls() -> WentWell()? -> AnswerAll()
//                                                      | no
//                                                      v
//                                   recovery(), whenever has_news() and at review_at()
//
// This is the healthy path, and has no rule for anything else. A batch that needs no rows from a server gets
// its Word by a *question*, a call for none.
class PendingBatch {
 public:
  static constexpr Duration kFirstReview = 5ms;

  class Call final : public HedgedCaller::Call {
   public:
    Call(PendingBatch& owner, uint32_t to, std::optional<uint32_t> position)
        : shard(to), number(position), owner_(owner) {}

    bool is_open() const { return !outcome; }
    bool is_answered() const { return outcome && outcome->ok(); }
    bool is_routed() const { return shard == kAnyShard; }

    const uint32_t shard;
    const std::optional<uint32_t> number;  // in the Batch; a question has none
    std::optional<Status> outcome;

   private:
    Status Accept(Frame reply, PeerId peer) override { return owner_.OnReply(*this, reply, peer); }
    void OnRefused(const Status& refusal, Health health, PeerId peer) override;
    void OnEnd(const Status& ended) override { owner_.OnEnd(*this, ended); }

    PendingBatch& owner_;
  };
  struct Entry {
    PendingLookup lookup;  // `done` is null once it has been given away
    size_t member = 0;
    Status refusal;  // why the version cannot answer it
  };
  // Where the time has gone.
  struct Timings {
    const Call* last_call = nullptr;  // to be answered
    PeerId last_peer = 0;
    ReplyDelays last_delays;
    Duration node_wait{};  // the longest that a shard node has kept a call waiting
    Duration stall{};      // the latest that the thread has been for a review
  };

  // `flags` are those of every call.
  PendingBatch(const BatchContext& context, VersionPtr version, std::shared_ptr<const HotCache> cache,
               uint16_t flags);
  PendingBatch(const PendingBatch&) = delete;
  PendingBatch& operator=(const PendingBatch&) = delete;
  // Cancels its calls. Its lookups must have been taken.
  ~PendingBatch();

  // Whether it has room for the lookup, and the lookup would not suffer from the others' deadlines.
  bool Suits(const PendingLookup& lookup, Time now) const;
  // After this, Add() keeps the lookup even if it runs out of memory.
  void MakeRoom() { entries_.reserve(std::bit_ceil(entries_.size() + 1)); }
  const Entry& Add(PendingLookup&& lookup);
  // `patience` is what its calls offer, if their deadline allows.
  void Plan(size_t router_turn, Duration patience, Time now);
  // As many as keep the bytes asked for and not yet received within a bound. The routed call goes first.
  void StartCalls(Time now);
  // Whose reply is likely to come last, while nothing can be done before it comes.
  std::optional<PeerId> LastAwaited() const;
  // Whether every reply has come before the first review, whole and vouched for.
  bool WentWell(Time now) const;
  void AnswerAll(Time now, Answers& answered);
  // Gives away all the lookups that it still has.
  Lookups TakeLookups();
  // Those whose replicas have said so since this was last asked.
  std::vector<uint32_t> TakeCrowdedShards() { return std::exchange(crowded_shards_, {}); }

  // Made when it is first needed. The rest of this group is for it.
  Recovery& recovery();
  // `answer` is a failure, or comes from rows().
  void Give(Entry& entry, AnswerPtr answer, Time now, Answers& answered);
  // It is addressed like a call for rows, which may be changed before Ask().
  Call& AddQuestion(uint32_t shard);
  void Ask(Call& question, Time now);
  // While others wait, no call does for a shard that has long been silent. With kAllowPartial none ever does.
  // A client's calls wait for first dials all the same, unless that holds up other lookups or rows.
  void GiveWay(bool others_wait);
  // If it only waits for servers that give no sign of life, it is no load, and moves to the budget's room for
  // such. Returns what its lookups then cease to count for in the queue's limit.
  size_t StepAside(SharedBudget& budget, Time now);
  void NoteWordGiven() { word_ = Word::kGiven; }
  void NoteNews() { has_news_ = true; }
  // The next is at `when`, or at the earliest deadline of the lookups that are left.
  void EndReview(Time when);

  bool has_news() const { return has_news_; }
  Time review_at() const { return review_at_; }
  bool empty() const { return waiting_ == 0; }
  size_t waiting() const { return waiting_; }
  Time started() const { return started_; }
  // How many second opinions had been asked for by then.
  uint64_t opinions_before() const { return opinions_before_; }
  Time earliest_deadline() const { return earliest_deadline_; }
  Time latest_deadline() const { return latest_deadline_; }
  // How long it waits for the word before it asks somebody else.
  Duration QuestionInterval() const;
  uint16_t flags() const { return flags_; }
  Need need() const { return need_; }
  Word word() const { return word_; }
  const BatchPath& path() const { return path_; }
  const VersionRoutes& version() const { return batch_->version(); }
  const Candidates& candidates() const { return *candidates_; }
  const BatchContext& context() const { return context_; }
  Batch& rows() const { return *batch_; }
  std::span<Entry> entries() { return entries_; }
  std::span<const Call> calls() const { return calls_; }
  const std::list<Call>& questions() const { return questions_; }
  bool has_all_replies() const { return calls_answered_ == calls_.size(); }
  // Of its calls and its questions.
  template <class Predicate>
  bool AnyCall(const Predicate& holds) const {
    return std::ranges::any_of(calls_, holds) || std::ranges::any_of(questions_, holds);
  }
  Bytes EncodeQuestion(uint32_t shard, Duration remaining) const;

  Timings timings;

 private:
  void Address(Call& call, size_t router_turn);
  bool AwaitsOnlySilence(Time now) const;
  void Start(Call& call, Time now);
  Status OnReply(Call& call, Frame& reply, PeerId peer);
  void HearOfNewer(const ShardReplyHeader& reply, PeerId teller) const;
  void OnEnd(Call& call, const Status& ended);

  const BatchContext& context_;
  const uint16_t flags_;
  const std::shared_ptr<Batch> batch_;
  std::pmr::vector<Entry> entries_{batch_->memory()};
  size_t members_ = 0;
  size_t waiting_ = 0;
  Time earliest_deadline_ = kNever;
  Time latest_deadline_;
  Need need_ = Need::kAnyReply;  // the most that a lookup has
  Word word_ = Word::kNone;

  BatchPath path_;
  Duration patience_{};
  size_t router_turn_ = 0;
  std::shared_ptr<const Candidates> candidates_;
  std::pmr::vector<Call> calls_{batch_->memory()};          // as numbered by the batch
  std::pmr::vector<uint32_t> unstarted_{batch_->memory()};  // the next is last
  std::list<Call> questions_;
  HedgedCaller::Siblings siblings_;
  size_t bytes_awaited_ = 0;
  size_t calls_ended_ = 0;
  size_t calls_answered_ = 0;
  std::vector<uint32_t> crowded_shards_;
  Time started_;
  uint64_t opinions_before_ = 0;
  Time review_at_;
  bool has_news_ = false;
  std::optional<SharedBudget::Aside> aside_;
  std::unique_ptr<Recovery> recovery_;
};

}  // namespace sheaf
