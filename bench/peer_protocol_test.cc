#include "bench/peer_protocol.h"

#include <gmock/gmock.h>

#include <array>
#include <set>

#include "base/text.h"

namespace sheaf::bench {
namespace {

class PeerProtocolTest : public testing::TestWithParam<PeerKind> {
 protected:
  std::string Key(uint32_t table, uint64_t id) const {
    std::string command;
    protocol_.AppendGet(std::array{Fetch{.id = id, .table = table}}, command);
    return command.substr(command.size() - 2 - protocol_.key_bytes(), protocol_.key_bytes());
  }

  const PeerProtocol protocol_{GetParam(), 300};
};

TEST_P(PeerProtocolTest, EveryBitOfTheTableAndTheIdIsInTheKey) {
  std::set<std::string> keys = {Key(0, 0)};
  for (int bit = 0; bit < 64; ++bit) keys.insert(Key(0, uint64_t{1} << bit));
  for (int bit = 0; bit < 9; ++bit) keys.insert(Key(1U << bit, 0));
  EXPECT_EQ(keys.size(), 1 + 64 + 9);
}

TEST_P(PeerProtocolTest, ReadsAReplyThatArrivesAByteAtATime) {
  std::array<Fetch, 4> fetches = {{{1, "?", 0, 1}, {2, "?", 0, 10}, {2, "?", 1, 2}, {3, "?", 0, 1}}};
  const std::string reply =
      GetParam() == PeerKind::kValkey
          ? "*4\r\n$-1\r\n$10\r\nEND\r\n$-1\r\n\r\n$2\r\nhi\r\n$-1\r\n"
          : Cat("VALUE ", Key(0, 2), " 0 10\r\nEND\r\n$-1\r\n\r\nVALUE ", Key(1, 2), " 0 2\r\nhi\r\nEND\r\n");
  PeerProtocol::Progress progress;
  size_t parsed = 0;
  for (size_t received = 1; received <= reply.size(); ++received) {
    ASSERT_FALSE(progress.finished);
    parsed +=
        *protocol_.ReadGet(std::string_view(reply).substr(parsed, received - parsed), fetches, progress);
  }
  EXPECT_TRUE(progress.finished);
  std::vector<std::string> rows;
  for (const Fetch& fetch : fetches)
    rows.push_back(fetch.row != nullptr ? std::string(fetch.row, fetch.row_bytes) : "none");
  EXPECT_THAT(rows, testing::ElementsAre("none", "END\r\n$-1\r\n", "hi", "none"));
}

TEST_P(PeerProtocolTest, QuotesAServersError) {
  PeerProtocol::Progress progress;
  std::array<Fetch, 1> fetches{};
  const auto used = protocol_.ReadGet("-ERR out of memory\r\n", fetches, progress);
  EXPECT_THAT(used.status().message(), testing::HasSubstr("out of memory"));
}

INSTANTIATE_TEST_SUITE_P(Peers, PeerProtocolTest, testing::Values(PeerKind::kValkey, PeerKind::kMemcached));

}  // namespace
}  // namespace sheaf::bench
