#include "log_queue.h"

#include "base/out_of_memory.h"
#include "bindings.h"

namespace sheaf::python {

void LogQueue::Add(LogLevel level, std::string_view text) {
  constexpr size_t kMostLines = 1000;
  const std::lock_guard lock(mutex_);
  if (lines_.size() == kMostLines) lines_.erase(lines_.begin());
  if (RunsWithinMemory([&] { lines_.emplace_back(level, text); })) has_lines_ = true;
}

void LogQueue::DeliverAll() {
  decltype(lines_) lines;
  {
    const std::lock_guard lock(mutex_);
    lines.swap(lines_);
    has_lines_ = false;
  }
  const nb::object logger = nb::module_::import_("logging").attr("getLogger")("sheaf.client");
  for (const auto& [level, text] : lines)
    logger.attr(level == LogLevel::kInfo ? "info" : "warning")("%s", Text(text));
}

}  // namespace sheaf::python
