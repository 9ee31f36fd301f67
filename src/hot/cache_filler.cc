#include "hot/cache_filler.h"

#include <algorithm>

#include "base/out_of_memory.h"

namespace sheaf {
namespace {

constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr size_t kChunkIds = 4096;
constexpr size_t kChunkTasks = 512;
constexpr std::chrono::microseconds kChunkDeadline = 250ms;
constexpr Duration kFetchAfterShortage = 100ms;
constexpr size_t kFirstCompared = 32;
constexpr size_t kLeastComparedRowBytes = 32;  // A comparison sends the ID, and gets eight bytes.
// A small cache is in no hurry, and a burst of its fills would hold up lookups.
constexpr uint64_t kFillsPerSecond = 10;
constexpr uint64_t kLeastPacedBytes = uint64_t{1} << 20;

// The outdated row, if it is the one whose status and checksum came.
std::optional<CachedRows::Entry> Unchanged(const CachedRows* outdated, uint64_t id, CachedRows::Entry came,
                                           const Uid& version) {
  const std::optional<CachedRows::Entry> held = outdated != nullptr ? outdated->Find(id) : std::nullopt;
  const bool same = held && held->status == came.status &&
                    RowChecksum(held->row, version) == Load<uint64_t>(came.row.data());
  return same ? held : std::nullopt;
}

}  // namespace

struct CacheFiller::Chunk {
  std::vector<Task> tasks;  // one for each feature, without its IDs
  std::vector<size_t> row_sizes;
  std::vector<std::string> tables;
  std::vector<uint32_t> lengths;
  std::vector<uint64_t> ids;
  size_t bytes = 0;  // that the nodes read
  size_t answer_bytes = 0;
  Uid version;
  bool compares = false;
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

void CacheFiller::SetVersion(VersionPtr version, uint64_t cache_bytes) {
  version_ = std::move(version);
  bytes_per_s_ =
      std::clamp(cache_bytes, kLeastPacedBytes, options_.bytes_per_s / kFillsPerSecond) * kFillsPerSecond;
}

void CacheFiller::Add(std::vector<Job> jobs, bool urgent) {
  std::erase_if(jobs, [](const Job& job) { return job.ids.empty(); });
  if (jobs.empty()) return;
  had_untried_ = true;
  loop_.Post([this] { Advance(); });  // first, in case memory runs out part-way
  size_t comparable_bytes = 0;
  std::vector<Task> tasks;
  for (Job& job : jobs) {
    const std::shared_ptr<const CachedRows> outdated = job.outdated.lock();
    const bool compares = outdated && outdated->row_bytes() >= kLeastComparedRowBytes;
    comparable_bytes += compares ? job.ids.size() * outdated->row_bytes() : 0;
    tasks.push_back({std::move(job), compares});
  }
  for (Task& task : tasks) {
    task.compares &= comparable_bytes > kChunkBytes;  // Otherwise one lookup fetches them all.
    if (task.compares && task.ids.size() > kFirstCompared) {
      task.rest = std::move(task.ids);
      task.ids.assign(task.rest.end() - kFirstCompared, task.rest.end());
      task.rest.resize(task.rest.size() - kFirstCompared);
    }
    urgent || task.compares ? untried_.push_front(std::move(task)) : untried_.push_back(std::move(task));
  }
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
    if (!chunk) next_fetch_ = now + kFetchAfterShortage;
    if (!chunk || chunk->ids.empty()) continue;
    chunk->first_try = first_try;
    // Time that a late timer has lost is made up, a little.
    next_fetch_ = std::max(next_fetch_, now - 2ms) + (Duration(1s) * chunk->bytes / bytes_per_s_);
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

// Null if there is no memory.
std::shared_ptr<CacheFiller::Chunk> CacheFiller::TakeChunk(std::deque<Task>& tasks) const {
  auto chunk = std::make_shared<Chunk>();
  const auto reserve = [&] {
    chunk->ids.reserve(kChunkIds);
    chunk->tasks.reserve(std::min(tasks.size(), kChunkTasks));
  };
  if (!RunsWithinMemory(reserve)) return nullptr;
  chunk->compares = tasks.front().compares;
  while (!tasks.empty() && tasks.front().compares == chunk->compares && chunk->bytes < kChunkBytes &&
         chunk->ids.size() < kChunkIds && chunk->tasks.size() < kChunkTasks) {
    Task& task = tasks.front();
    const Result<uint32_t> table = version_->FindTable(task.table);
    if (task.ids.empty() || task.rows.expired() || !table.ok() || version_->content(*table) != task.content) {
      tasks.pop_front();
      continue;
    }
    const size_t row_bytes = version_->manifest().tables[*table].shape.row_bytes();
    const size_t count = std::min(
        {task.ids.size(), kChunkIds - chunk->ids.size(), ((kChunkBytes - chunk->bytes) / row_bytes) + 1});
    chunk->tasks.push_back(
        {{.rows = task.rows, .table = task.table, .content = task.content, .outdated = task.outdated},
         task.compares});
    chunk->row_sizes.push_back(chunk->compares ? sizeof(uint64_t) : row_bytes);
    chunk->tables.push_back(task.table);
    chunk->lengths.push_back(count);
    chunk->ids.insert(chunk->ids.end(), task.ids.end() - static_cast<ptrdiff_t>(count), task.ids.end());
    chunk->bytes += count * row_bytes;
    chunk->answer_bytes += count * chunk->row_sizes.back();
    task.ids.resize(task.ids.size() - count);
    if (!task.ids.empty()) continue;
    chunk->tasks.back().rest = std::move(task.rest);
    tasks.pop_front();
  }
  return chunk;
}

void CacheFiller::Fetch(const std::shared_ptr<Chunk>& chunk) {
  ++in_flight_;
  chunk->version = version_->identity();
  first_tries_in_flight_ += chunk->first_try ? 1 : 0;
  chunk->statuses.assign(chunk->ids.size(), RowStatus::kUnavailable);
  if (!RunsWithinMemory([&] { chunk->rows = Buffer(chunk->answer_bytes); })) {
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
    if (answer->CopyTo(chunk->rows.span(), chunk->statuses).ok()) fetched_bytes_.Add(chunk->answer_bytes);
    loop_.Post([this, chunk] { OnFetched(*chunk); });
  });
  lookup.exact = version_->manifest().id();
  lookup.fills_cache = true;
  lookup.checksums = chunk->compares;
  submit_(std::move(lookup));
}

void CacheFiller::OnFetched(Chunk& chunk) {
  --in_flight_;
  first_tries_in_flight_ -= chunk.first_try ? 1 : 0;
  size_t offset = 0;
  size_t next = 0;
  for (size_t feature = 0; feature < chunk.tasks.size(); ++feature) {
    Task& task = chunk.tasks[feature];
    const std::shared_ptr<CachedRows> rows = task.rows.lock();
    const std::shared_ptr<const CachedRows> outdated = task.outdated.lock();
    const size_t row_bytes = chunk.row_sizes[feature];
    for (const size_t end = next + chunk.lengths[feature]; next < end; ++next, offset += row_bytes) {
      std::optional<CachedRows::Entry> entry;
      if (chunk.statuses[next] != RowStatus::kUnavailable)
        entry = {chunk.statuses[next], chunk.rows.span().subspan(offset, row_bytes)};
      if (entry && chunk.compares) entry = Unchanged(outdated.get(), chunk.ids[next], *entry, chunk.version);
      if (!entry) {
        RunsWithinMemory([&] { task.ids.push_back(chunk.ids[next]); });  // or it stays uncached
      } else if (rows) {
        rows->Put(chunk.ids[next], *entry);
      }
    }
    Requeue(std::move(task), chunk.lengths[feature]);
  }
  Advance();
}

// The task now has those of the `tried` IDs that still lack their rows.
void CacheFiller::Requeue(Task task, size_t tried) {
  if (!task.rest.empty()) {
    untried_.push_back({{task.rows, task.table, task.content, std::exchange(task.rest, {}), task.outdated},
                        task.ids.size() * 2 <= tried});
  }
  if (!task.ids.empty())
    (std::exchange(task.compares, false) ? untried_ : failed_).push_back(std::move(task));
}

}  // namespace sheaf
