#include "bench/playback.h"

#include <algorithm>

#include "bench/reference.h"

namespace sheaf::bench {

Playback::Playback(const Workload& workload, std::vector<Attempt> schedule, const LoadShape& shape)
    : workload_(workload),
      deadline_(FromSeconds(workload.spec().deadline_ms / 1000)),
      peak_rate_(shape.rate * shape.spike_factor),
      attempts_(std::move(schedule)),
      newest_(shape.clients) {}

void Playback::Record(Attempt& attempt, Time done, const Answered& answer) {
  std::atomic<uint64_t>& newest = newest_[attempt.client];
  uint64_t seen = newest.load();
  while (seen < answer.version && !newest.compare_exchange_weak(seen, answer.version)) {
  }
  attempt.done = done - start_;
  attempt.version = answer.version;
  attempt.digest = AnswerDigest(answer.rows, answer.statuses);
  attempt.cached_ids = answer.stats.cached_ids;
  attempt.shards = answer.stats.shards;
  if (seen > answer.version) {
    attempt.fate = Fate::kBackwardVersion;
  } else if (!answer.complete) {
    attempt.fate = Fate::kPartial;
  } else {
    attempt.fate = attempt.done - attempt.due <= deadline_ ? Fate::kOnTime : Fate::kLate;
  }
}

void Playback::RecordFailure(Attempt& attempt, Fate fate) const {
  attempt.done = Now() - start_;
  attempt.fate = fate;
}

uint64_t Playback::VersionAtAllClients() const {
  uint64_t oldest = UINT64_MAX;
  for (const std::atomic<uint64_t>& version : newest_) oldest = std::min(oldest, version.load());
  return oldest;
}

}  // namespace sheaf::bench
