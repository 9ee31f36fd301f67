#include "model/encoded_view.h"

namespace sheaf {
namespace {

// Enough for the nodes, the holders and each retained version.
constexpr size_t kPiecesInRequest = 24;

}  // namespace

EncodedView::EncodedView(const View& view)
    : encoded_(EncodeOutlined(view)),
      whole_reply_(Encode(GetViewReply{view})),
      request_(GetViewRequest::Knowing(view)) {
  request_.base = encoded_.outline.Coarse(kPiecesInRequest);
}

Result<Bytes> EncodedView::Answer(const GetViewRequest& request, CutOverTimes cut_overs) const {
  // A reader with no base has no version to switch from.
  if (!request.base || request.base->pieces.size() > kPiecesInRequest) return whole_reply_;
  if (request.base->pieces.empty() && cut_overs.empty()) return whole_reply_;
  return Encode(GetViewReply{.patch = MakePatch(*request.base, encoded_), .cut_overs = std::move(cut_overs)});
}

Result<GetViewReply> EncodedView::Complete(GetViewReply reply) const {
  if (!reply.patch) return reply;
  SHEAF_ASSIGN(const Bytes patched, ApplyPatch(encoded_.bytes, *reply.patch));
  SHEAF_ASSIGN(reply.view, Decode<View>(patched));
  return reply;
}

}  // namespace sheaf
