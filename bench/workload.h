// A workload folder, as README.md describes it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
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
  std::optional<double> at_s;     // None for those that are loaded before the run.
  std::optional<size_t> back_to;  // Makes it a rollback to that earlier version. Only in a seeded workload.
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

// At the start of each period, the rate is `factor` times its mean.
struct Bursts {
  double every_ms = 0;
  double for_ms = 0;
  double factor = 0;

  // Moves a time of steady arrivals to where it falls among bursty ones. Keeps the order, and each period's
  // count.
  double Warp(double time_s) const;
  // The most arrivals in a span of this length, in seconds of the mean rate.
  double MostIn(double span_s) const;
};

// Writers that each publish a small delta in every period, with no base, all through a run.
struct StreamSpec {
  uint32_t writers = 1;
  double every_ms = 1000;
  uint32_t rows = 0;        // About this many in each delta.
  uint32_t min_copies = 0;  // As in PublishOptions.
  SHEAF_FIELDS(writers, every_ms, rows, min_copies)
};

// What a standard workload is made from.
struct Recipe {
  std::string name;
  // Multiplies the rows and, down to a floor, the distinct requests. Requests keep their size.
  double scale = 1;
  uint64_t seed = 1;
  std::optional<uint32_t> dim;
  bool seeded = false;            // Rows and requests are worked out when they are needed, and have no files.
  std::string dtype = "float16";  // For Generate() only: workload.json has it in each table.
};

// workload.json.
struct WorkloadSpec {
  std::string name;
  double duration_s = 0;
  double deadline_ms = 0;
  std::optional<uint32_t> lanes;
  bool whole_lanes = false;
  std::vector<TableSpec> tables;
  std::vector<VersionSpec> versions;
  std::vector<FaultSpec> faults;
  // Times, in order, at which the traffic changes its character. Between two of them the requests of at.npy
  // are interchangeable, so they are looped as a trace without arrival times is.
  std::vector<double> jumps_s;
  std::optional<Bursts> bursts;  // For a trace that is looped. They keep their pace at any duration.
  std::optional<Recipe> recipe;
  std::optional<StreamSpec> stream;  // Only in a seeded workload with one version.
  double cache_factor = 1;           // As --cache-factor.
  bool generated = false;            // By `sheaf-bench generate`, which may therefore replace it.

  bool seeded() const { return recipe && recipe->seeded; }
  // How many versions, at least one, are loaded before the run.
  size_t preloaded() const;
  // How many jumps have come by this time.
  uint32_t PhaseAt(double time_s) const;
};

// As requests/lengths.npy and requests/ids.npy.
struct RequestFiles {
  std::string lengths, ids;
  SHEAF_FIELDS(lengths, ids)
};

Status WriteWorkloadSpec(const std::filesystem::path& dir, const WorkloadSpec& spec);

class Workload {
 public:
  // Checks workload.json and the requests, and that each version's folder exists. A seeded workload has no
  // requests until some are added.
  static Result<Workload> Open(const std::filesystem::path& dir, Paging paging = Paging::kAtOnce);

  const WorkloadSpec& spec() const { return spec_; }
  // In place of what workload.json says.
  void SetLanes(uint32_t lanes, bool whole) {
    std::tie(spec_.lanes, spec_.whole_lanes) = std::pair(lanes, whole);
  }
  Status SetStream(const StreamSpec& stream);
  const std::filesystem::path& dir() const { return dir_; }
  std::filesystem::path VersionDir(size_t version) const { return dir_ / spec_.versions[version].dir; }
  std::span<const std::string> table_names() const { return table_names_; }

  // The bytes in all rows of the last full version of each table that is loaded before the run.
  Result<uint64_t> RowBytes() const;
  // The bytes in the rows that a version writes.
  Result<uint64_t> BytesWritten(size_t version) const;

  uint32_t requests() const { return static_cast<uint32_t>(requests_.size()); }
  // One for each table.
  std::span<const uint32_t> lengths(uint32_t request) const {
    return {requests_[request].lengths, table_names_.size()};
  }
  std::span<const uint64_t> ids(uint32_t request) const { return requests_[request].ids; }
  // For each request in the folder, its arrival as a fraction of the run; empty if the workload does not say.
  std::span<const double> arrivals() const { return arrivals_.as<double>(); }
  // The requests before the first jump, between each two, and after the last. Empty if the trace has arrival
  // times and no jumps, and so is not looped.
  const std::vector<std::vector<uint32_t>>& phases() const { return phases_; }

  // Gives more requests the next numbers. `phases` has one entry for each, or none if nothing will schedule
  // them here.
  Status AddRequests(const RequestFiles& files, std::span<const uint32_t> phases = {});
  const std::vector<RequestFiles>& added() const { return added_; }

 private:
  struct Entry {
    const uint32_t* lengths;
    std::span<const uint64_t> ids;
  };

  Status MapRequests(const RequestFiles& files);
  Status OpenRequests();

  std::filesystem::path dir_;
  Paging paging_ = Paging::kAtOnce;
  WorkloadSpec spec_;
  std::vector<std::string> table_names_;
  std::vector<NpyArray> mapped_;
  NpyArray arrivals_;
  std::vector<Entry> requests_;
  std::vector<std::vector<uint32_t>> phases_;
  std::vector<RequestFiles> added_;
};

}  // namespace sheaf::bench
