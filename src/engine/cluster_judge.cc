#include "engine/cluster_judge.h"

#include <algorithm>

#include "model/read_messages.h"

namespace sheaf {

void FirstViews::Add(const std::string& address, Source source, View view) {
  offers_.insert_or_assign(address, Offer{source, std::move(view)});
}

bool FirstViews::RestsOnOneNode() const {
  return std::ranges::count_if(offers_,
                               [](const auto& offer) { return offer.second.source != Source::kRouter; }) == 1;
}

Result<View> FirstViews::Decide() {
  std::map<std::string, Offer> offers = std::exchange(offers_, {});
  const auto is_routers = [](const auto& offer) { return offer.second.source == Source::kRouter; };
  if (!std::ranges::all_of(offers, is_routers)) std::erase_if(offers, is_routers);
  auto newest = offers.begin();
  for (auto offer = offers.begin(); offer != offers.end(); ++offer) {
    const View& view = offer->second.view;
    if (view.cluster != newest->second.view.cluster) {
      return Error(Code::kUnavailable, "the seeds disagree: ", newest->first, " is of cluster ",
                   newest->second.view.cluster, ", and ", offer->first, " of cluster ", view.cluster);
    }
    if (GetViewRequest::Knowing(newest->second.view).IsOlderThan(view)) newest = offer;
  }
  return std::move(newest->second.view);
}

void RollCall::OnStranger(Source source, const ClusterId& cluster) {
  if (source == Source::kRouter) return;
  strangers_disagree_ |= stranger_ && stranger_->Contradicts(cluster);
  stranger_ = cluster;
  (source == Source::kNode ? stranger_has_node_ : stranger_has_controller_) = true;
}

Status RollCall::Outage(const ClusterId& own) const {
  if (any_own_ || !stranger_) return {};
  return Error(Code::kUnavailable, "cluster ", own.ToString(), " is gone: cluster ", stranger_->ToString(),
               " answers at its addresses");
}

std::optional<ClusterId> RollCall::Successor(const ClusterId& own, bool has_controllers) const {
  const bool agreed =
      !strangers_disagree_ && stranger_has_node_ && (stranger_has_controller_ || !has_controllers);
  if (any_own_ || !stranger_ || !agreed || stranger_->Contradicts({.name = own.name})) return std::nullopt;
  return stranger_;
}

}  // namespace sheaf
