#include "shard/address_guard.h"

#include <future>

namespace sheaf {
namespace {

constexpr Duration kInterval = 2s;

}  // namespace

AddressGuard::AddressGuard(const NodeInfo& self, const Security& security)
    : address_(self.address), reachability_(security, Role::kShard, self) {}

Status AddressGuard::Judge(const Result<ProcessToken>& answer) const {
  const ProcessToken& own = reachability_.token();
  if (!answer.ok() || answer->name != own.name || answer->draw == own.draw) return {};
  return Error(Code::kConflict, "another node named ", own.name, " already answers at ", address_,
               ": give this one a name and an `advertise` of its own");
}

Status AddressGuard::Check() {
  const auto verdict = std::make_shared<std::promise<Status>>();
  std::future<Status> judged = verdict->get_future();
  reachability_.Call(
      address_, [this, verdict](const Result<ProcessToken>& answer) { verdict->set_value(Judge(answer)); });
  return judged.get();
}

void AddressGuard::Watch(std::function<void()> on_taken) {
  reachability_.Call(address_, [this, on_taken = std::move(on_taken)](const Result<ProcessToken>& answer) {
    missed_itself_ = !answer.ok() || answer->draw != reachability_.token().draw;
    found_ = Judge(answer);
    if (!found_.ok()) return on_taken();
    reachability_.loop().After(kInterval, [this, on_taken] { Watch(on_taken); });
  });
}

Status AddressGuard::Stop() {
  reachability_.loop().Stop();
  return found_;
}

}  // namespace sheaf
