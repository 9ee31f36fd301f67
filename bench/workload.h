// A workload folder, as docs/benchmark.md describes it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/npy.h"
#include "sheaf/status.h"
#include "sheaf/table.h"

namespace sheaf::bench {

struct TableSpec {
  std::string name;
  TableShape shape;
};

struct VersionSpec {
  std::string dir;
  bool delta = false;
  std::optional<double> at_s;  // None for those that are loaded before the run.
};

enum class FaultAction : uint8_t { kPause, kKill, kRestart, kWipe, kIsolate, kSlow };
enum class FaultRole : uint8_t { kShard, kRouter, kControl };

std::string_view FaultActionName(FaultAction action);
std::string_view FaultRoleName(FaultRole role);

struct FaultSpec {
  double at_s = 0;
  FaultAction action = FaultAction::kPause;
  FaultRole role = FaultRole::kShard;
  uint64_t shard = 0;
  uint64_t replica = 0;
  double for_ms = 0;

  bool needs_network() const { return action == FaultAction::kIsolate || action == FaultAction::kSlow; }
};

// workload.json.
struct WorkloadSpec {
  std::string name;
  double duration_s = 0;
  double deadline_ms = 0;
  std::optional<uint32_t> lanes;
  std::vector<TableSpec> tables;
  std::vector<VersionSpec> versions;
  std::vector<FaultSpec> faults;
  // Times, in order, at which the traffic changes its character. Between two of them the requests of at.npy
  // are interchangeable, so they are looped as a trace without arrival times is.
  std::vector<double> jumps_s;
  bool generated = false;  // By `sheaf-bench generate`, which may therefore replace it.

  // How many versions, at least one, are loaded before the run.
  size_t preloaded() const;
};

Status WriteWorkloadSpec(const std::filesystem::path& dir, const WorkloadSpec& spec);

class Workload {
 public:
  // Checks workload.json and the requests, and that each version's folder exists.
  static Result<Workload> Open(const std::filesystem::path& dir);

  const WorkloadSpec& spec() const { return spec_; }
  const std::filesystem::path& dir() const { return dir_; }
  std::filesystem::path VersionDir(size_t version) const { return dir_ / spec_.versions[version].dir; }
  std::span<const std::string> table_names() const { return table_names_; }

  uint32_t requests() const { return static_cast<uint32_t>(offsets_.size() - 1); }
  // One for each table.
  std::span<const uint32_t> lengths(uint32_t request) const {
    return lengths_.as<uint32_t>().subspan(request * table_names_.size(), table_names_.size());
  }
  std::span<const uint64_t> ids(uint32_t request) const {
    return ids_.as<uint64_t>().subspan(offsets_[request], offsets_[request + 1] - offsets_[request]);
  }
  // Each request's arrival as a fraction of the run; empty if the workload does not say.
  std::span<const double> arrivals() const { return arrivals_.as<double>(); }

 private:
  Status OpenRequests();

  std::filesystem::path dir_;
  WorkloadSpec spec_;
  std::vector<std::string> table_names_;
  NpyArray lengths_, ids_, arrivals_;
  std::vector<uint64_t> offsets_;
};

}  // namespace sheaf::bench
