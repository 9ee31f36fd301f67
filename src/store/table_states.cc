#include "store/table_states.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace sheaf {
namespace {

struct Holding {
  const Chain* chain;
  const Snapshot::Handle* content;
};

// By their first layers. A table mostly keeps its position and extends its chain from one version to the
// next, so few need a search, and each list is mostly in order already.
std::map<Layer, std::vector<Holding>> GroupChains(const HeldCopies& copies) {
  std::map<Layer, std::vector<Holding>> groups;
  std::vector<std::vector<Holding>*> last;  // By position.
  const std::vector<const HeldCopy*> newest_first = NewestFirst(copies);
  for (const HeldCopy* held : newest_first | std::views::reverse) {
    const std::vector<Chain>& chains = held->record->chains;
    last.resize(chains.size());
    for (size_t i = 0; i < chains.size(); ++i) {
      if (chains[i].empty()) continue;
      if (last[i] == nullptr || &last[i]->back().chain->front() != &chains[i].front())
        last[i] = &groups[chains[i].front()];
      last[i]->push_back({&chains[i], &held->copy->snapshots()[i]});
    }
  }
  return groups;
}

}  // namespace

std::vector<TableState> FindStates(const HeldCopies& copies) {
  const auto chain_of = [](const Holding& holding) -> const Chain& { return *holding.chain; };
  std::vector<TableState> states;
  std::vector<size_t> ancestors;  // Of the last state, with that state.
  for (auto& [first, group] : GroupChains(copies)) {
    if (!std::ranges::is_sorted(group, {}, chain_of)) std::ranges::stable_sort(group, {}, chain_of);
    ancestors.clear();
    for (const auto [chain, content] : group) {
      if (!ancestors.empty() && *chain == states.back().chain) continue;
      while (!ancestors.empty() && !Extends(*chain, states[ancestors.back()].chain)) ancestors.pop_back();
      TableState state{*chain, *content};
      if (!ancestors.empty()) {
        state.parent = states[ancestors.back()].content;
        state.parent_layers = states[ancestors.back()].chain.size();
      }
      ancestors.push_back(states.size());
      states.push_back(std::move(state));
    }
  }
  return states;
}

}  // namespace sheaf
