#include "control/waiting_calls.h"

#include <algorithm>
#include <utility>

namespace sheaf {

CallAnswer Just(Result<Bytes> answer) {
  return [answer = std::move(answer)](bool) { return answer; };
}

Status WaitingCalls::Await(CallAnswer answer, const Leader::Reply& reply, bool is_command) {
  calls_.push_back({reply, std::move(answer), state_.term.now() + kControlHold, Call::kUnsaved, is_command});
  state_.busy = true;
  return {};
}

Status WaitingCalls::AnswerOnceSaved(Result<Bytes> answer, const Leader::Reply& reply) {
  return Await(Just(std::move(answer)), reply);
}

Status WaitingCalls::AwaitReadOnly(CallAnswer answer, const Leader::Reply& reply, Time until) {
  calls_.push_back({reply, std::move(answer), until, Call::kReadOnly});
  state_.busy = true;
  return {};
}

void WaitingCalls::AnswerDue() {
  std::erase_if(calls_, [&](const Call& call) {
    if (call.stage < Call::kSaved) {
      const bool gives_up = !state_.proof.held() && state_.term.now() >= call.until;
      if (gives_up) call.Abandon(state_.WhyNotReady());
      return gives_up;
    }
    if (!state_.SurelyLeads()) {
      if (state_.term.now() >= call.until) call.Abandon(kLeaseInDoubt);
      return state_.term.now() >= call.until;
    }
    const std::optional<Result<Bytes>> answer = call.answer(state_.term.now() >= call.until);
    if (answer) call.reply(*answer);
    return answer.has_value();
  });
}

bool WaitingCalls::NeedSave() const {
  return std::ranges::find(calls_, Call::kUnsaved, &Call::stage) != calls_.end();
}

void WaitingCalls::OnSaveBegun() {
  for (Call& call : calls_) {
    if (call.stage == Call::kUnsaved) call.stage = state_.proof.saving() ? Call::kSaving : Call::kSaved;
  }
}

void WaitingCalls::OnSaved() {
  for (Call& call : calls_) {
    if (call.stage == Call::kSaving) call.stage = Call::kSaved;
  }
}

void WaitingCalls::AbandonEdits(const std::string& why) {
  std::erase_if(calls_, [&](const Call& call) {
    if (call.stage != Call::kReadOnly) call.Abandon(why);
    return call.stage != Call::kReadOnly;
  });
}

void WaitingCalls::AbandonAll(const std::string& why) {
  for (const Call& call : std::exchange(calls_, {})) call.Abandon(why);
}

}  // namespace sheaf
