// The CPU time of a call over real connections, both sides together, and of a handshake. See README.md.
#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdio>
#include <latch>

#include "base/status.h"
#include "net/server.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

constexpr uint16_t kFetch = 50;
constexpr int kRounds = 9;

double CpuMicroseconds() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return (time.tv_sec * 1e6) + (time.tv_nsec / 1e3);
}

double Median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// Both ends share a thread, so that the figures hold no waking and no travel between caches.
class Pair {
 public:
  Pair(const Security& node, const Security& reader) : reader_(reader), server_(loop_, node) {
    server_.Handle(kFetch, kReadRight, [](const Bytes& call, const Responder& responder) {
      Buffer reply(Load<size_t>(call.data()));
      std::ranges::fill(reply.span(), std::byte{1});
      responder.Send(std::move(reply).Freeze());
    });
    SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok());
  }

  // A call is an eighth of its reply, as IDs are of 64-byte rows.
  double TimeCalls(Connection& client, size_t reply_bytes, int count) {
    Buffer buffer(std::max(sizeof reply_bytes, reply_bytes / 8));
    Store(buffer.data(), reply_bytes);
    const Bytes call = std::move(buffer).Freeze();
    std::latch done(1);
    int left = count;
    on_reply_ = [&](const Frame& reply) {
      SHEAF_CHECK(reply.payload.size() == reply_bytes);
      --left == 0 ? done.count_down() : client.Send(kFetch, left, call);
    };
    const double start = CpuMicroseconds();
    client.Send(kFetch, left, call);
    done.wait();
    loop_.Call([] {});
    return (CpuMicroseconds() - start) / count;
  }

  std::shared_ptr<Connection> NewClient() {
    std::shared_ptr<Connection> client;
    loop_.Call([&] {
      client = *Connection::Dial(loop_, server_.address(), reader_,
                                 {.on_frame = [this](Connection&, const Frame& reply) { on_reply_(reply); }},
                                 {.purpose = kFetch});
    });
    return client;
  }

 private:
  Security reader_;
  std::function<void(const Frame&)> on_reply_;
  EventLoop loop_{"both"};
  Server server_;
};

void Run(bool only_handshakes) {
  const TempDir folder;
  SHEAF_CHECK(MakeClusterCertificates(folder.path()).ok());
  const auto as = [&](std::string_view name) {
    const CertificateFiles files = CertificateFilesOf(folder.path(), name);
    return *Security::Load({.ca = files.ca, .cert = files.cert, .key = files.key});
  };
  Pair plain(Security::Insecure(), Security::Insecure());
  Pair tls(as("node"), as("reader"));

  for (const size_t size : {500, 26'000, 100'000}) {
    if (only_handshakes) break;
    const auto plain_client = plain.NewClient();
    const auto tls_client = tls.NewClient();
    std::vector<double> without, with;
    const int count = 50'000'000 / (size + 20'000);
    for (int round = 0; round < kRounds; ++round) {
      without.push_back(plain.TimeCalls(*plain_client, size, count));
      with.push_back(tls.TimeCalls(*tls_client, size, count));
    }
    std::printf("%6zu B reply: plain %6.1f us, TLS %6.1f us, added %6.1f\n", size, Median(without),
                Median(with), Median(with) - Median(without));
  }

  for (Pair* pair : {&plain, &tls}) {
    constexpr int kConnections = 400;
    std::vector<std::shared_ptr<Connection>> clients;
    std::vector<double> times;
    const size_t before = mallinfo2().uordblks;
    for (int i = 0; i < kConnections; ++i) {
      const double start = CpuMicroseconds();
      pair->TimeCalls(*clients.emplace_back(pair->NewClient()), 8, 1);
      times.push_back(CpuMicroseconds() - start);
    }
    std::printf("%s connection: %.0f us to open, %zu bytes of heap when idle\n",
                pair == &tls ? "TLS" : "plain", Median(times),
                (mallinfo2().uordblks - before) / kConnections);
  }
}

}  // namespace
}  // namespace sheaf

int main(int argc, char**) { sheaf::Run(argc > 1); }
