// Asks other servers about a version whose word is doubted. It owns no socket, thread or clock.
#pragma once

#include <map>
#include <optional>

#include "engine/pending_batch.h"

namespace sheaf {

// Doubt belongs to the reader, so one thread's batches share their questions: a server has at most one open
// for each version and Need. Its reply counts for every batch that started before it was asked.
//
// Servers that seem healthy are asked a few at a time, since one of them will do. The others are asked all at
// once, and each that knows no better is then left alone for a while.
class SecondOpinions {
 public:
  // A server has told of a later version.
  struct Newer {
    uint64_t number = 0;
    PeerId teller = 0;
  };
  struct Refusal {
    Status why;
    PeerId teller = 0;
  };
  struct Findings {
    bool is_vouched = false;
    std::optional<Newer> newer;  // that is required
    std::optional<Refusal> removal;
    std::optional<Refusal> shed;  // by a server that may know better
    bool awaits_more = false;
    bool awaits_a_new_peer = false;  // see HedgedCaller::IsNew()

    bool settles_it() const { return is_vouched || newer || removal; }
    bool any() const { return settles_it() || shed; }
  };

  SecondOpinions(HedgedCaller& caller, PathChooser& paths) : caller_(caller), paths_(paths) {}

  // What servers have said for the batch. Unless that settles it, asks those that may know better than the
  // `doubters`, which answered its own calls, and gives them at least until `deadline`.
  Findings Consult(const PendingBatch& batch, std::span<const PeerId> doubters, Time deadline, Time now);
  // Whether batches should consult it again, since this was last asked.
  bool TakeNews() { return std::exchange(has_news_, false); }
  uint64_t asked() const { return asked_; }
  void ForgetAllBut(const Routes& routes);

 private:
  // It may outlast its batch, so that short lookups too learn who knows no better.
  class Question final : public HedgedCaller::Call {
   public:
    Question(SecondOpinions& owner, const PendingBatch& batch, const PathChooser::Server& to, Time until,
             Time now);
    Question(const Question&) = delete;
    Question& operator=(const Question&) = delete;
    ~Question();

    bool CountsFor(const PendingBatch& batch) const { return serial_ > batch.opinions_before(); }
    // When it was asked, if it has ended with nothing found.
    Time in_vain_at() const { return is_open_ || found_.any() ? Time::min() : asked_at_; }
    bool is_open() const { return is_open_; }
    const Findings& found() const { return found_; }

   private:
    Status Accept(Frame reply, PeerId peer) override;
    void OnRefused(const Status& refusal, Health health, PeerId peer) override;
    void OnEnd(const Status& outcome) override;

    SecondOpinions& owner_;
    const PathChooser::Server to_;
    const Need need_;
    const uint64_t serial_;
    const Time asked_at_;
    const bool seemed_healthy_;
    bool is_open_ = true;
    Findings found_;
  };
  struct Opinion {
    std::optional<Question> question;  // the last
    Time doubted_a_call_at = Time::min();
  };
  using Panel = std::map<PeerId, Opinion>;

  static Findings FindingsOf(const Panel& panel, const PendingBatch& batch);
  bool HasNothingToAdd(const PathChooser::Server& server, const Opinion& opinion, Time now);

  HedgedCaller& caller_;
  PathChooser& paths_;
  HedgedCaller::Siblings siblings_{.reported = true};  // questions say nothing of overload
  uint64_t asked_ = 0;
  size_t open_ = 0;
  bool has_news_ = false;
  std::map<std::pair<Uid, Need>, Panel> panels_;
};

}  // namespace sheaf
