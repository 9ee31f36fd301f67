#include "planner/planner.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

namespace sheaf {
namespace {

// Hashing fills shards unevenly. The budget must hold for one that is this many standard deviations too full.
constexpr double kUnevenFillDeviations = 4;
// Lanes that miss the target must still cut the fan-out to this share of a wide plan's to be worth their
// memory.
constexpr double kWorthwhileFanoutShare = 2.0 / 3;
// The share of lookups that a hot cache may answer. They are mostly of the laned tables, which leaves the
// wide shards with more than their share of the rest.
constexpr double kCachedShare = 0.3;
// Plans whose batches call up to this many times the fewest shards count as equally good.
constexpr double kNearlyFewestCalls = 1.05;

// The sums over a set of tables.
struct Weight {
  double rows = 0;
  double bytes = 0;
  double ids = 0;  // IDs that one request asks for.

  Weight operator+(const Weight& other) const {
    return {rows + other.rows, bytes + other.bytes, ids + other.ids};
  }
  Weight operator-(const Weight& other) const {
    return {std::max(0.0, rows - other.rows), std::max(0.0, bytes - other.bytes),
            std::max(0.0, ids - other.ids)};
  }
  Weight operator*(double factor) const { return {rows * factor, bytes * factor, ids * factor}; }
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

// The shards that are touched by so many IDs of laned and of wide tables, in one lane.
double Fanout(Plan plan, double laned_ids, double wide_ids) {
  const double lane = plan.lane_size();
  const double missed_by_laned = ChanceUntouched(lane, laned_ids);
  const double missed_by_wide = ChanceUntouched(plan.wide_width(), wide_ids);
  const double in_both = plan.split() ? 0 : lane * (1 - missed_by_laned) * (1 - missed_by_wide);
  return lane * (1 - missed_by_laned) + plan.wide_width() * (1 - missed_by_wide) - in_both;
}

// In rows or in bytes, whichever is worse. 1 if there is nothing to store.
double SizeRatio(const Weight& part, const Weight& all) {
  return all.rows == 0 ? 1 : std::max(part.rows / all.rows, part.bytes / all.bytes);
}

double IdsRatio(const Weight& part, const Weight& all) { return all.ids == 0 ? 1 : part.ids / all.ids; }

// What all the shards together would have, if each had as much of the wide tables as those that hold them.
Weight AsWideShards(Plan plan, const Weight& wide) {
  return wide * (static_cast<double>(plan.shards) / plan.wide_width());
}

PlanEstimate Estimate(Plan plan, const Weight& laned, const Weight& all) {
  const Weight wide = all - laned;
  const Weight on_wide = AsWideShards(plan, wide);
  Weight on_lane = laned * (static_cast<double>(plan.shards) / plan.lane_size());
  on_lane.ids /= plan.lanes;
  if (!plan.split()) on_lane = on_lane + on_wide;
  const Weight stored = wide + laned * plan.lanes;
  return {
      .fanout = Fanout(plan, laned.ids, wide.ids),
      .busiest_shard_ratio = std::max(IdsRatio(on_lane, all), IdsRatio(on_wide, all)),
      .largest_shard_ratio = std::max(SizeRatio(on_lane, all), SizeRatio(on_wide, all)),
      .stored_bytes = static_cast<uint64_t>(stored.bytes),
      .batch_fanout = Fanout(plan, laned.ids * kBatchRequests, wide.ids * kBatchRequests),
      .stored_ratio = SizeRatio(stored, all),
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
      : options_(options), sampled_(traffic.requests > 0) {
    for (const TableEntry& table : tables) {
      Weight weight = WeightOf(table, traffic);
      if (traffic.requests == 0 && options.lanes > 0) weight.ids = 1;
      if (weight.ids > 0 && weight.rows > 0) candidates_.push_back(weights_.size());
      weights_.push_back(weight);
      all_ = all_ + weight;
    }
    std::ranges::stable_sort(candidates_, std::greater<>(), [this](size_t table) {
      return weights_[table].ids / SizeRatio(weights_[table], all_);
    });
    Weight sum;
    for (const size_t table : candidates_) sums_.push_back(sum = sum + weights_[table]);
  }

  Choice Choose() const {
    const Choice overlapped = ChooseOverlapped();
    return sampled_ ? ChooseSplit(overlapped.estimate).value_or(overlapped) : overlapped;
  }

 private:
  // A split plan that lanes the first `tables` candidates.
  struct Split {
    Plan plan;
    size_t tables;
    PlanEstimate estimate;
  };

  Choice ChooseOverlapped() const {
    if (options_.lanes > 0) return Fill(options_.lanes, /*enough_fanout=*/0);
    Choice wide = Fill(1, 0);
    Choice best = wide;
    for (uint32_t lanes = 2; lanes <= options_.shards && best.estimate.fanout > options_.target_fanout;
         ++lanes) {
      Choice choice = Fill(lanes, options_.target_fanout);
      if (choice.estimate.busiest_shard_ratio > options_.busiest_shard_ratio) continue;
      if (choice.estimate.fanout < best.estimate.fanout) best = std::move(choice);
    }
    const double worthwhile = std::max(options_.target_fanout, wide.estimate.fanout * kWorthwhileFanoutShare);
    if (best.estimate.fanout > worthwhile) return wide;
    return best;
  }

  std::optional<Choice> ChooseSplit(const PlanEstimate& rival) const {
    std::vector<Split> splits = SplitsThatBeat(rival);
    double fewest_calls = std::numeric_limits<double>::infinity();
    for (const Split& split : splits) {
      if (split.estimate.stored_ratio <= options_.stored_factor)
        fewest_calls = std::min(fewest_calls, split.estimate.batch_fanout);
    }
    std::erase_if(splits, [&](const Split& split) {
      return split.estimate.batch_fanout > fewest_calls * kNearlyFewestCalls;
    });
    if (splits.empty()) return std::nullopt;
    const Split best = std::ranges::min(splits, {}, [](const Split& split) {
      return std::pair(split.estimate.stored_ratio, split.estimate.batch_fanout);
    });
    Choice choice{.plan = best.plan, .laned = candidates_, .estimate = best.estimate};
    choice.laned.resize(best.tables);
    return choice;
  }

  std::vector<Split> SplitsThatBeat(const PlanEstimate& rival) const {
    const uint32_t shards = options_.shards;
    // A table that is added later is wide, and however large it is, so many shards hold it within the budget.
    const auto fewest_wide = std::max(1U, static_cast<uint32_t>(std::ceil(shards / options_.memory_factor)));
    std::vector<Split> splits;
    for (uint32_t lanes = 2; lanes < shards; ++lanes) {
      if (options_.lanes > 0 && lanes != options_.lanes) continue;
      for (uint32_t wide = shards % lanes; wide < shards; wide += lanes) {
        if (wide < fewest_wide) continue;
        const std::optional<Split> split = Relieve({.shards = shards, .lanes = lanes, .wide_shards = wide});
        if (split && Beats(split->estimate, rival)) splits.push_back(*split);
      }
    }
    return splits;
  }

  // Lanes as few tables as leave the wide shards within their limits, since more would spare a batch no call.
  std::optional<Split> Relieve(Plan plan) const {
    const auto laned = std::ranges::partition_point(sums_, [&](const Weight& sum) {
      const Weight on_wide = AsWideShards(plan, all_ - sum);
      return IdsRatio(on_wide, all_) > options_.busiest_shard_ratio * (1 - kCachedShare) ||
             !Fits(SizeRatio(on_wide, all_));
    });
    if (laned == sums_.end() || laned->rows >= all_.rows) return std::nullopt;
    return Split{plan, static_cast<size_t>(laned - sums_.begin()) + 1, Estimate(plan, *laned, all_)};
  }

  bool Beats(const PlanEstimate& split, const PlanEstimate& rival) const {
    return Fits(split.largest_shard_ratio) && split.busiest_shard_ratio <= options_.busiest_shard_ratio &&
           split.batch_fanout <= rival.batch_fanout * options_.worthwhile_batch_share &&
           split.fanout <= std::max(options_.target_fanout, rival.fanout) &&
           split.stored_ratio <= std::max(options_.stored_factor, rival.stored_ratio);
  }

  bool Fits(double shard_ratio) const {
    const double even_rows = all_.rows / options_.shards;
    return shard_ratio + kUnevenFillDeviations * std::sqrt(shard_ratio / even_rows) <= options_.memory_factor;
  }

  // Lanes tables in order of merit, skipping those that do not fit, until the fan-out is low enough.
  Choice Fill(uint32_t lanes, double enough_fanout) const {
    Choice choice{.plan = {.shards = options_.shards, .lanes = lanes}};
    Weight laned;
    choice.estimate = Estimate(choice.plan, laned, all_);
    for (const size_t table : candidates_) {
      if (lanes == 1 || choice.estimate.fanout <= enough_fanout) break;
      const PlanEstimate estimate = Estimate(choice.plan, laned + weights_[table], all_);
      if (!Fits(estimate.largest_shard_ratio)) continue;
      laned = laned + weights_[table];
      choice.laned.push_back(table);
      choice.estimate = estimate;
    }
    return choice;
  }

  PlannerOptions options_;
  bool sampled_;
  std::vector<Weight> weights_;
  std::vector<size_t> candidates_;  // Tables that could be laned, the most IDs for their memory first.
  std::vector<Weight> sums_;        // Of the candidates, up to and including each.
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
