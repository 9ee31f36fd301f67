#include "net/rpc_client.h"

#include <future>
#include <optional>
#include <set>
#include <unordered_map>

#include "net/backoff.h"
#include "net/paced_link.h"

namespace sheaf {
namespace {

// Short, since heartbeats come this way: a node must find a controller that is back before it seems dead.
constexpr Duration kLongestBackoff = 500ms;

}  // namespace

// Used on the loop only.
class RpcClient::State : public std::enable_shared_from_this<State> {
 public:
  State(EventLoop& loop, Security security, RpcOptions options)
      : loop_(loop), security_(std::move(security)), options_(std::move(options)) {}

  void Start(const std::string& address, uint16_t type, const Payload& payload, Duration timeout,
             Callback done) {
    if (closed_) return;
    if (const Status fits = payload.CheckSize(); !fits.ok()) return done(fits);
    SweepLater();
    security_.Refresh();
    const Result<std::shared_ptr<Channel>> found = ChannelTo(address, type);
    if (!found.ok()) return done(found.status().Within(address));
    const std::shared_ptr<Channel>& channel = *found;

    const uint64_t id = ++calls_made_;
    channel->calls.insert(id);
    if (!channel->silent_since) channel->silent_since = Now();
    channel->last_used = Now();
    calls_[id] = {.channel = channel,
                  .done = std::move(done),
                  .sent = Now(),
                  .timeout = timeout,
                  .yields_until = Now() + timeout / 2,
                  .timer = loop_.After(timeout, [this, id] { TimeOut(id); })};
    channel->connection->Send(type, id, payload);
    if (options_.may_yield) PaceLater();
  }

  void Close() {
    closed_ = true;
    if (sweep_) loop_.Cancel(*sweep_);
    if (pacing_) loop_.Cancel(*pacing_);
    for (const auto& [id, call] : std::exchange(calls_, {})) {
      loop_.Cancel(call.timer);
      call.channel->connection->Close();
    }
    for (const auto& [address, channel] : std::exchange(channels_, {})) channel->connection->Close();
  }

  void CloseUnusedSince(Time since) {
    std::erase_if(channels_, [&](const auto& entry) {
      const Channel& channel = *entry.second;
      const bool idle = channel.calls.empty() && channel.last_used <= since;
      if (idle) channel.connection->Close();
      return idle;
    });
  }

  std::vector<std::string> SlowPeers() const {
    std::vector<std::string> addresses;
    for (const auto& [address, channel] : channels_) {
      if (channel->silent_since && IsOnlySlow(*channel)) addresses.push_back(address);
    }
    return addresses;
  }

 private:
  struct Channel {
    std::string address;
    std::shared_ptr<Connection> connection;
    std::set<uint64_t> calls;
    Time last_used;
    Time last_heard;
    std::optional<Time> silent_since;  // the first call after the last reply
    bool retired = false;              // takes no new calls, and closes after its last
    PacedLink paced;
  };
  struct Failure {
    Backoff backoff{kLongestBackoff};
    Time until;
    Status why;
  };
  struct PendingCall {
    std::shared_ptr<Channel> channel;
    Callback done;
    Time sent;
    Duration timeout;
    Time yields_until;
    EventLoop::Timer timer;
  };

  Result<std::shared_ptr<Channel>> ChannelTo(const std::string& address, uint16_t purpose) {
    if (const auto found = channels_.find(address); found != channels_.end()) return found->second;
    if (const auto failed = failures_.find(address);
        failed != failures_.end() && Now() < failed->second.until) {
      return failed->second.why;
    }
    auto channel = std::make_shared<Channel>(Channel{.address = address});
    if (options_.paths) channel->paced = PacedLink(options_.paths->Resume(address, Now()));
    // A channel's connection is closed before the channel goes, so its handlers may use it freely.
    const std::weak_ptr weak = channel;
    Connection::Handlers handlers{
        .on_frame = [this, weak](Connection&, Frame frame) { OnReply(*weak.lock(), std::move(frame)); },
        .on_close = [this, weak](const Status& why) { OnClose(*weak.lock(), why); },
        .on_open =
            [this, address](const Connection& opened) {
              failures_.erase(address);
              if (options_.on_hello) options_.on_hello(address, opened.peer());
            }};
    if (options_.on_refusal) handlers.on_refusal = std::bind_front(options_.on_refusal, address);
    SHEAF_ASSIGN(channel->connection, Connection::Dial(loop_, address, security_, std::move(handlers),
                                                       {options_.expected, purpose}));
    return channels_[address] = channel;
  }

  void OnReply(Channel& channel, Frame frame) {
    channel.last_heard = Now();
    channel.silent_since.reset();
    if (!channel.calls.contains(frame.header.call)) return;
    const Status status = frame.status();
    if (status.ok() && options_.on_health) options_.on_health(channel.address, frame.health);
    Finish(frame.header.call, status.ok() ? Result<Bytes>(std::move(frame.payload)) : status);
  }

  void OnClose(Channel& channel, const Status& why) {
    const std::shared_ptr<State> self = shared_from_this();  // a callback may destroy the client
    Retire(channel);
    const Code code = why.code() == Code::kPermissionDenied ? why.code() : Code::kUnavailable;
    if (!channel.connection->open()) NoteFailure(channel.address, {code, why.message()});
    for (const uint64_t id : std::set(channel.calls))
      Finish(id, Error(code, channel.address, ": ", why.message()));
  }

  void NoteFailure(const std::string& address, Status why) {
    Failure& failure = failures_[address];
    failure.until = Now() + failure.backoff.Next(random_);
    failure.why = std::move(why);
  }

  static bool IsOnlySlow(const Channel& channel) {
    return channel.connection->Delivered() &&
           Now() - channel.silent_since.value_or(Now()) < Connection::kLongestSilence;
  }

  void TimeOut(uint64_t id) {
    PendingCall& call = calls_.at(id);
    if (options_.waits_while_receiving && options_.waits_while_receiving()) {
      if (const Time due = call.channel->connection->last_arrival() + call.timeout; Now() < due) {
        call.timer = loop_.At(due, [this, id] { TimeOut(id); });
        return;
      }
    }
    if (call.channel->last_heard < call.sent && !IsOnlySlow(*call.channel)) Retire(*call.channel);
    Finish(id, Error(Code::kDeadlineExceeded, call.channel->address, " did not answer in time"));
  }

  void Finish(uint64_t id, Result<Bytes> result) {
    const auto entry = calls_.extract(id);
    if (!entry) return;
    const PendingCall& call = entry.mapped();
    loop_.Cancel(call.timer);
    call.channel->calls.erase(id);
    if (call.channel->retired && call.channel->calls.empty()) call.channel->connection->Close();
    call.done(std::move(result));
  }

  void Retire(Channel& channel) {
    if (!std::exchange(channel.retired, true)) channels_.erase(channel.address);
  }

  void PaceLater() {
    if (pacing_) return;
    pacing_ = loop_.After(SendPace::kPeriod, [this] {
      pacing_.reset();
      for (const auto& [id, call] : calls_) {
        if (id == *call.channel->calls.begin()) Pace(*call.channel, call);
      }
      if (!calls_.empty()) PaceLater();
    });
  }

  void Pace(Channel& channel, const PendingCall& oldest) const {
    if (!channel.connection->open()) return;
    const Time now = Now();
    channel.paced.Step(*channel.connection, now < oldest.yields_until && options_.may_yield(channel.address));
    if (options_.paths) options_.paths->Note(channel.address, channel.paced.pace(), now);
  }

  void SweepLater() {
    if (sweep_) return;
    sweep_ = loop_.After(options_.idle_timeout, [this] {
      sweep_.reset();
      CloseUnusedSince(Now() - options_.idle_timeout);
      std::erase_if(failures_,
                    [&](const auto& entry) { return entry.second.until + options_.idle_timeout < Now(); });
      if (!channels_.empty()) SweepLater();
    });
  }

  EventLoop& loop_;
  Security security_;
  RpcOptions options_;
  std::unordered_map<std::string, std::shared_ptr<Channel>> channels_;
  std::unordered_map<uint64_t, PendingCall> calls_;
  std::unordered_map<std::string, Failure> failures_;  // to open, by address
  Random random_{RandomSeed()};
  uint64_t calls_made_ = 0;
  std::optional<EventLoop::Timer> sweep_;
  std::optional<EventLoop::Timer> pacing_;
  bool closed_ = false;
};

RpcClient::RpcClient(EventLoop& loop, Security security, RpcOptions options)
    : loop_(loop), state_(std::make_shared<State>(loop, std::move(security), std::move(options))) {}

RpcClient::~RpcClient() {
  loop_.Call([this] { state_->Close(); });
}

void RpcClient::Call(const std::string& address, uint16_t type, Payload payload, Duration timeout,
                     Callback done) {
  loop_.Post(
      [state = state_, address, type, payload = std::move(payload), timeout,
       done = std::move(done)]() mutable { state->Start(address, type, payload, timeout, std::move(done)); });
}

void RpcClient::CloseUnused() {
  loop_.Post([state = state_] { state->CloseUnusedSince(Now()); });
}

std::vector<std::string> RpcClient::SlowPeers() const { return state_->SlowPeers(); }

Result<Bytes> BlockingRpc::Call(const std::string& address, uint16_t type, Payload payload,
                                Duration timeout) {
  const auto reply = std::make_shared<std::promise<Result<Bytes>>>();
  client_.Call(address, type, std::move(payload), timeout,
               [reply](Result<Bytes> result) { reply->set_value(std::move(result)); });
  return reply->get_future().get();
}

}  // namespace sheaf
