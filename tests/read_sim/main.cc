// sheaf-read-sim --trouble plain --load 0.5                  a run at half the capacity
// sheaf-read-sim --trouble surge --load 0.5 --rankers 2500   twice the capacity, for a while
#include <cstdio>
#include <map>

#include "base/status.h"
#include "cli/command.h"
#include "read_sim/scenario.h"

namespace sheaf::read_sim {
namespace {

struct Flags {
  Scenario scenario;
  std::string path = "auto";
  std::string trouble = "none";
  uint32_t deadline_ms = 12;
  uint32_t length_ms = 4000;
  uint32_t round_trip_us = 100;
  uint32_t router_lag_us = 0;
  uint32_t wake_us = 0;
  uint32_t call_us = 0;
  uint32_t ramp_ms = 0;
  bool shows_course = false;
  uint32_t stall_ms = 200;
  uint32_t shards = 0;
  uint32_t whole_lanes = 0;
  double link_gbit = 0;
  double capacity = 0;
  double load = 0.5;
};

Status Run(const Flags& flags) {
  const std::map<std::string, LookupPath> paths = {
      {"auto", LookupPath::kAuto}, {"routers", LookupPath::kRouters}, {"direct", LookupPath::kDirect}};
  const std::map<std::string, Trouble> troubles = {
      {"none", Trouble::kNone},          {"plain", Trouble::kPlain},
      {"gusty", Trouble::kGusty},        {"silent-shard", Trouble::kSilentShard},
      {"surge", Trouble::kSurge},        {"doubt", Trouble::kDoubt},
      {"stalls", Trouble::kStalls},      {"death", Trouble::kDeath},
      {"pauses", Trouble::kPauses},      {"lost-zone", Trouble::kLostZone},
      {"dead-lane", Trouble::kDeadLane}, {"cut-lane", Trouble::kCutLane},
      {"slow-lane", Trouble::kSlowLane}, {"chores", Trouble::kChores}};
  if (!paths.contains(flags.path) || !troubles.contains(flags.trouble))
    return Error(Code::kInvalidArgument, "no such path or trouble; see --help");
  Scenario scenario = flags.scenario;
  scenario.path = paths.at(flags.path);
  scenario.trouble = troubles.at(flags.trouble);
  scenario.deadline = flags.deadline_ms * 1ms;
  scenario.length = flags.length_ms * 1ms;
  scenario.round_trip = flags.round_trip_us * 1us;
  scenario.router_lag = flags.router_lag_us * 1us;
  scenario.wake_work = flags.wake_us * 1us;
  scenario.call_work = flags.call_us * 1us;
  scenario.ramp = flags.ramp_ms * 1ms;
  scenario.stall = flags.stall_ms * 1ms;
  if (flags.shards != 0) scenario.plan = {.shards = flags.shards};
  if (flags.whole_lanes != 0)
    scenario.plan = {.shards = scenario.plan.shards, .lanes = flags.whole_lanes, .whole = true};
  SHEAF_TRY(ValidatePlan(scenario.plan));
  scenario.link_bytes_per_s = flags.link_gbit * 1e9 / 8;
  const double capacity = flags.capacity > 0 ? flags.capacity : FindCapacity(scenario);
  scenario.rate = capacity * flags.load;

  const Outcome outcome = Simulate(scenario);
  std::printf(
      "capacity %.0f  on time %.3f%%  refused %.2f%%  hedges %.2f%%  p50 %.2f  p99 %.2f  p99.9 %.2f ms  ",
      capacity, 100 * outcome.on_time_share,
      100 * static_cast<double>(outcome.refused) / static_cast<double>(outcome.offered),
      100 * outcome.hedge_share, outcome.p50_ms, outcome.p99_ms, outcome.p999_ms);
  std::printf("worst 0.1 s %.1f%%  nodes %.0f us  ", 100 * outcome.worst_on_time_share,
              outcome.node_us_per_lookup);
  std::printf("middle half %.0f%%  recovery %.1f s  ", 100 * outcome.middle_on_time_rate / capacity,
              outcome.recovery_s);
  std::printf("third quarter %.0f%% of capacity  last %.1f%%  fingerprint %s\n",
              100 * outcome.settled_on_time_rate / capacity, 100 * outcome.last_on_time_share,
              Cat(outcome.fingerprint).c_str());
  if (scenario.plan.whole) {
    std::printf("links %zu  dials %s  lanes' work", outcome.most_links, Cat(outcome.dials).c_str());
    for (const double work : outcome.lane_work) std::printf(" %.2f", work);
    std::printf("\n");
  }
  for (size_t i = 0; flags.shows_course && i < outcome.on_time_rates.size(); ++i)
    std::printf("%.0f%c", 100 * outcome.on_time_rates[i] / capacity,
                i + 1 < outcome.on_time_rates.size() ? ' ' : '\n');
  return outcome.failure.empty() ? Status() : Error(Code::kInternal, outcome.failure);
}

}  // namespace
}  // namespace sheaf::read_sim

int main(int argc, char** argv) {
  sheaf::Command command("sheaf-read-sim", "Run the read policy for many simulated rankers");
  auto& flags = command.MakeFlags<sheaf::read_sim::Flags>();
  command.Option("--seed", &flags.scenario.seed, "The same seed gives the same run")
      .Option("--rankers", &flags.scenario.rankers, "How many share the load")
      .Option("--routers", &flags.scenario.routers, "How many, each of one core")
      .Option("--shard-machines", &flags.scenario.shard_machines, "How many, each of one core")
      .Option("--shards", &flags.shards, "So many in one lane, in place of 60 in three")
      .Option("--whole-lanes", &flags.whole_lanes, "Divide the shards into so many, each with every table")
      .Option("--node-threads", &flags.scenario.node_threads, "Of each shard node")
      .Option("--wake-us", &flags.wake_us, "What a turn of a node's thread costs; with 0 it never dozes")
      .Option("--call-us", &flags.call_us, "What a call costs a node, beyond its rows")
      .Option("--hot-shard", &flags.scenario.hot_shard, "How many times that the calls of shard 0 cost")
      .Option("--weak-node", &flags.scenario.weak_node, "Likewise, those of its first replica")
      .Option("--patient", &flags.scenario.patient, "Give one lookup in ten a second")
      .Option("--course", &flags.shows_course, "Also print the goodput in each tenth of a second")
      .Option("--path", &flags.path, "auto, routers or direct")
      .Option("--plain-plan", &flags.scenario.plain_plan, "Hash every table over all the shards")
      .Option("--router-lag-us", &flags.router_lag_us, "Added to all that a router sends")
      .Option("--trouble", &flags.trouble,
              "none, plain, gusty, silent-shard, surge, doubt, stalls, death, pauses, lost-zone, "
              "chores, dead-lane, cut-lane or slow-lane")
      .Option("--stall-ms", &flags.stall_ms, "How long each of the stalls or chores is")
      .Option("--gusts", &flags.scenario.gusts, "Let the load come in gusts")
      .Option("--mixed-sizes", &flags.scenario.mixed_sizes, "Make half of the lookups tiny, and a few large")
      .Option("--large", &flags.scenario.large, "How many times the usual size those are")
      .Option("--jitter", &flags.scenario.jitter, "Take shard machines away often, for a few ms")
      .Option("--hiccups", &flags.scenario.hiccups, "Stop a server's processor twice a second")
      .Option("--surge", &flags.scenario.surge, "How many times the load a surge is")
      .Option("--deadline-ms", &flags.deadline_ms, "Of each lookup")
      .Option("--length-ms", &flags.length_ms, "Of the run, in simulated time")
      .Option("--ramp-ms", &flags.ramp_ms, "Before the run, in which the load rises")
      .Option("--round-trip-us", &flags.round_trip_us, "Between any two machines")
      .Option("--loss", &flags.scenario.packet_loss, "The share of packets lost")
      .Option("--link-gbit", &flags.link_gbit, "What each server's machine can send; 0 for any amount")
      .Option("--capacity", &flags.capacity, "In lookups a second; 0 to search for it")
      .Option("--load", &flags.load, "As a share of the capacity")
      .OnRun([&flags] { return sheaf::read_sim::Run(flags); });
  return command.Main(argc, argv);
}
