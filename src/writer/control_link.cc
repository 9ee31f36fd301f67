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

Result<DraftStatus> ControlLink::Begin(const BeginDraft& request) {
  SHEAF_ASSIGN(DraftStatus draft, control_->Begin(request));
  const bool makes_model =
      !draft.current && (draft.phase == DraftPhase::kOpen || draft.phase == DraftPhase::kPlanned);
  if (makes_model && !request.like.empty() && draft.predecessor != request.like) {
    return Error(Code::kConflict, "the draft does not take after ", request.like,
                 ": an earlier attempt began it otherwise, or the controllers are not upgraded");
  }
  if (!draft.predecessor.empty()) {
    Notice(Cat("model ", draft.model, " takes after ", draft.predecessor,
               ": its new tables must have the IDs, files and lists of checksums that they had there"));
  } else if (makes_model && draft.model != kDefaultModelName) {
    Notice(Cat("found no predecessor for the new model ", draft.model,
               ", so nothing shows whether its tables have lost IDs or files; --like names one"));
  }
  return draft;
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
