#include <cstdlib>

#include "base/thread.h"
#include "cli/commands/commands.h"
#include "cli/commands/publishing.h"
#include "net/hello.h"
#include "s3/s3_storage.h"

int main(int argc, char** argv) {
  sheaf::RaiseOpenFileLimit();  // A publisher or a direct reader connects to every shard node.
  sheaf::MountS3(sheaf::MakeS3Storage(sheaf::S3Settings::From(std::getenv), sheaf::StopRequested));

  sheaf::Command root("sheaf", "Sheaf: a versioned, sharded embedding lookup service");
  AddClusterCommands(root);
  AddLookupCommand(root);
  AddSealCommand(root);
  AddPublishCommand(root);
  AddDraftCommands(root);
  AddVerifyCommand(root);
  AddExportCommand(root);
  AddMirrorCommand(root);
  AddPlanCommand(root);
  AddRepublishCommands(root);
  AddEraseCommand(root);
  AddModelCommands(root);
  AddStatusCommands(root);
  AddHistoryCommand(root);
  AddClientCommands(root);
  AddSlowCommand(root);
  AddExplainCommand(root);
  AddKeepVersionsCommand(root);
  AddNodeCommands(root);
  AddInitCommand(root);
  AddRecoverCommand(root);
  AddRestoreCommand(root);
  AddCertsCommand(root);
  AddRoleCommands(root);
  root.Version("sheaf " + sheaf::OwnRelease());
  return root.Main(argc, argv);
}
