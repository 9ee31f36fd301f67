#include "bench/rollout.h"

#include <algorithm>
#include <future>
#include <thread>

#include "bench/sheaf_settings.h"

namespace sheaf::bench {
namespace {

constexpr Duration kTimeBetweenLooks = 100ms;

}  // namespace

std::string ModelOfDay(uint32_t day) { return Cat("day-", day); }

bool IsRebuild(const Workload& workload, size_t version) {
  const WorkloadSpec& spec = workload.spec();
  return version >= spec.preloaded() && !spec.versions[version].delta &&
         std::ranges::all_of(spec.tables, [&](const TableSpec& table) {
           return std::filesystem::exists(workload.VersionDir(version) / table.name);
         });
}

Status CheckRollout(const Workload& workload, const SystemOptions& options) {
  if (!options.is_sheaf() || !options.cluster.empty())
    return Error(Code::kInvalidArgument, "--rollout needs a Sheaf cluster of the run's own");
  for (size_t version = 0; version < workload.spec().versions.size(); ++version) {
    if (IsRebuild(workload, version)) return {};
  }
  return Error(Code::kInvalidArgument, "--rollout needs a later version with files for every table");
}

Status MovingClient::Move(ClientSpec spec, uint64_t first_version) {
  std::unique_lock lock(mutex_);
  const uint32_t day = day_;
  lock.unlock();
  spec.model = ModelOfDay(day + 1);
  spec.min_version = first_version;
  SHEAF_ASSIGN(slots_[(day + 1) % 2].client, Client::Connect(ClientOptionsFor(spec)));
  const ReaderCounts so_far = counts();
  lock.lock();
  closed_ = so_far;
  ++day_;
  lock.unlock();
  Slot& old = slots_[day % 2];
  while (old.in_flight > 0) std::this_thread::sleep_for(kTimeBetweenLooks);
  old.client.reset();
  return {};
}

void MovingClient::Close() {
  for (Slot& slot : slots_) slot.client.reset();
}

uint32_t MovingClient::Begin() {
  const std::lock_guard lock(mutex_);
  ++slots_[day_ % 2].in_flight;
  return day_;
}

ReaderCounts MovingClient::counts() {
  const std::lock_guard lock(mutex_);
  const ReaderCounts open = CountsOf(client(day_));
  return {closed_.calls + open.calls, closed_.hedges + open.hedges,
          closed_.cache_fetched_bytes + open.cache_fetched_bytes};
}

Status FollowRollouts(Playback& playback, const ClientSpec& spec, std::span<MovingClient> clients,
                      Alarm& stop) {
  Rollout& rollout = playback.rollout();
  for (uint32_t day = 0; stop.SleepUntil(Now() + kTimeBetweenLooks);) {
    if (rollout.day == day) continue;
    ++day;
    std::vector<std::future<Status>> moves;  // A slow one delays no other.
    while (moves.size() < clients.size() &&
           stop.SleepUntil(rollout.from.load() + (rollout.step.load() * (spec.first + moves.size())))) {
      moves.push_back(std::async(std::launch::async, [&, client = &clients[moves.size()]] {
        SHEAF_TRY(client->Move(spec, rollout.first_versions[day % 2]).Within("moving to the new model"));
        ++rollout.moves;
        return Status();
      }));
    }
    for (std::future<Status>& move : moves) SHEAF_TRY(move.get());
  }
  return {};
}

}  // namespace sheaf::bench
