// Usage: host CLUSTER waiting|cache. While its heap is full, many lookups wait for a version, or its large
// cache meets a cut-over. For that it prints a line, and reads one once version 2 is published.
#include <sheaf/client.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <random>

namespace {

using std::chrono_literals::operator""s;

constexpr uint32_t kIds = 4000;
constexpr uint64_t kRows = 30'000;
std::atomic<bool> is_full = false;

void WaitForAVersion(sheaf::Client& client) {
  constexpr int kLookups = 3000;
  static std::atomic<int> ended = 0;
  is_full = true;
  for (int i = 0; i < kLookups; ++i)
    client.LookupAsync({.deadline = 60s, .min_version = 9}, [](const sheaf::Answer&) { ++ended; });
  while (ended < kLookups) usleep(1000);
  is_full = false;
}

void ReadUntilCached(sheaf::Client& client) {
  const std::vector<std::string> tables = {"t"};
  const std::vector<uint32_t> lengths = {kIds};
  std::vector<uint64_t> ids(kIds);
  std::vector<std::byte> rows(size_t{kIds} * 64);
  std::vector<sheaf::RowStatus> statuses(kIds);
  for (std::minstd_rand draw(getpid());;) {
    for (uint64_t& id : ids) id = draw() % kRows;
    const auto outcome = client.Lookup({.tables = tables, .lengths = lengths, .ids = ids, .deadline = 60s},
                                       sheaf::Output{rows, statuses});
    if (outcome.ok() && outcome->stats.cached_ids > kIds * 3 / 4) return;
  }
}

bool MeetACutOver(sheaf::Client& client) {
  ReadUntilCached(client);
  is_full = true;
  char line = '\n';
  if (write(STDOUT_FILENO, &line, 1) != 1 || read(STDIN_FILENO, &line, 1) != 1) return false;
  for (int i = 0; i < 100; ++i, usleep(10'000))
    client.Lookup({.min_version = 2}, [](const sheaf::Answer&) {});
  is_full = false;
  ReadUntilCached(client);
  return true;
}

}  // namespace

void* operator new(size_t size) {
  void* memory = is_full ? nullptr : std::malloc(size);
  return memory != nullptr ? memory : throw std::bad_alloc();
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const auto client = *sheaf::Client::Connect({.cluster = argv[1], .cache_bytes = 2'000'000});
  if (argv[2] == std::string("cache")) return MeetACutOver(*client) ? 0 : 1;
  WaitForAVersion(*client);
}
