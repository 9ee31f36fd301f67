// Carries parts of a mirror's draft from the source's nodes to the copy's.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "mirror/judgement.h"
#include "writer/part_upload.h"

namespace sheaf {

// What all the parts of one draft share.
struct CopyJob {
  WatchedVersion target;                 // the source's
  std::optional<WatchedVersion> served;  // the copy's
  OpenCopy copying;
};

struct Moved {
  std::atomic<uint64_t> rows = 0;
  std::atomic<uint64_t> deletes = 0;
  std::atomic<uint64_t> bytes = 0;  // of the IDs, rows and checksums that came from the source
};

// A version of the model that has been current. kVersionUnavailable unless it is retained, with that
// identity.
Result<WatchedVersion> FetchVersion(ControlClient& control, uint64_t number, const Uid& identity,
                                    uint32_t keys = 0);

// It keeps its connections from one part to the next, and shares none, since one connection cannot fill a
// long link. One thread at a time may use it.
class PartCopier {
 public:
  // The options' callbacks must be safe on any thread. `moved` must outlive the copier.
  static Result<std::unique_ptr<PartCopier>> Connect(const PublisherOptions& source,
                                                     const PublisherOptions& copy,
                                                     std::shared_ptr<SenderPool> pool, Moved& moved);

  // How many records each table has in its difference from `base`.
  Result<std::map<std::string, uint64_t>> Count(const WatchedVersion& target, const VersionId& base,
                                                const std::vector<std::string>& tables);
  // Moves those of the compared tables that a sample shows to have changed everywhere to the whole ones.
  Status Sample(const WatchedVersion& target, uint64_t served, Crossing& crossing);
  // Writes the part, and finishes it.
  Status Copy(const CopyJob& job, uint32_t part);

 private:
  // One cluster, and the version that is being read there.
  struct Side {
    std::shared_ptr<ControlLink> link;
    std::optional<TableScanner> scanner;
    VersionId version;
    VersionId base;

    Status Connect(const PublisherOptions& options);
    Status Use(const WatchedVersion& watched, const VersionId& since = {});
    Result<HeldVersion> Locate() const;
    Result<std::unique_ptr<Client>> ConnectClient() const;
  };

  PartCopier(std::shared_ptr<SenderPool> pool, Moved& moved) : pool_(std::move(pool)), moved_(moved) {}

  Status Scan(const CopyJob& job, const DraftStatus& draft, const std::vector<ScanTable>& scans,
              PartUpload& upload);
  Status Compare(const CopyJob& job, const std::vector<std::string>& tables, PartUpload& upload);
  Status Write(PartUpload& upload, const std::string& table, std::span<const uint64_t> ids, ByteSpan rows);
  Status Delete(PartUpload& upload, const std::string& table, std::span<const uint64_t> ids);

  const std::shared_ptr<SenderPool> pool_;
  Moved& moved_;
  Side source_;
  Side copy_;
};

}  // namespace sheaf
