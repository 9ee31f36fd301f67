#include "control/key_pages.h"

#include "control/reruns.h"
#include "control/retry_keys.h"
#include "control/term.h"
#include "control/test_cluster.h"

namespace sheaf {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr size_t kPerPage = 1024;
const std::string kModel = "ads";

// A leader and one witness, without the rest of the protocol, so that there can be many versions.
class KeyPagesTest : public testing::Test {
 protected:
  KeyPagesTest() {
    Catalog& catalog = term_.catalog;
    catalog.level = kHighestLevel;
    catalog.witnesses = {{.name = "witness"}};
    catalog.models[kModel] = {.serial = 7, .first = 1};
    current_.manifest.tables = {{.name = "a"}};
    current_.tables.resize(1);
    Settle();
  }

  static BeginDraft Request(uint64_t number) { return {.key = Cat("step-", number), .model = kModel}; }

  // Eight are saved and published each second.
  static int64_t SavedNs(uint64_t number) {
    return kSecondNs + (static_cast<int64_t>(number) * kSecondNs / 8);
  }
  static DraftRecord Delta(uint64_t rows, int64_t saved_ns) {
    return {.key = Request(rows).key,
            .fingerprint = Fingerprint(Request(rows)),
            .tables = {{{.name = "a"}, ChangeKind::kPatch}},
            .part_count = 1,
            .parts = {{0, Part{.input = rows, .saved_ns = saved_ns}}},
            .model = kModel,
            .commit_requested = true};
  }

  void Publish(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      const uint64_t number = ++term_.catalog.stamp.published;
      RememberPublished(term_.catalog, Delta(number, SavedNs(number)), number, SavedNs(number) / kSecondNs);
      current_.tables[0] = {.changed_in = number, .input = {.patched_ns = SavedNs(number)}};
      if (number % (kPerPage / 2) == 0) Settle();
    }
  }

  // Far quicker, for keys that nobody will ask for.
  void PublishPagesOfOthers(size_t pages) {
    std::vector<UsedKey>& keys = term_.catalog.used_keys;
    for (size_t i = 0; i < pages * kPerPage; ++i) {
      const uint64_t number = ++term_.catalog.stamp.published;
      keys.push_back({.key_hash = Mix(number), .number = number});
      if (number % kPerPage != 0) continue;
      Settle();
      std::erase_if(keys, [](const UsedKey& key) { return key.model_hash == 0; });
    }
  }

  void Settle() {
    for (int round = 0; round < 3; ++round) {
      term_.saved = std::make_shared<Catalog>(term_.catalog);
      Beat();
      term_.key_pages.Tend(term_);
    }
  }

  void Beat() {
    Heartbeat heartbeat{.node = {.info = {"witness", "witness:1"}},
                        .incarnation = {1, 1},
                        .sequence = ++sequence_,
                        .known = term_.catalog.stamp};
    PageReport& report = heartbeat.key_pages.emplace(PageReport{.takes_more = takes_pages_});
    for (const KeyPage& page : term_.catalog.paged_keys.pages) {
      if (!shelf_.contains(page.checksum)) report.lacked.push_back(page.checksum);
    }
    for (const uint64_t checksum : wanted_) report.pages.push_back(shelf_.at(checksum));
    if (term_.fleet.nodes().contains("witness"))
      heartbeat.session = term_.fleet.nodes().at("witness").session;
    term_.key_pages.Take(term_, heartbeat);
    ASSERT_TRUE(term_.fleet.OnHeartbeat(heartbeat).ok());
    HeartbeatReply reply;
    term_.key_pages.Instruct(term_, heartbeat, reply);
    for (const Bytes& page : reply.key_pages) shelf_[Checksum(page.span())] = page;
    wanted_ = reply.wanted_pages;
  }

  void Elect() {
    term_.catalog = *Decode<Catalog>(Encode(term_.catalog));
    term_.key_pages = {};
  }

  Result<bool> Retry(const BeginDraft& request) { return IsRetry(term_.catalog, request, term_.key_pages); }

  Code Commit(DraftRecord draft) {
    BackdateCopy(term_.catalog, term_.key_pages, draft);
    ClearIfUnsent(term_.catalog, term_.key_pages, draft);
    return CheckIsNoRerun(term_.catalog, current_, draft).code();
  }

  Term term_{.random = Random(1), .fleet = Fleet(1, Time())};
  VersionRecord current_;
  std::map<uint64_t, Bytes> shelf_;
  std::vector<uint64_t> wanted_;
  bool takes_pages_ = true;
  uint64_t sequence_ = 0;
};

TEST_F(KeyPagesTest, APageEndsWithAllTheKeysOfACopysVersion) {
  Publish(kPerPage / 4);
  Catalog source;
  source.models = term_.catalog.models;
  const uint64_t first = 10'000;
  for (uint64_t number = first; number < first + kPerPage; ++number)
    RememberPublished(source, Delta(number, 0), number, 0);
  DraftRecord copy = Delta(0, 0);
  copy.copy = {.carried = {.keys = source.used_keys}};
  const uint64_t copied = ++term_.catalog.stamp.published;
  RememberPublished(term_.catalog, copy, copied, 0);
  Publish(3 * kPerPage);
  for (const uint64_t number : {first, first + kPerPage - 1}) {
    const DraftRef ref{{}, Request(number).key, kModel};
    EXPECT_EQ(FindUsedKey(term_.catalog, ref, term_.key_pages).value_or(UsedKey()).number, copied);
  }
}

TEST_F(KeyPagesTest, ACopyThatWasDroppedAndMadeAgainKnowsItsSourcesDeltas) {
  Publish(2);
  DraftRecord copy = Delta(0, 0);
  copy.copy = {.carried = {.keys = term_.catalog.used_keys}};
  ForgetKeys(term_.catalog, kModel);
  RememberPublished(term_.catalog, copy, current_.tables[0].changed_in = 3, 0);
  EXPECT_EQ(Commit(Delta(1, SavedNs(1))), Code::kConflict);
}

TEST_F(KeyPagesTest, AKeyGetsItsVersionForADayAtEightASecondInACatalogThatStaysSmall) {
  Publish(4 * kPerPage);
  const size_t bytes = Encode(term_.catalog).size();
  PublishPagesOfOthers((8 * 86'400) / kPerPage);
  EXPECT_LT(Encode(term_.catalog).size(), bytes + 20'000);
  Elect();
  EXPECT_TRUE(term_.key_pages.IsLoading(term_));
  for (int round = 0; round < 100 && term_.key_pages.IsLoading(term_); ++round) Beat();
  EXPECT_EQ(term_.key_pages.DescribeMissing(term_), std::nullopt);

  for (const uint64_t number : {1, 1024, 1025, 2000}) {
    BeginDraft request = Request(number);
    const DraftRef ref{{}, request.key, kModel};
    EXPECT_TRUE(*Retry(request));
    EXPECT_EQ(FindUsedKey(term_.catalog, ref, term_.key_pages).value_or(UsedKey()).number, number);
    EXPECT_TRUE(CheckSameInput(term_.catalog, {ref, true, number}, term_.key_pages).ok());
    EXPECT_EQ(CheckSameInput(term_.catalog, {ref, true, number + 1}, term_.key_pages).code(),
              Code::kConflict);
    request.parts = 2;
    EXPECT_THAT(Retry(request), FailsWith(Code::kConflict, Cat("already made version ", number)));
  }
  EXPECT_FALSE(*Retry(Request(0)));
  EXPECT_FALSE(*Retry({.key = Request(1).key}));

  PublishPagesOfOthers(20);
  EXPECT_EQ(term_.catalog.paged_keys.pages.size(), 1 + (kPagedKeys / kPerPage));
  EXPECT_EQ(Commit(Delta(1, SavedNs(1))), Code::kConflict);
}

TEST_F(KeyPagesTest, ADeltaThatHasWaitedLongPassesAndARerunDoesNot) {
  Publish(5 * kPerPage);
  EXPECT_EQ(Commit(Delta(UINT64_MAX, SavedNs(10) + 1)), Code::kOk);
  EXPECT_EQ(Commit(Delta(10, SavedNs(10))), Code::kConflict);
  EXPECT_EQ(Commit(Delta(10, SavedNs(10) - 1)), Code::kConflict);
  EXPECT_EQ(Commit(Delta(UINT64_MAX, SavedNs(10))), Code::kConflict);  // It may be some of its tables.

  DraftRecord slow = Delta(UINT64_MAX, SavedNs(10) + 1);
  ClearIfUnsent(term_.catalog, term_.key_pages, slow);
  Publish(3 * kPerPage);
  EXPECT_EQ(CheckIsNoRerun(term_.catalog, current_, slow).code(), Code::kConflict);
}

TEST_F(KeyPagesTest, NorDoesAnUnsealedCopyOfAnOldDeltaOrAnyOfItsTables) {
  Publish(5 * kPerPage);
  const auto unsealed = [](uint64_t rows, int64_t saved_ns) {
    DraftRecord draft = Delta(rows, saved_ns);
    draft.key = Uid::New().ToString();
    draft.overtakes_deltas = true;
    draft.terms.sent = {{.checksum = rows, .has_upserts = true, .saved_ns = saved_ns}};
    return draft;
  };
  EXPECT_EQ(Commit(unsealed(10, SavedNs(6 * kPerPage))), Code::kConflict);
  EXPECT_EQ(Commit(unsealed(UINT64_MAX, SavedNs(10) - 1)), Code::kConflict);
  EXPECT_EQ(Commit(unsealed(UINT64_MAX, SavedNs(4 * kPerPage))), Code::kOk);
}

TEST_F(KeyPagesTest, KeysThatNoWitnessHasStoredStayInTheCatalogUntilLongAfter) {
  takes_pages_ = false;
  Publish(3 * kPerPage);
  Elect();
  takes_pages_ = true;
  Settle();
  EXPECT_THAT(Retry(Request(1)), FailsWith(Code::kConflict, "already published"));
  EXPECT_EQ(Commit(Delta(1, SavedNs(1))), Code::kConflict);
  PublishPagesOfOthers(kSpentKeys / kPerPage);
  EXPECT_THAT(Retry(Request(1)), FailsWith(Code::kConflict, "already published"));
  PublishPagesOfOthers(10);
  EXPECT_EQ(term_.catalog.spent_keys, "");
}

TEST_F(KeyPagesTest, ALeaderGoesOnWithoutPagesThatAreLostAndSaysSo) {
  Publish(4 * kPerPage);
  shelf_.clear();
  Elect();
  Settle();
  EXPECT_FALSE(term_.key_pages.IsLoading(term_));
  EXPECT_THAT(term_.key_pages.DescribeMissing(term_).value_or(""),
              testing::HasSubstr("4096 earlier versions"));
  EXPECT_EQ(Commit(Delta(1, SavedNs(1))), Code::kConflict);
}

TEST_F(KeyPagesTest, ADroppedModelsKeysDoNotBringItBack) {
  Publish(4 * kPerPage);
  term_.catalog.models.clear();
  EXPECT_THAT(Retry(Request(1)), FailsWith(Code::kConflict, "dropped"));
  term_.catalog.models[kModel] = {.serial = 8, .first = 5000};
  EXPECT_THAT(Retry(Request(1)), FailsWith(Code::kConflict, "dropped"));
}

}  // namespace
}  // namespace sheaf
