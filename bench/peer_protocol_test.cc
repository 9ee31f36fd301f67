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
  std::string rows(14, '?');
  std::array<RowStatus, 4> statuses{};
  auto* out = reinterpret_cast<std::byte*>(rows.data());
  const std::array<Fetch, 4> fetches = {{{1, out, &statuses[0], 0, 1},
                                         {2, out + 1, &statuses[1], 0, 10},
                                         {2, out + 11, &statuses[2], 1, 2},
                                         {3, out + 13, &statuses[3], 0, 1}}};
  const std::string reply =
      GetParam() == PeerKind::kValkey
          ? "*4\r\n$-1\r\n$10\r\nEND\r\n$-1\r\n\r\n$2\r\nhi\r\n$-1\r\n"
          : Cat("VALUE ", Key(0, 2), " 0 10\r\nEND\r\n$-1\r\n\r\nVALUE ", Key(1, 2), " 0 2\r\nhi\r\nEND\r\n");
  PeerProtocol::Progress progress;
  std::string unread;
  for (const char byte : reply) {
    ASSERT_FALSE(progress.finished);
    unread += byte;
    unread.erase(0, *protocol_.ReadGet(unread, fetches, progress));
  }
  EXPECT_TRUE(progress.finished);
  EXPECT_EQ(rows, Cat('\0', "END\r\n$-1\r\nhi", '\0'));
  EXPECT_THAT(statuses, testing::ElementsAre(RowStatus::kMissing, RowStatus::kFound, RowStatus::kFound,
                                             RowStatus::kMissing));
}

TEST_P(PeerProtocolTest, QuotesAServersError) {
  PeerProtocol::Progress progress;
  const auto used = protocol_.ReadGet("-ERR out of memory\r\n", std::array{Fetch{}}, progress);
  EXPECT_THAT(used.status().message(), testing::HasSubstr("out of memory"));
}

INSTANTIATE_TEST_SUITE_P(Peers, PeerProtocolTest, testing::Values(PeerKind::kValkey, PeerKind::kMemcached));

}  // namespace
}  // namespace sheaf::bench
