// Makes one model's hot lists of the samples that clients send, and serves them.
#pragma once

#include <deque>
#include <set>

#include "engine/engine.h"
#include "hot/hot_list_keeper.h"
#include "net/server.h"

namespace sheaf {

// Clients pick their router at random, so each router sees a fair sample of the whole cluster's traffic.
// Whatever readers send, its memory is bounded by Limit().
class HotListService {
 public:
  HotListService(Engine& engine, std::unique_ptr<EventLoop> loop);
  HotListService(const HotListService&) = delete;
  HotListService& operator=(const HotListService&) = delete;
  // After the server's.
  ~HotListService() { loop_.Stop(); }

  // Any thread.
  void Report(LookupSample sample, const Responder& responder);
  void Watch(const WatchHotLists& request, const Responder& responder);
  void Limit(size_t listed_ids);
  // For the connections that bring samples and watches.
  EventLoop& loop() { return loop_; }

  // What all the models of a router share as it starts.
  struct FirstFills {
    std::string own_name;
    Time until;
    std::set<std::string> silent;  // routers, by name
  };
  // For a router that has just started, and would take minutes to learn a large cache's worth. It waits for
  // the fill. With no other router that answers, it does nothing.
  void FillCacheLikeAnotherRouter(FirstFills& fills, const Security& security);

  // Until this model has samples of its own, its clients and its cache get the other's steady lists.
  void TakeAfter(const HotListService& predecessor);

 private:
  struct Watcher {
    WatchHotLists request;
    Responder responder;
    Time until;
  };

  void OnSample(LookupSample sample, const Responder& responder);
  void OnWatch(Watcher watcher);
  void Answer(const Watcher& watcher) const;
  void AnswerThoseDue();

  Engine& engine_;
  const std::unique_ptr<EventLoop> owned_loop_;
  EventLoop& loop_ = *owned_loop_;
  HotListKeeper lists_;
  Time next_turn_;                // to send a sample
  std::deque<Watcher> watchers_;  // oldest first; they have the same list of surges
  EventLoop::Timer timer_;
};

}  // namespace sheaf
