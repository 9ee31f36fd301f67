#include "planner/planner.h"

#include <algorithm>
#include <cmath>

namespace sheaf {
namespace {

// Hashing fills shards unevenly. The budget must hold for one that is this many standard deviations too full.
constexpr double kUnevenFillDeviations = 4;
// Lanes that miss the target must still cut the fan-out to this share of a wide plan's to be worth their
// memory.
constexpr double kWorthwhileFanoutShare = 2.0 / 3;
// Shards that fit in no lane sit nearly idle, and the others make up for them.
constexpr double kMaxBusiestShardRatio = 1.25;

// The sums over a set of tables.
struct Weight {
  double rows = 0;
  double bytes = 0;
  double ids = 0;  // IDs that one request asks for.

  Weight operator+(const Weight& other) const {
    return {rows + other.rows, bytes + other.bytes, ids + other.ids};
  }
};

Weight WeightOf(const TableEntry& table, const Traffic& traffic) {
  const auto rows = static_cast<double>(table.rows);
  return {.rows = rows,
          .bytes = rows * static_cast<double>(table.shape.row_bytes() + sizeof(uint64_t)),
          .ids = IdsPerRequest(traffic, table.name)};
}

// The chance that none of `ids` IDs, hashed over `width` shards, falls on a given one.
double ChanceUntouched(double width, double ids) {
  const double whole = std::floor(ids);
  return std::pow(1 - 1 / width, whole) * (1 - (ids - whole) / width);
}

PlanEstimate Estimate(Plan plan, const Weight& laned, const Weight& all) {
  const double shards = plan.shards;
  const double lane = plan.lane_size();
  const double wide_ids = std::max(0.0, all.ids - laned.ids);
  const double missed_by_wide = ChanceUntouched(shards, wide_ids);
  // How much more than its even share a shard inside a lane gets, if it has `share` of each laned amount.
  const auto ratio = [&](double Weight::* amount, double share) {
    return all.*amount == 0 ? 1 : 1 + laned.*amount * (share * shards - 1) / all.*amount;
  };
  return {
      .fanout = lane * (1 - ChanceUntouched(lane, laned.ids) * missed_by_wide) +
                (shards - lane) * (1 - missed_by_wide),
      .busiest_shard_ratio = ratio(&Weight::ids, 1 / (lane * plan.lanes)),
      .largest_shard_ratio = std::max(ratio(&Weight::rows, 1 / lane), ratio(&Weight::bytes, 1 / lane)),
      .stored_bytes = static_cast<uint64_t>(all.bytes + laned.bytes * (plan.lanes - 1)),
  };
}

struct Choice {
  Plan plan;
  std::vector<size_t> laned;  // Positions of tables.
  PlanEstimate estimate;
};

class Planner {
 public:
  Planner(const std::vector<TableEntry>& tables, const Traffic& traffic, const PlannerOptions& options)
      : options_(options) {
    for (const TableEntry& table : tables) {
      Weight weight = WeightOf(table, traffic);
      if (traffic.requests == 0 && options.lanes > 0) weight.ids = 1;
      if (weight.ids > 0 && weight.rows > 0) candidates_.push_back(weights_.size());
      weights_.push_back(weight);
      all_ = all_ + weight;
    }
    std::ranges::stable_sort(candidates_, std::greater<>(), [this](size_t table) {
      return weights_[table].ids / BudgetShare(weights_[table]);
    });
  }

  Choice Choose() const {
    if (options_.lanes > 0) return Fill(options_.lanes, /*enough_fanout=*/0);
    Choice wide = Fill(1, 0);
    Choice best = wide;
    for (uint32_t lanes = 2; lanes <= options_.shards && best.estimate.fanout > options_.target_fanout;
         ++lanes) {
      Choice choice = Fill(lanes, options_.target_fanout);
      if (choice.estimate.busiest_shard_ratio > kMaxBusiestShardRatio) continue;
      if (choice.estimate.fanout < best.estimate.fanout) best = std::move(choice);
    }
    const double worthwhile = std::max(options_.target_fanout, wide.estimate.fanout * kWorthwhileFanoutShare);
    if (best.estimate.fanout > worthwhile) return wide;
    return best;
  }

 private:
  double BudgetShare(const Weight& weight) const {
    return std::max(weight.rows / all_.rows, weight.bytes / all_.bytes);
  }

  bool Fits(const PlanEstimate& estimate) const {
    const double rows_on_shard = estimate.largest_shard_ratio * all_.rows / options_.shards;
    return estimate.largest_shard_ratio * (1 + kUnevenFillDeviations / std::sqrt(rows_on_shard)) <=
           options_.memory_factor;
  }

  // Lanes tables in order of merit, skipping those that do not fit, until the fan-out is low enough.
  Choice Fill(uint32_t lanes, double enough_fanout) const {
    Choice choice{.plan = {.shards = options_.shards, .lanes = lanes}};
    Weight laned;
    choice.estimate = Estimate(choice.plan, laned, all_);
    for (const size_t table : candidates_) {
      if (lanes == 1 || choice.estimate.fanout <= enough_fanout) break;
      const PlanEstimate estimate = Estimate(choice.plan, laned + weights_[table], all_);
      if (!Fits(estimate)) continue;
      laned = laned + weights_[table];
      choice.laned.push_back(table);
      choice.estimate = estimate;
    }
    return choice;
  }

  PlannerOptions options_;
  std::vector<Weight> weights_;
  std::vector<size_t> candidates_;  // Tables that could be laned, the most IDs for their memory first.
  Weight all_;
};

}  // namespace

Result<PlannedPlacement> PlanPlacement(std::vector<TableEntry> tables, const Traffic& traffic,
                                       const PlannerOptions& options) {
  SHEAF_TRY(ValidatePlan({.shards = options.shards, .lanes = std::max(options.lanes, 1U)}));
  if (!(options.memory_factor >= 1)) {
    return Error(Code::kInvalidArgument, "the memory factor must be at least 1, not ", options.memory_factor);
  }
  if (!(options.target_fanout >= 1)) {
    return Error(Code::kInvalidArgument, "the target fan-out must be at least 1, not ",
                 options.target_fanout);
  }
  const Choice choice = Planner(tables, traffic, options).Choose();
  for (TableEntry& table : tables) table.laned = false;
  for (const size_t table : choice.laned) tables[table].laned = true;
  const PlanEstimate estimate = EstimatePlacement(choice.plan, tables, traffic);
  return PlannedPlacement{.plan = choice.plan, .tables = std::move(tables), .estimate = estimate};
}

double IdsPerRequest(const Traffic& traffic, const std::string& table) {
  const auto asked = traffic.ids.find(table);
  if (asked == traffic.ids.end() || traffic.requests == 0) return 0;
  return static_cast<double>(asked->second) / static_cast<double>(traffic.requests);
}

PlanEstimate EstimatePlacement(Plan plan, const std::vector<TableEntry>& tables, const Traffic& traffic) {
  Weight laned;
  Weight all;
  for (const TableEntry& table : tables) {
    const Weight weight = WeightOf(table, traffic);
    all = all + weight;
    if (table.laned) laned = laned + weight;
  }
  return Estimate(plan, laned, all);
}

}  // namespace sheaf
