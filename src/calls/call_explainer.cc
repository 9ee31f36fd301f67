#include "calls/call_explainer.h"

#include <algorithm>
#include <bit>

#include "base/text.h"
#include "flight/delay_text.h"

namespace sheaf {
namespace {

// How long a peer's last late reply may stand for the calls that it has not answered yet.
constexpr Duration kRemarkLasts = 2s;
constexpr size_t kMostPeersNamed = 6;

std::string_view WordOf(Health health) {
  switch (health) {
    case Health::kOverloaded:
      return "says that it is overloaded";
    case Health::kBehind:
      return "says that it is behind";
    case Health::kCutOff:
      return "says that it is cut off";
    case Health::kInDoubt:
      return "says that its nodes are cut off";
    default:
      return "says that it is unhealthy";
  }
}

std::string TextOf(const Remark& remark) {
  if (remark.refusal.empty()) return Cat("a recent reply ", ReplyDelayText(remark.latency, remark.delays));
  return Cat("it last said, after ", DurationText(remark.latency), ": [", remark.refusal, "]");
}

}  // namespace

CallExplainer::Condition CallExplainer::ConditionOf(PeerId id, Time now) const {
  if (id >= caller_.peers_.size() || !caller_.peers_[id].connected) {
    const Status failure = caller_.transport_.FailureOf(id);
    if (failure.ok()) return {PeerState::kConnecting, "not connected yet"};
    return {PeerState::kUnreachable, Cat("unreachable: ", failure.message())};
  }
  const HedgedCaller::Peer& peer = caller_.peers_[id];
  const PeerHealth& health = peer.health;
  const Duration wait = peer.attempts.empty() ? 0ns : now - peer.attempts.front().sent;
  const Duration quiet = HedgedCaller::SilenceOf(peer, now);
  if (health.IsSilentAfter(quiet, now))
    return {PeerState::kSilent, Cat("connected, but silent for ", DurationText(quiet))};

  Condition condition{health.trusted() ? PeerState::kServing : PeerState::kSlow};
  const auto add = [&](std::string_view clause) {
    condition.text += Cat(condition.text.empty() ? "" : ", and ", clause);
  };
  if (!peer.attempts.empty()) add(Cat("no reply for ", DurationText(wait)));
  if (health.said() != Health::kServing) {
    condition.state = health.says_broken() ? PeerState::kUnhealthy : PeerState::kOverloaded;
    add(WordOf(health.said()));
  }
  if (condition.text.empty()) add("late");
  if (id < caller_.remarks_.size() && caller_.remarks_[id].at != Time() &&
      now - caller_.remarks_[id].at < kRemarkLasts)
    add(TextOf(caller_.remarks_[id]));
  return condition;
}

std::string CallExplainer::AccountOf(const HedgedCaller::Call& call, Time now,
                                     std::optional<PeerId> answerer) const {
  struct Group {
    std::string names;
    std::string text;
  };
  std::vector<Group> groups;
  size_t named = 0;
  const size_t own = call.candidates.size() - call.last_resorts;
  for (const bool asked : {true, false}) {
    for (size_t i = 0; i < call.candidates.size() && named < kMostPeersNamed; ++i) {
      const PeerId id = call.candidates[i];
      if (((call.asked_ >> i) & 1) != uint64_t{asked} || id == answerer) continue;
      Condition condition = ConditionOf(id, now);
      // One that was not asked is news only if it could not be.
      const bool matters = condition.state >= PeerState::kSilent ||
                           (condition.state == PeerState::kConnecting && call.asked_ == 0);
      if (!asked && (answerer || i >= own || !matters)) continue;
      if (((call.ever_refused_by_ >> i) & 1) != 0 && id < caller_.remarks_.size() &&
          !caller_.remarks_[id].refusal.empty())
        condition.text = Cat("refused: [", caller_.remarks_[id].refusal, "]");
      ++named;
      const auto same = std::ranges::find(groups, condition.text, &Group::text);
      if (same == groups.end()) {
        groups.push_back({NameOf(id), std::move(condition.text)});
      } else {
        same->names += Cat(" and ", NameOf(id));
      }
    }
  }
  std::string account;
  for (const Group& group : groups)
    account += Cat(account.empty() ? "" : "; ", group.names, ": ", group.text);
  return account;
}

uint32_t CallExplainer::HedgesOf(const HedgedCaller::Call& call) {
  return std::max(std::popcount(call.asked_), 1) - 1;
}

std::string CallExplainer::SlowestOf(const HedgedCaller::Call& call, Time now,
                                     std::optional<PeerId> answerer) const {
  const auto silence = [&](PeerId id) { return HedgedCaller::SilenceOf(caller_.peers_[id], now); };
  std::optional<PeerId> slowest = answerer;
  for (uint64_t asked = call.asked_; asked != 0; asked &= asked - 1) {
    const PeerId id = call.candidates[std::countr_zero(asked)];
    if (id != answerer && (slowest == answerer || (slowest && silence(id) > silence(*slowest)))) slowest = id;
  }
  return slowest ? NameOf(*slowest) : "";
}

std::string CallExplainer::WhyHeldBack(Time now) const {
  const auto latest = std::ranges::max_element(caller_.remarks_, {}, &Remark::at);
  if (latest == caller_.remarks_.end() || latest->at == Time()) return {};
  const auto id = static_cast<PeerId>(latest - caller_.remarks_.begin());
  return Cat("; ", DurationText(now - latest->at), " ago, ", NameOf(id), ": ", TextOf(caller_.remarks_[id]));
}

}  // namespace sheaf
