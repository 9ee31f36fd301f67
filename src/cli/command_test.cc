#include "cli/command.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <cstdio>

namespace sheaf {
namespace {

using ::testing::ElementsAre;

class CommandTest : public ::testing::Test {
 protected:
  CommandTest() {
    root_.Add("group", "")
        .Add("run", "")
        .Option("--count", &count_, "")
        .Option("--base", &base_, "")
        .Option("--json", &json_, "")
        .Option("--host", &hosts_, "")
        .Required("NAME", &names_, "")
        .OnRun([this] { return result_; });
  }

  int Main(std::vector<const char*> arguments) {
    arguments.insert(arguments.begin(), "tool");
    return root_.Main(static_cast<int>(arguments.size()), arguments.data());
  }

  Command root_{"tool", ""};
  uint32_t count_ = 3;
  std::optional<uint64_t> base_;
  bool json_ = false;
  std::vector<std::string> hosts_;
  std::vector<std::string> names_;
  Status result_;
};

TEST_F(CommandTest, AbsentOptionsKeepTheirDefaults) {
  EXPECT_EQ(Main({"group", "run", "a"}), 0);
  EXPECT_EQ(count_, 3U);
  EXPECT_EQ(base_, std::nullopt);
  EXPECT_FALSE(json_);
}

TEST_F(CommandTest, OptionsDoNotSwallowPositionalArguments) {
  EXPECT_EQ(Main({"group", "run", "--host", "h1", "a=-1,2", "--json", "b", "--host", "h2", "c"}), 0);
  EXPECT_THAT(hosts_, ElementsAre("h1", "h2"));
  EXPECT_THAT(names_, ElementsAre("a=-1,2", "b", "c"));
  EXPECT_TRUE(json_);
}

TEST_F(CommandTest, NumbersAreDecimalAndMustFit) {
  EXPECT_EQ(Main({"group", "run", "--count", "010", "--base", "0", "a"}), 0);
  EXPECT_EQ(count_, 10U);
  EXPECT_EQ(base_, 0U);
  for (const char* bad : {"-1", "4294967296", "1x", "1.5"}) {
    EXPECT_EQ(Main({"group", "run", "--count", bad, "a"}), 2) << bad;
  }
}

TEST_F(CommandTest, ExitCodeTellsFailureFromBadUsage) {
  result_ = Status(Code::kUnavailable, "down");
  EXPECT_EQ(Main({"group", "run", "a"}), 1);
  EXPECT_EQ(Main({"group", "run"}), 2);
  EXPECT_EQ(Main({"group"}), 2);
  EXPECT_EQ(Main({"nonsense"}), 2);
  EXPECT_EQ(Main({"group", "run", "--help"}), 0);
}

TEST_F(CommandTest, WorkThatIsDoneIsNoFailureThoughItsOutputIsLost) {
  root_.Add("print", "").OnRun([] {
    std::puts("version 7");
    return Status();
  });
  const auto print_to_closed_pipe = [&] {
    std::array<int, 2> ends{};
    if (pipe(ends.data()) == 0 && close(ends[0]) == 0) dup2(ends[1], STDOUT_FILENO);
    _exit(Main({"print"}));
  };
  EXPECT_EXIT(print_to_closed_pipe(), ::testing::ExitedWithCode(3), "done, but");
}

}  // namespace
}  // namespace sheaf
