// S3 as a place to read a trainer's output from (journal/reading-s3.md).
#pragma once

#include <functional>
#include <memory>

#include "input/storage.h"
#include "s3/settings.h"

namespace sheaf {

// A prefix is a folder. Each read names the ETag that was listed, so all of an object's bytes are of one
// state. If `settings` is an error, so is every use. Requests end with kCancelled once `interrupted`, which
// any thread may ask, says yes.
std::unique_ptr<Storage> MakeS3Storage(Result<S3Settings> settings, std::function<bool()> interrupted);

}  // namespace sheaf
