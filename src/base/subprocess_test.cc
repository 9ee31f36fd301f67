#include "base/subprocess.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace sheaf {
namespace {

using ::testing::EndsWith;

TEST(Subprocess, PassesInputAndKeepsTheStreamsApart) {
  const std::string input(1 << 20, 'x');  // More than a pipe would hold.
  const Result<ProgramOutput> output = RunAndCapture({"sh", "-c", "cat; echo why >&2; exit 3"}, input);
  ASSERT_TRUE(output.ok());
  EXPECT_EQ(output->exit_code, 3);
  EXPECT_EQ(output->out, input);
  EXPECT_EQ(output->err, "why\n");
}

TEST(Subprocess, ReportsASignalAsAShellDoes) {
  EXPECT_EQ(RunAndCapture({"sh", "-c", "kill -9 $$"})->exit_code, 137);
}

TEST(Subprocess, AFailureNamesItsCause) {
  EXPECT_THAT(RunProgram({"sh", "-c", "echo why >&2; exit 1"}).status().message(), EndsWith("failed: why"));
  EXPECT_EQ(RunProgram({"no-such-program"}).status().code(), Code::kNotFound);
}

}  // namespace
}  // namespace sheaf
