#include "grpc/reply_order.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace sheaf {

uint64_t ReplyOrder::Floor(const std::string& model) const {
  const auto found = models_.find(model);
  return found == models_.end() ? 0 : found->second.floor;
}

void ReplyOrder::Add(const std::string& model, uint64_t version, int32_t call, std::function<void()> send) {
  Model& own = models_[model];
  if (std::exchange(own.floor, version) != version) own.floor_since = Now();
  const bool is_turn =
      own.answers.empty() || (own.answers.back().version == version && !own.answers.back().send);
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
  std::list<Answer>& answers = place.mapped().first->answers;
  answers.erase(place.mapped().second);
  if (answers.empty() || !answers.back().send) return;
  std::vector<std::function<void()>> due;
  for (Answer& answer : answers) {
    if (answer.version != answers.front().version) break;
    if (answer.send) due.push_back(std::exchange(answer.send, nullptr));
  }
  for (const auto& send : due) send();
}

}  // namespace sheaf
