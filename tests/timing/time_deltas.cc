// What changes cost one node's store, on a real disk: all of its CPU for a version, with compaction and
// retiring. Usage: time_deltas ROWS ROW_BYTES FOLDER Three versions are live while a delta is made. The rows
// are made beforehand, untimed.
#include <sched.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <iomanip>
#include <iostream>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "store/store.h"

namespace sheaf {
namespace {

constexpr int kDeltas = 24;
constexpr size_t kBatchBytes = size_t{1} << 20;

Duration ThreadCpu() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

CopyKey Key(uint64_t number) { return {{1, number}, 0}; }

class Node {
 public:
  Node(const std::string& folder, uint64_t rows, uint32_t row_bytes)
      : env_(*OpenDiskEnv(folder)), rows_(rows), row_bytes_(row_bytes) {
    Restart();
  }
  ~Node() {
    for (const CopyKey& key : store_->List()) store_->Drop(key);
  }

  Duration Restart() {
    store_.reset();
    const Time start = Now();
    store_ = *ShardStore::Open(*env_, {}, nullptr);
    return Now() - start;
  }

  Duration Rebuild() {
    std::vector<uint64_t> ids(rows_);
    for (uint64_t rank = 0; rank < rows_; ++rank) ids[rank] = Mix(rank);
    return Publish(ids, TableAction::kReplace);
  }

  // The mean of kDeltas, each of which replaces rows at random and adds others.
  Duration Deltas(uint64_t replaced, uint64_t added) {
    Duration cpu{};
    for (int delta = 0; delta < kDeltas; ++delta) {
      std::vector<uint64_t> ids;
      for (uint64_t i = 0; i < replaced; ++i)
        ids.push_back(Mix(i * (rows_ / replaced) + random_.Below(rows_ / replaced)));
      for (uint64_t i = 0; i < added; ++i) ids.push_back(Mix(rows_++));
      cpu += Publish(ids, TableAction::kPatch);
    }
    return cpu / kDeltas;
  }

  CopyHandle Newest() const { return store_->Find(Key(newest_)); }
  uint64_t rows() const { return rows_; }

  // The most so far, over the bytes of the newest version's rows.
  double memory_ratio() const { return memory_ratio_; }
  double disk_ratio() const { return disk_ratio_; }

 private:
  void Timed(const auto& work) {
    const Duration start = ThreadCpu();
    work();
    cpu_ += ThreadCpu() - start;
    const auto bytes = static_cast<double>(rows_ * row_bytes_);
    memory_ratio_ = std::max(memory_ratio_, static_cast<double>(store_->usage().memory_bytes) / bytes);
    disk_ratio_ = std::max(disk_ratio_, static_cast<double>(store_->usage().disk_bytes) / bytes);
  }

  Duration Publish(std::span<const uint64_t> ids, TableAction action) {
    cpu_ = {};
    const CopyKey key = Key(++newest_);
    const ExpectedTable expected{
        "t", row_bytes_, ids.size(), ids.size(), action == TableAction::kPatch, Key(newest_ - 1)};
    Timed([&] {
      SHEAF_CHECK(store_->BeginDraft(key, MemoryForRows(ids.size(), row_bytes_), {&expected, 1}).ok());
    });
    TableTally tally{"t"};
    for (uint64_t sequence = 0; !ids.empty(); ++sequence) {
      const std::span<const uint64_t> some = ids.first(std::min(ids.size(), kBatchBytes / row_bytes_ + 1));
      ids = ids.subspan(some.size());
      Buffer rows(some.size() * row_bytes_);
      std::fill_n(rows.data(), rows.size(), static_cast<std::byte>(newest_));
      const RecordBatch batch{"t", row_bytes_, Bytes::Copy(std::as_bytes(some)), std::move(rows).Freeze()};
      tally.Add(batch);
      Timed([&] { SHEAF_CHECK(store_->Append(key, "writer", sequence, {&batch, 1}).ok()); });
    }
    const SealSpec spec{key,
                        newest_,
                        Key(newest_ - 1),
                        key,
                        {{"t", row_bytes_, action}},
                        {{"writer", PackedTallies(std::vector{tally})}}};
    Timed([&] { SHEAF_CHECK(store_->Seal(spec).ok()); });
    Timed([&] {
      store_->CloseDraft(key);
      store_->Drop(Key(newest_ - 2));
    });
    for (bool more = true; more;) Timed([&] { more = *store_->Maintain(); });
    return cpu_;
  }

  std::unique_ptr<Env> env_;
  std::unique_ptr<ShardStore> store_;
  uint64_t rows_;
  uint32_t row_bytes_;
  Random random_{1};
  uint64_t newest_ = 0;
  Duration cpu_{};
  double memory_ratio_ = 0;
  double disk_ratio_ = 0;
};

// The ratio of the median times of calls of 400 IDs, which take turns.
double CompareLookups(const Node& one, const Node& other) {
  constexpr uint32_t kIds = 400;
  constexpr size_t kCalls = 5000;
  const CallSection section{0, kIds};
  std::vector<uint64_t> ids(kIds);
  std::vector<std::byte> rows(size_t{kIds} * one.Newest()->row_bytes(0));
  std::vector<RowStatus> statuses(kIds);
  std::array<std::vector<Duration>, 2> times;
  Random random(2);
  for (size_t call = 0; call < 2 * kCalls; ++call) {
    const Node& node = call % 2 == 0 ? one : other;
    for (uint64_t& id : ids) id = Mix(random.Next() % (node.rows() + node.rows() / 50));
    const CopyHandle copy = node.Newest();
    const Time start = Now();
    SHEAF_CHECK(copy->Gather({&section, 1}, ids, rows.data(), statuses.data()));
    times[call % 2].push_back(Now() - start);
  }
  for (std::vector<Duration>& some : times) std::ranges::sort(some);
  return Seconds(times[0][kCalls / 2]) / Seconds(times[1][kCalls / 2]);
}

void Run(uint64_t rows, uint32_t row_bytes, const std::string& folder) {
  const auto print = [](std::string_view name, double value) {
    std::cout << std::fixed << std::setprecision(3) << std::setw(10) << value << "  " << name << '\n'
              << std::flush;
  };
  for (const uint64_t divisor : {20, 1}) {
    Node node(folder + "/small-deltas", rows / divisor, row_bytes);
    node.Rebuild();
    node.Deltas(0, 1);  // So that the next ones include a merging of layers.
    print(Cat("ms of CPU for a delta of one new ID, in ", rows / divisor, " rows"),
          1e3 * Seconds(node.Deltas(0, 1)));
  }
  Node aged(folder + "/aged", rows, row_bytes);
  print("s of CPU for a rebuild", Seconds(aged.Rebuild()));
  print("s of CPU for a delta of 5%, a tenth of it new IDs",
        Seconds(aged.Deltas(rows * 9 / 200, rows / 200)));
  print("times the rows in memory, at most", aged.memory_ratio());
  print("times the rows on disk, at most", aged.disk_ratio());
  Node fresh(folder + "/fresh", aged.rows(), row_bytes);
  print("s of CPU for a rebuild of as many rows", Seconds(fresh.Rebuild()));
  print("times its time for lookups, after the deltas", CompareLookups(aged, fresh));
  print("s for a restart after the deltas", Seconds(aged.Restart()));

  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  std::vector<std::jthread> spinners(CPU_COUNT(&cores));
  for (std::jthread& spinner : spinners) {
    spinner = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
      }
    });
  }
  print("s with a thread spinning on every core", Seconds(aged.Restart()));
}

}  // namespace
}  // namespace sheaf

int main(int argc, char** argv) {
  const uint64_t rows = argc == 4 ? sheaf::ParseNumber<uint64_t>(argv[1]).value_or(0) : 0;
  const uint32_t row_bytes = argc == 4 ? sheaf::ParseNumber<uint32_t>(argv[2]).value_or(0) : 0;
  if (rows < 1000 || row_bytes == 0) {
    std::cerr << "usage: time_deltas ROWS ROW_BYTES FOLDER, with at least 1,000 rows\n";
    return 2;
  }
  sheaf::Run(rows, row_bytes, argv[3]);
}
