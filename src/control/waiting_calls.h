// The requests that a leader has applied, and has yet to answer. No answer leaves before the edits that came
// before it are saved.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "control/leader.h"
#include "control/leader_state.h"

namespace sheaf {

// Gives nothing to keep waiting, unless the call is overdue.
using CallAnswer = std::function<std::optional<Result<Bytes>>(bool overdue)>;

CallAnswer Just(Result<Bytes> answer);

class WaitingCalls {
 public:
  explicit WaitingCalls(LeaderState& state) : state_(state) {}

  // These three return ok, as a handler does that will answer.
  Status Await(CallAnswer answer, const Leader::Reply& reply, bool is_command = false);
  Status AnswerOnceSaved(Result<Bytes> answer, const Leader::Reply& reply);
  // For an answer that depends on no edit.
  Status AwaitReadOnly(CallAnswer answer, const Leader::Reply& reply, Time until);

  void AnswerDue();
  bool empty() const { return calls_.empty(); }

  bool NeedSave() const;
  // After Proof::Save, which may have found nothing to save.
  void OnSaveBegun();
  void OnSaved();

  void AbandonEdits(const std::string& why);
  void AbandonAll(const std::string& why);

 private:
  struct Call {
    enum Stage : uint8_t { kUnsaved, kSaving, kSaved, kReadOnly };

    Leader::Reply reply;
    CallAnswer answer;
    Time until;
    Stage stage = kUnsaved;
    bool is_command = false;

    // A command that has been applied may still be saved, so its caller must not hear that nothing happened.
    void Abandon(const std::string& why) const {
      reply(Status(is_command ? Code::kUnavailable : Code::kNotLeader, why));
    }
  };

  LeaderState& state_;
  std::vector<Call> calls_;
};

}  // namespace sheaf
