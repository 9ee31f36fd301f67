// Drafts of several parts, on real nodes.
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

// Each node misses the end of one part, and of two of them also the beginning.
TEST_F(NodeTest, HoldersThatEachMissedAPartGetItFromEachOther) {
  StartNodes();
  const Uid version =
      control_.Open(ChangeKind::kReplace, {{0, 100}, {1, 101}, {2, 102}, {3, 103}, {4, 104}, {5, 105}});
  TellAll();
  std::map<uint32_t, Part> parts;
  for (uint32_t part = 0; part < 3; ++part) {
    const Uid upload = parts[part].upload = {9, part};
    std::vector<WriteRows> messages;
    FinishUpload finish{version, 0, upload};
    for (const uint64_t id : {part, 3 + part}) {
      TestCatalog writer{infos_};
      writer.Open(ChangeKind::kReplace, {{id, 100 + id}});
      messages.push_back({version, 0, upload, messages.size(), writer.Rows().batches});
      finish.tables.push_back(writer.Tally().tables[0]);
    }
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (node != part || part == 0) {
        ASSERT_TRUE(Call(node, kWriteRows, Encode(messages[0])).ok());
      }
      if (node == part) continue;
      ASSERT_TRUE(Call(node, kWriteRows, Encode(messages[1])).ok());
      ASSERT_TRUE(Call(node, kFinishUpload, Encode(finish)).ok());
    }
  }
  control_.Seal();
  control_.catalog.drafts[0].part_count = 3;
  control_.catalog.drafts[0].parts = parts;
  TellAll();
  simulator_.RunFor(kAmpleTime);
  control_.Publish();
  TellAll();
  simulator_.RunFor(kAmpleTime);
  for (size_t node = 0; node < nodes_.size(); ++node)
    EXPECT_EQ(Read(node, version, {0, 1, 2, 3, 4, 5}), "100 101 102 103 104 105");
}

}  // namespace
}  // namespace sheaf::sim
