#include "writer/verify.h"

#include <algorithm>
#include <cstring>
#include <random>

#include "base/bytes.h"
#include "base/hash.h"
#include "client/describe.h"
#include "config/cluster_config.h"
#include "input/conflict.h"
#include "protocol/control_client.h"
#include "protocol/erasure_reader.h"
#include "writer/fetch_rows.h"
#include "writer/reading.h"

namespace sheaf {
namespace {

constexpr Duration kLeaderPatience = 10s;

// Files may repeat a row, so their row count alone could hide as many served rows that they lack.
Result<uint64_t> CountDistinctIds(const InputTable& table, uint64_t ids_per_pass) {
  if (table.numbered) return table.rows;
  // A private seed, so that no choice of IDs can put them all into one pass.
  const uint64_t seed = std::random_device()();
  const auto passes = static_cast<uint32_t>((table.rows + ids_per_pass - 1) / ids_per_pass);
  uint64_t distinct = 0;
  std::vector<uint64_t> kept;
  for (uint32_t pass = 0; pass < passes; ++pass) {
    kept.clear();
    SHEAF_TRY(table.source->VisitIds([&](std::string_view, std::span<const uint64_t> ids) {
      for (const uint64_t id : ids) {
        if (Reduce(static_cast<uint32_t>(Mix(id ^ Mix(seed))), passes) == pass) kept.push_back(id);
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
  TableChecker(Reader& snapshot, const InputTable& files, const TableInfo& served,
               const VerifyOptions& options, const FindSuccessor& successor, Progress& progress)
      : snapshot_(&snapshot),
        successor_(successor),
        files_(files),
        served_(served),
        options_(options),
        progress_(progress),
        verdict_{.table = files.name} {}

  Result<TableVerdict> Check(bool delta) {
    const auto compare_rows = [this](std::string_view source, std::span<const uint64_t> ids, ByteSpan rows) {
      return Compare(source, ids, rows.data());
    };
    SHEAF_TRY(files_.VisitRows(compare_rows, kMaxFetchBytes));
    SHEAF_TRY(files_.VisitDeletes([this](std::string_view source, std::span<const uint64_t> ids) {
      return Compare(source, ids, nullptr);
    }));
    if (delta) return verdict_;
    SHEAF_ASSIGN(const uint64_t distinct, CountDistinctIds(files_, options_.ids_per_pass));
    // If the files repeat rows, the missing ones may have been counted more than once, and are left out.
    const uint64_t served_from_files =
        distinct - std::ranges::count(is_met_, true) - (distinct == files_.rows ? verdict_.missing : 0);
    if (served_.rows > served_from_files) {
      verdict_.extra = served_.rows - served_from_files;
      verdict_.problems.push_back(Cat(verdict_.extra, " served rows are not in the files"));
    }
    return verdict_;
  }

 private:
  // `expected` is null for IDs that must have no row.
  Status Compare(std::string_view source, std::span<const uint64_t> ids, const std::byte* expected) {
    const size_t row_bytes = served_.shape.row_bytes();
    const size_t step = MostRowsToFetch(served_.shape);
    for (size_t first = 0; first < ids.size(); first += step) {
      const std::span<const uint64_t> some = ids.subspan(first, std::min(step, ids.size() - first));
      SHEAF_TRY(Fetch(some));
      for (size_t i = 0; i < some.size(); ++i) {
        const bool found = fetched_.statuses[i] == RowStatus::kFound;
        if (expected == nullptr) {
          if (found) Note(verdict_.not_deleted, some[i], "is served, though deleted in", source);
        } else if (!found && IsErased(some[i])) {
          ++verdict_.erased;
        } else if (!found) {
          Note(verdict_.missing, some[i], "is not served, though it is in", source);
        } else if (std::memcmp(&fetched_.rows[i * row_bytes], expected + (first + i) * row_bytes,
                               row_bytes) != 0) {
          Note(verdict_.different, some[i], "is served with other bytes than in", source);
        }
      }
    }
    verdict_.checked += ids.size();
    progress_.done += ids.size();
    if (options_.on_progress) options_.on_progress(progress_);
    return {};
  }

  bool IsErased(uint64_t id) {
    if (!erased_) {
      erased_ = options_.erased ? options_.erased(served_.name) : std::span<const uint64_t>();
      is_met_.resize(erased_->size());
    }
    const auto found = std::ranges::lower_bound(*erased_, id);
    if (found == erased_->end() || *found != id) return false;
    is_met_[found - erased_->begin()] = true;
    return true;
  }

  Status Fetch(std::span<const uint64_t> ids) {
    for (;;) {
      Status status = FetchRows(*snapshot_, served_.name, served_.shape, ids, options_.interrupted, fetched_);
      if (status.code() != Code::kVersionUnavailable || !successor_) return status;
      snapshot_ = successor_(served_.name, *snapshot_);
      if (snapshot_ == nullptr) return status;
    }
  }

  void Note(uint64_t& count, uint64_t id, std::string_view what, std::string_view source) {
    ++count;
    if (verdict_.problems.size() < TableVerdict::kMaxExamples) {
      verdict_.problems.push_back(Cat("ID ", IdText(id), " ", what, " ", source));
    }
  }

  Reader* snapshot_;
  const FindSuccessor& successor_;
  const InputTable& files_;
  const TableInfo& served_;
  const VerifyOptions& options_;
  Progress& progress_;
  TableVerdict verdict_;
  FetchedRows fetched_;
  std::optional<std::span<const uint64_t>> erased_;
  std::vector<bool> is_met_;  // For each of those: whether the files have it, and the version does not.
};

Result<std::unique_ptr<ControlClient>> ConnectToLeader(const VerifyTarget& target,
                                                       const VerifyOptions& options) {
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(target.cluster, target.model));
  return ControlClient::Connect(config, {.patience = kLeaderPatience, .interrupted = options.interrupted});
}

// Any right shows whether there are any, so one who may not read them is told only if that matters.
Result<ErasedIds> ReadErased(const VerifyTarget& target, const VerifyOptions& options) {
  SHEAF_ASSIGN(const auto control, ConnectToLeader(target, options));
  SHEAF_ASSIGN(const ClusterStatus status, control->GetStatus());
  const auto model = std::ranges::find(status.models, target.model, &ModelStatus::name);
  if (model == status.models.end() || model->erased_ids == 0) return ErasedIds();
  SHEAF_ASSIGN(ErasureListing listing, ErasureReader().Read(*control));
  return std::move(listing.ids);
}

// The leader says in which version each table last changed.
class Successors {
 public:
  Successors(Client& client, const VerifyTarget& target, const VersionInfo& version,
             const VerifyOptions& options)
      : client_(client),
        target_(target),
        version_(version.version),
        tables_(version.tables),
        options_(options) {}

  Reader* Find(const std::string& table, const Reader& retired) {
    if ((snapshot_ == nullptr || snapshot_.get() == &retired) && !MoveOn().ok()) return nullptr;
    const std::optional<uint32_t> position = newest_.manifest.FindTable(table);
    if (!position || newest_.tables[*position].changed_in > version_) return nullptr;
    // An erasure shows only in the count.
    const auto own = std::ranges::find(tables_, table, &TableInfo::name);
    return own->rows == newest_.manifest.tables[*position].rows ? snapshot_.get() : nullptr;
  }

 private:
  Status MoveOn() {
    SHEAF_ASSIGN(const auto control, ConnectToLeader(target_, options_));
    SHEAF_ASSIGN(ClusterStatus status, control->GetStatus());
    for (VersionStatus& version : status.versions) {
      if (!version.current || version.manifest.model != target_.model ||
          version.manifest.number <= std::max(version_, newest_.manifest.number)) {
        continue;
      }
      newest_ = std::move(version);
      snapshot_ = client_.Snapshot(newest_.manifest.number);
      return {};
    }
    return Error(Code::kNotFound, "there is no later version");
  }

  Client& client_;
  const VerifyTarget& target_;
  uint64_t version_;
  const std::vector<TableInfo>& tables_;
  const VerifyOptions& options_;
  VersionStatus newest_;
  std::unique_ptr<Reader> snapshot_;
};

}  // namespace

Result<std::vector<TableVerdict>> VerifyTables(Reader& snapshot, const Input& input,
                                               const VerifyOptions& options, const FindSuccessor& successor) {
  SHEAF_TRY(CheckInput(input));
  for (std::string& notice : NoticesAbout(input)) {
    if (options.on_progress)
      options.on_progress({.stage = Progress::Stage::kNotice, .notice = std::move(notice)});
  }
  Progress progress;
  for (const InputTable& table : input.tables) progress.total += table.rows + table.deletes;
  SHEAF_ASSIGN(const VersionInfo version, DescribeUnless(snapshot, options.interrupted));
  std::vector<TableVerdict> verdicts;
  for (const InputTable& files : input.tables) {
    const auto served = std::ranges::find(version.tables, files.name, &TableInfo::name);
    TableVerdict verdict{.table = files.name};
    if (served == version.tables.end()) {
      verdict.problems.push_back(Cat("version ", version.version, " has no such table"));
    } else if (files.shape.dim != 0 && files.shape != served->shape) {
      verdict.problems.push_back(
          Cat("it is served as ", ShapeText(served->shape), ", and the files have ", ShapeText(files.shape)));
    } else {
      SHEAF_ASSIGN(verdict,
                   TableChecker(snapshot, files, *served, options, successor, progress).Check(input.delta));
    }
    verdicts.push_back(std::move(verdict));
  }
  SHEAF_TRY(input.watch.Check());
  return verdicts;
}

Status Verification::Verdict() const {
  for (const TableVerdict& table : tables) {
    if (table.problems.empty()) continue;
    return Error(Code::kConflict, "version ", version, " differs from the input: table ", table.table, ": ",
                 table.problems[0]);
  }
  return {};
}

Result<Verification> VerifyInput(const VerifyTarget& target, const Input& input,
                                 const VerifyOptions& options) {
  SHEAF_ASSIGN(const auto client,
               Client::Connect({.cluster = target.cluster,
                                .path = target.through_routers ? LookupPath::kRouters : LookupPath::kDirect,
                                .reports_traffic = false,
                                .interrupted = options.interrupted,
                                .model = target.model}));
  const std::unique_ptr<Reader> named = target.version ? client->Snapshot(*target.version) : nullptr;
  VersionInfo chosen;
  const auto choose = [&]() -> Result<uint64_t> {
    SHEAF_ASSIGN(chosen, DescribeUnless(named ? *named : *client, options.interrupted));
    return chosen.version;
  };
  const auto notice = [&](const std::string& text) {
    if (options.on_progress) options.on_progress({.stage = Progress::Stage::kNotice, .notice = text});
  };
  SHEAF_ASSIGN(const ClusterConfig cluster, ClusterConfig::Load(target.cluster, target.model));
  SHEAF_ASSIGN(const auto reading, Reading::Begin(cluster, choose, notice));
  Verification result{.version = chosen.version, .in_doubt = chosen.in_doubt};
  if (chosen.in_doubt) notice(DoubtNotice(chosen.version));
  // A version that is named may be a held one, which later ones do not descend from.
  Successors successors(*client, target, chosen, options);
  const FindSuccessor successor = named ? FindSuccessor() : std::bind_front(&Successors::Find, &successors);
  std::optional<ErasedIds> erased;
  VerifyOptions knowing = options;
  knowing.erased = [&](const std::string& table) -> std::span<const uint64_t> {
    if (!erased) {
      Result<ErasedIds> read = ReadErased(target, options);
      if (!read.ok())
        notice(Cat("cannot tell whether the missing rows were erased: ", read.status().message()));
      erased = read.ok() ? *std::move(read) : ErasedIds();
    }
    return (*erased)[table];
  };
  SHEAF_ASSIGN(result.tables, VerifyTables(*client->Snapshot(result.version), input, knowing, successor));
  return result;
}

}  // namespace sheaf
