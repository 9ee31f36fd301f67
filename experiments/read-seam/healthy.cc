// Healthy lookups through BatchRunner, against servers that answer at once. See count.sh.
//
//   healthy direct|routers|cached IDS
#include <valgrind/callgrind.h>

#include <numeric>

#include "cache/hot_cache.h"
#include "engine/batch_runner.h"
#include "engine/route_maker.h"

using namespace sheaf;

constexpr uint32_t kShards = 10;
constexpr uint32_t kRowBytes = 64;
constexpr int kCounted = 1000;

struct Shell final : HedgedCaller::Transport,
#if __has_include("engine/view_source.h")
                     ViewSource,
#endif
                     BatchRunner::Host {
  struct Sent {
    PeerId peer;
    uint64_t attempt;
    Bytes call;
  };

  void Send(PeerId peer, uint64_t attempt, const Payload& payload) {
    sent.push_back({peer, attempt, payload.bytes});
  }
  void Reconnect(PeerId) {}
  void OnNewer(const std::string&, bool) {}
  void Sample(const PendingLookup&, const VersionRoutes&, Time) {}
#if __has_include("engine/view_source.h")
  void Seek() {}
  void Refresh() {}
  void FindNodes() {}
  const Currency& currency() const { return word; }
  void Release(size_t, size_t, size_t) {}
  void Enqueue(PendingLookup) {}
  BatchRunner MakeRunner(HedgedCaller& caller, PathChooser& paths) { return {*this, *this, caller, paths}; }
  Currency word{false};
#else
  void SeekVersion() {}
  void OnSlowCalls() {}
  void Release(size_t, size_t) {}
  void Readmit(PendingLookup) {}
  BatchRunner MakeRunner(HedgedCaller& caller, PathChooser& paths) { return {*this, caller, paths}; }
#endif

  std::vector<Sent> sent;
};

std::shared_ptr<const Routes> MakeRoutes(std::span<const uint64_t> cached) {
  View view{.routers = {{"router", "router"}}};
  VersionView& version = view.versions.emplace_back();
  version.manifest = {.number = 1,
                      .identity = {1, 1},
                      .plan = {kShards},
                      .tables = {{"table", {kRowBytes, ElementType::kUint8}}}};
  for (uint32_t node = 0; node < 3 * kShards; ++node) view.nodes.push_back({Cat("node-", node), "node"});
  for (uint32_t node = 0; node < 3 * kShards; node += 3)
    version.holders.push_back({node, node + 1, node + 2});
  Routes routes;
  RouteMaker("", {}, 1).Update(view, routes);
  if (!cached.empty()) {
    const auto rows = *CachedRows::Reserve(version.manifest.tables[0], cached);
    for (const uint64_t id : cached) rows->Put(id, {RowStatus::kFound, AsBytes(std::string(kRowBytes, 'x'))});
    routes.caches = {std::make_shared<HotCache>(version.manifest.identity,
                                                std::vector<HotCache::Parts>{{.large = rows}}, 1)};
  }
  return std::make_shared<const Routes>(routes);
}

Frame ReplyTo(const Shell::Sent& sent) {
  const ShardCallHeader call = ShardCall::Parse(sent.call)->header;
  Buffer reply(ShardReplyBytes(size_t{call.id_count} * kRowBytes, call.id_count));
  std::ranges::fill(reply.span(), static_cast<std::byte>(RowStatus::kFound));
  *reply.as<ShardReplyHeader>() = ShardReplyHeader::For(call, 1);
  return {.header = {.call = sent.attempt}, .payload = std::move(reply).Freeze()};
}

int main(int, char** argv) {
  const std::string kind = argv[1];
  std::vector<uint64_t> ids(std::stoul(argv[2]));
  std::iota(ids.begin(), ids.end(), 0);
  const std::vector<std::string> tables = {"table"};
  const std::vector<uint32_t> lengths = {static_cast<uint32_t>(ids.size())};
  std::vector<std::byte> rows(ids.size() * kRowBytes);
  std::vector<RowStatus> statuses(ids.size());

  RowFinder::OfThisThread().Reseed(1);
  Time now = Time() + 1h;
  Shell shell;
  HedgedCaller::Counters counters;
  HedgedCaller caller(shell, true, counters);
  PathChooser paths(caller, {.path = kind == "routers" ? LookupPath::kRouters : LookupPath::kDirect});
  BatchRunner runner = shell.MakeRunner(caller, paths);
  runner.SetRoutes(MakeRoutes(kind == "cached" ? ids : std::vector<uint64_t>()), now);
  for (PeerId peer = 0; peer <= 3 * kShards; ++peer)
    caller.OnConnected(peer, peer < 3 * kShards ? PeerKind::kNode : PeerKind::kRouter, now);
  const auto advance = [&] {  // as Worker does
    runner.Advance(now);
    (void)paths.TakeWanted(), (void)runner.LastAwaited(), (void)runner.next_tick();
  };

  int answered = 0;
  std::vector<std::pair<PeerId, Frame>> replies;
  for (int round = 0; round < 2 * kCounted; ++round, now += 10ms) {
    if (round == kCounted) CALLGRIND_ZERO_STATS;
    std::vector<PendingLookup> lookups;
    lookups.emplace_back(Request{.tables = tables, .lengths = lengths, .ids = ids, .deadline = 12ms}, now,
                         [&](const AnswerPtr& answer) { answered += answer->CopyTo(rows, statuses).ok(); });
    lookups.back().if_current = true;
    CALLGRIND_TOGGLE_COLLECT;
    runner.Start(std::move(lookups), now);
    advance();
    CALLGRIND_TOGGLE_COLLECT;
    replies.clear();
    for (const Shell::Sent& sent : shell.sent) replies.emplace_back(sent.peer, ReplyTo(sent));
    shell.sent.clear();
    now += 500us;
    CALLGRIND_TOGGLE_COLLECT;
    for (auto& [peer, frame] : replies) {
      caller.OnReply(peer, std::move(frame), now);
      advance();
    }
    CALLGRIND_TOGGLE_COLLECT;
  }
  return answered == 2 * kCounted ? 0 : 1;
}
