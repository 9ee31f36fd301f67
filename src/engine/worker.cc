#include "engine/worker.h"

#include <algorithm>

namespace sheaf {

struct Worker::Parts {
  Parts(Worker& worker, BatchRunner::Host& host, ViewSource& views, const Options& options)
      : links(worker.loop(), worker, options.security, options.defences, options.counters),
        paths(links.caller(), options.paths),
        runner(host, views, links.caller(), paths) {}

  Links links;
  PathChooser paths;
  BatchRunner runner;
};

Worker::Worker(BatchRunner::Host& host, ViewSource& views, std::unique_ptr<EventLoop> loop,
               const Options& options)
    : dozes_(options.owns_loop),
      loop_(std::move(loop)),
      log_on_loop_([this](std::string_view level, std::string_view text) {
        loop_->Post([level = std::string(level), text = std::string(text)] {
          if (thread_log_hook != nullptr) (*thread_log_hook)(level, text);
        });
      }),
      parts_(std::make_unique<Parts>(*this, host, views, options)) {
  loop_->Post([this] { pool_ = &Bytes::OwnPool(); });
}

Worker::~Worker() { Stop(); }

void Worker::SetRoutes(std::shared_ptr<const Routes> routes) {
  loop_->Post([this, routes = std::move(routes)] {
    if (!parts_) return;
    peers_ = routes->peers;
    parts_->runner.SetRoutes(routes, Now());
    Advance(Now());
  });
}

void Worker::Start(Lookups lookups) {
  const auto waiting = std::make_shared<Lookups>(std::move(lookups));
  const auto cancel = [waiting] {
    for (const PendingLookup& lookup : *waiting) lookup.Cancel();
  };
  const bool posted = loop_->Post([this, waiting, cancel] {
    if (!parts_) return cancel();
    parts_->runner.Start(std::move(*waiting), Now());
    AdvanceAtEndOfTurn();
  });
  if (!posted) cancel();
}

bool Worker::StartHere(Lookups& lookups) {
  // An asynchronous caller should not be kept for long.
  constexpr size_t kMostBytes = size_t{1} << 20;
  if (lookups.size() != 1 || lookups.front().admitted_bytes > kMostBytes) return false;
  if (!dozes_) return false;
  return loop_->Borrow([&] {
    if (!parts_) return Start(std::move(lookups));
    const Bytes::PoolLoan loan(*pool_);
    parts_->links.Prefetch();
    const ThreadLogHook* const callers_hook = std::exchange(thread_log_hook, &log_on_loop_);
    RowFinder::lent = &callers_finder_;
    parts_->runner.Start(std::move(lookups), Now());
    RowFinder::lent = nullptr;
    if (parts_->runner.HasNews() || parts_->paths.wants_other_peers()) {
      loop_->Post([this] { AdvanceAtEndOfTurn(); });
    } else {
      Await();
    }
    thread_log_hook = callers_hook;
  });
}

void Worker::Review() {
  if (!parts_) return;
  parts_->runner.ReviewAll(Now());
  Advance(Now());
}

void Worker::OnCallerNews() {
  has_heard_ = true;
  AdvanceAtEndOfTurn();
}

void Worker::AdvanceAtEndOfTurn() {
  if (std::exchange(advance_is_deferred_, true)) return;
  loop_->Defer([this] {
    if (!parts_) return;
    if (has_heard_ && dozes_) parts_->links.ReadMuted();
    advance_is_deferred_ = has_heard_ = false;
    Advance(Now());
  });
}

void Worker::Advance(Time now) {
  auto& [links, paths, runner] = *parts_;
  runner.Advance(now);
  if (std::optional<Links::Wanted> wanted = paths.TakeWanted()) links.Keep(*peers_, *std::move(wanted));
  Await();
}

void Worker::Await() {
  auto& [links, paths, runner] = *parts_;
  links.DialNext();
  if (dozes_) links.WakeOnlyFor(runner.LastAwaited());
  const Time when = std::min(links.caller().next_tick(), runner.next_tick());
  if (std::exchange(tick_at_, when) == when) return;
  loop_->Cancel(timer_);
  if (when != kNever) timer_ = loop_->At(when, [this] { Tick(); });
}

void Worker::Tick() {
  tick_at_ = kNever;
  // Replies that came after the loop last looked at its sockets have not been seen, so are not late.
  const Time now = loop_->turn_began();
  if (dozes_) parts_->links.ReadMuted();
  parts_->links.caller().Tick(now);
  parts_->links.DialAsNeeded();
  Advance(now);
}

void Worker::PrepareForSecondOpinions() {
  loop_->Call([this] {
    if (!parts_) return;
    parts_->paths.PrepareForSecondOpinions();
    Advance(Now());
  });
}

Worker::Progress Worker::progress() {
  Progress progress{};
  loop_->Call([&] {
    const Links& links = parts_->links;
    progress = {links.settled(), links.any_connected(), links.last_error()};
  });
  return progress;
}

std::vector<PeerMetrics> Worker::PeerStates() {
  std::vector<PeerMetrics> states;
  loop_->Call([&] {
    if (!parts_) return;
    states = parts_->links.States(Now());
    parts_->links.caller().AskBrokenPeersAgain(Now());
    Await();
  });
  return states;
}

void Worker::Stop() {
  loop_->Call([this] {
    loop_->Cancel(timer_);
    const std::unique_ptr<Parts> parts = std::move(parts_);
  });
  loop_->Stop();
}

}  // namespace sheaf
