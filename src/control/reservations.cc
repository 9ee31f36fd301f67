#include "control/reservations.h"

#include "control/health.h"
#include "control/history.h"

namespace sheaf {
namespace {

bool MayHaveStoppedUnseen(const Fleet& fleet, const std::string& name, Time released_at) {
  return fleet.IsUp(name) && fleet.nodes().at(name).reported <= released_at;
}

Status CheckMayReserve(const Term& term, const ReserveStop& request,
                       std::map<std::string, std::string> held) {
  SHEAF_TRY(CheckReservedTime(request.lasts));
  std::erase_if(held, [&](const auto& node) {
    return node.second == request.holder && Lists(request.nodes, node.first);
  });
  SHEAF_ASSIGN(const StopVerdict verdict, JudgeStop(term, {request.nodes, request.turn}, {}, held));
  if (verdict.safe) return {};
  return {Code::kConflict, verdict.reasons.front()};
}

}  // namespace

template <class Predicate>
void Reservations::ReleaseIf(Term& term, Predicate of_node_and_reservation) {
  std::erase_if(term.catalog.reservations, [&](const auto& entry) {
    const auto& [name, reservation] = entry;
    if (!of_node_and_reservation(name, reservation)) return false;
    began_.erase(name);
    released_[name] = {reservation.holder, term.now()};
    return true;
  });
}

Status Reservations::Apply(Term& term, const ReserveStop& request) {
  if (request.holder.empty() || request.holder.size() > kMaxHolderBytes)
    return Error(Code::kInvalidArgument, "a reservation's name has 1 to ", kMaxHolderBytes, " bytes");
  if (!request.nodes.empty()) SHEAF_TRY(CheckMayReserve(term, request, HoldersByNode(term)));
  ReleaseIf(term, [&](const std::string&, const Reservation& held) { return held.holder == request.holder; });
  if (request.nodes.empty()) return {};
  for (const std::string& name : request.nodes) {
    term.catalog.reservations[name] = {request.holder, request.lasts};
    began_[name] = term.now();
  }
  const size_t more = request.nodes.size() - 1;
  RecordEvent(term, term.catalog,
              {.action = "reserve",
               .detail = Cat(request.holder, " may stop ", request.nodes.front(),
                             more > 0 ? Cat(" and ", more, " more") : "")});
  return {};
}

void Reservations::Expire(Term& term) {
  ReleaseIf(term, [&](const std::string& name, const Reservation& held) {
    const Time began = began_.try_emplace(name, term.now()).first->second;
    return term.now() - began > held.lasts || !term.catalog.members.contains(name);
  });
  std::erase_if(released_, [&](const auto& node) {
    return !MayHaveStoppedUnseen(term.fleet, node.first, node.second.at);
  });
}

std::map<std::string, std::string> Reservations::HoldersByNode(const Term& term) const {
  std::map<std::string, std::string> holders;
  for (const Catalog* catalog : {&term.catalog, term.in_force.get()}) {
    if (catalog == nullptr) continue;
    for (const auto& [name, reservation] : catalog->reservations) holders.emplace(name, reservation.holder);
  }
  for (const auto& [name, release] : released_) {
    if (MayHaveStoppedUnseen(term.fleet, name, release.at)) holders.emplace(name, release.holder);
  }
  return holders;
}

}  // namespace sheaf
