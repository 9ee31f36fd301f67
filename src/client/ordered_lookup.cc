#include "client/ordered_lookup.h"

#include <algorithm>

#include "client/host_code.h"
#include "net/event_loop.h"

namespace sheaf {
namespace {

bool DependsOnVersion(Code outcome) {
  return outcome == Code::kOk || outcome == Code::kUnknownTable || outcome == Code::kNotFound ||
         outcome == Code::kVersionUnavailable;
}

// One try. Once it has an answer, it is used only on the loop that delivered it.
class OrderedLookup : public std::enable_shared_from_this<OrderedLookup> {
 public:
  OrderedLookup(Engine& engine, VersionGate& gate, std::shared_ptr<SourceFloor> unmet, PendingLookup original,
                AnswerCallback done)
      : engine_(engine),
        gate_(gate),
        unmet_(std::move(unmet)),
        original_(std::move(original)),
        done_(std::move(done)) {}
  OrderedLookup(const OrderedLookup&) = delete;
  OrderedLookup& operator=(const OrderedLookup&) = delete;

  // Only a loop that has stopped drops a held answer.
  ~OrderedLookup() {
    if (answer_) Finish(*FailedAnswer({Code::kCancelled, "the client is being destroyed"}));
  }

  void Start(bool caller_waits) {
    gate_.Enter(place_, original_.request.min_version);
    PendingLookup lookup = original_;
    lookup.request.min_version = place_.mark();
    lookup.if_current = true;
    lookup.caller_waits = caller_waits;
    lookup.meter = &engine_.tally().meter();
    lookup.done = [self = shared_from_this()](AnswerPtr answer) { self->OnAnswer(std::move(answer)); };
    engine_.Submit(std::move(lookup));
  }

 private:
  void OnAnswer(AnswerPtr answer) {
    if (unmet_ && DependsOnVersion(answer->status().code())) return JudgeSourceFloor(*answer);
    if (!answer->status().ok()) return Finish(*answer);
    answer_ = std::move(answer);
    loop_ = EventLoop::Current();
    Present(/*insist=*/false);
    if (answer_) InsistAfter(std::min(kLongestHold, (original_.deadline - Now()) / 2));
  }

  void JudgeSourceFloor(const Answer& answer) {
    const std::shared_ptr<const View> view = engine_.directory().view();
    const Status met = unmet_->Settle(*view);
    PendingLookup next = original_;
    next.own_floor = next.request.min_version = std::max(next.own_floor, unmet_->local());
    if (met.ok()) return StartAgain(nullptr, std::move(next));
    // The engine hears of a view just before it shows.
    const uint64_t shown = view->coming ? view->coming->manifest.number : view->newest_number();
    if (answer.status().ok() && answer.version() > shown) return StartAgain(unmet_, std::move(next));
    Finish(*FailedAnswer(met));
  }

  void StartAgain(std::shared_ptr<SourceFloor> unmet, PendingLookup lookup) {
    gate_.Leave(place_);
    std::make_shared<OrderedLookup>(engine_, gate_, std::move(unmet), std::move(lookup), std::move(done_))
        ->Start(/*caller_waits=*/false);
  }

  // The timer owns a held lookup.
  void InsistAfter(Duration delay) {
    timer_ = loop_->After(delay, [self = shared_from_this()] {
      self->Present(/*insist=*/true);
      if (self->answer_) self->InsistAfter(kLongestHold);
    });
  }

  void Present(bool insist) {
    if (!answer_) return;
    const VersionGate::Verdict verdict = gate_.Arrive(place_, answer_->version(), insist, [this] {
      loop_->Post([weak = weak_from_this()] {
        if (const auto self = weak.lock()) self->Present(/*insist=*/false);
      });
    });
    if (verdict == VersionGate::Verdict::kHold) return;

    loop_->Cancel(timer_);
    const AnswerPtr answer = std::exchange(answer_, nullptr);
    if (verdict == VersionGate::Verdict::kHandOver) return Finish(*answer);
    StartAgain(nullptr, original_);
  }

  void Finish(const Answer& answer) {
    engine_.tally().Record(answer);
    {
      const InHostCode host;
      done_(answer);
    }
    gate_.Leave(place_);
  }

  Engine& engine_;
  VersionGate& gate_;
  const std::shared_ptr<SourceFloor> unmet_;
  const PendingLookup original_;
  AnswerCallback done_;
  VersionGate::Place place_;
  AnswerPtr answer_;  // while it is held
  EventLoop* loop_ = nullptr;
  EventLoop::Timer timer_;
};

}  // namespace

void LookupInOrder(Engine& engine, VersionGate& gate, std::shared_ptr<SourceFloor> unmet,
                   const Request& request, AnswerCallback done, bool caller_waits) {
  auto lookup = std::make_shared<OrderedLookup>(engine, gate, std::move(unmet),
                                                PendingLookup(request, Now(), nullptr), std::move(done));
  engine.RunForCaller([lookup = std::move(lookup), caller_waits] { lookup->Start(caller_waits); });
}

}  // namespace sheaf
