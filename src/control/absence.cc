#include "control/absence.h"

namespace sheaf {

std::set<std::string> FindAbsentPeers(const Term& term, const Heartbeat& report) {
  std::set<std::string> absent;
  if (!term.in_force) return absent;
  const auto add = [&](const Holders& holders, uint32_t shard) {
    if (shard >= holders.size()) return;
    for (const std::string& name : holders[shard]) {
      if (term.fleet.SilentFor(name) > term.options.replace_after) absent.insert(name);
    }
  };
  for (const CopyReport& copy : report.copies) {
    if (copy.state == CopyState::kHeld) continue;
    if (const VersionRecord* version = term.in_force->FindVersion(copy.identity)) {
      add(version->holders, copy.shard);
      add(version->released, copy.shard);
    }
  }
  for (const DraftReport& open : report.drafts) {
    if (const DraftRecord* draft = term.in_force->FindDraft(open.draft)) add(draft->holders, open.shard);
  }
  return absent;
}

}  // namespace sheaf
