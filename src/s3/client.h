// The two calls of S3 that reading needs, with paging and retries.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "input/storage.h"
#include "s3/connection.h"

namespace sheaf {

struct S3Path {
  std::string bucket;
  std::string key;  // With no final slash. Empty for the bucket itself.
};

// What lies directly under a prefix, by name.
struct S3Listing {
  bool exists = false;
  std::map<std::string, FileStamp> objects;
  std::set<std::string> folders;
};

// Any thread may call. Errors do not name the path.
class S3Client {
 public:
  // Once `interrupted`, which any thread may ask, says yes, calls fail with kCancelled.
  S3Client(S3Settings settings, std::function<bool()> interrupted)
      : settings_(std::move(settings)), interrupted_(std::move(interrupted)) {}

  Result<S3Listing> List(const S3Path& folder);
  // Exactly these bytes of the object as it was when `stamp` was listed, or kConflict.
  Result<std::string> Read(const S3Path& object, const FileStamp& stamp, uint64_t offset, size_t bytes);

  // Not ok once a request has used up its attempts. All later ones then fail at once.
  Status health() const;

 private:
  // Repeats the request while it, or `accept`, fails with kUnavailable.
  Status Get(const std::string& url, const std::vector<std::string>& headers, size_t most_bytes,
             const std::function<Status(HttpReply&)>& accept);
  Result<HttpReply> GetOnce(const std::string& url, const std::vector<std::string>& headers,
                            size_t most_bytes);

  const S3Settings settings_;
  const std::function<bool()> interrupted_;
  std::atomic<bool> has_answered_ = false;
  mutable std::mutex mutex_;
  std::vector<std::unique_ptr<S3Connection>> idle_;  // Guarded by mutex_.
  Status health_;                                    // Guarded by mutex_.
};

}  // namespace sheaf
