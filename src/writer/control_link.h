// What a publisher and its part writers each need to reach the cluster and to report to their user.
#pragma once

#include <memory>
#include <string>

#include "config/cluster_config.h"
#include "input/input.h"
#include "protocol/control_client.h"
#include "sheaf/writer.h"

namespace sheaf {

// One thread at a time may use it.
class ControlLink {
 public:
  static Result<std::unique_ptr<ControlLink>> Connect(const ClusterConfig& cluster, PublisherOptions options);
  // Reads the configuration that the options name.
  static Result<std::unique_ptr<ControlLink>> Connect(const PublisherOptions& options);

  // Its waits report progress, and end with kCancelled when the user interrupts.
  ControlClient& control() { return *control_; }
  const ClusterConfig& cluster() const { return cluster_; }
  const PublisherOptions& options() const { return options_; }

  void Report(const Progress& progress) const;
  void Notice(std::string text) const;
  // Checks an input before anything is done with it, and gives its notices.
  Status Admit(const Input& input) const;
  // ControlClient::Begin, with a notice of which model a new one takes after.
  Result<DraftStatus> Begin(const BeginDraft& request);
  // Fails with kCancelled if the user wants to stop.
  Status CheckInterrupt();
  // Whether that happened since the last call.
  bool TakeInterrupted() { return std::exchange(interrupted_, false); }

 private:
  ControlLink(ClusterConfig cluster, PublisherOptions options)
      : cluster_(std::move(cluster)), options_(std::move(options)) {}

  bool OnWait(const DraftStatus& status);

  ClusterConfig cluster_;
  PublisherOptions options_;
  std::unique_ptr<ControlClient> control_;
  std::string last_detail_;
  bool interrupted_ = false;
};

// Whether the draft takes no more rows, because someone has asked for its commit.
inline bool IsCommitted(DraftPhase phase) {
  return phase == DraftPhase::kCommitting || phase == DraftPhase::kWarming || phase == DraftPhase::kPublished;
}

}  // namespace sheaf
