// Times the gather as a cluster runs it: each shard is a process, which wakes for one call and finds the
// caches, the TLB and the branch predictor filled by others. Usage: time_gather SHARDS ROW_BYTES CALL_SIZE
// TRAFFIC_KIB A shard is one of `kestrel`'s dense ones. A call has 400 IDs times CALL_SIZE, and TRAFFIC_KIB
// of other memory is read before it. Prints the median time for an ID in a fresh version, and in the last two
// after 24 deltas.
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <iomanip>
#include <iostream>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "store/copy.h"
#include "store/snapshot_editor.h"

namespace sheaf {
namespace {

struct Shape {
  uint32_t tables;
  uint32_t rows;
  uint32_t ids;
};
constexpr std::array<Shape, 3> kShapes = {{{10, 45'000, 15}, {15, 9'700, 14}, {10, 450, 4}}};
constexpr uint32_t kDeltas = 24;
constexpr int kRounds = 150;
constexpr std::array<const char*, 3> kVersionNames = {"fresh", "old", "new"};

// As in a publish, the rows of all tables arrive before any is indexed. They begin with their IDs.
std::vector<Snapshot::Handle> Rebuild(PageHeap& heap, uint32_t row_bytes, std::span<const uint32_t> tables) {
  const size_t stride = SlotBytes(row_bytes);
  std::vector<std::byte> row(row_bytes);
  Crew crew(1);
  std::vector<PageHeap::Block> blocks;
  for (const uint32_t rows : tables) {
    std::vector<uint64_t> ids(rows);
    for (uint32_t rank = 0; rank < rows; ++rank) ids[rank] = Mix(rank);
    std::ranges::sort(ids);
    std::byte* slot = blocks.emplace_back(*heap.Allocate(rows * stride)).data();
    for (const uint64_t id : ids) {
      Store(row.data(), id);
      FillSlot(std::exchange(slot, slot + stride), id, row);
    }
  }
  std::vector<Snapshot::Handle> snapshots;
  for (size_t i = 0; i < tables.size(); ++i) {
    snapshots.push_back(
        (*SnapshotEditor::Adopt(heap, row_bytes, std::move(blocks[i]), tables[i], crew)).Finish());
  }
  return snapshots;
}

// Replaces a twentieth of the rows, the hottest included, and adds a tenth as many.
Snapshot::Handle Patch(PageHeap& heap, const Snapshot& base, uint32_t rows, Random& random) {
  std::vector<uint64_t> ids;
  for (uint32_t rank = 0; rank < rows; ++rank) {
    if (rank <= rows / 1000 || random.Below(22) == 0) ids.push_back(Mix(rank));
    if (rank % 200 == 0) ids.push_back(random.Next());
  }
  std::ranges::sort(ids);
  Result<SnapshotEditor> editor = SnapshotEditor::Start(heap, base.row_bytes(), &base, ids.size());
  std::vector<std::byte> row(base.row_bytes());
  for (const uint64_t id : ids) {
    Store(row.data(), id);
    SHEAF_CHECK(editor->Put(id, row.data()).ok());
  }
  return std::move(*editor).Finish();
}

class Shard {
 public:
  Shard(uint32_t row_bytes, uint32_t call_size, uint64_t seed) : random_(seed), row_bytes_(row_bytes) {
    for (const Shape& shape : kShapes) {
      for (uint32_t i = 0; i < shape.tables; ++i) {
        sections_.push_back({static_cast<uint32_t>(rows_.size()), shape.ids * call_size});
        rows_.push_back(shape.rows);
      }
    }
    const Copy fresh = MakeCopy(nullptr);
    copies_.push_back(MakeCopy(nullptr));
    for (uint32_t delta = 0; delta < kDeltas; ++delta) {
      copies_.push_back(MakeCopy(&copies_.back()));
      if (copies_.size() > 2) copies_.pop_front();
    }
    copies_.push_front(fresh);
  }

  // In nanoseconds for each ID.
  double TimeCall(size_t version) {
    std::vector<uint64_t> ids;
    std::vector<RowStatus> expected;
    for (const auto [table, count] : sections_) {
      for (uint32_t i = 0; i < count; ++i) {
        const bool absent = random_.Below(50) == 0;
        const double rank = std::pow(1 + random_.Fraction() * (std::pow(rows_[table], 0.2) - 1), 5) - 1;
        ids.push_back(absent ? random_.Next() : Mix(static_cast<uint64_t>(rank)));
        expected.push_back(absent ? RowStatus::kMissing : RowStatus::kFound);
      }
    }
    const std::vector<CallSection> sections = sections_;  // A call has just been read, so it is warm.
    Buffer reply(ids.size() * (row_bytes_ + 1));
    auto* const statuses = reply.as<RowStatus>(ids.size() * row_bytes_);
    const Time start = Now();
    SHEAF_CHECK(copies_[version].Gather(sections, ids, reply.data(), statuses));
    const Duration taken = Now() - start;
    for (size_t i = 0; i < ids.size(); ++i) {
      SHEAF_CHECK(statuses[i] == expected[i]);
      SHEAF_CHECK(Load<uint64_t>(reply.data() + i * row_bytes_) ==
                  (expected[i] == RowStatus::kFound ? ids[i] : 0));
    }
    return Seconds(taken) * 1e9 / static_cast<double>(ids.size());
  }

 private:
  Copy MakeCopy(const Copy* base) {
    std::vector<Snapshot::Handle> snapshots =
        base != nullptr ? base->snapshots() : Rebuild(*heap_, row_bytes_, rows_);
    for (size_t i = 0; base != nullptr && i < rows_.size(); ++i) {
      snapshots[i] = Patch(*heap_, *snapshots[i], rows_[i], random_);
    }
    return {{}, std::vector<CopyTable>(rows_.size()), std::move(snapshots)};
  }

  Random random_;
  uint32_t row_bytes_;
  std::shared_ptr<PageHeap> heap_ = std::make_shared<PageHeap>(0, random_.Next());
  std::vector<uint32_t> rows_;
  std::vector<CallSection> sections_;
  std::deque<Copy> copies_;
};

// A process with a shard. It ends when this one does.
class ShardProcess {
 public:
  ShardProcess(uint32_t row_bytes, uint32_t call_size, uint64_t seed) {
    SHEAF_CHECK(pipe(calls_.data()) == 0 && pipe(times_.data()) == 0);
    pid_ = fork();
    SHEAF_CHECK(pid_ >= 0);
    if (pid_ != 0) {
      close(times_[1]);
      return;
    }
    close(calls_[1]);
    Shard shard(row_bytes, call_size, seed);
    for (size_t version = 0; read(calls_[0], &version, sizeof version) > 0;) {
      const double time = shard.TimeCall(version);
      SHEAF_CHECK(write(times_[1], &time, sizeof time) > 0);
    }
    _exit(0);
  }

  double TimeCall(size_t version) const {
    double time = 0;
    SHEAF_CHECK(write(calls_[1], &version, sizeof version) > 0 && read(times_[0], &time, sizeof time) > 0);
    return time;
  }

  pid_t pid() const { return pid_; }

 private:
  pid_t pid_;
  std::array<int, 2> calls_{};
  std::array<int, 2> times_{};
};

void Run(uint32_t shards, uint32_t row_bytes, uint32_t call_size, size_t traffic_bytes) {
  std::vector<ShardProcess> processes;
  processes.reserve(shards);
  for (uint32_t shard = 0; shard < shards; ++shard) processes.emplace_back(row_bytes, call_size, shard);
  for (const ShardProcess& process : processes) process.TimeCall(0);
  cpu_set_t one_core{};
  CPU_SET(sched_getcpu(), &one_core);
  for (const ShardProcess& process : processes) sched_setaffinity(process.pid(), sizeof one_core, &one_core);
  sched_setaffinity(0, sizeof one_core, &one_core);

  const std::vector<char> other_memory((size_t{256} << 20) + traffic_bytes, 1);
  Random random(0);
  std::array<std::vector<double>, kVersionNames.size()> times;
  for (size_t turn = 0; turn < kRounds * times.size(); ++turn) {
    for (const ShardProcess& process : processes) {
      const volatile char* traffic = &other_memory[random.Below(other_memory.size() - traffic_bytes)];
      for (size_t at = 0; at < traffic_bytes; at += kCacheLineBytes) std::ignore = char{traffic[at]};
      // A version is read for a while, as it is in a cluster.
      const size_t version = turn / 10 % times.size();
      times[version].push_back(process.TimeCall(version));
    }
  }
  for (size_t version = 0; version < times.size(); ++version) {
    std::ranges::sort(times[version]);
    std::cout << kVersionNames[version] << " " << std::fixed << std::setprecision(1)
              << times[version][times[version].size() / 2] << "  ";
  }
  std::cout << "ns an ID\n";
}

}  // namespace
}  // namespace sheaf

int main(int argc, char** argv) {
  std::vector<uint32_t> numbers;
  for (const char* argument : std::span(argv, argc).subspan(1))
    numbers.push_back(sheaf::ParseNumber<uint32_t>(argument).value_or(0));
  if (numbers.size() != 4 || numbers[0] == 0 || numbers[1] < sizeof(uint64_t) || numbers[2] == 0) {
    std::cerr << "usage: time_gather SHARDS ROW_BYTES CALL_SIZE TRAFFIC_KIB\n";
    return 2;
  }
  sheaf::Run(numbers[0], numbers[1], numbers[2], size_t{numbers[3]} << 10);
}
