#pragma once

#include "cli/command.h"

namespace sheaf {

// Each function adds the commands of one file in this folder to `sheaf`. main.cc calls them all.

void AddCertsCommand(Command& parent);
void AddClientCommands(Command& parent);
void AddClusterCommands(Command& parent);
void AddDraftCommands(Command& parent);
void AddEraseCommand(Command& parent);
void AddExplainCommand(Command& parent);
void AddExportCommand(Command& parent);
void AddMirrorCommand(Command& parent);
void AddHistoryCommand(Command& parent);
void AddInitCommand(Command& parent);
void AddLookupCommand(Command& parent);
void AddModelCommands(Command& parent);
void AddKeepVersionsCommand(Command& parent);
void AddNodeCommands(Command& parent);
void AddPlanCommand(Command& parent);
void AddPublishCommand(Command& parent);
void AddRecoverCommand(Command& parent);
void AddRepublishCommands(Command& parent);
void AddRestoreCommand(Command& parent);
void AddRoleCommands(Command& parent);
void AddSealCommand(Command& parent);
void AddSlowCommand(Command& parent);
void AddStatusCommands(Command& parent);
void AddVerifyCommand(Command& parent);

}  // namespace sheaf
