#include "read_sim/nemesis.h"

#include "model/caller_messages.h"
#include "read_sim/node.h"
#include "read_sim/reader.h"

namespace sheaf::read_sim {
namespace {

// Shorter than any lease, about as long as one, and so long that readers settle.
constexpr std::array<Duration, 5> kLengths = {300ms, 2500ms, 4s, 9s, 16s};

template <class Group>
Group Join(Group all, const auto&... others) {
  (all.insert(all.end(), others.begin(), others.end()), ...);
  return all;
}

std::string NamesOf(const auto& group) {
  std::string names;
  for (const auto& place : group) names += " " + place.name;
  return names;
}

}  // namespace

Nemesis::Nemesis(World& world, const Machine& leader, const std::vector<const Machine*>& rankers,
                 uint64_t seed)
    : world_(world), random_(seed), leader_{{&leader, "leader", World::kReplicas}} {
  const auto add = [](Group& group, const Machine* machine, std::string_view kind) {
    group.push_back(
        {machine, Cat(kind, "-", group.size()), static_cast<uint32_t>(group.size() % World::kReplicas)});
  };
  for (PeerId id = 0; id < world.servers.size(); ++id) {
    const Machine* machine = world.servers[id]->process.machine;
    id < world.nodes.size() ? add(nodes_, machine, "node") : add(routers_, machine, "router");
  }
  for (const Machine* machine : rankers) add(rankers_, machine, "ranker");
}

Nemesis::Group Nemesis::SomeOf(const Group& group) {
  const double share = 0.2 + (0.8 * random_.Fraction());
  Group some;
  std::ranges::copy_if(group, std::back_inserter(some),
                       [&](const Place&) { return random_.Fraction() < share; });
  return some;
}

void Nemesis::Strike() {
  const Duration length = kLengths.at(random_.Below(kLengths.size()));
  const auto in_zone = [zone = random_.Below(World::kReplicas)](Group group) {
    std::erase_if(group, [&](const Place& place) { return place.zone != zone; });
    return group;
  };
  const Group servers = Join(nodes_, routers_);
  // Rankers reach both sides, which disagree once a command has returned.
  const auto cut_from_servers = [&](const Group& group) { Cut(group, Join(servers, leader_), length); };
  const auto isolate = [&](const Group& group) { Cut(group, Join(servers, leader_, rankers_), length); };
  const std::array<std::pair<const char*, Task>, 12> faults = {{
      {"a server is isolated", [&] { isolate(OneOf(servers)); }},
      {"a zone is isolated", [&] { isolate(in_zone(Join(servers, rankers_))); }},
      {"only rankers reach a zone", [&] { cut_from_servers(in_zone(servers)); }},
      {"only rankers reach a router", [&] { cut_from_servers(OneOf(routers_)); }},
      {"only readers reach a zone's nodes", [&] { Cut(in_zone(nodes_), Join(nodes_, leader_), length); }},
      {"routers lose the leader", [&] { Cut(SomeOf(routers_), leader_, length); }},
      {"servers lose the leader", [&] { Cut(SomeOf(servers), leader_, length); }},
      {"the leader is isolated", [&] { isolate(leader_); }},
      {"a reader loses servers",
       [&] {
         const Group reader = OneOf(Join(routers_, rankers_));
         Cut(reader, SomeOf(servers), length);
       }},
      {"a server pauses", [&] { Pause(length); }},
      {"a node dies", [&] { Kill(length); }},
      {"a zone's nodes refuse", [&] { Refuse(std::min<Duration>(length, 1s)); }},
  }};
  const auto& [name, begin] = faults.at(random_.Below(faults.size()));
  world_.Disturb(name, " for ", length / 1ms, " ms");
  world_.simulator.Count(Cat("faults: ", name));
  begin();
  calm_from_ = std::max(calm_from_, world_.simulator.now() + length);
  world_.simulator.After(life_, length, [this, what = name] { world_.Disturb("over: ", what); });
}

// Those of `some` still reach each other.
void Nemesis::Cut(const Group& some, const Group& others, Duration length) {
  world_.simulator.Trace("  between", NamesOf(some), " and", NamesOf(others));
  for (const Place& other : others) {
    if (std::ranges::count(some, other.machine, &Place::machine) > 0) continue;
    for (const Place& one : some) world_.network.Cut(*one.machine, *other.machine, length);
  }
}

void Nemesis::Pause(Duration length) {
  const PeerId id = random_.Below(world_.servers.size());
  world_.simulator.Trace("  ", world_.PeerAt(id).info.name);
  Time& until = world_.servers[id]->process.life->paused_until;
  until = std::max(until, world_.simulator.now() + length);
}

// It comes back with its disk, and no lease.
void Nemesis::Kill(Duration length) {
  const PeerId id = random_.Below(world_.nodes.size());
  Node& node = *world_.nodes[id];
  if (!std::exchange(node.process.life->alive, false)) return;
  world_.simulator.Trace("  ", world_.PeerAt(id).info.name);
  node.leased_until = {};
  for (Reader* reader : world_.readers) reader->OnReset(id);
  world_.simulator.After(life_, length, [&node] { node.process.life = sim::NewLife("restarted"); });
}

void Nemesis::Refuse(Duration length) {
  const Status refusal =
      random_.Below(2) == 0 ? OverLimitError("ranker", 10) : Status(Code::kOverloaded, "too much work");
  for (PeerId id = random_.Below(World::kReplicas); id < world_.nodes.size(); id += World::kReplicas) {
    Node& node = *world_.nodes[id];
    node.refusal = refusal;
    world_.simulator.After(life_, length, [&node] { node.refusal = {}; });
  }
}

}  // namespace sheaf::read_sim
