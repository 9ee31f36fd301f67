// What a node tells readers of one catalog.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "model/encoded_view.h"
#include "protocol/catalog.h"

namespace sheaf {

// Any thread may ask. Each model's view is made when a reader first needs it, and then shared by all.
class ShownView {
 public:
  // Any version after `current` is only coming.
  ShownView(std::shared_ptr<const Catalog> catalog, uint64_t current)
      : catalog_(std::move(catalog)), current_(current) {}

  uint64_t current() const { return current_; }

  // The reply to kGetView.
  Result<Bytes> Answer(const GetViewRequest& request, const CutOverTimes& cut_overs) const {
    const Revision revision = catalog_->stamp.view_revision();
    if (!request.IsOlderThan(revision, current_))
      return Encode(
          GetViewReply{.is_outranked = request.IsNewerThan(revision, current_), .cut_overs = cut_overs});
    // Anyone can make up names, so those views are not kept.
    if (!catalog_->HasModel(request.model)) return Make(request).Answer(request);
    std::unique_lock lock(mutex_);
    std::optional<EncodedView>& view = views_[{request.model, request.lists_models}];
    if (!view) view.emplace(Make(request));
    lock.unlock();
    return view->Answer(request, cut_overs);
  }

 private:
  EncodedView Make(const GetViewRequest& request) const {
    View view = MakeView(*catalog_, request);
    view.HoldAfter(current_);
    return EncodedView(view);
  }

  std::shared_ptr<const Catalog> catalog_;
  uint64_t current_;
  mutable std::mutex mutex_;
  // Guarded by mutex_. One that is made never changes.
  mutable std::map<std::pair<std::string, bool>, std::optional<EncodedView>> views_;
};

}  // namespace sheaf
