// The real program against real servers. Nothing here depends on how fast they are.
#include <gmock/gmock.h>
#include <unistd.h>

#include <thread>

#include "base/subprocess.h"
#include "bench/test_workload.h"

namespace sheaf::bench {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

ProgramOutput Program(const std::string& name, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), SHEAF_PROGRAM_DIR "/" + name);
  return *RunAndCapture(arguments);
}

class RunTest : public testing::Test {
 protected:
  ProgramOutput Bench(std::vector<std::string> flags) {
    SHEAF_CHECK(files_.Open().ok());
    flags.insert(flags.begin(), {"run", files_.path(), "--rate", "100", "--json"});
    if (std::ranges::count(flags, "--processes") == 0) flags.insert(flags.end(), {"--client-cores", "0"});
    flags.insert(flags.end(), {"--work-dir", work_.path()});
    return Program("sheaf-bench", flags);
  }

  void TearDown() override {
    if (std::filesystem::exists(cluster_)) Program("sheaf", {"cluster", "down", "--dir", cluster_});
    EXPECT_TRUE(std::filesystem::is_empty(work_.path()));
  }

  TestWorkload files_;
  const TempDir work_;
  const std::string cluster_ = files_.path() / "cluster";
};

TEST_F(RunTest, AppliesEveryKindOfFaultAndPublishesEveryVersion) {
  files_.spec.faults = {{0.1, FaultAction::kPause, FaultRole::kShard, 7, 7, 100},
                        {0.2, FaultAction::kPause, FaultRole::kControl, 0, 0, 50},
                        {0.3, FaultAction::kKill, FaultRole::kRouter, 0, 1},
                        {0.8, FaultAction::kPause, FaultRole::kRouter, 0, 1, 50},
                        {1.2, FaultAction::kRestart, FaultRole::kRouter, 0, 1},
                        {2.5, FaultAction::kWipe, FaultRole::kShard, 0, 0, 100}};
  if (Program("sheaf-faults", {"enter", SHEAF_PROGRAM_DIR "/sheaf-faults", "serve"}).exit_code == 0) {
    files_.spec.faults.push_back({0.4, FaultAction::kIsolate, FaultRole::kShard, 0, 2, 200});
    files_.spec.faults.push_back({0.5, FaultAction::kSlow, FaultRole::kShard, 0, 1, 200});
  }
  const ProgramOutput run = Bench({"--shards", "1", "--threads", "1", "--router-threads", "1"});
  EXPECT_THAT(run.out,
              AllOf(HasSubstr(R"("wrong": 0,)"), HasSubstr(R"("on_time": )"), Not(HasSubstr("could not")),
                    HasSubstr(Cat(R"("faults_applied": )", files_.spec.faults.size()))))
      << run.err;
  EXPECT_THAT(run.out, testing::ContainsRegex(R"("visible_s": \[[0-9.]+, [0-9.]+, [0-9.]+\])"));
}

TEST_F(RunTest, RankersInProcessesOfTheirOwnSeeEveryVersion) {
  const ProgramOutput run = Bench({"--shards", "2", "--replicas", "2", "--rankers", "3", "--processes"});
  EXPECT_THAT(run.out, AllOf(HasSubstr(R"("wrong": 0, "errors": 0,)"), HasSubstr(R"("on_time_share": 1,)")))
      << run.err;
  EXPECT_THAT(run.out, testing::ContainsRegex(R"("visible_s": \[[0-9.]+, [0-9.]+, [0-9.]+\])"));
}

TEST_F(RunTest, ManyRankersShareAFewProcessesAndAllTheirRequestsAreSent) {
  const ProgramOutput run = Bench({"--shards", "1", "--rankers", "35"});
  EXPECT_THAT(run.out, AllOf(HasSubstr(R"("wrong": 0, "errors": 0,)"), HasSubstr(R"("on_time_share": 1,)")))
      << run.err;
}

TEST_F(RunTest, ABreakdownHasEveryTableAndSurvivesMerging) {
  const std::string part = files_.path() / "part";
  const ProgramOutput run =
      Bench({"--shards", "2", "--rankers", "2", "--processes", "--breakdown", "--save", part});
  const std::string figure = " [0-9.]+ \\|", three = " [0-9.]+; [0-9.]+; [0-9.]+ \\|";
  for (const std::string& text : {run.err, Program("sheaf-bench", {"merge", part, part}).out}) {
    for (const std::string& row :
         {Cat("CPU a request, us \\|(", figure, "){3}"), Cat("Typical \\|(", figure, "){6}"),
          Cat("v2, [^|]*\\|[^|]*\\|", figure, "(", three, "){3}", figure),
          Cat("all roles, [0-9]+ \\|(", figure, "){6}"), Cat("Most time went to [^|]*\\|(", figure, "){2}")})
      EXPECT_THAT(text, testing::ContainsRegex(row));
  }
}

TEST_F(RunTest, EveryAnswerBesideSeveralTrainersIsThatOfItsVersion) {
  const TempDir online;
  ASSERT_EQ(Program("sheaf-bench", {"generate", "online", online.path(), "--scale", "0.002"}).exit_code, 0);
  const ProgramOutput run = Program(
      "sheaf-bench", {"run", online.path(), "--rate", "50", "--duration", "4", "--shards", "2", "--rankers",
                      "2", "--trainers", "3", "--client-cores", "0", "--work-dir", work_.path(), "--json"});
  EXPECT_THAT(run.out, HasSubstr(R"("wrong": 0,)")) << run.err;
  EXPECT_THAT(run.out, testing::ContainsRegex(R"("confirmed": [1-9].*"returned": \{"p50_s": [0-9])"))
      << run.err;
}

TEST_F(RunTest, RankersMoveToEachDaysModel) {
  std::filesystem::copy(files_.path() / "v1/sparse", files_.path() / "v3/sparse");
  const ProgramOutput run = Bench({"--shards", "1", "--rankers", "2", "--processes", "--rollout"});
  EXPECT_THAT(run.out, AllOf(HasSubstr(R"("wrong": 0, "errors": 0,)"), HasSubstr("day-1: 1 lanes"),
                             Not(HasSubstr("could not"))))
      << run.err;
  EXPECT_THAT(run.out, testing::ContainsRegex(R"("visible_s": \[[0-9.]+, [0-9.]+, [0-9.]+\])"));
}

TEST_F(RunTest, AGeneratorWhoseFilesDifferFromTheClusterFailsTheMergedRun) {
  ASSERT_EQ(
      Program("sheaf", {"cluster", "up", "--dir", cluster_, "--shards", "1", "--replicas", "1"}).exit_code,
      0);
  files_.spec.lanes = 1;
  ASSERT_TRUE(files_.Open().ok());
  const ProgramOutput load = Program("sheaf-bench", {"load", files_.path(), "--cluster", cluster_});
  ASSERT_EQ(load.out, "{\"version\": 1}\n") << load.err;
  const auto generate_load = [&](const std::string& part) {
    return Bench({"--cluster", cluster_, "--loaded", "1", "--calm", "--duration", "0.5", "--save", part});
  };
  const std::string right = files_.path() / "right", wrong = files_.path() / "wrong";
  EXPECT_EQ(generate_load(right).exit_code, 0);
  files_.Write<char>("v1/dense/vectors.npy", "|u1", {3, 1}, {'a', 'b', 'C'});
  EXPECT_EQ(generate_load(wrong).exit_code, 1);

  EXPECT_THAT(Program("sheaf-bench", {"merge", right, right, "--json"}).out,
              HasSubstr(R"({"rate": 200, "passed": true)"));
  const ProgramOutput merged = Program("sheaf-bench", {"merge", right, wrong, "--json"});
  EXPECT_EQ(merged.exit_code, 1);
  EXPECT_THAT(merged.out, AllOf(HasSubstr(R"("passed": false)"), HasSubstr("wrong_bytes")));
}

TEST_F(RunTest, AQuantisedWorkloadIsPublishedAsSuch) {
  ASSERT_EQ(
      Program("sheaf", {"cluster", "up", "--dir", cluster_, "--shards", "2", "--replicas", "1"}).exit_code,
      0);
  const std::string dir = files_.path() / "quantised";
  ASSERT_EQ(Program("sheaf-bench", {"generate", "flat", dir, "--scale", "0.001", "--dtype", "int4_rowwise"})
                .exit_code,
            0);
  const ProgramOutput loaded = Program("sheaf-bench", {"load", dir, "--cluster", cluster_});
  ASSERT_EQ(loaded.exit_code, 0) << loaded.err;
  EXPECT_NE(Program("sheaf", {"versions", "--cluster", cluster_}).out.find("int4_rowwise"),
            std::string::npos);
}

TEST_F(RunTest, SeveralWritersPublishASeededWorkloadThroughDeltasAndARollback) {
  ASSERT_EQ(
      Program("sheaf", {"cluster", "up", "--dir", cluster_, "--shards", "2", "--replicas", "1"}).exit_code,
      0);
  const std::string dir = files_.path() / "seeded";
  ASSERT_EQ(Program("sheaf-bench",
                    {
                        "generate",
                        "kestrel",
                        dir,
                        "--seeded",
                        "--scale",
                        "0.005",
                        "--dim",
                        "5",
                    })
                .exit_code,
            0);
  WorkloadSpec spec = Workload::Open(dir)->spec();
  spec.deadline_ms = files_.spec.deadline_ms;
  ASSERT_TRUE(WriteWorkloadSpec(dir, spec).ok());
  const auto run = [&](std::vector<std::string> flags) {
    flags.insert(flags.begin(), {"run", dir, "--cluster", cluster_, "--rate", "20", "--duration", "2",
                                 "--no-faults", "--no-rebalance", "--json"});
    return Program("sheaf-bench", flags);
  };
  std::vector<std::jthread> writers;
  for (const char* part : {"0", "1", "2"}) {
    writers.emplace_back([&, part] {
      const ProgramOutput written =
          Program("sheaf-bench", {"write", dir, "v1", "v2", "v3", "v4", "v5", "--cluster", cluster_,
                                  "--drafts", "d", "--part", part});
      EXPECT_EQ(written.exit_code, 0) << written.err;
    });
  }
  const ProgramOutput right = run({"--writers", "3", "--drafts", "d"});
  EXPECT_THAT(right.out, AllOf(HasSubstr(R"("wrong": 0, "errors": 0,)"),
                               testing::ContainsRegex(R"("visible_s": \[([0-9.]+, ){4}[0-9.]+\])")))
      << right.err;
  EXPECT_THAT(run({"--loaded", "5", "--calm"}).out, HasSubstr("wrong_bytes"));  // That is v5, and not v1.
}

TEST_F(RunTest, ThePeersPassTheSameCheck) {
  for (const std::string peer : {"memcached", "valkey"}) {
    EXPECT_THAT(
        Bench({"--backend", peer, "--shards", "2", "--duration", "0.5", "--rankers", "3", "--processes"}).out,
        HasSubstr(R"("passed": true)"));
    for (const auto& [shape, value] : {std::pair("--rankers", "3"), std::pair("--batch-us", "50000")}) {
      const ProgramOutput run = Bench(
          {"--backend", peer, "--shards", "2", "--duration", "0.5", "--keys-per-command", "2", shape, value});
      EXPECT_THAT(run.out, HasSubstr(R"("passed": true)")) << run.err;
    }
  }
}

TEST_F(RunTest, RefusesFlagsThatMakeNoSenseBeforeStartingAnything) {
  EXPECT_THAT(Bench({"--backend", "redis"}).err, HasSubstr("--backend is sheaf, valkey or memcached"));
  EXPECT_THAT(Bench({"--find-max"}).err, HasSubstr("one of --rate, --rates and --find-max"));
  EXPECT_THAT(Bench({"--rankers", "0"}).err, HasSubstr("--rankers is from 1"));
  EXPECT_THAT(Bench({"--duration", "1e9"}).err, HasSubstr("at most a day"));
  EXPECT_THAT(Bench({"--loaded", "1"}).err, HasSubstr("--loaded needs --cluster"));
}

}  // namespace
}  // namespace sheaf::bench
