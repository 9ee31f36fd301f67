#include "flight/contacts.h"

#include <algorithm>
#include <cmath>

#include "model/refusals.h"

namespace sheaf {
namespace {

constexpr std::string_view kLateAtNode = "the deadline passed before the node read the call";
constexpr std::string_view kLateAtRouter = "the deadline passed, since it or its nodes are overloaded";

// As much of it as the reply has. Its asker checks it.
ShardReplyHeader PeekAtHeader(const Frame& reply) {
  ShardReplyHeader header;
  if (reply.header.code != Code::kOk || reply.payload.size() < sizeof header.header_bytes) return header;
  const size_t bytes = std::min<size_t>(Load<uint16_t>(reply.payload.data()), reply.payload.size());
  std::memcpy(static_cast<void*>(&header), reply.payload.data(), std::min(bytes, sizeof header));
  return header;
}

bool ShowsALack(const Frame& reply, const ShardReplyHeader& header) {
  switch (reply.header.code) {
    case Code::kOk:
      return (header.flags & ShardReplyHeader::kPartial) != 0;
    case Code::kDeadlineExceeded:
      return reply.reason == kShardIsSilent;
    case Code::kUnavailable:
    case Code::kVersionUnavailable:
    case Code::kCorrupt:
      return reply.reason == Reason::kNone || reply.reason == Reason::kUnservedModel;
    default:
      return false;
  }
}

}  // namespace

void Contacts::Resize(size_t peers) {
  contacts_.resize(std::max(peers, size()));
  remarks_.resize(size());
}

Standing Contacts::StandingOf(PeerId peer, Time now) const {
  const Contact& contact = contacts_[peer];
  if (!contact.is_open || contact.abandoned >= tuning::kMostAbandoned) return Standing::kClosed;
  if (!defences_) return Standing::kTrusted;
  const bool is_late = !contact.attempts.empty() && now > contact.attempts.front().late_at;
  if (is_late && contact.IsSilentAfter(contact.Silence(now), now)) return Standing::kSilent;
  if (contact.says_unhealthy()) return Standing::kUnhealthy;
  if (Lacks(peer, now)) return Standing::kLacking;
  if (is_late || contact.has_lapsed || contact.said != Health::kServing) return Standing::kLate;
  return Standing::kTrusted;
}

Standing Contacts::Consider(PeerId peer, Time now) {
  const Standing standing = StandingOf(peer, now);
  if (standing == Standing::kTrusted) return standing;
  Contact& contact = contacts_[peer];
  const bool is_avoided = contact.has_lapsed || contact.said != Health::kServing;
  if (contact.is_open && is_avoided && contact.attempts.empty() && now >= contact.probe_at) {
    contact.probe_at = now + contact.probes.Next(random_);
    Probe(peer, now);
  }
  return standing;
}

size_t Contacts::DrawTrusted(std::span<const PeerId> peers, uint64_t left_out, Time now) {
  size_t drawn = 0;
  double sum = 0;
  for (size_t i = 0; i < peers.size(); ++i) {
    if ((left_out >> i & 1) != 0 || Consider(peers[i], now) != Standing::kTrusted) continue;
    const double weight = 1 / Seconds(tuning::kQueueThatHalves + contacts_[peers[i]].queue);
    sum += weight;
    if (random_.Fraction() * sum < weight) drawn = i;
  }
  return drawn;
}

size_t Contacts::FirstSteady(std::span<const PeerId> peers, uint64_t left_out, Time now) {
  size_t chosen = 0;
  for (size_t i = 1; i < peers.size(); ++i) {
    const double more = contacts_[peers[chosen]].Straggles(now) - contacts_[peers[i]].Straggles(now);
    if (more > tuning::kStragglesForgiven && (left_out >> i & 1) == 0 &&
        Consider(peers[i], now) == Standing::kTrusted)
      chosen = i;
  }
  return chosen;
}

bool Contacts::AreJammed(std::span<const PeerId> peers, Time by, Time now) const {
  bool is_one_busy = false;
  for (const PeerId peer : peers) {
    const Contact& contact = contacts_[peer];
    if (contact.is_open && (contact.attempts.empty() || contact.attempts.front().sent > by)) return false;
    is_one_busy |= now < contact.busy_until;
  }
  return is_one_busy && defences_;
}

void Contacts::Probe(PeerId peer, Time now) {
  Contact& contact = contacts_[peer];
  const auto is_recent = [&](const Attempt& owed) {
    return owed.is_probe && now - owed.sent < tuning::kOpenLinkIsCut;
  };
  if (std::ranges::any_of(contact.attempts, is_recent)) return;
  Send(peer, {.is_probe = true}, {}, now);
  ++contact.abandoned;
  has_concern_ = true;
}

void Contacts::Send(PeerId peer, Attempt attempt, const Bytes& call, Time now) {
  Contact& contact = contacts_[peer];
  attempt.number = ++attempts_made_;
  attempt.sent = now;
  attempt.late_at = now + hedging_.LateAfter(contact.kind, attempt.bytes);
  contact.attempts.push_back(attempt);
  if (contact.straggles > tuning::kLeastStraggles) contact.straggles *= 1 - (1.0 / tuning::kStraggleMemory);
  transport_.Send(peer, attempt.number, call);
}

const Contacts::Attempt& Contacts::AttemptOf(PeerId peer, const Asker& asker) const {
  return *std::ranges::find(contacts_[peer].attempts, &asker, &Attempt::asker);
}

void Contacts::Abandon(PeerId peer, const Asker& asker, bool is_outrun) {
  Contact& contact = contacts_[peer];
  const auto attempt = std::ranges::find(contact.attempts, &asker, &Attempt::asker);
  if (attempt == contact.attempts.end()) return;  // memory ran out as it was sent
  attempt->asker = nullptr;
  attempt->is_outrun = is_outrun;
  ++contact.abandoned;
  has_concern_ = true;
}

void Contacts::NoteLapse(PeerId peer, Time now, bool straggles) {
  Contact& contact = contacts_[peer];
  has_concern_ = true;
  if (std::exchange(contact.has_lapsed, true)) return;
  contact.probe_at = now + contact.probes.Next(random_);
  // One with a queue is only busy, and readers that leave it cost shared processors more.
  if (!straggles || contact.queue >= tuning::kShortQueue) return;
  contact.straggles = contact.Straggles(now) + 1;
  contact.straggled_at = now;
}

void Contacts::NoteLack(Contact& contact, Duration time, Time now) {
  if (contact.kind == PeerKind::kRouter && std::exchange(replies_on_trial_, tuning::kRepliesOnTrial) == 0) {
    for (Contact& other : contacts_) {
      if (other.lacks_until <= now) other.lacks_until = {};
    }
  }
  contact.lacks_until = now + tuning::kLackLasts;
  // A hasty call must not undo what a patient one has just shown.
  if (2 * time < contact.lacked_with && now < contact.lacked_at + tuning::kSilence) return;
  contact.lacked_at = now;
  contact.lacked_with = time;
}

void Contacts::OnOpen(PeerId peer, PeerKind kind, Time now) {
  contacts_[peer] = {.is_open = true, .kind = kind, .heard_at = now, .probes = Backoff()};
}

void Contacts::OnClosed(PeerId peer, const Status& why, bool was_silent, Time now) {
  Contact& contact = contacts_[peer];
  if (!contact.is_open) return;
  const Contact before =
      std::exchange(contact, {.heard_at = now - contact.Silence(now), .probes = Backoff()});
  for (const Attempt& attempt : before.attempts) {
    if (attempt.asker != nullptr) attempt.asker->OnLost(attempt.slot, why, was_silent);
  }
}

void Contacts::OnReply(PeerId peer, Frame reply, Time now) {
  Contact& contact = contacts_[peer];
  const auto found = std::ranges::find(contact.attempts, reply.header.call, &Attempt::number);
  if (found == contact.attempts.end()) return;
  const Attempt attempt = *found;
  contact.attempts.erase(found);
  // The server is not to blame for the time that its reply lay unread.
  if (reply.arrived < attempt.sent || reply.arrived > now) reply.arrived = now;
  const ShardReplyHeader header = PeekAtHeader(reply);
  if (reply.header.code == Code::kOk) LearnOfLoad(contact, attempt, header, reply.arrived);
  if ((header.flags & ShardReplyHeader::kLate) != 0) {
    reply.header.code = Code::kDeadlineExceeded;
    reply.payload = Bytes::Copy(AsBytes(contact.kind == PeerKind::kNode ? kLateAtNode : kLateAtRouter));
  }
  Learn(peer, attempt, reply, header, now);
  if (attempt.asker != nullptr) return attempt.asker->OnReply(attempt.slot, peer, std::move(reply), now);
  --contact.abandoned;
}

void Contacts::Learn(PeerId peer, const Attempt& attempt, const Frame& reply, const ShardReplyHeader& header,
                     Time now) {
  Contact& contact = contacts_[peer];
  contact.heard_at = now;
  contact.said = reply.health;
  if (reply.health == Health::kOverloaded) contact.busy_until = now + (2 * tuning::kSilence);
  if (attempt.is_probe) {
    contact.has_lapsed &= reply.arrived > attempt.late_at;
    return;
  }

  const Code code = reply.header.code;
  const Duration latency = reply.arrived - attempt.sent;
  if (code != Code::kOk || attempt.asker == nullptr)
    remarks_[peer] = Remark::Of(reply.status(), reply.payload, latency, now);
  const bool is_shed =
      (code == Code::kDeadlineExceeded || code == Code::kOverloaded) && reply.reason == Reason::kNone;
  const bool is_too_late = code == Code::kOk && now > attempt.started + attempt.time;
  if ((is_shed || is_too_late) && attempt.time != 0ns && !attempt.is_outrun) {
    const bool was_queued = header.waited_us * 4us > latency || 4 * (now - reply.arrived) > attempt.time;
    pacing_.OnMissed(attempt.sent, attempt.time, now, is_shed || was_queued);
  }
  if (code == Code::kVersionUnavailable) contact.lags_since = std::min(contact.lags_since, attempt.sent);
  if (ShowsALack(reply, header)) {
    if (attempt.is_owed_rows && !IsOnlyLagging(peer, reply.status(), now))
      NoteLack(contact, attempt.time, now);
    return;
  }
  // A router that runs out of time may have waited for a shard, and not in its own queue.
  const bool came_through_queue =
      code == Code::kOk || code == Code::kOverloaded ||
      (code == Code::kDeadlineExceeded &&
       (contact.kind == PeerKind::kNode || (header.flags & ShardReplyHeader::kLate) != 0));
  if (came_through_queue) contact.busy_until = std::max(contact.busy_until, now + (2 * latency));
  if (code == Code::kDeadlineExceeded || is_shed) NoteLapse(peer, now);
  // Probes skip its queue, so they come no oftener than it kept this call.
  if (is_shed && code == Code::kOverloaded && latency >= tuning::kSilence) {
    Duration wait{};
    while (wait < std::min(latency, Backoff::kLongest / 2)) wait = contact.probes.Next(random_);
    contact.probe_at = now + std::min(latency, Backoff::kLongest) + wait;
  }
  if (code != Code::kOk) return;

  contact.lags_since = kNever;
  if (contact.kind == PeerKind::kNode) contact.lacks_until = {};  // a router may still lack other shards
  if (contact.kind == PeerKind::kRouter && replies_on_trial_ > 0) --replies_on_trial_;
  // One that has little to do, and yet was outrun, may be starved of its processor.
  const bool was_only_busy = header.crowded != 0 || attempt.asker != nullptr;
  if (reply.arrived - (was_only_busy ? header.waited_us * 1us : 0ns) <= attempt.late_at) {
    contact.has_lapsed = false;
    if (contact.said == Health::kServing) contact.probes.Reset();
  }
  if (attempt.asker == nullptr) return;
  // Only step by step, so that one pause does not make it seem busy.
  const Duration sample = std::clamp<Duration>(latency - hedging_.ExcessOf(contact.kind, attempt.bytes), 0ns,
                                               (4 * contact.usual) + tuning::kSoonestHedge);
  contact.usual += (sample - contact.usual) / (sample > contact.usual ? 2 : 8);
  hedging_.OnAnswered(contact.kind, attempt.bytes, std::min(latency, 2 * (attempt.late_at - attempt.sent)));
}

void Contacts::LearnOfLoad(Contact& contact, const Attempt& attempt, const ShardReplyHeader& header,
                           Time now) {
  if (attempt.is_probe || (header.flags & ShardReplyHeader::kSuperseded) != 0) return;
  contact.queue = header.advice.queue_us * 1us;
  if (header.crowded != 0 && (!contact.is_crowded || now >= contact.crowded_until)) {
    contact.crowded_until = now + std::chrono::duration_cast<Duration>(tuning::kMeanTimeSpread *
                                                                       -std::log1p(-random_.Fraction()));
  }
  contact.is_crowded = header.crowded != 0 || now < contact.crowded_until;
  pacing_.Hear(attempt.shard, header.advice, now);
  if (contact.kind == PeerKind::kRouter && attempt.time != 0ns) JudgeRouters(attempt, header, now);
}

// A slow reply counts only if it was asked for after the last came, so a pause gives one. Just after a
// detour, two are enough for the next.
void Contacts::JudgeRouters(const Attempt& attempt, const ShardReplyHeader& header, Time now) {
  if (attempt.sent < detour_until_ || (router_slow_at_ != kNever && attempt.sent < router_slow_at_)) return;
  const Duration own_delay = (header.flags & ShardReplyHeader::kLate) != 0
                                 ? header.waited_us * 1us
                                 : now - attempt.sent - (header.router.called_us * 1us);
  if (own_delay * tuning::kTimePerRouter <= attempt.time && header.crowded == 0) {
    router_slow_at_ = kNever;
  } else if (std::exchange(router_slow_at_, now) == kNever) {
    const double patience = now < detour_until_ + tuning::kShortestDetour ? 0 : 1 + (2 * random_.Fraction());
    leave_at_ = now + std::chrono::duration_cast<Duration>(tuning::kSoonestDetour * patience);
  } else if (now >= leave_at_) {
    if (now > detour_until_ + tuning::kLongestDetour) detour_ = {};
    detour_ = std::clamp(4 * detour_, tuning::kShortestDetour, tuning::kLongestDetour);
    pacing_.Hear(kAnyShard, {}, now);
    detour_until_ = now + std::chrono::duration_cast<Duration>(detour_ * (1 + random_.Fraction()));
  }
}

}  // namespace sheaf
