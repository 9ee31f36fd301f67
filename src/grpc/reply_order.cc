#include "grpc/reply_order.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace sheaf {

uint64_t ReplyOrder::Floor(const std::string& model) const {
  const auto found = models_.find(model);
  return found == models_.end() ? 0 : found->second.floor;
}

Uid ReplyOrder::OriginRead(const std::string& model) const {
  const auto found = models_.find(model);
  return found == models_.end() ? Uid() : found->second.origin;
}

void ReplyOrder::SetOriginRead(const std::string& model, const Uid& origin) {
  const Uid before = std::exchange(models_[model].origin, origin);
  if (!before.empty() && before != origin) ResetFloor(model);
}

void ReplyOrder::Add(const std::string& model, uint64_t version, int32_t call, std::function<void()> send) {
  Model& own = models_[model];
  if (std::exchange(own.floor, version) != version) own.floor_since = Now();
  if (own.sendable == 0) own.sendable = version;
  const bool is_turn = version == own.sendable && (own.answers.empty() || !own.answers.back().send);
  places_[call] = {&own, own.answers.insert(own.answers.end(), {version, call, is_turn ? nullptr : send})};
  if (is_turn) send();
}

bool ReplyOrder::IsDispensable(Time known_until) const {
  return std::ranges::all_of(models_, [&](const auto& entry) {
    return entry.second.floor_since <= known_until && !entry.second.relies_on_origin;
  });
}

std::vector<int32_t> ReplyOrder::HoldingUp() const {
  std::vector<int32_t> calls;
  for (const auto& [name, model] : models_) {
    if (model.answers.empty() || !model.answers.back().send) continue;
    for (auto answer = model.answers.begin(); !answer->send; ++answer) calls.push_back(answer->call);
  }
  return calls;
}

void ReplyOrder::OnEnded(int32_t call) {
  const auto place = places_.extract(call);
  if (!place) return;
  Model& model = *place.mapped().first;
  model.answers.erase(place.mapped().second);
  SendDue(model);
}

bool ReplyOrder::AwaitsReceipt() const {
  return std::ranges::any_of(models_, [](const auto& entry) { return entry.second.awaits_receipt(); });
}

bool ReplyOrder::TakeReceiptRequest() {
  if (has_asked_for_receipt_ || !AwaitsReceipt()) return false;
  for (auto& [name, model] : models_) model.receipt_is_coming = model.awaits_receipt();
  return has_asked_for_receipt_ = true;
}

void ReplyOrder::OnReceipt() {
  has_asked_for_receipt_ = false;
  for (auto& [name, model] : models_) {
    if (!std::exchange(model.receipt_is_coming, false) || model.answers.empty()) continue;
    model.sendable = model.answers.front().version;
    SendDue(model);
  }
}

void ReplyOrder::SendDue(Model& model) {
  if (model.answers.empty() || !model.answers.back().send) return;
  std::vector<std::function<void()>> due;
  for (Answer& answer : model.answers) {
    if (answer.version != model.sendable) break;
    if (answer.send) due.push_back(std::exchange(answer.send, nullptr));
  }
  for (const auto& send : due) send();
}

}  // namespace sheaf
