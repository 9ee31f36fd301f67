#include <iostream>

#include "bench/fleet.h"
#include "bench/fleet_rankers.h"
#include "bench/generate.h"
#include "bench/ranker_processes.h"
#include "bench/run.h"
#include "bench/seeded_draft.h"
#include "bench/shape.h"
#include "bench/trainers.h"
#include "cli/command.h"

namespace sheaf::bench {
namespace {

void AddOutputFlags(Command& command, OutputOptions& output) {
  command.Option("--json", &output.json, "Print the figures as JSON")
      .Option("--timeline", &output.timeline,
              "Write each 100 ms, the faults and the cut-overs to this JSON file")
      .Option("--save", &output.save, "Write the counts to this file, for `merge`");
}

void AddGenerateCommand(Command& parent) {
  struct Flags : Recipe {
    std::string dir;
  };
  Command& command = parent.Add("generate", "Write a standard workload");
  auto& flags = command.MakeFlags<Flags>();
  command.Required("NAME", &flags.name, "kestrel, flat, storm, gusty, heavy, varied or online")
      .Required("OUT_DIR", &flags.dir, "A new folder, or an earlier workload to replace")
      .Option("--scale", &flags.scale, "Multiplies the 20 million rows")
      .Option("--seed", &flags.seed, "The same seed gives the same files; it also draws the shape of varied")
      .Option("--dim", &flags.dim, "Values in a row; default: 32")
      .Option("--dtype", &flags.dtype, "float16, the default, int8_rowwise or int4_rowwise")
      .Option("--seeded", &flags.seeded, "Write no rows or requests: whoever needs them works them out")
      .OnRun([&flags] {
        SHEAF_TRY(Generate(flags, flags.dir));
        std::cout << flags.name << ", seed " << flags.seed << ": "
                  << Shape::Of(flags)->Describe(*ParseElementType(flags.dtype)) << '\n';
        return Status();
      });
}

void AddWriterFlags(Command& command, SystemOptions& system) {
  command.Option("--writers", &system.writers, "This many `write` commands upload a seeded workload's rows")
      .Option("--drafts", &system.drafts, "With --writers: a new name, which they are given too");
}

void AddWriteCommand(Command& parent) {
  Command& command = parent.Add("write", "Make and upload one part of a seeded workload's versions");
  auto& flags = command.MakeFlags<WriterOptions>();
  command.Required("WORKLOAD_DIR", &flags.workload, "The workload's folder")
      .Required("VERSIONS", &flags.versions, "In order, as in v2 v3; each waits for its draft")
      .Required("--cluster", &flags.cluster, "A cluster's folder or client file")
      .Required("--drafts", &flags.drafts, "As given to `load` or `run`")
      .Required("--part", &flags.part, "From 0, and below their --writers")
      .OnRun([&flags] { return WriteParts(flags); });
}

void AddLaneFlags(Command& command, SystemOptions& system) {
  command.Option("--lanes", &system.lanes, "Default: the workload's, or else the planner's choice")
      .Option("--whole-lanes", &system.whole_lanes, "With --lanes: every lane holds every table");
}

void AddSystemFlags(Command& command, SystemOptions& system) {
  AddLaneFlags(command, system);
  command.Option("--backend", &system.backend, "sheaf, valkey or memcached")
      .Option("--shards", &system.shards, "Default: 60 for Sheaf, one for each server core for a peer")
      .Option("--replicas", &system.replicas, "Default: 3; a peer always has 1")
      .Option("--routers", &system.routers, "Default: one for every seven router cores, and at least 2")
      .Option("--router-threads", &system.router_threads, "Default: the router's own")
      .Option("--node-threads", &system.node_threads, "Default: a shard node's share of the server cores")
      .Option("--rankers", &system.rankers, "Quiet clients: this many, with one thread each, sharing nothing")
      .Option("--processes", &system.processes, "A process for each ranker, and nothing pinned")
      .Option("--threads", &system.threads, "The busy client's threads; default: one for each client core")
      .Option("--batch-us", &system.batch_us, "How long a peer's busy client gathers requests for one batch")
      .Option("--keys-per-command", &system.keys_per_command, "The most keys in one of a peer's commands")
      .Option("--direct", &system.direct, "Make the clients call the shards for everything")
      .Option("--routed", &system.routed, "Make them go through routers for everything")
      .Option("--no-rebalance", &system.no_rebalance, "Measure the plan of the first publish")
      .Option("--rollout", &system.rollout,
              "Publish each rebuild as a new model, move the clients, drop the old one")
      .Option("--no-defences", &system.no_defences, "Turn off hedging and steering")
      .Option("--no-cache", &system.no_cache, "Turn off the hot caches")
      .Option("--cache-factor", &system.cache_factor, "Multiplies the sizes of the hot caches")
      .Option("--insecure", &system.insecure, "Plain text instead of TLS")
      .Option("--delay-ms", &system.delay_ms, "Delay every packet by this much")
      .Option("--loss-percent", &system.loss_percent, "Lose this share of all packets")
      .Option("--mtu", &system.mtu, "The largest packet, in bytes")
      .Option("--no-offloads", &system.no_offloads, "With --mtu: each packet travels, and is lost, by itself")
      .Option("--client-cores", &system.client_cores,
              "Cores for the clients alone; 0 lets everything share all")
      .Option("--router-cores", &system.router_cores, "Cores for the routers alone; the servers get the rest")
      .Option("--no-pin", &system.no_pin, "Let threads move within their share of the cores")
      .Option("--logs", &system.logs_dir, "Copy the cluster's logs to this folder before removing it")
      .Option("--cluster", &system.cluster, "Use this cluster, and publish to it: a folder or a client file")
      .Option("--loaded", &system.loaded, "With --cluster: the version that `load` printed; skips loading")
      .Option("--follow", &system.follow,
              "With --loaded: another generator publishes and watches the servers");
}

void AddRunCommand(Command& parent) {
  Command& command = parent.Add("run", "Replay a workload, check every answer, and apply the gate");
  auto& flags = command.MakeFlags<RunOptions>();
  command.Required("WORKLOAD_DIR", &flags.workload, "The workload's folder")
      .Option("--rate", &flags.rate, "Requests a second")
      .Option("--rates", &flags.rates,
              "Short probes at these rates, as in 1000,2000, with pauses as their only trouble")
      .Option("--find-max", &flags.find_max, "Search with short probes, then confirm with full runs")
      .Option("--guess", &flags.guess, "With --find-max: the first rate to try")
      .Option("--no-confirm", &flags.no_confirm, "With --find-max: print the best probe instead")
      .Option("--stop-early", &flags.stop_early, "End a full run once it cannot pass, as --find-max does")
      .Option("--duration", &flags.duration_s, "Seconds; rescales the start times of versions and faults")
      .Option("--probe-duration", &flags.probe_s, "Seconds for each probe")
      .Option("--calm", &flags.calm, "Skip the faults and the later versions")
      .Option("--no-faults", &flags.no_faults, "Skip only the faults")
      .Option("--breakdown", &flags.breakdown, "Also print where the time goes, beside the machine's limit")
      .Option("--overload", &flags.overload, "Multiply the rate in the middle third of the run")
      .Option("--overload-factor", &flags.overload_factor, "By this much")
      .Option("--trainers", &flags.trainers, "With a stream, as online has: how many write it")
      .Option("--delta-rows", &flags.delta_rows, "With a stream: about how many rows each delta has")
      .Option("--min-copies", &flags.min_copies, "With a stream: as for `sheaf publish`")
      .Option("--seed", &flags.seed, "For the arrival times; default: random")
      .Option("--start-at", &flags.start_unix_s, "Begin the measured run at this Unix time")
      .Option("--sheaf", &flags.program, "The sheaf program; default: the one beside this one")
      .Option("--work-dir", &flags.work_parent,
              "Where the cluster keeps its data; default: $TMPDIR or /var/tmp")
      .OnRun([&flags] { return RunBenchmark(flags); });
  AddSystemFlags(command, flags.system);
  AddWriterFlags(command, flags.system);
  AddOutputFlags(command, flags.output);
}

void AddFleetCommands(Command& parent) {
  Command& command =
      parent.Add("fleet", "Put rankers through arrivals and lost servers, and check every answer");
  auto& flags = command.MakeFlags<FleetOptions>();
  command.Required("WORKLOAD_DIR", &flags.workload, "The workload's folder")
      .Required("EVENTS", &flags.events,
                "In order, any of arrive, restart-routers, kill-leader, kill-zone and cut-zone")
      .Required("--rate", &flags.rate, "Requests a second, from the --rankers that run from the start")
      .Option("--arrivals", &flags.arrivals, "Rankers that arrive at once")
      .Option("--arrival-rate", &flags.arrival_rate, "Requests a second from each of them")
      .Option("--arrival-duration", &flags.arrival_s, "Seconds in which each must be served")
      .Option("--phase-duration", &flags.phase_s, "Seconds that are judged after each loss and each return")
      .Option("--deadline-ms", &flags.deadline_ms, "Default: the workload's")
      .Option("--breakdown", &flags.breakdown, "Also print where each phase's time goes")
      .Option("--sheaf", &flags.program, "The sheaf program; default: the one beside this one")
      .OnRun([&flags] { return RunFleet(flags); });
  AddSystemFlags(command, flags.system);

  Command& rankers = parent.Add(kFleetRankersCommand, "Some rankers of `fleet`").Hide();
  auto& file = rankers.MakeFlags<std::string>();
  rankers.Required("FILE", &file, "Their orders").OnRun([&file] { return RunFleetRankers(file); });
}

void AddLoadCommand(Command& parent) {
  Command& command =
      parent.Add("load", "Publish a workload's first version, rebalance, and print the version");
  auto& flags = command.MakeFlags<RunOptions>();
  command.Required("WORKLOAD_DIR", &flags.workload, "The workload's folder")
      .Required("--cluster", &flags.system.cluster, "A cluster's folder or client file")
      .Option("--sheaf", &flags.program, "The sheaf program; default: the one beside this one")
      .Option("--no-rebalance", &flags.system.no_rebalance, "Keep the plan of the first publish")
      .Option("--json", &flags.output.json, "Print JSON, as is done anyway")
      .OnRun([&flags] { return LoadCluster(flags); });
  AddLaneFlags(command, flags.system);
  AddWriterFlags(command, flags.system);
}

void AddMergeCommand(Command& parent) {
  struct Flags : OutputOptions {
    std::vector<std::string> paths;
  };
  Command& command =
      parent.Add("merge", "Add up what several load generators saved of one run, and apply the gate");
  auto& flags = command.MakeFlags<Flags>();
  command.Required("FILES", &flags.paths, "From `run --save`").OnRun([&flags] {
    return MergeTallies(flags.paths, flags);
  });
  AddOutputFlags(command, flags);
}

}  // namespace
}  // namespace sheaf::bench

int main(int argc, char** argv) {
  sheaf::Command program("sheaf-bench",
                         "Measures Sheaf and its peers on one workload, checking every answer");
  sheaf::bench::AddGenerateCommand(program);
  sheaf::bench::AddRunCommand(program);
  sheaf::bench::AddFleetCommands(program);
  sheaf::bench::AddLoadCommand(program);
  sheaf::bench::AddWriteCommand(program);
  sheaf::bench::AddMergeCommand(program);
  program.Add(sheaf::bench::kRankerCommand, "One ranker of `run --processes`")
      .Hide()
      .OnRun(sheaf::bench::RunRanker);
  program.Add(sheaf::bench::kTrainersCommand, "The writers of a stream").Hide().OnRun(sheaf::bench::Train);
  return program.Main(argc, argv);
}
