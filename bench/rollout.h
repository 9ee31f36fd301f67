// The daily rollout: a rebuild is a new model, to which the rankers move one by one.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "bench/alarm.h"
#include "bench/client_spec.h"
#include "bench/playback.h"
#include "sheaf/client.h"

namespace sheaf::bench {

std::string ModelOfDay(uint32_t day);

// Whether a later version replaces every table, so that it can be a model of its own.
bool IsRebuild(const Workload& workload, size_t version);
Status CheckRollout(const Workload& workload, const SystemOptions& options);

// One ranker's client, and during a move its next. Thread-safe.
class alignas(kCacheLineBytes) MovingClient {
 public:
  void Start(std::unique_ptr<Client> first) { slots_[0].client = std::move(first); }
  // Connects to the next day's model, switches, and closes the old client once its lookups have ended.
  Status Move(ClientSpec spec, uint64_t first_version);
  // Ends the lookups in flight. Nothing else may run meanwhile.
  void Close();

  // The day whose client a lookup uses. That stays open until End().
  uint32_t Begin();
  Client& client(uint32_t day) { return *slots_[day % 2].client; }
  void End(uint32_t day) { --slots_[day % 2].in_flight; }
  bool is_idle() const { return slots_[0].in_flight + slots_[1].in_flight == 0; }
  ReaderCounts counts();

 private:
  struct Slot {
    std::atomic<uint64_t> in_flight = 0;
    std::unique_ptr<Client> client;
  };

  std::mutex mutex_;
  uint32_t day_ = 0;     // Guarded by mutex_.
  ReaderCounts closed_;  // Likewise.
  std::array<Slot, 2> slots_;
};

// Moves the playback's clients from `spec.first` on, each at its time, until `stop` rings.
Status FollowRollouts(Playback& playback, const ClientSpec& spec, std::span<MovingClient> clients,
                      Alarm& stop);

}  // namespace sheaf::bench
