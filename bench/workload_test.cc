#include "bench/workload.h"

#include <gmock/gmock.h>

#include "bench/reference.h"
#include "bench/test_workload.h"

namespace sheaf::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(WorkloadTest, SplitsTheTraceIntoRequests) {
  const Workload workload = *TestWorkload().Open();
  EXPECT_EQ(workload.requests(), 2);
  EXPECT_THAT(std::vector(workload.lengths(1).begin(), workload.lengths(1).end()), ElementsAre(0, 2));
  EXPECT_THAT(std::vector(workload.ids(1).begin(), workload.ids(1).end()), ElementsAre(7, 7));
}

TEST(WorkloadTest, NamesTheFileThatIsWrong) {
  const TestWorkload files;
  files.WriteIds("requests/ids.npy", {1, 2, 3});
  EXPECT_THAT(files.Open().status().message(), HasSubstr("adds up to 8 IDs, but ids.npy has 3"));
  std::filesystem::resize_file(files.path() / "requests/ids.npy", 140);
  EXPECT_THAT(files.Open().status().message(), HasSubstr("ids.npy: the header promises 24 bytes"));
  files.Write<double>("requests/ids.npy", "<f8", {1}, {1.0});
  EXPECT_THAT(files.Open().status().message(), HasSubstr("<f8"));
  ASSERT_TRUE(WriteFile(files.path() / "requests/ids.npy", "\x93NUMPY\1 and nonsense").ok());
  EXPECT_THAT(files.Open().status().message(), HasSubstr("not a NumPy array"));
}

TEST(WorkloadTest, RefusesADescriptionThatCannotBeRun) {
  TestWorkload files;
  files.spec.versions[0].at_s = 1;
  EXPECT_THAT(files.Open().status().message(), HasSubstr("the first version must be full"));
  files.spec.versions = {{"nowhere", false, {}}};
  EXPECT_THAT(files.Open().status().message(), HasSubstr("nowhere"));
  ASSERT_TRUE(WriteFile(files.path() / "workload.json", R"({"duration_s": 1, "deadline_ms": 1, "tables": [],
      "versions": [], "faults": [{"at_s": 0, "action": "melt"}]})")
                  .ok());
  EXPECT_THAT(Workload::Open(files.path()).status().message(), HasSubstr("unknown action \"melt\""));
}

TEST(WorkloadTest, RefusesVectorsOfAnotherSizeThanDeclared) {
  TestWorkload files;
  files.spec.tables[0].shape.dim = 4;
  const Workload workload = *files.Open();
  EXPECT_THAT(Reference(workload).TablesAt(0).status().message(), HasSubstr("rows of 4 bytes"));
}

}  // namespace
}  // namespace sheaf::bench
