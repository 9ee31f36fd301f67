// Keeps one connection's answers from going back a version, although its calls are answered independently.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "net/hello.h"

namespace sheaf {

// Within a model, no answer is sent until every answer of an older version has left whole, and the caller
// has given a receipt for them. A library that reads two answers at once hands them over in any order.
class ReplyOrder {
 public:
  // The newest version that was added.
  uint64_t Floor(const std::string& model) const;
  // For a cluster that no longer has that version.
  void ResetFloor(const std::string& model) { models_[model].floor = 0; }
  // The origin of the cluster whose numbers the caller knows. Empty until it has been answered.
  Uid OriginRead(const std::string& model) const;
  // Another origin than before resets the floor.
  void SetOriginRead(const std::string& model, const Uid& origin);
  // Whether the last call that named a version left it to the connection to know of which cluster.
  void SetReliesOnOrigin(const std::string& model, bool relies) { models_[model].relies_on_origin = relies; }
  // Whether the caller needs nothing that is kept here, if it and all routers know the floors of that time.
  bool IsDispensable(Time known_until) const;
  // The calls whose answers are being sent, and keep a newer one waiting.
  std::vector<int32_t> HoldingUp() const;

  // Runs `send` now or within a later OnReceipt or OnEnded, unless the call ends first. Not with a version
  // below the floor.
  void Add(const std::string& model, uint64_t version, int32_t call, std::function<void()> send);
  // For any call. Its last byte is on its way, or it is cancelled.
  void OnEnded(int32_t call);

  // Whether an answer waits for nothing but a receipt.
  bool AwaitsReceipt() const;
  // Whether to ask for one now, behind all that has left. One is asked for at a time.
  bool TakeReceiptRequest();
  void OnReceipt();

 private:
  struct Answer {
    uint64_t version = 0;
    int32_t call = 0;
    std::function<void()> send;  // null once it has run
  };
  struct Model {
    bool awaits_receipt() const { return !answers.empty() && answers.front().version != sendable; }

    uint64_t sendable = 0;  // the one version whose answers may leave
    bool receipt_is_coming = false;
    uint64_t floor = 0;
    Time floor_since;
    Uid origin;
    bool relies_on_origin = false;
    std::list<Answer> answers;  // in the order added
  };

  static void SendDue(Model& model);

  bool has_asked_for_receipt_ = false;
  std::map<std::string, Model> models_;
  std::map<int32_t, std::pair<Model*, std::list<Answer>::iterator>> places_;
};

}  // namespace sheaf
