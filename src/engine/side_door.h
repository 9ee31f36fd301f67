// Hands work to a loop without taking any lock.
#pragma once

#include <atomic>
#include <memory>

#include "net/event_loop.h"

namespace sheaf {

// For a thread that may lose its processor for long at any moment, and so must hold nothing that others need.
class SideDoor final : public EventLoop::Watcher {
 public:
  // On the loop. It takes a descriptor.
  static Result<std::shared_ptr<SideDoor>> Open(EventLoop& loop);

  explicit SideDoor(Fd bell) : bell_(std::move(bell)) {}

  // Any thread. Tasks run in order.
  void Post(EventLoop::Task task);
  // On the loop, which does so by itself. Its owner must too, after the last Post().
  void RunAll();

 private:
  struct Entry {
    EventLoop::Task task;
    Entry* next = nullptr;
  };

  void OnEvents(uint32_t /*events*/) override { RunAll(); }

  const Fd bell_;
  std::atomic<Entry*> newest_ = nullptr;  // owned, as are those before it
};

}  // namespace sheaf
