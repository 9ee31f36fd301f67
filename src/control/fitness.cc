#include "control/fitness.h"

#include <algorithm>
#include <cstdlib>

namespace sheaf {
namespace {

constexpr int64_t kToleratedSkewS = 60;
// A standby cannot tell a clock that broke from one that was mended, so it doubts a jump only for this long.
constexpr Duration kDoubtAfterJump = 10min;
// Longer than an election, and than a node's round of a silent leader and the standbys.
constexpr Duration kStrayAfter = 6s;
constexpr size_t kMostStrays = 64;

int64_t SteadySeconds(Time now) { return now.time_since_epoch() / 1s; }

std::string DescribeSkew(int64_t ahead_s) {
  return Cat("its clock is ", std::abs(ahead_s), " s ", ahead_s > 0 ? "ahead of" : "behind", " the others'");
}

bool LacksReplicas(const Term& term) {
  return std::ranges::any_of(term.catalog.replicas, [&](const std::vector<std::string>& names) {
    return CountNodes(names, [&](const std::string& name) { return term.fleet.IsUp(name); }) <
           Quorum(term.catalog);
  });
}

}  // namespace

std::optional<int64_t> NodesUnixSeconds(const Term& term) {
  std::vector<int64_t> clocks;
  for (const auto& [name, node] : term.fleet.nodes()) {
    if (term.fleet.IsUp(name) && node.report->vitals.unix_s > 0) clocks.push_back(node.report->vitals.unix_s);
  }
  if (clocks.size() < 2) return std::nullopt;
  std::ranges::sort(clocks);
  const int64_t median = clocks[clocks.size() / 2];
  const auto agree = std::ranges::count_if(
      clocks, [&](int64_t clock) { return std::abs(clock - median) <= kToleratedSkewS; });
  return 2 * agree > std::ssize(clocks) ? std::optional(median) : std::nullopt;
}

std::map<std::string, std::vector<std::string>> FindTroubles(const Term& term) {
  std::map<std::string, std::vector<std::string>> troubles;
  const int64_t right_s = NodesUnixSeconds(term).value_or(term.unix_s);
  const auto add = [&](const std::string& name, const Vitals& vitals) {
    for (const std::string& trouble : vitals.troubles) troubles[name].push_back(trouble);
    if (vitals.unix_s > 0 && right_s > 0 && std::abs(vitals.unix_s - right_s) > kToleratedSkewS)
      troubles[name].push_back(DescribeSkew(vitals.unix_s - right_s));
  };
  for (const auto& [name, node] : term.fleet.nodes()) {
    if (!term.fleet.IsUp(name)) continue;
    if (HasSickDisk(term, name)) troubles[name].push_back(node.report->disk_failure.message());
    add(name, node.report->vitals);
  }
  for (const auto& [name, router] : term.fleet.routers()) {
    if (term.fleet.IsRouterUp(name)) add(name, router.last.vitals);
  }
  for (const ControllerNote& note : term.controllers) {
    add(note.name, {.troubles = note.troubles});
    for (const std::string& stray : note.strays) {
      if (!term.fleet.IsExpected(stray) && !troubles.contains(stray))
        troubles[stray].push_back(Cat("it reaches ", note.name, ", but not the leader"));
    }
  }
  return troubles;
}

bool HasSickDisk(const Term& term, const std::string& name) {
  const Heartbeat* report = term.fleet.LiveReport(name);
  return report != nullptr && !report->disk_failure.ok();
}

bool HasLostDisk(const Term& term, const std::string& name) {
  const Heartbeat* report = term.fleet.LiveReport(name);
  return report != nullptr && report->disk_failure.code() == Code::kIoError &&
         report->disk_failing_for > term.options.replace_after;
}

void DropForeignStrays(const Uid& founding, ControllerNote& note) {
  for (const auto& [name, theirs] : note.foundings) {
    if (!founding.empty() && theirs != founding) std::erase(note.strays, name);
  }
}

std::optional<std::string> WhyMakeWay(const Term& term, bool has_proof, bool save_is_undelivered) {
  if (term.fleet.Age() < kStrayAfter) return std::nullopt;
  const auto own = std::ranges::find(term.controllers, term.options.name, &ControllerNote::name);
  for (const ControllerNote& other : term.controllers) {
    if (other.name == term.options.name) continue;
    if (own != term.controllers.end() && own->unfit && !other.unfit) return "its clock is wrong";
    if (save_is_undelivered) return "the witnesses report, but its saves do not reach them";
    const auto unheard = std::ranges::find_if(
        other.strays, [&](const std::string& name) { return term.fleet.SilentFor(name) >= kStrayAfter; });
    if (unheard != other.strays.end() && (!has_proof || LacksReplicas(term)))
      return Cat("it hears too few nodes to publish, and ", other.name, " hears ", *unheard);
  }
  return std::nullopt;
}

void SelfCheck::OnNodesClock(int64_t unix_s, Time now) {
  right_offset_s_ = unix_s - SteadySeconds(now);
  last_right_ = now;
}

void SelfCheck::OnStray(const std::string& node, const Uid& founding, Time now) {
  if (strays_.size() >= kMostStrays && !strays_.contains(node)) return;
  Calls& calls = strays_.try_emplace(node, Calls{now}).first->second;
  calls = {calls.first, now, founding};
}

void SelfCheck::Describe(const Vitals& own, Time now, ControllerNote& note) {
  const int64_t offset_s = own.unix_s - SteadySeconds(now);
  if (!right_offset_s_ || now - last_right_ > kDoubtAfterJump) right_offset_s_ = offset_s;
  const int64_t ahead_s = offset_s - *right_offset_s_;
  note.troubles = own.troubles;
  note.unfit = std::abs(ahead_s) > kToleratedSkewS;
  // Rounded, since each change of the note is a write to etcd.
  if (note.unfit) note.troubles.push_back(DescribeSkew((ahead_s + (ahead_s > 0 ? 30 : -30)) / 60 * 60));
  if (!note.unfit) OnNodesClock(own.unix_s, now);

  std::erase_if(strays_, [&](const auto& stray) { return now - stray.second.last > kStrayAfter; });
  note.strays.clear();
  note.foundings.clear();
  for (const auto& [name, calls] : strays_) {
    if (calls.last - calls.first < kStrayAfter) continue;
    note.strays.push_back(name);
    if (!calls.founding.empty()) note.foundings[name] = calls.founding;
  }
}

}  // namespace sheaf
