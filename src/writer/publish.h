// The one way in which a whole Input becomes a version, for the command, the library and Python alike.
#pragma once

#include "input/input.h"
#include "net/send_pace.h"
#include "sheaf/writer.h"
#include "writer/dry_run.h"

namespace sheaf {

// Publisher::Connect, with what is known of the paths to the nodes, if anything. Its parts share that.
Result<std::unique_ptr<Publisher>> ConnectPublisher(const PublisherOptions& options,
                                                    std::shared_ptr<PathMemory> paths);

// Begins a draft, sends the rows as its only part, and commits. A failure before the commit discards the
// draft. The input's notices go to `publisher.on_progress`.
Result<Published> PublishInput(const PublisherOptions& publisher, const Input& input,
                               const PublishOptions& options);

// What PublishInput would change. It makes every check that needs no rows, and any of their values that
// the caller asked for.
Result<DryRun> DryRunInput(const PublisherOptions& publisher, const Input& input,
                           const PublishOptions& options);

}  // namespace sheaf
