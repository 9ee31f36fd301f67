// Prints the plan that each workload's traffic gives on 60 shards, and what it leaves to routers.
#include <cstdio>

#include "bench/shape.h"
#include "planner/planner.h"

using namespace sheaf;

int main(int argc, char** argv) {
  for (const std::string name : std::span(argv, argc).subspan(1)) {
    const bool is_seed = std::isdigit(name[0]) != 0;
    bench::Recipe recipe{.name = is_seed ? "varied" : name};
    if (is_seed) recipe.seed = std::stoi(name);
    const bench::Shape shape = *bench::Shape::Of(recipe);
    std::vector<TableEntry> tables;
    Traffic traffic{.requests = 1};
    for (const auto& table : shape.tables) {
      TableEntry& entry = tables.emplace_back();
      entry.name = std::to_string(tables.size());
      entry.shape = {table.dim, ElementType::kFloat16};
      entry.rows = table.load.rows;
      traffic.ids[entry.name] = table.load.ids_per_request;
    }
    const PlannedPlacement guess = *PlanPlacement(tables, {}, {.shards = 60});
    const PlannedPlacement made = *PlanPlacement(guess.tables, traffic, {.shards = 60}, guess.plan);
    size_t ids = 0, bytes = 0;
    for (const TableEntry& table : made.tables) {
      if (table.laned) continue;
      ids += traffic.ids[table.name];
      bytes += traffic.ids[table.name] * table.shape.row_bytes();
    }
    std::printf("%7s %2u > %u x %2u + %2u, routed %4zu IDs %3zu KB | %s\n", name.c_str(),
                guess.plan.lane_size(), made.plan.lanes, made.plan.lane_size(), made.plan.wide_shards, ids,
                bytes / 1000, shape.Describe(ElementType::kFloat16).c_str());
  }
}
