// The outside world as a shard node's agent sees it. The process supplies threads and sockets; the simulation
// supplies a seeded schedule.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/codec.h"
#include "model/identity.h"

namespace sheaf {

// Where slow work runs. Each lane does its jobs one at a time and in order.
enum class Lane : uint8_t {
  kStore = 0,    // every ShardStore call that may block
  kCatalog = 1,  // the catalog's file, which must not wait behind a seal
  kMemory = 2,   // scans and the decoding of catalogs, which never wait for the disk
};

using ReplyTask = std::function<void(Result<Bytes>)>;

// Answers a request that has nothing to return.
inline void ReplyWith(const ReplyTask& reply, const Status& status) {
  reply(status.ok() ? Result<Bytes>(Encode(Empty())) : status);
}

// Everything here is called on the agent's thread. Every callback but a lane's `work` runs there too, once,
// and never inside the call that passed it. When the node stops, the callbacks still pending are dropped.
class NodeHost {
 public:
  using Task = std::function<void()>;

  virtual ~NodeHost() = default;

  virtual Time Now() const = 0;       // for any thread
  virtual Time LeaseNow() const = 0;  // as in base/lease_clock.h
  virtual void After(Duration delay, Task task) = 0;

  // Runs `work` on the lane, then `done`. A lane's `done` tasks keep the order of its jobs.
  virtual void Run(Lane lane, Task work, Task done) = 0;

  // The request may be lost, late or repeated.
  virtual void Call(const std::string& address, uint16_t type, Bytes request, Duration timeout,
                    ReplyTask done) = 0;

  // As Resolver::FindServers, without waiting.
  virtual std::vector<std::string> FindServers(const std::vector<std::string>& configured) {
    return configured;
  }

  // Closes the connections that have carried rows to drafts, unless a call is in flight.
  virtual void CloseUploads() = 0;

  // A burst of heavy work is over, so its buffers should go back to the system.
  virtual void ReleaseSpareMemory() = 0;

  // What the node's connections say of it from now on. `founding` is empty until it has a version.
  // From `lease_end` on, by LeaseNow(), they say that it is cut off.
  virtual void Declare(const Uid& founding, Health health, Time lease_end) = 0;

  virtual void Note(const std::string& text) = 0;
  virtual void Warn(const std::string& text) = 0;

  // Ends the process: the node cannot go on.
  virtual void Halt(const Status& cause) = 0;

  // Run, passing the result of `work` to `done`.
  template <class Work, class Done>
  void Compute(Lane lane, Work work, Done done) {
    auto result = std::make_shared<std::optional<decltype(work())>>();
    Run(
        lane, [result, work = std::move(work)] { result->emplace(work()); },
        [result, done = std::move(done)] { done(std::move(**result)); });
  }

  template <class Reply, class Request>
  void CallMessage(const std::string& address, uint16_t type, const Request& request, Duration timeout,
                   std::function<void(Result<Reply>)> done) {
    Call(address, type, Encode(request), timeout, [done = std::move(done)](const Result<Bytes>& reply) {
      done(reply.ok() ? Decode<Reply>(*reply) : Result<Reply>(reply.status()));
    });
  }
};

}  // namespace sheaf
