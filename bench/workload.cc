#include "bench/workload.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/file.h"
#include "base/status.h"

namespace sheaf::bench {
namespace {

using Document = nlohmann::ordered_json;

constexpr const char* kSpecFile = "workload.json";
constexpr std::array<std::string_view, 6> kActions = {"pause", "kill", "restart", "wipe", "isolate", "slow"};
constexpr std::array<std::string_view, 3> kRoles = {"shard", "router", "control"};
constexpr std::array<std::string_view, 2> kKinds = {"full", "delta"};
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

VersionSpec ReadVersion(const Document& version) {
  return {.dir = version.at("dir").get<std::string>(),
          .delta = Choice(version, "kind", kKinds) == 1,
          .at_s = Has(version, "at_s") ? std::optional(Amount(version, "at_s")) : std::nullopt};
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

Result<WorkloadSpec> ParseSpec(const std::string& text) try {
  const Document document = Document::parse(text);
  WorkloadSpec spec{.name = document.value("name", ""),
                    .duration_s = Amount(document, "duration_s"),
                    .deadline_ms = Amount(document, "deadline_ms")};
  spec.generated = document.value("generated", false);
  if (Has(document, "lanes")) spec.lanes = static_cast<uint32_t>(Index(document, "lanes"));
  for (const Document& table : document.at("tables")) spec.tables.push_back(ReadTable(table));
  for (const Document& version : document.at("versions")) spec.versions.push_back(ReadVersion(version));
  for (const Document& fault : document.value("faults", Document())) spec.faults.push_back(ReadFault(fault));
  if (Has(document, "jumps_s")) spec.jumps_s = document["jumps_s"].get<std::vector<double>>();

  Require(spec.duration_s > 0 && spec.deadline_ms > 0, "duration_s and deadline_ms must be positive");
  Require(spec.lanes != 0U, "lanes must be positive");
  Require(!spec.tables.empty(), "there are no tables");
  Require(spec.preloaded() > 0 && !spec.versions[0].delta, "the first version must be full, with at_s null");
  Require(
      std::ranges::is_partitioned(spec.versions, [](const VersionSpec& version) { return !version.at_s; }),
      "versions with at_s null must come first");
  Require(std::ranges::is_sorted(spec.jumps_s), "jumps_s must be in order");
  return spec;
} catch (const std::exception& error) {
  return Error(Code::kInvalidArgument, error.what());
}

}  // namespace

std::string_view FaultActionName(FaultAction action) { return kActions.at(static_cast<size_t>(action)); }
std::string_view FaultRoleName(FaultRole role) { return kRoles.at(static_cast<size_t>(role)); }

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
  if (!spec.jumps_s.empty()) document["jumps_s"] = spec.jumps_s;
  for (const TableSpec& table : spec.tables) {
    document["tables"].push_back(
        {{"name", table.name}, {"dim", table.shape.dim}, {"dtype", ElementTypeName(table.shape.type)}});
  }
  for (const VersionSpec& version : spec.versions) {
    document["versions"].push_back({{"dir", version.dir},
                                    {"kind", kKinds[version.delta ? 1 : 0]},
                                    {"at_s", version.at_s ? Document(*version.at_s) : Document()}});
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

Result<Workload> Workload::Open(const std::filesystem::path& dir) {
  Workload workload;
  workload.dir_ = dir;
  SHEAF_ASSIGN(const std::string text, ReadFile(dir / kSpecFile));
  Result<WorkloadSpec> spec = ParseSpec(text);
  if (!spec.ok()) return spec.status().Within((dir / kSpecFile).string());
  workload.spec_ = *std::move(spec);
  for (const TableSpec& table : workload.spec_.tables) workload.table_names_.push_back(table.name);
  for (size_t i = 0; i < workload.spec_.versions.size(); ++i) {
    std::error_code unreadable;
    if (!std::filesystem::is_directory(workload.VersionDir(i), unreadable)) {
      return Error(Code::kNotFound, "there is no version folder ", workload.VersionDir(i).string());
    }
  }
  SHEAF_TRY(workload.OpenRequests());
  return workload;
}

Status Workload::OpenRequests() {
  const std::filesystem::path dir = dir_ / "requests";
  const auto bad = [&](const auto&... why) {
    return Error(Code::kInvalidArgument, dir.string(), ": ", why...);
  };
  SHEAF_ASSIGN(lengths_, NpyArray::Open(dir / "lengths.npy", 2, "iu", sizeof(uint32_t)));
  SHEAF_ASSIGN(ids_, NpyArray::Open(dir / "ids.npy", 1, "iu", sizeof(uint64_t)));
  const uint64_t count = lengths_.shape()[0];
  if (count == 0 || count > UINT32_MAX) return bad("a trace cannot have ", count, " requests");
  if (lengths_.shape()[1] != table_names_.size()) {
    return bad("lengths.npy has ", lengths_.shape()[1], " columns for ", table_names_.size(), " tables");
  }
  offsets_.assign(1, 0);
  for (uint32_t request = 0; request < count; ++request) {
    offsets_.push_back(offsets_.back());
    for (const uint32_t length : lengths(request)) offsets_.back() += length;
  }
  if (offsets_.back() != ids_.shape()[0]) {
    return bad("lengths.npy adds up to ", offsets_.back(), " IDs, but ids.npy has ", ids_.shape()[0]);
  }

  if (!std::filesystem::exists(dir / "at.npy"))
    return spec_.jumps_s.empty() ? Status() : bad("jumps need at.npy");
  SHEAF_ASSIGN(arrivals_, NpyArray::Open(dir / "at.npy", 1, "f", sizeof(double)));
  if (arrivals().size() != count ||
      !std::ranges::all_of(arrivals(), [](double at) { return at >= 0 && at <= 1; })) {
    return bad("at.npy needs one value from 0 to 1 for each of the ", count, " requests");
  }
  return {};
}

}  // namespace sheaf::bench
