#include "writer/draft_keeper.h"

#include <algorithm>

#include "net/resolver.h"

namespace sheaf {
namespace {

constexpr int kRemindersPerTimeout = 6;
constexpr Duration kShortestPeriod = 100ms;
constexpr Duration kLongestPeriod = 30s;

}  // namespace

DraftKeeper::DraftKeeper(const Security& security, std::vector<std::string> controllers,
                         const DraftStatus& draft)
    : controllers_(std::move(controllers)),
      resolver_(security.resolver()),
      reminder_(Encode(DraftRef{.id = draft.id, .key = draft.key})),
      period_(std::clamp(draft.idle_timeout / kRemindersPerTimeout, kShortestPeriod, kLongestPeriod)),
      rpc_(loop_, security, {.expected = AnyOf(Role::kController)}) {
  loop_.Post([this] { loop_.After(period_, [this] { Remind(); }); });
}

// Telling every controller reaches the leader without having to find it. The writer hears of an ended draft
// from the shard nodes, so the replies do not matter.
void DraftKeeper::Remind() {
  for (const std::string& controller : resolver_->FindServers(controllers_)) {
    rpc_.Call(controller, kGetDraft, reminder_, period_, [](const Result<Bytes>&) {});
  }
  loop_.After(period_, [this] { Remind(); });
}

}  // namespace sheaf
