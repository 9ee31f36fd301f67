// What a node tells readers of one catalog.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "model/encoded_view.h"
#include "protocol/catalog.h"

namespace sheaf {

// Any thread may ask. The view is made when a reader first needs it, and then shared by all.
class ShownView {
 public:
  // Any version after `current` is only coming.
  ShownView(std::shared_ptr<const Catalog> catalog, uint64_t current)
      : catalog_(std::move(catalog)), current_(current) {}

  uint64_t current() const { return current_; }

  // The reply to kGetView.
  Bytes Answer(const GetViewRequest& request) const {
    if (!request.IsOlderThan(catalog_->stamp.view_revision(), current_)) return Encode(GetViewReply());
    std::call_once(made_, [this] {
      View view = MakeView(*catalog_);
      view.HoldAfter(current_);
      view_.emplace(view);
    });
    return view_->Answer(request);
  }

 private:
  std::shared_ptr<const Catalog> catalog_;
  uint64_t current_;
  mutable std::once_flag made_;
  mutable std::optional<EncodedView> view_;
};

}  // namespace sheaf
