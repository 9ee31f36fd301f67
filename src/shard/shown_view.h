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
  explicit ShownView(std::shared_ptr<const Catalog> catalog) : catalog_(std::move(catalog)) {}

  // The reply to kGetView.
  Bytes Answer(const GetViewRequest& request) const {
    const CatalogStamp& stamp = catalog_->stamp;
    if (!request.IsOlderThan(stamp.view_revision(), stamp.published)) return Encode(GetViewReply());
    std::call_once(made_, [this] { view_.emplace(MakeView(*catalog_)); });
    return view_->Answer(request);
  }

 private:
  std::shared_ptr<const Catalog> catalog_;
  mutable std::once_flag made_;
  mutable std::optional<EncodedView> view_;
};

}  // namespace sheaf
