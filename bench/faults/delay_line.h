#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/file.h"
#include "bench/faults/packet_queue.h"
#include "sheaf/status.h"

namespace sheaf {

// Drops the packets that an nftables rule diverts to it, or holds them for a while. It stands in for netem,
// which many kernels lack. A packet is never copied, and never passed on early. Packets of one connection
// with equal delays keep their order. Thread-safe.
class DelayLine {
 public:
  // How long to hold a packet, counted from its sending, or nullopt to drop it. Called from several threads
  // at once. Packets that open a connection have a thread of their own, so judging them may take long.
  using Judge = std::function<std::optional<std::chrono::microseconds>(const PacketHeader&)>;

  // Makes the IPv4 table `table` anew in the caller's network namespace, with chains of its own.
  static Result<std::unique_ptr<DelayLine>> Create(const std::string& table, uint32_t threads, Judge judge);
  // Drops what it holds.
  ~DelayLine();

  // The statements that end a rule of the table's prerouting hook, for TCP packets that open a connection and
  // for any others of TCP or UDP.
  static std::string DivertOpening();
  std::string Divert() const;

  // A promise that the judge holds no packet for less, which spares senders from waking the threads.
  void SetLeastDelay(Duration delay) { least_delay_ = delay; }

  // How many packets were passed on each whole microsecond after their time, since the last call. The
  // last count takes in all later ones. Includes the receiver's TCP, and leaves out packets that open a
  // connection.
  std::vector<uint64_t> TakeLateness();

 private:
  static constexpr size_t kLatenessBins = 20'000;

  explicit DelayLine(Judge judge);
  void Serve(PacketQueue queue, bool is_for_openings);
  bool Wait(const PacketQueue& queue, Time first_due, Time taken_until) const;

  const Judge judge_;
  std::atomic<Duration> least_delay_{};
  std::vector<std::atomic<uint64_t>> lateness_;
  Fd stamps_;  // While it is open, the kernel notes when each packet is sent.
  Fd stop_;
  std::vector<std::thread> threads_;
};

}  // namespace sheaf
