// One thread that waits for sockets, timers and posted work.
#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "base/one_shot.h"
#include "net/wake_moderator.h"

namespace sheaf {

// Each turn serves ready sockets first, then posted work, then timers, then deferred work. So a timer that
// fires has seen everything that arrived before the turn began.
class EventLoop {
 public:
  using Task = std::function<void()>;
  using Timer = std::pair<Time, uint64_t>;

  class Watcher {
   public:
    virtual ~Watcher() = default;
    // `events` are epoll's, level-triggered.
    virtual void OnEvents(uint32_t events) = 0;
    // The loop is being destroyed, and must not be used again.
    virtual void OnLoopGone() {}
  };

  // Starts the thread. To pin it or lower its priority, post a task that does so.
  // A shortage of threads, descriptors or memory is kNoSpace.
  static Result<std::unique_ptr<EventLoop>> Start(const std::string& name);
  // The same, but a shortage throws std::system_error or std::bad_alloc, as it does for a std::thread.
  explicit EventLoop(const std::string& name);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Any thread.
  //
  // Tasks run in the order posted. After Stop() they are dropped, and this returns false.
  bool Post(Task task);
  // Runs the task and waits for it. On the loop's thread, or after Stop(), the caller runs it.
  void Call(const Task& task);
  // If the loop is asleep with nothing posted, runs the task on the calling thread, in the loop's place, and
  // lets it sleep on. The task may do all that the loop's own may, but for Defer(). False, and nothing is
  // run, if it is awake, has not been made lendable, or the caller is itself a loop.
  bool Borrow(const Task& task) noexcept;
  // Runs what was posted, then ends the thread, or leaves it asleep if IsOpenSslGone(). Not from the loop's
  // thread, nor from two threads at once.
  void Stop();
  void ChangeEvents(int fd, uint32_t events, Watcher& watcher);

  // The loop that the calling thread runs, or null.
  static EventLoop* Current();

  // The loop's thread only.
  Time turn_began() const { return turn_began_; }
  // For a borrower that is about to read sockets.
  void BeginTurn() { turn_began_ = Now(); }
  // Takes one more descriptor.
  Status MakeLendable();
  Timer At(Time when, Task task);
  Timer After(Duration delay, Task task) { return At(Now() + delay, std::move(task)); }
  // Does nothing if the timer has fired or is a default one.
  void Cancel(Timer timer) { timers_.erase(timer); }
  // Runs the task at the end of this turn. What it posts waits until the sockets have been served again.
  void Defer(Task task) { deferred_.push_back(std::move(task)); }
  // From a server's handler: the caller would gladly wait so long. See WakeModerator. It applies to the next
  // sleep only, which posted work and timers still end.
  void OfferPatience(Duration patience);
  // What came before then waited by choice, and not in a queue.
  Time rested_until() const { return rested_until_; }
  // The loop keeps the watcher alive until Unwatch(), which must come before the descriptor is closed.
  Status Watch(int fd, uint32_t events, std::shared_ptr<Watcher> watcher);
  void Unwatch(int fd);

 private:
  void Run();
  void Rest(Duration timeout);
  int Wait(std::span<epoll_event> events, Duration timeout, bool is_endless);
  void SetAlarm(Time when);
  void ServeSockets(std::unique_lock<std::mutex>& turn);
  void RunPosted();
  void RunTimers();
  void RunDeferred();
  void Dispatch(std::span<epoll_event> events);
  bool Control(int operation, int fd, uint32_t events, void* target);

  Fd epoll_;
  Fd wake_;
  // Held by the loop's thread while it is awake, or by a borrower. It guards all up to mutex_.
  std::mutex turn_mutex_;
  Fd alarm_;  // for a timer that a borrower sets
  bool alarm_is_set_ = false;
  Time wakes_at_;
  bool has_unwatched_ = false;  // since the loop fell asleep
  std::unordered_map<int, std::shared_ptr<Watcher>> watchers_;
  // Each event points at its watcher. So one that is unwatched loses its events of this turn, and lives until
  // they have all been served.
  std::span<epoll_event> serving_;
  std::vector<std::shared_ptr<Watcher>> unwatched_;
  std::map<Timer, Task> timers_;
  uint64_t timers_made_ = 0;
  std::vector<Task> deferred_;
  WakeModerator moderator_;
  std::optional<Time> rest_until_;
  Time rested_until_;
  bool wake_is_set_ = false;
  Time turn_began_;
  bool running_ = true;
  bool has_fine_timeouts_ = true;

  std::mutex mutex_;
  std::vector<Task> posted_;  // guarded by mutex_
  bool stopped_ = false;      // guarded by mutex_
  bool sleeping_ = false;     // guarded by mutex_; posting must write to wake_
  std::atomic<bool> has_posted_ = false;

  // The thread ends only under its stopper's hold on forks, which is not kept while the last tasks run.
  OneShot has_run_;
  OneShot* may_end_ = nullptr;  // Once it has run. On its own stack, since it may outlive this.
  std::thread thread_;
};

}  // namespace sheaf
