#include "shard/address_guard.h"

#include <future>

#include "base/random.h"

namespace sheaf {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kInterval = 2s;

}  // namespace

AddressGuard::AddressGuard(const NodeInfo& self, Security security)
    : address_(self.address),
      token_{self.name, RandomSeed()},
      rpc_(loop_, std::move(security), {.expected = AnyOf(Role::kShard)}) {}

void AddressGuard::Route(Server& server) const {
  server.Handle(kGetProcessToken, kControllerRight,
                [token = token_, called = called_by_leader_](const Bytes& asker, const Responder& responder) {
                  const Result<ProcessToken> theirs = Decode<ProcessToken>(asker);
                  if (theirs.ok() && theirs->name.empty()) *called = true;
                  responder.Reply(token);
                });
  server.AllowUnfounded({kGetProcessToken});
}

void AddressGuard::Ask(std::function<void(const Result<ProcessToken>&)> done) {
  rpc_.CallMessage<ProcessToken>(address_, kGetProcessToken, token_, kPatience, std::move(done));
}

Status AddressGuard::Judge(const Result<ProcessToken>& answer) const {
  if (!answer.ok() || answer->name != token_.name || answer->draw == token_.draw) return {};
  return Error(Code::kConflict, "another node named ", token_.name, " already answers at ", address_,
               ": give this one a name and an `advertise` of its own");
}

Status AddressGuard::Check() {
  const auto verdict = std::make_shared<std::promise<Status>>();
  std::future<Status> judged = verdict->get_future();
  Ask([this, verdict](const Result<ProcessToken>& answer) { verdict->set_value(Judge(answer)); });
  return judged.get();
}

void AddressGuard::Watch(std::function<void()> on_taken) {
  Ask([this, on_taken = std::move(on_taken)](const Result<ProcessToken>& answer) {
    missed_itself_ = !answer.ok() || answer->draw != token_.draw;
    found_ = Judge(answer);
    if (!found_.ok()) return on_taken();
    loop_.After(kInterval, [this, on_taken] { Watch(on_taken); });
  });
}

Status AddressGuard::Stop() {
  loop_.Stop();
  return found_;
}

}  // namespace sheaf
