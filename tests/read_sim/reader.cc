#include "read_sim/reader.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf::read_sim {
namespace {

constexpr size_t kHeaderBytes = 128;
constexpr Duration kRoutingPerRow = 15ns;
constexpr Duration kLongestWarming = 500ms;

}  // namespace

Reader::Reader(World& world, const Process& process, const Options& options)
    : world_(world),
      process_(process),
      in_router_(options.router_rank.has_value()),
      turn_(options.router_rank.value_or(world.simulator.random().Below(1 << 20))),
      views_(world, process, in_router_, /*polls_routers=*/options.path != LookupPath::kDirect,
             std::bind_front(&Reader::Adopt, this)) {
  world.readers.push_back(this);
  if (!in_router_) routers_ = world.catalog->routes.routers;
  std::ranges::sort(routers_, {}, [&](PeerId router) { return Mix((turn_ << 20) + router); });
}

// On a plain plan, the real lookup's 60 calls are too small to pay, though a simulated one's 40 would.
double Reader::row_weight() const {
  return world_.scenario.plain_plan ? 1
                                    : 1.0 * kRealRowsPerId[kDenseTable] * kRealRowBytes / sizeof(uint64_t);
}

// A new version is warm once its cache is filled, which takes a while only with Scenario::leases.
void Reader::Adopt(const CatalogPtr& catalog) {
  if (catalog->sequence <= catalog_->sequence) return;
  catalog_ = catalog;
  if (model_ == 0 && catalog->routes.has_model) model_ = catalog->model;
  if (warm_ && world_.scenario.leases) {
    process_.Later(world_.simulator.Between(0ns, kLongestWarming), [this] {
      warm_ = catalog_;
      ShareRoutes();
    });
  } else {
    warm_ = catalog;
  }
  ShareRoutes();
}

void Reader::ShareRoutes() {
  Routes routes = catalog_->routes;
  routes.turn = turn_;
  routes.routers = routers_;
  routes.warm = warm_->routes.warm;
  routes.caches = warm_->routes.caches;
  if (!in_router_ && model_ != 0 && !catalog_->Has(model_))
    routes.outage = {Code::kNotFound, "the model was dropped"};
  const VersionPtr pinned = routes.Pin(0);
  warm_version_ = pinned ? pinned->number() : 0;
  SetRoutes(std::make_shared<const Routes>(std::move(routes)));
}

void Reader::Exchange(PeerId peer, Streams& streams, uint64_t number, const Bytes& call,
                      std::function<void(const Frame&)> on_reply) {
  Server& server = *world_.servers[peer];
  const size_t rows_asked = call.empty() ? 0 : RealRowsOf(*ShardCall::Parse(call));
  if (rows_asked == 0) world_.simulator.Count(call.empty() ? "messages: probes" : "messages: questions");
  // On the server's processor.
  Server::Respond respond = [this, &server, &streams, number, on_reply = std::move(on_reply)](
                                const Result<Bytes>& reply, size_t rows) {
    const Thread thread = server.ThreadOf(turn_);
    const Frame frame{.header = {.code = reply.status().code(), .call = number},
                      .payload = reply.ok() ? *reply : Bytes::Copy(AsBytes(reply.status().message())),
                      .health = server.HealthAt(thread.machine->now()),
                      .reason = reply.status().reason()};
    world_.network.Send(thread, {process_}, streams.incoming, kHeaderBytes + (rows * kRealRowBytes),
                        [=, this](Time /*arrived*/) {
                          process_.machine->Spend(kRoutingPerRow * rows);
                          on_reply(frame);
                        });
  };
  world_.network.Send({process_}, server.ThreadOf(turn_), streams.outgoing,
                      kHeaderBytes + (rows_asked * sizeof(uint64_t)),
                      [this, &server, call, respond = std::move(respond)](Time arrived) {
                        call.empty() ? respond(Bytes(), 0) : server.OnCall(call, arrived, turn_, respond);
                      });
}

}  // namespace sheaf::read_sim
