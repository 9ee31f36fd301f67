// The client that rankers use.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sheaf/lookup.h"
#include "sheaf/metrics.h"
#include "sheaf/status.h"
#include "sheaf/table.h"

namespace sheaf {

// Where a client sends its lookups.
enum class LookupPath : uint8_t {
  kAuto,     // large calls straight to the shard nodes, and small ones through routers, which merge them
  kRouters,  // only through routers
  kDirect,   // only to the shard nodes
};

enum class LogLevel : uint8_t { kInfo = 0, kWarning = 1 };

// The tags change with the layout of this header's types, so that a program built for another fails to link.
struct [[gnu::abi_tag("v5")]] ClientOptions {
  // A client configuration file, or the folder of a local cluster.
  std::string cluster;
  // The same as path = kDirect. False leaves the path as it is.
  bool direct = false;
  // Threads that do the client's work. One serves about 2,500 requests/s of 4,000 IDs.
  int threads = 1;
  // If not empty, thread i runs on cpus[i % size].
  std::vector<int> cpus;
  // The first floor, usually another client's floor().
  uint64_t min_version = 0;
  // How long Connect() waits for the cluster.
  std::chrono::milliseconds connect_timeout = std::chrono::seconds(10);
  // For measuring what they are worth. A router's are its own settings.
  bool cache = true;     // false is cache_bytes = 0
  bool defences = true;  // hedging and steering
  // If set, these override the configuration file's.
  std::optional<LookupPath> path;
  std::optional<uint64_t> cache_bytes;
  // False for a scan, whose lookups should sway neither the plan nor other clients' caches. It gets no cache.
  bool reports_traffic = true;
  // Gets the client's log, such as slow lookups and peers that are lost; without it, nothing is written. It
  // is called on the client's threads, perhaps several at once, and must not block or throw.
  std::function<void(LogLevel, std::string_view)> log;
  // Polled several times a second by Connect(), on its thread. If it returns true, that fails with
  // kCancelled.
  std::function<bool()> interrupted;
  // The one model that it reads. It need not exist yet.
  std::string model = "default";
  // A first floor that holds in every region, usually another client's source_floor(). See RequireSource().
  std::string min_source;
};

// Caller-owned memory for an answer; see Answer::CopyTo. It is written only if the lookup succeeds, and never
// after the lookup has finished.
struct Output {
  std::span<std::byte> rows;
  std::span<RowStatus> statuses;
  // If not empty, each feature's rows go to its own destination, and `rows` is unused.
  std::span<const Destination> features = {};
  // If set, the rows are pooled, and `rows` and `features` are unused. It is borrowed like the spans.
  const Pooling* pooling = nullptr;
};

struct [[gnu::abi_tag("v5")]] Outcome {
  uint64_t version = 0;
  bool complete = true;
  std::vector<TableShape> shapes;  // one for each feature
  LookupStats stats;
  bool in_doubt = false;               // see Answer::in_doubt()
  std::optional<LookupTiming> timing;  // if the request asked for it
};

struct VersionInfo {
  uint64_t version = 0;
  std::vector<TableInfo> tables;            // by name
  std::map<std::string, std::string> meta;  // what its publisher said, such as where its dense weights are
  bool in_doubt = false;                    // see Answer::in_doubt()
};

// Something to look rows up in. All methods may be called from any thread, but the blocking ones not from a
// callback.
//
// A lookup either gives every ID its row, byte for byte, from the one version that it names, or fails:
//   kInvalidArgument, kTooLarge  the request is malformed or above a limit
//   kUnknownTable                the version has no such table
//   kDeadlineExceeded            it was not answered in time
//   kOverloaded                  it was refused early, because it would not have been answered in time
//   kUnavailable                 no router, or no replica of some shard, can be reached
//   kVersionUnavailable          the version is retired, not published, or unknown to the servers reached
//   kNotFound                    the model does not exist, or was dropped since Connect()
//   kCancelled                   the request's `cancel` was used, or the client was destroyed first
//   kNoSpace                     the process is out of memory
class Reader {
 public:
  virtual ~Reader() = default;

  // The cheapest form: no output memory is tied up while the request is in flight.
  virtual void LookupAsync(const Request& request, AnswerCallback done) = 0;
  // The tables of the newest version. Later lookups read that one or a newer one. Blocks, and fails with
  // kUnavailable if no server answers within 4 s at most.
  virtual Result<VersionInfo> Describe() = 0;

  // `done` is called as an AnswerCallback is.
  void LookupAsync(const Request& request, Output output, std::function<void(Result<Outcome>)> done);
  // Blocks until `done` has run, on this thread or one of the library's.
  void Lookup(const Request& request, const AnswerCallback& done);
  Result<Outcome> Lookup(const Request& request, Output output);
};

// Reads the newest version, and never goes back: once a callback has begun with some version, no callback of
// this client is running with an older one, and none will.
//
// In the child of a fork(), the parent's client fails every call at once with kInvalidArgument, and may be
// destroyed. The child can connect its own, unless the library's threads took 2 s to pause for the fork.
class Client : public Reader {
 public:
  // Returns once lookups can be sent. It needs no controller, and works before the first publish.
  static Result<std::unique_ptr<Client>> Connect(const ClientOptions& options);
  // Waits for callbacks that are running, and fails the other lookups in flight with kCancelled. If one
  // of its own callbacks destroys it, as its last owner, that follows on another thread and is not waited
  // for.
  ~Client() override = default;

  // The newest version handed or described to a caller, or the first floor if that is higher.
  virtual uint64_t floor() const = 0;
  // Reads exactly `version`, which may be held, while it is retained, and leaves the floor alone. The client
  // must outlive it.
  virtual std::unique_ptr<Reader> Snapshot(uint64_t version) = 0;
  virtual ClientCounters counters() const = 0;
  // Blocks until each of the client's threads has had a turn.
  virtual Result<ClientMetrics> Metrics() const { return ClientMetrics{.counters = counters()}; }

  // The floor as "CLUSTER:N". On a mirror's copy that names the source's version, and elsewhere this
  // cluster's.
  virtual Result<std::string> source_floor();
  // Later lookups get that version's content or a newer one, or fail with kVersionUnavailable. CLUSTER is
  // this cluster, or the one that the model was last copied from. Call it to fail over. It does not block.
  virtual Status RequireSource(std::string_view floor);
};

}  // namespace sheaf
