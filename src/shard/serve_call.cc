#include "shard/serve_call.h"

#include "model/governor.h"
#include "model/load_meter.h"
#include "model/shard_call.h"
#include "shard/large_calls.h"

namespace sheaf {
namespace {

struct Call {
  const ReadPath* reads;
  Bytes payload;
  Responder responder;
};

thread_local LoadMeter meter;
thread_local Governor governor;
thread_local LargeCalls<Call> large_calls;

void Serve(const Call& call) {
  const Responder& responder = call.responder;
  const auto header = ShardCallHeader::Peek(call.payload);
  const Time now = Now();
  const Duration waited = now - responder.arrived();
  const Duration queued = std::min(waited, now - EventLoop::Current()->rested_until());
  if (header.id_count > 0 && header.is_a_read()) governor.OnCall(now, queued, header);
  const ThreadLoad load{.crowded = meter.IsCrowded(now, TimesOfThisThread), .advice = governor.advice()};
  Result<Bytes> reply =
      call.reads->Answer(call.payload, waited, load, responder.models(), responder.connection_id());
  if (reply.status().code() == Code::kDeadlineExceeded && header.share_sent != 0)
    return responder.Refuse(reply.status(), ShardReplyHeader::LateReply(header, waited, load.advice));
  responder.Finish(std::move(reply));
}

// Its connection was read before the replies piled up, so back-pressure has not held it back.
bool ServeUnlessBacklogged(const Call& call) {
  if (call.responder.is_backlogged()) return false;
  Serve(call);
  return true;
}

void ServeLargeCallsAfterThisTurn() {
  static constexpr Duration kBacklogPause = 2ms;
  EventLoop::Current()->Defer([] {
    const bool had_blocked = large_calls.has_blocked();
    if (large_calls.ServeRound(ServeUnlessBacklogged))
      EventLoop::Current()->Post(ServeLargeCallsAfterThisTurn);
    if (had_blocked || !large_calls.has_blocked()) return;
    EventLoop::Current()->After(kBacklogPause, [] {
      if (large_calls.Unblock()) ServeLargeCallsAfterThisTurn();
    });
  });
}

}  // namespace

void ServeCall(const ReadPath& reads, Bytes call, Responder responder) {
  EventLoop::Current()->OfferPatience(PatienceOf(call));
  const size_t ids = IdsIn(call);
  Call read{&reads, std::move(call), std::move(responder)};
  if (!large_calls.IsLarge(ids)) return Serve(read);
  if (large_calls.PutOff(std::move(read), ids)) ServeLargeCallsAfterThisTurn();
}

}  // namespace sheaf
