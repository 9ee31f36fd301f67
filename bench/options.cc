#include "bench/options.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"
#include "bench/schedule.h"
#include "model/manifest.h"

namespace sheaf::bench {
namespace {

constexpr size_t kFewestCoresToSplit = 8;
constexpr uint32_t kDefaultShards = 60;
constexpr uint32_t kDefaultReplicas = 3;
constexpr uint32_t kCoresPerRouter = 7;
constexpr uint32_t kFewestRouters = 2;  // One can be paused.
constexpr uint32_t kMostThreads = 1024;
constexpr double kLongestDelayMs = 1000;
// The delay line outranks every process and spends some 30 us on a packet, so it would crowd a pinned server
// off its core.
constexpr double kDelayLineShare = 0.2;
constexpr uint32_t kLongestBatchUs = 1'000'000;
constexpr double kLargeCacheShare = 0.001;
constexpr double kQuietCacheShare = 0.00005;

// The fastest settings that journal/peer-clients.md and journal/a-fair-benchmark.md found.
struct PeerTuning {
  uint32_t batch_us;
  uint32_t keys_per_command;
};
constexpr PeerTuning kBusyValkey{700, 64}, kBusyMemcached{1500, 128}, kQuietPeer{0, 128};

struct CoreShares {
  double clients = 0;
  double routers = 0;
};

// In proportion to the CPU that each side spends on a request.
CoreShares DefaultShares(const SystemOptions& options, RouterWork router_work) {
  const bool quiet = options.rankers.has_value();
  if (options.backend == "valkey") return {quiet ? 0.22 : 0.16};
  if (options.backend == "memcached") return {quiet ? 0.16 : 0.125};
  if (options.direct) return {0.52};
  if (options.routed || (quiet && router_work == RouterWork::kEverything)) return {0.25, 0.42};
  if (!quiet) return {0.42, 0.085};
  return router_work == RouterWork::kSmallLookups ? CoreShares{0.33, 0.25} : CoreShares{0.46, 0.085};
}

Status Validate(const SystemOptions& options) {
  const auto bad = [](const auto&... why) { return Error(Code::kInvalidArgument, why...); };
  if (!options.is_sheaf() && options.backend != "valkey" && options.backend != "memcached") {
    return bad("--backend is sheaf, valkey or memcached, not \"", options.backend, '"');
  }
  if (options.shards == 0U || options.shards > kMaxShards) return bad("--shards is from 1 to ", kMaxShards);
  if (options.rankers == 0U || options.rankers > kMaxClients)
    return bad("--rankers is from 1 to ", kMaxClients);
  for (const auto& count :
       {options.replicas, options.routers, options.router_threads, options.node_threads, options.threads}) {
    if (count == 0U || count > kMostThreads)
      return bad("replicas, routers and threads number from 1 to ", kMostThreads);
  }
  if (options.rankers && options.threads) return bad("each of --rankers has one thread; leave out --threads");
  if (options.batch_us && (options.is_sheaf() || options.rankers || options.batch_us > kLongestBatchUs)) {
    return bad("--batch-us is for the busy client of a peer, and at most ", kLongestBatchUs);
  }
  if (options.keys_per_command && (options.is_sheaf() || options.keys_per_command == 0U)) {
    return bad("--keys-per-command is for a peer, and at least 1");
  }
  if (!(options.delay_ms >= 0 && options.delay_ms <= kLongestDelayMs)) {
    return bad("--delay-ms is from 0 to ", kLongestDelayMs);
  }
  if (!(options.loss_percent >= 0 && options.loss_percent < 100))
    return bad("--loss-percent is from 0 to 100");
  if (options.no_offloads && !options.mtu) return bad("--no-offloads needs --mtu");
  if (!(options.cache_factor > 0 && options.cache_factor * kLargeCacheShare <= 1))
    return bad("--cache-factor is above 0 and at most ", 1 / kLargeCacheShare);
  if (options.direct && options.routed) return bad("give --direct or --routed, not both");
  if (options.processes && !options.rankers) return bad("--processes needs --rankers");
  if (options.processes && (options.client_cores || options.router_cores))
    return bad("--processes pins nothing, so leave out --client-cores and --router-cores");
  if (options.follow && !options.loaded) return bad("--follow needs --loaded");
  if (options.writers.has_value() == options.drafts.empty() || (options.writers && options.cluster.empty()))
    return bad("--writers and --drafts need each other, and --cluster");
  if (options.cluster.empty()) return options.loaded ? bad("--loaded needs --cluster") : Status();

  if (!options.is_sheaf()) return bad("--cluster is for Sheaf; the benchmark starts its peers itself");
  if (options.shards || options.replicas || options.routers || options.router_threads ||
      options.node_threads || options.router_cores ||
      (!options.direct && (options.no_cache || options.no_defences))) {
    return bad("--cluster has its own shards, replicas, routers and settings, which no flag here can change");
  }
  return {};
}

}  // namespace

Result<Layout> MakeLayout(const SystemOptions& options, const CoreList& all_cores, RouterWork router_work) {
  SHEAF_TRY(Validate(options));
  const auto size = [](const CoreList& list) { return static_cast<uint32_t>(list.size()); };
  const bool many_cores = options.cluster.empty() && all_cores.size() >= kFewestCoresToSplit;
  const bool split_by_default = many_cores || (options.cluster.empty() && options.client_cores);
  const CoreShares shares = split_by_default ? DefaultShares(options, router_work) : CoreShares();
  CoreList usable = all_cores;
  const auto count = [&](double share) { return static_cast<uint32_t>(std::lround(share * size(usable))); };

  Layout layout;
  if (options.delay_ms > 0 && many_cores && options.client_cores != 0U) {
    layout.network_cores.assign(usable.end() - count(kDelayLineShare), usable.end());
    usable.resize(usable.size() - layout.network_cores.size());
  }
  SHEAF_ASSIGN(layout.cores, CoreSplit::Make(usable, options.client_cores.value_or(count(shares.clients)),
                                             options.router_cores.value_or(count(shares.routers))));
  const uint32_t server_cores = size(layout.cores.servers),
                 router_cores = layout.cores.routers == layout.cores.servers ? 0 : size(layout.cores.routers);
  // With nothing pinned, there are still as many servers and routers as the split has room for.
  if (options.processes) layout.cores = *CoreSplit::Make(usable, 0, 0);
  const CoreSplit& cores = layout.cores;
  layout.pin = cores.is_split && !options.no_pin;
  layout.shards = options.shards.value_or(options.is_sheaf() ? kDefaultShards : server_cores);
  layout.replicas = options.is_sheaf() ? options.replicas.value_or(kDefaultReplicas) : 1;
  layout.clients = options.rankers.value_or(1);
  const uint32_t shared_threads = std::max(size(usable) / (options.cluster.empty() ? 4 : 2), 1U);
  layout.threads_per_client =
      options.rankers ? 1 : options.threads.value_or(cores.is_split ? size(cores.clients) : shared_threads);
  if (!options.is_sheaf()) {
    const PeerTuning tuning = options.rankers               ? kQuietPeer
                              : options.backend == "valkey" ? kBusyValkey
                                                            : kBusyMemcached;
    layout.batch_us = options.batch_us.value_or(tuning.batch_us);
    layout.keys_per_command = options.keys_per_command.value_or(tuning.keys_per_command);
    return layout;
  }

  if (cores.is_split)
    layout.threads_per_node = std::max(server_cores / (layout.shards * layout.replicas), 1U);
  if (options.node_threads) layout.threads_per_node = *options.node_threads;
  layout.routers = options.routers.value_or(std::max(router_cores / kCoresPerRouter, kFewestRouters));
  const double cache_factor = options.no_cache ? 0 : options.cache_factor;
  layout.router_cache_share = cache_factor * kLargeCacheShare;
  layout.client_cache_share = cache_factor * (options.rankers ? kQuietCacheShare : kLargeCacheShare);
  return layout;
}

}  // namespace sheaf::bench
