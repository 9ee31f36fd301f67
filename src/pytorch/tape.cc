#include "pytorch/tape.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/per_thread.h"
#include "pytorch/stack.h"

// PyTorch's stable interface has nothing of the kind, so the library must load without it.
namespace torch::autograd {
[[gnu::weak]] int get_current_graph_task_id();  // NOLINT(readability-identifier-naming)
}

namespace sheaf::pytorch {
namespace {

constexpr size_t kMostPastRequests = 4096;

constinit thread_local bool runs_backward_job = false;

struct Run {
  std::shared_ptr<Tape> tape;
  bool is_first = false;
  size_t replayed = 0;
  Repeats repeats = Repeats::kAgree;  // guarded by the mutex of all open runs
};
using Runs = std::vector<std::shared_ptr<Run>>;  // a thread's, the innermost last

// Every thread's.
struct OpenRuns {
  std::atomic<bool> were_any = false;
  std::mutex mutex;
  std::vector<std::weak_ptr<Run>> all;  // guarded by mutex
};
// Never destroyed, since lookups may be in flight at exit().
OpenRuns& open_runs = *new OpenRuns;

[[maybe_unused]] const int kForkHandlers =
    pthread_atfork([] { open_runs.mutex.lock(); }, [] { open_runs.mutex.unlock(); },
                   [] {
                     open_runs.all.clear();
                     open_runs.mutex.unlock();
                   });

struct PastRequests {
  std::set<uint64_t> all;
};

// Nothing shows for whom a thread works, so its lookups cannot be replayed. They can only be compared.
void NoteStray(uint64_t request, const Fetched& answer) {
  std::set<uint64_t>& past = PerThread<PastRequests>().all;
  const bool is_habit = past.contains(request);
  if (!is_habit && past.size() >= kMostPastRequests) past.clear();
  past.insert(request);
  const uint64_t fingerprint = FingerprintOf(answer);
  const std::lock_guard lock(open_runs.mutex);
  for (const std::weak_ptr<Run>& each : open_runs.all) {
    const std::shared_ptr<Run> run = each.lock();
    if (!run) continue;
    if (run->is_first) {
      Tape::Stray& stray = run->tape->strays[request];
      stray.fingerprints.insert(fingerprint);
      stray.is_habit &= is_habit;
      if (is_habit) run->tape->has_seen_habit = true;
      continue;
    }
    const auto first = run->tape->strays.find(request);
    if (first == run->tape->strays.end() || first->second.fingerprints == std::set{fingerprint}) continue;
    run->repeats =
        std::max(run->repeats, first->second.is_habit ? Repeats::kDifferMaybeHarmlessly : Repeats::kDiffer);
  }
}

Tape::Entry Replay(Run& run, uint64_t request) {
  const std::lock_guard lock(run.tape->mutex);
  const std::vector<Tape::Entry>& entries = run.tape->entries;
  Require(run.replayed < entries.size() && entries[run.replayed].request == request,
          "a checkpointed region makes other lookups for the backward pass than it made at first");
  return entries[run.replayed++];
}

}  // namespace

void BeginRun(std::shared_ptr<Tape> tape, bool is_first) {
  const auto run = std::make_shared<Run>(std::move(tape), is_first);
  const std::lock_guard lock(open_runs.mutex);
  std::erase_if(open_runs.all, [](const std::weak_ptr<Run>& other) { return other.expired(); });
  open_runs.all.push_back(run);
  open_runs.were_any = true;
  PerThread<Runs>().push_back(run);
}

Repeats EndRun(const Tape& tape) {
  auto& runs = PerThread<Runs>();
  const auto own =
      std::find_if(runs.rbegin(), runs.rend(), [&](const auto& run) { return run->tape.get() == &tape; });
  if (own == runs.rend()) return Repeats::kAgree;
  const std::shared_ptr<Run> run = std::move(*own);
  runs.erase(std::next(own).base());
  const std::lock_guard lock(open_runs.mutex);
  return run->repeats;
}

std::shared_ptr<const Fetched> FetchOnce(const std::function<uint64_t()>& request,
                                         const std::function<std::shared_ptr<const Fetched>()>& fetch) {
  auto& runs = PerThread<Runs>();
  if (runs.empty()) {
    std::shared_ptr<const Fetched> answer = fetch();
    if (open_runs.were_any.load(std::memory_order_relaxed)) NoteStray(request(), *answer);
    return answer;
  }
  // A region's later run begins the regions inside it anew, and they record what it replays.
  const auto later = std::ranges::find(runs.rbegin(), runs.rend(), false, &Run::is_first);
  Tape::Entry entry{.request = request()};
  try {
    if (later == runs.rend()) {
      entry.answer = fetch();
    } else {
      entry = Replay(**later, entry.request);
    }
  } catch (...) {
    entry.failure = std::current_exception();
  }
  for (auto run = runs.rbegin(); run != later; ++run) {
    const std::lock_guard lock((*run)->tape->mutex);
    (*run)->tape->entries.push_back(entry);
  }
  if (entry.failure) std::rethrow_exception(entry.failure);
  return entry.answer;
}

void MarkBackwardJob(bool runs_one) { runs_backward_job = runs_one; }

bool IsInBackwardPass() {
  return runs_backward_job || (&torch::autograd::get_current_graph_task_id != nullptr &&
                               torch::autograd::get_current_graph_task_id() != -1);
}

}  // namespace sheaf::pytorch
