// Turns what a user asks to publish into the controller's BeginDraft message.
#pragma once

#include <string>
#include <vector>

#include "ingest/table_files.h"
#include "protocol/draft_messages.h"
#include "sheaf/writer.h"

namespace sheaf {

// Both make a random key if the options have none, so that every failure can name one.
BeginDraft MakeBeginRequest(const DraftSpec& spec);
BeginDraft MakeBeginRequest(const std::vector<TableFiles>& tables, bool delta, const PublishOptions& options,
                            const std::vector<std::string>& drop);

}  // namespace sheaf
