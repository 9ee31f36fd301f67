#include "writer/table_scan.h"

#include <algorithm>
#include <future>
#include <ranges>
#include <thread>

#include "protocol/erasure_reader.h"
#include "writer/retry.h"

namespace sheaf {
namespace {

constexpr size_t kShardsAtOnce = 8;
constexpr size_t kRequestsAtOnce = 64;
constexpr Duration kShortestTimeout = 2s;
constexpr Duration kSortingPerRow = 1us;  // A node sorts its IDs for the first chunk, at low priority.
constexpr Duration kPause = 200ms;

using TimedReply = std::pair<Result<ScannedRows>, Duration>;

Duration TimeToSort(uint64_t rows) { return kShortestTimeout + kSortingPerRow * rows; }

Digest DigestOf(const RecordBatch& records, bool checksums_only) {
  if (!checksums_only) {
    TableTally tally;
    tally.Add(records);
    return tally.upserts;
  }
  Digest digest{.rows = records.upserts()};
  for (size_t i = 0; i < records.upserts(); ++i)
    digest.checksum += Load<uint64_t>(records.rows.data() + i * sizeof(uint64_t));
  return digest;
}

}  // namespace

struct TableScanner::ShardScan {
  ScanTable request;
  Duration timeout{};
  Duration later_timeout{};       // if that is longer: once every holder has failed
  std::vector<NodeInfo> untried;  // The first is being asked.
  std::future<TimedReply> reply;
  Time progressed = Now();
  int rounds = 0;         // in which every holder failed, since then
  Status refusal;         // the first in this round that would only be repeated
  bool may_pass = false;  // some other failure in this round
  Digest received;
  bool done = false;
};

TableScanner::TableScanner(Security security, Options options)
    : options_(std::move(options)),
      rpc_(std::move(security), {.expected = AnyOf(Role::kShard), .waits_while_receiving = [this] {
                                   return waits_for_slow_replies_.load();
                                 }}) {}

Status TableScanner::Locate() {
  SHEAF_ASSIGN(HeldVersion found, options_.locate());
  return Use(std::move(found));
}

Status TableScanner::Use(HeldVersion found) {
  SHEAF_TRY(found.manifest.Validate());
  if (found.holders.size() != found.manifest.plan.shards ||
      std::ranges::any_of(found.holders, &std::vector<NodeInfo>::empty)) {
    return Error(Code::kUnavailable, "some shard of version ", found.manifest.number, " has no node");
  }
  version_ = std::move(found);
  return {};
}

Status TableScanner::Scan(const std::string& table, Content content, const Visitor& visit) {
  if (version_.holders.empty()) SHEAF_TRY(Locate());
  const std::optional<uint32_t> position = version_.manifest.FindTable(table);
  if (!position) return Error(Code::kConflict, "version ", version_.manifest.number, " has no table ", table);
  const TableEntry entry = version_.manifest.tables[*position];
  const Placement placement(version_.manifest.plan, entry);
  const bool checksums_only = content == Content::kChecksums;

  const size_t row_bytes = checksums_only ? sizeof(uint64_t) : entry.shape.row_bytes();
  const Duration timeout = TimeToSort(entry.rows / placement.width());
  std::deque<ShardScan> scans;
  for (uint32_t offset = 0; offset < placement.width(); ++offset) {
    scans.push_back({.request = {.shard = placement.FirstShard(0) + offset,
                                 .table = table,
                                 .checksums_only = checksums_only},
                     .timeout = timeout});
  }
  uint64_t rows = 0;
  const auto receive = [&](ShardScan& scan, const ScannedRows& reply) -> Status {
    SHEAF_TRY(reply.records.Validate());
    if (reply.records.row_bytes != row_bytes)
      return Error(Code::kConflict, "its shape changed during the scan");
    scan.received += DigestOf(reply.records, checksums_only);
    if (scan.done && scan.received != reply.digest)
      return Error(Code::kCorrupt, "the rows from ", scan.untried.front().name,
                   " do not match their checksum");
    rows += reply.records.upserts();
    return visit(reply.records);
  };
  SHEAF_TRY(RunAll(std::move(scans), kShardsAtOnce, receive));
  if (rows == entry.rows) return {};
  return Error(Code::kCorrupt, "the nodes gave ", rows, " of the ", entry.rows, " rows of table ", table);
}

Status TableScanner::Run(std::span<const ScanTable> requests, uint64_t rows_to_sort, uint64_t most_rows,
                         const std::function<Status(const ScannedRows&)>& visit) {
  if (version_.holders.empty()) SHEAF_TRY(Locate());
  std::deque<ShardScan> scans;
  for (const ScanTable& request : requests)
    scans.push_back(
        {.request = request, .timeout = TimeToSort(rows_to_sort), .later_timeout = TimeToSort(most_rows)});
  return RunAll(std::move(scans), kRequestsAtOnce, [&](ShardScan&, const ScannedRows& reply) -> Status {
    for (const RecordBatch& batch : reply.batches) SHEAF_TRY(batch.Validate());
    return visit(reply);
  });
}

Status TableScanner::RunAll(std::deque<ShardScan> waiting, size_t at_once, const Receiver& receive) {
  std::deque<ShardScan> scans;
  while (!waiting.empty() || !scans.empty()) {
    if (!waiting.empty() && scans.size() < at_once) {
      Ask(scans.emplace_back(std::move(waiting.front())));
      waiting.pop_front();
      continue;
    }
    ShardScan scan = std::move(scans.front());
    scans.pop_front();
    const ScanTable& request = scan.request;
    SHEAF_TRY(Receive(scan, receive)
                  .Within(Cat(request.table.empty() ? "" : Cat("table ", request.table, ", "), "shard ",
                              request.shard)));
    if (!scan.done) Ask(scans.emplace_back(std::move(scan)));
  }
  return {};
}

Result<ErasedIds> TableScanner::ReadErased() {
  if (version_.holders.empty()) SHEAF_TRY(Locate());
  ErasureReader reader;
  for (const Time give_up = Now() + options_.patience;; std::this_thread::sleep_for(kPause)) {
    Status failure;
    bool may_pass = false;
    std::vector<NodeInfo> nodes;
    std::ranges::copy(version_.holders | std::views::join, std::back_inserter(nodes));
    std::ranges::stable_partition(nodes,
                                  [&](const NodeInfo& node) { return !failed_nodes_.contains(node.name); });
    for (const NodeInfo& node : nodes) {
      SHEAF_TRY(options_.poll());
      Result<ErasureListing> listing = reader.Read([&](std::optional<uint64_t> page) {
        return rpc_.CallMessage<ErasuresReply>(
            node.address, kGetErasures, GetErasures{.version = version_.manifest.identity, .page = page},
            kShortestTimeout);
      });
      if (listing.ok()) return std::move(listing->ids);
      may_pass |= listing.status().code() != Code::kPermissionDenied;
      failed_nodes_.insert(node.name);
      failure = listing.status().Within(node.name);
    }
    if (!may_pass) return failure;
    if (Now() >= give_up)
      return Error(Code::kUnavailable, "no node says which IDs are erased: ", failure.message());
    if (Status located = Locate(); !located.ok() && !WorthRetrying(located.code())) return located;
  }
}

void TableScanner::EndJob() {
  const ScanTable request{.version = version_.manifest.identity, .job = options_.job, .ends_job = true};
  std::vector<std::future<void>> replies;
  for (const std::string& address : std::exchange(asked_, {})) {
    const auto promise = std::make_shared<std::promise<void>>();
    replies.push_back(promise->get_future());
    rpc_.async().CallMessage<ScannedRows>(address, kScanTable, request, kShortestTimeout,
                                          [promise](const Result<ScannedRows>&) { promise->set_value(); });
  }
  const Time give_up = Now() + kShortestTimeout;
  for (const std::future<void>& reply : replies) reply.wait_for(give_up - Now());
}

std::vector<NodeInfo> TableScanner::HoldersOf(uint32_t shard) const {
  // After a rebalance there may be fewer shards. The node then refuses, or its digest differs.
  std::vector<NodeInfo> holders = version_.holders[shard % version_.holders.size()];
  std::ranges::stable_sort(holders, {}, [&](const NodeInfo& node) {
    return std::pair(failed_nodes_.contains(node.name), !prompt_nodes_.contains(node.name));
  });
  return holders;
}

void TableScanner::Ask(ShardScan& scan) {
  if (scan.untried.empty()) scan.untried = HoldersOf(scan.request.shard);
  scan.request.version = version_.manifest.identity;
  scan.request.job = options_.job;
  asked_.insert(scan.untried.front().address);
  const auto promise = std::make_shared<std::promise<TimedReply>>();
  scan.reply = promise->get_future();
  rpc_.async().CallMessage<ScannedRows>(scan.untried.front().address, kScanTable, scan.request,
                                        scan.timeout * (1 + scan.rounds),
                                        [promise, asked = Now()](Result<ScannedRows> reply) {
                                          promise->set_value({std::move(reply), Now() - asked});
                                        });
}

Status TableScanner::Receive(ShardScan& scan, const Receiver& receive) {
  do {
    SHEAF_TRY(options_.poll());
  } while (scan.reply.wait_for(kPause) != std::future_status::ready);
  const auto [reply, took] = scan.reply.get();
  if (!reply.ok()) return MoveOn(scan, reply.status());

  scan.request.cursor = Bytes::Copy(reply->next);
  scan.done = reply->next.empty();
  SHEAF_TRY(receive(scan, *reply));
  failed_nodes_.erase(scan.untried.front().name);
  scan.progressed = Now();
  scan.rounds = 0;
  if (took <= scan.timeout) {
    prompt_nodes_.insert(scan.untried.front().name);
  } else {
    const std::string late = scan.untried.front().name;
    prompt_nodes_.erase(late);
    scan.untried = HoldersOf(scan.request.shard);
    std::ranges::stable_partition(scan.untried, [&](const NodeInfo& node) { return node.name != late; });
  }
  return {};
}

Status TableScanner::MoveOn(ShardScan& scan, const Status& failure) {
  if (WorthRetrying(failure.code()) || failure.code() == Code::kNotFound) {
    scan.may_pass = true;
  } else if (scan.refusal.ok()) {
    scan.refusal = failure;
  }
  failed_nodes_.insert(scan.untried.front().name);
  prompt_nodes_.erase(scan.untried.front().name);
  scan.untried.erase(scan.untried.begin());
  if (!scan.untried.empty()) return {};
  Status refusal = std::exchange(scan.refusal, {});
  if (!std::exchange(scan.may_pass, false)) return refusal;
  waits_for_slow_replies_ = true;
  scan.timeout = std::max(scan.timeout, scan.later_timeout);
  if (Status located = Locate(); !located.ok() && !WorthRetrying(located.code())) return located;
  if (scan.rounds++ > 0 && Now() - scan.progressed > options_.patience)
    return Error(Code::kUnavailable,
                 "no replica gives its rows: ", (refusal.ok() ? failure : refusal).message());
  std::this_thread::sleep_for(kPause);
  return {};
}

}  // namespace sheaf
