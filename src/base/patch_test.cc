#include "base/patch.h"

#include <gtest/gtest.h>

#include <map>

#include "base/record_tree.h"

namespace sheaf {
namespace {

struct Shelf {
  uint64_t number = 0;
  std::optional<Status> note;
  std::vector<std::vector<std::string>> rows;
  std::vector<uint64_t> numbers;
  SHEAF_FIELDS(number, note, rows, numbers)
};

struct Room {
  std::map<std::string, TableShape> names;
  std::vector<Shelf> shelves;
  SHEAF_FIELDS(names, shelves)
};

Room RoomOf(uint32_t rows) {
  Room room{
      .shelves = {{.note = Status(Code::kConflict, "note"), .numbers = std::vector<uint64_t>(rows, 7)}}};
  for (uint32_t row = 0; row < rows; ++row) {
    const std::string name = Cat(std::string(50, 'x'), row);
    room.names[name].dim = row;
    room.shelves[0].rows.push_back({name, name + "b"});
  }
  return room;
}

void Edit(Room& room, Random& random) {
  Shelf& shelf = room.shelves[random.Below(room.shelves.size())];
  const auto row = shelf.rows.begin() + random.Below(shelf.rows.size());
  switch (random.Below(5)) {
    case 0:
      shelf.rows.insert(row, {Cat(random.Next())});
      break;
    case 1:
      shelf.rows.erase(row);
      break;
    case 2:
      room.names[Cat(random.Next())];
      break;
    case 3:
      ++shelf.number;
      break;
    default:
      room.shelves.push_back(Shelf(shelf));
      if (room.shelves.size() > 3) room.shelves.erase(room.shelves.begin());
  }
}

TEST(Outline, SmallEditsOfALargeValueGiveSmallPatchesAndFewNewRecords) {
  Random random(1);
  Room room = RoomOf(2000);
  Outlined before = EncodeOutlined(room);
  ASSERT_GT(before.bytes.size(), 350'000);
  for (int edit = 0; edit < 100; ++edit) {
    Edit(room, random);
    const Outlined after = EncodeOutlined(room);
    const BytePatch patch = MakePatch(before.outline, after);
    EXPECT_LT(Encode(patch).size(), 20'000);
    ASSERT_EQ(AsText(*ApplyPatch(before.bytes, patch)), AsText(Encode(room)));
    ASSERT_EQ(AsText(*ApplyPatch(before.bytes, MakePatch(before.outline.Coarse(3), after))),
              AsText(after.bytes));

    RecordTree tree = SplitIntoRecords(after);
    ASSERT_EQ(AsText(*JoinRecords(tree)), AsText(after.bytes));
    for (const auto& [name, record] : SplitIntoRecords(before).records) tree.records.erase(name);
    EXPECT_LE(tree.records.size(), 10);
    before = after;
  }
}

TEST(Outline, APatchIsRefusedIfItsBaseOrItsContentIsWrong) {
  const Outlined base = EncodeOutlined(RoomOf(50));
  const BytePatch patch = MakePatch(base.outline, EncodeOutlined(RoomOf(51)));
  EXPECT_EQ(ApplyPatch(Encode(RoomOf(49)), patch).status().code(), Code::kConflict);
  BytePatch wrong = patch;
  wrong.steps[0].added += "x";
  EXPECT_EQ(ApplyPatch(base.bytes, wrong).status().code(), Code::kCorrupt);
  wrong.steps[0].offset = UINT32_MAX;
  EXPECT_EQ(ApplyPatch(base.bytes, wrong).status().code(), Code::kCorrupt);
}

TEST(Outline, AMissingDamagedOrCircularRecordIsNoticed) {
  const RecordTree sound = SplitIntoRecords(EncodeOutlined(RoomOf(50)));
  for (const auto& [name, record] : sound.records) {
    RecordTree tree = sound;
    tree.records[name][record.size() / 2] ^= 1;
    EXPECT_EQ(JoinRecords(tree).status().code(), Code::kCorrupt);
    tree.records[name] = AsText(Encode(TreeRecord{.holes = {{0, name}}}));
    EXPECT_EQ(JoinRecords(tree).status().code(), Code::kCorrupt);
    tree.records.erase(name);
    EXPECT_EQ(JoinRecords(tree).status().code(), Code::kCorrupt);
  }
}

}  // namespace
}  // namespace sheaf
