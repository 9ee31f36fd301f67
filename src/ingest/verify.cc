#include "ingest/verify.h"

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/hash.h"
#include "ingest/conflict.h"
#include "ingest/retry.h"

namespace sheaf {
namespace {

constexpr size_t kMaxLookupBytes = size_t{4} << 20;
constexpr auto kLookupDeadline = 5s;
constexpr int kLookupAttempts = 5;
constexpr Duration kRetryPause = 200ms;

// Files may repeat a row, so their row count alone could hide as many served rows that they lack.
Result<uint64_t> CountDistinctIds(const TableFiles& table, uint64_t ids_per_pass) {
  if (std::ranges::none_of(table.parts, [](const PartFiles& part) { return part.ids.has_value(); }))
    return table.rows;
  const auto passes = static_cast<uint32_t>((table.rows + ids_per_pass - 1) / ids_per_pass);
  uint64_t distinct = 0;
  std::vector<uint64_t> kept;
  for (uint32_t pass = 0; pass < passes; ++pass) {
    kept.clear();
    SHEAF_TRY(VisitIds(table, [&](const ArrayFile&, std::span<const uint64_t> ids) {
      for (const uint64_t id : ids) {
        if (Reduce(static_cast<uint32_t>(Mix(id)), passes) == pass) kept.push_back(id);
      }
      return Status();
    }));
    std::ranges::sort(kept);
    distinct += static_cast<uint64_t>(std::unique(kept.begin(), kept.end()) - kept.begin());
  }
  return distinct;
}

class TableChecker {
 public:
  TableChecker(Reader& snapshot, const TableFiles& files, const TableInfo& served,
               const VerifyOptions& options)
      : snapshot_(snapshot),
        files_(files),
        served_(served),
        options_(options),
        verdict_{.table = files.name} {}

  Result<TableVerdict> Check() {
    const auto compare_rows = [this](const ArrayFile& source, std::span<const uint64_t> ids, ByteSpan rows) {
      return Compare(source, ids, rows.data());
    };
    SHEAF_TRY(VisitRows(files_, compare_rows, kMaxLookupBytes));
    SHEAF_TRY(VisitDeletes(files_, [this](const ArrayFile& source, std::span<const uint64_t> ids) {
      return Compare(source, ids, nullptr);
    }));
    if (options_.delta) return verdict_;
    SHEAF_ASSIGN(const uint64_t distinct, CountDistinctIds(files_, options_.ids_per_pass));
    // If the files repeat rows, the missing ones may have been counted more than once, and are left out.
    const uint64_t served_from_files = distinct - (distinct == files_.rows ? verdict_.missing : 0);
    if (served_.rows > served_from_files) {
      verdict_.extra = served_.rows - served_from_files;
      verdict_.problems.push_back(Cat(verdict_.extra, " served rows are not in the files"));
    }
    return verdict_;
  }

 private:
  // `expected` is null for IDs that must have no row.
  Status Compare(const ArrayFile& source, std::span<const uint64_t> ids, const std::byte* expected) {
    const size_t row_bytes = served_.shape.row_bytes();
    const size_t step = std::min(kMaxLookupBytes / row_bytes, kMaxRequestIds);
    for (size_t first = 0; first < ids.size(); first += step) {
      const std::span<const uint64_t> some = ids.subspan(first, std::min(step, ids.size() - first));
      SHEAF_TRY(Fetch(some));
      for (size_t i = 0; i < some.size(); ++i) {
        const bool found = statuses_[i] == RowStatus::kFound;
        if (expected == nullptr) {
          if (found) Note(verdict_.not_deleted, some[i], "is served, though deleted in", source);
        } else if (!found) {
          Note(verdict_.missing, some[i], "is not served, though it is in", source);
        } else if (std::memcmp(&rows_[i * row_bytes], expected + (first + i) * row_bytes, row_bytes) != 0) {
          Note(verdict_.different, some[i], "is served with other bytes than in", source);
        }
      }
    }
    verdict_.checked += ids.size();
    if (options_.on_checked) options_.on_checked(ids.size());
    return {};
  }

  Status Fetch(std::span<const uint64_t> ids) {
    rows_.resize(ids.size() * served_.shape.row_bytes());
    statuses_.resize(ids.size());
    const auto length = static_cast<uint32_t>(ids.size());
    const Request request{
        .tables = {&served_.name, 1}, .lengths = {&length, 1}, .ids = ids, .deadline = kLookupDeadline};
    for (int attempt = 1;; ++attempt) {
      Status status = snapshot_.Lookup(request, Output{.rows = rows_, .statuses = statuses_}).status();
      if (!WorthRetrying(status.code()) || attempt == kLookupAttempts) return status;
      std::this_thread::sleep_for(kRetryPause);
    }
  }

  void Note(uint64_t& count, uint64_t id, std::string_view what, const ArrayFile& source) {
    ++count;
    if (verdict_.problems.size() < TableVerdict::kMaxExamples) {
      verdict_.problems.push_back(Cat("ID ", IdText(id), " ", what, " ", source.Name()));
    }
  }

  Reader& snapshot_;
  const TableFiles& files_;
  const TableInfo& served_;
  const VerifyOptions& options_;
  TableVerdict verdict_;
  std::vector<std::byte> rows_;
  std::vector<RowStatus> statuses_;
};

}  // namespace

Result<std::vector<TableVerdict>> VerifyTables(Reader& snapshot, const std::vector<TableFiles>& tables,
                                               const VerifyOptions& options) {
  SHEAF_ASSIGN(const VersionInfo version, snapshot.Describe());
  std::vector<TableVerdict> verdicts;
  for (const TableFiles& files : tables) {
    const auto served = std::ranges::find(version.tables, files.name, &TableInfo::name);
    TableVerdict verdict{.table = files.name};
    if (served == version.tables.end()) {
      verdict.problems.push_back(Cat("version ", version.version, " has no such table"));
    } else if (files.shape.dim != 0 && files.shape != served->shape) {
      verdict.problems.push_back(
          Cat("it is served as ", ShapeText(served->shape), ", and the files have ", ShapeText(files.shape)));
    } else {
      SHEAF_ASSIGN(verdict, TableChecker(snapshot, files, *served, options).Check());
    }
    verdicts.push_back(std::move(verdict));
  }
  return verdicts;
}

}  // namespace sheaf
