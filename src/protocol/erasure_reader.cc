#include "protocol/erasure_reader.h"

#include <ranges>

namespace sheaf {

Result<bool> ErasureReader::FetchPages(const ErasedList& list, const Ask& ask) {
  for (const auto& [name, table] : list) {
    // The last pages are the first to be replaced.
    for (const ErasedPageRef& ref : table | std::views::reverse) {
      if (pages_.contains(ref.checksum)) continue;
      SHEAF_ASSIGN(ErasuresReply reply, ask(ref.checksum));
      if (!reply.page) return false;
      if (reply.page->checksum() != ref.checksum)
        return Error(Code::kCorrupt, "a part of the list of erased IDs does not match its checksum");
      pages_[ref.checksum] = std::make_shared<ErasedPage>(*std::move(reply.page));
    }
  }
  return true;
}

Result<ErasureListing> ErasureReader::Read(const Ask& ask) {
  ErasedList list;
  for (bool is_whole = false; !is_whole;) {
    Result<ErasuresReply> reply = ask(std::nullopt);
    if (reply.status().code() == Code::kInvalidArgument) return ErasureListing();
    SHEAF_TRY(reply.status());
    list = std::move(reply->list);
    SHEAF_ASSIGN(is_whole, FetchPages(list, ask));
  }
  ErasureListing listing{.mark = MarkOf(list)};
  ErasedPages used;
  for (const auto& [name, table] : list) {
    std::vector<uint64_t>& ids = listing.ids[name];
    for (const ErasedPageRef& ref : table) {
      const ErasedPage& page = *(used[ref.checksum] = pages_.at(ref.checksum));
      ids.insert(ids.end(), page.ids.begin(), page.ids.end());
    }
  }
  pages_ = std::move(used);
  Normalize(listing.ids);
  return listing;
}

Result<ErasureListing> ErasureReader::Read(ControlClient& control) {
  return Read([&](std::optional<uint64_t> page) { return control.GetErased(page); });
}

}  // namespace sheaf
