#include "view_sim/reader.h"

namespace sheaf::view_sim {
namespace {

constexpr Duration kLookupInterval = 200ms;

}  // namespace

Reader::Reader(Network& network, std::string on_machine, ClusterConfig with_config, bool is_router)
    : machine(std::move(on_machine)),
      config(std::move(with_config)),
      in_router(is_router),
      network_(network),
      security_(Security::Insecure({.role = in_router ? Role::kRouter : Role::kClient, .name = machine})),
      directory_(
          *this,
          std::make_unique<SimulatedIo>(network, machine, life, std::bind_front(&Reader::OnAnswer, this)),
          config, security_, in_router) {
  directory_.Start();
  LookUp();
}

void Reader::OnView(const View& view) {
  shown_ = view;
  if (has_sound_word_ && shown_.has_model()) confirmed_models_.insert(shown_.model_serial);
  network_.simulator.Trace("  ", machine, " has version ", view.mark(), " of model ", view.model_serial,
                           ", revision ", view.revision.epoch, ".", view.revision.sequence);
}

void Reader::OnOutage(const Status& outage) {
  network_.simulator.Trace("  ", machine, ": ", outage.ok() ? "the outage has ended" : outage.message());
}

void Reader::OnAnswer(Health health) {
  has_sound_word_ |= !MayBeStale(health);
  if (has_sound_word_ && shown_.has_model()) confirmed_models_.insert(shown_.model_serial);
}

bool Reader::MayKeepAnotherModelThan(uint32_t serial) const {
  return read_model_ ? read_model_ != serial : confirmed_models_.size() > confirmed_models_.count(serial);
}

const Server* Reader::Reached(const NodeInfo& node, Role role) const {
  const Server* server = network_.At(node.address);
  if (server == nullptr || !network_.Reaches(machine, *server)) return nullptr;
  const Hello peer = server->Greeting();
  const bool is_that = peer.role == role && (role == Role::kRouter || peer.name == node.name);
  return is_that && !CheckHello(hello(), peer) ? server : nullptr;
}

std::vector<const Server*> Reader::ServersInReach() const {
  std::vector<const Server*> servers;
  if (config.path != LookupPath::kRouters) {
    for (const NodeInfo& node : shown_.nodes) servers.push_back(Reached(node, Role::kShard));
  }
  if (config.path != LookupPath::kDirect) {
    for (const NodeInfo& router : shown_.routers) servers.push_back(Reached(router, Role::kRouter));
    for (const std::string& address : directory_.configured_routers())
      servers.push_back(Reached({.address = address}, Role::kRouter));
  }
  std::erase(servers, nullptr);
  return servers;
}

bool Reader::ReachesEveryShard() const {
  const auto has_version = [&](const Server* server) {
    return server != nullptr && server->version() >= shown_.mark();
  };
  const auto relays = [&](const Server* server) { return has_version(server) && server->Relays(); };
  if (std::ranges::any_of(ServersInReach(), relays)) return true;
  if (config.path == LookupPath::kRouters) return false;
  for (size_t first = 0; first < shown_.nodes.size(); first += kReplicas) {
    const auto is_reached = [&](const NodeInfo& node) { return has_version(Reached(node, Role::kShard)); };
    if (std::ranges::none_of(std::span(shown_.nodes).subspan(first, kReplicas), is_reached)) return false;
  }
  return true;
}

Status Reader::CheckServed() const {
  SHEAF_TRY(directory_.outage());
  if (shown_.mark() == 0) return {Code::kUnavailable, "it has no view"};
  if (!shown_.has_model()) return NoSuchModel(config.model);
  return ReachesEveryShard() ? Status() : Status(Code::kUnavailable, "a shard is out of its reach");
}

// As BatchRunner, ParkedLookups and Recovery do.
void Reader::LookUp() {
  network_.simulator.After(life, kLookupInterval, [this] { LookUp(); });
  if (!is_busy_ || !directory_.outage().ok()) return;
  if (shown_.mark() == 0 || !shown_.has_model()) return directory_.SeekAnyVersion();
  const std::vector<const Server*> servers = ServersInReach();
  if (!servers.empty()) {
    // A reply names the newest version, and a doubted one makes the lookup seek second opinions.
    const Server& server = *network_.simulator.Pick(servers);
    const Result<GetViewReply> news = server.Answer(GetViewRequest::Knowing(shown_));
    if (news.ok() && news->view && news->view->mark() > shown_.mark())
      return directory_.FetchFrom(server.address);
  }
  if (!ReachesEveryShard()) {
    directory_.Refresh();
    if (config.path != LookupPath::kRouters) directory_.FindNodes();
  } else if (directory_.KeepModel(shown_.model_serial).ok()) {
    read_model_ = shown_.model_serial;
  }
}

}  // namespace sheaf::view_sim
