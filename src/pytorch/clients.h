// The operator's clients: one for each cluster and model in each process, which connects in the background
// from its first use. Any thread may call these.
//
// A graph names its cluster by a *source*, which is a hash. That stands for whatever this process has bound
// to it, and otherwise for the $SHEAF_CLUSTER that first served it. All names of one file are one cluster.
#pragma once

#include <chrono>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>

#include "sheaf/sheaf.h"

namespace sheaf::pytorch {

using Moment = std::chrono::steady_clock::time_point;

// A failure that has one of the client's codes.
class Failure : public std::runtime_error {
 public:
  Failure(sheaf_code code, std::string_view message);
  const sheaf_error& error() const { return error_; }

 private:
  sheaf_error error_{};
};

void ThrowIfFailed(sheaf_code code, const sheaf_error& error);

void Bind(const std::string& source, const std::string& cluster);
// Callers that come during a connect share its outcome. After a failure, the next one tries again. One that
// must `give_up` first gets SHEAF_UNAVAILABLE, and the connect goes on.
std::shared_ptr<sheaf_client> ClientOf(const std::string& source, const std::string& model, Moment give_up);
// Each client closes once its lookups have ended.
void Disconnect();
// As sheaf_torch_set_log.
void SetLog(sheaf_log_hook hook, void* context);

}  // namespace sheaf::pytorch
