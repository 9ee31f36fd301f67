#include "engine/cache_keeper.h"

#include <malloc.h>

#include <algorithm>

#include "base/log.h"

namespace sheaf {
namespace {

constexpr uint64_t kLargeCacheBytes = uint64_t{4} << 20;
constexpr uint64_t kShareForSurges = 16;  // one part in this many
constexpr uint64_t kMostBytesForSurges = uint64_t{4} << 20;
// Parts are handed over in lots of this size, so that few are in memory twice.
constexpr size_t kLotBytes = size_t{8} << 20;
// Making a cache this large leaves the heap with tens of megabytes to spare.
constexpr uint64_t kTrimsHeapFromBytes = uint64_t{128} << 20;
constexpr Duration kLongestFill = 10s;
constexpr Duration kOlderCacheLife = 3s;
constexpr Duration kSweepInterval = 50ms;

NewPart MakePartOrNone(const TableEntry& table, std::span<const ChosenId> chosen, const CachePart& old,
                       Duration lifetime, Random& random) {
  Result<NewPart> made = MakePart(table, chosen, old, Now(), lifetime, random);
  if (made.ok()) return *std::move(made);
  LogWarning("serving table ", table.name, " without a hot cache: ", made.status());
  return {};
}

}  // namespace

// All that the bulk loop needs to know.
struct CacheKeeper::Rebuild {
  uint64_t generation;
  VersionPtr version;
  HotListPtr surges;
  HotListPtr steady;
  uint64_t cache_bytes;
  std::vector<CachePart> parts;
  Random random;
};

CacheKeeper::CacheKeeper(Host& host, EventLoop& loop, EventLoop& bulk, Options options)
    : host_(host),
      loop_(loop),
      bulk_(bulk),
      options_(options),
      filler_(loop, options.fills, std::bind_front(&Host::Submit, &host), [this] { Review(); }) {}

uint64_t CacheKeeper::BytesForSurges() const {
  return cache_bytes_ <= kLargeCacheBytes ? 0 : std::min(cache_bytes_ / kShareForSurges, kMostBytesForSurges);
}

// News

void CacheKeeper::SetNewest(VersionPtr version, uint64_t cache_bytes) {
  const VersionPtr before = std::exchange(newest_, std::move(version));
  filler_.SetVersion(newest_);
  if (before && before->manifest().id() == newest_->manifest().id()) return;
  ++generation_;
  cache_bytes_ = cache_bytes;
  if (before) {
    CarryOver(*before);
  } else {
    large_.resize(newest_->manifest().tables.size());
    small_ = large_;
  }
  if (!cut_over_timer_) {
    loop_.Cancel(older_timer_);
    replaced_.push_back(std::exchange(older_cache_, std::exchange(newest_cache_, nullptr)));
    cut_over_timer_ = loop_.After(kLongestFill, [this] { CutOver(); });
  }
  newest_is_built_ = false;
  review_wanted_ = true;
  // With no cache to lose, there is nothing to wait for.
  if (!older_cache_) CutOver();
  review_not_before_ =
      Now() + (older_cache_ ? Duration(random_.Below(options_.longest_start_delay.count())) : 0ns);
  Share();
  Review();
}

void CacheKeeper::CarryOver(const VersionRoutes& before) {
  const std::vector<TableEntry>& tables = newest_->manifest().tables;
  for (std::vector<CachePart>* parts : {&large_, &small_}) {
    const std::vector<CachePart> old = std::exchange(*parts, std::vector<CachePart>(tables.size()));
    for (uint32_t table = 0; table < tables.size(); ++table) {
      const Result<uint32_t> was = before.FindTable(tables[table].name);
      if (!was.ok() || !old[*was].rows) continue;
      const bool same = before.content(*was) == newest_->content(table);
      (*parts)[table] = same ? old[*was] : CachePart{.expires = Time()};
    }
  }
}

void CacheKeeper::SetLists(HotListPtr surges, HotListPtr steady) {
  // A router that has just started knows less than the last one did.
  if (steady && steady != steady_ && (steady->settled || !steady_->settled)) {
    steady_ = std::move(steady);
    review_wanted_ = true;
  }
  if (surges && surges != surges_) {
    surges_ = std::move(surges);
    review_wanted_ |= BytesForSurges() == 0;
    if (newest_ && BytesForSurges() > 0) ReviewSurges();
  }
  Review();
}

// Parts

void CacheKeeper::Review() {
  if (!newest_ || rebuilding_) return;
  loop_.Cancel(review_timer_);
  if (newest_is_built_) {
    if (filler_.has_untried()) return;
    CutOver();
    if (cache_bytes_ >= kTrimsHeapFromBytes && std::exchange(has_rebuilt_, false)) malloc_trim(0);
  }
  Time due = review_wanted_ ? Time() : kNever;
  for (size_t table = 0; table < large_.size(); ++table)
    due = std::min({due, large_[table].expires, small_[table].expires});
  if (due = std::max(due, review_not_before_); Now() < due) {
    if (due != kNever) review_timer_ = loop_.At(due, [this] { Review(); });
    return;
  }
  review_wanted_ = false;
  rebuilding_ = true;
  const auto rebuild = std::make_shared<Rebuild>(
      Rebuild{.generation = generation_,
              .version = newest_,
              .surges = BytesForSurges() == 0 ? surges_ : std::make_shared<HotList>(),
              .steady = steady_,
              .cache_bytes = cache_bytes_ - BytesForSurges(),
              .parts = large_,
              .random = Random(random_.Next())});
  bulk_.Post([this, rebuild] { RunRebuild(*rebuild); });
}

void CacheKeeper::RunRebuild(Rebuild& rebuild) {
  const Manifest& manifest = rebuild.version->manifest();
  ChosenIds chosen = ChooseIds(manifest, {rebuild.surges.get(), rebuild.steady.get()}, rebuild.cache_bytes);
  auto lot = std::make_shared<NewParts>();
  size_t lot_bytes = 0;
  const auto hand_over = [&](bool last) {
    loop_.Post([this, last, generation = rebuild.generation,
                made = std::exchange(lot, std::make_shared<NewParts>())] {
      if (generation == generation_) {
        Install(std::move(*made), large_);
        newest_is_built_ |= last;
      }
      if (last) OnRebuilt();
    });
    lot_bytes = 0;
  };
  for (const uint32_t table :
       PartsToReplace(manifest, rebuild.parts, chosen, rebuild.steady->settled, rebuild.cache_bytes, Now())) {
    if (rebuild.generation != generation_) break;
    lot_bytes += chosen[table].size() * CacheBytesPerRow(manifest.tables[table]);
    lot->emplace_back(table, MakePartOrNone(manifest.tables[table], std::exchange(chosen[table], {}),
                                            std::exchange(rebuild.parts[table], {}), options_.row_lifetime,
                                            rebuild.random));
    if (lot_bytes >= kLotBytes) hand_over(/*last=*/false);
  }
  rebuild.parts.clear();
  hand_over(/*last=*/true);
}

void CacheKeeper::OnRebuilt() {
  rebuilding_ = false;
  has_rebuilt_ = true;
  ReviewSurges();
  Review();
}

void CacheKeeper::ReviewSurges() {
  const Manifest& manifest = newest_->manifest();
  ChosenIds chosen = ChooseIds(manifest, {surges_.get()}, BytesForSurges());
  for (size_t table = 0; table < chosen.size(); ++table) {
    if (const CachedRows* large = large_[table].rows.get())
      std::erase_if(chosen[table], [&](const ChosenId& entry) { return large->Find(entry.id).has_value(); });
  }
  NewParts made;
  for (const uint32_t table :
       PartsToReplace(manifest, small_, chosen, /*settled=*/true, BytesForSurges(), Now())) {
    made.emplace_back(table, MakePartOrNone(manifest.tables[table], chosen[table], small_[table],
                                            options_.row_lifetime, random_));
  }
  Install(std::move(made), small_);
}

void CacheKeeper::Install(NewParts made, std::vector<CachePart>& parts) {
  if (made.empty()) return;
  std::vector<CacheFiller::Job> jobs;
  for (auto& [table, fresh] : made) {
    jobs.push_back({.rows = fresh.part.rows,
                    .table = newest_->manifest().tables[table].name,
                    .content = newest_->content(table),
                    .ids = std::move(fresh.lacking)});
    parts[table] = std::move(fresh.part);
  }
  filler_.Add(std::move(jobs), /*urgent=*/&parts == &small_);
  Share();
}

// Caches

void CacheKeeper::CutOver() {
  if (!cut_over_timer_) return;
  loop_.Cancel(*cut_over_timer_);
  cut_over_timer_.reset();
  warm_ = newest_->manifest().id();
  TellHost();
  if (!older_cache_) return;
  older_timer_ = loop_.After(kOlderCacheLife, [this] {
    replaced_.push_back(std::exchange(older_cache_, nullptr));
    TellHost();
  });
}

void CacheKeeper::Share() {
  std::vector<HotCache::Parts> parts;
  bool any = false;
  float hit_share = 0;
  for (size_t table = 0; table < large_.size(); ++table) {
    parts.push_back({.large = large_[table].rows, .small = small_[table].rows});
    hit_share += large_[table].hit_share + small_[table].hit_share;
    any |= large_[table].rows || small_[table].rows;
  }
  replaced_.push_back(std::exchange(
      newest_cache_,
      any ? std::make_shared<const HotCache>(newest_->identity(), std::move(parts), hit_share) : nullptr));
  static Gauge& memory = GetGauge("sheaf_cache_memory_bytes", "Memory of the newest version's hot cache.");
  memory.Set(newest_cache_ ? static_cast<double>(newest_cache_->memory_bytes()) : 0);
  TellHost();
}

void CacheKeeper::TellHost() {
  Caches caches = {newest_cache_, older_cache_};
  std::erase(caches, nullptr);
  host_.OnCaches(warm_, std::move(caches));
  Sweep();
}

void CacheKeeper::Sweep() {
  loop_.Cancel(sweep_timer_);
  std::erase_if(replaced_, [](const auto& cache) { return cache.use_count() <= 1; });
  if (!replaced_.empty()) sweep_timer_ = loop_.After(kSweepInterval, [this] { Sweep(); });
}

}  // namespace sheaf
