// The network's own cost for a lookup's messages: plain TCP, with no TLS, no rows and no checks.
//
//   g++ -std=c++20 -O2 -pthread bare.cc -o bare
//   bare serve PORT [FANOUT ADDRESS...]          a shard node, or with addresses a router
//   bare ask THREADS RATE SECONDS FANOUT ADDRESS...   rankers: open loop, Poisson, RATE in all
//
// A request is 4,000 IDs of 8 bytes, and its reply 65 bytes an ID. Whoever fans out splits both evenly over
// FANOUT of its addresses (host:port). As with lanes, the addresses form equal runs, the longest that FANOUT
// holds, and a request goes to one run and to others at random. IDS and FETCHED in the environment set the
// IDs of a request, and those of them that a router must fetch. With ROUTER (host:port) there, a ranker takes
// the mixed path: it first sends that router 20 more IDs, and waits for its reply too.
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr size_t kAskedBytesPerId = 8;
constexpr size_t kAnsweredBytesPerId = 65;
constexpr uint32_t kMostIds = 4000;
constexpr uint32_t kSparseIds = 20;
constexpr size_t kBufferWords = kMostIds * kAnsweredBytesPerId / sizeof(uint32_t);
constexpr std::chrono::milliseconds kConnecting(2000), kWarmUp(1000), kGrace(500);

uint32_t IdsFromEnvironment(const char* name) {
  const char* text = std::getenv(name);
  return text == nullptr ? kMostIds : std::min<uint32_t>(std::stoul(text), kMostIds);
}

void Require(bool ok, const char* what) {
  if (ok) return;
  std::perror(what);
  std::_Exit(1);
}

int WithoutDelay(int fd) {
  const int on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return fd;
}

bool Send(int fd, const void* data, size_t size) {
  return send(fd, data, size, MSG_NOSIGNAL) == ssize_t(size);
}
bool Receive(int fd, void* data, size_t size) { return recv(fd, data, size, MSG_WAITALL) == ssize_t(size); }

// One connection to each address, and one request at a time.
class Scatterer {
 public:
  Scatterer(size_t fanout, const std::vector<std::string>& addresses)
      : fanout_(std::min(fanout, addresses.size())) {
    for (const std::string& address : addresses) {
      const size_t colon = address.rfind(':');
      const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
      addrinfo* found = nullptr;
      Require(getaddrinfo(address.substr(0, colon).c_str(), &address[colon + 1], &hints, &found) == 0,
              "resolve");
      sockets_.push_back(WithoutDelay(socket(AF_INET, SOCK_STREAM, 0)));
      Require(connect(sockets_.back(), found->ai_addr, found->ai_addrlen) == 0, address.c_str());
      freeaddrinfo(found);
    }
  }
  Scatterer(const Scatterer&) = delete;
  ~Scatterer() { std::ranges::for_each(sockets_, close); }

  void Start(uint32_t ids) {
    buffer_[0] = each_ = std::max<uint32_t>(ids / fanout_, 1);
    chosen_ = Choose();
    for (const int fd : chosen_) Require(Send(fd, buffer_.data(), each_ * kAskedBytesPerId), "send");
  }

  void Finish() {
    for (const int fd : chosen_) Require(Receive(fd, buffer_.data(), each_ * kAnsweredBytesPerId), "receive");
  }

 private:
  std::vector<int> Choose() {
    const size_t lanes = (sockets_.size() + fanout_ - 1) / fanout_;
    const size_t lane_size = sockets_.size() / lanes;
    std::vector<int> chosen = sockets_;
    std::ranges::rotate(chosen, chosen.begin() + (random_() % lanes * lane_size));
    std::shuffle(chosen.begin() + lane_size, chosen.end(), random_);
    chosen.resize(fanout_);
    return chosen;
  }

  size_t fanout_;
  std::vector<int> sockets_, chosen_;
  uint32_t each_ = 0;  // IDs
  std::vector<uint32_t> buffer_ = std::vector<uint32_t>(kBufferWords);
  std::mt19937 random_{std::random_device()()};
};

void Answer(int fd, size_t fanout, const std::vector<std::string>& addresses) {
  std::optional<Scatterer> shards;
  if (fanout > 0) shards.emplace(fanout, addresses);
  const uint32_t fetched = IdsFromEnvironment("FETCHED");
  std::vector<uint32_t> buffer(kBufferWords);
  uint32_t ids = 0;
  while (Receive(fd, &ids, sizeof ids) && ids > 0 && ids <= kMostIds &&
         Receive(fd, buffer.data(), (ids * kAskedBytesPerId) - sizeof ids)) {
    if (shards) {
      shards->Start(std::min(ids, fetched));
      shards->Finish();
    }
    if (!Send(fd, buffer.data(), ids * kAnsweredBytesPerId)) break;
  }
  close(fd);
}

void Serve(uint16_t port, size_t fanout, const std::vector<std::string>& addresses) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in any{.sin_family = AF_INET, .sin_port = htons(port)};
  Require(bind(listener, reinterpret_cast<const sockaddr*>(&any), sizeof any) == 0, "bind");
  Require(listen(listener, SOMAXCONN) == 0, "listen");
  for (;;) std::thread(Answer, WithoutDelay(accept(listener, nullptr, nullptr)), fanout, addresses).detach();
}

// One Poisson schedule for all threads, so that a request waits only if every thread is busy.
class Arrivals {
 public:
  Arrivals(double rate, Clock::time_point first) : gap_(rate), due_(first) {}

  Clock::time_point Next() {
    const std::lock_guard lock(mutex_);
    return due_ += std::chrono::duration_cast<Clock::duration>(Seconds(gap_(random_)));
  }

 private:
  std::mutex mutex_;
  std::mt19937 random_{std::random_device()()};
  std::exponential_distribution<double> gap_;
  Clock::time_point due_;
};

// Prints each request's scheduled Unix time, and its latency from then in ms, so that those of several
// machines can be put together. What is still unsent at the end counts with its wait so far.
void Ask(size_t threads, double rate, Seconds length, size_t fanout,
         const std::vector<std::string>& addresses) {
  const uint32_t ids = IdsFromEnvironment("IDS");
  const auto start = Clock::now() + kConnecting + kWarmUp;
  Arrivals arrivals(rate, start - kWarmUp);
  const auto rank = [&] {
    Scatterer scatterer(fanout, addresses);
    std::optional<Scatterer> router;
    if (const char* address = std::getenv("ROUTER")) router.emplace(1, std::vector<std::string>{address});
    const auto fetch = [&] {
      if (router) router->Start(kSparseIds);
      scatterer.Start(ids);
      scatterer.Finish();
      if (router) router->Finish();
    };
    for (size_t i = 0; i < 4 * addresses.size() / fanout; ++i) fetch();
    for (Clock::time_point due; (due = arrivals.Next()) < start + length;) {
      std::this_thread::sleep_until(due);
      if (Clock::now() < start + length + kGrace) fetch();
      const Seconds latency = Clock::now() - due;
      const Seconds sent = std::chrono::system_clock::now().time_since_epoch() - latency;
      if (due >= start) std::printf("%.3f %.2f\n", sent.count(), latency.count() * 1000);
    }
  };
  std::vector<std::jthread> rankers;
  while (rankers.size() < threads) rankers.emplace_back(rank);
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() == 2 && words[0] == "serve") {
    Serve(std::stoi(words[1]), 0, {});
  } else if (words.size() > 3 && words[0] == "serve") {
    Serve(std::stoi(words[1]), std::stoul(words[2]), {words.begin() + 3, words.end()});
  } else if (words.size() > 5 && words[0] == "ask") {
    Ask(std::stoul(words[1]), std::stod(words[2]), Seconds(std::stod(words[3])), std::stoul(words[4]),
        {words.begin() + 5, words.end()});
  } else {
    std::fputs(
        "usage: bare serve PORT [FANOUT ADDRESS...] | bare ask THREADS RATE SECONDS FANOUT ADDRESS...\n",
        stderr);
    return 2;
  }
}
