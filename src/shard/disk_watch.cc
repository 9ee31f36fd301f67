#include "shard/disk_watch.h"

#include <utility>

namespace sheaf {
namespace {

constexpr Duration kProbeInterval = 5s;
constexpr Duration kProbeIntervalWhileFailing = 1s;
// For one read, write or sync.
constexpr Duration kSlowAfter = 3s;
constexpr Duration kStuckAfter = 30s;
constexpr Duration kSlownessRemembered = 20s;

}  // namespace

void DiskWatch::Tick(const Status& refusal, std::set<Uid> candidates) {
  const Time now = context_.host.Now();
  const std::optional<uint64_t> oldest = disk_.OldestCall();
  if (std::exchange(oldest_call_, oldest) != oldest || !oldest) oldest_call_since_ = now;
  if (now - oldest_call_since_ >= kSlowAfter) slow_until_ = now + kSlownessRemembered;

  Status failure = disk_.failure();
  const Duration interval = failure.ok() ? kProbeInterval : kProbeIntervalWhileFailing;
  // A disk that is only full still counts for what it has stored, so that must not hide anything worse.
  if (failure.ok() || refusal.code() == Code::kIoError) failure = refusal;
  if (now - oldest_call_since_ >= kStuckAfter)
    failure = Error(Code::kIoError, "a read or write on the disk has not returned for ", Seconds(kStuckAfter),
                    " s");
  if (failure_.ok()) failing_since_ = now;
  if (failure_.ok() != failure.ok())
    context_.host.Warn(failure.ok() ? "the disk works again" : Cat("the disk fails: ", failure));
  failure_ = std::move(failure);

  if (context_.options.free_disk_bytes && !std::exchange(measuring_, true)) {
    context_.host.Compute(Lane::kCatalog, context_.options.free_disk_bytes,
                          [this](std::optional<uint64_t> bytes) {
                            measuring_ = false;
                            free_bytes_ = bytes;
                          });
  }
  const bool is_due = now - probed_at_ >= interval ||
                      (last_probe_.code() == Code::kIoError && candidates != probed_candidates_);
  if (disk_.read_only() || !is_due || std::exchange(probing_, true)) return;
  probed_at_ = now;
  context_.host.Compute(
      Lane::kCatalog, [&disk = disk_] { return disk.Probe(); },
      [this, candidates = std::move(candidates)](const Status& status) {
        probing_ = false;
        last_probe_ = status;
        probed_candidates_ = candidates;
      });
}

void DiskWatch::JudgeCandidate(CopyReport& held) const {
  if (last_probe_.code() != Code::kIoError) return;
  held = probed_candidates_.contains(held.identity)
             ? CopyReport{held.identity, held.shard, CopyState::kFailed, last_probe_}
             : CopyReport{held.identity, held.shard, CopyState::kWorking};
}

void DiskWatch::Describe(Heartbeat& heartbeat) const {
  const Time now = context_.host.Now();
  heartbeat.disk_failure = failure_;
  heartbeat.usage.free_disk_bytes = free_bytes_;
  heartbeat.disk_failing_for = failure_.ok() ? Duration() : now - failing_since_;
  if (now < slow_until_)
    heartbeat.vitals.troubles.push_back(
        Cat("its disk is slow: a read or write took over ", Seconds(kSlowAfter), " s"));
}

void DiskWatch::Describe(std::vector<CopyReport>& copies) const {
  if (context_.host.Now() >= slow_until_) return;
  for (CopyReport& copy : copies) copy.is_outrun = false;
}

}  // namespace sheaf
