#include "hot/cache_upkeep.h"

#include <algorithm>
#include <ranges>
#include <thread>

#include "base/out_of_memory.h"
#include "base/thread.h"
#include "model/cut_over.h"

namespace sheaf {
namespace {

constexpr Duration kRestAfterShortage = 1s;
constexpr int kBulkNiceness = 10;
constexpr uint64_t kRowsPerCachedRow = 1000;
constexpr uint64_t kClientCacheBytes = uint64_t{32} << 20;
// Its place in each copy's index, and its counters (journal/a-cache-of-real-size.md).
constexpr uint64_t kOverheadPerRow = (CacheKeeper::kMostCopies * 28) + 50;
// Thousands of clients refill at each cut-over, each at about the rate of its own lookups.
constexpr CacheKeeper::Options kClientPace{.fills = {.lookups_at_once = 2, .bytes_per_s = 100'000'000},
                                           .longest_start_delay = 200ms};
constexpr CacheKeeper::Options kRouterPace{.fills = {.lookups_at_once = 16, .bytes_per_s = 1'000'000'000}};
// After its first few, a client samples at most one lookup in this many.
constexpr uint32_t kLookupsPerReport = 8;
constexpr Duration kSampleBurst = 250ms;  // of a router's unused allowance
constexpr Duration kGatherSamplesFor = 20ms;
constexpr Duration kWaitForFirstReport = 200ms;
constexpr int kTriesForChanges = 4;
constexpr Duration kDiffTimeout = kTriesForChanges * GetChanges::kLongestHold;
constexpr uint64_t kCacheBytesPerChange = 4;  // A longer list would be larger than the cache.

CacheKeeper::Options KeeperOptions(const CacheUpkeep::Options& upkeep) {
  CacheKeeper::Options options = upkeep.in_router ? kRouterPace : kClientPace;
  options.use = upkeep.use;
  return options;
}

uint64_t Scaled(uint64_t bytes, double factor) {
  return static_cast<uint64_t>(factor * static_cast<double>(bytes));
}

uint64_t BytesOfAllRows(const Manifest& manifest) {
  uint64_t bytes = 0;
  for (const TableEntry& table : manifest.tables) bytes += table.rows * CacheBytesPerRow(table);
  return bytes;
}

uint64_t DefaultCacheBytes(const Manifest& manifest, bool in_router) {
  const uint64_t bytes = BytesOfAllRows(manifest);
  return std::min(bytes / kRowsPerCachedRow, in_router ? bytes : kClientCacheBytes);
}

LookupSample SampleOf(const PendingLookup& lookup, const Manifest& manifest) {
  const Request& request = lookup.request;
  std::vector<std::string> tables(request.tables.begin(), request.tables.end());
  std::vector<uint32_t> lengths(request.lengths.begin(), request.lengths.end());
  for (const CallSection& section : lookup.sections) {
    tables.push_back(manifest.tables[section.table].name);
    lengths.push_back(section.count);
  }
  LookupSample sample = LookupSample::Of(std::move(tables), std::move(lengths), request.ids);
  sample.model = manifest.model;
  return sample;
}

}  // namespace

CacheUpkeep::CacheUpkeep(CacheKeeper::Host& host, EventLoop& loop, const Security& security, Options options)
    : host_(host),
      loop_(loop),
      options_(options),
      bulk_(options.in_router ? std::make_unique<EventLoop>("sheaf-cache") : nullptr),
      keeper_(*this, loop, bulk_ ? *bulk_ : loop, KeeperOptions(options)) {
  if (options.in_router) {
    bulk_->Post([] { RunInShortTurns(kBulkNiceness); });
    Learn({});
    nodes_ = std::make_unique<RpcClient>(loop, security, RpcOptions{.expected = AnyOf(Role::kShard)});
    changes_ =
        std::make_unique<ChangeBook>(loop, [this](const auto& address, const auto& request, auto done) {
          nodes_->CallMessage<ChangedKeys>(address, kDiffCopies, request, kDiffTimeout, std::move(done));
        });
    return;
  }
  link_ = std::make_unique<HotListLink>(loop, security, [this](HotLists lists) {
    const auto share = [](std::optional<HotList>& list) {
      return list ? std::make_shared<const HotList>(*std::move(list)) : nullptr;
    };
    keeper_.SetLists(share(lists.surges), share(lists.steady));
  });
}

void CacheUpkeep::Stop() {
  keeper_.Abandon();
  if (bulk_) return bulk_->Stop();
  std::unique_lock lock(mutex_);
  reported_.wait_for(lock, kWaitForFirstReport,
                     [&] { return reports_ > 0 || next_sample_.load() != kNever; });
}

HotListPtr CacheUpkeep::steady_list() {
  HotListPtr list;
  loop_.Call([&] { list = keeper_.steady(); });
  return list;
}

void CacheUpkeep::FillFrom(HotList steady, Duration timeout) {
  loop_.Call([&] { keeper_.SetLists(nullptr, std::make_shared<const HotList>(std::move(steady))); });
  for (const Time give_up = Now() + timeout; Now() < give_up; std::this_thread::sleep_for(5ms)) {
    bool filling = false;
    loop_.Call([&] { filling = keeper_.is_filling(); });
    if (!filling) return;
  }
}

void CacheUpkeep::SetRoutes(const Routes& routes, Time switch_at) {
  std::vector<std::string> routers;
  routers.reserve(routes.routers.size());
  for (const PeerId router : routes.routers) routers.push_back((*routes.peers)[router].info.address);
  loop_.Post(
      [this, versions = routes.AllVersions(), routers = std::move(routers), peers = routes.peers, switch_at] {
        switch_at_ = switch_at;
        if (changes_) changes_->Follow(versions, peers);
        OnRoutes(versions, routers);
      });
}

void CacheUpkeep::GetChangesFor(const GetChanges& request, ChangeBook::Done done) {
  loop_.Post([this, request, done = std::move(done)] { changes_->Get(request, done); });
}

void CacheUpkeep::OnCaches(const VersionId& warm, CacheKeeper::Caches caches) {
  host_.OnCaches(warm, std::move(caches));
  filled_version_ = keeper_.is_large() ? warm.number : 0;
}

void CacheUpkeep::CountOlderRead(uint64_t version, size_t ids) {
  older_ids_[version % older_ids_.size()].fetch_add(ids, std::memory_order_relaxed);
  if (!older_was_read_.exchange(true)) loop_.Post([this] { loop_.After(1s, [this] { NoteOlderReads(); }); });
}

void CacheUpkeep::NoteOlderReads() {
  older_was_read_ = false;
  for (const VersionPtr& version : older_ | std::views::reverse) {
    if (const uint64_t ids = older_ids_[version->number() % older_ids_.size()].exchange(0); ids > 0)
      keeper_.NoteReads(version, ids);
  }
}

uint64_t CacheUpkeep::ReviewCacheBytes() {
  const Manifest& manifest = newest_->manifest();
  const uint64_t wanted = options_.cache_bytes ? Scaled(*options_.cache_bytes, share_)
                                               : DefaultCacheBytes(manifest, options_.in_router);
  const uint64_t filled = std::min(wanted, BytesOfAllRows(manifest));
  const uint64_t memory = (CacheKeeper::kMostCopies * (filled + (filled / kRowsPerSparePlace))) +
                          (kOverheadPerRow * RowsThatFit(manifest, filled));
  wanted_memory_ = memory;
  cache_bytes_ =
      memory <= memory_ ? wanted : Scaled(filled, static_cast<double>(memory_) / static_cast<double>(memory));
  return cache_bytes_;
}

void CacheUpkeep::SetMemory(uint64_t bytes) {
  loop_.Post([this, bytes] {
    if (std::exchange(memory_, bytes) != bytes && newest_) keeper_.Resize(ReviewCacheBytes());
  });
}

void CacheUpkeep::SetShare(double share) {
  loop_.Post([this, share] {
    share_ = share;
    if (newest_) keeper_.Resize(ReviewCacheBytes());
  });
}

void CacheUpkeep::OnRoutes(std::vector<VersionPtr> versions, std::vector<std::string> routers) {
  is_forgotten_ |= versions.empty();
  has_versions_ = !versions.empty();
  if (versions.empty()) return keeper_.Forget();
  if (versions.back()->manifest().held) return;
  newest_ = versions.back();
  newest_number_ = newest_->number();
  versions.pop_back();
  older_ = std::move(versions);
  if (link_) link_->SetRouters(std::move(routers));
  TellKeeper();
}

void CacheUpkeep::TellKeeper() {
  if (awaits_changes_) return;
  awaits_changes_ = keeper_.WantsChangesTo(*newest_);
  if (awaits_changes_) return AskChanges(newest_, kTriesForChanges);
  keeper_.SetNewest(newest_, ReviewCacheBytes());
  if (std::exchange(is_forgotten_, false)) keeper_.Resize(cache_bytes_);  // A restore can bring it back.
}

void CacheUpkeep::AskChanges(const VersionPtr& version, int tries_left) {
  const GetChanges request{.from = keeper_.newest()->identity(),
                           .to = version->identity(),
                           .most = cache_bytes_ / kCacheBytesPerChange,
                           .model = version->manifest().model};
  const auto done = [this, version, tries_left](const Result<ChangesPtr>& changes) {
    if (changes.ok() && !*changes && tries_left > 1) return AskChanges(version, tries_left - 1);
    const ChangesPtr known = changes.ok() ? *changes : nullptr;
    const Duration left = switch_at_ == kNever ? Duration() : switch_at_ - Now();
    if (!known || options_.in_router || left <= 0s) return TakeChanges(version, known);
    // A router answers all its clients at once. So each takes its own moment in what is left of the grace.
    const Duration spare = std::min(left, CutOverPlan::kTimeToPrepare) * 2 / 3;
    loop_.After(Duration(Scaled(spare.count(), random_.Fraction())),
                [this, version, known] { TakeChanges(version, known); });
  };
  changes_ ? changes_->Get(request, done) : link_->AskChanges(request, done);
}

// `changes` is null if they are not known.
void CacheUpkeep::TakeChanges(const VersionPtr& version, const ChangesPtr& changes) {
  awaits_changes_ = false;
  if (!has_versions_) return;
  (changes ? followed_ : refilled_).Add();
  keeper_.SetNewest(changes ? version : newest_, ReviewCacheBytes(), changes.get());
  TellKeeper();
}

void CacheUpkeep::Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now) {
  if (lookup.fills_cache) return;
  if (version.manifest().held || version.number() < newest_number_.load(std::memory_order_relaxed))
    CountOlderRead(version.number(), lookup.request.ids.size());
  const bool whole = !lookup.relayed;
  const uint32_t lookups = whole ? lookups_since_sample_.fetch_add(1, std::memory_order_relaxed) + 1 : 0;
  Time due = next_sample_.load(std::memory_order_relaxed);
  if (now < due || (!options_.in_router && lookups < std::min<uint64_t>(reports_ / 2, kLookupsPerReport)))
    return;
  if (!next_sample_.compare_exchange_strong(due, kNever)) return;
  LookupSample sample;
  if (!RunsWithinMemory([&] { sample = SampleOf(lookup, version.manifest()); })) {
    next_sample_ = now + kRestAfterShortage;
    return;
  }
  sample.lookups = whole ? lookups_since_sample_.exchange(0) : 0;
  if (!options_.in_router) {
    loop_.Post([this, sample = std::move(sample)]() mutable { Report(std::move(sample)); });
    return;
  }
  next_sample_ = std::max(due, now - kSampleBurst) + own_lists_->TimeFor(sample);
  const std::lock_guard lock(mutex_);
  if (samples_.empty()) loop_.Post([this] { loop_.After(kGatherSamplesFor, [this] { TakeSamples(); }); });
  samples_.push_back(std::move(sample));
}

void CacheUpkeep::TakeSamples() {
  std::unique_lock lock(mutex_);
  std::vector<LookupSample> samples = std::exchange(samples_, {});
  lock.unlock();
  if (!newest_) return;
  for (const LookupSample& sample : samples) traffic_.Add(sample, newest_->manifest());
  if (cache_bytes_ > 0) Learn(std::move(samples));
}

void CacheUpkeep::Report(LookupSample sample) {
  const auto done = [this](Duration wait) {
    const std::lock_guard lock(mutex_);
    ++reports_;
    next_sample_ = Now() + wait;
    reported_.notify_all();
  };
  // A client that is never used asks for nothing.
  link_->Watch(cache_bytes_, sample.model);
  if (!link_->is_cut_off() || cache_bytes_ == 0) {
    if (!RunsWithinMemory([&] { link_->Report(sample, done); })) done(kRestAfterShortage);
    return;
  }
  done(RunsWithinMemory([&] { Learn({sample}); }) ? own_lists_->TimeFor(sample) : kRestAfterShortage);
}

void CacheUpkeep::Learn(std::vector<LookupSample> samples) {
  if (!own_lists_) {
    own_lists_ = std::make_unique<HotListKeeper>(loop_, bulk_ ? *bulk_ : loop_, [this] {
      keeper_.SetLists(own_lists_->surges(), own_lists_->steady());
    });
  }
  if (samples.empty()) return;
  own_lists_->Reserve(RowsToLearn(newest_->manifest(), cache_bytes_, options_.in_router));
  own_lists_->Observe(std::move(samples));
}

}  // namespace sheaf
