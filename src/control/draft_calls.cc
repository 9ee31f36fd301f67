#include "control/draft_calls.h"

#include <utility>

#include "control/input_rules.h"
#include "control/models.h"
#include "control/numbering.h"

namespace sheaf {

Status DraftCalls::OnBeginDraft(BeginDraft request, const Leader::Reply& reply) {
  if (NeedsAdmin(request)) {
    return Error(Code::kPermissionDenied,
                 request.kind == DraftKind::kRebalance ? "a rebalance"
                 : request.shards != 0                 ? "a new shard count"
                                                       : "an erasure",
                 " needs the admin right");
  }
  return OnBegin(request, reply);
}

Status DraftCalls::OnBeginAsAdmin(BeginDraft request, const Leader::Reply& reply) {
  request.is_admins = true;
  return OnBegin(request, reply);
}

Status DraftCalls::OnBegin(const BeginDraft& request, const Leader::Reply& reply) {
  SHEAF_TRY(state_.scope.Check(request.model));
  GuardDeltasAfterLostVersions(term_, proof_.outsiders());
  const Result<std::optional<DraftStatus>> begun = state_.publication->Begin(request, state_.scope);
  if (!begun.ok()) return calls_.AnswerOnceSaved(begun.status(), reply);
  if (*begun) return calls_.AnswerOnceSaved(Encode(**begun), reply);
  // Once the model is dropped, its key names no draft.
  DraftRef ref{{}, request.key, request.model};
  for (const DraftRecord& draft : term_.catalog.drafts) {
    if (draft.key == ref.key && draft.model == ref.model) ref.id = draft.id;
  }
  return AwaitPhase(std::move(ref), DraftPhase::kOpen, reply);
}

Status DraftCalls::OnGetDraft(GetDraft request, const Leader::Reply& reply) {
  SHEAF_TRY(Admit(request.draft));
  SHEAF_TRY(CheckWriterNamesAttempt(term_.catalog, request));
  state_.publication->Touch(request.draft, request.opens_part);
  return AwaitPhase(std::move(request.draft), DraftPhase::kWaiting, reply);
}

Status DraftCalls::OnFinishPart(FinishPart request, const Leader::Reply& reply) {
  SHEAF_TRY(Admit(request.draft));
  SHEAF_TRY(state_.publication->Finish(request));
  return AwaitPhase(std::move(request.draft), DraftPhase::kWaiting, reply);
}

Status DraftCalls::OnCommit(CommitDraft request, const Leader::Reply& reply) {
  SHEAF_TRY(Admit(request.draft));
  request.draft.model = ModelOfDraft(term_.catalog, request.draft);
  SHEAF_TRY(state_.publication->Commit(request));
  const DraftPhase phase = request.wait_for_routers ? DraftPhase::kPublished : DraftPhase::kWarming;
  return AwaitPhase(std::move(request.draft), phase, reply);
}

Status DraftCalls::OnCancel(CancelDraft request, const Leader::Reply& reply) {
  SHEAF_TRY(Admit(request.draft));
  SHEAF_ASSIGN(const std::optional<DraftStatus> answer, state_.publication->Cancel(request));
  if (answer) return calls_.AnswerOnceSaved(Encode(*answer), reply);
  return AwaitPhase(std::move(request.draft), DraftPhase::kWarming, reply);
}

void DraftCalls::OnRefusedGet(ByteSpan payload) {
  const Result<DraftRef> ref = Decode<DraftRef>(payload);
  if (term_.saved && ref.ok() && Admit(*ref).ok()) state_.publication->Touch(*ref);
}

Status DraftCalls::Admit(const DraftRef& ref) const {
  return state_.scope.Check(ModelOfDraft(term_.catalog, ref));
}

Status DraftCalls::AwaitPhase(DraftRef ref, DraftPhase phase, const Leader::Reply& reply) {
  return calls_.Await(
      [this, ref = std::move(ref), phase](bool overdue) -> std::optional<Result<Bytes>> {
        Result<DraftStatus> status = state_.publication->Describe(ref);
        if (!status.ok()) return status.status();
        // Without proof, most witnesses may be giving leases that the leader does not hear of.
        if (status->phase == DraftPhase::kPublished && !state_.MayEdit()) {
          status->phase = DraftPhase::kWarming;
          status->detail = state_.WhyNotReady();
        }
        if (status->phase < phase && !overdue) return std::nullopt;
        if (status->phase == DraftPhase::kPublished) state_.publication->OnConfirmed(status->number);
        return Encode(*status);
      },
      reply);
}

}  // namespace sheaf
