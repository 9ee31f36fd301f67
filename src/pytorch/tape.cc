#include "pytorch/tape.h"

#include <algorithm>
#include <utility>

#include "base/per_thread.h"
#include "pytorch/stack.h"

// PyTorch's stable interface has nothing of the kind, so the library must load without it.
namespace torch::autograd {
[[gnu::weak]] int get_current_graph_task_id();  // NOLINT(readability-identifier-naming)
}

namespace sheaf::pytorch {
namespace {

struct Run {
  std::shared_ptr<Tape> tape;
  bool is_first = false;
  size_t replayed = 0;
};
using Runs = std::vector<Run>;  // the innermost last

Tape::Entry Replay(Run& run, uint64_t request) {
  const std::vector<Tape::Entry>& entries = run.tape->entries;
  Require(run.replayed < entries.size() && entries[run.replayed].request == request,
          "a checkpointed region makes other lookups for the backward pass than it made at first");
  return entries[run.replayed++];
}

}  // namespace

void BeginRun(std::shared_ptr<Tape> tape, bool is_first) {
  PerThread<Runs>().push_back({std::move(tape), is_first});
}

void EndRun(const Tape& tape) {
  auto& runs = PerThread<Runs>();
  const auto own =
      std::find_if(runs.rbegin(), runs.rend(), [&](const Run& run) { return run.tape.get() == &tape; });
  if (own != runs.rend()) runs.erase(std::next(own).base());
}

std::shared_ptr<const Fetched> FetchOnce(const std::function<uint64_t()>& request,
                                         const std::function<std::shared_ptr<const Fetched>()>& fetch) {
  auto& runs = PerThread<Runs>();
  if (runs.empty()) return fetch();
  // A region's later run begins the regions inside it anew, and they record what it replays.
  const auto later = std::ranges::find(runs.rbegin(), runs.rend(), false, &Run::is_first);
  Tape::Entry entry{.request = request()};
  try {
    if (later == runs.rend()) {
      entry.answer = fetch();
    } else {
      entry = Replay(*later, entry.request);
    }
  } catch (...) {
    entry.failure = std::current_exception();
  }
  for (auto run = runs.rbegin(); run != later; ++run) run->tape->entries.push_back(entry);
  if (entry.failure) std::rethrow_exception(entry.failure);
  return entry.answer;
}

bool IsInBackwardPass() {
  return &torch::autograd::get_current_graph_task_id != nullptr &&
         torch::autograd::get_current_graph_task_id() != -1;
}

}  // namespace sheaf::pytorch
