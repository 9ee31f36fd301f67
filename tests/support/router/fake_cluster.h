// For tests of the read path: real routers and clients, over fake shard nodes that do as they are told.
#pragma once

#include <array>
#include <atomic>

#include "base/file.h"
#include "model/shard_call.h"
#include "router/router.h"

namespace sheaf {

// Every version has the tables "a" (8-byte rows) and "b" (64-byte rows). Which IDs have a row, and every
// row's bytes, differ from version to version. A few rows are all zeros, like those of missing IDs.
inline size_t FakeRowBytes(std::string_view table) { return table == "a" ? 8 : 64; }
inline bool FakeHasRow(uint64_t version, uint64_t id) { return id % 10 != version % 10; }
inline std::string FakeRow(uint64_t version, std::string_view table, uint64_t id) {
  std::string row(FakeRowBytes(table), '\0');
  Random random(Mix(version) + id + row.size());
  for (char& byte : row)
    byte = FakeHasRow(version, id) && id % 97 != 96 ? static_cast<char>(random.Next()) : '\0';
  return row;
}

class FakeNode {
 public:
  explicit FakeNode(std::string name = {}, Role role = Role::kShard)
      : security_(Security::Insecure({.role = role, .name = std::move(name)})) {
    server_.Handle(kShardCall, kReadRight,
                   [this](const Bytes& call, const Responder& responder) { OnCall(call, responder); });
    server_.Handle(kGetView, kReadRight, [this](const Bytes& request, const Responder& responder) {
      ++views_asked;
      if (refuses_views) return responder.Fail({Code::kUnavailable, "told to refuse"});
      if (named_ && Decode<GetViewRequest>(request)->model == named_->model)
        return responder.Reply(GetViewReply{.view = named_});
      responder.Reply(GetViewReply{.view = shown_, .cut_overs = cut_overs_});
    });
    server_.AllowUnfounded({kGetView});
    SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok());
  }

  const std::string& address() const { return server_.address(); }
  void SetView(const View& view) {
    loop_.Call([&] {
      view_ = view;
      if (hears_news) shown_ = view;
    });
  }
  // Only for readers of that model.
  void SetNamedView(const View& view) {
    loop_.Call([&] { named_ = view; });
  }
  // It requires none of these versions.
  void SetCutOvers(const CutOverTimes& times) {
    loop_.Call([&] { cut_overs_ = times; });
  }
  void SetFounding(Uid founding, std::vector<Uid> ancestors = {}) {
    security_.identity().SetFounding(founding, std::move(ancestors));
  }
  void SetHealth(Health health) { security_.identity().SetHealth(health); }
  // Keeps the replies to calls of this version, until Release().
  void Hold(uint64_t version) {
    loop_.Call([&] { held_version_ = version; });
  }
  void Release() {
    loop_.Call([&] {
      held_version_ = 0;
      for (const auto& [responder, reply] : std::exchange(held_, {})) responder.Send(reply);
      held_count = 0;
    });
  }

  std::atomic<bool> hears_news = true;  // if not, it serves new versions without telling of them
  std::atomic<bool> refuses = false;
  std::atomic<bool> refuses_views = false;
  std::atomic<bool> answers_for_another_version = false;
  std::atomic<size_t> ids_asked = 0;
  std::atomic<size_t> views_asked = 0;
  std::atomic<size_t> held_count = 0;

 private:
  void OnCall(const Bytes& payload, const Responder& responder) {
    if (payload.empty()) return responder.Send({});
    const Result<ShardCall> call = ShardCall::Parse(payload);
    if (!call.ok()) return responder.Fail(call.status());
    ids_asked += call->ids.size();
    const uint64_t newest = shown_.newest_number();
    if (call->IsSuperseded(newest) && !cut_overs_.contains(newest))
      return responder.Send(call->SupersededReply(newest));
    const VersionView* version = view_.Find(call->header.number);
    if (refuses || version == nullptr || version->manifest.identity != call->header.version)
      return responder.Fail({Code::kVersionUnavailable, "not held"});
    const Manifest& manifest = version->manifest;
    const uint64_t number = manifest.number + (answers_for_another_version ? 1 : 0);

    ShardReplyHeader header = ShardReplyHeader::For(call->header, newest);
    header.version.low = number;
    std::string rows(AsText(std::as_bytes(std::span(&header, 1))));
    std::string statuses;
    std::span<const uint64_t> ids = call->ids;
    for (const CallSection& section : call->sections) {
      const TableEntry& table = manifest.tables[section.table];
      const Placement placement(manifest.plan, table);
      for (const uint64_t id : std::exchange(ids, ids.subspan(section.count)).first(section.count)) {
        const bool own = placement.ShardOf(id, placement.CopyOn(header.shard).value_or(0)) == header.shard;
        rows += own ? FakeRow(number, table.name, id) : std::string(FakeRowBytes(table.name), 0);
        statuses +=
            static_cast<char>(own && FakeHasRow(number, id) ? RowStatus::kFound : RowStatus::kMissing);
      }
    }
    const Bytes reply = Bytes::Copy(AsBytes(rows + statuses));
    if (manifest.number != held_version_) return responder.Send(reply);
    held_.emplace_back(responder, reply);
    ++held_count;
  }

  View view_;
  View shown_;
  std::optional<View> named_;
  CutOverTimes cut_overs_;
  uint64_t held_version_ = 0;
  EventLoop loop_{"fake-node"};
  std::vector<std::pair<Responder, Bytes>> held_;
  const Security security_;
  Server server_{loop_, security_};
};

class FakeCluster {
 public:
  static constexpr uint32_t kShards = 10;  // enough for threads to share the calls
  static constexpr uint32_t kReplicas = 3;

  // Version 1 is published.
  FakeCluster() {
    view_.cluster = Uid::New();
    for (size_t i = 0; i < nodes.size(); ++i) {
      nodes[i] = std::make_unique<FakeNode>();
      view_.nodes.push_back({.name = Cat("node-", i), .address = nodes[i]->address()});
      config_.seeds.push_back(nodes[i]->address());
    }
    Publish();
  }

  // Even versions put table "b" in two lanes, and every fourth has a split plan.
  void Publish() {
    const uint64_t number = view_.versions.empty() ? 1 : view_.Newest()->manifest.number + 1;
    const auto table = [&](const char* name, bool laned) {
      return TableEntry{
          name, {static_cast<uint32_t>(FakeRowBytes(name)), ElementType::kUint8}, 100'000, laned};
    };
    VersionView& version = view_.versions.emplace_back();
    version.manifest = {.number = number,
                        .identity = {history_, number},
                        .plan = {.shards = kShards, .lanes = 2, .wide_shards = number % 4 == 0 ? 4U : 0U},
                        .tables = {table("a", false), table("b", number % 2 == 0)}};
    for (uint32_t first = 0; first < nodes.size(); first += kReplicas)
      version.holders.push_back({first, first + 1, first + 2});
    Announce();
  }

  // As after a restore: the newest number is given to another version.
  void PublishAgainUnderTheSameNumber() {
    view_.versions.back().manifest.identity.high = ++history_;
    Announce();
  }

  // As if it were dropped, and another of its name published.
  void MakeTheModelAnew(uint32_t serial) {
    view_.model_serial = serial;
    Publish();
  }

  void HoldTheOnlyVersion() {
    view_.held = std::exchange(view_.versions, {});
    view_.held.front().manifest.held = true;
    view_.published = view_.released = 1;
    Announce();
  }

  // Nodes only list it, and have no view of it.
  void ListModel(const std::string& name, std::optional<uint32_t> serial) {
    if (const auto old = view_.models.extract(name)) std::erase(view_.serials_by_age, old.mapped());
    if (serial) view_.serials_by_age.push_back(view_.models[name] = *serial);
    Announce();
  }

  void RetireOldest() {
    view_.versions.erase(view_.versions.begin());
    Announce();
  }

  // Adds routers that the view lists, as it does once they have announced themselves.
  void AddListedRouters(int count) {
    for (int i = 0; i < count; ++i)
      view_.routers.push_back({.name = Cat("router-", i), .address = "127.0.0.1:0"});
    Announce();
    for (const NodeInfo& listed : view_.routers) AddRouter(listed.name, /*cache=*/false);
  }

  void List(const NodeInfo& router) {
    view_.routers.push_back(router);
    Announce();
  }

  // Of later routers.
  void SetCacheBytes(uint64_t bytes) { config_.cache_bytes = bytes; }

  Router& AddRouter(const std::string& name = "unlisted", bool cache = true) {
    EngineOptions options{.cluster = config_, .router_name = name, .threads = 2};
    if (!cache) options.cluster.cache_bytes = 0;
    Router& router =
        *routers.emplace_back(*Router::Start(options, Security::Insecure({.role = Role::kRouter})));
    SHEAF_CHECK(router.WaitUntilConnected(60s).ok());
    SHEAF_CHECK(router.Listen("127.0.0.1:0").ok());
    return router;
  }

  std::unique_ptr<Client> Connect(ClientOptions options) {
    while (!options.direct && options.path != LookupPath::kDirect && routers.size() < 2) AddRouter();
    std::string text = "insecure = true\ncluster = 'fake'\nseeds = [";
    for (const std::string& seed : config_.seeds) text += Cat("'", seed, "',");
    text += "]\nrouters = [";
    for (const auto& router : routers) text += router ? Cat("'", router->address(), "',") : "";
    options.cluster = folder_.path();
    options.connect_timeout = 60s;
    SHEAF_CHECK(WriteFile(folder_.path() + "/client.toml", text + "]\n").ok());
    return *Client::Connect(options);
  }

  static uint32_t ShardOf(uint64_t id_in_table_a) {
    return Placement({.shards = kShards}, {.name = "a"}).ShardOf(id_in_table_a, 0);
  }
  std::span<std::unique_ptr<FakeNode>> ReplicasOf(uint32_t shard) {
    return std::span(nodes).subspan(size_t{shard} * kReplicas, kReplicas);
  }
  size_t Total(std::atomic<size_t> FakeNode::* counter) const {
    size_t total = 0;
    for (const auto& node : nodes) total += node ? ((*node).*counter).load() : 0;
    return total;
  }

  std::array<std::unique_ptr<FakeNode>, size_t{kShards} * kReplicas> nodes;  // reset one to kill it
  std::vector<std::unique_ptr<Router>> routers;

 private:
  void Announce() {
    ++view_.revision.sequence;
    for (const auto& node : nodes) {
      if (node) node->SetView(view_);
    }
  }

  TempDir folder_;
  ClusterConfig config_;
  View view_;
  uint64_t history_ = 1;
};

}  // namespace sheaf
