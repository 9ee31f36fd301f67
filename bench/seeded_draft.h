// Publishing a version of a seeded workload. One process opens and commits the draft; each writer, on any
// machine, makes and uploads one part of it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/workload.h"
#include "sheaf/writer.h"

namespace sheaf::bench {

// The drafts of one run share a name, by which its writers find them.
std::string DraftKey(const std::string& name, const VersionSpec& version);

class SeededDraft {
 public:
  // `base` is the number of the version that a delta changes.
  static Result<SeededDraft> Begin(const std::string& cluster, const WorkloadSpec& spec, size_t version,
                                   std::string key, uint32_t parts, std::optional<uint64_t> base);

  // Waits until every part is written, for up to an hour, and returns the version's number. Cancels the
  // draft if that wait fails.
  Result<uint64_t> Commit();
  void Cancel();

 private:
  SeededDraft(std::string cluster, std::string key, std::unique_ptr<Publisher> publisher)
      : cluster_(std::move(cluster)), key_(std::move(key)), publisher_(std::move(publisher)) {}
  Status AwaitParts() const;

  std::string cluster_, key_;
  std::unique_ptr<Publisher> publisher_;
};

struct WriterOptions {
  std::string workload, cluster, drafts;
  uint32_t part = 0;
  std::vector<std::string> versions;  // By name. Those that are rollbacks are passed over.
};

// `sheaf-bench write`: waits for each version's draft in turn, for up to an hour, and writes its part of it.
Status WriteParts(const WriterOptions& options);

}  // namespace sheaf::bench
