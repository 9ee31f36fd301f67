// The command `fleet` against real servers. Nothing here depends on how fast they are.
#include <gmock/gmock.h>

#include "base/subprocess.h"
#include "bench/test_workload.h"

namespace sheaf::bench {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

ProgramOutput Fleet(std::vector<std::string> arguments) {
  const TestWorkload files;
  SHEAF_CHECK(files.Open().ok());
  arguments.insert(arguments.begin(),
                   {std::string(SHEAF_PROGRAM_DIR) + "/sheaf-bench", "fleet", files.path()});
  arguments.insert(arguments.end(), {"--shards", "1", "--rankers", "3", "--rate", "100", "--arrivals", "21",
                                     "--arrival-rate", "10", "--client-cores", "0"});
  return *RunAndCapture(arguments);
}

class FleetTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string faults = SHEAF_PROGRAM_DIR "/sheaf-faults";
    const ProgramOutput tried = *RunAndCapture({faults, "enter", faults, "serve"});
    if (tried.exit_code != 0) GTEST_SKIP() << "NEEDS ROOT: " << tried.err;
  }
};

TEST_F(FleetTest, AppliesEveryEventAndChecksTheAnswersOfEachPhase) {
  const ProgramOutput run = Fleet({"arrive", "restart-routers", "kill-zone", "cut-zone", "--arrival-duration",
                                   "2", "--phase-duration", "3"});
  EXPECT_THAT(run.out,
              AllOf(HasSubstr(R"("wrong": 0,)"), Not(HasSubstr("could not")), Not(HasSubstr("died"))))
      << run.err;
  for (const char* phase :
       {"calm", "arrive", "restart-routers", "kill-zone", "zone-restarts", "cut-zone", "zone-heals"})
    EXPECT_THAT(run.out, ContainsRegex(Cat(R"("name": ")", phase, R"("[^}]*[}][^}]*"on_time": [1-9])")));
}

TEST_F(FleetTest, FailsWhenArrivalsAreNotServedAndLookupsAreLate) {
  const ProgramOutput run = Fleet({"arrive", "--arrival-duration", "1", "--deadline-ms", "0.001"});
  EXPECT_EQ(run.exit_code, 1);
  EXPECT_THAT(run.out, AllOf(HasSubstr(R"("passed": false)"), HasSubstr("21 that arrived were not served"),
                             HasSubstr("too few were on time in arrive")))
      << run.err;
}

TEST(FleetEvents, ArrivalsComeFirst) {
  EXPECT_THAT(Fleet({"kill-zone", "arrive"}).err, HasSubstr("arrive, which comes first"));
}

}  // namespace
}  // namespace sheaf::bench
