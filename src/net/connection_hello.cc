// How a Connection says hello, and keeps to what was said.
#include <algorithm>

#include "base/log.h"
#include "base/status.h"
#include "net/connection.h"

namespace sheaf {

Hello Connection::OwnHello() const {
  Hello hello = security_.identity().hello();
  hello.intent = intent_;
  hello.release = OwnRelease();
  hello.in_doubt = MayBeStale(security_.identity().health());
  return hello;
}

void Connection::TransmitHello(const Hello& hello) {
  const Payload payload = Encode(hello);
  Transmit(MakeFrameHeader(kHello, 0, Code::kOk, payload), payload.bytes);
}

void Connection::Greet() {
  const std::lock_guard lock(mutex_);
  if (intent_.purpose == 0 && !early_.empty()) intent_.purpose = early_.front().header.type;
  changes_announced_ = security_.identity().changes();
  TransmitHello(OwnHello());
}

// False if the peer now belongs to another cluster. The loop is then about to close the connection.
bool Connection::AnnounceChange() {
  const uint64_t changes = security_.identity().changes();
  if (changes == changes_announced_) return true;
  const Hello own = OwnHello();
  if (own.cluster.Contradicts(peer_.cluster)) return false;
  changes_announced_ = changes;
  TransmitHello(own);
  return true;
}

Status Connection::OnHello(const Frame& frame) {
  if (frame.header.type == kRefusal) SHEAF_TRY(frame.status());
  if (frame.header.type != kHello) return Error(Code::kCorrupt, "the peer did not begin with a hello");
  SHEAF_ASSIGN(Hello peer, Decode<Hello>(frame.payload));
  // These go into logs and onto terminals.
  if (std::ranges::any_of(peer.name + peer.cluster.name + peer.refusal,
                          [](unsigned char c) { return c < ' '; })) {
    return Error(Code::kCorrupt, "a hello with control characters");
  }

  LocalIdentity& identity = security_.identity();
  if (!open_) identity.Observe(weak_from_this());
  if (!accepted_ && !Judge(peer)) identity.NoteAnswer(peer.cluster);
  changes_judged_ = identity.changes();
  if (const std::optional<Refusal> refusal = Judge(peer)) return Refuse(*refusal);
  {
    const std::lock_guard lock(mutex_);
    peer_ = std::move(peer);
  }
  if (open_) return {};
  SHEAF_TRY(TakePlace());
  BecomeOpen();
  return {};
}

Status Connection::TakePlace() {
  if (!accepted_ && OwnHello().role == Role::kClient) return {};  // the host's descriptors are its own affair
  ConnectionQuota& quota = ConnectionQuota::OfProcess();
  Status admitted;
  if (accepted_ && peer_.role == Role::kClient) {
    admitted = quota.Admit(place_, socket_, peer_holder(), peer_host_);
    if (!admitted.ok() && keys_ && (peer_rights() & kAdminRight) != 0 && quota.AdmitAdministrator(place_))
      return {};
  } else {
    if (accepted_ && peer_.role == Role::kRouter && OwnHello().role == Role::kShard)
      admitted = quota.CheckRoomForRouter();
    if (admitted.ok()) quota.Exempt(place_);
  }
  if (!admitted.ok()) SendLastWord(admitted.message(), Code::kUnavailable);
  return admitted;
}

std::optional<Refusal> Connection::Judge(const Hello& peer) const {
  const Hello own = OwnHello();
  if (std::optional<Refusal> refusal = CheckHello(own, peer, security_.identity().catalog_level()))
    return refusal;
  if (own.cluster.Contradicts({.name = peer_grant_.cluster})) {
    return Refusal{Refusal::Kind::kCertificate, peer,
                   Cat("the certificate of ", peer.Who(), " is for the cluster ", peer_grant_.cluster,
                       ", and ", own.Who(), " belongs to ", own.cluster.name)};
  }
  if (peer.role != Role::kClient && (peer_rights() & RightsFor(peer.role)) == 0) {
    return Refusal{Refusal::Kind::kCertificate, peer,
                   Cat("the certificate of ", peer.Who(), " lacks the ", DescribeRights(RightsFor(peer.role)),
                       " right")};
  }
  return std::nullopt;
}

void Connection::BecomeOpen() {
  if (accepted_) Greet();
  {
    const std::lock_guard lock(mutex_);
    open_ = true;
    for (const Outgoing& frame : std::exchange(early_, {})) {
      unsent_bytes_ -= frame.payload.size();
      if (AnnounceChange()) Transmit(frame.header, frame.payload);
    }
  }
  if (handlers_.on_open) handlers_.on_open(*this);
}

void Connection::OnClusterChanged() {
  const std::lock_guard lock(mutex_);
  if (!socket_.valid()) return;
  loop_->Post([self = shared_from_this(), loop = loop_] {
    {
      const std::lock_guard still(self->mutex_);
      if (self->loop_ != loop || !self->socket_.valid()) return;  // one that moves reconsiders on arrival
      if (!self->open_) return;  // It has gone on to another address, and may be shaking hands.
      if (self->AnnounceChange() && self->changes_judged_ == self->changes_announced_) return;
    }
    self->FailUnless(self->Reconsider());
  });
}

Status Connection::Reconsider() {
  const uint64_t changes = security_.identity().changes();
  if (std::exchange(changes_judged_, changes) == changes) return {};
  if (const std::optional<Refusal> refusal = Judge(peer_)) return Refuse(*refusal);
  const std::lock_guard lock(mutex_);
  AnnounceChange();
  return {};
}

Status Connection::Refuse(const Refusal& refusal) {
  if (refusal.peer.refusal.empty()) {
    const std::lock_guard lock(mutex_);
    Hello own = OwnHello();
    own.refusal = refusal.why.substr(0, kMaxHelloBytes / 2);
    TransmitHello(own);
  }
  if (security_.identity().NoteRefusal(refusal) && accepted_) LogWarning("refused a caller: ", refusal.why);
  if (handlers_.on_refusal && (open_ || other_addresses_.empty())) handlers_.on_refusal(refusal);
  return {Code::kUnavailable, refusal.why};
}

}  // namespace sheaf
