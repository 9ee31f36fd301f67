// A scatter-gather client for Valkey and memcached, as good as we can make it.
//
// Each thread has one connection to each server and keeps its own time. Requests that are due together become
// one batch: repeated keys are dropped across it, and it sends one command to each server. Replies are copied
// from the socket's buffer straight to their places in the answers.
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

  // With `quiet`, each thread is a client of its own; otherwise they make up one. With `pin`, each keeps to
  // one of the cores.
  static Result<std::unique_ptr<PeerClients>> Connect(const PeerFleet& fleet, uint32_t threads, bool quiet,
                                                      const CoreList& cores, bool pin);
  ~PeerClients() override;

  uint32_t size() const override { return quiet_ ? static_cast<uint32_t>(workers_.size()) : 1; }
  Status Play(Playback& playback) override;
  CallCounts counts() const override;

  // The rows asked of each server in each whole second of the last Play().
  std::vector<std::vector<double>> RowsBySecond() const;

 private:
  class Worker;

  PeerClients(bool quiet, CoreList cores, bool pin);

  bool quiet_;
  CoreList cores_;
  bool pin_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace sheaf::bench
