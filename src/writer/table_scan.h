// Reads every row of a served table from the shard nodes, in memory that does not grow with the table.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "model/erasures.h"
#include "model/records.h"
#include "model/view.h"
#include "net/rpc_client.h"
#include "protocol/scan_messages.h"

namespace sheaf {

struct HeldVersion {
  Manifest manifest;
  std::vector<std::vector<NodeInfo>> holders;  // for each shard
};

// One thread at a time may use it, and the callbacks run on that thread.
class TableScanner {
 public:
  struct Options {
    // Asked for the first table, and again whenever every holder of a shard has failed. It may name another
    // version with the same rows in the same places.
    std::function<Result<HeldVersion>()> locate;
    Duration patience{};           // for a shard that no holder serves
    std::function<Status()> poll;  // several times a second; a failure ends the scan
    // If set, the nodes count the model as read until EndJob, or until they have heard nothing for a minute.
    Uid job;
  };
  enum class Content : uint8_t { kRows, kChecksums };
  using Visitor = std::function<Status(const RecordBatch&)>;

  TableScanner(Security security, Options options);

  // Succeeds only if the visitor got each row once, and they add up to the nodes' own digests.
  Status Scan(const std::string& table, Content content, const Visitor& visit);
  // Follows each of these to its end, many at a time, in the version that was located. Nothing checks that
  // the replies add up. `rows_to_sort` is how many a node may have to go through before its first reply, and
  // `most_rows` how many at worst.
  Status Run(std::span<const ScanTable> requests, uint64_t rows_to_sort, uint64_t most_rows,
             const std::function<Status(const ScannedRows&)>& visit);
  // Later scans read this version. The connections stay.
  Status Use(HeldVersion found);
  // The model's, as the nodes that hold the version now know them.
  Result<ErasedIds> ReadErased();
  // Tells the nodes that were asked, and waits a little for each to tell the leader.
  void EndJob();

 private:
  struct ShardScan;
  using Receiver = std::function<Status(ShardScan&, const ScannedRows&)>;

  Status Locate();
  Status RunAll(std::deque<ShardScan> waiting, size_t at_once, const Receiver& receive);
  std::vector<NodeInfo> HoldersOf(uint32_t shard) const;  // the likeliest first
  void Ask(ShardScan& scan);
  // Waits for one reply, and visits it if it came.
  Status Receive(ShardScan& scan, const Receiver& receive);
  Status MoveOn(ShardScan& scan, const Status& failure);

  Options options_;
  HeldVersion version_;
  std::set<std::string> asked_;         // Their addresses.
  std::set<std::string> failed_nodes_;  // They are asked last.
  std::set<std::string> prompt_nodes_;  // Their last rows came in time, so they go first among equals.
  // Until some shard's holders have all failed, a late one is left for another. Then it may be this side's
  // link that is slow, and asking again would only add to its queue.
  std::atomic<bool> waits_for_slow_replies_ = false;
  BlockingRpc rpc_;
};

}  // namespace sheaf
