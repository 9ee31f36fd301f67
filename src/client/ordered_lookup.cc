#include "client/ordered_lookup.h"

#include <algorithm>

#include "client/host_code.h"
#include "net/event_loop.h"

namespace sheaf {
namespace {

// One try. Once it has an answer, it is used only on the loop that delivered it.
class OrderedLookup : public std::enable_shared_from_this<OrderedLookup> {
 public:
  OrderedLookup(Engine& engine, VersionGate& gate, PendingLookup original, AnswerCallback done)
      : engine_(engine), gate_(gate), original_(std::move(original)), done_(std::move(done)) {}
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
    if (!answer->status().ok()) return Finish(*answer);
    answer_ = std::move(answer);
    loop_ = EventLoop::Current();
    Present(/*insist=*/false);
    if (answer_) InsistAfter(std::min(kLongestHold, (original_.deadline - Now()) / 2));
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
    gate_.Leave(place_);
    std::make_shared<OrderedLookup>(engine_, gate_, original_, std::move(done_))
        ->Start(/*caller_waits=*/false);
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
  const PendingLookup original_;
  AnswerCallback done_;
  VersionGate::Place place_;
  AnswerPtr answer_;  // while it is held
  EventLoop* loop_ = nullptr;
  EventLoop::Timer timer_;
};

}  // namespace

void LookupInOrder(Engine& engine, VersionGate& gate, const Request& request, AnswerCallback done,
                   bool caller_waits) {
  auto lookup =
      std::make_shared<OrderedLookup>(engine, gate, PendingLookup(request, Now(), nullptr), std::move(done));
  engine.RunForCaller([lookup = std::move(lookup), caller_waits] { lookup->Start(caller_waits); });
}

}  // namespace sheaf
