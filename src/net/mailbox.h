// Passes objects to a loop without a lock, so that a thread of low priority can hold up no other.
#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <memory>
#include <utility>

#include "base/status.h"
#include "net/event_loop.h"

namespace sheaf {

// EventLoop::Post takes a lock that the loop needs in each turn. This takes none and allocates nothing.
class Mailbox final : public EventLoop::Watcher {
 public:
  // It is in one mailbox at a time, which keeps it alive.
  class Letter {
   public:
    virtual ~Letter() = default;

   private:
    friend class Mailbox;

    // On the mailbox's loop.
    virtual void OnDelivered(std::shared_ptr<Letter> self) = 0;

    std::shared_ptr<Letter> self_;
    Letter* next_ = nullptr;
  };

  // On the loop, which keeps it to the end. It takes a descriptor.
  static Result<std::shared_ptr<Mailbox>> Open(EventLoop& loop);
  ~Mailbox() override;

  // Any thread. Letters are delivered in order, unless the loop ends first.
  void Send(std::shared_ptr<Letter> letter);
  bool is_loop_gone() const { return is_loop_gone_; }

 private:
  Mailbox() = default;

  void OnEvents(uint32_t events) override;
  void OnLoopGone() override { is_loop_gone_ = true; }

  Fd bell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::atomic<Letter*> newest_ = nullptr;
  std::atomic<bool> is_loop_gone_ = false;
};

}  // namespace sheaf
