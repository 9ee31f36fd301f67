// Turns what a user asks to publish into the controller's BeginDraft message.
#pragma once

#include "input/input.h"
#include "protocol/draft_messages.h"
#include "sheaf/writer.h"

namespace sheaf {

// Both make a random key if the options have none, so that every failure can name one.
BeginDraft MakeBeginRequest(const DraftSpec& spec);
BeginDraft MakeBeginRequest(const Input& input, const PublishOptions& options);

}  // namespace sheaf
