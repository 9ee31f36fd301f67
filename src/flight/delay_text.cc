#include "flight/delay_text.h"

#include <algorithm>

#include "base/text.h"

namespace sheaf {

std::string DurationText(Duration duration) {
  const bool is_long = duration >= 1s;
  const int64_t tenths = std::max(duration, 0ns) / (is_long ? Duration(100ms) : 100us);
  return Cat(tenths / 10, '.', tenths % 10, is_long ? " s" : " ms");
}

std::string ServerDelayText(const ReplyDelays& delays) {
  const auto time = [](uint32_t microseconds) { return DurationText(microseconds * 1us); };
  const RouterDelays& router = delays.router;
  std::string text = Cat(", after ", time(std::max(delays.waited_us, router.queued_us)), " in its queue");
  if (router.shard == kAnyShard || router.called_us == 0) return text;
  text += Cat(" and ", time(router.called_us), " waiting for shard ", router.shard);
  if (router.unanswered != 0) text += " in vain";
  if (router.node_waited_us >= 1000) text += Cat(" (", time(router.node_waited_us), " in the node's queue)");
  if (router.stalled_us >= 1000) text += Cat(" (the router's thread ran ", time(router.stalled_us), " late)");
  return text;
}

std::string ReplyDelayText(Duration latency, const ReplyDelays& delays) {
  const Duration inside =
      (delays.waited_us * 1us) + (delays.router.queued_us * 1us) + (delays.router.called_us * 1us);
  return Cat("took ", DurationText(latency), ServerDelayText(delays), ", which leaves ",
             DurationText(latency - inside), " for the network");
}

}  // namespace sheaf
