// Load through Sheaf's public client library. Each client has a thread of the caller's own, or a few if it is
// busy, which sleeps until the next request is due and starts the lookup. It never waits for an answer.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "bench/client_spec.h"
#include "bench/playback.h"
#include "bench/rollout.h"
#include "sheaf/client.h"

namespace sheaf::bench {

class SheafClients : public Clients {
 public:
  static Result<std::unique_ptr<Clients>> Connect(const ClientSpec& spec);
  SheafClients(std::vector<std::unique_ptr<Client>> clients, ClientSpec spec);

  Status Play(Playback& playback) override;

 private:
  void Pace(uint32_t client, size_t pacer, size_t pacers);
  void Submit(Attempt& attempt, Time now);
  void OnAnswer(Attempt& attempt, const Answer& answer);
  void OnFailure(Attempt& attempt, const Status& status);

  const ClientSpec spec_;
  Playback* playback_ = nullptr;  // During Play().
  std::array<std::atomic<bool>, kFates> fate_explained_{};
  std::vector<MovingClient> rankers_;
};

}  // namespace sheaf::bench
