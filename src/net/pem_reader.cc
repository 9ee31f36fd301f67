#include "net/pem_reader.h"

#include <condition_variable>
#include <mutex>
#include <optional>
#include <utility>

#include "base/reserve.h"
#include "base/start_thread.h"
#include "base/status.h"
#include "base/thread.h"

namespace sheaf {
namespace {

// Shared for the reason in StartThread.
using Read = std::shared_ptr<std::packaged_task<Result<PemTexts>()>>;

}  // namespace

struct PemReader::Desk {
  // Null ends the thread.
  void Put(Read read) {
    {
      const std::lock_guard lock(mutex);
      next = std::move(read);
    }
    changed.notify_one();
  }

  Read Take() {
    std::unique_lock lock(mutex);
    changed.wait(lock, [this] { return next.has_value(); });
    return *std::exchange(next, std::nullopt);
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::optional<Read> next;  // guarded by mutex
};

PemReader::PemReader(bool keeps_thread) : desk_(keeps_thread ? std::make_shared<Desk>() : nullptr) {}

PemReader::~PemReader() {
  if (has_thread_) desk_->Put(nullptr);
}

Result<std::future<Result<PemTexts>>> PemReader::Start(const Credentials& files) try {
  Read read = std::make_shared<Read::element_type>([files] {
    const UseReserve reserve;
    return PemTexts::Read(files);
  });
  std::future<Result<PemTexts>> texts = read->get_future();
  if (has_thread_) {
    desk_->Put(std::move(read));
    return texts;
  }
  StartThread([read, desk = desk_]() mutable {
    NameThread("sheaf-keys");
    for (; read; read = desk ? desk->Take() : nullptr) (*read)();
  }).detach();
  has_thread_ = desk_ != nullptr;
  return texts;
} catch (const std::exception& error) {
  return Error(Code::kNoSpace, "no thread to read the certificates: ", error.what());
}

}  // namespace sheaf
