// The C and C++ side of compare_interfaces.py: blocking lookups, one after another, into one reused buffer.
// Usage: time_lookups C|C++ CLUSTER IDS_FILE TABLES IDS_PER_TABLE
// For each number on standard input, it makes that many lookups and prints their median time in microseconds.
#include <algorithm>
#include <functional>
#include <iostream>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "base/status.h"
#include "sheaf/client.h"
#include "sheaf/sheaf.h"

namespace sheaf {
namespace {

constexpr size_t kRowBytes = 64;
constexpr auto kDeadline = 10s;

using LookUp = std::function<Status(const Request&, const Output&)>;

Result<LookUp> ThroughCpp(const std::string& cluster) {
  SHEAF_ASSIGN(const std::shared_ptr<Client> client, Client::Connect({.cluster = cluster}));
  return LookUp([client](const Request& request, const Output& output) {
    return client->Lookup(request, output).status();
  });
}

Result<LookUp> ThroughC(const std::string& cluster, const std::vector<std::string>& tables) {
  const sheaf_options options{.cluster = cluster.c_str()};
  sheaf_client* opened = nullptr;
  sheaf_error error;
  if (sheaf_connect(&options, &opened, &error) != SHEAF_OK) return Error(Code::kUnavailable, error.message);
  std::vector<const char*> names;
  for (const std::string& table : tables) names.push_back(table.c_str());
  return LookUp([client = std::shared_ptr<sheaf_client>(opened, sheaf_close), names, error](
                    const Request& request, const Output& output) mutable {
    const sheaf_request asked{names.size(),       names.data(),       request.lengths.data(),
                              request.ids.size(), request.ids.data(), kDeadline / 1us};
    const sheaf_output into{output.rows.data(), output.rows.size(),
                            reinterpret_cast<uint8_t*>(output.statuses.data())};
    sheaf_outcome outcome;
    return sheaf_lookup(client.get(), &asked, &into, &outcome, &error) == SHEAF_OK
               ? Status()
               : Error(Code::kUnavailable, error.message);
  });
}

Status TimeLookups(std::string_view language, const std::string& cluster, const std::string& ids_file,
                   size_t table_count, uint32_t ids_per_table) {
  SHEAF_ASSIGN(const std::string text, ReadFile(ids_file));
  const std::span ids(reinterpret_cast<const uint64_t*>(text.data()), text.size() / sizeof(uint64_t));

  std::vector<std::string> tables;
  for (size_t i = 0; i < table_count; ++i) tables.push_back(Cat('t', i));
  const std::vector<uint32_t> lengths(table_count, ids_per_table);
  const size_t size = table_count * ids_per_table;
  std::vector<std::byte> rows(size * kRowBytes);
  std::vector<RowStatus> statuses(size);
  SHEAF_ASSIGN(const LookUp look_up_one, language == "C" ? ThroughC(cluster, tables) : ThroughCpp(cluster));

  for (size_t lookups = 0; std::cin >> lookups;) {
    std::vector<Duration> times(lookups);
    for (size_t i = 0; i < lookups; ++i) {
      const Request request{tables, lengths, ids.subspan(i % (ids.size() / size) * size, size), kDeadline};
      const Time start = Now();
      SHEAF_TRY(look_up_one(request, {rows, statuses}));
      times[i] = Now() - start;
    }
    std::ranges::sort(times);
    std::cout << Seconds(times[lookups / 2]) * 1e6 << '\n' << std::flush;
  }
  return {};
}

}  // namespace
}  // namespace sheaf

int main(int argc, char** argv) {
  SHEAF_CHECK(argc == 6);
  const sheaf::Status status =
      sheaf::TimeLookups(argv[1], argv[2], argv[3], std::stoul(argv[4]), std::stoul(argv[5]));
  if (!status.ok()) std::cerr << status.ToString() << '\n';
  return status.ok() ? 0 : 1;
}
