// Valkey or memcached servers on loopback, one a shard, with the fastest settings known to us.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/file.h"
#include "bench/cores.h"
#include "bench/peer_protocol.h"
#include "bench/reference.h"

namespace sheaf::bench {

// A new, blocking connection.
Result<Fd> ConnectToPeer(uint16_t port);

class PeerFleet {
 public:
  // Starts the servers in `dir` and stores the tables in them. They end with this object, or with the calling
  // thread. With `pin`, a single-threaded server keeps to one of the cores.
  static Result<std::unique_ptr<PeerFleet>> Start(PeerKind kind, uint32_t shards, const WorkloadSpec& spec,
                                                  std::span<const ReferenceTable> tables,
                                                  const CoreList& cores, bool pin,
                                                  const std::filesystem::path& dir);
  PeerFleet(const PeerFleet&) = delete;
  PeerFleet& operator=(const PeerFleet&) = delete;
  ~PeerFleet();

  const std::vector<pid_t>& pids() const { return pids_; }
  const std::vector<uint16_t>& ports() const { return ports_; }
  // The most rows in one server, over the mean.
  double largest_shard_ratio() const { return largest_shard_ratio_; }

 private:
  struct Row {
    uint64_t id;
    const std::byte* data;
  };
  using RowsByTable = std::vector<std::vector<Row>>;

  explicit PeerFleet(PeerProtocol protocol) : protocol_(std::move(protocol)) {}
  Status AwaitServer(uint32_t shard, const std::filesystem::path& log) const;
  Status Load(uint32_t shard, const WorkloadSpec& spec, const RowsByTable& rows) const;

  PeerProtocol protocol_;
  std::vector<uint16_t> ports_;
  std::vector<pid_t> pids_;
  double largest_shard_ratio_ = 0;
};

}  // namespace sheaf::bench
