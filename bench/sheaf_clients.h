// Load through Sheaf's public client library.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "bench/cores.h"
#include "bench/playback.h"
#include "sheaf/client.h"

namespace sheaf::bench {

class SheafClients : public Clients {
 public:
  // Makes `count` clients that share nothing. Their threads, and the pacing threads, run on `cores`.
  static Result<std::unique_ptr<SheafClients>> Connect(const ClientOptions& options, uint32_t count,
                                                       const CoreList& cores);
  SheafClients(std::vector<std::unique_ptr<Client>> clients, CoreList cores)
      : clients_(std::move(clients)), cores_(std::move(cores)) {}

  uint32_t size() const override { return static_cast<uint32_t>(clients_.size()); }
  Status Play(Playback& playback) override;
  CallCounts counts() const override;

 private:
  void Pace(size_t pacer, size_t pacers);
  void Submit(Attempt& attempt, Time now);
  void OnAnswer(Attempt& attempt, const Answer& answer);
  void OnFailure(Attempt& attempt, const Status& status);

  Playback* playback_ = nullptr;  // During Play().
  std::atomic<uint64_t> in_flight_ = 0;
  std::array<std::atomic<bool>, kFates> fate_explained_{};
  std::vector<std::unique_ptr<Client>> clients_;
  CoreList cores_;
};

}  // namespace sheaf::bench
