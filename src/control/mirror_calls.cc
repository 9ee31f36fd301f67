#include "control/mirror_calls.h"

#include <algorithm>

#include "control/copies.h"
#include "control/levels.h"

namespace sheaf {
namespace {

WatchedVersion Describe(const Term& term, const Catalog& catalog, const VersionRecord& version) {
  WatchedVersion watched{.manifest = version.manifest, .erasures = version.erasures};
  for (const TableRecord& table : version.tables) {
    watched.tables.push_back({table.digest, table.replaced_in, table.ids == IdOrigin::kNumbered});
  }
  for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
    std::vector<NodeInfo>& holders = watched.holders.emplace_back();
    for (const std::string& name : version.holders[shard]) {
      if (const auto member = catalog.members.find(name); member != catalog.members.end())
        holders.push_back(member->second.node.info);
    }
    std::ranges::stable_partition(holders, [&](const NodeInfo& node) {
      return term.fleet.Holds(node.name, version.manifest.identity, shard);
    });
  }
  const auto outcome = std::ranges::find(catalog.history, version.manifest.number, &DraftOutcome::number);
  if (outcome != catalog.history.end()) watched.made_by = {outcome->draft, outcome->key, outcome->model};
  return watched;
}

}  // namespace

Status MirrorCalls::OnWatch(WatchModel request, const Leader::Reply& reply) {
  SHEAF_TRY(ValidateModelName(request.model));
  SHEAF_TRY(state_.scope.Check(request.model));
  SHEAF_TRY(CheckUpgraded(term_, "a mirror"));
  if (request.keeps.size() > Readings::kMostVersions)
    return Error(Code::kInvalidArgument, "a mirror keeps at most ", Readings::kMostVersions, " versions");
  if (!request.job.empty()) term_.readings.KeepOnly(term_, request.job, request.model, request.keeps);
  return calls_.AwaitReadOnly(
      [this, request = std::move(request)](bool overdue) { return Answer(request, overdue); }, reply,
      term_.now() + kControlHold);
}

std::optional<Result<Bytes>> MirrorCalls::Answer(const WatchModel& request, bool overdue) const {
  if (!state_.MayEdit() || !term_.saved) return Status(Code::kNotLeader, state_.WhyNotReady());
  const Catalog& catalog = *term_.saved;
  const VersionRecord* version =
      request.number == 0 ? catalog.Current(request.model) : catalog.FindVersion(request.number);
  if (version != nullptr && (version->manifest.model != request.model || version->manifest.held))
    version = nullptr;
  const bool is_known = version != nullptr && version->manifest.identity == request.known;
  if (is_known && !overdue) return std::nullopt;

  WatchedModel answer{
      .cluster = catalog.cluster_name.empty() ? catalog.stamp.cluster.ToString() : catalog.cluster_name,
      .founding = catalog.stamp.cluster,
      .skipped = catalog.Skipped(),
      .is_known = is_known};
  if (version != nullptr && !is_known) {
    answer.version = Describe(term_, catalog, *version);
    answer.version->carried = KeysToCarry(catalog, version->manifest, request.keys);
  }
  for (const DraftRecord& draft : catalog.drafts) {
    if (draft.model != request.model || !draft.copy) continue;
    answer.copying = {{draft.id, draft.key, draft.model}, *draft.copy};
    answer.copying->terms.carried = {};
  }
  return Encode(answer);
}

Status MirrorCalls::OnClaim(ClaimParts request, const Leader::Reply& reply) {
  ClaimedParts claimed;
  if (const DraftRecord* draft = term_.catalog.FindDraft(request.draft)) {
    SHEAF_TRY(state_.scope.Check(draft->model));
    state_.publication->Touch({.id = draft->id});
    std::erase_if(claims_, [&](const auto& each) {
      return each.second.job == request.job || each.second.until <= term_.now();
    });
    const Result<DraftStatus> status = state_.publication->Describe({.id = draft->id});
    if (!status.ok() || status->phase != DraftPhase::kOpen) request.wanted = 0;
    const Claim claim{request.job, term_.now() + kClaimLasts};
    for (uint32_t part = 0; part < draft->part_count; ++part) {
      if (draft->parts.contains(part)) continue;
      ++claimed.missing;
      if (request.writing.contains(part)) {
        claims_.try_emplace({draft->id, part}, claim);
      } else if (claimed.parts.size() < request.wanted &&
                 claims_.try_emplace({draft->id, part}, claim).second) {
        claimed.parts.push_back(part);
      }
    }
  }
  reply(Encode(claimed));
  return {};
}

}  // namespace sheaf
