#include "store/table_states.h"

#include <map>

namespace sheaf {

std::vector<TableState> FindStates(const HeldCopies& copies) {
  std::map<Chain, Snapshot::Handle> contents;
  for (const auto& [key, held] : copies) {
    for (size_t i = 0; i < held.record->chains.size(); ++i) {
      if (!held.record->chains[i].empty())
        contents.try_emplace(held.record->chains[i], held.copy->snapshots()[i]);
    }
  }
  std::vector<TableState> states;
  std::vector<size_t> ancestors;  // Of the last state, with that state.
  for (const auto& [chain, content] : contents) {
    while (!ancestors.empty() && !Extends(chain, states[ancestors.back()].chain)) ancestors.pop_back();
    TableState state{chain, content};
    if (!ancestors.empty()) {
      state.parent = states[ancestors.back()].content;
      state.parent_layers = states[ancestors.back()].chain.size();
    }
    ancestors.push_back(states.size());
    states.push_back(std::move(state));
  }
  return states;
}

}  // namespace sheaf
