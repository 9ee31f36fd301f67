// Sends a view as its differences from the one that the reader has. The reader describes that in its request,
// so a server keeps nothing about readers or old views.
#pragma once

#include "base/patch.h"
#include "model/read_messages.h"

namespace sheaf {

// Immutable, so any thread may use it.
class EncodedView {
 public:
  explicit EncodedView(const View& view);

  // For a server: the GetViewReply that gives this view.
  Result<Bytes> Answer(const GetViewRequest& request, CutOverTimes cut_overs = {}) const;

  // For a reader that has this view: what to ask, and the reply with its patch turned into a view.
  const GetViewRequest& request() const { return request_; }
  Result<GetViewReply> Complete(GetViewReply reply) const;

 private:
  Outlined encoded_;
  Bytes whole_reply_;
  GetViewRequest request_;
};

}  // namespace sheaf
