// What compare.cc needs from one build of the store. side.cc is compiled once for each, in its own namespace.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

struct Contender {
  std::string name;
  std::function<double(size_t call_ids)> turn;  // Returns nanoseconds an ID.
};

struct Shape {
  bool one_table = false;  // Otherwise 35, as on a shard of a dense lane.
  uint32_t row_bytes = 64;
  uint32_t shards = 16;
};

// Each prints what its deltas cost.
std::vector<Contender> ReleasedContenders(Shape shape);
std::vector<Contender> PagedContenders(Shape shape);
