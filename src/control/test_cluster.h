// For tests: a real Leader and CatalogStore, among nodes that keep digests instead of rows, on a fake clock.
// tests/sim runs the same leader against the real nodes.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/catalog_store.h"
#include "control/leader.h"
#include "etcd/fake_kv_store.h"

namespace sheaf {

struct FakeNode {
  NodeDescription description;
  bool running = true;
  bool is_in_grace = false;    // it requires a version only when told to
  bool stalled = false;        // it answers, but makes no copy
  bool stores_catalog = true;  // otherwise its disk lags
  bool repairing = false;      // while stalled, it says that a long repair is the cause
  bool deletes = true;         // otherwise it keeps, and reports, the copies that it is released from
  bool syncs_witness = true;
  bool sends_catalogs = true;
  bool has_clients = false;
  bool takes_calls = true;
  bool misses_are_faults = false;
  bool is_misfit = false;  // its disk rules out every catalog
  uint64_t memory_bytes = 0;
  uint64_t memory_limit_bytes = 0;
  uint32_t level = kHighestLevel;
  Status refusal;       // of each draft and candidate
  Status send_failure;  // of each part of a rebalance
  Vitals vitals;
  LeasedVersions leased;
  Duration disk_failing_for{};
  std::map<Uid, std::optional<Duration>> short_of_memory_for;  // by version
  std::set<Uid> lost;                                          // versions that it lacks, and cannot fetch
  uint64_t checksum_error = 0;                                 // added to each digest that it reports

  Catalog known;
  Catalog stored;
  CatalogStamp ruled_out;
  WitnessState witness;
  Catalog witnessed;
  std::set<std::pair<Uid, uint32_t>> copies;

  Uid incarnation;
  uint64_t sequence = 0;
  uint64_t session = 0;
  HeartbeatReply last_reply;
  bool waiting = false;
  bool catching_up = true;
  Bytes last_report;
};

class TestCluster {
 public:
  // The nodes are named s<shard>r<replica>, each on a machine of its own.
  explicit TestCluster(uint32_t shards = 2, uint32_t replicas = 3) {
    options.shards = shards;
    options.replicas = replicas;
    for (uint32_t shard = 0; shard < shards; ++shard) {
      for (uint32_t replica = 0; replica < replicas; ++replica) {
        AddNode(Cat('s', shard, 'r', replica)).description.wish = Seat{shard, replica};
      }
    }
    Elect();
    Run(1s);
  }

  FakeNode& AddNode(const std::string& name, const std::string& zone = "") {
    nodes[name].description = {{name, name + ":1", zone}, name, std::nullopt};
    Wipe(name);
    return nodes[name];
  }

  void Restart(const std::string& name) {
    FakeNode& node = nodes.at(name);
    node.running = true;
    node.known = node.stored;
    node.incarnation = Uid::New(random_);
    node.session = 0;
    node.catching_up = true;
    node.waiting = false;
  }

  void Wipe(const std::string& name) {
    nodes.at(name).stored = {};
    nodes.at(name).witness = {.disk = Uid::New(random_)};
    nodes.at(name).copies.clear();
    Restart(name);
  }

  // Replaces the leader, if there is one.
  void Elect() {
    leader_.reset();
    if (store_) store_->Resign();
    store_ = *CatalogStore::Campaign(etcd, "controller");
    leader_ = std::make_unique<Leader>(options, store_->found(), random_.Next(), now);
  }

  void Step() {
    now += 10ms;
    for (auto& [name, node] : nodes) {
      if (node.running) StepNode(node);
    }
    if (router_version) {
      RouterHeartbeat heartbeat{.level = kHighestLevel};
      heartbeat.router = {"router", "router:1", ""};
      heartbeat.version = *router_version;
      heartbeat.filled = router_filled;
      heartbeat.revision = router_revision;
      heartbeat.vitals = router_vitals;
      leader_->Handle(kRouterHeartbeat, Encode(heartbeat), now, [](const Result<Bytes>&) {});
      leader_->OnTraffic("router", AllTraffic{router_traffic});
    }
    if (checks_addresses) CheckAddresses();
    leader_->Tick(now, unix_s);
    if (const auto write = leader_->TakeWrite()) {
      writes += write->catalog ? 1 : 0;
      store_->Save(*write).ok() ? leader_->OnSaved(now) : Elect();
    }
  }

  void Run(Duration duration) {
    for (const Time end = now + duration; now < end;) Step();
  }

  template <class Condition>
  void RunUntil(Condition condition) {
    for (const Time end = now + kPatience; !condition(); Step()) ASSERT_LT(now, end);
  }

  // Sends a request, and does not wait for the answer.
  template <class Request>
  void Send(uint16_t type, const Request& request) {
    InitBefore(type);
    leader_->Handle(type, Encode(request), now, [](const Result<Bytes>&) {});
  }

  template <class Request>
  Result<Bytes> CallOnce(uint16_t type, const Request& request, const ModelScope& scope = {}) {
    InitBefore(type);
    std::optional<Result<Bytes>> reply;
    leader_->Handle(
        type, Encode(request), now, [&](Result<Bytes> answer) { reply = std::move(answer); }, {}, scope);
    while (!reply) Step();
    return *std::move(reply);
  }

  // Asks again while the leader is not ready.
  template <class Reply, class Request>
  Result<Reply> Call(uint16_t type, const Request& request) {
    for (const Time end = now + kPatience; now < end; Step()) {
      const Result<Bytes> reply = CallOnce(type, request);
      if (reply.ok()) return Decode<Reply>(*reply);
      const Code code = reply.status().code();
      // A recovery makes the leader take a new ballot, which leaves the call itself without an outcome.
      const bool was_abandoned = type == kRecover && code == Code::kUnavailable;
      if (code != Code::kNotLeader && !was_abandoned) return reply.status();
    }
    return Status(Code::kNotLeader, "the leader never became ready");
  }

  static BeginDraft Replace(const std::string& key, const std::vector<std::string>& tables = {"a"}) {
    BeginDraft request;
    request.key = key;
    for (const std::string& name : tables) {
      request.tables.push_back(
          {name, ChangeKind::kReplace, TableShape{4, ElementType::kFloat32}, std::nullopt, 0});
    }
    return request;
  }

  static BeginDraft Rollback(const std::string& key, uint64_t to) {
    BeginDraft request;
    request.key = key;
    request.kind = DraftKind::kRollback;
    request.rollback_to = to;
    return request;
  }

  static BeginDraft Rebalance(const std::string& key, uint32_t shards = 0) {
    BeginDraft request;
    request.key = key;
    request.kind = DraftKind::kRebalance;
    request.shards = shards;
    return request;
  }

  // Begins a draft and finishes its parts.
  Result<DraftRef> Write(const BeginDraft& request) {
    const uint16_t type = request.kind == DraftKind::kRebalance ? kBeginRebalance : kBeginDraft;
    SHEAF_ASSIGN(const DraftStatus draft, Call<DraftStatus>(type, request));
    if (draft.phase == DraftPhase::kAborted) return draft.error;
    if (draft.id.empty() && draft.phase == DraftPhase::kWaiting)
      return Status(Code::kUnavailable, draft.detail);
    const DraftRef ref{draft.id, draft.key};
    for (uint32_t part = 0; draft.kind == DraftKind::kPublish && part < draft.part_count; ++part) {
      SHEAF_TRY(Call<DraftStatus>(kFinishPart, FinishPart{ref, part, {Uid::New(random_), 1, 0}}));
    }
    return ref;
  }

  Result<uint64_t> Commit(const DraftRef& ref) {
    for (const Time end = now + kPatience; now < end;) {
      SHEAF_ASSIGN(const DraftStatus status, Call<DraftStatus>(kCommitDraft, CommitDraft{ref, true}));
      if (status.phase == DraftPhase::kAborted) return status.error;
      if (status.phase == DraftPhase::kPublished) return status.number;
    }
    return Status(Code::kUnknownOutcome, "still committing");
  }

  Result<uint64_t> Publish(const BeginDraft& request) {
    SHEAF_ASSIGN(const DraftRef ref, Write(request));
    return Commit(ref);
  }

  // Commits the draft, and stops just as its number is saved in etcd.
  void RunUntilProposed(const DraftRef& ref) {
    Send(kCommitDraft, CommitDraft{ref, true});
    RunUntil([&] { return Saved().FindDraft(ref.id)->proposed_in != 0; });
  }

  Leader& leader() { return *leader_; }
  Catalog Saved() { return **CatalogStore::Peek(etcd); }
  ClusterStatus GetStatus() { return *Call<ClusterStatus>(kGetStatus, Empty()); }

  std::vector<uint64_t> Retained() {
    std::vector<uint64_t> numbers;
    for (const VersionRecord& version : Saved().versions) numbers.push_back(version.manifest.number);
    return numbers;
  }

  bool Holds(const std::string& name, uint64_t number, uint32_t shard) {
    return nodes.at(name).copies.contains({Saved().FindVersion(number)->manifest.identity, shard});
  }

  ControlOptions options;
  FakeKvStore etcd;
  std::map<std::string, FakeNode> nodes;
  std::optional<uint64_t> router_version;
  uint64_t router_filled = 0;
  Revision router_revision;
  Vitals router_vitals;
  Traffic router_traffic;
  uint64_t rows_in_next_table = 100;
  std::optional<uint64_t> rows_in_next_patch;      // on each shard
  std::optional<uint64_t> checksum_of_next_table;  // by default, each draft has other rows
  Time now = Time() + 1h;
  int64_t unix_s = 0;
  bool checks_addresses = false;
  bool needs_init = true;  // until the cluster has been founded once
  int writes = 0;

 private:
  static constexpr Duration kPatience = 90s;

  // As late as can be, so that a test can first choose its nodes.
  void InitBefore(uint16_t type) {
    if (!needs_init || type == kInit || type == kGetStatus || type == kCheckStop) return;
    needs_init = CallOnce(kInit, Init{.from_one = true}).status().code() == Code::kNotLeader;
  }

  void CheckAddresses() {
    for (const AddressCheck& check : leader_->TakeAddressChecks()) {
      const FakeNode& node = nodes.at(check.node.name);
      Result<ProcessToken> answer = Status(Code::kUnavailable, "refused");
      if (node.running && node.takes_calls) answer = ProcessToken{check.node.name, node.incarnation.high};
      leader_->OnAddressChecked(check, answer);
    }
  }

  // Each copy of a table has all its rows on its first shard.
  std::vector<Digest> Digests(const DraftRecord& draft, uint32_t shard, uint64_t error) const {
    const VersionRecord& candidate = *draft.candidate;
    std::vector<Digest> digests(candidate.tables.size());
    for (size_t i = 0; i < digests.size(); ++i) {
      const Placement placement(candidate.manifest.plan, candidate.manifest.tables[i]);
      if (shard != placement.FirstShard(placement.CopyOn(shard).value_or(0))) continue;
      const bool written =
          draft.kind == DraftKind::kPublish && draft.FindTable(candidate.manifest.tables[i].name);
      digests[i] = written ? Digest{rows_in_next_table, checksum_of_next_table.value_or(draft.id.high)}
                           : candidate.tables[i].digest;
      digests[i].checksum += error;
    }
    return digests;
  }

  static void ReportCopy(FakeNode& node, const Uid& identity, uint32_t shard, const Status& refusal,
                         Heartbeat& report) {
    const Status delay = node.repairing ? Status(Code::kUnavailable, "still fetching") : Status();
    if (node.lost.contains(identity))
      return report.copies.push_back({identity, shard, CopyState::kLacking, delay});
    if (const auto found = node.short_of_memory_for.find(identity); found != node.short_of_memory_for.end()) {
      return report.copies.push_back({.identity = identity,
                                      .shard = shard,
                                      .state = CopyState::kFailed,
                                      .error = {Code::kNoSpace, "short of memory"},
                                      .short_of_space_for = found->second});
    }
    if (!node.stalled && refusal.ok()) node.copies.emplace(identity, shard);
    const CopyState unheld = refusal.ok() ? CopyState::kWorking : CopyState::kFailed;
    report.copies.push_back({identity,
                             shard,
                             node.copies.contains({identity, shard}) ? CopyState::kHeld : unheld,
                             refusal,
                             {},
                             {},
                             {},
                             IsDiskFailure(refusal)});
    if (report.copies.back().state == CopyState::kWorking) report.copies.back().error = delay;
  }

  void WorkOnDraft(FakeNode& node, const DraftRecord& draft, Heartbeat& report) {
    const std::string& name = node.description.info.name;
    for (uint32_t shard = 0; shard < draft.plan.shards; ++shard) {
      if (!draft.candidate && Lists(draft.holders[shard], name)) {
        report.drafts.push_back({draft.id, shard, node.refusal, 0, IsDiskFailure(node.refusal)});
      } else if (draft.candidate && Lists(draft.candidate->holders[shard], name)) {
        ReportCopy(node, draft.candidate->manifest.identity, shard, node.refusal, report);
        report.copies.back().tables = Digests(draft, shard, node.checksum_error);
        if (rows_in_next_patch)
          report.copies.back().written.assign(draft.candidate->tables.size(), *rows_in_next_patch);
      }
    }
    for (uint32_t part = 0; part < draft.senders.size(); ++part) {
      if (!node.send_failure.ok()) {
        report.failed_sends.push_back({draft.id, part, node.send_failure});
      } else if (draft.senders[part] == name && !draft.parts.contains(part) && !node.stalled) {
        Send(kFinishPart, FinishPart{{draft.id, ""}, part, {node.incarnation, 1, 0}});
      }
    }
  }

  void StepNode(FakeNode& node) {
    const std::string& name = node.description.info.name;
    if (node.stores_catalog && node.stored.stamp != node.known.stamp) node.stored = node.known;
    std::erase_if(node.copies, [&](const auto& copy) {
      return node.deletes && MayDropCopy(node.stored, name, copy.first, copy.second);
    });
    Heartbeat report;
    report.known = node.known.stamp;
    report.stored = node.stored.stamp;
    report.storing_seat = HasUnstoredSeat(node.known, node.stored, name);
    report.ruled_out = node.ruled_out;
    const uint64_t required = node.is_in_grace ? 0 : node.stored.stamp.published;
    report.required = std::max(required, node.last_reply.overdue);
    report.leased = node.leased;
    report.usage.has_clients = node.has_clients;
    report.usage.memory_bytes = node.memory_bytes;
    report.usage.memory_limit_bytes = node.memory_limit_bytes;
    report.vitals = node.vitals;
    report.level = node.level;
    report.misses_are_faults = node.misses_are_faults;
    if (IsDiskFailure(node.refusal)) report.disk_failure = node.refusal;
    report.disk_failing_for = node.disk_failing_for;
    report.hold_after = node.last_reply.hold_after.value_or(0);
    report.cluster_name = node.known.cluster_name;
    report.witness = {node.witness, node.witness};
    for (const VersionRecord& version : node.known.versions) {
      for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
        if (Lists(version.holders[shard], name))
          ReportCopy(node, version.manifest.identity, shard, {}, report);
        if (!node.deletes && Lists(version.released[shard], name))
          report.copies.push_back({version.manifest.identity, shard, CopyState::kWorking});
      }
    }
    for (const DraftRecord& draft : node.known.drafts) WorkOnDraft(node, draft, report);
    const Bytes previous = std::exchange(node.last_report, Encode(report));
    if (!node.waiting || AsText(previous) != AsText(node.last_report)) SendHeartbeat(node, std::move(report));
  }

  static void Obey(FakeNode& node, const HeartbeatReply& reply) {
    const std::string& name = node.description.info.name;
    node.last_reply = reply;
    node.session = reply.session;
    if (const Result<Catalog> offered = ReadCatalog(reply.catalog.span());
        offered.ok() && MayReplace(*offered, node.known.stamp, name)) {
      if (node.is_misfit) {
        node.ruled_out = offered->stamp;
      } else {
        node.known = *offered;
      }
    }
    if (reply.vouches && !node.known.stamp.cluster.empty()) node.catching_up = false;
    if (!node.syncs_witness) return;
    if (reply.promise) node.witness.Promise(*reply.promise);
    if (const Result<Catalog> offered = ReadCatalog(reply.to_witness.span());
        offered.ok() && node.witness.Store(*offered, name, node.known.stamp)) {
      node.witnessed = *offered;
    }
  }

  void SendHeartbeat(FakeNode& node, Heartbeat report) {
    report.node = node.description;
    report.incarnation = node.incarnation;
    if (checks_addresses) report.process = node.incarnation.high;
    report.sequence = ++node.sequence;
    report.session = node.session;
    report.catching_up = node.catching_up && node.level > kLowestServerLevel;
    if (node.last_reply.send_catalog && node.sends_catalogs) report.catalog = node.known;
    if (node.last_reply.send_witnessed && node.sends_catalogs) report.witnessed = node.witnessed;
    node.waiting = true;
    leader_->Handle(kHeartbeat, Encode(report), now,
                    [&node, sequence = node.sequence](const Result<Bytes>& bytes) {
                      if (sequence != node.sequence || !node.running) return;
                      node.waiting = false;
                      if (!bytes.ok()) return;
                      Obey(node, *Decode<HeartbeatReply>(*bytes));
                    });
  }

  Random random_{1};
  std::optional<CatalogStore> store_;
  std::unique_ptr<Leader> leader_;
};

MATCHER_P(IsVersion, number, "") {
  *result_listener << (arg.ok() ? Cat("version ", *arg) : arg.status().ToString());
  return arg.ok() && *arg == static_cast<uint64_t>(number);
}

MATCHER_P2(FailsWith, code, text, "") {
  *result_listener << arg.status().ToString();
  return arg.status().code() == code && arg.status().message().find(text) != std::string::npos;
}

}  // namespace sheaf
