// Seeks the Word that a batch's own calls have not brought. It owns no socket, thread or clock.
#pragma once

#include <optional>
#include <vector>

#include "engine/second_opinions.h"

namespace sheaf {

// With no word, a question goes to one shard after another until one answers; if none does, the lookup fails.
//
// A doubted word will do only if SecondOpinions soon finds nobody better, and not while a client has only
// just dialled another server. Nor will it once another has said that the version was removed: lookups then
// wait for the view that shows that, or fail.
class Inquiry {
 public:
  using Call = PendingBatch::Call;

  explicit Inquiry(PendingBatch& batch);

  // The batch has counted its word.
  void OnReply(const ShardReplyHeader& header, PeerId peer);
  void OnRemoved(const Status& refusal, PeerId peer);

  // Seeks second opinions, and the view of a server that knows better. Gives the version that must be read
  // instead, if there is one.
  std::optional<uint64_t> Review(Time now);
  // While there is no word at all.
  void AskIfDue(Time now);
  Time NextStepAt(Time now) const;

  // Whether the lookup should wait for a better word.
  bool Holds(const PendingLookup& lookup, Time now) const;
  // If not: its failure, if the word is doubted and another server knows better or would not say.
  AnswerPtr ObjectionTo(const PendingLookup& lookup) const;
  // If there is none: whether the word will do.
  bool HasWordFor(const PendingLookup& lookup, Time now) const;

 private:
  bool is_doubted() const { return batch_.word() == Word::kDoubted; }
  void Consult(Time now);
  void FetchViewOf(PeerId teller) const;
  bool NeedsQuestion(const PendingBatch::Entry& entry) const;
  Time DoubtEnd(Time deadline) const;
  bool IsDiallingForAnOpinion(Time now) const;

  PendingBatch& batch_;
  const BatchContext& context_;
  HedgedCaller::Siblings later_questions_{.reported = true};  // they say nothing of overload
  Time ask_at_;                                               // the next question
  Time doubted_at_ = kNever;
  std::vector<PeerId> doubters_;
  std::optional<SecondOpinions::Newer> newer_;
  std::optional<SecondOpinions::Refusal> removal_;
  SecondOpinions::Findings findings_;  // the last
};

}  // namespace sheaf
