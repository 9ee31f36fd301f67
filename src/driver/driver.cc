#include "driver/driver.h"

#include "wire/stream_transport.h"

namespace sheaf {
namespace {

// An asynchronous caller should not be kept for long.
constexpr size_t kMostIdsSentByCaller = 16384;

}  // namespace

Driver::Driver(std::unique_ptr<EventLoop> loop, const Dispatcher::Shared& shared, const Options& options)
    : owns_loop_(options.owns_loop),
      loop_(std::move(loop)),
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

bool Driver::SendFromHere(Lookups& lookups) {
  loop_->Borrow([&] {
    if (!dispatcher_ || !dispatcher_->is_quiet()) return;
    const Bytes::PoolLoan loan(*pool_);
    const ThreadLogHook* const callers_hook = std::exchange(thread_log_hook, &log_on_loop_);
    RowFinder::lent = &callers_finder_;
    dispatcher_->Add(std::exchange(lookups, {}));
    dispatcher_->Depart(Now());
    Await();
    RowFinder::lent = nullptr;
    thread_log_hook = callers_hook;
  });
  return lookups.empty();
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
  if (has_heard_ || seen_until >= tick_at_) transport_->Poll();
  has_heard_ = false;
  TakeInbox();
  dispatcher_->Advance(Now(), seen_until);
  // Callbacks take time, and so may the lookups that they make. The sockets come first.
  dispatcher_->HandOver(Now());
  turn_will_end_ = false;
  Await();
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
