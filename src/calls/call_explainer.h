// Says who held a call up, and why. It only reads what a HedgedCaller knows.
#pragma once

#include <optional>
#include <string>

#include "calls/hedged_caller.h"
#include "sheaf/metrics.h"

namespace sheaf {

class CallExplainer {
 public:
  struct Condition {
    PeerState state;
    std::string text;
  };

  explicit CallExplainer(const HedgedCaller& caller) : caller_(caller) {}

  std::string NameOf(PeerId id) const { return caller_.transport_.NameOf(id); }
  Condition ConditionOf(PeerId id, Time now) const;
  // Names the peers that have not answered the call, which may have ended, and says what is known of each.
  std::string AccountOf(const HedgedCaller::Call& call, Time now,
                        std::optional<PeerId> answerer = std::nullopt) const;
  // How many peers it has gone to after the first.
  static uint32_t HedgesOf(const HedgedCaller::Call& call);
  // Of the others that it has gone to, names the one that has been silent for longest; or else the answerer.
  std::string SlowestOf(const HedgedCaller::Call& call, Time now,
                        std::optional<PeerId> answerer = std::nullopt) const;
  // A clause about the last reply that came too late or was a refusal, if there was one.
  std::string WhyHeldBack(Time now) const;

 private:
  const HedgedCaller& caller_;
};

}  // namespace sheaf
