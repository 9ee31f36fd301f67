// The C++ side of compare_interfaces.py: blocking lookups, one after another, into one reused buffer.
// Usage: time_lookups CLUSTER IDS_FILE TABLES IDS_PER_TABLE LOOKUPS
// Prints the median time of a lookup and the process's CPU time for each, in microseconds.
#include <algorithm>
#include <ctime>
#include <iostream>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "base/status.h"
#include "sheaf/client.h"

namespace sheaf {
namespace {

constexpr size_t kRowBytes = 64;

Status TimeLookups(const std::string& cluster, const std::string& ids_file, size_t table_count,
                   uint32_t ids_per_table, size_t lookups) {
  SHEAF_ASSIGN(const auto client, Client::Connect({.cluster = cluster}));
  SHEAF_ASSIGN(const std::string text, ReadFile(ids_file));
  const std::span ids(reinterpret_cast<const uint64_t*>(text.data()), text.size() / sizeof(uint64_t));

  std::vector<std::string> tables;
  for (size_t i = 0; i < table_count; ++i) tables.push_back(Cat('t', i));
  const std::vector<uint32_t> lengths(table_count, ids_per_table);
  const size_t size = table_count * ids_per_table;
  std::vector<std::byte> rows(size * kRowBytes);
  std::vector<RowStatus> statuses(size);

  std::vector<Duration> times;
  const auto look_up = [&](size_t count) {
    times.clear();
    for (size_t i = 0; i < count; ++i) {
      const Request request{tables, lengths, ids.subspan(i % (ids.size() / size) * size, size), 10s};
      const Time start = Now();
      SHEAF_TRY(client->Lookup(request, {rows, statuses}));
      times.push_back(Now() - start);
    }
    return Status();
  };
  SHEAF_TRY(look_up(lookups / 10));
  const std::clock_t cpu_before = std::clock();
  SHEAF_TRY(look_up(lookups));
  const double cpu_s = static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC;

  std::ranges::sort(times);
  std::cout << Seconds(times[lookups / 2]) * 1e6 << ' ' << cpu_s / static_cast<double>(lookups) * 1e6 << '\n';
  return {};
}

}  // namespace
}  // namespace sheaf

int main(int argc, char** argv) {
  SHEAF_CHECK(argc == 6);
  const sheaf::Status status =
      sheaf::TimeLookups(argv[1], argv[2], std::stoul(argv[3]), std::stoul(argv[4]), std::stoul(argv[5]));
  if (!status.ok()) std::cerr << status.ToString() << '\n';
  return status.ok() ? 0 : 1;
}
