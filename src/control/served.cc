#include "control/served.h"

#include <algorithm>
#include <set>

namespace sheaf {
namespace {

// A run ends wherever another model or a held version takes a number.
constexpr size_t kRememberedRuns = 2000;
constexpr size_t kMostRecentBytes = size_t{64} << 10;

bool IsServedBy(const VersionRecord& version, const std::string& model) {
  return version.manifest.model == model && !version.manifest.held;
}

}  // namespace

NumberSet ServedNumbers(const Catalog& catalog, const std::string& model) {
  NumberSet numbers = catalog.Model(model).served;
  for (const VersionRecord& version : catalog.versions) {
    if (!IsServedBy(version, model)) continue;
    numbers.Add(version.manifest.number);
    for (const TableRecord& table : version.tables) numbers.Add(table.changed_in);
  }
  return numbers;
}

void RememberServed(Catalog& catalog, const std::string& model) {
  ModelRecord& record = catalog.EditModel(model);
  record.served = ServedNumbers(catalog, model);
  while (record.served.runs.size() > kRememberedRuns) record.served.runs.erase(record.served.runs.begin());

  std::vector<ServedVersion>& recent = record.recent;
  std::set<uint64_t> contents;
  for (const VersionRecord& version : catalog.versions) {
    if (!IsServedBy(version, model)) continue;
    const Manifest& manifest = version.manifest;
    contents.insert(version.content);
    if (recent.empty() || recent.back().number < manifest.number)
      recent.push_back({manifest.number, version.content, manifest.label, manifest.meta});
  }
  std::erase_if(recent, [&](const ServedVersion& version) { return !contents.contains(version.content); });
  while (Encode(recent).size() > kMostRecentBytes) recent.erase(recent.begin());
}

}  // namespace sheaf
