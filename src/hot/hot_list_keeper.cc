#include "hot/hot_list_keeper.h"

#include <algorithm>

#include "base/out_of_memory.h"

namespace sheaf {
namespace {

constexpr size_t kLeastCapacity = 4096;
// Sampled IDs a second. The least is what a surge needs to be seen within a tenth of a second.
constexpr size_t kSampleRatePerListedId = 25;
constexpr size_t kLeastSampleRate = 600'000;
constexpr size_t kMostSampleRate = 4'000'000;
constexpr size_t kOverheadIds = 100;  // what handling any sample costs
// Counts halve when their total reaches this.
constexpr size_t kMemoryPerListedId = 200;
constexpr size_t kLeastMemory = 2'000'000;
// Each list makes a cache compare all its rows with it, and adds less to the last as the counts grow.
constexpr Duration kFirstRankInterval = 250ms;
constexpr Duration kLastRankInterval = 1s;
constexpr int kRestAfterRanking = 20;  // times the time that it took

HotListPtr Stamp(HotList list) {
  list.stamp = RandomSeed();
  return std::make_shared<const HotList>(std::move(list));
}

}  // namespace

HotListKeeper::HotListKeeper(EventLoop& loop, EventLoop& bulk, std::function<void()> on_change)
    : loop_(loop), bulk_(bulk), on_change_(std::move(on_change)) {}

void HotListKeeper::Reserve(size_t ids) {
  ids = std::min(ids, most_);
  if (ids * 2 > capacity_ * 3) capacity_ = std::max(ids, kLeastCapacity);
}

void HotListKeeper::Limit(size_t ids) {
  most_ = std::max(ids, kLeastCapacity);
  if (capacity_ <= most_) return;
  capacity_ = most_;
  if (!has_observed_) return;
  bulk_.Post([this, steady = steady_] {
    inherited_ = steady;
    RunsWithinMemory([&] { Count({}); });
    inherited_.reset();
  });
}

Duration HotListKeeper::TimeFor(const LookupSample& sample) const {
  const size_t rate = std::clamp(capacity_ * kSampleRatePerListedId, kLeastSampleRate, kMostSampleRate);
  return Duration(1s) / rate * (sample.ids.size() + sample.tables.size() + kOverheadIds);
}

void HotListKeeper::TakeAfter(const HotListKeeper& other) {
  const std::lock_guard lock(other.mutex_);
  loop_.Post([this, steady = other.steady_] {
    if (has_observed_ || steady == steady_ || steady->ids.empty()) return;
    Reserve(steady->ids.size());
    bulk_.Post([this, steady] { inherited_ = steady; });
    SetSteady(steady);
  });
}

void HotListKeeper::SetSteady(HotListPtr steady) {
  std::unique_lock lock(mutex_);
  steady_.swap(steady);
  lock.unlock();
  on_change_();
}

void HotListKeeper::Observe(std::vector<LookupSample> samples) {
  has_observed_ = true;
  size_t ids = 0;
  const HotListPtr before = surges_;
  for (LookupSample& sample : samples) {
    sample.DropRepeats();  // a lookup fetches a row once, so they make it no hotter
    ids += sample.ids.size() + kOverheadIds;
    if (std::optional<HotList> surges = detector_.Observe(sample)) surges_ = Stamp(*std::move(surges));
  }
  if (surges_ != before) on_change_();
  if (uncounted_ids_ > kMostSampleRate) return;  // the bulk loop is busy
  uncounted_ids_ += ids;
  bulk_.Post([this, ids, samples = std::move(samples)] {
    RunsWithinMemory([&] { Count(samples); });
    uncounted_ids_ -= ids;
  });
}

void HotListKeeper::Count(const std::vector<LookupSample>& samples) {
  if (const size_t capacity = std::max(capacity_.load(), kLeastCapacity); capacity != counts_capacity_) {
    counts_ = IdCounts(capacity, RandomSeed());
    counts_capacity_ = capacity;
    settled_ = inherited_ && inherited_->settled;
    if (inherited_) counts_.Resume(*inherited_);
  }
  for (const LookupSample& sample : samples) {
    sample.ForEachFeature(
        [&](const std::string& table, std::span<const uint64_t> ids) { counts_.Observe(table, ids); });
  }
  if (counts_.total() >= std::max(counts_capacity_ * kMemoryPerListedId, kLeastMemory)) {
    counts_.Halve();
    settled_ = true;
    inherited_.reset();
  }
  if (!std::exchange(rank_is_due_, true))
    bulk_.At(next_rank_, [this] { RunsWithinMemory([this] { Rank(); }); });
}

void HotListKeeper::Rank() {
  rank_is_due_ = false;
  const Time start = Now();
  HotList list = counts_.Rank(2, counts_capacity_);
  list.settled = settled_;
  rank_interval_ = std::clamp(rank_interval_ * 9 / 8, kFirstRankInterval, kLastRankInterval);
  next_rank_ = start + std::max(rank_interval_, (Now() - start) * kRestAfterRanking);
  loop_.Post([this, steady = Stamp(std::move(list))] { SetSteady(steady); });
}

}  // namespace sheaf
