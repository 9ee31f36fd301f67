#include "driver/driver.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <system_error>

#include "wire/stream_transport.h"

namespace sheaf {
namespace {

// An asynchronous caller should not be kept for long.
constexpr size_t kMostIdsSentByCaller = 16384;

}  // namespace

Driver::Driver(std::unique_ptr<EventLoop> loop, const Dispatcher::Shared& shared, const Options& options)
    : owns_loop_(options.owns_loop),
      loop_(std::move(loop)),
      unseated_(owns_loop_ ? eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK) : -1),
      transport_(std::make_unique<StreamTransport>(*loop_, options.security,
                                                   static_cast<Transport::Listener&>(*this))),
      dispatcher_(std::make_unique<Dispatcher>(*transport_, shared, options.dispatcher)),
      log_on_loop_([this](std::string_view level, std::string_view text) {
        loop_->Post([level = std::string(level), text = std::string(text)] {
          if (thread_log_hook != nullptr) (*thread_log_hook)(level, text);
        });
      }),
      review_([this] {
        if (!dispatcher_) return;
        TakeInbox();
        dispatcher_->ReviewAll();
        EndTurn();
      }) {
  if (owns_loop_ && !unseated_.valid())
    throw std::system_error(errno, std::generic_category(), "no descriptor for an event loop");
  loop_->Post([this] { pool_ = &Bytes::OwnPool(); });
}

void Driver::Submit(PendingLookup lookup) {
  Lookups lookups;
  const size_t ids = lookups.emplace_back(std::move(lookup)).request.ids.size();
  if (owns_loop_ && ids <= kMostIdsSentByCaller && SendFromHere(lookups)) return;
  std::unique_lock lock(mutex_);
  if (is_stopping_) {
    lock.unlock();
    return lookups.front().Cancel();
  }
  load_.fetch_add(tuning::kBytesPerLookup + (ids * tuning::kLeastBytesPerId), std::memory_order_relaxed);
  inbox_.splice(inbox_.end(), lookups);
  if (std::exchange(will_look_, true)) return;
  lock.unlock();
  // On its own thread, it first reads what the sockets hold.
  EventLoop::Current() == loop_.get() ? EndTurnSoon() : (void)loop_->Post([this] { EndTurnSoon(); });
}

template <class Work>
bool Driver::Borrow(const Work& work) {
  return loop_->Borrow([this, &work] {
    if (!dispatcher_) return;
    const Bytes::PoolLoan loan(*pool_);
    const ThreadLogHook* const callers_hook = std::exchange(thread_log_hook, &log_on_loop_);
    RowFinder::lent = &callers_finder_;
    work();
    RowFinder::lent = nullptr;
    thread_log_hook = callers_hook;
  });
}

bool Driver::SendFromHere(Lookups& lookups) {
  int descriptor = -1;
  Time until;
  Borrow([&] {
    if (!dispatcher_->is_quiet()) return;
    const bool may_sit = lookups.front().caller_waits && dispatcher_->is_idle() && !has_sitter_;
    Unseat();
    dispatcher_->Add(std::exchange(lookups, {}));
    dispatcher_->Depart(Now());
    if (!may_sit) return Await();
    descriptor = TakeSeat();
    until = dispatcher_->next_tick();
    has_sitter_ = descriptor >= 0;
  });
  if (descriptor >= 0) Sit(descriptor, until);
  return lookups.empty();
}

int Driver::TakeSeat() {
  if (dispatcher_->has_launched()) dispatcher_->NoteSent(Now());
  const std::span<const PeerId> last = dispatcher_->LastAwaited();
  const int descriptor = last.size() == 1 ? transport_->FlushForCaller(last.front()) : -1;
  is_seat_taken_ = descriptor >= 0;
  if (descriptor < 0) Await();
  load_.store(dispatcher_->bytes_in_flight(), std::memory_order_relaxed);
  return descriptor;
}

// The descriptor may be closed meanwhile, but then the caller is unseated too.
void Driver::Sit(int descriptor, Time until) {
  while (descriptor >= 0) {
    std::array<pollfd, 2> awaited = {{{descriptor, POLLIN, 0}, {unseated_.get(), POLLIN, 0}}};
    const Duration wait = std::max<Duration>(until - Now(), 0ns);
    const timespec timeout{.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()};
    ppoll(awaited.data(), awaited.size(), &timeout, nullptr);
    if (eventfd_t count = 0; awaited[1].revents != 0) eventfd_read(unseated_.get(), &count);
    descriptor = -1;
    const bool has_turn = Borrow([&] {
      if (!std::exchange(is_seat_taken_, false)) return;
      turn_will_end_ = true;
      loop_->BeginTurn();
      transport_->Poll();
      dispatcher_->Advance(Now(), loop_->turn_began());
      HandOver();
      turn_will_end_ = has_heard_ = false;
      AwaitInbox();
      // It was woken by its timer, or by a signal that its caller may want to heed.
      if (awaited[0].revents == 0 && awaited[1].revents == 0) return Await();
      descriptor = TakeSeat();
      until = dispatcher_->next_tick();
    });
    if (!has_turn) loop_->Post([this] { EndTurnSoon(); });
  }
  has_sitter_ = false;
}

void Driver::Unseat() {
  if (std::exchange(is_seat_taken_, false)) eventfd_write(unseated_.get(), 1);
}

// While a post waits, the loop cannot be borrowed.
void Driver::SetRoutes(std::shared_ptr<const Routes> routes) {
  {
    const std::lock_guard lock(mutex_);
    routes_ = std::move(routes);
  }
  loop_->Post([this] { EndTurnSoon(); });
}

template <class Change>
void Driver::Call(const Change& change) {
  loop_->Call([&] {
    if (!dispatcher_) return;
    change();
    EndTurnSoon();
  });
}

void Driver::PrepareForDoubt() {
  Call([this] { dispatcher_->PrepareForDoubt(Now()); });
}

Driver::Progress Driver::progress() {
  Progress progress;
  loop_->Call([&] {
    if (!dispatcher_) return;
    const Dialling& dialling = dispatcher_->dialling();
    progress = {!turn_will_end_ && dialling.settled(), dispatcher_->IsAnyOpen(), dialling.last_failure()};
  });
  return progress;
}

std::vector<PeerMetrics> Driver::PeerStates() {
  std::vector<PeerMetrics> states;
  Call([&] { states = dispatcher_->TakePeerStates(Now()); });
  return states;
}

void Driver::Stop() {
  if (const std::lock_guard lock(mutex_); std::exchange(is_stopping_, true)) return;
  loop_->Call([this] {
    Unseat();
    TakeInbox();
    loop_->Cancel(timer_);
    std::exchange(dispatcher_, nullptr).reset();
    transport_.reset();
  });
  loop_->Stop();
}

void Driver::OnOpen(PeerId peer) {
  dispatcher_->OnOpen(peer, Now());
  EndTurnSoon();
}

void Driver::OnClosed(PeerId peer, const Status& why) {
  dispatcher_->OnClosed(peer, why, Now());
  EndTurnSoon();
}

void Driver::OnReply(PeerId peer, Frame reply) {
  dispatcher_->OnReply(peer, std::move(reply), Now());
  has_heard_ = true;
  EndTurnSoon();
}

void Driver::EndTurnSoon() {
  if (std::exchange(turn_will_end_, true)) return;
  loop_->Defer([this] {
    if (dispatcher_) EndTurn();
  });
}

void Driver::EndTurn() {
  // Replies that came after the loop last looked at its sockets have not been seen, so are not late.
  const Time seen_until = loop_->turn_began();
  turn_will_end_ = true;
  if (has_heard_ || is_seat_taken_ || seen_until >= tick_at_) transport_->Poll();
  Unseat();
  has_heard_ = false;
  TakeInbox();
  dispatcher_->Advance(Now(), seen_until);
  HandOver();
  turn_will_end_ = false;
  Await();
  AwaitInbox();
}

void Driver::HandOver() {
  if (!dispatcher_->has_answers()) return;
  const Time now = Now();
  load_.store(dispatcher_->bytes_in_flight(), std::memory_order_relaxed);
  in_callbacks_since_.store(now, std::memory_order_relaxed);
  dispatcher_->HandOver(now);
  in_callbacks_since_.store(kNever, std::memory_order_relaxed);
}

void Driver::AwaitInbox() {
  const std::lock_guard lock(mutex_);
  will_look_ = dispatcher_->is_boarding() || !inbox_.empty();
  if (!inbox_.empty() && !dispatcher_->is_boarding()) loop_->Post([this] { EndTurnSoon(); });
}

void Driver::TakeInbox() {
  std::unique_lock lock(mutex_);
  Lookups lookups = std::exchange(inbox_, {});
  std::shared_ptr<const Routes> routes = std::exchange(routes_, nullptr);
  will_look_ = true;
  lock.unlock();
  if (routes) dispatcher_->SetRoutes(std::move(routes), Now());
  dispatcher_->Add(std::move(lookups));
}

void Driver::Await() {
  transport_->Flush(owns_loop_ ? dispatcher_->LastAwaited() : std::span<const PeerId>());
  if (dispatcher_->has_launched()) dispatcher_->NoteSent(Now());
  load_.store(dispatcher_->bytes_in_flight(), std::memory_order_relaxed);
  const Time when = dispatcher_->next_tick();
  if (std::exchange(tick_at_, when) == when && timer_is_set_) return;
  loop_->Cancel(timer_);
  timer_is_set_ = when != kNever;
  if (!timer_is_set_) return;
  timer_ = loop_->At(when, [this] {
    timer_is_set_ = false;
    EndTurnSoon();
  });
}

}  // namespace sheaf
