#include "grpc/connection.h"

#include <nghttp2/nghttp2.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/log.h"
#include "base/out_of_memory.h"
#include "base/random.h"
#include "net/socket.h"

namespace sheaf {
namespace {

constexpr Duration kStallCheckPeriod = 250ms;
// One for each check, so the first and the last are at least 0.5 s apart.
constexpr int kPingsThatShowUnread = 3;
constexpr size_t kMaxQueuedFrames = size_t{16} * GrpcConnection::kMaxCalls;
constexpr size_t kBytesPerWrite = size_t{256} << 10;
constexpr size_t kUnpackedBytesPerTurn = size_t{256} << 10;
constexpr Duration kReviewPeriod = 2s;
// Bytes are consumed as they come, so these bound nothing. They only keep a long link full.
constexpr uint32_t kStreamWindowBytes = 4 << 20;
constexpr int32_t kConnectionWindowBytes = 16 << 20;

// A caller that answers this ping has read the notice before it.
constexpr std::array<uint8_t, 8> kNoticePing = {'g', 'o', ' ', 'a', 'w', 'a', 'y'};
constexpr std::array<uint8_t, 8> kReceiptPing = {'r', 'e', 'c', 'e', 'i', 'p', 't', '?'};
constexpr Duration kLongestDelivery = 1s;

// If nghttp2 knew of a limit of no calls, it would refuse those that cross it on the wire. So it is given an
// empty SETTINGS frame, and the other is sent in its place.
constexpr std::string_view kEmptySettings("\0\0\0\4\0\0\0\0\0", 9);
constexpr std::string_view kSettingsOfNoCalls("\0\0\6\4\0\0\0\0\0\0\3\0\0\0\0", 15);

using Fields = std::vector<std::pair<std::string_view, std::string>>;

// nghttp2 copies them when they are submitted.
std::vector<nghttp2_nv> ToPairs(const Fields& fields) {
  const auto bytes = [](std::string_view text) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): nghttp2 only reads them
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  std::vector<nghttp2_nv> pairs;
  for (const auto& [name, value] : fields)
    pairs.push_back({bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE});
  return pairs;
}

Fields ResponseHeaders(int http_status = 200) {
  return {{":status", std::to_string(http_status)},
          {"content-type", "application/grpc"},
          {"grpc-accept-encoding", "identity,deflate,gzip"}};
}

Fields WithOutcome(Fields fields, GrpcCode code, const std::string& error) {
  fields.emplace_back("grpc-status", Cat(static_cast<int>(code)));
  if (!error.empty()) fields.emplace_back("grpc-message", error);
  return fields;
}

Status Checked(ssize_t result) {
  if (result >= 0) return {};
  return Error(Code::kUnavailable, "HTTP/2: ", nghttp2_strerror(static_cast<int>(result)));
}

// Callers must not all dial again together.
Duration InSecondHalfOf(Duration whole) {
  const Duration half = whole / 2;
  return half + Duration(Random(RandomSeed()).Next() % (half.count() + 1));
}

std::string_view TextOf(const uint8_t* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

}  // namespace

void GrpcSetting::NoteDropped(const std::string& holder, const std::string& host, const Status& why) const {
  if (why.code() != Code::kPermissionDenied && why.code() != Code::kOverloaded) return;
  std::ignore = RunsWithinMemory([&] {
    LogWarning("dropped a gRPC caller at ", host, ": ", why);
    callers->NoteRefusedConnection({.name = holder, .host = host, .release = "grpc"}, why);
  });
}

struct GrpcConnection::Callbacks {
  // No exception may pass through nghttp2.
  template <class Work>
  static int Run(void* user, const Work& work) {
    const bool done = RunsWithinMemory([&] { work(*static_cast<GrpcConnection*>(user)); });
    return done ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
  }
  template <class Work>
  static int RunFor(void* user, int32_t id, const Work& work) {
    return Run(user, [&](GrpcConnection& self) {
      if (Stream* stream = self.Find(id)) work(self, *stream);
    });
  }
  static bool BeginsCall(const nghttp2_frame& frame) {
    return frame.hd.type == NGHTTP2_HEADERS && frame.headers.cat == NGHTTP2_HCAT_REQUEST;
  }
  static bool IsLast(const nghttp2_frame& frame) {
    return (frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA) &&
           (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
  }

  static int OnBeginHeaders(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* user) {
    if (!BeginsCall(*frame)) return 0;
    return Run(user, [&](GrpcConnection& self) { self.OnNewStream(frame->hd.stream_id); });
  }

  static int OnHeader(nghttp2_session* /*session*/, const nghttp2_frame* frame, const uint8_t* name,
                      size_t name_size, const uint8_t* value, size_t value_size, uint8_t /*flags*/,
                      void* user) {
    if (!BeginsCall(*frame)) return 0;
    return RunFor(user, frame->hd.stream_id, [&](GrpcConnection& /*self*/, Stream& stream) {
      stream.headers.Add(TextOf(name, name_size), TextOf(value, value_size));
    });
  }

  static int OnFrame(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* user) {
    if (frame->hd.type == NGHTTP2_PING && (frame->hd.flags & NGHTTP2_FLAG_ACK) != 0) {
      return Run(user, [&](GrpcConnection& self) {
        if (std::ranges::equal(frame->ping.opaque_data, kNoticePing)) return self.Drain();
        if (std::ranges::equal(frame->ping.opaque_data, kReceiptPing)) {
          self.receipt_late_ = {};
          return self.order_.OnReceipt();
        }
        self.awaits_pong_ = false;
      });
    }
    if (frame->hd.type == NGHTTP2_SETTINGS && (frame->hd.flags & NGHTTP2_FLAG_ACK) != 0) {
      return Run(user, [&](GrpcConnection& self) {
        --self.unconfirmed_settings_;
        self.GiveNoticeIfQuiet();
      });
    }
    return RunFor(user, frame->hd.stream_id, [&](GrpcConnection& self, Stream& stream) {
      if (BeginsCall(*frame)) self.OnHeaders(stream);
      if (IsLast(*frame)) self.OnLastByte(stream);
    });
  }

  static int OnData(nghttp2_session* /*session*/, uint8_t /*flags*/, int32_t id, const uint8_t* data,
                    size_t size, void* user) {
    const int failure = RunFor(user, id, [&](GrpcConnection& self, Stream& stream) {
      self.NoteProgress(stream);
      if (const Status read = self.ReadMessages(stream, TextOf(data, size)); !read.ok())
        self.Refuse(stream, read);
    });
    const bool has_had_its_share =
        static_cast<GrpcConnection*>(user)->unpacked_ahead_ > kUnpackedBytesPerTurn;
    return failure == 0 && has_had_its_share ? NGHTTP2_ERR_PAUSE : failure;
  }

  static int OnSent(nghttp2_session* session, const nghttp2_frame* frame, void* user) {
    // Only now, since settings and pings overtake other frames. Some libraries move a call that waits to
    // another connection only once its turn has come on this one.
    if (frame->hd.type == NGHTTP2_GOAWAY && frame->goaway.last_stream_id == INT32_MAX) {
      const int failure = Run(user, [](GrpcConnection& self) {
        if (self.paused_) std::ignore = self.SendSettings(/*allows_calls=*/true);
      });
      return failure != 0 ? failure : nghttp2_submit_ping(session, NGHTTP2_FLAG_NONE, kNoticePing.data());
    }
    // A caller that is still sending is told to stop.
    const int32_t id = frame->hd.stream_id;
    if (!IsLast(*frame) || nghttp2_session_get_stream_remote_close(session, id) != 0) return 0;
    return nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, id, NGHTTP2_NO_ERROR);
  }

  static int OnStreamClosed(nghttp2_session* /*session*/, int32_t id, uint32_t /*error*/, void* user) {
    return Run(user, [&](GrpcConnection& self) {
      self.streams_.erase(id);
      self.order_.OnEnded(id);
      self.GiveNoticeIfQuiet();
    });
  }

  static ssize_t ReadReplies(nghttp2_session* session, int32_t id, uint8_t* to, size_t room, uint32_t* flags,
                             nghttp2_data_source* /*source*/, void* user) {
    ssize_t result = NGHTTP2_ERR_CALLBACK_FAILURE;
    RunFor(user, id, [&](GrpcConnection& self, Stream& stream) {
      if (stream.reset) {  // What is left of its reply is gone, so it must not end well.
        result = NGHTTP2_ERR_DEFERRED;
        return;
      }
      size_t size = 0;
      while (size < room && !stream.replies.empty()) {
        std::vector<Bytes>& pieces = stream.replies.front().pieces;
        Bytes& next = pieces.back();
        const size_t taken = std::min(room - size, next.size());
        std::memcpy(to + size, next.data(), taken);
        size += taken;
        next = next.Slice(taken, next.size() - taken);
        if (next.empty()) pieces.pop_back();
        if (pieces.empty()) stream.replies.pop_front();
        self.NoteProgress(stream);
        stream.pings_since_sent = 0;
      }
      if (stream.finished && stream.replies.empty()) {
        *flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
        const Fields trailers = WithOutcome({}, stream.code, stream.error);
        if (nghttp2_submit_trailer(session, id, ToPairs(trailers).data(), trailers.size()) != 0) return;
      }
      result = size > 0 || stream.finished ? static_cast<ssize_t>(size) : ssize_t{NGHTTP2_ERR_DEFERRED};
    });
    return result;
  }

  static Status NewSession(GrpcConnection& self) {
    nghttp2_option* options = nullptr;
    SHEAF_TRY(Checked(nghttp2_option_new(&options)));
    const std::unique_ptr<nghttp2_option, decltype(&nghttp2_option_del)> owner(options, nghttp2_option_del);
    // Each hedge and missed deadline resets a stream. The holdings bound what cancelled calls can cost.
    nghttp2_option_set_stream_reset_rate_limit(options, UINT32_MAX, UINT32_MAX);
    // gRPC's libraries send metadata with a space at either end.
    nghttp2_option_set_no_rfc9113_leading_and_trailing_ws_validation(options, 1);
    // Otherwise it keeps as many as may be open, for its tree of priorities.
    nghttp2_option_set_no_closed_streams(options, 1);
    nghttp2_session_callbacks* table = nullptr;
    SHEAF_TRY(Checked(nghttp2_session_callbacks_new(&table)));
    nghttp2_session_callbacks_set_on_begin_headers_callback(table, OnBeginHeaders);
    nghttp2_session_callbacks_set_on_header_callback(table, OnHeader);
    nghttp2_session_callbacks_set_on_frame_recv_callback(table, OnFrame);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(table, OnData);
    nghttp2_session_callbacks_set_on_frame_send_callback(table, OnSent);
    nghttp2_session_callbacks_set_on_stream_close_callback(table, OnStreamClosed);
    const int made = nghttp2_session_server_new2(&self.session_, table, &self, options);
    nghttp2_session_callbacks_del(table);
    return Checked(made);
  }
};

Result<std::weak_ptr<GrpcConnection>> GrpcConnection::Start(const std::shared_ptr<EventLoop>& loop,
                                                            GrpcPipe pipe, std::string_view first_bytes,
                                                            const GrpcSetting& setting) {
  const std::shared_ptr<GrpcConnection> connection(new GrpcConnection(loop, std::move(pipe), setting));
  SHEAF_TRY(loop->Watch(connection->pipe_.socket().get(), connection->events_, connection));
  connection->OnReceived(UnlessOutOfMemory([&] {
    SHEAF_TRY(connection->StartSession());
    return connection->Take(first_bytes);
  }));
  return std::weak_ptr(connection);
}

GrpcConnection::GrpcConnection(const std::shared_ptr<EventLoop>& loop, GrpcPipe pipe,
                               const GrpcSetting& setting)
    : loop_(*loop),
      weak_loop_(loop),
      setting_(setting),
      pipe_(std::move(pipe)),
      host_(PeerHost(pipe_.socket())),
      gate_(setting.security),
      holdings_(std::make_shared<Holdings>(setting.budget, setting.connection_memory,
                                           pipe_.peer().value_or(Grant()).holder, host_)),
      redial_delay_(InSecondHalfOf(setting.redial.within)) {}

GrpcConnection::~GrpcConnection() { nghttp2_session_del(session_); }

void GrpcConnection::GiveNotice() {
  if (std::exchange(has_given_notice_, true)) return;
  nghttp2_submit_shutdown_notice(session_);
  TransmitSoon();
}

void GrpcConnection::Drain() {
  GoAwayAfter(nghttp2_session_get_last_proc_stream_id(session_));
  TransmitSoon();
}

bool GrpcConnection::is_busy() const {
  return !closed_ && (!streams_.empty() || pipe_.has_unsent() || Now() < last_progress_ + kLongestDelivery);
}

void GrpcConnection::GoAwayAfter(int32_t last_call) {
  if (last_call >= last_call_) return;
  last_call_ = last_call;
  nghttp2_submit_goaway(session_, NGHTTP2_FLAG_NONE, last_call, NGHTTP2_NO_ERROR, nullptr, 0);
}

void GrpcConnection::Close() {
  if (std::exchange(closed_, true)) return;
  const std::shared_ptr<GrpcConnection> self = shared_from_this();  // the loop may hold the last reference
  loop_.Cancel(timer_);
  loop_.Cancel(pause_timer_);
  loop_.Cancel(review_timer_);
  loop_.Unwatch(pipe_.socket().get());
  place_.Release();
  pipe_.Close();
  streams_.clear();
  order_ = {};
}

// The socket

void GrpcConnection::OnEvents(uint32_t events) {
  if ((events & (EPOLLIN | EPOLLERR | EPOLLHUP)) == 0 && !waiting_input_) return Transmit();
  OnReceived(UnlessOutOfMemory([&] { return ReadSome(); }));
}

Status GrpcConnection::ReadSome() {
  unpacked_ahead_ -= std::min(unpacked_ahead_, kUnpackedBytesPerTurn);
  if (!waiting_input_) return pipe_.Receive(std::bind_front(&GrpcConnection::Take, this));
  if (unpacked_ahead_ > 0) return {};
  const std::string input = *std::exchange(waiting_input_, std::nullopt);
  waiting_.Force(0);
  return Take(input);
}

void GrpcConnection::NoteProgress(Stream& stream) {
  last_progress_ = loop_.turn_began();
  if (std::exchange(stream.stalled, {}) > 0s) a_waiting_call_moved_ = true;
  if (!pipe_.has_unsent()) stalled_ = {};  // Requests do not make up for a socket that is not read.
}

void GrpcConnection::OnReceived(const Status& received) {
  if (received.ok()) return Transmit();
  setting_.NoteDropped(gate_.holder(), host_, received);
  Close();
}

Status GrpcConnection::Take(std::string_view bytes) {
  if (lingering_) return {};
  // Refusals of calls beyond the limit are charged to nobody.
  if (nghttp2_session_get_outbound_queue_size(session_) > kMaxQueuedFrames)
    return Error(Code::kOverloaded, "the caller reads nothing");
  if (!waiting_input_) {
    const ssize_t taken =
        nghttp2_session_mem_recv(session_, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
    SHEAF_TRY(Checked(taken));
    if (unpacked_ahead_ <= kUnpackedBytesPerTurn) return {};
    bytes.remove_prefix(taken);
    waiting_input_.emplace();
  }
  waiting_.Force(waiting_input_->append(bytes).size());
  return {};
}

Status GrpcConnection::StartSession() {
  gate_.SetCertificate(pipe_.PeerCertificate(), pipe_.peer());
  SHEAF_TRY(ConnectionQuota::OfProcess().Admit(place_, pipe_.socket(), gate_.holder(), host_));
  if (setting_.security.keys()) ReviewLater();
  SHEAF_TRY(Callbacks::NewSession(*this));
  SHEAF_TRY(SendSettings(/*allows_calls=*/true));
  return Checked(
      nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kConnectionWindowBytes));
}

Status GrpcConnection::SendSettings(bool allows_calls) {
  const std::array<nghttp2_settings_entry, 2> settings = {
      {{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxCalls},
       {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindowBytes}}};
  ++unconfirmed_settings_;
  paused_ = !allows_calls;
  return Checked(nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(),
                                         allows_calls ? settings.size() : 0));
}

void GrpcConnection::Transmit() {
  if (closed_ || lingering_) return;
  if (!UnlessOutOfMemory([&] { return WriteSome(); }).ok()) return Close();
  const bool has_more = pipe_.has_unsent() || nghttp2_session_want_write(session_) != 0;
  if (!has_more && nghttp2_session_want_read(session_) == 0) Linger();
  const uint32_t wanted = has_more || waiting_input_ ? EPOLLIN | EPOLLOUT : EPOLLIN;
  if (std::exchange(events_, wanted) != wanted) loop_.ChangeEvents(pipe_.socket().get(), wanted, *this);
}

// The last replies may still be in the kernel. If the socket were closed, the caller's next frame would draw
// a reset, which discards them.
void GrpcConnection::Linger() {
  lingering_ = true;
  waiting_input_.reset();
  shutdown(pipe_.socket().get(), SHUT_WR);
  loop_.Cancel(timer_);
  timer_ = loop_.After(kLongestStall, [this] { Close(); });
}

void GrpcConnection::TransmitSoon() {
  if (std::exchange(transmits_soon_, true)) return;
  loop_.After({}, [weak = weak_from_this()] {
    if (const auto self = weak.lock()) {
      self->transmits_soon_ = false;
      self->Transmit();
    }
  });
}

// A bounded amount for each turn of the loop, so that no caller can keep it from the others.
Status GrpcConnection::WriteSome() {
  SHEAF_TRY(pipe_.Flush());
  ResetUnreadHoldUps();
  std::string output;
  while (!pipe_.has_unsent() && output.size() < kBytesPerWrite) {
    const uint8_t* data = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_, &data);
    SHEAF_TRY(Checked(size));
    if (size == 0) break;
    const std::string_view frame = TextOf(data, size);
    output += frame == kEmptySettings ? kSettingsOfNoCalls : frame;
  }
  if (!output.empty()) SHEAF_TRY(pipe_.Write(output));
  if (order_.TakeReceiptRequest())
    SHEAF_TRY(Checked(nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, kReceiptPing.data())));
  unsent_.Force(pipe_.has_unsent() ? kBytesPerWrite : 0);
  if (!watches_for_stall_ && AwaitsCaller()) {
    stalled_ = {};
    WatchForStall();
  }
  return {};
}

bool GrpcConnection::OnlyItsWindowIsShut(int32_t id) const {
  return nghttp2_session_get_stream_remote_window_size(session_, id) == 0 &&
         nghttp2_session_get_remote_window_size(session_) > 0;
}

// A window also stays shut while its bytes are on a slow link, or the whole caller has paused. A caller that
// answers a ping has read all that was sent before it.
void GrpcConnection::PingBehindShutWindows() {
  if (awaits_pong_) return;
  for (auto& [id, stream] : streams_) {
    if (stream.replies.empty() || stream.pings_since_sent == kPingsThatShowUnread || !OnlyItsWindowIsShut(id))
      continue;
    if (!awaits_pong_ && nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, nullptr) != 0) return;
    awaits_pong_ = true;
    ++stream.pings_since_sent;
  }
}

bool GrpcConnection::IsUnread(const Stream& stream) const {
  return stream.pings_since_sent == kPingsThatShowUnread && OnlyItsWindowIsShut(stream.call.id());
}

// A proxy goes on reading the connection, but not the call of a ranker that has paused. An answer that is
// reset is never delivered, so the order holds.
void GrpcConnection::ResetUnreadHoldUps() {
  if (awaits_pong_) return;
  for (const int32_t id : order_.HoldingUp()) {
    if (Stream* stream = Find(id); stream != nullptr && IsUnread(*stream))
      Reset(*stream, NGHTTP2_ENHANCE_YOUR_CALM);
  }
}

bool GrpcConnection::AwaitsCaller() const {
  return pipe_.has_unsent() || order_.AwaitsReceipt() ||
         std::ranges::any_of(streams_, [](const auto& entry) { return entry.second.awaits_caller(); });
}

void GrpcConnection::WatchForStall() {
  watches_for_stall_ = true;
  timer_ = loop_.After(kStallCheckPeriod, [this] { CheckForStall(); });
}

// It counts checks and not time, so a pause of the router's own is held against nobody.
void GrpcConnection::CheckForStall() {
  watches_for_stall_ = false;
  receipt_late_ = order_.AwaitsReceipt() ? receipt_late_ + kStallCheckPeriod : Duration();
  if (!AwaitsCaller()) return;
  const bool is_short = setting_.budget->used_up();
  const Duration patience = is_short ? kLongestStallInShortage : kLongestStall;
  stalled_ += kStallCheckPeriod;
  if (std::max(stalled_, receipt_late_) > patience) {
    LogWarning("dropped a gRPC caller at ", host_, ", which stalled in the middle of a call");
    return Close();
  }
  const bool is_link_busy = std::exchange(a_waiting_call_moved_, false);
  for (auto& [id, stream] : streams_) {
    const bool waits_its_turn = is_link_busy && !IsUnread(stream);
    if (waits_its_turn) stream.stalled = {};
    stream.stalled = stream.awaits_caller() ? stream.stalled + kStallCheckPeriod : Duration();
    stream.awaited = stream.awaits_caller() ? stream.awaited + kStallCheckPeriod : Duration();
    if (stream.stalled > patience || (is_short && stream.awaited > kLongestWaitInShortage))
      Reset(stream, NGHTTP2_ENHANCE_YOUR_CALM);
  }
  PingBehindShutWindows();
  TransmitSoon();
  WatchForStall();
}

// The certificate

void GrpcConnection::ReviewLater() {
  review_timer_ = loop_.After(kReviewPeriod, [this] {
    if (!RunsWithinMemory([this] { Review(); })) Close();
  });
}

// Lookups that were admitted in time may end, since their caller may be the rightful holder of a renewal. The
// connection stays, so that the next call hears why it is refused.
void GrpcConnection::Review() {
  Grant grant;
  const Status admitted = streams_.empty() ? Status() : gate_.Admit(kAnyRight, grant);
  ReviewLater();
  refused_for_ = admitted.ok() ? Duration() : refused_for_ + kReviewPeriod;
  if (refused_for_ <= GrpcCall::kLongestDeadline) return;
  for (auto& [id, stream] : streams_) {
    stream.replies.empty() ? Finish(stream, GrpcCode::kUnavailable, admitted.message())
                           : Reset(stream, NGHTTP2_CANCEL);
  }
  TransmitSoon();
}

// Dialling again

bool GrpcConnection::OrderIsDispensable() const {
  return order_.IsDispensable(Now() - setting_.redial.settling);
}

void GrpcConnection::PauseIfDue() {
  if (setting_.redial.within == 0s) return;
  const Time started = setting_.peer_started_at();
  const bool may_have_missed_it = began_ < started + (setting_.redial.within / 2);
  if (!may_have_missed_it || loop_.turn_began() < std::max(started, resumed_at_) + redial_delay_) return;
  if (paused_ || has_given_notice_ || !OrderIsDispensable()) return;
  pause_timer_ = loop_.After(setting_.redial.longest_pause, [this] { Resume(); });
  std::ignore = SendSettings(/*allows_calls=*/false);  // What is not sent is never confirmed.
}

void GrpcConnection::GiveNoticeIfQuiet() {
  const auto is_ordered = [](const auto& entry) {
    return entry.second.method != nullptr && entry.second.method->is_ordered;
  };
  if (paused_ && unconfirmed_settings_ == 0 && std::ranges::none_of(streams_, is_ordered) &&
      OrderIsDispensable())
    GiveNotice();
}

void GrpcConnection::Resume() {
  if (has_given_notice_) return;
  resumed_at_ = Now();
  SendSettings(/*allows_calls=*/true).ok() ? TransmitSoon() : Close();
}

// Calls

GrpcConnection::Stream* GrpcConnection::Find(int32_t id) {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : &found->second;
}

void GrpcConnection::OnNewStream(int32_t id) {
  GrpcCall& call = streams_.try_emplace(id, holdings_).first->second.call;
  call.connection_ = weak_from_this();
  call.loop_ = weak_loop_;
  call.holdings_ = holdings_;
  call.id_ = id;
  call.caller_.host = host_;
}

void GrpcConnection::OnHeaders(Stream& stream) {
  if (stream.call.id() > last_call_) return;  // The caller is about to hear that it was not taken.
  if (const std::optional<GrpcRefusal> refusal = stream.headers.Judge()) return Refuse(stream, *refusal);
  if (const std::optional<Duration> timeout = stream.headers.timeout())
    stream.call.deadline_ = Now() + *timeout;
  const auto method = setting_.methods.find(stream.headers.path());
  if (method == setting_.methods.end())
    return Finish(stream, GrpcCode::kUnimplemented, Cat("there is no method ", stream.headers.path()));
  stream.method = &method->second;
  const Status admitted = gate_.Admit(stream.method->rights, stream.call.caller_.grant);
  // Dialling again would bring the caller's new certificate. Its library repeats a call that was not taken.
  if (gate_.is_disowned()) return GoAwayAfter(std::max(stream.call.id() - 2, 0));
  if (gate_.is_expiring() && !admitted.ok()) GoAwayAfter(stream.call.id());
  if (gate_.is_expiring()) GiveNotice();
  PauseIfDue();
  if (!admitted.ok()) return Refuse(stream, admitted);
  if (const Status screened = stream.method->screen ? stream.method->screen(stream.call) : Status();
      !screened.ok())
    return Refuse(stream, screened);
  const auto hold = [&stream](size_t bytes) { return stream.received.Set(Holdings::kUpkeepBytes + bytes); };
  if (const Status held = hold(0); !held.ok()) return Refuse(stream, held);
  stream.reader.emplace(stream.method->max_request_bytes, hold);
}

Status GrpcConnection::ReadMessages(Stream& stream, std::string_view bytes) {
  while (stream.reader && !bytes.empty()) {
    if (const auto refusal =
            stream.headers.JudgeCompression(stream.reader->buffered() == 0 ? bytes[0] : '\0')) {
      Refuse(stream, *refusal);
      break;
    }
    Result<std::optional<std::string>> read = stream.reader->Read(bytes);
    unpacked_ahead_ += stream.reader->TakeUnpackedBytes();
    SHEAF_ASSIGN(const std::optional<std::string> message, std::move(read));
    if (!message) break;
    if (!stream.method->takes_many) stream.reader.reset();
    Serve(stream, *message);
    stream.has_message = true;
    stream.received.Force(Holdings::kUpkeepBytes);
  }
  if (stream.has_message && !bytes.empty())
    Finish(stream, GrpcCode::kUnimplemented, "this method takes one message");
  return {};
}

// The message may have come long after the headers.
void GrpcConnection::Serve(Stream& stream, const std::string& message) {
  const Status admitted = gate_.Admit(stream.method->rights, stream.call.caller_.grant);
  if (gate_.is_disowned() && !stream.has_message) {
    Drain();
    return Reset(stream, NGHTTP2_REFUSED_STREAM);  // so that the caller's library repeats it
  }
  if (!admitted.ok()) return Refuse(stream, admitted);
  const Status served = UnlessOutOfMemory([&] { return stream.method->serve(stream.call, message); });
  if (!served.ok()) Finish(stream, GrpcCodeOf(served.code()), served.message());
}

// What it holds goes at once, since the frame may never get out.
void GrpcConnection::Reset(Stream& stream, uint32_t http2_error) {
  if (std::exchange(stream.reset, true)) return;
  stream.finished = true;
  stream.replies.clear();
  stream.reader.reset();
  stream.received.Force(0);
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, stream.call.id(), http2_error);
}

void GrpcConnection::OnLastByte(Stream& stream) {
  if (!stream.reader) return;
  if (stream.method->takes_many && stream.reader->buffered() == 0) return Finish(stream, GrpcCode::kOk, "");
  Refuse(stream, Error(Code::kInvalidArgument, "the call ended before its request did"));
}

void GrpcConnection::Refuse(Stream& stream, const Status& why) {
  if (stream.method->on_refusal) stream.method->on_refusal(stream.call, why);
  Finish(stream, GrpcCodeOf(why.code()), why.message());
}

void GrpcConnection::Refuse(Stream& stream, const GrpcRefusal& refusal) {
  if (stream.method != nullptr && stream.method->on_refusal)
    stream.method->on_refusal(stream.call, {Code::kInvalidArgument, refusal.why});
  Finish(stream, refusal.code, refusal.why, refusal.http_status);
}

void GrpcConnection::Send(Stream& stream, std::vector<Bytes> framed_message,
                          std::shared_ptr<Holdings::Charge> charge) {
  if (stream.finished) return;
  std::ranges::reverse(framed_message);
  stream.replies.push_back({std::move(framed_message), std::move(charge)});
  if (std::exchange(stream.responding, true)) {
    nghttp2_session_resume_data(session_, stream.call.id());
    return;
  }
  const Fields headers = ResponseHeaders();
  const nghttp2_data_provider replies{.read_callback = Callbacks::ReadReplies};
  nghttp2_submit_response(session_, stream.call.id(), ToPairs(headers).data(), headers.size(), &replies);
}

void GrpcConnection::Finish(Stream& stream, GrpcCode code, std::string_view error, int http_status) {
  if (std::exchange(stream.finished, true)) return;
  stream.code = code;
  stream.error = EscapeGrpcMessage(error);
  stream.reader.reset();
  stream.received.Force(0);
  if (stream.responding) {
    nghttp2_session_resume_data(session_, stream.call.id());
    return;
  }
  Fields headers = WithOutcome(ResponseHeaders(http_status), code, stream.error);
  if (http_status != 200) headers.emplace_back("allow", "POST");
  nghttp2_submit_response(session_, stream.call.id(), ToPairs(headers).data(), headers.size(), nullptr);
}

// A method's handle

ReplyOrder* GrpcCall::order() const {
  const std::shared_ptr<GrpcConnection> connection = connection_.lock();
  const GrpcConnection::Stream* stream = connection ? connection->Find(id_) : nullptr;
  return stream != nullptr && !stream->finished ? &connection->order_ : nullptr;
}

void GrpcCall::Send(const google::protobuf::MessageLite& message) const {
  Bytes framed = FrameGrpcMessage(message);
  auto charge = std::make_shared<Holdings::Charge>(holdings_);
  const Status held = charge->Set(framed.size() + Holdings::kUpkeepBytes);
  held.ok() ? Send({std::move(framed)}, std::move(charge)) : Finish(held);
}

void GrpcCall::Send(std::vector<Bytes> framed_message, std::shared_ptr<Holdings::Charge> charge) const {
  const std::shared_ptr<GrpcConnection> connection = connection_.lock();
  GrpcConnection::Stream* stream = connection ? connection->Find(id_) : nullptr;
  if (stream == nullptr) return;
  connection->Send(*stream, std::move(framed_message), std::move(charge));
  connection->TransmitSoon();
}

void GrpcCall::Finish(const Status& status) const {
  const std::shared_ptr<GrpcConnection> connection = connection_.lock();
  GrpcConnection::Stream* stream = connection ? connection->Find(id_) : nullptr;
  if (stream == nullptr) return;
  connection->Finish(*stream, GrpcCodeOf(status.code()), status.message());
  connection->TransmitSoon();
}

void GrpcCall::InTurn(const std::string& model, uint64_t version, std::function<void()> send) const {
  const std::shared_ptr<GrpcConnection> connection(connection_);
  connection->order_.Add(model, version, id_, std::move(send));
  connection->TransmitSoon();  // It may have to ask for a receipt.
}

void GrpcCall::Post(EventLoop::Task task) const {
  if (const std::shared_ptr<EventLoop> loop = loop_.lock()) loop->Post(std::move(task));
}

}  // namespace sheaf
