#include "control/absence.h"

#include "control/witnesses.h"

namespace sheaf {
namespace {

bool IsAbsent(const Term& term, const std::string& name) {
  return term.fleet.SilentFor(name) > term.options.replace_after;
}

}  // namespace

std::set<std::string> FindAbsentPeers(const Term& term, const Heartbeat& report) {
  std::set<std::string> absent;
  if (!term.in_force) return absent;
  const auto add = [&](const Holders& holders, uint32_t shard) {
    if (shard >= holders.size()) return;
    for (const std::string& name : holders[shard]) {
      if (IsAbsent(term, name)) absent.insert(name);
    }
  };
  for (const CopyReport& copy : report.copies) {
    if (copy.state == CopyState::kHeld) continue;
    if (const VersionRecord* version = term.in_force->FindVersion(copy.identity)) {
      add(version->holders, copy.shard);
      add(version->released, copy.shard);
    }
    for (const DraftRecord& draft : term.in_force->drafts) {
      if (!draft.candidate || draft.candidate->manifest.identity != copy.identity) continue;
      for (const Holders* group : {&draft.holders, &draft.candidate->holders, &draft.candidate->released})
        add(*group, copy.shard);
    }
  }
  for (const DraftReport& open : report.drafts) {
    if (const DraftRecord* draft = term.in_force->FindDraft(open.draft)) add(draft->holders, open.shard);
  }
  return absent;
}

bool AreWitnessesLost(const Term& term, Duration lacked_proof_for) {
  const auto may_count = [&](const WitnessId& witness) {
    return term.fleet.IsUp(witness.name) ? IsLiveWitness(term, *term.in_force, witness)
                                         : !IsAbsent(term, witness.name);
  };
  return term.in_force &&
         (lacked_proof_for > term.options.replace_after || !HasMajority(*term.in_force, may_count));
}

}  // namespace sheaf
