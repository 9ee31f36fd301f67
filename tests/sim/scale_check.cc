// What publishes cost at large sizes. The Leader, the CatalogStore and the patches are real. The nodes hold
// no rows, and share the catalogs that they decode, so that thousands fit in one process.
#include <iostream>

#include "control/test_cluster.h"

namespace sheaf {
namespace {

constexpr uint32_t kReplicas = 3;

// One catalog's common part, and each node's report on it.
struct Known {
  struct Duties {
    std::vector<CopyReport> copies;
    std::vector<DraftReport> drafts;
  };

  explicit Known(const Catalog& catalog)
      : common(Encode(CommonPart(catalog))), checksum(Checksum(common.span())), stamp(catalog.stamp) {
    for (const VersionRecord& version : catalog.versions) AddCopies(version, nullptr);
    for (const DraftRecord& draft : catalog.drafts) {
      if (draft.candidate) AddCopies(*draft.candidate, &draft);
      for (uint32_t shard = 0; !draft.candidate && shard < draft.holders.size(); ++shard) {
        for (const std::string& name : draft.holders[shard]) duties[name].drafts.push_back({draft.id, shard});
      }
    }
  }

  // Each copy of a table has all its rows on its first shard.
  void AddCopies(const VersionRecord& version, const DraftRecord* draft) {
    const Manifest& manifest = version.manifest;
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      CopyReport copy{manifest.identity, shard, CopyState::kHeld};
      for (size_t i = 0; draft != nullptr && i < manifest.tables.size(); ++i) {
        const Placement placement(manifest.plan, manifest.tables[i]);
        const Digest rows =
            draft->FindTable(manifest.tables[i].name) ? Digest{9, draft->id.high} : version.tables[i].digest;
        copy.tables.push_back(shard == placement.FirstShard(placement.CopyOn(shard).value_or(0)) ? rows
                                                                                                 : Digest());
      }
      for (const std::string& name : version.holders[shard]) duties[name].copies.push_back(copy);
    }
  }

  Bytes common;
  uint64_t checksum;
  CatalogStamp stamp;
  std::map<std::string, Duties> duties;
};

class LargeCluster {
 public:
  explicit LargeCluster(uint32_t shards) : nodes_(size_t{shards} * kReplicas) {
    for (uint32_t i = 0; i < nodes_.size(); ++i) {
      const std::string name =
          Cat("sheaf-shard-", i, ".embedding-serving.ads-ranking-production.svc.cluster.local");
      nodes_[i].last = {.node = {{name, name + ":7100", Cat("zone-", i % kReplicas)},
                                 name,
                                 Seat{i / kReplicas, i % kReplicas}},
                        .incarnation = Uid::New(random_)};
      nodes_[i].witness.disk = Uid::New(random_);
    }
    options_.shards = shards;
    options_.retire_after = 1s;
    Elect();
    Run(4s);
    leader_->Handle(kInit, Encode(Init{.from_one = true}), now_,
                    [](const Result<Bytes>& reply) { EXPECT_TRUE(reply.ok()); });
    Run(1s);
  }

  void Elect() {
    leader_.reset();
    if (store_) store_->Resign();
    store_ = *CatalogStore::Campaign(etcd, "controller");
    leader_ = std::make_unique<Leader>(options_, store_->found(), random_.Next(), now_);
  }

  void Run(Duration duration) {
    for (const Time end = now_ + duration; now_ < end;) Step();
  }

  DraftRef Write(const BeginDraft& request) {
    const DraftRef ref{Call(kBeginDraft, request).id, request.key};
    for (uint32_t part = 0; part < request.parts; ++part)
      Call(kFinishPart, FinishPart{ref, part, {Uid::New(random_), 1, 0}});
    return ref;
  }

  uint64_t Commit(const DraftRef& ref) {
    DraftStatus status;
    for (int i = 0; i < 10 && status.phase < DraftPhase::kPublished; ++i)
      status = Call(kCommitDraft, CommitDraft{ref, true});
    return status.number;
  }

  // Whether each node has been told the checksum of its copy of the newest version, and none of other shards.
  bool NodesKnowTheirChecksums() {
    const std::shared_ptr<const Catalog> saved = *CatalogStore::Peek(etcd);
    return std::ranges::all_of(nodes_, [&](const Node& node) {
      const uint32_t shard = node.last.node.wish->shard;
      return std::ranges::count(node.checksums, shard, &CopyChecksum::shard) == std::ssize(node.checksums) &&
             node.checksums.back().checksum == saved->Current()->shard_checksums[shard];
    });
  }

  FakeKvStore etcd;
  size_t bytes_to_nodes = 0;
  size_t bytes_from_nodes = 0;
  size_t whole_catalogs = 0;

 private:
  struct Node {
    Heartbeat last;
    WitnessState witness;
    std::shared_ptr<Known> known;
    std::vector<CopyChecksum> checksums;
    bool waiting = false;
  };

  template <class Request>
  DraftStatus Call(uint16_t type, const Request& request) {
    std::optional<Result<Bytes>> reply;
    leader_->Handle(type, Encode(request), now_, [&](Result<Bytes> answer) { reply = std::move(answer); });
    while (!reply) Step();
    EXPECT_TRUE(reply->ok()) << reply->status().ToString();
    return reply->ok() ? *Decode<DraftStatus>(**reply) : DraftStatus();
  }

  void Step() {
    now_ += Leader::kTickInterval;
    for (Node& node : nodes_) {
      if (!node.waiting) Beat(node);
    }
    leader_->Tick(now_);
    if (const auto write = leader_->TakeWrite()) {
      ASSERT_TRUE(store_->Save(*write).ok());
      leader_->OnSaved(now_);
    }
  }

  void Beat(Node& node) {
    Heartbeat& report = node.last;
    ++report.sequence;
    report.witness = {node.witness, node.witness};
    report.checksums = node.checksums;
    if (node.known) {
      report.known = report.stored = node.known->stamp;
      report.required = report.known.published;
      report.patch_base = node.known->checksum;
      report.copies = node.known->duties[report.node.info.name].copies;
      report.drafts = node.known->duties[report.node.info.name].drafts;
    }
    const Bytes request = Encode(report);
    bytes_from_nodes += request.size();
    node.waiting = true;
    leader_->Handle(kHeartbeat, request, now_, [this, &node](const Result<Bytes>& reply) {
      node.waiting = false;
      if (!reply.ok()) return;
      bytes_to_nodes += reply->size();
      Obey(node, *Decode<HeartbeatReply>(*reply));
    });
  }

  void Obey(Node& node, const HeartbeatReply& reply) {
    const auto read = [&](const Bytes& whole, const std::optional<BytePatch>& patch) {
      return *ReadCatalog(patch ? *ApplyPatch(node.known->common, *patch) : whole);
    };
    node.last.session = reply.session;
    if (!reply.checksums.empty()) node.checksums = reply.checksums;
    if (reply.promise) node.witness.Promise(*reply.promise);
    if (!reply.to_witness.empty() || reply.to_witness_patch)
      node.witness.Store(read(reply.to_witness, reply.to_witness_patch), node.last.node.info.name,
                         node.last.known);
    if (reply.catalog.empty() && !reply.catalog_patch) return;
    whole_catalogs += reply.catalog.empty() ? 0 : 1;
    std::weak_ptr<Known>& shared =
        decoded_[reply.catalog_patch ? reply.catalog_patch->result : Checksum(reply.catalog.span())];
    shared = node.known =
        shared.expired() ? std::make_shared<Known>(read(reply.catalog, reply.catalog_patch)) : shared.lock();
  }

  ControlOptions options_;
  Random random_{1};
  Time now_ = Time() + 1h;
  std::vector<Node> nodes_;
  std::map<uint64_t, std::weak_ptr<Known>> decoded_;
  std::optional<CatalogStore> store_;
  std::unique_ptr<Leader> leader_;
};

std::string TableName(uint32_t table) { return Cat("model.sparse_arch.embedding_bags.feature_", table); }

void PublishAllTables(LargeCluster& cluster) {
  std::vector<std::string> names;
  while (names.size() < 200) names.push_back(TableName(names.size()));
  ASSERT_EQ(cluster.Commit(cluster.Write(TestCluster::Replace("all", names))), 1);
}

BeginDraft Delta(uint32_t table, uint32_t parts = 1) {
  BeginDraft request = TestCluster::Replace(Cat("delta ", table), {TableName(table)});
  request.tables[0].change = ChangeKind::kPatch;
  request.parts = parts;
  return request;
}

struct Cost {
  size_t to_each_node = 0;
  size_t from_each_node = 0;
  size_t to_etcd = 0;
};

// Of a delta to one of 200 tables, and the retirement that follows.
Cost CostOfADelta(uint32_t shards, uint32_t parts = 1) {
  LargeCluster cluster(shards);
  PublishAllTables(cluster);
  Cost cost;
  for (uint32_t table = 0; table < 2; ++table) {
    cluster.bytes_to_nodes = cluster.bytes_from_nodes = 0;
    const size_t written = cluster.etcd.written_bytes();
    EXPECT_EQ(cluster.Commit(cluster.Write(Delta(table, parts))), table + 2);
    cluster.Run(2500ms);
    cost = {cluster.bytes_to_nodes / shards / kReplicas, cluster.bytes_from_nodes / shards / kReplicas,
            cluster.etcd.written_bytes() - written};
  }
  EXPECT_TRUE(cluster.NodesKnowTheirChecksums());
  std::cout << shards << " x 3, " << parts << " parts: " << cost.to_each_node << " B to each node, "
            << cost.from_each_node << " B from each, " << cost.to_etcd << " B to etcd\n";
  return cost;
}

TEST(Scale, ANodesShareOfAPublishDoesNotGrowWithTheCluster) {
  const Cost small = CostOfADelta(180);
  const Cost large = CostOfADelta(720);
  EXPECT_LT(large.to_each_node, small.to_each_node * 11 / 10);
  EXPECT_LT(large.from_each_node, small.from_each_node * 11 / 10);
  EXPECT_LT(large.to_each_node, 30'000);
  EXPECT_LT(large.to_etcd, 60'000);
}

TEST(Scale, AFinishedPartCostsEtcdAFewKilobytes) { EXPECT_LT(CostOfADelta(20, 256).to_etcd, 256 * 5000); }

TEST(Scale, EightDraftsOn2160NodesOutliveTheirLeaderAndNoNodeNeedsAWholeCatalog) {
  LargeCluster cluster(720);
  PublishAllTables(cluster);
  cluster.whole_catalogs = 0;
  std::vector<DraftRef> drafts;
  while (drafts.size() < 8) drafts.push_back(cluster.Write(Delta(drafts.size())));
  cluster.Elect();
  cluster.Run(1s);
  for (size_t i = 0; i < drafts.size(); ++i) EXPECT_EQ(cluster.Commit(drafts[i]), i + 2);
  EXPECT_TRUE(cluster.NodesKnowTheirChecksums());
  EXPECT_EQ(cluster.whole_catalogs, 0);
}

}  // namespace
}  // namespace sheaf
