#include "sim/restore_run.h"

#include <algorithm>
#include <array>

#include "sim/nemesis.h"
#include "sim/publisher.h"
#include "sim/reader.h"
#include "sim/time_machine.h"

namespace sheaf::sim {
namespace {

constexpr Duration kShortestTrouble = 20s;
constexpr Duration kLongestTrouble = 70s;
constexpr Duration kLookInterval = 10s;

class RestoreRun {
 public:
  RestoreRun(uint64_t seed, bool print) : world_(seed, print) {}

  RunResult Play() {
    if (world_.erases) publishers_.back().Train(Publisher::Habit::kEraser);
    for (Publisher& publisher : publishers_) publisher.Start();
    reader_.Start();
    if (simulator_.Chance(0.6)) nemesis_.Start();
    time_machine_.Start();
    // A hasty one gives up nodes that are only away.
    const bool is_hasty = simulator_.Chance(0.5);
    if (is_hasty) {
      world_.ExpectLostHistories();
      Administer();
    }
    simulator_.RunFor(simulator_.Between(kShortestTrouble, kLongestTrouble));
    nemesis_.Stop();
    time_machine_.Stop();
    if (!is_hasty) Administer();
    if (simulator_.Chance(0.4)) time_machine_.RestoreWithStamps();
    for (Publisher& publisher : publishers_) publisher.Retire();

    world_.StartAll();
    FoundAgainIfNoDiskKnows();
    Rebuild();
    const uint64_t highest = std::max(world_.checker.last_number(), reader_.view().mark());
    if (world_.checker.newest().stamp.published < highest) GoOnAbove(highest);
    world_.Await("after a rebuild", [&] {
      return reader_.view().newest_number() == world_.checker.last_number() ? "" : "the reader is stuck";
    });
    return {simulator_.failure(), simulator_.fingerprint(), simulator_.counts()};
  }

 private:
  void Decide(const Recover& request) {
    world_.CallLeader(administrator_, kRecover, Encode(request), [this](const Result<Bytes>& reply) {
      simulator_.Trace("administrator: ", reply.status());
    });
  }

  void Administer() {
    simulator_.After(world_.outside, kLookInterval, [this] {
      Administer();
      const Result<ClusterStatus> status = world_.GetStatus();
      if (!status.ok()) return;
      Recover request{.accept_loss = status->recovery.awaited};
      for (const OtherHistory& history : status->recovery.other_histories)
        request.discard_histories.push_back(history.id);
      if (request.accept_loss.empty() && request.discard_histories.empty()) return;
      if (!request.discard_histories.empty() && std::ranges::none_of(status->nodes, &NodeStatus::up)) {
        simulator_.Count("etcds erased that no node agreed with");
        return world_.etcd.Restore({});
      }
      simulator_.Count(request.accept_loss.empty() ? "histories discarded" : "losses accepted");
      std::exchange(administrator_, NewLife("administrator"))->alive = false;
      Decide(request);
    });
  }

  // Every disk may have been wiped, or put back to before the founding. If etcd has the cluster, init
  // refuses.
  void FoundAgainIfNoDiskKnows() {
    const auto knows = [](const auto& node) {
      const Result<Witness::Record> record = Witness::ReadRecord(node->disk());
      return !node->CatalogOnDisk().stamp.cluster.empty() ||
             (record.ok() && !record->state.stored.cluster.empty());
    };
    if (std::ranges::any_of(world_.nodes, knows)) return;
    simulator_.Count("clusters that no disk knew");
    world_.RunInit(/*from_one=*/false);
  }

  std::string FindUnfinishedWork() const {
    const Result<ClusterStatus> status = world_.GetStatus();
    if (!status.ok()) return status.status().ToString();
    if (status->cluster.empty()) return "there is no cluster";
    if (!status->recovery.other_histories.empty()) return "there is another history";
    if (!status->recovery.awaited.empty())
      return Cat("the leader awaits ", JoinNames(status->recovery.awaited));
    if (std::ranges::count_if(status->nodes, &NodeStatus::up) < std::ssize(world_.nodes))
      return "the leader does not hear every node";
    if (!status->drafts.empty()) return Cat("a draft is open: ", status->drafts.front().detail);
    return std::ranges::all_of(publishers_, &Publisher::idle) ? "" : "a publisher has had no outcome";
  }

  // Disks that are all older than the catalog have lost its erased IDs, as they have its versions.
  bool HasLostErasedIds() {
    for (const uint64_t page : ErasedPagesOf(world_.checker.newest())) {
      const auto has_it = [&](const auto& node) {
        return node->disk().Open(Cat(kErasedFilePrefix, page)).ok();
      };
      if (std::ranges::none_of(world_.nodes, has_it)) return true;
    }
    return false;
  }

  // Only whole tables will do, since disks of different moments may have lost a shard between them.
  void Rebuild() {
    world_.Await("after the restores", [&] { return FindUnfinishedWork(); });
    if (!simulator_.failure().empty()) return;
    Publisher& publisher = publishers_.front();
    if (world_.erases && HasLostErasedIds()) {
      simulator_.Count("lost lists lifted");
      publisher.LiftAll();
      world_.Await("a lift", [&] { return publisher.idle() ? "" : "it has had no outcome"; });
    }
    publisher.RebuildOnce();
    world_.Await("a rebuild", [&] { return publisher.idle() ? "" : "it has had no outcome"; });
    if (!publisher.outcome().ok()) simulator_.Fail("a rebuild with no faults failed: ", publisher.outcome());
  }

  // The reader may have a higher version than the cluster, but only if some number did not come from a right
  // clock.
  void GoOnAbove(uint64_t highest) {
    const uint64_t next = highest + 1;
    if (!time_machine_.changed_clocks() && next <= world_.nodes.front()->UnixMs())
      return simulator_.Fail("a restore went on below version ", highest, ", though the clocks are right");
    simulator_.Count(time_machine_.changed_clocks() ? "next versions set"
                                                    : "next versions set with right clocks");
    Decide({.next_version = next + kSkippedAtLoss});
    world_.Await("the next version",
                 [&] { return world_.checker.newest().next_number < next ? "is not set" : ""; });
    Rebuild();
  }

  World world_;
  Simulator& simulator_ = world_.simulator;
  Nemesis nemesis_{world_, /*old_disk_meets_lost_etcd=*/false};
  TimeMachine time_machine_{world_};
  std::array<Publisher, 2> publishers_ = {Publisher(world_, "alpha"), Publisher(world_, "beta")};
  Reader reader_{world_, kDefaultModelName};
  LifeHandle administrator_ = NewLife("administrator");
};

}  // namespace

RunResult SimulateRestores(uint64_t seed, bool print) { return RestoreRun(seed, print).Play(); }

}  // namespace sheaf::sim
