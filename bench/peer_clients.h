// A scatter-gather client for Valkey and memcached, as good as we can make it.
//
// Each thread has one connection to each server and keeps its own time. Requests that are due together become
// one batch: repeated keys are dropped across it, and it makes one write to each server. Rows are copied
// once, from the replies to an answer that stays in the processor's cache.
#pragma once

#include <memory>
#include <vector>

#include "bench/client_spec.h"
#include "bench/playback.h"

namespace sheaf::bench {

class PeerClients : public Clients {
 public:
  static constexpr uint64_t kVersion = 1;  // What every answer is said to come from.

  static Result<std::unique_ptr<Clients>> Connect(const ClientSpec& spec);
  explicit PeerClients(ClientSpec spec);
  ~PeerClients() override;

  Status Play(Playback& playback) override;
  std::vector<std::vector<double>> RowsBySecond() const override;

 private:
  class Worker;

  const ClientSpec spec_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace sheaf::bench
