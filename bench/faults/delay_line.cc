#include "bench/faults/delay_line.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/status.h"
#include "base/subprocess.h"
#include "base/thread.h"

namespace sheaf {
namespace {

constexpr uint16_t kOpeningsQueue = 0;
constexpr size_t kPacketsPerFlush = 8;
constexpr int kPriority = 2;  // Above a load generator's pacing.

std::string ChainOf(uint32_t queue) { return Cat("queue_", queue); }

}  // namespace

DelayLine::DelayLine(Judge judge)
    : judge_(std::move(judge)),
      lateness_(kLatenessBins),
      stamps_(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)),
      stop_(eventfd(0, EFD_CLOEXEC)) {}

Result<std::unique_ptr<DelayLine>> DelayLine::Create(const std::string& table, uint32_t threads,
                                                     Judge judge) {
  std::unique_ptr<DelayLine> line(new DelayLine(std::move(judge)));
  if (const int on = 1; setsockopt(line->stamps_.get(), SOL_SOCKET, SO_TIMESTAMP, &on, sizeof on) != 0) {
    return ErrnoError("ask for the times of packets");
  }
  std::string script =
      Cat("add table ip ", table, "; delete table ip ", table, "; add table ip ", table, ';');
  for (uint32_t queue = 0; queue <= threads; ++queue)
    script += Cat("add chain ip ", table, ' ', ChainOf(queue), ';');
  SHEAF_TRY(RunProgram({"nft", script}));
  for (uint32_t number = 0; number <= threads; ++number) {
    SHEAF_ASSIGN(PacketQueue queue, PacketQueue::Open(static_cast<uint16_t>(number), table, ChainOf(number)));
    line->threads_.emplace_back(&DelayLine::Serve, line.get(), std::move(queue), number == kOpeningsQueue);
  }
  return line;
}

DelayLine::~DelayLine() {
  eventfd_write(stop_.get(), 1);
  for (std::thread& thread : threads_) thread.join();
}

std::string DelayLine::DivertOpening() { return "goto " + ChainOf(kOpeningsQueue); }

std::string DelayLine::Divert() const {
  const auto queues = static_cast<uint32_t>(threads_.size() - 1);
  std::string statement = Cat("jhash th sport . th dport mod ", queues, " vmap {");
  for (uint32_t i = 0; i < queues; ++i) statement += Cat(' ', i, " : goto ", ChainOf(i + 1), ',');
  return statement + " }";
}

std::vector<uint64_t> DelayLine::TakeLateness() {
  std::vector<uint64_t> counts;
  counts.reserve(lateness_.size());
  for (std::atomic<uint64_t>& count : lateness_) counts.push_back(count.exchange(0));
  return counts;
}

void DelayLine::Serve(PacketQueue queue, bool is_for_openings) {
  NameThread("delay-line");
  prctl(PR_SET_TIMERSLACK, 1);
  // Like the kernel's own network work, passing packets on comes before any process.
  const sched_param real_time{.sched_priority = kPriority};
  if (!is_for_openings) sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &real_time);

  std::multimap<Time, uint32_t> held;
  Time taken_until;  // Every packet that was sent before this has been taken.
  do {
    const Time asked = Now();
    const std::span<const QueuedPacket> packets = queue.Take();
    if (packets.size() < PacketQueue::kMostPerTake) taken_until = asked;
    for (const QueuedPacket& packet : packets) {
      if (const auto delay = judge_(packet.header)) {
        held.emplace(packet.sent + *delay, packet.id);
      } else {
        queue.Drop(packet.id);
      }
    }

    const Time now = Now();
    auto end = held.begin();
    for (size_t n = 0; n < kPacketsPerFlush && end != held.end() && end->first <= now; ++n, ++end) {
      queue.Pass(end->second);
    }
    queue.Flush();
    for (const Time passed = Now(); held.begin() != end; held.erase(held.begin())) {
      const auto late_us = static_cast<size_t>((passed - held.begin()->first) / 1us);
      if (!is_for_openings) ++lateness_[std::min(late_us, kLatenessBins - 1)];
    }
  } while (Wait(queue, held.empty() ? kNever : held.begin()->first, taken_until));
}

// False once the line is stopping.
bool DelayLine::Wait(const PacketQueue& queue, Time first_due, Time taken_until) const {
  // While no newcomer could be due before a packet that is held, arrivals need not wake the thread.
  const bool is_deaf = first_due <= taken_until + least_delay_.load();
  std::array<pollfd, 2> watched{{{stop_.get(), POLLIN, 0}, {is_deaf ? -1 : queue.fd(), POLLIN, 0}}};
  const Duration left = std::max(first_due - Now(), Duration());
  const timespec timeout{left / 1s, (left % 1s).count()};
  ppoll(watched.data(), watched.size(), first_due == kNever ? nullptr : &timeout, nullptr);
  return watched[0].revents == 0;
}

}  // namespace sheaf
