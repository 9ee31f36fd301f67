// The operator's clients: one for each cluster and model in each process, connected at first use. Any thread
// may call these.
//
// A graph names its cluster by a *source*, which is a hash. That stands for whatever this process has bound
// to it, and otherwise for the $SHEAF_CLUSTER that first served it. All names of one file are one cluster.
#pragma once

#include <memory>
#include <string>

#include "sheaf/sheaf.h"

namespace sheaf::pytorch {

void Bind(const std::string& source, const std::string& cluster);
// Callers that come during a connect share its outcome. After a failure, the next one tries again.
std::shared_ptr<sheaf_client> ClientOf(const std::string& source, const std::string& model);
// Each client closes once its lookups have ended.
void Disconnect();

void ThrowIfFailed(sheaf_code code, const sheaf_error& error);

}  // namespace sheaf::pytorch
