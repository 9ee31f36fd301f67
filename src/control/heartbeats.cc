#include "control/heartbeats.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "control/absence.h"

namespace sheaf {
namespace {

// A lookup waits for the slowest of its nodes, and nodes may share machines, disks and links. So while the
// cluster is being read, they take a catalog in turns (journal/tracing-a-cut-over.md).
constexpr Duration kCatalogTurn = 2ms;
constexpr Duration kLongestCatalogRound = 400ms;

// Each node has its own moment in every kHeartbeatHold, or a catalog would leave them all beating in step.
Time NextTurn(const std::string& node, Time now) {
  const Duration offset(Checksum(node) % kHeartbeatHold.count());
  return now + kHeartbeatHold - ((now.time_since_epoch() + offset) % kHeartbeatHold);
}

}  // namespace

Heartbeats::Heartbeats(LeaderState& state, const WaitingCalls& calls) : state_(state), calls_(calls) {
  feed_.Follow(term_.in_force);
}

Status Heartbeats::OnHeartbeat(Heartbeat heartbeat, const Leader::Reply& reply) {
  const std::string name = heartbeat.node.info.name;
  HeartbeatReply refusal;
  if (Status admitted = proof_.Admit(heartbeat, refusal); !admitted.ok()) {
    if (refusal.refusal.ok()) return admitted;
    reply(Encode(refusal));
    return {};
  }
  term_.key_pages.Take(term_, heartbeat);
  term_.erasures.Take(heartbeat);
  SHEAF_ASSIGN(const bool believed, term_.fleet.OnHeartbeat(std::move(heartbeat)));
  const Fleet::Node& node = term_.fleet.nodes().at(name);
  const HeartbeatReply nothing_new{
      .session = node.session, .held_ms = 0, .awaited_founding = proof_.AwaitedFounding()};
  if (believed || !node.report) {
    if (const auto earlier = heartbeats_.extract(name)) Release(earlier.mapped(), nothing_new);
  }
  if (!believed) {
    reply(Encode(nothing_new));
    return {};
  }
  const HeldHeartbeat held{reply, term_.now(), NextTurn(name, term_.now())};
  if (!TryAnswer(name, held)) heartbeats_.emplace(name, held);
  state_.busy =
      state_.busy || !proof_.held() || proof_.saving() || !calls_.empty() || !term_.catalog.drafts.empty();
  return {};
}

Status Heartbeats::OnRouterHeartbeat(RouterHeartbeat heartbeat, const Leader::Reply& reply) {
  if (heartbeat.router.name.empty()) return Error(Code::kInvalidArgument, "a router needs a name");
  const auto terms = state_.MayEdit() && state_.SurelyLeads() && proof_.SpeaksForWitnesses()
                         ? state_.publication->TermsFor(heartbeat.router.name)
                         : std::nullopt;
  const std::optional<Duration> youngest = term_.fleet.AgeOfYoungestRouterBut(heartbeat.router.name);
  term_.fleet.OnRouterHeartbeat(std::move(heartbeat));
  reply(Encode(RouterHeartbeatReply{ControllerAddresses(), terms, term_.catalog.Skipped(), youngest}));
  return {};
}

void Heartbeats::AnswerDue() {
  std::erase_if(heartbeats_, [&](const auto& held) { return TryAnswer(held.first, held.second); });
}

void Heartbeats::AnswerAll() {
  for (auto& [name, held] : heartbeats_) held.until = term_.now();
  AnswerDue();
}

void Heartbeats::AbandonAll(const std::string& why) {
  for (const auto& [name, held] : std::exchange(heartbeats_, {})) held.reply(Status(Code::kNotLeader, why));
}

void Heartbeats::OnSaved() {
  round_began_ = term_.now();
  round_ = std::min(kLongestCatalogRound,
                    kCatalogTurn * (term_.fleet.IsBeingRead() ? std::ssize(term_.fleet.nodes()) : 0));
  const std::shared_ptr<const Catalog> before = std::exchange(last_saved_, term_.saved);
  const bool retired = before && before->drafts.empty() && last_saved_->drafts.empty() &&
                       last_saved_->versions.size() < before->versions.size() &&
                       last_saved_->removals == before->removals;
  before_retirement_ = retired ? std::optional(before->stamp) : std::nullopt;
}

bool Heartbeats::TryAnswer(const std::string& name, const HeldHeartbeat& held) {
  if (state_.MayBeOutwaited()) {
    term_.fleet.OnAnswered(name);
    held.reply(Status(Code::kNotLeader, kLeaseInDoubt));
    return true;
  }
  HeartbeatReply answer;
  if (const auto node = term_.fleet.nodes().find(name); node != term_.fleet.nodes().end()) {
    answer.session = node->second.session;
    answer.overdue = state_.publication->overdue();
    answer.hold_after = state_.publication->hold_after();
    if (const std::optional<Heartbeat>& report = node->second.report) {
      const bool releases = report->hold_after != 0 && report->hold_after != answer.hold_after;
      const bool moves_erased = term_.erasures.Instruct(term_, *report, answer);
      const bool moves_pages = term_.key_pages.Instruct(term_, *report, answer) || moves_erased;
      const bool instructed = proof_.Instruct(*report, answer) || releases || moves_pages;
      // Until a restore has ended, its snapshots may yet be exchanged.
      const bool is_behind = term_.in_force && !term_.in_force->just_restored &&
                             MayReplace(*term_.in_force, report->known, name) && !proof_.IsDisputed();
      if (!instructed && term_.now() < held.until && (!is_behind || CanWait(report->known))) return false;
      if (!instructed && term_.now() < std::min(held.until, TurnInRound(name))) {
        state_.busy = true;
        return false;
      }
      answer.cut_overs = state_.publication->cut_overs();
      answer.absent_peers = FindAbsentPeers(term_, *report);
      // A leader that has had proof knows whether a majority may yet return.
      answer.witnesses_lost =
          (answer.was_proven || !term_.saved) && AreWitnessesLost(term_, proof_.LackedFor());
      if (is_behind) answer.catalog = proof_.in_force_bytes();
      feed_.Follow(term_.in_force);
      feed_.Shorten(*report, proof_.pending(), answer);
    }
  }
  term_.fleet.OnAnswered(name);
  answer.controllers = ControllerAddresses();
  answer.awaited_founding = proof_.AwaitedFounding();
  Release(held, std::move(answer));
  return true;
}

void Heartbeats::Release(const HeldHeartbeat& held, HeartbeatReply answer) const {
  answer.held_ms = (term_.now() - held.since) / 1ms;
  held.reply(Encode(answer));
}

bool Heartbeats::CanWait(const CatalogStamp& known) const {
  const bool is_publishing =
      proof_.saving() && term_.catalog.stamp.published > term_.in_force->stamp.published;
  return known.published == term_.in_force->stamp.published &&
         (is_publishing || (term_.in_force == last_saved_ && known == before_retirement_));
}

Time Heartbeats::TurnInRound(const std::string& node) const {
  return round_began_ + Duration(Checksum(node) % (round_.count() + 1));
}

std::vector<std::string> Heartbeats::ControllerAddresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(term_.controllers.size());
  for (const ControllerNote& note : term_.controllers) addresses.push_back(note.address);
  return addresses;
}

}  // namespace sheaf
