#include "hot/hot_list_link.h"

#include <algorithm>

#include "model/read_messages.h"

namespace sheaf {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr size_t kFailuresUntilCutOff = 3;
constexpr Duration kLeastAskInterval = 50ms;
constexpr Duration kRestPerListedId = 250us;  // so the steady list costs a reader about 56 kB a second
constexpr Duration kWaitAfterFailure = 100ms;
constexpr Duration kLongestWait = 30s;

bool IsValid(const std::optional<HotList>& list) { return !list || list->Validate().ok(); }

}  // namespace

HotListLink::HotListLink(EventLoop& loop, const Security& security, std::function<void(HotLists)> on_lists)
    : loop_(loop), on_lists_(std::move(on_lists)), rpc_(loop, security, {.expected = AnyOf(Role::kRouter)}) {}

bool HotListLink::is_cut_off() const { return failures_ >= std::min(routers_.size(), kFailuresUntilCutOff); }

void HotListLink::SetRouters(std::vector<std::string> addresses) {
  routers_ = std::move(addresses);
  if (std::ranges::count(routers_, router_) > 0 || routers_.empty()) return;
  router_ = routers_[turn_ % routers_.size()];
  Ask();
}

void HotListLink::Watch(uint64_t cache_bytes, const std::string& model) {
  known_.model = model;
  if (std::exchange(known_.cache_bytes, cache_bytes) == 0) Ask();
}

void HotListLink::Report(const LookupSample& sample, std::function<void(Duration)> done) {
  if (routers_.empty()) return done(kWaitAfterFailure);
  rpc_.CallMessage<SampleReceipt>(
      router_, kReportSample, sample, kCallTimeout,
      [this, turn = turn_, done = std::move(done)](const Result<SampleReceipt>& receipt) {
        OnOutcome(turn, receipt.ok());
        done(receipt.ok() ? std::clamp(receipt->next_after, 0ns, kLongestWait) : kWaitAfterFailure);
      });
}

void HotListLink::AskChanges(const GetChanges& request, std::function<void(Result<ChangesPtr>)> done) {
  if (is_cut_off()) return done(Error(Code::kUnavailable, "no router answers"));
  const auto on_reply = [this, turn = turn_, done = std::move(done)](Result<ChangesReply> reply) {
    const Code code = reply.status().code();
    const bool is_silent = code == Code::kUnavailable || code == Code::kDeadlineExceeded;
    if (is_silent) OnOutcome(turn, /*answered=*/false);
    if (!reply.ok() && !is_silent) return done(reply.status());
    done(reply.ok() && reply->changes ? std::make_shared<ChangedKeys>(*std::move(reply->changes))
                                      : ChangesPtr());
  };
  rpc_.CallMessage<ChangesReply>(router_, kGetChanges, request, 2 * GetChanges::kLongestHold, on_reply);
}

void HotListLink::Ask() {
  loop_.Cancel(ask_timer_);
  ++asks_;
  if (known_.cache_bytes == 0 || routers_.empty()) return;
  const Time start = Now();
  known_.wants_steady = start >= steady_due_;
  const auto on_reply = [this, start, turn = turn_, ask = asks_](Result<HotLists> lists) {
    if (ask != asks_) return;
    const bool answered = lists.ok() && IsValid(lists->surges) && IsValid(lists->steady);
    OnOutcome(turn, answered);
    if (!answered) return;
    ask_timer_ = loop_.At(start + kLeastAskInterval, [this] { Ask(); });
    OnLists(*std::move(lists));
  };
  rpc_.CallMessage<HotLists>(router_, kWatchHotLists, known_, WatchHotLists::kLongestHold + kCallTimeout,
                             on_reply);
}

void HotListLink::OnLists(HotLists lists) {
  if (lists.surges) known_.surges_stamp = lists.surges->stamp;
  if (lists.steady) {
    known_.steady_stamp = lists.steady->stamp;
    // A list that is still growing is worth fetching sooner.
    const Duration rest = kRestPerListedId * lists.steady->ids.size() / (lists.steady->settled ? 1 : 4);
    // Readers that started together would otherwise all rebuild their caches together, for ever.
    steady_due_ = Now() + std::chrono::duration_cast<Duration>(rest * (0.5 + random_.Fraction())) -
                  WatchHotLists::kLongestHold;
  }
  if (lists.surges || lists.steady) on_lists_(std::move(lists));
}

void HotListLink::OnOutcome(size_t turn, bool answered) {
  if (turn != turn_) return;
  if (answered) {
    failures_ = 0;
    return backoff_.Reset();
  }
  ++failures_;
  ++turn_;
  if (!routers_.empty()) router_ = routers_[turn_ % routers_.size()];
  ++asks_;
  loop_.Cancel(ask_timer_);
  ask_timer_ = loop_.After(backoff_.Next(random_), [this] { Ask(); });
}

}  // namespace sheaf
