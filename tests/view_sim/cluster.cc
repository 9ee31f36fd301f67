#include "view_sim/cluster.h"

namespace sheaf::view_sim {
namespace {

constexpr Duration kGossipInterval = 500ms;
constexpr const char* kSeedName = "nodes.test:1";

GetViewReply Show(const View& catalog, const GetViewRequest& request) {
  if (!request.IsOlderThan(catalog))
    return {.is_outranked = request.IsNewerThan(catalog.revision, catalog.mark())};
  View view = catalog;
  view.model = request.model;
  if (const auto named = view.models.find(request.model); named != view.models.end())
    view.model_serial = named->second;
  return {.view = std::move(view)};
}

}  // namespace

Result<GetViewReply> Keeper::Answer(const GetViewRequest& request) const { return Show(catalog, request); }

// As Router::UpdateHealth(), with no lease.
Health Router::health() const {
  const Directory& directory = reader->directory();
  return directory.view() ? directory.currency().HealthOf(Lease(), simulator_.now()) : Health::kBehind;
}

// As ServedModels::AnswerView().
Result<GetViewReply> Router::Answer(const GetViewRequest& request) const {
  const Directory& directory = reader->directory();
  SHEAF_TRY(directory.outage());
  const std::shared_ptr<const View> listing = directory.view();
  if (listing && request.IsOlderThan(*listing)) return Show(*listing, request);
  if (listing && directory.currency().IsCutOff(simulator_.now()))
    return Error(Code::kUnavailable, "the router reaches no shard node");
  return GetViewReply();
}

Cluster::Cluster(Network& network, size_t shards, size_t router_count, size_t seeds, bool has_seed_name)
    : network_(network) {
  const auto place = [&](Server& server, std::string name) {
    server.name = std::move(name);
    server.address = network.NewAddress();
    return server.address;
  };
  leader.role = Role::kController;
  leader.has_lease = true;
  leader.catalog = {.cluster = Uid::New(network.simulator.random()),
                    .revision = {1, 1},
                    .published = 1,
                    .released = 1,
                    .models = {{kModel, 1}}};
  config.controllers = {place(leader, "leader")};
  for (size_t i = 0; i < shards * kReplicas; ++i) {
    const std::string address = place(nodes.emplace_back(), Cat("node-", i));
    leader.catalog.nodes.push_back({nodes.back().name, address});
    if (i < seeds) config.seeds.push_back(address);
  }
  if (has_seed_name) config.seeds = {kSeedName};
  Start(leader);
  for (Keeper& node : nodes) {
    node.catalog = leader.catalog;
    Start(node);
  }
  Gossip();
  for (size_t i = 0; i < router_count; ++i) {
    config.routers.push_back(place(routers.emplace_back(network.simulator), Cat("router-", i)));
    Start(routers.back());
  }
}

void Cluster::Listen(Server& server) {
  if (network_.At(server.address) != nullptr) server.address = network_.NewAddress();
  network_.listeners[server.address] = &server;
}

void Cluster::Start(Keeper& keeper) {
  Listen(keeper);
  keeper.life = sim::NewLife(keeper.name);
  keeper.has_lease = keeper.role == Role::kController;
}

void Cluster::Start(Router& router) {
  Listen(router);
  router.reader = std::make_unique<Reader>(
      network_, router.name,
      ClusterConfig{.controllers = config.controllers, .seeds = config.seeds, .path = LookupPath::kDirect},
      /*is_router=*/true);
  router.reader->SetBusy(true);
  router.life = router.reader->life;
}

void Cluster::Move(Server& server, std::string address) {
  std::erase_if(network_.listeners, [&](const auto& listener) { return listener.second == &server; });
  server.address = std::move(address);
}

Keeper& Cluster::AddStranger(const std::string& address) {
  Keeper& stranger = strangers.emplace_back();
  stranger.name = Cat("stranger-", strangers.size());
  stranger.address = address;
  stranger.catalog = {.cluster = Uid::New(network_.simulator.random()),
                      .revision = {9, 9},
                      .published = 900,
                      .released = 900};
  Start(stranger);
  return stranger;
}

bool Cluster::Hears(const Keeper& keeper, const Keeper& other) const {
  return keeper.catalog.cluster == other.catalog.cluster && network_.Reaches(keeper.name, other) &&
         network_.Reaches(other.name, keeper);
}

bool Cluster::Commit(const std::function<void(View&)>& change) {
  const auto is_led = [&](const Keeper& node) { return Hears(leader, node); };
  if (2 * static_cast<size_t>(std::ranges::count_if(nodes, is_led)) <= nodes.size()) return false;
  change(leader.catalog);
  ++leader.catalog.revision.sequence;
  for (Keeper& node : nodes) {
    node.has_lease = is_led(node);
    if (node.has_lease) node.catalog = leader.catalog;
  }
  return true;
}

void Cluster::RecordAddresses() {
  View next = leader.catalog;
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (Hears(leader, nodes[i])) next.nodes[i].address = nodes[i].address;
  }
  next.routers.clear();
  for (const Router& router : routers) {
    if (network_.Reaches(leader.name, router) && router.Greeting().cluster.founding == next.cluster)
      next.routers.push_back({router.name, router.address});
  }
  if (next != leader.catalog) Commit([&](View& catalog) { catalog = next; });
}

void Cluster::Gossip() {
  network_.simulator.After(life_, kGossipInterval, [this] { Gossip(); });
  RecordAddresses();
  std::vector<std::string>& named = network_.names[kSeedName] = {};
  for (Keeper& node : nodes) {
    if (node.life->alive) named.push_back(node.address);
    const auto learn_from = [&](const Keeper& other) {
      if (!Hears(node, other)) return false;
      if (GetViewRequest::Knowing(node.catalog).IsOlderThan(other.catalog)) node.catalog = other.catalog;
      return true;
    };
    const size_t heard = std::ranges::count_if(nodes, learn_from);
    node.has_lease = learn_from(leader) || 2 * heard > nodes.size();
  }
  if (named.empty()) named = {"10.0.0.0:1"};
}

}  // namespace sheaf::view_sim
