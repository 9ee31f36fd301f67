// Seeks the Word that a batch's own calls have not brought. It owns no socket, thread or clock.
#pragma once

#include <list>
#include <optional>
#include <vector>

#include "engine/pending_batch.h"

namespace sheaf {

// With no word, a question goes to one shard after another until one answers; if none does, the lookup fails.
//
// A doubted word will do only if *second opinions* soon find nobody better, and not while a client has only
// just dialled another server. Nor will it once another has said that the version was removed: lookups then
// wait for the view that shows that, or fail.
class Inquiry {
 public:
  using Call = PendingBatch::Call;

  explicit Inquiry(PendingBatch& batch);

  // The batch has counted it. Not ok if the call should go on.
  Status OnWord(const Call& call, Word word, PeerId peer);
  void OnRemoved(const Status& refusal, PeerId peer);

  void AskIfDue(Time now);
  Time NextStepAt(Time now) const;
  // Who has overruled a doubted word by telling of a removal, and so has a newer view. It is given once.
  std::optional<PeerId> TakeOverruler() { return IsOverruled() ? std::exchange(overruler_, {}) : std::nullopt; }

  // Whether the lookup should wait for a better word.
  bool Holds(const PendingLookup& lookup, Time now) const;
  // If not: its failure, if the word is doubted and another server knows better or would not say.
  AnswerPtr ObjectionTo(const PendingLookup& lookup, Time now) const;
  // If there is none: whether the word will do.
  bool HasWordFor(const PendingLookup& lookup, Time now) const;

 private:
  bool is_doubted() const { return batch_.word() == Word::kDoubted; }
  bool wants_current() const { return batch_.need() == Need::kCurrent; }
  bool IsOverruled() const { return is_doubted() && !removal_.ok(); }
  // To somebody who has not been asked. Null if there is nobody.
  Call* AddQuestion(Time now);
  void SoundDoubters(Time now);
  bool NeedsQuestion(const PendingBatch::Entry& entry) const;
  Time DoubtEnd(Time deadline) const;
  bool IsDiallingForAnOpinion(Time now) const;
  bool CallsOneThatMayKnowBetter(Time now) const;
  bool NoneMayKnowBetter(const Call& question, Time now) const;
  bool AwaitsWord(Time deadline, Time now) const;

  PendingBatch& batch_;
  HedgedCaller& caller_;
  PathChooser& paths_;
  HedgedCaller::Siblings later_questions_{.reported = true};  // they say nothing of overload
  std::list<std::vector<PeerId>> chosen_;                     // the candidates of each second opinion
  Time ask_at_;                                               // the next question
  Time doubted_at_ = kNever;
  std::vector<PeerId> doubters_;
  Status removal_;  // a refusal that told of one
  std::optional<PeerId> overruler_;
};

}  // namespace sheaf
