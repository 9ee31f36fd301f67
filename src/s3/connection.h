// One signed request to S3, through libcurl. The library is loaded at the first request, so that servers do
// without it and its thirty dependencies (journal/reading-s3.md).
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "s3/settings.h"

namespace sheaf {

struct HttpReply {
  int status = 0;
  std::map<std::string, std::string> headers;  // by their names in lower case
  std::string body;
};

// Keeps its connection open between requests. One thread at a time may use it.
class S3Connection {
 public:
  // `settings` must outlive it.
  static Result<std::unique_ptr<S3Connection>> Open(const S3Settings& settings);
  S3Connection(const S3Connection&) = delete;
  S3Connection& operator=(const S3Connection&) = delete;
  ~S3Connection();

  // The URL's query must be sorted and encoded. No redirect is followed. A failure is kUnavailable if another
  // attempt could succeed, kTooLarge if the body of a success is longer than `most_bytes`, and kCancelled
  // within a second or so of `interrupted` saying yes. The body of an error is cut short.
  Result<HttpReply> Get(const std::string& url, std::vector<std::string> headers, size_t most_bytes,
                        const std::function<bool()>& interrupted);

 private:
  S3Connection(const S3Settings& settings, void* handle) : settings_(settings), handle_(handle) {}

  const S3Settings& settings_;
  void* handle_;
};

}  // namespace sheaf
