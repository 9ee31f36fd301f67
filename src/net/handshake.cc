#include "net/handshake.h"

#include <utility>

#include "base/out_of_memory.h"
#include "base/status.h"
#include "base/thread.h"
#include "net/keyring.h"
#include "net/socket.h"
#include "net/tls_records.h"
#include "net/tls_stream.h"

namespace sheaf {
namespace {

// A tenth of a core that another thread wants whole (journal/upkeep-below-lookups.md).
constexpr int kNiceness = 10;

struct Shared {
  std::mutex mutex;
  std::weak_ptr<HandshakeThread> thread;
};

}  // namespace

std::shared_ptr<HandshakeThread> HandshakeThread::OfProcess(Role role) {
  const HoldForks hold;
  static Shared& shared = *new Shared();  // A client may be made during exit().
  const std::lock_guard lock(shared.mutex);
  std::shared_ptr<HandshakeThread> thread = shared.thread.lock();
  if (thread && !thread->guard_.forked()) return thread;
  thread.reset(new HandshakeThread(role == Role::kRouter || role == Role::kShard ? kNiceness : 0));
  shared.thread = thread;
  return thread;
}

HandshakeThread::Bypass::Bypass(const Security& security) : security_(security), keys_(security.keys()) {
  if (!keys_) return;
  const HoldForks hold;
  const std::lock_guard lock(security_.handshakes().mutex_);
  security_.handshakes().bypassing_.insert(keys_.get());
}

HandshakeThread::Bypass::~Bypass() {
  if (!keys_) return;
  const HoldForks hold;
  const std::lock_guard lock(security_.handshakes().mutex_);
  security_.handshakes().bypassing_.erase(keys_.get());
}

HandshakeThread::~HandshakeThread() {
  if (guard_.forked()) std::ignore = loop_.release();  // The child has no such thread.
  const HoldForks hold;
  loop_.reset();
  inbox_.reset();
  begun_.clear();
  callers_.clear();
}

Status HandshakeThread::Start() {
  Result<std::unique_ptr<EventLoop>> started = EventLoop::Start("sheaf-handshake");
  if (!started.ok()) return {Code::kUnavailable, started.status().message()};
  EventLoop& loop = **started;
  Result<std::shared_ptr<Mailbox>> inbox = Status(Code::kUnavailable, "out of memory");
  loop.Call([&] { inbox = UnlessOutOfMemory([&] { return Mailbox::Open(loop); }); });
  if (!inbox.ok()) return {Code::kUnavailable, inbox.status().message()};
  loop.Post([niceness = niceness_] { RunInShortTurns(niceness); });
  inbox_ = *std::move(inbox);
  loop_ = *std::move(started);
  return {};
}

void HandshakeThread::Enqueue(std::shared_ptr<Handshake> handshake) {
  if (handshake->is_abandoned_) return;
  // In a long storm the oldest never have their turn.
  if (callers_.size() >= sweep_at_) {
    std::erase_if(callers_, [](const auto& caller) { return caller->is_abandoned_.load(); });
    sweep_at_ = 2 * callers_.size();
  }
  (handshake->side_ != HandshakeSide::kClient && !handshake->tls_ ? callers_ : begun_)
      .push_back(std::move(handshake));
  if (!std::exchange(is_running_, true)) EventLoop::Current()->Post([this] { RunNext(); });
}

// One step in a turn, so that newer ones are seen, and neither fork() nor exit() waits for more.
void HandshakeThread::RunNext() {
  std::shared_ptr<Handshake> next;
  if (!callers_.empty() && (left_in_lot_ == 0 || begun_.empty())) {
    next = std::move(callers_.back());
    callers_.pop_back();
    left_in_lot_ = begun_.size();
  } else {
    next = std::move(begun_.front());
    begun_.pop_front();
    left_in_lot_ = left_in_lot_ > 0 ? left_in_lot_ - 1 : begun_.size();
  }
  next->RunStep();
  is_running_ = !begun_.empty() || !callers_.empty();
  if (is_running_) EventLoop::Current()->Post([this] { RunNext(); });
}

Result<std::shared_ptr<Handshake>> HandshakeThread::Begin(EventLoop& loop, std::shared_ptr<const Keys> keys,
                                                          HandshakeSide side) {
  const std::lock_guard lock(mutex_);
  if (!loop_) SHEAF_TRY(Start());
  std::erase_if(ways_back_, [](const auto& entry) {
    const std::shared_ptr<Mailbox> mailbox = entry.second.lock();
    return !mailbox || mailbox->is_loop_gone();
  });
  std::weak_ptr<Mailbox>& way_back = ways_back_[&loop];
  if (way_back.expired()) {
    SHEAF_ASSIGN(way_back, Mailbox::Open(loop));
  }
  const bool bypasses = bypassing_.contains(keys.get());
  return std::shared_ptr<Handshake>(new Handshake(*this, way_back, std::move(keys), side, bypasses));
}

Handshake::Handshake(HandshakeThread& thread, std::weak_ptr<Mailbox> way_back,
                     std::shared_ptr<const Keys> keys, HandshakeSide side, bool bypasses)
    : thread_(thread),
      way_out_(bypasses ? way_back : thread.inbox_),
      way_back_(std::move(way_back)),
      keys_(std::move(keys)),
      side_(side),
      bypasses_(bypasses) {}

Handshake::~Handshake() = default;

void Handshake::Advance(Bytes input, Done done) {
  SHEAF_CHECK(!is_away());
  input_ = std::move(input);
  done_ = std::move(done);
  SendOut();
}

bool Handshake::IsForsaken(const Fd& socket, uint32_t events) const {
  if (side_ == HandshakeSide::kClient) return false;
  return steps_ == 0 ? HasHungUp(socket) : is_away() && (events & EPOLLHUP) != 0;
}

void Handshake::Abandon() {
  is_abandoned_ = true;
  if (std::exchange(done_, nullptr) == nullptr && tls_) SendOut();
}

void Handshake::SendOut() {
  is_outbound_ = true;
  if (const std::shared_ptr<Mailbox> way_out = way_out_.lock()) way_out->Send(shared_from_this());
}

void Handshake::OnDelivered(std::shared_ptr<Letter> self) {
  if (std::exchange(is_outbound_, false))
    return bypasses_ ? RunStep() : thread_.Enqueue(std::static_pointer_cast<Handshake>(self));
  if (is_abandoned_) return Abandon();
  ++steps_;
  std::exchange(done_, nullptr)(std::exchange(step_, {}));
}

void Handshake::RunStep() {
  if (is_abandoned_) return;
  try {
    step_.status = Compute();
  } catch (const std::bad_alloc&) {
    step_.status = {Code::kUnavailable, "out of memory"};
  }
  if (!step_.status.ok() || step_.records) tls_.reset();
  if (const std::shared_ptr<Mailbox> way_back = way_back_.lock()) way_back->Send(shared_from_this());
}

Status Handshake::Compute() {
  if (!tls_) {
    ssl_ctx_st* context = keys_->context.get();
    SHEAF_ASSIGN(tls_, side_ == HandshakeSide::kGrpcServer
                           ? TlsStream::StartForGrpc(context)
                           : TlsStream::Start(context, side_ == HandshakeSide::kServer));
  }
  tls_->Feed(std::exchange(input_, {}));
  const Result<bool> is_done = tls_->Handshake();
  step_.output = tls_->TakeOutput();
  if (!is_done.ok() || !*is_done) return is_done.status();
  step_.peer = tls_->peer();
  SHEAF_ASSIGN(step_.records, tls_->TakeRecords());
  if (side_ == HandshakeSide::kGrpcServer) step_.tls = std::move(tls_);
  SHEAF_CHECK(step_.records || step_.tls);
  return {};
}

}  // namespace sheaf
