#include "engine/second_opinions.h"

#include <algorithm>

#include "model/caller_messages.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

// More than a client's routers, so that a node is asked too.
constexpr size_t kHealthyAtOnce = 4;

}  // namespace

SecondOpinions::Question::Question(SecondOpinions& owner, const PendingBatch& batch,
                                   const PathChooser::Server& to, Time until, Time now)
    : owner_(owner),
      to_(to),
      need_(batch.need()),
      serial_(++owner.asked_),
      asked_at_(now),
      seemed_healthy_(!owner.caller_.HealthOf(to.peer).says_broken()) {
  candidates = {&to_.peer, 1};
  wanted_by = deadline = std::max(until, now + HedgedCaller::kSilence);
  payload = batch.EncodeQuestion(to.shard, batch.latest_deadline() - now);
  siblings = &owner.siblings_;
  awaits_first_dials = !owner.paths_.in_router();
  ends_at_a_refusal = true;
  ++owner.open_;
}

SecondOpinions::Question::~Question() {
  owner_.caller_.Cancel(*this);
  owner_.open_ -= is_open_ ? 1 : 0;
}

Status SecondOpinions::Question::Accept(Frame reply, PeerId peer) {
  SHEAF_ASSIGN(const ShardReplyHeader header,
               ShardReplyHeader::Parse(reply.payload, Load<ShardCallHeader>(payload.bytes.data())));
  if ((header.flags & ShardReplyHeader::kSuperseded) != 0) {
    found_.newer = {.number = header.newest_version, .teller = peer};
  } else {
    found_.is_vouched = Currency::WordOf(header, reply.health, need_) == Word::kGiven;
  }
  return {};
}

void SecondOpinions::Question::OnRefused(const Status& refusal, Health health, PeerId peer) {
  if (TellsOfRemoval(refusal, health)) found_.removal = {refusal, peer};
  // A server that is in doubt itself could not have vouched. But it may hide news behind a caller's limit.
  if (IsOverLimit(refusal) || (refusal.code() == Code::kOverloaded && !MayBeStale(health)))
    found_.shed = {refusal, peer};
}

void SecondOpinions::Question::OnEnd(const Status& /*outcome*/) {
  is_open_ = false;
  owner_.has_news_ |= --owner_.open_ == 0 || found_.any() || seemed_healthy_;
}

SecondOpinions::Findings SecondOpinions::FindingsOf(const Panel& panel, const PendingBatch& batch) {
  Findings all;
  for (const auto& [peer, opinion] : panel) {
    if (!opinion.question || !opinion.question->CountsFor(batch)) continue;
    const Findings& found = opinion.question->found();
    all.is_vouched |= found.is_vouched;
    if (found.newer) all.newer = found.newer;
    if (found.removal) all.removal = found.removal;
    if (found.shed) all.shed = found.shed;
  }
  return all;
}

SecondOpinions::Findings SecondOpinions::Consult(const PendingBatch& batch, std::span<const PeerId> doubters,
                                                 Time deadline, Time now) {
  Panel& panel = panels_[{batch.version().identity(), batch.need()}];
  Findings findings = FindingsOf(panel, batch);
  if (findings.settles_it()) return findings;

  const bool may_ask = now < deadline && !(findings.shed && IsOverLimit(findings.shed->why));
  size_t trusted = 0;
  for (const PathChooser::Server& server : paths_.ServersToAsk(batch.version(), batch.path().lane, now)) {
    const PeerId peer = server.peer;
    Opinion& opinion = panel[peer];
    const bool has_doubted = std::ranges::count(doubters, peer) > 0;
    if (has_doubted) opinion.doubted_a_call_at = std::max(opinion.doubted_a_call_at, batch.started());
    if (has_doubted || HasNothingToAdd(server, opinion, now)) continue;

    std::optional<Question>& question = opinion.question;
    const bool is_in_reach =
        caller_.Answers(peer, now) || (server.is_dialled && caller_.MayConnectSoon(peer));
    const bool is_trusted = caller_.IsTrusted(peer, now);
    const bool is_due = !question || (!question->is_open() && !question->CountsFor(batch));
    if (may_ask && is_due && is_in_reach && (!is_trusted || trusted < kHealthyAtOnce))
      caller_.Start(question.emplace(*this, batch, server, deadline, now), now);
    // An earlier batch's question is awaited too, since the next can leave only after it.
    if (!question || !question->is_open() || (!is_in_reach && !question->CountsFor(batch))) continue;
    findings.awaits_more = true;
    findings.awaits_a_new_peer |= caller_.IsNew(peer, now);
    trusted += is_trusted ? 1 : 0;
  }
  return findings;
}

bool SecondOpinions::HasNothingToAdd(const PathChooser::Server& server, const Opinion& opinion, Time now) {
  const PeerHealth& health = caller_.HealthOf(server.peer);
  if (!health.says_broken()) return false;
  // A router that is cut off or behind would only hold the question.
  if (server.shard == kAnyShard && health.said() != Health::kInDoubt) return !health.MayHaveMended(now);
  const Time asked_in_vain_at = opinion.question ? opinion.question->in_vain_at() : Time::min();
  return now < std::max(opinion.doubted_a_call_at, asked_in_vain_at) + HedgedCaller::kSilence;
}

void SecondOpinions::ForgetAllBut(const Routes& routes) {
  const std::vector<VersionPtr> versions = routes.AllVersions();
  std::erase_if(panels_, [&](const auto& panel) {
    return std::ranges::count(versions, panel.first.first, &VersionRoutes::identity) == 0;
  });
}

}  // namespace sheaf
