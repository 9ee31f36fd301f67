// For tests: a plain-text gRPC caller that sends and reads only when it is told to.
#pragma once

#include <nghttp2/nghttp2.h>
#include <poll.h>
#include <sys/socket.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "grpc/wire.h"
#include "net/socket.h"

namespace sheaf {

class TestCaller {
 public:
  struct Call {
    std::string request;  // what is left to send
    bool ends = true;     // otherwise it stalls there
    std::string reply;
    std::optional<GrpcCode> code;
    std::string error;
    int http_status = 0;
    bool was_reset = false;
  };

  explicit TestCaller(const std::string& address)
      : socket_(*StartConnecting(*SocketAddress::Parse(address))) {
    nghttp2_session_callbacks* table = nullptr;
    nghttp2_session_callbacks_new(&table);
    nghttp2_session_callbacks_set_on_header_callback(table, OnHeader);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(table, OnData);
    nghttp2_session_callbacks_set_on_frame_recv_callback(table, OnFrame);
    nghttp2_option* options = nullptr;
    nghttp2_option_new(&options);
    nghttp2_option_set_no_auto_window_update(options, 1);
    nghttp2_session_client_new2(&session_, table, this, options);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(table);
    nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, nullptr, 0);
  }
  TestCaller(const TestCaller&) = delete;
  TestCaller& operator=(const TestCaller&) = delete;
  ~TestCaller() { nghttp2_session_del(session_); }

  int32_t Start(std::string path, std::string request, bool ends = true) {
    std::map<std::string, std::string> fields = {{":method", "POST"},
                                                 {":scheme", "http"},
                                                 {":authority", "router"},
                                                 {":path", std::move(path)},
                                                 {"grpc-timeout", "10S"},
                                                 {"note", " gRPC allows spaces at the ends "},
                                                 {"content-type", "application/grpc"}};
    for (const auto& [name, value] : headers) fields[name] = value;
    std::vector<nghttp2_nv> pairs;
    pairs.reserve(fields.size());
    std::vector<std::pair<std::string, std::string>> sorted(fields.begin(), fields.end());
    for (auto& [name, value] : sorted) {
      pairs.push_back({reinterpret_cast<uint8_t*>(name.data()), reinterpret_cast<uint8_t*>(value.data()),
                       name.size(), value.size(), NGHTTP2_NV_FLAG_NONE});
    }
    const nghttp2_data_provider body{.read_callback = ReadRequest};
    const int32_t id = nghttp2_submit_request(session_, nullptr, pairs.data(), pairs.size(), &body, nullptr);
    calls[id] = {.request = std::move(request), .ends = ends};
    Send();
    return id;
  }

  void Cancel(int32_t id) {
    nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, id, NGHTTP2_CANCEL);
    Send();
  }

  void SayGoodbye() {
    nghttp2_submit_goaway(session_, NGHTTP2_FLAG_NONE, 0, NGHTTP2_NO_ERROR, nullptr, 0);
    Send();
  }
  // False once the server has reset the connection.
  bool SendRaw(std::string_view frames) {
    Send();
    while (!frames.empty()) {
      Wait(POLLOUT);
      const ssize_t sent = send(socket_.get(), frames.data(), frames.size(), MSG_NOSIGNAL);
      if (sent < 0) return false;
      frames.remove_prefix(sent);
    }
    return true;
  }

  // Reads and sends until the call has its outcome. Its code is unset if the connection ends first.
  const Call& Await(int32_t id) {
    while (!calls.at(id).code && Receive()) Send();
    return calls.at(id);
  }
  // Reads 64 KiB at most. False once the server has hung up.
  bool ReadOnce() {
    const bool open = Receive();
    if (open) Send();
    return open;
  }
  void AwaitGoAways(size_t count) {
    while (go_aways.size() < count && Receive()) Send();
  }
  // Reads all that the server says to what was sent so far. It takes two pings, since one overtakes other
  // frames.
  void CatchUp() {
    for (const size_t goal = pongs_ + 2; pongs_ < goal;) {
      nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, nullptr);
      for (const size_t before = pongs_; pongs_ == before;) {
        Send();
        if (!Receive()) return;
      }
    }
  }
  uint32_t allowed_calls() const {
    return nghttp2_session_get_remote_settings(session_, NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS);
  }
  // From now on, only a call's own window holds its answer back.
  void WidenConnection() {
    nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, 1 << 30);
    Send();
  }
  // As a proxy does whose own caller has paused: it reads the connection, and opens no call's window.
  const Call& AwaitBesideUnreadCalls(int32_t id) {
    opens_windows_ = false;
    WidenConnection();
    return Await(id);
  }
  // Reads without sending, so it acknowledges nothing, until the server pings or the call has its outcome.
  void AwaitPingOr(int32_t id) {
    for (bool open = true; open && pings_ == 0 && !calls.at(id).code;) open = Receive();
  }
  // Reads without sending, so the server's windows never open, until the server hangs up.
  void AwaitHangUp() {
    for (bool open = true; open;) open = Receive();
  }

  std::map<std::string, std::string> headers;  // for later calls, beside or in place of the usual ones
  std::vector<int32_t> go_aways;               // the last call that each allows
  std::map<int32_t, Call> calls;
  std::vector<int32_t> ended;  // in the order of their outcomes

 private:
  void Wait(int16_t event) {
    pollfd wanted{.fd = socket_.get(), .events = event};
    SHEAF_CHECK(poll(&wanted, 1, 120'000) == 1);
  }

  void Send() {
    const uint8_t* data = nullptr;
    for (ssize_t size = 0; size > 0 || (size = nghttp2_session_mem_send(session_, &data)) > 0;) {
      Wait(POLLOUT);
      const ssize_t sent = send(socket_.get(), data, size, MSG_NOSIGNAL);
      if (sent < 0) return;
      data += sent;
      size -= sent;
    }
  }

  bool Receive() {
    std::vector<uint8_t> input(size_t{64} << 10);
    Wait(POLLIN);
    const ssize_t size = recv(socket_.get(), input.data(), input.size(), 0);
    return size > 0 && nghttp2_session_mem_recv(session_, input.data(), size) == size;
  }

  static ssize_t ReadRequest(nghttp2_session* /*session*/, int32_t id, uint8_t* to, size_t room,
                             uint32_t* flags, nghttp2_data_source* /*source*/, void* user) {
    Call& call = static_cast<TestCaller*>(user)->calls.at(id);
    if (call.request.empty() && !call.ends) return NGHTTP2_ERR_DEFERRED;
    const size_t size = call.request.copy(reinterpret_cast<char*>(to), room);
    call.request.erase(0, size);
    if (call.request.empty() && call.ends) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static int OnHeader(nghttp2_session* /*session*/, const nghttp2_frame* frame, const uint8_t* name,
                      size_t name_size, const uint8_t* value, size_t value_size, uint8_t /*flags*/,
                      void* user) {
    auto& self = *static_cast<TestCaller*>(user);
    Call& call = self.calls.at(frame->hd.stream_id);
    const std::string field(name, name + name_size);
    const std::string text(value, value + value_size);
    if (field == ":status") call.http_status = std::stoi(text);
    if (field == "grpc-message") call.error = text;
    if (field != "grpc-status") return 0;
    call.code = static_cast<GrpcCode>(std::stoi(text));
    self.ended.push_back(frame->hd.stream_id);
    return 0;
  }

  static int OnFrame(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* user) {
    auto& self = *static_cast<TestCaller*>(user);
    if (frame->hd.type == NGHTTP2_GOAWAY) self.go_aways.push_back(frame->goaway.last_stream_id);
    if (frame->hd.type == NGHTTP2_PING)
      ++((frame->hd.flags & NGHTTP2_FLAG_ACK) != 0 ? self.pongs_ : self.pings_);
    if (frame->hd.type == NGHTTP2_RST_STREAM) self.calls[frame->hd.stream_id].was_reset = true;
    return 0;
  }

  static int OnData(nghttp2_session* session, uint8_t /*flags*/, int32_t id, const uint8_t* data, size_t size,
                    void* user) {
    auto& self = *static_cast<TestCaller*>(user);
    self.calls.at(id).reply.append(reinterpret_cast<const char*>(data), size);
    return self.opens_windows_ ? nghttp2_session_consume(session, id, size) : 0;
  }

  Fd socket_;
  nghttp2_session* session_ = nullptr;
  bool opens_windows_ = true;
  size_t pings_ = 0;
  size_t pongs_ = 0;
};

}  // namespace sheaf
