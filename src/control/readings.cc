#include "control/readings.h"

#include <algorithm>

#include "control/retention.h"
#include "control/term.h"

namespace sheaf {
namespace {

// A dead mirror's versions stay for kReadingLasts, and so do an earlier leader's. A live one that could keep
// none meanwhile would lose each target before it had copied it.
constexpr size_t kMostWithMirrors = 3 * Readings::kMostVersions;

size_t CountOthersRead(const Catalog& catalog, const VersionRecord& version) {
  return std::ranges::count_if(catalog.versions, [&](const VersionRecord& other) {
    return other.is_read && &other != &version && other.manifest.model == version.manifest.model;
  });
}

}  // namespace

// An earlier leader's jobs get time to speak again.
Readings::Jobs& Readings::JobsOf(const Term& term, const VersionRecord& version) {
  const auto [jobs, is_new] = jobs_.try_emplace(version.manifest.number);
  if (is_new && version.is_read) jobs->second[Uid()] = term.now() + kReadingLasts;
  return jobs->second;
}

Status Readings::Note(Term& term, const NoteReading& request, const ModelScope& scope) {
  SHEAF_ASSIGN(VersionRecord* const version, FindRetained(term.catalog, request.number));
  SHEAF_TRY(scope.Check(version->manifest.model));
  Jobs& jobs = JobsOf(term, *version);
  if (request.ends) {
    jobs.erase(request.job);
    return {};
  }
  if (CountOthersRead(term.catalog, *version) >= kMostVersions ||
      (jobs.size() >= kMostJobs && !jobs.contains(request.job))) {
    return Error(Code::kOverloaded, "at most ", kMostVersions, " versions of a model are kept for readers, ",
                 "and each for ", kMostJobs, " of them");
  }
  jobs[request.job] = term.now() + kReadingLasts;
  version->is_read = true;
  return {};
}

void Readings::KeepOnly(Term& term, const Uid& job, const std::string& model,
                        const std::set<uint64_t>& numbers) {
  for (auto& [number, jobs] : jobs_) jobs.erase(job);
  for (VersionRecord& version : term.catalog.versions) {
    if (version.manifest.model != model || !numbers.contains(version.manifest.number)) continue;
    Jobs& jobs = JobsOf(term, version);
    if (CountOthersRead(term.catalog, version) >= kMostWithMirrors || jobs.size() >= kMostJobs) continue;
    jobs[job] = term.now() + kReadingLasts;
    version.is_read = true;
  }
  Expire(term);
}

void Readings::Expire(Term& term) {
  std::map<uint64_t, Jobs> left;
  for (VersionRecord& version : term.catalog.versions) {
    if (!version.is_read) continue;
    Jobs& jobs = JobsOf(term, version);
    std::erase_if(jobs, [&](const auto& job) { return job.second <= term.now(); });
    version.is_read = !jobs.empty();
    if (version.is_read) left[version.manifest.number] = std::move(jobs);
  }
  jobs_ = std::move(left);
}

}  // namespace sheaf
