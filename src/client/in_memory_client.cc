#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <unordered_map>

#include "base/status.h"
#include "batch/denial.h"
#include "batch/lookup.h"
#include "batch/pooler.h"
#include "model/manifest.h"
#include "sheaf/testing.h"

namespace sheaf {
namespace {

struct Table {
  TableShape shape;
  std::unordered_map<uint64_t, std::vector<std::byte>> rows;
};
using TablePtr = std::shared_ptr<const Table>;
using Version = std::map<std::string, TablePtr>;

Result<TablePtr> CopyOf(const InMemoryTable& given) {
  SHEAF_TRY(ValidateTableName(given.name));
  SHEAF_TRY(ValidateShape(given.shape));
  const size_t row_bytes = given.shape.row_bytes();
  if (given.rows.size() != given.ids.size() * row_bytes) {
    return Error(Code::kInvalidArgument, given.ids.size(), " IDs need ", given.ids.size() * row_bytes,
                 " bytes of rows, not ", given.rows.size());
  }
  auto table = std::make_shared<Table>(Table{.shape = given.shape});
  for (size_t i = 0; i < given.ids.size(); ++i) {
    const std::span row = given.rows.subspan(i * row_bytes, row_bytes);
    if (!std::ranges::equal(row, table->rows.try_emplace(given.ids[i], row.begin(), row.end()).first->second))
      return Error(Code::kInvalidArgument, "the ID ", given.ids[i], " has two different rows");
  }
  return TablePtr(std::move(table));
}

class MemoryAnswer final : public Answer {
 public:
  MemoryAnswer(const Request& request, uint64_t version, bool in_doubt)
      : request_(request), version_(version), in_doubt_(in_doubt) {}

  // The next feature's table, which is null if it is unavailable.
  void Add(TableShape shape, TablePtr table) {
    const uint32_t count = request_.lengths[shapes_.size()];
    row_bytes_ += count * shape.row_bytes();
    complete_ &= table != nullptr || count == 0;
    shapes_.push_back(shape);
    tables_.push_back(std::move(table));
  }

  const Status& status() const override { return ok_; }
  uint64_t version() const override { return version_; }
  bool complete() const override { return complete_; }
  bool in_doubt() const override { return in_doubt_; }
  const LookupTiming* timing() const override { return request_.timing ? &instant_ : nullptr; }
  std::span<const TableShape> shapes() const override { return shapes_; }
  size_t row_bytes() const override { return row_bytes_; }

  Result<LookupStats> CopyTo(std::span<std::byte> rows, std::span<RowStatus> statuses) const override {
    SHEAF_TRY(Denial(CheckRoom(row_bytes_, request_.ids.size(), rows, statuses), in_doubt()));
    std::vector<Destination> features;
    for (size_t i = 0; i < shapes_.size(); ++i) {
      features.push_back({.rows = rows, .shape = shapes_[i]});
      rows = rows.subspan(request_.lengths[i] * shapes_[i].row_bytes());
    }
    return ScatterTo(features, statuses);
  }

  Result<LookupStats> ScatterTo(std::span<const Destination> features,
                                std::span<RowStatus> statuses) const override {
    SHEAF_TRY(Denial(CheckRoom(request_, shapes_, features, statuses), in_doubt()));
    size_t at = 0;
    for (size_t feature = 0; feature < features.size(); ++feature) {
      const Destination& to = features[feature];
      for (size_t i = 0; i < request_.lengths[feature]; ++i, ++at)
        statuses[at] = Write(tables_[feature].get(), request_.ids[at],
                             to.rows.subspan(i * StrideOf(to), to.shape.row_bytes()));
    }
    return LookupStats();
  }

  Result<LookupStats> PoolTo(const Pooling& pooling, std::span<RowStatus> statuses) const override {
    if (in_doubt())
      SHEAF_TRY(PooledFloats(pooling, request_.lengths, shapes_).status());  // wrong in any version
    SHEAF_TRY(Denial(CheckRoom(request_, shapes_, pooling, statuses), in_doubt()));
    Pooler pooler(pooling, shapes_);
    size_t at = 0;
    for (size_t feature = 0; feature < shapes_.size(); ++feature) {
      std::vector<std::byte> row(shapes_[feature].row_bytes());
      for (size_t i = 0; i < request_.lengths[feature]; ++i, ++at) {
        statuses[at] = Write(tables_[feature].get(), request_.ids[at], row);
        const std::array<const std::byte*, 1> rows{row.data()};
        pooling.features[feature].mode == PoolMode::kNone ? pooler.Keep(rows, row.size())
                                                          : pooler.Add(rows, &statuses[at]);
      }
    }
    return LookupStats();
  }

 private:
  static RowStatus Write(const Table* table, uint64_t id, std::span<std::byte> row) {
    std::ranges::fill(row, std::byte{0});
    if (table == nullptr) return RowStatus::kUnavailable;
    const auto found = table->rows.find(id);
    if (found == table->rows.end()) return RowStatus::kMissing;
    std::ranges::copy(found->second, row.begin());
    return RowStatus::kFound;
  }

  const Request& request_;
  uint64_t version_;
  bool in_doubt_;
  std::vector<TableShape> shapes_;
  std::vector<TablePtr> tables_;
  size_t row_bytes_ = 0;
  bool complete_ = true;
  Status ok_;
  LookupTiming instant_;
};

class MemoryClient final : public InMemoryClient {
 public:
  Result<uint64_t> Publish(const std::vector<InMemoryTable>& tables) override {
    const std::lock_guard lock(mutex_);
    Version version = versions_.empty() ? Version() : versions_.back();
    for (const InMemoryTable& table : tables) {
      const Result<TablePtr> copy = CopyOf(table);
      if (!copy.ok()) return copy.status().Within(Cat("table '", table.name, "'"));
      version[table.name] = *copy;
    }
    versions_.push_back(std::move(version));
    return versions_.size();
  }

  void SetUnavailable(const std::string& table, bool unavailable) override {
    const std::lock_guard lock(mutex_);
    unavailable_[table] = unavailable;
  }

  void SetInDoubt(bool in_doubt) override {
    const std::lock_guard lock(mutex_);
    in_doubt_ = in_doubt;
  }

  void LookupAsync(const Request& request, AnswerCallback done) override {
    Read(std::nullopt, request, done);
  }
  Result<VersionInfo> Describe() override { return DescribeVersion(std::nullopt); }
  uint64_t floor() const override {
    const std::lock_guard lock(mutex_);
    return floor_;
  }
  std::unique_ptr<Reader> Snapshot(uint64_t version) override {
    return std::make_unique<Exact>(*this, version);
  }
  ClientCounters counters() const override { return {}; }

 private:
  class Exact final : public Reader {
   public:
    Exact(MemoryClient& client, uint64_t version) : client_(client), version_(version) {}

    void LookupAsync(const Request& request, AnswerCallback done) override {
      client_.Read(version_, request, done);
    }
    Result<VersionInfo> Describe() override { return client_.DescribeVersion(version_); }

   private:
    MemoryClient& client_;
    uint64_t version_;
  };

  // Needs mutex_.
  Result<uint64_t> Choose(std::optional<uint64_t> exact, uint64_t min_version) const {
    if (exact == 0) return Error(Code::kInvalidArgument, "versions count from 1");
    if (exact && *exact < min_version)
      return Error(Code::kInvalidArgument, "version ", *exact, " is below min_version");
    if (versions_.empty()) return Error(Code::kVersionUnavailable, "no version has been published");
    const uint64_t number = exact.value_or(std::max<uint64_t>(min_version, versions_.size()));
    if (number > versions_.size())
      return Error(Code::kVersionUnavailable, "version ", number, " is not published");
    return number;
  }

  Result<VersionInfo> DescribeVersion(std::optional<uint64_t> exact) {
    const std::lock_guard lock(mutex_);
    VersionInfo info{.in_doubt = in_doubt_};
    SHEAF_ASSIGN(info.version, Choose(exact, 0));
    for (const auto& [name, table] : versions_[info.version - 1])
      info.tables.push_back({name, table->shape, table->rows.size()});
    if (!exact) floor_ = info.version;
    return info;
  }

  void Read(std::optional<uint64_t> exact, const Request& request, const AnswerCallback& done) {
    const Result<AnswerPtr> answer = Find(exact, request);
    done(answer.ok() ? **answer : *FailedAnswer(answer.status()));
  }

  Result<AnswerPtr> Find(std::optional<uint64_t> exact, const Request& request) {
    SHEAF_TRY(ValidateRequest(request));
    if (request.cancel.stop_requested()) return Error(Code::kCancelled, "the caller cancelled it");
    const std::lock_guard lock(mutex_);
    SHEAF_ASSIGN(const uint64_t number, Choose(exact, request.min_version));
    const Version& version = versions_[number - 1];
    auto answer = std::make_shared<MemoryAnswer>(request, number, in_doubt_);
    for (const std::string& name : request.tables) {
      const auto table = version.find(name);
      if (table == version.end()) {
        return Denial(Error(Code::kUnknownTable, "version ", number, " has no table '", name, "'"),
                      in_doubt_ && !exact);
      }
      answer->Add(table->second->shape, unavailable_[name] ? nullptr : table->second);
    }
    if (answer->row_bytes() > kMaxAnswerBytes)
      return Error(Code::kTooLarge, "an answer has at most ", kMaxAnswerBytes, " bytes of rows, not ",
                   answer->row_bytes());
    if (!answer->complete() && !request.allow_partial)
      return Error(Code::kUnavailable, "a table has been set unavailable");
    if (!exact) floor_ = number;
    return AnswerPtr(std::move(answer));
  }

  mutable std::mutex mutex_;
  std::vector<Version> versions_;            // guarded by mutex_; version 1 first
  std::map<std::string, bool> unavailable_;  // guarded by mutex_
  bool in_doubt_ = false;                    // guarded by mutex_
  uint64_t floor_ = 0;                       // guarded by mutex_
};

}  // namespace

std::unique_ptr<InMemoryClient> InMemoryClient::Make() { return std::make_unique<MemoryClient>(); }

}  // namespace sheaf
