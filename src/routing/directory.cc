#include "routing/directory.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr size_t kPanelSize = 5;
constexpr size_t kRouterPanelSize = 2;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kShardPollInterval = 250ms;
constexpr Duration kRouterPollInterval = 2s;  // only the list of routers depends on it
constexpr Duration kSearchInterval = 50ms;
constexpr Duration kRefreshInterval = 10ms;
constexpr Duration kWaitForStragglers = 200ms;
constexpr int kPollsPerFavourite = 8;  // one that is cut off from the rest would never have news
// Going through the nodes costs a connection to each, and at a cut-over the news is usually on its way.
constexpr size_t kSeeksBeforeSweeping = 5;
constexpr size_t kSeeksPerSweep = 40;  // in a large cluster

}  // namespace

Directory::Directory(const ClusterConfig& config, Security security, Sources sources, Listener listener)
    : config_(config), sources_(sources), listener_(std::move(listener)), rpc_(loop_, std::move(security)) {
  loop_.Post([this] { Poll(); });
}

std::shared_ptr<const View> Directory::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

Status Directory::Sync(Duration timeout) {
  if (config_.seeds.empty() && config_.routers.empty()) {
    return Error(Code::kInvalidArgument, "the configuration names no seeds and no routers");
  }
  const Time deadline = Now() + timeout;
  uint64_t answers_before = 0;
  loop_.Call([&] {
    answers_before = answers_;
    AskSeveral();
  });
  std::unique_lock lock(mutex_);
  const auto denied = [&] { return asking_.empty() && last_error_.code() == Code::kPermissionDenied; };
  changed_.wait_until(lock, deadline, [&] { return answers_ > answers_before || denied(); });
  changed_.wait_until(lock, std::min(deadline, Now() + kWaitForStragglers), [&] { return asking_.empty(); });
  if (view_) return {};
  if (denied()) return last_error_;
  return Error(Code::kUnavailable, "cannot reach the cluster", last_error_.ok() ? "" : ": ",
               last_error_.message());
}

void Directory::Refresh(const std::string& address) {
  if (refresh_wanted_.exchange(true)) return;
  loop_.Post([this, address] {
    address.empty() ? AskSeveral() : Ask(address);
    loop_.After(kRefreshInterval, [this] { refresh_wanted_ = false; });
  });
}

void Directory::Seek() {
  Refresh();
  if (seek_wanted_.exchange(true)) return;
  loop_.Post([this] {
    if (++seeks_without_news_ > kSeeksBeforeSweeping && HasVersions()) AskNextNodes();
    loop_.After(kRefreshInterval, [this] { seek_wanted_ = false; });
  });
}

void Directory::AskNextNodes() {
  const std::shared_ptr<const View> view = view_;
  const size_t nodes = view->nodes.size();
  const size_t count = std::min(nodes, std::max(kPanelSize, nodes / kSeeksPerSweep));
  for (size_t i = 0; i < count; ++i) Ask(view->nodes[next_node_++ % nodes].address);
}

void Directory::Poll() {
  if (favourite_.empty() || !view_) {
    AskSeveral();
  } else {
    Ask(favourite_);
  }
  if (const std::vector<std::string> others = Candidates(false);
      ++polls_ % kPollsPerFavourite == 0 && !others.empty()) {
    favourite_ = others[random_.Below(others.size())];
    Ask(favourite_);
  }
  const Duration usual = sources_ == Sources::kRouters ? kRouterPollInterval : kShardPollInterval;
  loop_.After(view_ ? usual : kSearchInterval, [this] { Poll(); });
}

// Where a view may be had. Only when asking `widely` do sources of the other kind count.
std::vector<std::string> Directory::Candidates(bool widely) const {
  std::vector<std::string> addresses;
  const auto add = [&](const std::vector<std::string>& configured, std::vector<NodeInfo> View::* listed) {
    if (!HasVersions() || widely) addresses.insert(addresses.end(), configured.begin(), configured.end());
    if (!view_) return;
    for (const NodeInfo& node : (*view_).*listed) addresses.push_back(node.address);
  };
  if (widely || sources_ == Sources::kShardNodes) add(config_.seeds, &View::nodes);
  if (widely || sources_ == Sources::kRouters) add(config_.routers, &View::routers);
  return addresses;
}

void Directory::AskSeveral() {
  const bool in_trouble = (favourite_.empty() || !HasVersions()) && polls_ > 0;
  std::vector<std::string> candidates = Candidates(in_trouble);
  if (candidates.empty()) candidates = Candidates(true);
  const size_t size = sources_ == Sources::kRouters && !in_trouble ? kRouterPanelSize : kPanelSize;
  while (panel_.size() < size && !candidates.empty()) {
    std::swap(candidates[random_.Below(candidates.size())], candidates.back());
    if (!asking_.contains(candidates.back()) &&
        std::ranges::find(panel_, candidates.back()) == panel_.end()) {
      panel_.push_back(candidates.back());
    }
    candidates.pop_back();
  }
  for (const std::string& address : std::exchange(panel_, {})) Ask(address);
}

void Directory::Ask(const std::string& address) {
  {
    const std::lock_guard lock(mutex_);
    if (!asking_.insert(address).second) return;
  }
  std::erase(panel_, address);  // it regains its place by answering
  rpc_.CallMessage<GetViewReply>(
      address, kGetView, view_ ? GetViewRequest::Knowing(*view_) : GetViewRequest(), kCallTimeout,
      [this, address](Result<GetViewReply> reply) { OnReply(address, std::move(reply)); });
}

void Directory::OnReply(const std::string& address, Result<GetViewReply> reply) {
  Status status = reply.status();
  if (status.ok() && reply->view) status = Adopt(std::move(reply->view).value_or(View())).Within(address);
  if (status.ok() && !view_) status = Error(Code::kUnavailable, address, " has not joined a cluster yet");
  if (status.ok() && !IsSecondHand(address)) {
    if (favourite_.empty()) favourite_ = address;
    panel_.push_back(address);
    if (panel_.size() > kPanelSize) panel_.erase(panel_.begin());
  } else if (favourite_ == address) {
    favourite_.clear();
  }

  const std::lock_guard lock(mutex_);
  asking_.erase(address);
  if (status.ok()) ++answers_;
  if (!status.ok()) last_error_ = status;
  changed_.notify_all();
}

// A router is worth asking when shard nodes fail, but not worth following: it may be this very process.
bool Directory::IsSecondHand(const std::string& address) const {
  return sources_ == Sources::kShardNodes && view_ &&
         std::ranges::find(view_->routers, address, &NodeInfo::address) != view_->routers.end();
}

Status Directory::Adopt(View view) {
  SHEAF_TRY(view.Validate());
  if (view_ && !view_->cluster.empty()) {
    if (view.cluster.empty()) return {};
    if (view.cluster != view_->cluster && HasVersions())
      return Error(Code::kUnavailable, "it belongs to another cluster");
    if (view.cluster == view_->cluster && !GetViewRequest::Knowing(*view_).IsOlderThan(view)) return {};
  }
  seeks_without_news_ = 0;
  listener_(view);
  const std::lock_guard lock(mutex_);
  view_ = std::make_shared<const View>(std::move(view));
  return {};
}

}  // namespace sheaf
