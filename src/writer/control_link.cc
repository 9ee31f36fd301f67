#include "writer/control_link.h"

namespace sheaf {

Result<std::unique_ptr<ControlLink>> ControlLink::Connect(const ClusterConfig& cluster,
                                                          PublisherOptions options) {
  std::unique_ptr<ControlLink> link(new ControlLink(cluster, std::move(options)));
  const auto on_wait = [link = link.get()](const DraftStatus& status) { return link->OnWait(status); };
  const auto interrupted = [link = link.get()] { return !link->CheckInterrupt().ok(); };
  SHEAF_ASSIGN(link->control_, ControlClient::Connect(cluster, {.patience = link->options_.patience,
                                                                .progress = on_wait,
                                                                .interrupted = interrupted}));
  return link;
}

Result<std::unique_ptr<ControlLink>> ControlLink::Connect(const PublisherOptions& options) {
  SHEAF_ASSIGN(const ClusterConfig cluster, ClusterConfig::Load(options.cluster, options.model));
  return Connect(cluster, options);
}

void ControlLink::Report(const Progress& progress) const {
  if (options_.on_progress) options_.on_progress(progress);
}

void ControlLink::Notice(std::string text) const {
  Report({.stage = Progress::Stage::kNotice, .notice = std::move(text)});
}

Status ControlLink::Admit(const Input& input) const {
  SHEAF_TRY(CheckInput(input));
  for (std::string& notice : NoticesAbout(input)) Notice(std::move(notice));
  return {};
}

Status ControlLink::CheckInterrupt() {
  if (!options_.interrupted || !options_.interrupted()) return {};
  interrupted_ = true;
  return Error(Code::kCancelled, "interrupted");
}

bool ControlLink::OnWait(const DraftStatus& status) {
  if (!status.detail.empty() && status.detail != last_detail_) Notice(status.detail);
  last_detail_ = status.detail;
  return CheckInterrupt().ok();
}

}  // namespace sheaf
