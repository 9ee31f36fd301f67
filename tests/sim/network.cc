#include "sim/network.h"

namespace sheaf::sim {
namespace {

constexpr Duration kLeastLatency = 100us;
constexpr Duration kMostLatency = 3ms;
constexpr double kStallChance = 0.25;

}  // namespace

void Network::Listen(const std::string& address, LifeHandle life, Handler handler) {
  listeners_[address] = {std::move(life), std::move(handler)};
}

bool Network::IsCut(const std::string& from, const std::string& to) const {
  return !cuts_.empty() &&
         (cuts_.contains({from, to}) || cuts_.contains({from, "*"}) || cuts_.contains({"*", to}));
}

void Network::Carry(const Life& from, const LifeHandle& to, const Simulator::Task& deliver,
                    Delivery delivery) {
  if (!from.alive || IsCut(from.name, to->name) || simulator_.Chance(weather_.loss)) return;
  const double lateness = delivery == Delivery::kByWeather ? weather_.lateness : kStallChance;
  const Duration most = simulator_.Chance(lateness) ? kMostLateness : kMostLatency;
  simulator_.After(to, simulator_.Between(kLeastLatency, most), deliver);
  if (delivery == Delivery::kByWeather && simulator_.Chance(weather_.repetition))
    simulator_.After(to, simulator_.Between(0ms, kMostLateness), deliver);
}

void Network::Call(const LifeHandle& caller, const std::string& address, uint16_t type, const Bytes& request,
                   Duration timeout, ReplyTask done, Delivery delivery) {
  const auto finish = [pending = std::make_shared<ReplyTask>(std::move(done))](const Result<Bytes>& outcome) {
    if (const ReplyTask first = std::exchange(*pending, nullptr)) first(outcome);
  };
  const auto found = listeners_.find(address);
  if (found == listeners_.end() || !found->second.life->alive) {
    simulator_.After(caller, kMostLatency,
                     [finish] { finish(Status(Code::kUnavailable, "connection refused")); });
    return;
  }
  simulator_.After(caller, timeout, [finish] { finish(Status(Code::kDeadlineExceeded, "no answer")); });
  const Listener& server = found->second;
  const ReplyTask reply = [this, caller, from = server.life, finish](const Result<Bytes>& answer) {
    Carry(*from, caller, [finish, answer] { finish(answer); });
  };
  Carry(
      *caller, server.life,
      [handler = server.handler, type, request, reply] { handler(type, request, reply); }, delivery);
}

}  // namespace sheaf::sim
