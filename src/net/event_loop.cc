#include "net/event_loop.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <future>
#include <system_error>

#include "base/bytes.h"
#include "base/fork_gate.h"
#include "base/reserve.h"
#include "base/start_thread.h"
#include "base/status.h"
#include "base/thread.h"
#include "net/openssl_host.h"

namespace sheaf {
namespace {

thread_local EventLoop* current_loop = nullptr;

timespec Timespec(Duration time) { return {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}; }

// One of thousands of quiet connections is cold, and its lines would otherwise be missed one after another.
void PrefetchWatcher(const epoll_event& event) {
  constexpr size_t kConnectionBytes = 1024;
  const auto start = reinterpret_cast<uintptr_t>(event.data.ptr);
  for (size_t at = 0; at < kConnectionBytes; at += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(start + at));  // NOLINT(performance-no-int-to-ptr)
  }
}

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::Start(const std::string& name) {
  try {
    return std::make_unique<EventLoop>(name);
  } catch (const std::exception& error) {
    return Error(Code::kNoSpace, "cannot start the thread ", name, ": ", error.what());
  }
}

EventLoop::EventLoop(const std::string& name)
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), wake_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Edge-triggered, so it needs reading only before a rest.
  if (!epoll_.valid() || !wake_.valid() || !Control(EPOLL_CTL_ADD, wake_.get(), EPOLLIN | EPOLLET, &wake_)) {
    throw std::system_error(errno, std::generic_category(), "no descriptor for an event loop");
  }
  const auto run = [this, name] {
    {
      const HoldForks hold(HoldForks::By::kLoop);
      const UseReserve reserve;
      NameThread(name);
      Run();
    }
    OneShot may_end;
    may_end_ = &may_end;
    has_run_.Fire();
    may_end.Wait();
  };
  const HoldForks hold;
  thread_ = StartThread(run, MakeOpenSslThreadState);
}

EventLoop::~EventLoop() {
  const HoldForks hold;  // OpenSSL takes locks as a thread or a connection ends
  Stop();
  for (const auto& [fd, watcher] : std::exchange(watchers_, {})) watcher->OnLoopGone();
}

EventLoop* EventLoop::Current() { return current_loop; }

bool EventLoop::Post(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (stopped_) return false;
    posted_.push_back(std::move(task));
    has_posted_.store(true, std::memory_order_relaxed);
    if (!std::exchange(sleeping_, false)) return true;
  }
  eventfd_write(wake_.get(), 1);
  return true;
}

void EventLoop::Call(const Task& task) {
  if (current_loop == this) return task();
  const auto done = std::make_shared<std::promise<void>>();
  const bool posted = Post([&task, done] {
    task();
    done->set_value();
  });
  if (!posted) return task();
  const AllowForks waiting;
  done->get_future().wait();
}

Status EventLoop::MakeLendable() {
  Fd alarm(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  if (!alarm.valid() || !Control(EPOLL_CTL_ADD, alarm.get(), EPOLLIN | EPOLLET, nullptr))
    return {Code::kNoSpace, ErrnoError("no descriptor for an event loop").message()};
  alarm_ = std::move(alarm);
  return {};
}

bool EventLoop::Borrow(const Task& task) noexcept {
  if (current_loop != nullptr) return false;
  const HoldForks hold;
  const std::unique_lock turn(turn_mutex_, std::try_to_lock);
  if (!turn || !alarm_.valid()) return false;
  if (const std::lock_guard lock(mutex_); !sleeping_) return false;
  current_loop = this;
  task();
  current_loop = nullptr;
  if (!timers_.empty() && timers_.begin()->first.first < wakes_at_) SetAlarm(timers_.begin()->first.first);
  return true;
}

void EventLoop::SetAlarm(Time when) {
  wakes_at_ = when;
  alarm_is_set_ = when != kNever;
  const itimerspec setting{.it_value =
                               Timespec(alarm_is_set_ ? std::max(when.time_since_epoch(), 1ns) : 0ns)};
  SHEAF_CHECK(timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

void EventLoop::Stop() {
  if (!thread_.joinable()) return;
  SHEAF_CHECK(current_loop != this);
  const HoldForks hold;
  const UseReserve reserve;
  Post([this] { running_ = false; });
  {
    const AllowForks waiting;
    has_run_.Wait();
  }
  // If it ended now, it would free its part of OpenSSL's state, which exit() is freeing too.
  if (IsOpenSslGone()) return thread_.detach();
  may_end_->Fire();
  thread_.join();
}

EventLoop::Timer EventLoop::At(Time when, Task task) {
  return timers_.emplace(Timer(when, ++timers_made_), std::move(task)).first->first;
}

void EventLoop::OfferPatience(Duration patience) { rest_until_ = moderator_.OnCall(turn_began_, patience); }

Status EventLoop::Watch(int fd, uint32_t events, std::shared_ptr<Watcher> watcher) {
  Watcher* target = (watchers_[fd] = std::move(watcher)).get();
  if (Control(EPOLL_CTL_ADD, fd, events, target)) return {};
  const Status failure = ErrnoError("cannot watch a socket");
  watchers_.erase(fd);
  return {Code::kUnavailable, failure.message()};
}

void EventLoop::Unwatch(int fd) {
  const auto watcher = watchers_.extract(fd);
  if (!watcher) return;
  SHEAF_CHECK(Control(EPOLL_CTL_DEL, fd, 0, nullptr));
  has_unwatched_ = true;
  if (serving_.empty()) return;
  for (epoll_event& event : serving_) {
    if (event.data.ptr == watcher.mapped().get()) event.data.ptr = nullptr;
  }
  unwatched_.push_back(std::move(watcher.mapped()));
}

void EventLoop::ChangeEvents(int fd, uint32_t events, Watcher& watcher) {
  SHEAF_CHECK(Control(EPOLL_CTL_MOD, fd, events, &watcher));
}

bool EventLoop::Control(int operation, int fd, uint32_t events, void* target) {
  epoll_event event{.events = events, .data = {.ptr = target}};
  return epoll_ctl(epoll_.get(), operation, fd, &event) == 0;
}

void EventLoop::Run() {
  current_loop = this;
  std::unique_lock turn(turn_mutex_);
  while (running_) {
    ServeSockets(turn);
    RunPosted();
    RunDeferred();
  }
  for (;;) {
    RunPosted();
    RunDeferred();
    while (!timers_.empty()) timers_.extract(timers_.begin());  // what they own may still use the loop
    const std::lock_guard lock(mutex_);
    stopped_ = posted_.empty();
    if (stopped_) return;
  }
}

// Linux before 5.11, and some sandboxes, refuse epoll_pwait2. Timers there fire up to a millisecond late.
int EventLoop::Wait(std::span<epoll_event> events, Duration timeout, bool is_endless) {
  const int room = static_cast<int>(events.size());
  if (has_fine_timeouts_) {
    const timespec fine = Timespec(timeout);
    const int count = epoll_pwait2(epoll_.get(), events.data(), room, is_endless ? nullptr : &fine, nullptr);
    if (count >= 0 || errno == EINTR) return count;
    has_fine_timeouts_ = false;
  }
  const auto coarse = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  const int count = epoll_wait(epoll_.get(), events.data(), room, coarse);
  SHEAF_CHECK(count >= 0 || errno == EINTR);
  return count;
}

void EventLoop::Rest(Duration timeout) {
  pollfd wake{.fd = wake_.get(), .events = POLLIN};
  const timespec fine = Timespec(timeout);
  ppoll(&wake, 1, &fine, nullptr);
  wake_is_set_ |= wake.revents != 0;
}

void EventLoop::ServeSockets(std::unique_lock<std::mutex>& turn) {
  const Time idle_from = Now();
  const std::optional<Time> rest_until = std::exchange(rest_until_, std::nullopt);
  Duration wait = rest_until ? std::clamp<Duration>(*rest_until - idle_from, 0ns, 1h) : 1h;
  if (eventfd_t count = 0; rest_until && std::exchange(wake_is_set_, false))
    eventfd_read(wake_.get(), &count);
  if (!timers_.empty()) wait = std::clamp<Duration>(timers_.begin()->first.first - idle_from, 0ns, wait);
  {
    const std::lock_guard lock(mutex_);
    if (!posted_.empty()) wait = 0ns;
    sleeping_ = wait > 0ns;
  }
  std::array<epoll_event, 256> events;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  int count = 0;
  // That spares the kernel a timer.
  const bool is_endless = wait > 0ns && timers_.empty() && !rest_until;
  if (alarm_is_set_) SetAlarm(kNever);
  wakes_at_ = is_endless ? kNever : idle_from + wait;
  if (rest_until && wait > 0ns) rested_until_ = wakes_at_;
  has_unwatched_ = false;
  {
    const AllowForks asleep;
    turn.unlock();
    if (rest_until && wait > 0ns) Rest(std::exchange(wait, 0ns));
    count = Wait(events, wait, is_endless);
    const Time woke = Now();
    turn.lock();
    turn_began_ = woke;
    rested_until_ = std::min(rested_until_, woke);
  }
  {
    const std::lock_guard lock(mutex_);
    sleeping_ = false;
  }
  // It was interrupted, as by SIGCONT, or a borrower has made the events stale. Look again before any timer
  // fires.
  if (count < 0 || has_unwatched_) return;
  Dispatch(std::span(events).first(count));
  RunPosted();
  RunTimers();
}

void EventLoop::Dispatch(std::span<epoll_event> events) {
  serving_ = events;
  if (!events.empty()) PrefetchWatcher(events[0]);
  for (size_t i = 0; i < events.size(); ++i) {
    if (i + 1 < events.size()) PrefetchWatcher(events[i + 1]);
    void* target = events[i].data.ptr;
    if (target == &wake_) {
      wake_is_set_ = true;
    } else if (target != nullptr) {
      static_cast<Watcher*>(target)->OnEvents(events[i].events);
    }
  }
  serving_ = {};
  unwatched_.clear();
}

void EventLoop::RunPosted() {
  if (!has_posted_.load(std::memory_order_relaxed)) return;
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_);
    has_posted_.store(false, std::memory_order_relaxed);
  }
  for (Task& task : tasks) std::exchange(task, nullptr)();
}

void EventLoop::RunDeferred() {
  // NOLINTNEXTLINE(modernize-loop-convert): a task may defer another
  for (size_t i = 0; i < deferred_.size(); ++i) std::exchange(deferred_[i], nullptr)();
  deferred_.clear();
}

void EventLoop::RunTimers() {
  const uint64_t last = timers_made_;  // one made meanwhile waits for the next turn
  while (!timers_.empty() && timers_.begin()->first.first <= turn_began_ &&
         timers_.begin()->first.second <= last) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

}  // namespace sheaf
