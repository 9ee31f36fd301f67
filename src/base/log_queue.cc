#include "base/log_queue.h"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "base/status.h"
#include "base/thread.h"

namespace sheaf {
namespace {

constexpr Duration kBlockedAfter = 3s;

std::atomic<LogQueue*> standard_queue = nullptr;

// What cannot be written, as on a full disk, is lost.
void WriteAll(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(fd, text.data(), text.size());
    pollfd writable{.fd = fd, .events = POLLOUT};
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

}  // namespace

LogQueue::LogQueue(int fd) : fd_(fd), thread_([this] { Run(); }) {}

LogQueue::~LogQueue() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void LogQueue::Add(const std::string& line) {
  const std::lock_guard lock(mutex_);
  if (waiting_.size() >= kMostBytes) {
    ++dropped_;
    return;
  }
  waiting_ += line;
  changed_.notify_all();
}

void LogQueue::Drain(Duration patience) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, patience, [&] { return waiting_.empty() && writing_since_ == kNever; });
}

Status LogQueue::Check(Time now) const {
  const std::lock_guard lock(mutex_);
  if (writing_since_ > now - kBlockedAfter) return {};
  return {Code::kIoError, "its log is blocked: nothing reads its standard error"};
}

void LogQueue::Run() {
  NameThread("log");
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return stopping_ || !waiting_.empty(); });
    if (waiting_.empty()) return;
    std::string text = std::exchange(waiting_, {});
    if (dropped_ > 0)
      text += Cat(std::exchange(dropped_, 0), " lines were dropped while the log was blocked\n");
    writing_since_ = Now();
    lock.unlock();
    WriteAll(fd_, text);
    lock.lock();
    writing_since_ = kNever;
    changed_.notify_all();
  }
}

void QueueLog() {
  standard_queue = new LogQueue(STDERR_FILENO);  // never destroyed, since that could wait for ever
  (void)std::atexit([] { StandardLogQueue()->Drain(1s); });
}

LogQueue* StandardLogQueue() { return standard_queue; }

Status CheckLog() { return standard_queue == nullptr ? Status() : StandardLogQueue()->Check(Now()); }

}  // namespace sheaf
