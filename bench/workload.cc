#include "bench/workload.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <stdexcept>

#include "base/file.h"
#include "base/status.h"
#include "bench/seeded_rows.h"

namespace sheaf::bench {
namespace {

using Document = nlohmann::ordered_json;

constexpr const char* kSpecFile = "workload.json";
constexpr std::array<std::string_view, 6> kActions = {"pause", "kill", "restart", "wipe", "isolate", "slow"};
constexpr std::array<std::string_view, 3> kRoles = {"shard", "router", "control"};
constexpr std::array<std::string_view, 3> kKinds = {"full", "delta", "rollback"};
constexpr double kMaxSeconds = 1e6;

// The readers below throw, as the JSON library does; ParseSpec turns both into a Status.
void Require(bool condition, const std::string& complaint) {
  if (!condition) throw std::invalid_argument(complaint);
}

bool Has(const Document& object, const char* key) { return object.contains(key) && !object[key].is_null(); }

size_t Choice(const Document& object, const char* key, std::span<const std::string_view> names) {
  const auto name = object.at(key).get<std::string>();
  const auto found = std::ranges::find(names, name);
  Require(found != names.end(), Cat("unknown ", key, " \"", name, '"'));
  return static_cast<size_t>(found - names.begin());
}

double Amount(const Document& object, const char* key) {
  const Document& value = object.at(key);
  Require(value.is_number() && value >= 0 && value <= kMaxSeconds * 1000,
          Cat(key, " cannot be ", value.dump()));
  return value.get<double>();
}

uint64_t Index(const Document& object, const char* key) {
  if (!Has(object, key)) return 0;
  Require(object[key].is_number_unsigned(), Cat(key, " cannot be ", object[key].dump()));
  return object[key].get<uint64_t>();
}

TableSpec ReadTable(const Document& table) {
  const Result<ElementType> type = ParseElementType(table.at("dtype").get<std::string>());
  Require(type.ok(), type.status().message());
  const uint64_t dim = Index(table, "dim");
  Require(dim > 0 && dim <= kMaxRowBytes, Cat("a table's dim cannot be ", dim));
  return {table.at("name").get<std::string>(), {static_cast<uint32_t>(dim), *type}};
}

VersionSpec ReadVersion(const Document& version, std::span<const VersionSpec> earlier) {
  const std::string_view kind = kKinds.at(Choice(version, "kind", kKinds));
  std::optional<size_t> back_to;
  if (kind == "rollback") {
    const auto found = std::ranges::find(earlier, version.at("to").get<std::string>(), &VersionSpec::dir);
    Require(found != earlier.end(), "a rollback goes to an earlier version");
    back_to = found - earlier.begin();
  }
  return {.dir = version.at("dir").get<std::string>(),
          .delta = kind != "full",
          .at_s = Has(version, "at_s") ? std::optional(Amount(version, "at_s")) : std::nullopt,
          .back_to = back_to};
}

// Of its rows; or none, if the version has no file for the table.
Result<std::optional<uint64_t>> BytesInFile(const std::filesystem::path& version, const TableSpec& table) {
  const std::filesystem::path file = version / table.name / "vectors.npy";
  if (!std::filesystem::exists(file)) return std::optional<uint64_t>();
  SHEAF_ASSIGN(const NpyArray vectors, NpyArray::Open(file, 2, "", 0, Paging::kLater));
  return std::optional<uint64_t>(vectors.shape()[0] * table.shape.row_bytes());
}

FaultSpec ReadFault(const Document& fault) {
  FaultSpec spec{.at_s = Amount(fault, "at_s"),
                 .action = static_cast<FaultAction>(Choice(fault, "action", kActions)),
                 .role = static_cast<FaultRole>(Has(fault, "role") ? Choice(fault, "role", kRoles) : 0),
                 .shard = Index(fault, "shard"),
                 .replica = Index(fault, "replica")};
  const bool needs_length = spec.action == FaultAction::kPause || spec.needs_network();
  if (needs_length || Has(fault, "for_ms")) spec.for_ms = Amount(fault, "for_ms");
  return spec;
}

Bursts ReadBursts(const Document& object) {
  const Bursts bursts{Amount(object, "every_ms"), Amount(object, "for_ms"), Amount(object, "factor")};
  Require(bursts.factor >= 1 && bursts.for_ms * bursts.factor < bursts.every_ms,
          "a burst's factor is at least 1, and below every_ms over for_ms");
  return bursts;
}

StreamSpec ReadStream(const Document& object) {
  const auto count = [&](const char* key) {
    return static_cast<uint32_t>(std::min<uint64_t>(Index(object, key), UINT32_MAX));
  };
  return {count("writers"), Amount(object, "every_ms"), count("rows")};
}

Recipe ReadRecipe(const Document& object) {
  Recipe recipe{object.at("name").get<std::string>(), Amount(object, "scale"), Index(object, "seed")};
  if (Has(object, "dim")) recipe.dim = static_cast<uint32_t>(Index(object, "dim"));
  recipe.seeded = object.value("seeded", false);
  return recipe;
}

Result<WorkloadSpec> ParseSpec(const std::string& text) try {
  const Document document = Document::parse(text);
  WorkloadSpec spec{.name = document.value("name", ""),
                    .duration_s = Amount(document, "duration_s"),
                    .deadline_ms = Amount(document, "deadline_ms")};
  spec.generated = document.value("generated", false);
  if (Has(document, "lanes")) spec.lanes = static_cast<uint32_t>(Index(document, "lanes"));
  spec.whole_lanes = document.value("whole_lanes", false);
  for (const Document& table : document.at("tables")) spec.tables.push_back(ReadTable(table));
  for (const Document& version : document.at("versions"))
    spec.versions.push_back(ReadVersion(version, spec.versions));
  for (const Document& fault : document.value("faults", Document())) spec.faults.push_back(ReadFault(fault));
  if (Has(document, "jumps_s")) spec.jumps_s = document["jumps_s"].get<std::vector<double>>();
  if (Has(document, "bursts")) spec.bursts = ReadBursts(document["bursts"]);
  if (Has(document, "recipe")) spec.recipe = ReadRecipe(document["recipe"]);
  if (Has(document, "stream")) spec.stream = ReadStream(document["stream"]);
  if (Has(document, "cache_factor")) spec.cache_factor = Amount(document, "cache_factor");

  Require(spec.duration_s > 0 && spec.deadline_ms > 0, "duration_s and deadline_ms must be positive");
  Require(spec.lanes != 0U, "lanes must be positive");
  Require(!spec.tables.empty(), "there are no tables");
  Require(spec.preloaded() > 0 && !spec.versions[0].delta, "the first version must be full, with at_s null");
  Require(
      std::ranges::is_partitioned(spec.versions, [](const VersionSpec& version) { return !version.at_s; }),
      "versions with at_s null must come first");
  Require(spec.seeded() ||
              std::ranges::none_of(spec.versions,
                                   [](const VersionSpec& version) { return version.back_to.has_value(); }),
          "only a seeded workload can have a rollback");
  Require(std::ranges::is_sorted(spec.jumps_s), "jumps_s must be in order");
  return spec;
} catch (const std::exception& error) {
  return Error(Code::kInvalidArgument, error.what());
}

}  // namespace

std::string_view FaultActionName(FaultAction action) { return kActions.at(static_cast<size_t>(action)); }
std::string_view FaultRoleName(FaultRole role) { return kRoles.at(static_cast<size_t>(role)); }

double Bursts::Warp(double time_s) const {
  const double into_ms = std::fmod(time_s * 1000, every_ms), burst_share_ms = for_ms * factor;
  const double moved_ms =
      into_ms < burst_share_ms
          ? into_ms / factor
          : std::lerp(for_ms, every_ms, (into_ms - burst_share_ms) / (every_ms - burst_share_ms));
  return time_s + ((moved_ms - into_ms) / 1000);
}

double Bursts::MostIn(double span_s) const {
  return std::min(span_s + (for_ms * (factor - 1) / 1000),
                  std::ceil(span_s * 1000 / every_ms) * every_ms / 1000);
}

uint32_t WorkloadSpec::PhaseAt(double time_s) const {
  return static_cast<uint32_t>(std::ranges::upper_bound(jumps_s, time_s) - jumps_s.begin());
}

size_t WorkloadSpec::preloaded() const {
  const auto timed =
      std::ranges::find_if(versions, [](const auto& version) { return version.at_s.has_value(); });
  return static_cast<size_t>(timed - versions.begin());
}

Status WriteWorkloadSpec(const std::filesystem::path& dir, const WorkloadSpec& spec) {
  Document document = {
      {"name", spec.name}, {"duration_s", spec.duration_s}, {"deadline_ms", spec.deadline_ms}};
  if (spec.generated) document["generated"] = true;
  if (spec.lanes) document["lanes"] = *spec.lanes;
  if (spec.whole_lanes) document["whole_lanes"] = true;
  if (!spec.jumps_s.empty()) document["jumps_s"] = spec.jumps_s;
  if (const auto& bursts = spec.bursts)
    document["bursts"] = {
        {"every_ms", bursts->every_ms}, {"for_ms", bursts->for_ms}, {"factor", bursts->factor}};
  if (const auto& stream = spec.stream)
    document["stream"] = {
        {"writers", stream->writers}, {"every_ms", stream->every_ms}, {"rows", stream->rows}};
  if (spec.cache_factor != 1) document["cache_factor"] = spec.cache_factor;
  if (const auto& recipe = spec.recipe) {
    document["recipe"] = {{"name", recipe->name}, {"scale", recipe->scale}, {"seed", recipe->seed}};
    if (recipe->dim) document["recipe"]["dim"] = *recipe->dim;
    if (recipe->seeded) document["recipe"]["seeded"] = true;
  }
  for (const TableSpec& table : spec.tables) {
    document["tables"].push_back(
        {{"name", table.name}, {"dim", table.shape.dim}, {"dtype", ElementTypeName(table.shape.type)}});
  }
  for (const VersionSpec& version : spec.versions) {
    document["versions"].push_back({{"dir", version.dir},
                                    {"kind", kKinds[version.back_to ? 2
                                                    : version.delta ? 1
                                                                    : 0]},
                                    {"at_s", version.at_s ? Document(*version.at_s) : Document()}});
    if (version.back_to) document["versions"].back()["to"] = spec.versions[*version.back_to].dir;
  }
  document["faults"] = Document::array();
  for (const FaultSpec& fault : spec.faults) {
    document["faults"].push_back({{"at_s", fault.at_s},
                                  {"action", FaultActionName(fault.action)},
                                  {"role", FaultRoleName(fault.role)},
                                  {"shard", fault.shard},
                                  {"replica", fault.replica},
                                  {"for_ms", fault.for_ms}});
  }
  return WriteFile(dir / kSpecFile, document.dump(1) + "\n");
}

Result<Workload> Workload::Open(const std::filesystem::path& dir, Paging paging) {
  Workload workload;
  workload.dir_ = dir;
  workload.paging_ = paging;
  SHEAF_ASSIGN(const std::string text, ReadFile(dir / kSpecFile));
  Result<WorkloadSpec> spec = ParseSpec(text);
  if (!spec.ok()) return spec.status().Within((dir / kSpecFile).string());
  workload.spec_ = *std::move(spec);
  if (const std::optional<StreamSpec> stream = workload.spec_.stream) SHEAF_TRY(workload.SetStream(*stream));
  for (const TableSpec& table : workload.spec_.tables) workload.table_names_.push_back(table.name);
  if (workload.spec_.seeded()) {
    workload.phases_.resize(workload.spec_.jumps_s.size() + 1);
    return workload;
  }
  for (size_t i = 0; i < workload.spec_.versions.size(); ++i) {
    std::error_code unreadable;
    if (!std::filesystem::is_directory(workload.VersionDir(i), unreadable)) {
      return Error(Code::kNotFound, "there is no version folder ", workload.VersionDir(i).string());
    }
  }
  SHEAF_TRY(workload.OpenRequests());
  return workload;
}

Status Workload::SetStream(const StreamSpec& stream) {
  constexpr uint32_t kMostWriters = 64, kFewestRows = 100, kShortestPeriodMs = 10;
  if (!spec_.seeded() || spec_.versions.size() != spec_.preloaded())
    return Error(Code::kInvalidArgument,
                 "a stream needs a seeded workload with no later versions, such as online");
  if (stream.writers == 0 || stream.writers > kMostWriters || stream.rows < kFewestRows ||
      !(stream.every_ms >= kShortestPeriodMs)) {
    return Error(Code::kInvalidArgument, "a stream has 1 to ", kMostWriters,
                 " writers, whose deltas have at least ", kFewestRows, " rows and are at least ",
                 kShortestPeriodMs, " ms apart");
  }
  spec_.stream = stream;
  return {};
}

Result<uint64_t> Workload::RowBytes() const {
  if (spec_.seeded()) return BytesWritten(0);
  uint64_t total = 0;
  for (const TableSpec& table : spec_.tables) {
    std::optional<uint64_t> bytes;
    for (size_t v = spec_.preloaded(); !bytes && v-- > 0;) {
      if (spec_.versions[v].delta) continue;
      SHEAF_ASSIGN(bytes, BytesInFile(VersionDir(v), table));
    }
    total += bytes.value_or(0);
  }
  return total;
}

Result<uint64_t> Workload::BytesWritten(size_t version) const {
  uint64_t total = 0;
  if (spec_.versions[version].back_to) return total;
  if (spec_.seeded()) {
    SHEAF_ASSIGN(const std::vector<SeededTable> tables, SeededTable::AllOf(spec_));
    for (size_t t = 0; t < tables.size(); ++t)
      total += tables[t].RowsWritten(version) * spec_.tables[t].shape.row_bytes();
    return total;
  }
  for (const TableSpec& table : spec_.tables) {
    SHEAF_ASSIGN(const std::optional<uint64_t> bytes, BytesInFile(VersionDir(version), table));
    total += bytes.value_or(0);
  }
  return total;
}

Status Workload::MapRequests(const RequestFiles& files) {
  const auto bad = [&](const auto&... why) { return Error(Code::kInvalidArgument, files.lengths, why...); };
  SHEAF_ASSIGN(const NpyArray lengths, NpyArray::Open(files.lengths, 2, "iu", sizeof(uint32_t)));
  SHEAF_ASSIGN(const NpyArray ids, NpyArray::Open(files.ids, 1, "iu", sizeof(uint64_t), paging_));
  const uint64_t count = lengths.shape()[0], tables = table_names_.size();
  if (count == 0 || requests() + count > UINT32_MAX) return bad(" cannot have ", count, " requests");
  if (lengths.shape()[1] != tables)
    return bad(" has ", lengths.shape()[1], " columns for ", tables, " tables");
  const auto sum = [](std::span<const uint32_t> some) {
    return std::accumulate(some.begin(), some.end(), uint64_t{0});
  };
  if (const uint64_t total = sum(lengths.as<uint32_t>()); total != ids.shape()[0]) {
    return bad(" adds up to ", total, " IDs, but ids.npy has ", ids.shape()[0]);
  }
  std::span<const uint64_t> rest = ids.as<uint64_t>();
  for (uint64_t i = 0; i < count; ++i) {
    const std::span<const uint32_t> own = lengths.as<uint32_t>().subspan(i * tables, tables);
    requests_.push_back({own.data(), rest.first(sum(own))});
    rest = rest.subspan(requests_.back().ids.size());
  }
  mapped_.insert(mapped_.end(), {lengths, ids});
  return {};
}

Status Workload::AddRequests(const RequestFiles& files, std::span<const uint32_t> phases) {
  uint32_t request = requests();
  SHEAF_TRY(MapRequests(files));
  for (const uint32_t phase : phases) phases_.at(phase).push_back(request++);
  added_.push_back(files);
  return {};
}

Status Workload::OpenRequests() {
  const std::filesystem::path dir = dir_ / "requests";
  const auto bad = [&](const auto&... why) {
    return Error(Code::kInvalidArgument, dir.string(), ": ", why...);
  };
  SHEAF_TRY(MapRequests({dir / "lengths.npy", dir / "ids.npy"}));
  if (std::filesystem::exists(dir / "at.npy")) {
    SHEAF_ASSIGN(arrivals_, NpyArray::Open(dir / "at.npy", 1, "f", sizeof(double)));
    if (arrivals().size() != requests() ||
        !std::ranges::all_of(arrivals(), [](double at) { return at >= 0 && at <= 1; })) {
      return bad("at.npy needs one value from 0 to 1 for each of the ", requests(), " requests");
    }
    if (spec_.jumps_s.empty()) return {};
  } else if (!spec_.jumps_s.empty()) {
    return bad("jumps need at.npy");
  }
  phases_.resize(spec_.jumps_s.size() + 1);
  for (uint32_t request = 0; request < requests(); ++request)
    phases_[arrivals().empty() ? 0 : spec_.PhaseAt(arrivals()[request] * spec_.duration_s)].push_back(
        request);
  return {};
}

}  // namespace sheaf::bench
