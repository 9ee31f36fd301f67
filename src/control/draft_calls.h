// The leader's handlers of publishers' messages. Publication does the work.
#pragma once

#include "control/waiting_calls.h"

namespace sheaf {

class DraftCalls {
 public:
  DraftCalls(LeaderState& state, WaitingCalls& calls) : state_(state), calls_(calls) {}

  // These return ok if they will answer. They need a cluster, and proof.
  Status OnBeginDraft(BeginDraft request, const Leader::Reply& reply);
  Status OnBeginAsAdmin(BeginDraft request, const Leader::Reply& reply);
  Status OnGetDraft(GetDraft request, const Leader::Reply& reply);
  Status OnFinishPart(FinishPart request, const Leader::Reply& reply);
  Status OnCommit(CommitDraft request, const Leader::Reply& reply);
  Status OnCancel(CancelDraft request, const Leader::Reply& reply);

  // A kGetDraft that cannot be answered still shows that its writer lives.
  void OnRefusedGet(ByteSpan payload);

 private:
  Status OnBegin(const BeginDraft& request, const Leader::Reply& reply);
  Status Admit(const DraftRef& ref) const;
  // Answers with the draft's status once it has reached `phase` or a later one.
  Status AwaitPhase(DraftRef ref, DraftPhase phase, const Leader::Reply& reply);

  LeaderState& state_;
  Term& term_ = state_.term;
  Proof& proof_ = state_.proof;
  WaitingCalls& calls_;
};

}  // namespace sheaf
