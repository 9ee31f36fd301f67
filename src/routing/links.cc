#include "routing/links.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr uint64_t kOpeningProbe = 0;  // no attempt has this number
constexpr Duration kDialTimeout = 5s;
constexpr Duration kFirstBackOff = 10ms;
constexpr int kMaxDoublings = 5;

}  // namespace

Links::Links(EventLoop& loop, Options options)
    : loop_(loop), options_(std::move(options)), caller_(*this, options_.defences, options_.counters) {}

Links::~Links() {
  loop_.Cancel(tick_timer_);
  for (Link& link : links_) Hang(link);
}

void Links::Keep(const std::vector<Peer>& peers, std::vector<PeerId> wanted, size_t enough) {
  links_.resize(peers.size());
  std::vector<std::optional<SocketAddress>> addresses(peers.size());
  for (const PeerId peer : wanted) addresses[peer] = peers[peer].address;
  for (PeerId peer = 0; peer < peers.size(); ++peer) {
    Link& link = links_[peer];
    if (link.address == addresses[peer]) continue;
    Hang(link);
    link = {.name = peers[peer].info.name, .address = addresses[peer]};
    caller_.OnDisconnected(peer, Error(Code::kUnavailable, link.name, " has moved"), Now());
  }
  wanted_ = std::move(wanted);
  enough_ = enough;
  DialAsNeeded();
  Rearm();
}

bool Links::any_connected() const { return std::ranges::any_of(links_, &Link::ready); }

bool Links::settled() const {
  return std::ranges::none_of(
      links_, [](const Link& link) { return link.connection && !link.ready && link.failures == 0; });
}

void Links::DialAsNeeded() {
  size_t promising = 0;
  for (const PeerId peer : wanted_) {
    if (promising >= enough_) return;
    const Link& link = links_[peer];
    if (!link.connection && !link.waiting) link.address ? Dial(peer) : WaitBeforeDialling(peer);
    if (link.connection && link.failures == 0) ++promising;
  }
}

void Links::Dial(PeerId peer) {
  Link& link = links_[peer];
  Connection::Handlers handlers{
      .on_frame = [this, peer](Connection&, Frame frame) { OnFrame(peer, std::move(frame)); },
      .on_close = [this, peer](const Status& why) { OnFailure(peer, why); },
      .pacer = &pacer_};
  auto dialled =
      Connection::Dial(loop_, link.address.value_or(SocketAddress()), options_.security, std::move(handlers));
  if (!dialled.ok()) {
    last_error_ = dialled.status().Within(link.name);
    return WaitBeforeDialling(peer);
  }
  link.connection = *std::move(dialled);
  link.connection->Send(options_.type, kOpeningProbe, {});
  link.timer =
      loop_.After(kDialTimeout, [this, peer] { OnFailure(peer, Error(Code::kUnavailable, "no answer")); });
}

void Links::OnFrame(PeerId peer, Frame frame) {
  Link& link = links_[peer];
  if (link.ready) {
    pacer_.NoteWork(loop_.turn_began());
    caller_.OnReply(peer, std::move(frame), Now());
  } else if (frame.header.code == Code::kPermissionDenied) {
    return OnFailure(peer, frame.status());
  } else {
    loop_.Cancel(link.timer);
    link.ready = true;
    link.failures = 0;
    caller_.OnConnected(peer, Now());
  }
  Rearm();
}

void Links::OnFailure(PeerId peer, const Status& why) {
  last_error_ = why.Within(links_[peer].name);
  Reconnect(peer);
  caller_.OnDisconnected(peer, last_error_, Now());
  DialAsNeeded();
  Rearm();
}

void Links::Send(PeerId peer, uint64_t attempt, const Payload& payload) {
  links_[peer].connection->Send(options_.type, attempt, payload);
}

void Links::Reconnect(PeerId peer) {
  Hang(links_[peer]);
  WaitBeforeDialling(peer);
}

void Links::Hang(Link& link) {
  loop_.Cancel(link.timer);
  if (link.connection) std::exchange(link.connection, nullptr)->Close();
  link.ready = false;
}

void Links::WaitBeforeDialling(PeerId peer) {
  Link& link = links_[peer];
  const Duration longest = kFirstBackOff * (1 << link.failures);
  link.failures = std::min(link.failures + 1, kMaxDoublings);
  link.waiting = true;
  options_.on_failure(peer);
  link.timer = loop_.After((longest / 2) + Duration(random_.Below(longest.count() / 2)), [this, peer] {
    links_[peer].waiting = false;
    DialAsNeeded();
  });
}

void Links::Rearm() {
  const Time when = std::min(caller_.next_tick(), options_.next_tick ? options_.next_tick() : kNever);
  if (std::exchange(tick_at_, when) == when) return;
  loop_.Cancel(tick_timer_);
  if (when == kNever) return;
  tick_timer_ = loop_.At(when, [this] {
    tick_at_ = kNever;
    // Replies that came after the loop last looked at its sockets have not been seen, so are not late.
    caller_.Tick(loop_.turn_began());
    if (options_.tick) options_.tick(loop_.turn_began());
    Rearm();
  });
}

}  // namespace sheaf
