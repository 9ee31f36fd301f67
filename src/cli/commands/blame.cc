#include "cli/commands/blame.h"

#include <algorithm>
#include <set>

#include "base/text.h"

namespace sheaf {
namespace {

// A group is the cause only if no narrower one has so much of the group's share.
constexpr double kMostOfAGroup = 0.8;
constexpr double kMostOfAll = 0.5;
// A ranker that makes fewer of the lookups shares its servers with others, who would wait for them too.
constexpr uint64_t kLookupsPerOneRankers = 10;

// Seconds, by party and phase.
using Charges = std::map<std::string, std::map<WaitPhase, double>>;

// Readers know routers by their addresses.
constexpr std::string_view kRouterAt = "router ";

std::string NameOf(const std::string& peer, const View& view) {
  if (!peer.starts_with(kRouterAt)) return peer;
  const auto router = std::ranges::find(view.routers, peer.substr(kRouterAt.size()), &NodeInfo::address);
  return router != view.routers.end() ? router->name : peer;
}

double TotalOf(const Waits& waits) {
  double total = 0;
  for (const auto& [cause, time] : waits) total += Seconds(time);
  return total;
}

void Charge(Charges& charges, const WaitCause& cause, std::string_view reader, double seconds,
            const View& view) {
  if (cause.phase >= kWaitPhaseNames.size() || seconds <= 0) return;
  const WaitPhase phase{cause.phase};
  if (!IsTheReadersOwn(phase)) {
    charges[NameOf(cause.peer, view)][phase] += seconds;
  } else {
    charges[std::string(reader)][reader == Blame::kRankers ? phase : WaitPhase::kQueued] += seconds;
  }
}

// A router's reply says only that it waited for nodes, and one that was outrun says nothing. Its own account
// says for whom. Silence beyond all that the account shows is the router's, or that of the way to it.
Charges ChargesOf(const ModelLatency& latency, const View& view) {
  Charges charges;
  for (const auto& [cause, time] : latency.waits) {
    const WaitPhase phase{cause.phase};
    const auto router = latency.routers.find(NameOf(cause.peer, view));
    double explained = 0;
    if (router != latency.routers.end() && TotalOf(router->second) > 0) {
      const double account = TotalOf(router->second);
      if (phase == WaitPhase::kBehindRouter) explained = Seconds(time);
      if (phase == WaitPhase::kSilent) explained = std::min(Seconds(time), account);
      for (const auto& [inner, part] : router->second)
        Charge(charges, inner, router->first, explained * Seconds(part) / account, view);
    }
    Charge(charges, cause, Blame::kRankers, Seconds(time) - explained, view);
  }
  return charges;
}

Blame::Party PartyOf(const std::string& name, WaitPhase phase, const View& view) {
  if (name == Blame::kRankers) return {name, "rankers"};
  if (name.empty() && phase == WaitPhase::kVersion) return {"a new version", "version"};
  if (const auto node = std::ranges::find(view.nodes, name, &NodeInfo::name); node != view.nodes.end())
    return {name, "node", node->zone};
  const auto router = std::ranges::find(view.routers, name, &NodeInfo::name);
  if (router != view.routers.end()) return {name, "router", router->zone};
  return {name.empty() ? "others" : name, name.starts_with(kRouterAt) ? "router" : "unknown"};
}

std::vector<Blame::Part> Ranked(const std::map<std::string, double>& shares) {
  std::vector<Blame::Part> parts;
  parts.reserve(shares.size());
  for (const auto& [name, share] : shares) parts.push_back({name, share});
  std::ranges::stable_sort(parts, std::greater(), &Blame::Part::share);
  return parts;
}

// From the narrowest to the widest.
std::vector<Blame::Cause> Candidates(const Blame& blame, const ModelLatency& latency, const View& view) {
  const Blame::Party& worst = blame.parties.front();
  std::vector<Blame::Cause> candidates = {{worst.kind, worst.name, worst.share}};
  std::map<std::string, double> nodes;
  Blame::Cause routers{"routers", "routers"};
  for (const Blame::Party& party : blame.parties) {
    if (party.kind == "node") nodes[party.name] = party.share;
    if (party.kind == "router") routers.share += party.share;
  }
  if (const VersionView* version = view.Newest(); version != nullptr && version->holders.size() > 1) {
    Blame::Cause worst_shard{"shard"};
    for (size_t shard = 0; shard < version->holders.size(); ++shard) {
      double share = 0;
      for (const uint32_t holder : version->holders[shard]) share += nodes[view.nodes[holder].name];
      if (share > worst_shard.share) worst_shard = {"shard", Cat(shard), share};
    }
    candidates.push_back(worst_shard);
  }
  if (!blame.hosts.empty()) {
    const auto& [host, share] = blame.hosts.front();
    if (latency.hosts.at(host).lookups < latency.counts.count() / kLookupsPerOneRankers)
      candidates.push_back({"host", host, share});
  }
  candidates.push_back(routers);
  std::set<std::string> zones;
  for (const NodeInfo& node : view.nodes) zones.insert(node.zone);
  if (zones.size() > 1 && !blame.zones.empty())
    candidates.push_back({"zone", blame.zones.front().name, blame.zones.front().share});
  return candidates;
}

bool IsIn(const Blame::Party& party, const Blame::Cause& group, const View& view) {
  if (group.kind == "routers") return party.kind == "router";
  if (group.kind == "zone") return party.zone == group.name;
  if (group.kind != "shard") return false;
  return std::ranges::any_of(view.Newest()->holders[ParseNumber<size_t>(group.name).value_or(0)],
                             [&](uint32_t holder) { return view.nodes[holder].name == party.name; });
}

Blame::Cause CauseOf(const Blame& blame, const ModelLatency& latency, const View& view) {
  const std::vector<Blame::Cause> candidates = Candidates(blame, latency, view);
  const double most = std::ranges::max(candidates, {}, &Blame::Cause::share).share;
  for (const Blame::Cause& candidate : candidates) {
    if (candidate.share < std::max(kMostOfAll, kMostOfAGroup * most)) continue;
    // A server with just under half of the time leaves the rest of its group nothing to answer for.
    for (const Blame::Party& party : blame.parties) {
      if (party.share >= kMostOfAGroup * candidate.share && IsIn(party, candidate, view))
        return {party.kind, party.name, party.share};
    }
    return candidate;
  }
  return {"spread", "", 1};
}

}  // namespace

Blame FindBlame(const ModelLatency& latency, const View& view) {
  Blame blame;
  const double total = TotalOf(latency.waits);
  std::map<std::string, double> zones;
  for (const auto& [name, phases] : ChargesOf(latency, view)) {
    const WaitPhase longest =
        std::ranges::max_element(phases, {}, [](const auto& entry) { return entry.second; })->first;
    Blame::Party& party = blame.parties.emplace_back(PartyOf(name, longest, view));
    party.phase = longest;
    for (const auto& [phase, seconds] : phases) party.share += seconds / total;
    if (!party.zone.empty()) zones[party.zone] += party.share;
  }
  if (blame.parties.empty()) return blame;
  std::ranges::stable_sort(blame.parties, std::greater(), &Blame::Party::share);
  std::map<std::string, double> hosts;
  for (const auto& [host, own] : latency.hosts) {
    if (own.waited > 0ns) hosts[host] = Seconds(own.waited) / total;
  }
  blame.zones = Ranked(zones);
  blame.hosts = Ranked(hosts);
  blame.cause = CauseOf(blame, latency, view);
  return blame;
}

}  // namespace sheaf
