// S3 as a place to read a trainer's output from (journal/reading-s3.md).
#pragma once

#include <memory>

#include "input/storage.h"
#include "s3/settings.h"

namespace sheaf {

// A prefix is a folder. Each read names the ETag that was listed, so all of an object's bytes are of one
// state. If `settings` is an error, so is every use.
std::unique_ptr<Storage> MakeS3Storage(Result<S3Settings> settings);

}  // namespace sheaf
