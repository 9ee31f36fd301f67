// time_pooling TYPE DIM BAG WEIGHTED: prints the nanoseconds that one row takes to pool, in bags of BAG, or
// to dequantise if BAG is 0. compare_pooling.py gives it the rows on standard input.
#include <algorithm>
#include <ctime>
#include <iostream>
#include <random>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/status.h"
#include "batch/pooler.h"

namespace sheaf {
namespace {

constexpr size_t kRowsAtOnce = 128;  // as a batch hands them over

void Run(TableShape shape, uint32_t bag, bool weighted) {
  const std::string input = *ReadFile("/dev/stdin");
  const ByteSpan table = AsBytes(input);
  std::vector<const std::byte*> rows;
  for (size_t at = 0; at < table.size(); at += shape.row_bytes()) rows.push_back(&table[at]);
  std::ranges::shuffle(rows, std::mt19937(shape.dim));
  const std::vector statuses(rows.size(), RowStatus::kFound);
  const std::vector<uint32_t> lengths(rows.size() / std::max(bag, 1U), bag);
  const std::vector weights(weighted ? rows.size() : 0, 0.5F);
  const PooledFeature feature{.bags = static_cast<uint32_t>(lengths.size())};
  Buffer memory(lengths.size() * shape.dim * sizeof(float));
  const std::span vectors(memory.as<float>(), lengths.size() * shape.dim);
  std::vector<RowStatus> bags(lengths.size());
  const Pooling pooling{.features = {&feature, 1},
                        .lengths = lengths,
                        .weights = weights,
                        .vectors = vectors,
                        .bag_statuses = bags};

  size_t done = 0;
  const Time start = Now();
  const std::clock_t cpu_start = std::clock();
  for (; Now() - start < 100ms; done += rows.size()) {
    if (bag == 0) {
      SHEAF_CHECK(Dequantize(shape, table, vectors).ok());
      continue;
    }
    Pooler pooler(pooling, {&shape, 1});
    for (size_t first = 0; first < rows.size(); first += kRowsAtOnce)
      pooler.Add(std::span(rows).subspan(first, std::min(kRowsAtOnce, rows.size() - first)),
                 &statuses[first]);
  }
  const double cpu_ns = 1e9 * static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
  std::cout << cpu_ns / static_cast<double>(done) << '\n';
}

}  // namespace
}  // namespace sheaf

int main(int count, char** arguments) {
  SHEAF_CHECK(count == 5);
  const auto number = [&](int at) { return static_cast<uint32_t>(std::stoul(arguments[at])); };
  sheaf::Run({number(2), *sheaf::ParseElementType(arguments[1])}, number(3), number(4) != 0);
}
