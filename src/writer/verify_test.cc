#include "writer/verify.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "input/test_files.h"
#include "input/version_folder.h"

namespace sheaf::test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

using Rows = std::map<uint64_t, std::string>;
constexpr TableShape kPair{2, ElementType::kUint8};

// Serves one table, "t", and is its own answer to each lookup.
class FakeSnapshot final : public Reader, Answer {
 public:
  explicit FakeSnapshot(Rows rows) : rows_(std::move(rows)) {}

  void LookupAsync(const Request& request, AnswerCallback done) override {
    ids_ = request.ids;
    done(*this);
  }
  Result<VersionInfo> Describe() override {
    return VersionInfo{.version = 1, .tables = {{"t", kPair, rows_.size()}}};
  }

 private:
  const Status& status() const override { return status_; }
  uint64_t version() const override { return 1; }
  bool complete() const override { return true; }
  std::span<const TableShape> shapes() const override { return {&kPair, 1}; }
  size_t row_bytes() const override { return ids_.size() * 2; }
  Result<LookupStats> CopyTo(std::span<std::byte> rows, std::span<RowStatus> statuses) const override {
    for (size_t i = 0; i < ids_.size(); ++i) {
      const auto found = rows_.find(ids_[i]);
      statuses[i] = found == rows_.end() ? RowStatus::kMissing : RowStatus::kFound;
      std::memcpy(&rows[i * 2], found == rows_.end() ? "\0" : found->second.data(), 2);
    }
    return LookupStats();
  }

  Rows rows_;
  std::span<const uint64_t> ids_;
  Status status_;
};

TableVerdict Verify(const Folder& folder, Rows served, bool delta = false) {
  FakeSnapshot snapshot(std::move(served));
  return (
      *VerifyTables(snapshot, *ScanVersionFolder(folder.path(), {.delta = delta}), {.ids_per_pass = 2}))[0];
}

TEST(VerifyTest, CountsEachKindOfDifference) {
  Folder folder;
  folder.Put("t/vectors.npy", PairsNpy("aabbcc"));
  EXPECT_THAT(Verify(folder, {{0, "aa"}, {1, "bb"}, {2, "cc"}}).problems, IsEmpty());
  const TableVerdict verdict = Verify(folder, {{0, "aa"}, {1, "bB"}, {9, "zz"}});
  EXPECT_THAT(std::vector({verdict.checked, verdict.different, verdict.missing, verdict.extra}),
              ElementsAre(3, 1, 1, 1));
}

TEST(VerifyTest, RepeatedRowsInTheFilesDoNotHideExtraServedOnes) {
  Folder folder;
  folder.Put("t/ids.npy", IdsNpy({5, 6, 5})).Put("t/vectors.npy", PairsNpy("aabbaa"));
  EXPECT_THAT(Verify(folder, {{5, "aa"}, {6, "bb"}}).problems, IsEmpty());
  EXPECT_EQ(Verify(folder, {{5, "aa"}, {6, "bb"}, {7, "cc"}}).extra, 1);
}

TEST(VerifyTest, ADeltaAllowsOtherRowsButNotItsDeletedOnes) {
  Folder folder;
  folder.Put("t/deleted.npy", IdsNpy({5}));
  EXPECT_THAT(Verify(folder, {{6, "aa"}}, /*delta=*/true).problems, IsEmpty());
  EXPECT_EQ(Verify(folder, {{5, "aa"}}, /*delta=*/true).not_deleted, 1);
}

// Ends a lookup only when it is cancelled, or else at once if it cannot be.
class SilentSnapshot final : public Reader, Answer {
 public:
  void LookupAsync(const Request& request, AnswerCallback done) override {
    asked = true;
    if (!request.cancel.stop_possible()) return done(*this);
    on_cancel_.emplace(request.cancel, [this, done = std::move(done)] {
      status_ = Error(Code::kCancelled, "cancelled");
      done(*this);
    });
  }
  Result<VersionInfo> Describe() override { return VersionInfo{.version = 1, .tables = {{"t", kPair, 1}}}; }

  bool asked = false;

 private:
  const Status& status() const override { return status_; }
  uint64_t version() const override { return 1; }
  bool complete() const override { return false; }
  std::span<const TableShape> shapes() const override { return {}; }
  size_t row_bytes() const override { return 0; }
  Result<LookupStats> CopyTo(std::span<std::byte>, std::span<RowStatus>) const override { return status_; }

  Status status_ = Error(Code::kInternal, "it would have waited for its deadline");
  std::optional<std::stop_callback<std::function<void()>>> on_cancel_;
};

TEST(VerifyTest, AnInterruptEndsALookupThatIsWaiting) {
  Folder folder;
  const Input input = *ScanVersionFolder(folder.Put("t/vectors.npy", PairsNpy("aa")).path(), {});
  SilentSnapshot snapshot;
  EXPECT_EQ(VerifyTables(snapshot, input, {.interrupted = [&] { return snapshot.asked; }}).status().code(),
            Code::kCancelled);
}

TEST(VerifyTest, AnAbsentTableOrAnotherShapeIsADifference) {
  EXPECT_THAT(Verify(Folder().Put("u/vectors.npy", PairsNpy("aa")), {}).problems,
              ElementsAre(HasSubstr("no such table")));
  EXPECT_THAT(Verify(Folder().Put("t/vectors.npy", Npy("|i1", "1, 2", "aa")), {{0, "aa"}}).problems,
              ElementsAre(HasSubstr("2 x int8")));
}

}  // namespace
}  // namespace sheaf::test
