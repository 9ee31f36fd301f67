#include "flight/dialling.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/log.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr const char* kNoGreeting = "it is silent, with no answer to a new connection";
constexpr const char* kWentSilent = "it went silent while connected";

// Not std::error_category::message(), whose memory cannot come from the reserve.
bool IsForLackOfDescriptors(const Status& why) {
  std::array<char, 128> text{};
  return why.message().ends_with(strerror_r(EMFILE, text.data(), text.size()));
}

}  // namespace

Dialling::~Dialling() {
  counts_.other_files -= room_.other_files;
  for (PeerId peer = 0; peer < links_.size(); ++peer) {
    if (!IsLinked(peer)) continue;
    transport_.Close(peer);
    --counts_.links;
  }
}

void Dialling::SetPeers(std::shared_ptr<const std::vector<Peer>> peers, Time now) {
  contacts_.Resize(peers->size());
  links_.resize(contacts_.size());
  const std::shared_ptr<const std::vector<Peer>> before = std::exchange(peers_, std::move(peers));
  for (PeerId peer = 0; peer < std::min(before->size(), peers_->size()); ++peer) {
    if ((*before)[peer].info.address == PeerAt(peer).info.address) continue;
    Close(peer, Error(Code::kUnavailable, PeerAt(peer).info.name, " has moved"), /*was_silent=*/false, now);
    links_[peer] = {.is_wanted = links_[peer].is_wanted, .backoff = Backoff()};
    TickBy(now);
  }
}

void Dialling::Want(std::vector<PeerId> routers, size_t enough, std::vector<Wish> nodes) {
  for (Link& link : links_) link.is_wanted = false;
  for (const Wish& wish : nodes) links_[wish.node].is_wanted = true;
  routers_ = std::move(routers);
  enough_routers_ = enough;
  nodes_ = std::move(nodes);
  next_tick_ = {};
}

void Dialling::NeedOneOf(std::span<const PeerId> peers, Time now) {
  const auto is_recent = [&](PeerId peer) { return now - links_[peer].dialled_at < tuning::kRetryInterval; };
  // Short of descriptors, a second link would only displace another call's first.
  const bool is_short = counts_.links >= room_.usual;
  const auto is_promising = [&](PeerId peer) {
    const Link& link = links_[peer];
    const Duration age = now - link.dialled_at;
    return link.is_opening && (is_recent(peer) || (is_short && age < tuning::kSilence) ||
                               (age < tuning::kGreetingsAwaited * greeting_ && IsUnderWay(peer, now)));
  };
  if (std::ranges::any_of(peers, is_promising)) return;
  if (IsInACrowd(now) && (DialsUnderWay(now) >= DialsAtOnce() || AwaitsARouter(now))) return;
  std::optional<PeerId> stalest;
  for (const PeerId peer : peers) {
    if (IsLinked(peer) || is_recent(peer)) continue;
    if (!stalest || links_[peer].dialled_at < links_[*stalest].dialled_at) stalest = peer;
  }
  if (stalest && MakeRoom(now)) Dial(*stalest, now);
}

// At the limit, the node that has been idle or silent for longest makes way.
bool Dialling::MakeRoom(Time now) {
  if (counts_.links < MostLinks(now)) return true;
  std::optional<PeerId> oldest;
  Time oldest_use = now - tuning::kSilence;
  for (PeerId peer = 0; peer < links_.size(); ++peer) {
    if (!IsLinked(peer) || PeerAt(peer).kind == PeerKind::kRouter) continue;
    const Contacts::Contact& contact = contacts_[peer];
    const Time used = links_[peer].is_opening ? links_[peer].dialled_at
                      : contact.attempts.empty()
                          ? contact.heard_at
                          : std::max(now - contact.Silence(now), transport_.LastArrival(peer));
    if (used >= oldest_use) continue;
    oldest = peer;
    oldest_use = used;
  }
  if (oldest) Close(*oldest, {Code::kUnavailable, "its descriptor was needed"}, /*was_silent=*/true, now);
  return oldest.has_value();
}

void Dialling::Dial(PeerId peer, Time now) {
  Link& link = links_[peer];
  link.dialled_at = now;
  if (const Status dialled = transport_.Open(peer, PeerAt(peer)); !dialled.ok())
    return Fail(peer, dialled, /*was_silent=*/false, now);
  link.is_opening = true;
  if (link.failure.ok()) {
    link.new_until = now + tuning::kSilence;
    // So each round of dials that nobody greets lasts twice as long as the one before.
    ungreeted_since_ = std::min(ungreeted_since_, now);
    link.overdue_at =
        now + std::max(tuning::kSilence, tuning::kGreetingsAwaited * greeting_) + (now - ungreeted_since_);
  }
  ++counts_.links;
  ++linked_;
  TickBy(now + tuning::kSilence);
}

void Dialling::OnOpen(PeerId peer, Time now) {
  Link& link = links_[peer];
  if (!IsLinked(peer)) {
    ++counts_.links;
    ++linked_;
  }
  if (std::exchange(link.is_opening, false)) NoteGreeting(now - link.dialled_at, now);
  ungreeted_since_ = kNever;
  link.opened_at = now;
  link.backoff.Reset();
  if (!std::exchange(link.failure, {}).ok()) LogInfo(NameOf(peer), " is back");
  contacts_.OnOpen(peer, PeerAt(peer).kind, now);
  TickBy(now);
}

void Dialling::NoteGreeting(Duration took, Time now) {
  // Only step by step, so that one pause does not pass for a crowd.
  const Duration sample = std::min(took, (2 * greeting_) + tuning::kSilence / tuning::kGreetingsAwaited);
  greeting_ += (sample - greeting_) / (sample > greeting_ ? 2 : 4);
  spares_from_ =
      std::min(std::max(spares_from_, now - tuning::kLongestRest) + (tuning::kTimePerSpare * sample),
               now + tuning::kLongestRest);
}

void Dialling::OnClosed(PeerId peer, const Status& why, Time now) {
  Fail(peer, why, /*was_silent=*/false, now);
  TickBy(now);
}

void Dialling::Close(PeerId peer, const Status& why, bool was_silent, Time now) {
  if (!IsLinked(peer)) return;
  transport_.Close(peer);
  --counts_.links;
  --linked_;
  links_[peer].is_opening = false;
  contacts_.OnClosed(peer, why, was_silent, now);
}

void Dialling::Fail(PeerId peer, const Status& why, bool was_silent, Time now) {
  Link& link = links_[peer];
  const bool was_open = contacts_[peer].is_open;
  link.new_until = {};
  if (FirstDialledAt(peer) != kNever) ungreeted_since_ = kNever;
  last_failure_ = why.Within(PeerAt(peer).info.name);
  if (std::exchange(link.failure, why).ok()) {
    link.failed_at = was_open ? now - contacts_[peer].Silence(now) : link.dialled_at;
    LogWarning(was_open ? "lost " : "cannot reach ", NameOf(peer), ": ", why.message());
  }
  if (IsForLackOfDescriptors(why)) counts_.NoteShortage(now);
  Close(peer, last_failure_, was_silent, now);
  // In a rolling restart, the server that has just gone waited for the last one to be back.
  if (was_open) {
    for (Link& other : links_) other.retry_at = std::min(other.retry_at, other.dialled_at + tuning::kSilence);
  }
  link.retry_at = now + link.backoff.Next(random_);
  TickBy(link.retry_at);
}

void Dialling::Advance(Time now) {
  if (now < next_tick_) return;
  next_tick_ = kNever;
  const bool routers_serve = DialRouters(now);
  // Some room is left for calls in need.
  const size_t most = MostLinks(now);
  const size_t room = std::min(
      {routers_serve ? room_.usual : SIZE_MAX, most - (most / 8), counts_.MostLinksAheadOfNeed(now)});
  // A link that is no longer wanted must leave room for one that is.
  for (PeerId peer = 0; peer < links_.size(); ++peer) {
    if (IsLinked(peer)) Sweep(peer, counts_.links + (links_[peer].is_wanted ? 0 : 1) > room, now);
  }
  DialNodes(room, now);
}

// After a cut, TCP may take as long again to try once more. So such a link is replaced whether or not calls
// wait on it. A paused or busy server loses no packets, and a handshake would only slow it more.
void Dialling::Sweep(PeerId peer, bool is_short_of_room, Time now) {
  const Link& link = links_[peer];
  const Contacts::Contact& contact = contacts_[peer];
  if (link.is_opening || !contact.attempts.empty()) {
    const Duration silence = link.is_opening ? now - link.dialled_at : contact.Silence(now);
    const bool may_be_cut = silence > (link.is_opening ? tuning::kDialIsCut : tuning::kOpenLinkIsCut);
    if (silence > tuning::kLongestSilence || (may_be_cut && !transport_.ReachesMachine(peer)))
      return Fail(peer, {Code::kUnavailable, link.is_opening ? kNoGreeting : kWentSilent}, true, now);
    // It gets the chance to say that it is only busy, or to show that it has been cut off since.
    if (!link.is_opening && silence >= tuning::kSilence) contacts_.Probe(peer, now);
    return TickBy(now + tuning::kSilence);
  }
  const bool is_spare = is_short_of_room && contact.kind == PeerKind::kNode;
  if (is_spare || !link.is_wanted) {
    const Time close_at = contact.heard_at + (is_spare ? tuning::kOpenLinkIsCut : tuning::kUnusedLinkLasts);
    if (now >= close_at) return Close(peer, {Code::kUnavailable, "it was unused"}, false, now);
    TickBy(close_at);
  }
  // Other threads may come to need the room, so an idle one looks too.
  if (room_.most != SIZE_MAX && contact.kind == PeerKind::kNode) TickBy(now + tuning::kOpenLinkIsCut);
}

bool Dialling::DialRouters(Time now) {
  size_t promising = 0;
  bool is_dialling = false;
  for (const PeerId router : routers_) {
    Link& link = links_[router];
    link.is_wanted = promising < enough_routers_;
    if (!link.is_wanted) continue;
    // Routers are few, so a crowd is thickest there.
    const bool is_paced = promising > 0 && nodes_.size() >= tuning::kFewLinks;
    const Time from = std::max(link.retry_at, is_paced ? spares_from_ : now);
    if (!IsLinked(router) && !(is_paced && is_dialling)) now >= from ? Dial(router, now) : TickBy(from);
    is_dialling |= IsUnderWay(router, now);
    if (IsUnderWay(router, now) || contacts_.StandingOf(router, now) < Standing::kUnhealthy) ++promising;
  }
  return promising > 0;
}

// A dial that no machine has taken costs nobody anything, and must not hold up those to other zones.
bool Dialling::IsUnderWay(PeerId peer, Time now) const {
  const Time dialled_at = FirstDialledAt(peer);
  if (dialled_at == kNever) return false;
  return now - dialled_at < tuning::kSilence ||
         (now < links_[peer].overdue_at && transport_.ReachesMachine(peer));
}

bool Dialling::IsInACrowd(Time now) const {
  return linked_ >= tuning::kFewLinks &&
         (greeting_ > tuning::kRetryInterval || ungreeted_since_ < now - tuning::kSilence);
}

bool Dialling::AwaitsARouter(Time now) const {
  const auto is_open = [&](PeerId router) { return contacts_[router].is_open; };
  const auto has_taken_a_dial = [&](PeerId router) {
    return FirstDialledAt(router) != kNever && transport_.ReachesMachine(router);
  };
  // Routers that are only paused leave the nodes quick.
  return greeting_ > tuning::kRetryInterval && IsInACrowd(now) && std::ranges::none_of(routers_, is_open) &&
         std::ranges::any_of(routers_, has_taken_a_dial);
}

size_t Dialling::DialsUnderWay(Time now) const {
  size_t count = 0;
  for (PeerId peer = 0; peer < links_.size(); ++peer)
    count += IsUnderWay(peer, now) && PeerAt(peer).kind == PeerKind::kNode ? 1 : 0;
  return count;
}

void Dialling::DialNodes(size_t room, Time now) {
  const auto is_down = [&](PeerId node) {
    return links_[node].is_next && !contacts_[node].is_open && HasTried(node) && !IsUnderWay(node, now);
  };
  size_t under_way = DialsUnderWay(now);
  has_undialled_ = false;
  for (const Wish& wish : nodes_) links_[wish.node].is_next = links_[wish.node].is_wanted = false;
  for (const auto& [node, backs, is_standby] : nodes_) {
    Link& link = links_[node];
    const bool is_next = !backs || is_down(*backs);
    if (is_standby && !is_next) continue;
    link.is_next |= is_next;
    link.is_wanted = true;
    if (IsLinked(node)) continue;
    const bool is_new = link.failure.ok();
    const bool is_paced =
        !routers_.empty() && linked_ >= tuning::kFewLinks && (is_standby || !is_next || !is_new);
    if (counts_.links >= (is_standby ? room / 2 : room)) {
      TickBy(now + tuning::kOpenLinkIsCut);
    } else if (const Time from = std::max(link.retry_at, is_paced ? spares_from_ : now); now < from) {
      TickBy(from);
    } else if (is_new && under_way >= (is_paced ? 1 : DialsAtOnce())) {
      has_undialled_ = true;
    } else {
      Dial(node, now);
      under_way += FirstDialledAt(node) != kNever ? 1 : 0;
    }
  }
}

Time Dialling::LostSince(PeerId peer, Time now) const {
  const Contacts::Contact& contact = contacts_[peer];
  if (!contact.is_open) return links_[peer].failure.ok() ? FirstDialledAt(peer) : links_[peer].failed_at;
  const Duration silence = contact.Silence(now);
  return contact.IsSilentAfter(silence, now) ? now - silence : kNever;
}

Status Dialling::FailureOf(PeerId peer, Time now) const {
  const bool is_slow = FirstDialledAt(peer) <= now - tuning::kSilence;
  return is_slow ? Status(Code::kUnavailable, kNoGreeting) : links_[peer].failure;
}

std::string Dialling::NameOf(PeerId peer) const {
  const NodeInfo& info = PeerAt(peer).info;
  return info.name.ends_with(info.address) ? info.name : Cat(info.name, " at ", info.address);
}

bool Dialling::settled() const {
  return next_tick_ != Time() && !has_undialled_ &&
         std::ranges::none_of(links_, [](const Link& link) { return link.is_opening && link.failure.ok(); });
}

}  // namespace sheaf
