// The whole path from an answer to the verdict, with a client that lies in chosen ways.
#include "bench/sheaf_clients.h"

#include <gmock/gmock.h>

#include <cstring>

#include "bench/report.h"
#include "bench/test_workload.h"

namespace sheaf::bench {
namespace {

// An answer to TestWorkload's request 0. In `rows`, '.' is a zero byte; in `found`, 'f' marks a found ID.
struct Scripted final : Answer {
  Scripted(uint64_t of_version, std::string with_rows, std::string with_found)
      : number(of_version), rows(std::move(with_rows)), found(std::move(with_found)) {}

  const Status& status() const override { return outcome; }
  uint64_t version() const override { return number; }
  bool complete() const override { return is_complete; }
  bool in_doubt() const override { return is_in_doubt; }
  std::span<const TableShape> shapes() const override { return {}; }
  size_t row_bytes() const override { return rows.size(); }
  Result<LookupStats> CopyTo(std::span<std::byte> out, std::span<RowStatus> statuses) const override {
    for (size_t i = 0; i < rows.size(); ++i) out[i] = static_cast<std::byte>(rows[i] == '.' ? 0 : rows[i]);
    for (size_t i = 0; i < found.size(); ++i)
      statuses[i] = found[i] == 'f' ? RowStatus::kFound : RowStatus::kMissing;
    return LookupStats{.cached_ids = 3, .shards = 2};
  }

  uint64_t number;
  std::string rows, found;
  bool is_complete = true;
  bool is_in_doubt = false;
  Status outcome;
};

Scripted RightV1() { return {11, "ca.AABB..", "ff-ff-"}; }
Scripted RightV2() { return {12, "ca.CC..DD", "ff-f-f"}; }
Scripted RightV3() { return {13, ".x.CC..DD", "-f-f-f"}; }

class ScriptedClient : public Client {
 public:
  explicit ScriptedClient(std::vector<Scripted> answers) : answers_(std::move(answers)) {}

  void LookupAsync(const Request&, AnswerCallback done) override { done(answers_.at(next_++)); }
  Result<VersionInfo> Describe() override { return VersionInfo(); }
  uint64_t floor() const override { return 0; }
  std::unique_ptr<Reader> Snapshot(uint64_t) override { return nullptr; }
  ClientCounters counters() const override { return {}; }

 private:
  std::vector<Scripted> answers_;
  size_t next_ = 0;
};

// Each script is one client's. The clients are asked one after another.
Tally Play(const std::vector<std::vector<Scripted>>& scripts, const std::vector<FaultEvent>& faults = {}) {
  const TestWorkload files;
  const Workload workload = *files.Open();
  std::vector<std::unique_ptr<Client>> clients;
  std::vector<Attempt> schedule;
  for (const std::vector<Scripted>& script : scripts) {
    schedule.insert(schedule.end(), script.size(), {.client = static_cast<uint16_t>(clients.size())});
    clients.push_back(std::make_unique<ScriptedClient>(script));
  }
  const LoadShape shape{.clients = static_cast<uint32_t>(scripts.size())};
  Playback playback = *Playback::Create(workload, schedule, shape);
  playback.set_start(Now());
  SHEAF_CHECK(SheafClients(std::move(clients), {.cores = AllowedCpus()}).Play(playback).ok());

  const VersionMap versions = {{11, 0}, {12, 1}, {13, 2}};
  Reference reference(workload);
  SHEAF_CHECK(CheckAnswers(workload, reference, versions, playback.attempts()).ok());
  Tally tally{.duration_s = 1, .versions = std::vector<VersionTimes>(versions.size()), .faults = faults};
  CountAttempts(workload, versions, shape.clients, playback.attempts(), tally);
  return tally;
}

// Among so many right answers that the 99% gate alone would let it through.
void ExpectRunFails(const Scripted& lie, Fate fate) {
  std::vector<Scripted> script(500, RightV2());
  script.push_back(lie);
  const Tally tally = Play({script});
  EXPECT_EQ(tally.count(fate), 1);
  EXPECT_THAT(GateFailures(tally), testing::ElementsAre("1 answers were wrong"));
}

TEST(CheckTest, RightAnswersPassThroughDeltasDeletesAndRebuilds) {
  const Tally tally = Play({{RightV1(), RightV2(), RightV3()}});
  EXPECT_EQ(tally.count(Fate::kOnTime), 3);
  EXPECT_THAT(GateFailures(tally), testing::IsEmpty());
  EXPECT_EQ(tally.Between(0, 1).cache_hit_share(), 0.5);
}

TEST(CheckTest, OneWrongByteFailsTheRun) { ExpectRunFails({12, "ca.CC..DE", "ff-f-f"}, Fate::kWrongBytes); }
TEST(CheckTest, RowsInTheWrongOrderFailTheRun) {
  ExpectRunFails({12, "ac.CC..DD", "ff-f-f"}, Fate::kWrongBytes);
}
TEST(CheckTest, AWrongStatusFailsTheRun) { ExpectRunFails({12, "ca.CC..DD", "ffff-f"}, Fate::kWrongBytes); }
TEST(CheckTest, AMissingRowThatIsNotZeroFailsTheRun) {
  ExpectRunFails({12, "ca.CCBBDD", "ff-f-f"}, Fate::kWrongBytes);
}
TEST(CheckTest, OldRowsUnderANewNumberFailTheRun) {
  ExpectRunFails({13, "ca.CC..DD", "ff-f-f"}, Fate::kWrongBytes);
}
TEST(CheckTest, ABackwardVersionFailsTheRun) { ExpectRunFails(RightV1(), Fate::kBackwardVersion); }
TEST(CheckTest, AVersionNeverPublishedFailsTheRun) {
  ExpectRunFails({14, ".x.CC..DD", "-f-f-f"}, Fate::kUnknownVersion);
}

TEST(CheckTest, OneClientMayLagBehindAnother) {
  const Tally tally = Play({{RightV3()}, {RightV1(), RightV2()}});
  EXPECT_EQ(tally.count(Fate::kOnTime), 3);
  EXPECT_TRUE(std::isfinite(tally.versions[1].switched_s));
  EXPECT_FALSE(std::isfinite(tally.versions[2].switched_s));
}

TEST(CheckTest, RefusalsAndPartialResultsAreMisses) {
  Scripted refused = RightV1(), partial = RightV1();
  refused.outcome = Status(Code::kOverloaded, "busy");
  partial.is_complete = false;
  const Tally tally = Play({{RightV1(), refused, partial, RightV1()}});
  EXPECT_EQ(tally.count(Fate::kRefused), 1);
  EXPECT_EQ(tally.count(Fate::kPartial), 1);
  EXPECT_THAT(GateFailures(tally), testing::ElementsAre("only 50% of requests were on time"));
}

Scripted InDoubt(Scripted answer) {
  answer.is_in_doubt = true;
  return answer;
}

TEST(CheckTest, AnAnswerInDoubtIsCheckedLikeAnyOther) {
  ExpectRunFails(InDoubt({12, "ca.CC..DE", "ff-f-f"}), Fate::kWrongBytes);
}

TEST(CheckTest, AnAnswerInDoubtIsAMissUnlessAFaultOfTheControlPlaneExplainsIt) {
  const std::vector script = {RightV1(), InDoubt(RightV1())};
  const Tally missed = Play({script}, {{.at_s = -1, .for_ms = 3000},
                                       {.at_s = -9, .for_ms = 3000, .of_control_plane = true},
                                       {.at_s = 0.5, .of_control_plane = true}});
  EXPECT_EQ(missed.count(Fate::kInDoubt), 1);
  EXPECT_THAT(GateFailures(missed), testing::ElementsAre("only 50% of requests were on time"));

  Tally excused = Play({script}, {{.at_s = -7, .for_ms = 3000, .of_control_plane = true}});
  EXPECT_EQ(excused.excused_doubts, 1);
  EXPECT_THAT(GateFailures(excused), testing::IsEmpty());
  ASSERT_TRUE(excused.Merge(Play({script})).ok()) << "a generator that knows of no fault";
  EXPECT_EQ(excused.excused_doubts, 2);
  EXPECT_EQ(excused.count(Fate::kOnTime), 4);
  EXPECT_TRUE(std::isfinite(excused.slices[0].QuantileMs(1, 4)));
}

// Answers nothing until it has been asked three times.
class WithholdingClient : public ScriptedClient {
 public:
  WithholdingClient() : ScriptedClient({}) {}
  void LookupAsync(const Request&, AnswerCallback done) override {
    held_.push_back(std::move(done));
    for (size_t i = 0; held_.size() == 3 && i < held_.size(); ++i) held_[i](RightV1());
  }

 private:
  std::vector<AnswerCallback> held_;
};

TEST(CheckTest, ARankerSendsWithoutWaitingForEarlierAnswers) {
  const TestWorkload files;
  const Workload workload = *files.Open();
  Playback playback =
      *Playback::Create(workload, std::vector<Attempt>{{.due = 0ms}, {.due = 1ms}, {.due = 2ms}}, {});
  playback.set_start(Now());
  std::vector<std::unique_ptr<Client>> clients;
  clients.push_back(std::make_unique<WithholdingClient>());
  ASSERT_TRUE(SheafClients(std::move(clients), {.cores = AllowedCpus()}).Play(playback).ok());
  EXPECT_EQ(std::ranges::count(playback.attempts(), Fate::kOnTime, &Attempt::fate), 3);
}

TEST(CheckTest, LatencyCountsFromTheScheduledTime) {
  const TestWorkload files;
  const Workload workload = *files.Open();
  Playback playback = *Playback::Create(workload, std::vector<Attempt>(2, {.due = 1s}), {});
  playback.Record(playback.attempts()[0], playback.start() + 31s, {});
  playback.Record(playback.attempts()[1], playback.start() + 31s + 1ns, {});
  EXPECT_EQ(playback.attempts()[0].fate, Fate::kOnTime);
  EXPECT_EQ(playback.attempts()[1].fate, Fate::kLate);
}

}  // namespace
}  // namespace sheaf::bench
