#include "control/heartbeats.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "control/absence.h"
#include "control/grace.h"

namespace sheaf {
namespace {

constexpr size_t kMostSkippedSaves = 16;

// Each node has its own moment in every period. Otherwise a catalog would leave them all beating in step.
Time NextTurn(const std::string& node, Time now, Duration period) {
  if (period == Duration()) return now;
  const Duration offset(Checksum(node) % period.count());
  return now + period - ((now.time_since_epoch() + offset) % period);
}

bool HasSmallDelta(const Catalog& catalog) {
  return std::ranges::any_of(catalog.drafts,
                             [&](const auto& draft) { return RowsOfSmallDelta(catalog, draft).has_value(); });
}

// Whether the save only retired a version, or recorded that a small delta is uploaded and awaits its seal.
bool IsUnawaited(const Catalog& before, const Catalog& saved) {
  bool has_changed = saved.versions.size() < before.versions.size();
  const auto is_as_it_was = [&](const DraftRecord& was, const DraftRecord& is) {
    has_changed |= was.parts.size() < is.parts.size() || was.commit_requested != is.commit_requested;
    return was.id == is.id && was.state == is.state && was.holders == is.holders &&
           RowsOfSmallDelta(saved, is) &&
           (!was.candidate || !is.candidate ||
            (was.candidate->manifest == is.candidate->manifest &&
             was.candidate->holders == is.candidate->holders));
  };
  return saved.removals == before.removals && std::ranges::equal(before.drafts, saved.drafts, is_as_it_was) &&
         has_changed;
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
  HeldHeartbeat held{reply, term_.now(), NextTurn(name, term_.now(), kHeartbeatHold)};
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
  for (auto held = heartbeats_.begin(); held != heartbeats_.end();)
    held = TryAnswer(held->first, held->second) ? heartbeats_.erase(held) : std::next(held);
}

void Heartbeats::AnswerAll() {
  for (auto& [name, held] : heartbeats_) held.until = term_.now();
  AnswerDue();
}

void Heartbeats::AbandonAll(const std::string& why) {
  for (const auto& [name, held] : std::exchange(heartbeats_, {})) held.reply(Status(Code::kNotLeader, why));
}

void Heartbeats::OnSaved() {
  const std::shared_ptr<const Catalog> before = std::exchange(last_saved_, term_.saved);
  round_ = CatalogRound(term_, HasSmallDelta(*last_saved_) || (before && HasSmallDelta(*before)));
  if (before && IsUnawaited(*before, *last_saved_) && nearly_last_.size() < kMostSkippedSaves) {
    nearly_last_.push_back(before->stamp);
  } else {
    nearly_last_.clear();
  }
}

bool Heartbeats::TryAnswer(const std::string& name, HeldHeartbeat& held) {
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
      // A later save does not put it off, or a stream of them would starve the nodes whose turns come last.
      if (!held.turn) held.turn = NextTurn(name, term_.now(), round_);
      if (!instructed && term_.now() < std::min(held.until, *held.turn)) {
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
         (is_publishing || (term_.in_force == last_saved_ && std::ranges::count(nearly_last_, known) > 0));
}

std::vector<std::string> Heartbeats::ControllerAddresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(term_.controllers.size());
  for (const ControllerNote& note : term_.controllers) addresses.push_back(note.address);
  return addresses;
}

}  // namespace sheaf
