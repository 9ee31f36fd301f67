#include "read_sim/judge.h"

#include "base/status.h"
#include "read_sim/node.h"
#include "read_sim/router.h"

namespace sheaf::read_sim {
namespace {

// For leases to lapse or return, and for readers to find that out.
constexpr Duration kSettlingTime = 5s;
constexpr Duration kPatientDeadline = 1s;
constexpr Duration kProcessingTime = 2ms;

bool IsStale(const Asked& asked, const Answer& answer, const Catalog& by) {
  if (!by.routes.has_model) return answer.version() <= by.routes.released;
  return answer.version() < (asked.snapshot != 0 ? by.routes.first : by.routes.released);
}

bool Serves(const Node& node, uint64_t version) {
  return node.held_through >= version && node.catalog()->routes.Find({.number = version});
}

}  // namespace

void Judge::OnAnswer(Ranker& ranker, const Asked& asked, const Answer& answer, bool is_calm) {
  const Duration took = ranker.process.machine->now() - asked.at;
  const std::string outcome = !answer.status().ok()
                                  ? answer.status().ToString()
                                  : Cat("version ", answer.version(), answer.complete() ? "" : ", in part",
                                        answer.in_doubt() ? ", in doubt" : "");
  fingerprint_ = Checksum(outcome, fingerprint_);
  Count(ranker, asked, answer, took);
  Status verdict = answer.status().ok() ? CheckPromises(ranker, asked, answer) : Status();
  if (took > asked.allowed + kProcessingTime) verdict = Error(Code::kInternal, "it ended after its deadline");
  if (verdict.ok()) verdict = CheckEffort(ranker, asked, answer, is_calm);
  if (verdict.ok() && answer.complete() && !answer.in_doubt()) return;

  const std::string story = Cat(ranker.name, " asked for ", asked.ids.values.size(), " IDs",
                                asked.snapshot != 0 ? Cat(" of version ", asked.snapshot) : "",
                                ", and after ", took / 1ms, " of ", asked.allowed / 1ms, " ms got ", outcome);
  verdict.ok() ? world_.simulator.Trace("  ", story) : world_.simulator.Fail(verdict.message(), ": ", story);
}

void Judge::Count(const Ranker& ranker, const Asked& asked, const Answer& answer, Duration took) {
  sim::Simulator& simulator = world_.simulator;
  simulator.Count("lookups");
  if (!answer.status().ok())
    return simulator.Count(Cat("lookups: failed with ", CodeName(answer.status().code())));
  if (!answer.complete()) simulator.Count("lookups: in part");
  if (answer.complete() && 2 * took > asked.allowed && asked.allowed >= 100ms)
    simulator.Count("lookups: whole, after most of 100 ms or more");
  if (!answer.in_doubt()) return;
  simulator.Count("lookups: marked");
  if (!IsStale(asked, answer, *asked.returned)) return;
  simulator.Count("lookups: marked, and stale");
  if (IsStale(asked, answer, *NewestInReach(ranker)))
    simulator.Count("lookups: marked, and stale with the news in reach");
}

Status Judge::CheckPromises(Ranker& ranker, const Asked& asked, const Answer& answer) {
  SHEAF_TRY(asked.ids.Check(answer));
  if (!answer.complete() && !asked.allow_partial) return Error(Code::kInternal, "no part was allowed");
  if (IsStale(asked, answer, *asked.returned) && !answer.in_doubt())
    return Error(Code::kInternal, "stale and not marked");
  if (asked.snapshot != 0)
    return answer.version() == asked.snapshot ? Status() : Error(Code::kInternal, "another version");
  if (answer.version() < std::max(asked.min_version, std::exchange(ranker.last_version, answer.version())))
    return Error(Code::kInternal, "the version went back");
  return {};
}

Status Judge::CheckEffort(const Ranker& ranker, const Asked& asked, const Answer& answer, bool is_calm) {
  const bool has_settled = asked.at >= world_.disturbed_at + kSettlingTime;
  const bool is_owed = has_settled && (is_calm || asked.allowed >= kPatientDeadline);
  if (is_owed) world_.simulator.Count("lookups: held to their best");
  if (answer.complete() && !answer.in_doubt()) return {};
  const uint64_t version = VersionOwed(ranker, asked);
  if (version == 0 || !ReachesRows(ranker, version)) return {};
  if (answer.complete() && !ReachesALease(ranker, version)) return {};

  const std::string_view lapse =
      answer.complete() ? "marked with a lease in reach" : "not whole with its rows in reach";
  world_.simulator.Count(Cat("lookups: ", lapse, has_settled ? ", settled" : ", unsettled"));
  return is_owed ? Error(Code::kInternal, lapse) : Status();
}

CatalogPtr Judge::NewestInReach(const Ranker& ranker) const {
  CatalogPtr newest = ranker.reader->catalog();
  for (PeerId id = 0; id < world_.servers.size(); ++id) {
    const Server& server = *world_.servers[id];
    if (ranker.path == (id < world_.nodes.size() ? LookupPath::kRouters : LookupPath::kDirect)) continue;
    if (server.catalog()->sequence > newest->sequence &&
        world_.network.Reaches(ranker.process, server.process))
      newest = server.catalog();
  }
  return newest;
}

uint64_t Judge::VersionOwed(const Ranker& ranker, const Asked& asked) const {
  const CatalogPtr newest = NewestInReach(ranker);
  const uint64_t version = asked.snapshot != 0 ? asked.snapshot : newest->routes.released;
  const uint64_t floor = asked.snapshot != 0 ? 0 : std::max(asked.min_version, ranker.last_version);
  const bool exists = newest->Has(ranker.reader->model()) && newest->routes.Find({.number = version});
  return exists && version >= floor ? version : 0;
}

bool Judge::ReachesEveryShard(const Process& reader, uint64_t version) const {
  const auto serves = [&](const auto& node) {
    return Serves(*node, version) && node->refusal.ok() && world_.network.Reaches(reader, node->process);
  };
  for (uint32_t shard = 0; shard < world_.scenario.plan.shards; ++shard) {
    if (std::ranges::none_of(world_.ReplicasOf(shard), serves)) return false;
  }
  return true;
}

bool Judge::ReachesRows(const Ranker& ranker, uint64_t version) const {
  const auto serves = [&](const auto& router) {
    return world_.network.Reaches(ranker.process, router->process) && !router->lease().is_stale() &&
           ReachesEveryShard(router->process, version);
  };
  return (ranker.path != LookupPath::kRouters && ReachesEveryShard(ranker.process, version)) ||
         (ranker.path != LookupPath::kDirect && std::ranges::any_of(world_.routers, serves));
}

// A reader dials the nodes of only one lane for their word, so each must have one. A router that lacks a
// shard holds its calls, and so passes for silent.
bool Judge::ReachesALease(const Ranker& ranker, uint64_t version) const {
  const Time now = world_.simulator.now();
  const auto router_vouches = [&](const auto& router) {
    return world_.network.Reaches(ranker.process, router->process) &&
           router->currency().Vouches(router->lease(), now) && ReachesEveryShard(router->process, version);
  };
  if (ranker.path != LookupPath::kDirect && std::ranges::any_of(world_.routers, router_vouches)) return true;
  const Plan& plan = world_.scenario.plan;
  const Placement lanes(plan, {.laned = plan.split()});
  std::vector<bool> has_one(lanes.copies());
  for (const auto& node : world_.nodes) {
    const std::optional<uint32_t> lane = lanes.CopyOn(node->shard);
    if (lane && now < node->leased_until && Serves(*node, version) &&
        world_.network.Reaches(ranker.process, node->process))
      has_one[*lane] = true;
  }
  return ranker.path != LookupPath::kRouters && std::ranges::count(has_one, false) == 0;
}

}  // namespace sheaf::read_sim
