#include "engine/cache_filler.h"

#include <algorithm>

#include "base/out_of_memory.h"

namespace sheaf {
namespace {

constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr size_t kChunkIds = 4096;
constexpr std::chrono::microseconds kChunkDeadline = 250ms;

}  // namespace

struct CacheFiller::Chunk {
  std::vector<Job> jobs;  // one for each feature, without its IDs
  std::vector<size_t> row_sizes;
  std::vector<std::string> tables;
  std::vector<uint32_t> lengths;
  std::vector<uint64_t> ids;
  size_t bytes = 0;
  bool first_try = false;

  Buffer rows;
  std::vector<RowStatus> statuses;
};

CacheFiller::CacheFiller(EventLoop& loop, Options options, std::function<void(PendingLookup)> submit,
                         std::function<void()> on_tried_all)
    : loop_(loop),
      options_(options),
      submit_(std::move(submit)),
      on_tried_all_(std::move(on_tried_all)),
      fetched_bytes_(
          &GetCounter("sheaf_cache_fetched_bytes_total", "Bytes of rows fetched to fill the hot cache.")) {}

void CacheFiller::Add(std::vector<Job> jobs, bool urgent) {
  std::erase_if(jobs, [](const Job& job) { return job.ids.empty(); });
  if (jobs.empty()) return;
  untried_.insert(urgent ? untried_.begin() : untried_.end(), std::make_move_iterator(jobs.begin()),
                  std::make_move_iterator(jobs.end()));
  had_untried_ = true;
  loop_.Post([this] { Advance(); });
}

void CacheFiller::Advance() {
  loop_.Cancel(timer_);
  const Time now = Now();
  while (in_flight_ < options_.lookups_at_once && !(untried_.empty() && retrying_.empty())) {
    if (now < next_fetch_) {
      timer_ = loop_.At(next_fetch_, [this] { Advance(); });
      break;
    }
    const bool first_try = !untried_.empty();
    const std::shared_ptr<Chunk> chunk = TakeChunk(first_try ? untried_ : retrying_);
    if (chunk->ids.empty()) continue;
    chunk->first_try = first_try;
    // Time that a late timer has lost is made up, a little.
    next_fetch_ = std::max(next_fetch_, now - 2ms) + (Duration(1s) * chunk->bytes / options_.bytes_per_s);
    Fetch(chunk);
  }
  if (in_flight_ == 0 && untried_.empty() && retrying_.empty()) {
    if (failed_.empty()) {
      backoff_.Reset();
    } else {
      timer_ = loop_.After(backoff_.Next(random_), [this] {
        retrying_ = std::exchange(failed_, {});
        Advance();
      });
    }
  }
  if (!has_untried() && std::exchange(had_untried_, false)) on_tried_all_();
}

std::shared_ptr<CacheFiller::Chunk> CacheFiller::TakeChunk(std::deque<Job>& jobs) const {
  auto chunk = std::make_shared<Chunk>();
  while (!jobs.empty() && chunk->bytes < kChunkBytes && chunk->ids.size() < kChunkIds) {
    Job& job = jobs.front();
    const Result<uint32_t> table = version_->FindTable(job.table);
    if (job.ids.empty() || job.rows.expired() || !table.ok() || version_->content(*table) != job.content) {
      jobs.pop_front();
      continue;
    }
    const size_t row_bytes = version_->manifest().tables[*table].shape.row_bytes();
    const size_t count = std::min(
        {job.ids.size(), kChunkIds - chunk->ids.size(), ((kChunkBytes - chunk->bytes) / row_bytes) + 1});
    chunk->jobs.push_back({.rows = job.rows, .table = job.table, .content = job.content});
    chunk->row_sizes.push_back(row_bytes);
    chunk->tables.push_back(job.table);
    chunk->lengths.push_back(count);
    chunk->ids.insert(chunk->ids.end(), job.ids.end() - static_cast<ptrdiff_t>(count), job.ids.end());
    chunk->bytes += count * row_bytes;
    job.ids.resize(job.ids.size() - count);
    if (job.ids.empty()) jobs.pop_front();
  }
  return chunk;
}

void CacheFiller::Fetch(const std::shared_ptr<Chunk>& chunk) {
  ++in_flight_;
  first_tries_in_flight_ += chunk->first_try ? 1 : 0;
  chunk->statuses.assign(chunk->ids.size(), RowStatus::kUnavailable);
  if (!RunsWithinMemory([&] { chunk->rows = Buffer(chunk->bytes); })) {
    loop_.Post([this, chunk] { OnFetched(*chunk); });
    return;
  }
  const Request request{.tables = chunk->tables,
                        .lengths = chunk->lengths,
                        .ids = chunk->ids,
                        .deadline = kChunkDeadline,
                        .allow_partial = true};
  PendingLookup lookup(request, Now(), [this, chunk](const AnswerPtr& answer) {
    // A failure writes nothing.
    if (answer->CopyTo(chunk->rows.span(), chunk->statuses).ok()) fetched_bytes_.Add(chunk->bytes);
    loop_.Post([this, chunk] { OnFetched(*chunk); });
  });
  lookup.exact = version_->manifest().id();
  lookup.fills_cache = true;
  submit_(std::move(lookup));
}

void CacheFiller::OnFetched(Chunk& chunk) {
  --in_flight_;
  first_tries_in_flight_ -= chunk.first_try ? 1 : 0;
  size_t offset = 0;
  size_t next = 0;
  for (size_t feature = 0; feature < chunk.jobs.size(); ++feature) {
    Job& job = chunk.jobs[feature];
    const std::shared_ptr<CachedRows> rows = job.rows.lock();
    const size_t row_bytes = chunk.row_sizes[feature];
    for (const size_t end = next + chunk.lengths[feature]; next < end; ++next, offset += row_bytes) {
      if (chunk.statuses[next] == RowStatus::kUnavailable) {
        job.ids.push_back(chunk.ids[next]);
      } else if (rows) {
        rows->Put(chunk.ids[next], {chunk.statuses[next], chunk.rows.span().subspan(offset, row_bytes)});
      }
    }
    if (!job.ids.empty()) failed_.push_back(std::move(job));
  }
  Advance();
}

}  // namespace sheaf
