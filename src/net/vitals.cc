#include "net/vitals.h"

#include <chrono>

#include "base/log_queue.h"

namespace sheaf {

Vitals TakeVitals(const Security& security) {
  security.Refresh();
  static const Time first_taken = Now();
  const auto [seen_in, seen] = security.identity().Seen();
  const int64_t unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  Vitals vitals{.unix_s = unix_ms / 1000,
                .uptime = Now() - first_taken,
                .seen_by_readers = seen,
                .seen_in = seen_in,
                .named_by_readers = security.identity().highest_named(),
                .named_skipped = security.identity().NamedSkipped(),
                .past_second_ms = static_cast<uint16_t>(unix_ms % 1000)};
  for (const Status& check : {CheckLog(), security.CheckExpiry(), security.CheckFiles()}) {
    if (!check.ok()) vitals.troubles.push_back(check.message());
  }
  return vitals;
}

}  // namespace sheaf
