#include "engine/side_door.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <utility>

#include "base/status.h"

namespace sheaf {

Result<std::shared_ptr<SideDoor>> SideDoor::Open(EventLoop& loop) {
  Fd bell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell.valid()) return Status(Code::kNoSpace, ErrnoError("no descriptor for an event loop").message());
  auto door = std::make_shared<SideDoor>(std::move(bell));
  if (const Status watched = loop.Watch(door->bell_.get(), EPOLLIN, door); !watched.ok())
    return Status(Code::kNoSpace, watched.message());
  return door;
}

void SideDoor::Post(EventLoop::Task task) {
  auto* const entry = new Entry{std::move(task), newest_.load()};
  while (!newest_.compare_exchange_weak(entry->next, entry)) {
  }
  eventfd_write(bell_.get(), 1);
}

void SideDoor::RunAll() {
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  Entry* oldest = nullptr;
  for (Entry* entry = newest_.exchange(nullptr); entry != nullptr;) {
    Entry* const earlier = std::exchange(entry->next, oldest);
    oldest = std::exchange(entry, earlier);
  }
  while (oldest != nullptr) {
    const std::unique_ptr<Entry> entry(std::exchange(oldest, oldest->next));
    entry->task();
  }
}

}  // namespace sheaf
