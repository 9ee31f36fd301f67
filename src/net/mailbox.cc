#include "net/mailbox.h"

namespace sheaf {

Result<std::shared_ptr<Mailbox>> Mailbox::Open(EventLoop& loop) {
  std::shared_ptr<Mailbox> mailbox(new Mailbox());
  if (!mailbox->bell_.valid()) return Error(Code::kUnavailable, ErrnoError("no descriptor").message());
  SHEAF_TRY(loop.Watch(mailbox->bell_.get(), EPOLLIN, mailbox));
  return mailbox;
}

Mailbox::~Mailbox() {
  for (Letter* letter = newest_; letter != nullptr;) std::exchange(letter, letter->next_)->self_.reset();
}

void Mailbox::Send(std::shared_ptr<Letter> letter) {
  Letter* sent = letter.get();
  sent->self_ = std::move(letter);
  Letter* before = newest_;
  do {
    sent->next_ = before;
  } while (!newest_.compare_exchange_weak(before, sent));
  // Even if the last sender should have: that one may have lost its processor.
  eventfd_write(bell_.get(), 1);
}

void Mailbox::OnEvents(uint32_t /*events*/) {
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  Letter* oldest = nullptr;
  for (Letter* letter = newest_.exchange(nullptr); letter != nullptr;) {
    Letter* older = std::exchange(letter->next_, oldest);
    oldest = std::exchange(letter, older);
  }
  while (oldest != nullptr) {
    Letter* letter = std::exchange(oldest, oldest->next_);
    letter->OnDelivered(std::move(letter->self_));
  }
}

}  // namespace sheaf
