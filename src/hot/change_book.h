// What a router knows of the keys that each version of one model changed.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "batch/routes.h"
#include "model/changed_keys.h"
#include "net/event_loop.h"

namespace sheaf {

// It lists the versions that the router has seen, in order. When it is first asked about the step from one to
// the next, it has a node of each shard compare the two. An answer is made only of whole steps, each from all
// its shards, so it lacks no key. Call it on its loop.
class ChangeBook {
 public:
  // Null if it is not known after GetChanges::kLongestHold, but may yet be.
  using Done = std::function<void(Result<ChangesPtr>)>;
  // Its callback runs later, on the loop.
  using AskNode = std::function<void(const std::string& address, const DiffCopies&,
                                     std::function<void(Result<ChangedKeys>)>)>;

  ChangeBook(EventLoop& loop, AskNode ask_node) : loop_(loop), ask_node_(std::move(ask_node)) {}

  // The model's versions, oldest first.
  void Follow(const std::vector<VersionPtr>& versions, std::shared_ptr<const std::vector<Peer>> peers);
  // `done` runs once, perhaps at once. The failures are kNotFound, kTooLarge and kNoSpace.
  void Get(const GetChanges& request, Done done);

 private:
  struct Step;
  struct Page {
    VersionPtr version;
    std::shared_ptr<Step> step;  // from the page before; null until it is asked for
  };
  struct Waiter {
    GetChanges request;
    Done done;
    EventLoop::Timer timer;
  };

  Result<ChangesPtr> TryAnswer(const GetChanges& request);
  void AnswerWaiters();
  std::shared_ptr<Step> BeginStep(const VersionRoutes& from, const VersionPtr& to);
  void AskTheRest(const std::shared_ptr<Step>& step);
  void AskNextHolder(const std::shared_ptr<Step>& step, uint32_t shard);
  void OnReply(const std::shared_ptr<Step>& step, uint32_t shard, size_t holder, Result<ChangedKeys> reply);

  EventLoop& loop_;
  const AskNode ask_node_;
  const uint32_t turn_ = static_cast<uint32_t>(RandomSeed());  // so that routers ask different nodes
  std::shared_ptr<const std::vector<Peer>> peers_;
  std::vector<size_t> favourites_;  // by shard: the position of the holder that answered last
  std::deque<Page> pages_;
  std::list<Waiter> waiters_;
};

}  // namespace sheaf
