#include "cluster/ready_probe.h"

#include <poll.h>
#include <sys/socket.h>

#include <string_view>
#include <thread>

#include "net/socket.h"

namespace sheaf {
namespace {

constexpr Duration kPatience = 3s;
constexpr Duration kPollInterval = 20ms;
constexpr int kAnswerPatienceMs = 500;

bool IsReady(uint16_t port) {
  constexpr std::string_view kRequest = "GET /ready HTTP/1.1\r\n\r\n";
  constexpr std::string_view kSuccess = "HTTP/1.1 200";
  const Result<Fd> socket = StartConnecting(*SocketAddress::Parse(LoopbackAddress(port)));
  const auto can = [&](int16_t event) {
    pollfd watched{.fd = socket->get(), .events = event, .revents = 0};
    return poll(&watched, 1, kAnswerPatienceMs) == 1;
  };
  std::string answer(kSuccess.size(), ' ');
  return socket.ok() && can(POLLOUT) &&
         send(socket->get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL) > 0 && can(POLLIN) &&
         recv(socket->get(), answer.data(), answer.size(), 0) > 0 && answer == kSuccess;
}

}  // namespace

void AwaitReady(const std::vector<LocalProcess>& processes) {
  const Time give_up = Now() + kPatience;
  for (const LocalProcess& process : processes) {
    while (process.http_port != 0 && Now() < give_up && !IsReady(process.http_port))
      std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace sheaf
