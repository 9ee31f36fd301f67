// Keeps the answers of a region of a model that PyTorch will run again for its backward pass. Another lookup
// could get another version's rows, and so a gradient of something other than the loss
// (journal/never-looking-up-twice.md).
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

namespace sheaf::pytorch {

struct Fetched;
// Equal for two answers to one request only if their rows are.
uint64_t FingerprintOf(const Fetched& fetched);

// What a region's first run was answered, in order. Later runs may be on any threads.
struct Tape {
  struct Entry {
    uint64_t request = 0;
    std::shared_ptr<const Fetched> answer;
    std::exception_ptr failure;  // in place of an answer, since the region may catch it
  };
  std::mutex mutex;            // since a job may outlast the run that gave it to another thread
  std::vector<Entry> entries;  // guarded by mutex
  // What threads in no region were answered during the first run. They may have been working for this one.
  struct Stray {
    std::set<uint64_t> fingerprints;
    bool is_habit = true;  // Its thread had made the request before, as a health check has.
  };
  std::map<uint64_t, Stray> strays;  // by request; guarded by the mutex of all open runs
  std::atomic<bool> has_seen_habit = false;
};

// The calling thread begins and ends a run of a region. Regions may nest, and one that threw may end late.
void BeginRun(std::shared_ptr<Tape> tape, bool is_first);
// Whether a thread in no region has repeated, during a later run, a lookup from the first, and was answered
// otherwise.
enum class Repeats : uint8_t {
  kAgree = 0,
  kDifferMaybeHarmlessly = 1,  // only in habits
  kDiffer = 2,
};
Repeats EndRun(const Tape& tape);

// What `fetch` gives or throws, or, in a later run, what it did in the first. `request` gives a checksum of
// what is asked, which must be the same in each run.
std::shared_ptr<const Fetched> FetchOnce(const std::function<uint64_t()>& request,
                                         const std::function<std::shared_ptr<const Fetched>()>& fetch);

// Whether the calling thread runs a job that a backward pass gave to its pool.
void MarkBackwardJob(bool runs_one);
bool IsInBackwardPass();

}  // namespace sheaf::pytorch
