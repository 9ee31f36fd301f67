#include "read_sim/views.h"

#include "read_sim/router.h"

namespace sheaf::read_sim {
namespace {

constexpr size_t kPanelSize = 5;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kRouterPollInterval = 250ms;
constexpr Duration kClientPollInterval = 2s;
constexpr Duration kRefreshInterval = 10ms;
constexpr Duration kClientRefreshInterval = 250ms;
constexpr Duration kWaitForStragglers = 200ms;

}  // namespace

Views::Views(World& world, const Process& process, bool in_router, bool polls_routers, Listener listener)
    : world_(world),
      process_(process),
      in_router_(in_router),
      usual_(polls_routers ? world.catalog->routes.routers : world.catalog->routes.nodes),
      listener_(std::move(listener)),
      currency_(in_router) {
  world.simulator.After(process.life, 0ns, [this] {
    process_.machine->Run(process_.life,
                          [this] { world_.scenario.leases ? Poll() : listener_(world_.catalog); });
  });
}

void Views::FetchFrom(const std::string& address) {
  world_.scenario.leases ? Ask(static_cast<PeerId>(std::stoul(address))) : Seek();
}

void Views::OnNewer(const std::string& address, Duration grace) {
  if (!world_.scenario.leases || in_router_) return FetchFrom(address);
  if (std::exchange(is_fetching_, true)) return;
  process_.Later(world_.simulator.Between(0ns, grace), [this, address] {
    is_fetching_ = false;
    FetchFrom(address);
  });
}

void Views::Seek() {
  if (world_.scenario.leases) {
    if (now() < sought_at_ + kRefreshInterval) return;
    sought_at_ = now();
    AskSome(usual_, kPanelSize);
    AskSome(world_.catalog->routes.nodes, kPanelSize);
  } else if (!std::exchange(is_fetching_, true)) {
    process_.Later(world_.scenario.round_trip + 200us, [this] {
      is_fetching_ = false;
      listener_(world_.catalog);
    });
  }
}

void Views::Refresh() {
  if (!world_.scenario.leases) return;
  if (now() < refreshed_at_ + (in_router_ ? kRefreshInterval : kClientRefreshInterval)) return;
  refreshed_at_ = now();
  const bool in_trouble = currency_.unanswered_since() < now() - kWaitForStragglers;
  AskSome(usual_, kPanelSize);
  if (!in_trouble) return;
  AskSome(world_.catalog->routes.nodes, kPanelSize);
  AskSome(world_.catalog->routes.routers, kPanelSize);
}

void Views::Poll() {
  if (favourite_ && !asked_at_.contains(*favourite_)) {
    Ask(*favourite_);
  } else {
    favourite_.reset();
    Refresh();
  }
  const bool hurries = in_router_ || !favourite_;
  process_.Later(hurries ? kRouterPollInterval : kClientPollInterval, [this] { Poll(); });
}

void Views::AskSome(std::span<const PeerId> servers, size_t count) {
  std::vector<PeerId> left(servers.begin(), servers.end());
  std::erase_if(left,
                [&](PeerId id) { return asked_at_.contains(id) && now() < asked_at_[id] + kCallTimeout; });
  for (; count > 0 && !left.empty(); --count, left.pop_back()) {
    std::swap(world_.simulator.Pick(left), left.back());
    Ask(left.back());
  }
}

void Views::Ask(PeerId id) {
  const Time asked = now();
  if (asked_at_.contains(id) && asked < asked_at_[id] + kCallTimeout) return;
  asked_at_[id] = asked;
  currency_.OnAsked(asked);
  const Server& server = *world_.servers[id];
  world_.network.Post(process_, server.process, [this, id, asked, &server] {
    const Time there = server.process.machine->now();
    const auto* router = dynamic_cast<const Router*>(&server);
    const Source source = router != nullptr ? Source::kRouter : Source::kNode;
    const bool refuses = router != nullptr && router->currency().IsCutOff(there);
    world_.network.Post(
        server.process, process_,
        [this, id, asked, source, refuses, catalog = server.catalog(), health = server.HealthAt(there)] {
          asked_at_.erase(id);
          const bool suits = !refuses && !(in_router_ && MayBeStale(health));
          if (!suits && favourite_ == id) favourite_.reset();
          if (suits && !favourite_ && std::ranges::count(usual_, id) > 0) favourite_ = id;
          if (!refuses) currency_.OnAnswer(source, health, asked, now());
          listener_(catalog);
        });
  });
}

}  // namespace sheaf::read_sim
