#include "router/hot_list_service.h"

#include <algorithm>

#include "base/thread.h"
#include "net/rpc_client.h"

namespace sheaf {
namespace {

constexpr int kNiceness = 10;
constexpr size_t kMostWatchers = 20'000;
constexpr Duration kLeastTurn = 1ms;
constexpr Duration kFarthestTurn = 10s;
constexpr Duration kTimerSlack = 20ms;
constexpr size_t kRoutersToAsk = 2;
constexpr Duration kAskTimeout = 1s;
constexpr Duration kLongestFirstFill = 5s;

}  // namespace

HotListService::HotListService(Engine& engine, std::unique_ptr<EventLoop> loop)
    : engine_(engine), owned_loop_(std::move(loop)), lists_(loop_, loop_, [this] { AnswerThoseDue(); }) {
  loop_.Post([] { RunInShortTurns(kNiceness); });
}

void HotListService::Report(LookupSample sample, const Responder& responder) {
  if (const Status valid = sample.Validate(); !valid.ok()) return responder.Fail(valid);
  loop_.Post(
      [this, responder, sample = std::move(sample)]() mutable { OnSample(std::move(sample), responder); });
}

void HotListService::Watch(const WatchHotLists& request, const Responder& responder) {
  loop_.Post(
      [this, request, responder] { OnWatch({request, responder, Now() + WatchHotLists::kLongestHold}); });
}

void HotListService::Limit(size_t listed_ids) {
  loop_.Post([this, listed_ids] { lists_.Limit(listed_ids); });
}

void HotListService::FillCacheLikeAnotherRouter(FirstFills& fills, const Security& security) {
  const std::shared_ptr<const View> view = engine_.directory().view();
  if (!view || view->versions.empty()) return;
  std::vector<NodeInfo> others = view->routers;
  std::erase_if(others, [&](const NodeInfo& router) {
    return router.name == fills.own_name || fills.silent.contains(router.name);
  });
  std::ranges::sort(others, {},
                    [seed = RandomSeed()](const NodeInfo& router) { return Checksum(router.name, seed); });
  others.resize(std::min(others.size(), kRoutersToAsk));
  BlockingRpc rpc(security, {.expected = AnyOf(Role::kRouter)});
  for (const NodeInfo& router : others) {
    const Time asked_at = Now();
    if (asked_at >= fills.until) return;
    Result<HotList> list =
        rpc.CallMessage<HotList>(router.address, kGetOwnHotList, GetOwnHotList{view->model}, kAskTimeout);
    if (!list.ok() && Now() - asked_at >= kAskTimeout) fills.silent.insert(router.name);
    if (list.ok() && list->Validate().ok() && !list->ids.empty())
      return engine_.cache_upkeep().FillFrom(*std::move(list), kLongestFirstFill);
  }
}

void HotListService::TakeAfter(const HotListService& predecessor) {
  lists_.TakeAfter(predecessor.lists_);
  engine_.cache_upkeep().TakeAfter(predecessor.engine_.cache_upkeep());
}

void HotListService::OnSample(LookupSample sample, const Responder& responder) {
  const Time now = Now();
  next_turn_ =
      std::clamp(next_turn_ + std::max(lists_.TimeFor(sample), kLeastTurn), now, now + kFarthestTurn);
  const std::shared_ptr<const View> view = engine_.directory().view();
  const VersionView* newest = view ? view->Newest() : nullptr;
  if (newest != nullptr) engine_.cache_upkeep().tally().Add(sample, newest->manifest);
  responder.Reply(SampleReceipt{next_turn_ - now});

  const auto is_known = [&](const std::string& table) {
    return newest->manifest.FindTable(table).has_value();
  };
  if (newest != nullptr && std::ranges::all_of(sample.tables, is_known)) lists_.Observe({std::move(sample)});
}

void HotListService::OnWatch(Watcher watcher) {
  const std::shared_ptr<const View> view = engine_.directory().view();
  if (const VersionView* newest = view ? view->Newest() : nullptr)
    lists_.Reserve(RowsToLearn(newest->manifest, watcher.request.cache_bytes, /*for_router=*/false));
  const bool is_new =
      watcher.request.steady_stamp == 0 && watcher.request.wants_steady && lists_.steady()->stamp != 0;
  if (is_new || watcher.request.surges_stamp != lists_.surges()->stamp || watchers_.size() == kMostWatchers)
    return Answer(watcher);
  watchers_.push_back(std::move(watcher));
  if (watchers_.size() == 1) AnswerThoseDue();
}

void HotListService::AnswerThoseDue() {
  loop_.Cancel(timer_);
  for (const Time now = Now(); !watchers_.empty(); watchers_.pop_front()) {
    const Watcher& first = watchers_.front();
    if (now + kTimerSlack < first.until && first.request.surges_stamp == lists_.surges()->stamp) {
      timer_ = loop_.At(first.until, [this] { AnswerThoseDue(); });
      return;
    }
    Answer(first);
  }
}

void HotListService::Answer(const Watcher& watcher) const {
  const WatchHotLists& request = watcher.request;
  const std::shared_ptr<const View> view = engine_.directory().view();
  const VersionView* newest = view ? view->Newest() : nullptr;
  if (newest == nullptr) return watcher.responder.Fail({Code::kUnavailable, "the router knows no version"});
  HotLists lists;
  if (request.surges_stamp != lists_.surges()->stamp)
    lists.surges = lists_.surges()->Head(newest->manifest, request.cache_bytes);
  // Surges must not wait behind thousands of long lists.
  const bool has_time = !lists.surges || request.steady_stamp == 0;
  if (has_time && request.wants_steady && request.steady_stamp != lists_.steady()->stamp)
    lists.steady = lists_.steady()->Head(newest->manifest, request.cache_bytes);
  watcher.responder.Reply(lists);
}

}  // namespace sheaf
