#include "bench/fleet_rankers.h"

#include <unistd.h>

#include <future>
#include <thread>

#include "base/log.h"
#include "base/subprocess.h"
#include "bench/sheaf_clients.h"

namespace sheaf::bench {
namespace {

// So few that each may connect to every node, as it could in a process of its own.
constexpr uint32_t kRankersPerProcess = 20;
constexpr Duration kRestAfterFailure = 1s;

// The client is returned, so that its hanging up is no part of the run.
Result<std::unique_ptr<Clients>> ConnectAndPlay(const RankerGroup& group, uint32_t ranker,
                                                Playback& playback) {
  ClientSpec spec = group.spec;
  spec.first = ranker;
  spec.count = 1;
  spec.cluster = group.client_files[ranker % group.client_files.size()];
  const std::span<const Attempt> attempts = playback.attempts(ranker);
  std::this_thread::sleep_until(playback.start() + group.connects_at);
  while (!attempts.empty() && Now() < playback.DueTime(attempts.back())) {
    Result<std::unique_ptr<Clients>> client = SheafClients::Connect(spec);
    if (client.ok()) {
      SHEAF_TRY((*client)->Play(playback));
      return client;
    }
    std::this_thread::sleep_for(kRestAfterFailure);
  }
  return std::unique_ptr<Clients>();
}

}  // namespace

Result<std::vector<pid_t>> StartRankerGroup(const RankerGroup& group, const std::filesystem::path& work_dir) {
  std::vector<pid_t> pids;
  for (uint32_t started = 0; started < group.spec.count; started += kRankersPerProcess) {
    RankerGroup part = group;
    part.spec.first += started;
    part.spec.count = std::min(kRankersPerProcess, group.spec.count - started);
    const std::string file = work_dir / Cat("rankers-", part.spec.first);
    SHEAF_TRY(WriteFile(file, AsText(Encode(part))));
    SHEAF_ASSIGN(const pid_t pid,
                 StartProgram({OwnProgramPath(), kFleetRankersCommand, file}, STDERR_FILENO, STDERR_FILENO));
    pids.push_back(pid);
  }
  return pids;
}

Status RunFleetRankers(const std::string& group_file) {
  SHEAF_ASSIGN(const std::string bytes, ReadFile(group_file));
  SHEAF_ASSIGN(const RankerGroup group, Decode<RankerGroup>(AsBytes(bytes)));
  SHEAF_ASSIGN(const Workload workload, Workload::Open(group.workload, Paging::kLater));
  SHEAF_ASSIGN(Playback playback, Playback::Join(workload, group.playback));
  playback.set_deadline(group.deadline);
  std::vector<std::future<Result<std::unique_ptr<Clients>>>> rankers;
  rankers.reserve(group.spec.count);
  for (uint32_t i = 0; i < group.spec.count; ++i) {
    rankers.push_back(std::async(std::launch::async,
                                 [&, i] { return ConnectAndPlay(group, group.spec.first + i, playback); }));
  }
  for (const auto& ranker : rankers) ranker.wait();
  for (auto& ranker : rankers) SHEAF_TRY(ranker.get());
  return {};
}

}  // namespace sheaf::bench
