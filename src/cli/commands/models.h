#pragma once

#include <vector>

#include "cli/json.h"
#include "protocol/admin_messages.h"

namespace sheaf {

Json MetadataJson(const Metadata& meta);
Json ModelsJson(const std::vector<ModelStatus>& models);

}  // namespace sheaf
