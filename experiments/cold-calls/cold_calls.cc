// A node and a quiet ranker with nothing but src/net between them. compare.py runs many. See README.md.
//
//   cold_calls certify FOLDER
//   cold_calls node FOLDER|plain ROW_BYTES
//   cold_calls ranker FOLDER|plain ROW_BYTES IDS PERIOD_US COUNTS_FILE ADDRESS...
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>

#include "base/huge_memory.h"
#include "base/random.h"
#include "base/status.h"
#include "net/server.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

constexpr uint16_t kFetch = 50;
constexpr uint16_t kFetchLate = 51;  // stands for the call to a router, on which a ranker sleeps
constexpr size_t kTableBytes = size_t{32} << 20;

Security As(const std::string& folder, std::string_view name) {
  if (folder == "plain") return Security::Insecure();
  const CertificateFiles files = CertificateFilesOf(folder, name);
  return *Security::Load({.ca = files.ca, .cert = files.cert, .key = files.key});
}

Bytes Gather(const HugeMemory& table, size_t row_bytes, const Bytes& call) {
  constexpr size_t kAhead = 16;
  const std::span ids(reinterpret_cast<const uint64_t*>(call.data()), call.size() / sizeof(uint64_t));
  const auto row = [&](size_t i) { return table.data() + (ids[i] * row_bytes % kTableBytes); };
  Buffer reply(ids.size() * (row_bytes + 1));
  for (size_t i = 0; i < ids.size(); ++i) {
    for (size_t at = 0; at < row_bytes; at += kCacheLineBytes) {
      if (i + kAhead < ids.size()) __builtin_prefetch(row(i + kAhead) + at);
      std::memcpy(reply.data() + (i * row_bytes) + at, row(i) + at, kCacheLineBytes);
    }
  }
  std::memset(reply.data() + (ids.size() * row_bytes), 0, ids.size());
  return std::move(reply).Freeze();
}

void RunNode(const Security& security, size_t row_bytes) {
  const HugeMemory table = *HugeMemory::Allocate(kTableBytes);
  EventLoop agent("agent");
  EventLoop serve("serve");
  Server server(agent, security);
  const Server::Handler answer = [&](const Bytes& call, const Responder& responder) {
    serve.OfferPatience(1ms);
    responder.Send(Gather(table, row_bytes, call));
  };
  const Server::Handler answer_late = [&](const Bytes& call, const Responder& responder) {
    serve.OfferPatience(1ms);
    serve.At(std::chrono::ceil<std::chrono::milliseconds>(Now() + 1500us),
             [&, call, responder] { responder.Send(Gather(table, row_bytes, call)); });
  };
  server.Handle(kFetch, kReadRight, answer, {&serve});
  server.Handle(kFetchLate, kReadRight, answer_late, {&serve});
  SHEAF_CHECK(server.Listen("127.0.0.1:0").ok());
  std::puts(server.address().c_str());
  std::fflush(stdout);
  std::getchar();
  _exit(0);
}

struct Counts {
  std::atomic<uint64_t> requests;
  std::atomic<uint64_t> latency_us;
};

class Ranker {
 public:
  Ranker(const Security& security, size_t row_bytes, size_t ids, Duration period, Counts& counts,
         std::span<char*> addresses)
      : ids_(ids), period_(period), counts_(counts), answer_(addresses.size() * ids * (row_bytes + 1)) {
    loop_.Call([&] {
      if (getenv("SMALL_PAGES") == nullptr) Bytes::UseHugePage();
      for (const char* address : addresses) {
        nodes_.push_back(
            *Connection::Dial(loop_, address, security,
                              {.on_frame = [this](Connection&, Frame reply) { OnReply(std::move(reply)); },
                               .on_close = [](const Status&) { _exit(1); },
                               .on_open = [this](Connection&) { OnOpen(); }},
                              {.purpose = kFetch}));
      }
    });
  }

 private:
  void OnOpen() {
    if (++open_ < nodes_.size()) return;
    for (const auto& node : nodes_) node->Mute(node != nodes_[0]);
    std::puts("ready");
    std::fflush(stdout);
    AskLater();
  }

  void AskLater() {
    const Time now = Now();
    while (due_ <= now) due_ += (period_ / 2) + Duration(random_.Below(period_.count()));
    loop_.At(due_, [this] { Ask(); });
  }

  void Ask() {
    asked_ = Now();
    for (const auto& node : nodes_) {
      Buffer call(ids_ * sizeof(uint64_t));
      for (size_t i = 0; i < ids_; ++i) call.as<uint64_t>()[i] = random_.Next();
      node->Send(node == nodes_[0] ? kFetchLate : kFetch, 1, calls_.emplace_back(std::move(call).Freeze()));
    }
  }

  void ReadOthers() {
    for (size_t i = 1; i < nodes_.size(); ++i) nodes_[i]->Poll();
    if (!replies_.empty()) loop_.After(500us, [this] { ReadOthers(); });
  }

  void OnReply(Frame reply) {
    SHEAF_CHECK(reply.payload.size() * nodes_.size() == answer_.size());
    replies_.push_back(std::move(reply.payload));
    if (replies_.size() == 1) loop_.Defer([this] { ReadOthers(); });
    if (replies_.size() < nodes_.size()) return;
    std::byte* to = answer_.data();
    for (const Bytes& rows : replies_) to = std::ranges::copy(rows.span(), to).out;
    replies_.clear();
    calls_.clear();
    ++counts_.requests;
    counts_.latency_us += (Now() - asked_) / 1us;
    AskLater();
  }

  const size_t ids_;
  const Duration period_;
  Counts& counts_;
  Random random_{RandomSeed()};
  Time due_ = Now();
  Time asked_;
  size_t open_ = 0;
  std::vector<std::shared_ptr<Connection>> nodes_;
  std::vector<Payload> calls_;
  std::vector<Bytes> replies_;
  std::vector<std::byte> answer_;
  EventLoop loop_{"ranker"};
};

}  // namespace
}  // namespace sheaf

int main(int count, char** arguments) {
  using namespace sheaf;
  const std::string role = arguments[1];
  if (role == "certify") return MakeClusterCertificates(arguments[2]).ok() ? 0 : 1;
  const size_t row_bytes = std::stoul(arguments[3]);
  if (role == "node") RunNode(As(arguments[2], "node"), row_bytes);
  void* counts =
      mmap(nullptr, sizeof(Counts), PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[6], O_RDWR), 0);
  const Ranker ranker(As(arguments[2], "reader"), row_bytes, std::stoul(arguments[4]),
                      std::stol(arguments[5]) * 1us, *static_cast<Counts*>(counts),
                      std::span(arguments, count).subspan(7));
  std::getchar();
  _exit(0);
}
