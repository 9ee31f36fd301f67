// A scatter-gather client for Valkey and memcached, as good as we can make it.
//
// Each thread has one connection to each server and keeps its own time. Requests that are due together become
// one batch: repeated keys are dropped across it, and it makes one write to each server. Rows are copied
// once, from the replies to an answer that stays in the processor's cache.
#pragma once

#include <memory>
#include <vector>

#include "bench/cores.h"
#include "bench/peer_fleet.h"
#include "bench/playback.h"

namespace sheaf::bench {

class PeerClients : public Clients {
 public:
  static constexpr uint64_t kVersion = 1;  // What every answer is said to come from.

  struct Options {
    uint32_t threads = 1;
    bool quiet = false;  // Each thread is a client of its own; otherwise they make up one.
    CoreList cores;
    bool pin = false;  // Each thread keeps to one of the cores.
    // Unless this is 0, time is cut into windows, which the threads take in turn. The requests of a window
    // wait for its end, and that counts as latency.
    Duration window{};
    // A longer list is sent as several commands in one write. Valkey prefetches only a command's first keys.
    uint32_t keys_per_command = 1;
  };

  static Result<std::unique_ptr<PeerClients>> Connect(const PeerFleet& fleet, const Options& options);
  ~PeerClients() override;

  uint32_t size() const override { return options_.quiet ? static_cast<uint32_t>(workers_.size()) : 1; }
  Status Play(Playback& playback) override;
  CallCounts counts() const override;

  // The rows asked of each server in each whole second of the last Play().
  std::vector<std::vector<double>> RowsBySecond() const;

 private:
  class Worker;

  explicit PeerClients(Options options);

  const Options options_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace sheaf::bench
