#include "sim/lease_checker.h"

namespace sheaf::sim {
namespace {

constexpr Duration kCheckInterval = 50ms;

}  // namespace

void LeaseChecker::Start() {
  AskLeader();
  KeepChecking();
}

void LeaseChecker::AskLeader() {
  const auto again = [this] {
    world_.simulator.After(world_.outside, kCheckInterval, [this] { AskLeader(); });
  };
  const std::vector<DraftOutcome>& history = world_.checker.newest().history;
  const auto next = std::ranges::find_if(
      history, [&](const DraftOutcome& outcome) { return outcome.number > returned_ && !outcome.held; });
  if (next == history.end()) return again();
  world_.CallLeader(world_.outside, kGetDraft, Encode(DraftRef{next->draft, ""}),
                    [this, again](const Result<Bytes>& reply) {
                      const DraftStatus draft = reply.ok() ? *Decode<DraftStatus>(*reply) : DraftStatus();
                      if (draft.phase == DraftPhase::kPublished)
                        returned_ = std::max(returned_, draft.number);
                      again();
                    });
}

void LeaseChecker::KeepChecking() {
  for (const auto& node : world_.nodes) {
    if (node->running() && !world_.checker.IsForeign(node->name())) Check(*node);
  }
  world_.simulator.After(world_.outside, kCheckInterval, [this] { KeepChecking(); });
}

void LeaseChecker::Check(const SimNode& node) {
  const Catalog& shown = node.agent().catalog();
  if (MayBeStale(node.health()) || shown.versions.empty()) return;
  if (const uint64_t required = node.agent().read_path().news().required(); required < returned_) {
    world_.simulator.Fail(node.name(), " vouches for version ", required, " after version ", returned_,
                          " has returned");
  }
  for (const VersionRecord& version : node.catalogs().known().versions) {
    if (!removed_.contains(version.manifest.identity)) continue;
    world_.simulator.Fail(node.name(), " vouches for version ", version.manifest.number,
                          " after its removal has returned");
  }
}

}  // namespace sheaf::sim
