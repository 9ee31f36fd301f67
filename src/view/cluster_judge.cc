#include "view/cluster_judge.h"

#include <algorithm>
#include <functional>
#include <set>

#include "model/read_messages.h"

namespace sheaf {

Source SourceOf(const Hello& server) {
  if (server.role == Role::kController) return Source::kController;
  return server.role == Role::kRouter ? Source::kRouter : Source::kNode;
}

void FirstViews::Add(const std::string& address, Source source, View view, const std::string& name,
                     bool has_lease) {
  offers_.insert_or_assign(address, Offer{source, std::move(view), name.empty() ? address : name, has_lease});
}

bool FirstViews::RestsOnOneNode() const {
  std::set<std::string> servers;
  for (const auto& [address, offer] : offers_) {
    if (offer.source != Source::kRouter) servers.insert(offer.server);
  }
  return servers.size() == 1;
}

bool FirstViews::NeedsSecondOpinion() const {
  if (offers_.empty()) return false;
  const ClusterId first = offers_.begin()->second.view.cluster_id();
  const auto differs = [&](const auto& offer) { return offer.second.view.cluster != first.founding; };
  const auto is_a_router_in_doubt = [](const auto& offer) {
    return offer.second.source == Source::kRouter && !offer.second.has_lease;
  };
  return RestsOnOneNode() || std::ranges::any_of(offers_, differs) ||
         std::ranges::all_of(offers_, is_a_router_in_doubt) || !CheckNotReplaced(first).ok();
}

// Nothing says which of two restores of the same snapshots came later. But routers outlive theirs.
Status FirstViews::CheckNotReplaced(const ClusterId& cluster) const {
  bool has_node = false;
  for (const auto& [address, offer] : offers_) {
    if (offer.view.cluster != cluster.founding) continue;
    if (offer.has_lease || offer.source == Source::kController) return {};
    has_node |= offer.source == Source::kNode;
  }
  for (const auto& [address, other] : greetings_) {
    const bool is_kin = other.origin() == cluster.origin() && other.Contradicts(cluster) &&
                        !cluster.DescendsFrom(other.founding);
    if (other.DescendsFrom(cluster.founding) || (is_kin && !has_node)) {
      return Error(Code::kUnavailable, "cluster ", cluster.founding, " has been replaced in a restore, and ",
                   address, " of cluster ", other.founding, " does not serve yet");
    }
  }
  return {};
}

Result<View> FirstViews::Decide() {
  std::map<Uid, Status> verdicts;
  std::set<Uid> replaced;
  for (const auto& [address, offer] : offers_) {
    verdicts[offer.view.cluster] = CheckNotReplaced(offer.view.cluster_id());
    replaced.insert(offer.view.ancestors.begin(), offer.view.ancestors.end());
  }
  std::map<std::string, Offer> offers = std::exchange(offers_, {});
  for (const auto& [address, offer] : offers) {
    if (offer.source == Source::kController || (offer.source == Source::kNode && offer.has_lease))
      replaced.erase(offer.view.cluster);
  }
  const auto is_replaced = [&](const auto& offer) { return replaced.contains(offer.second.view.cluster); };
  if (!std::ranges::all_of(offers, is_replaced)) std::erase_if(offers, is_replaced);
  const auto is_routers = [](const auto& offer) { return offer.second.source == Source::kRouter; };
  if (!std::ranges::all_of(offers, is_routers)) std::erase_if(offers, is_routers);
  const auto proven = std::ranges::find_if(offers, [](const auto& offer) {
    return offer.second.source == Source::kController && offer.second.has_lease;
  });
  if (proven != offers.end()) {
    const auto differs = [cluster = proven->second.view.cluster](const auto& offer) {
      return offer.second.view.cluster != cluster;
    };
    const bool has_seed = std::ranges::count_if(offers, std::not_fn(differs)) > 1;
    if (has_seed) std::erase_if(offers, differs);
  }
  auto newest = offers.begin();
  for (auto offer = offers.begin(); offer != offers.end(); ++offer) {
    const View& view = offer->second.view;
    if (view.cluster != newest->second.view.cluster) {
      return Error(Code::kUnavailable, "the seeds disagree: ", newest->first, " is of cluster ",
                   newest->second.view.cluster, ", and ", offer->first, " of cluster ", view.cluster);
    }
    if (GetViewRequest::Knowing(newest->second.view).IsOlderThan(view)) newest = offer;
  }
  SHEAF_TRY(verdicts[newest->second.view.cluster]);
  return std::move(newest->second.view);
}

void RollCall::OnStranger(Source source, const ClusterId& cluster, bool in_doubt, const std::string& name) {
  strangers_.push_back({source, cluster, in_doubt, name});
}

Status RollCall::Outage(const ClusterId& own) const {
  const auto stranger =
      std::ranges::find_if(strangers_, [](const Stranger& each) { return each.source != Source::kRouter; });
  if (any_own_ || stranger == strangers_.end()) return {};
  return Error(Code::kUnavailable, "cluster ", own.ToString(), " is gone: cluster ",
               stranger->cluster.ToString(), " answers at its addresses");
}

std::optional<ClusterId> RollCall::Heir(const ClusterId& own) const {
  if (any_own_) return std::nullopt;
  std::set<Uid> replaced(own.ancestors.begin(), own.ancestors.end());
  for (const Stranger& each : strangers_)
    replaced.insert(each.cluster.ancestors.begin(), each.cluster.ancestors.end());
  std::map<Uid, ClusterId> sure;
  std::map<Uid, ClusterId> descendants;
  for (const auto& [source, cluster, in_doubt, name] : strangers_) {
    if (cluster.origin() != own.origin() || cluster.Contradicts({.name = own.name}) ||
        replaced.contains(cluster.founding))
      continue;
    if (!in_doubt) sure[cluster.founding] = cluster;
    if (cluster.DescendsFrom(own.founding)) descendants[cluster.founding] = cluster;
  }
  const auto& heirs = sure.empty() ? descendants : sure;
  return heirs.size() == 1 ? std::optional(heirs.begin()->second) : std::nullopt;
}

bool RollCall::HasTakenOver(const ClusterId& cluster, size_t nodes) const {
  std::set<std::string_view> names;
  for (const Stranger& each : strangers_) {
    if (each.cluster.founding != cluster.founding) continue;
    if (each.source != Source::kNode) return true;
    names.insert(each.name);
  }
  return 2 * names.size() > nodes;
}

std::optional<ClusterId> RollCall::Successor(const ClusterId& own, bool has_controllers) const {
  const auto node = std::ranges::find(strangers_, Source::kNode, &Stranger::source);
  if (any_own_ || node == strangers_.end() || node->cluster.Contradicts({.name = own.name}))
    return std::nullopt;
  const auto agrees = [&](const Stranger& each) {
    return each.source == Source::kRouter || !each.cluster.Contradicts(node->cluster);
  };
  // Nodes of the same origin may have been left out of a restore.
  const bool needs_controller = has_controllers || node->cluster.origin() == own.origin();
  const bool has_controller = std::ranges::count(strangers_, Source::kController, &Stranger::source) > 0;
  if (!std::ranges::all_of(strangers_, agrees) || (needs_controller && !has_controller)) return std::nullopt;
  return node->cluster;
}

}  // namespace sheaf
