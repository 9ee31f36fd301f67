#include "base/crew.h"

#include <mutex>
#include <optional>
#include <system_error>
#include <thread>
#include <vector>

#include "base/cpu_pace.h"

namespace sheaf {

// One call of ForEach.
class Crew::Shift {
 public:
  Shift(Crew& crew, size_t count, const std::function<Status(size_t)>& job)
      : crew_(crew), count_(count), job_(job) {}

  Status Run() {
    Work();
    if (helpers_.empty()) return failure_;
    ++crew_.spare_;  // Another may work while this thread waits.
    helpers_.clear();
    --crew_.spare_;
    return failure_;
  }

 private:
  void Work() {
    while (const std::optional<size_t> number = Take()) {
      PaceBackgroundWork();
      Status status = job_(*number);
      const std::scoped_lock lock(mutex_);
      if (failure_.ok()) failure_ = std::move(status);
    }
  }

  // Once this has given nothing, no helper joins.
  std::optional<size_t> Take() {
    const std::scoped_lock lock(mutex_);
    if (next_ == count_ || !failure_.ok()) return std::nullopt;
    if (next_ + 1 < count_) Recruit();
    return next_++;
  }

  void Recruit() {
    if (--crew_.spare_ < 0) {
      ++crew_.spare_;
      return;
    }
    try {
      helpers_.emplace_back([this] {
        Work();
        ++crew_.spare_;
      });
    } catch (const std::system_error&) {
      ++crew_.spare_;
    }
  }

  Crew& crew_;
  const size_t count_;
  const std::function<Status(size_t)>& job_;
  std::mutex mutex_;  // Guards the rest.
  size_t next_ = 0;
  Status failure_;
  std::vector<std::jthread> helpers_;
};

Status Crew::ForEach(size_t count, const std::function<Status(size_t)>& job) {
  return Shift(*this, count, job).Run();
}

}  // namespace sheaf
