#include "protocol/reachability.h"

#include <algorithm>
#include <utility>

#include "model/read_messages.h"

namespace sheaf {
namespace {

constexpr size_t kConfirmations = 3;
constexpr size_t kMostSilences = 8;
constexpr Duration kPeerPatience = 2s;
constexpr Duration kPauseBetweenRounds = 500ms;

}  // namespace

Reachability::Reachability(const Security& security, Role role, const NodeInfo& self)
    : role_(role),
      address_(self.address),
      token_{self.name, RandomSeed()},
      verdict_(Error(Code::kUnavailable, "finding out whether others reach it at ", self.address)),
      rpc_(loop_, security, {.expected = role == Role::kRouter ? AnyOf(role, Role::kShard) : AnyOf(role)}) {
  // Tokens tell processes apart, and the cluster may be restored while this one runs.
  security.identity().BindToFirstAnswer(false);
}

void Reachability::Route(Server& server) {
  const Rights rights = RightsFor(role_) | kControllerRight;
  const Rights askers = role_ == Role::kShard ? rights | kRouterRight : rights;
  server.Handle(kGetProcessToken, askers, [this](const Bytes& asker, const Responder& responder) {
    const Result<ProcessToken> theirs = Decode<ProcessToken>(asker);
    if (theirs.ok() && theirs->name.empty()) NoteCalled();
    responder.Reply(ProcessToken{token_.name, token_.draw, theirs.ok() ? theirs->padding : ""});
  });
  server.HandleMessage<CallBack>(
      kCallBack, rights, [this](const CallBack& request, const Responder& responder) {
        const auto report = [this, responder,
                             to_node = request.is_to_node](const Result<ProcessToken>& answer) {
          rpc_.CloseUnused();  // The next call must go where the address leads then.
          responder.Reply(CalledBack{answer.status(),
                                     answer.ok() ? ProcessToken{answer->name, answer->draw} : ProcessToken(),
                                     to_node});
        };
        Call(request.address, report, FullPacket().padding,
             request.is_to_node ? kPeerPatience : kCallPatience);
      });
  server.AllowUnfounded({kGetProcessToken, kCallBack});
}

void Reachability::SetPeers(std::vector<NodeInfo> peers) {
  std::erase_if(peers,
                [&](const NodeInfo& peer) { return peer.name == token_.name || peer.address == address_; });
  loop_.Post([this, peers = std::move(peers)] {
    if (!std::exchange(peers_, peers)) BeginRound();
  });
}

void Reachability::Call(const std::string& address, std::function<void(const Result<ProcessToken>&)> done,
                        std::string padding, Duration patience) {
  rpc_.CallMessage<ProcessToken>(address, kGetProcessToken,
                                 ProcessToken{token_.name, token_.draw, std::move(padding)}, patience,
                                 std::move(done));
}

Status Reachability::Check() const {
  const std::lock_guard lock(mutex_);
  return verdict_;
}

void Reachability::BeginRound() {
  unasked_ = *peers_;
  confirmations_ = silences_ = 0;
  objection_ = {};
  AskMorePeers();
}

// Most peers may be long dead, so the more are silent, the more it asks at once.
void Reachability::AskMorePeers() {
  if (!objection_.ok()) return EndRound(objection_);
  if (unasked_.empty() || confirmations_ >= kConfirmations ||
      (confirmations_ > 0 && silences_ >= kMostSilences))
    return confirmations_ > 0 || was_called_ ? EndRound({}) : CallItself();
  awaited_ = std::min(unasked_.size(), kConfirmations - confirmations_ + (kMostSilences * silences_));
  for (size_t left = awaited_; left > 0; --left) {
    const auto drawn = unasked_.begin() + random_.Below(static_cast<uint32_t>(unasked_.size()));
    const NodeInfo peer = std::move(*drawn);
    unasked_.erase(drawn);
    rpc_.CallMessage<CalledBack>(peer.address, kCallBack, CallBack{address_}, kPeerPatience,
                                 std::bind_front(&Reachability::OnCalledBack, this, peer.name));
  }
}

void Reachability::OnCalledBack(const std::string& peer, const Result<CalledBack>& reply) {
  if (reply.ok() && objection_.ok())
    objection_ = reply->failure.ok() ? Judge(reply->answerer, peer) : Judge(reply->failure, peer);
  ++(reply.ok() ? confirmations_ : silences_);
  if (--awaited_ == 0) AskMorePeers();
}

void Reachability::CallItself() {
  Call(address_, [this](const Result<ProcessToken>& answer) { EndRound(Judge(answer, token_.name)); });
}

Status Reachability::Judge(const Result<ProcessToken>& answer, const std::string& caller) const {
  if (answer.ok() && answer->draw == token_.draw) return {};
  return Error(Code::kUnavailable, "it must be reachable at its `advertise` address before it is ready, but ",
               caller, " called ", address_, " and found: ",
               answer.ok() ? Cat("another process, named ", answer->name) : answer.status().message());
}

void Reachability::EndRound(const Status& verdict) {
  rpc_.CloseUnused();
  if (!verdict.ok()) loop_.After(kPauseBetweenRounds, [this] { BeginRound(); });
  const std::lock_guard lock(mutex_);
  verdict_ = verdict;
}

}  // namespace sheaf
