// Chooses which tables to copy into lanes, spending memory so that requests touch fewer shards.
// Everything here is a pure function.
#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "model/manifest.h"
#include "model/read_messages.h"

namespace sheaf {

// About how many requests a busy engine merges into one call to each shard.
inline constexpr uint32_t kBatchRequests = 16;

struct PlannerOptions {
  uint32_t shards = 1;
  // 0 leaves the count to the planner.
  uint32_t lanes = 0;
  // No shard may be expected to store more than this many times its even share, of rows or of bytes.
  double memory_factor = 2;
  double target_fanout = 60;
  // The most IDs that a shard may be expected to serve, over the mean.
  double busiest_shard_ratio = 1.25;
  // A split plan must cut the shards that a batch calls to this share.
  double worthwhile_batch_share = 0.7;
  // What a split plan may store, over one copy of every table. Each copy lengthens a rebuild.
  double stored_factor = 1.4;
};

// What a placement is expected to cost, if readers use the lanes evenly and IDs hash evenly.
struct PlanEstimate {
  double fanout = 0;               // Shards that a request touches. 0 without traffic.
  double busiest_shard_ratio = 1;  // Rows served, over the mean.
  double largest_shard_ratio = 1;  // Rows or bytes stored, whichever is worse, over the even share.
  uint64_t stored_bytes = 0;       // IDs and rows in all lanes, on one replica of every shard.
  double batch_fanout = 0;         // Shards that a batch of kBatchRequests calls. 0 without traffic.
  double stored_ratio = 1;         // Rows or bytes in all lanes, whichever is worse, over one copy of each.
  SHEAF_FIELDS(fanout, busiest_shard_ratio, largest_shard_ratio, stored_bytes, batch_fanout, stored_ratio)
};

struct PlannedPlacement {
  Plan plan;
  std::vector<TableEntry> tables;  // Those given, in the same order, with `laned` decided.
  PlanEstimate estimate;
  SHEAF_FIELDS(plan, tables, estimate)
};

// `tables` are all the tables of the version; their `laned` is ignored. A table said to have no rows has an
// unknown size. Such a table, and any that is left out of `traffic`, could cost any amount or gain nothing,
// and stays wide.
//
// With a free lane count, the plan has the fewest lanes, and then the fewest laned tables, that bring the
// fan-out to the target. If none does within the budget, it is the plan with the lowest fan-out, provided
// that this saves a third; otherwise every table is wide. With no traffic, every table is wide.
//
// With a fixed lane count, every table that is read and fits the budget is laned, the most read for its size
// first. With no traffic, all tables count as read alike.
//
// That plan gives way to a split one, with the same lane count if that is fixed, which makes a batch call
// worthwhile fewer shards and has a fan-out within the target, or no worse. Of those that store at most
// `stored_factor` and call nearly the fewest shards, it is the one that stores least. It stores more only if
// the plan that it replaces would too. Its wide shards are enough to stay within the budget whatever wide
// tables are added later. With no traffic, no plan is split.
//
// Fails only for invalid options.
Result<PlannedPlacement> PlanPlacement(std::vector<TableEntry> tables, const Traffic& traffic,
                                       const PlannerOptions& options);

// 0 for a table that the sample does not mention.
double IdsPerRequest(const Traffic& traffic, const std::string& table);

// The cost of a placement that is already decided. `plan` must be valid.
PlanEstimate EstimatePlacement(Plan plan, const std::vector<TableEntry>& tables, const Traffic& traffic);

}  // namespace sheaf
