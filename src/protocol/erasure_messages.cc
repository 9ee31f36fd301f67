#include "protocol/erasure_messages.h"

namespace sheaf {
namespace {

void AddPages(const ErasedTable& table, std::set<uint64_t>& pages) {
  for (const ErasedPageRef& page : table) pages.insert(page.checksum);
}

void AddPages(const ErasedList& list, std::set<uint64_t>& pages) {
  for (const auto& [name, table] : list) AddPages(table, pages);
}

}  // namespace

Result<ErasuresReply> AnswerFor(const ErasedList& list, const ErasedPages& pages,
                                std::optional<uint64_t> page) {
  if (!page) return ErasuresReply{.list = list};
  if (!ErasedPagesOf(list).contains(*page)) return ErasuresReply();
  const auto found = pages.find(*page);
  if (found != pages.end()) return ErasuresReply{.page = *found->second};
  return Error(Code::kUnavailable, "it lacks a part of the list of erased IDs");
}

std::set<uint64_t> ErasedPagesOf(const ErasedList& list) {
  std::set<uint64_t> pages;
  AddPages(list, pages);
  return pages;
}

std::set<uint64_t> ErasedPagesOf(const DraftRecord& draft) {
  std::set<uint64_t> pages;
  if (draft.erasures.list) AddPages(*draft.erasures.list, pages);
  for (const auto& [name, filter] : draft.erasures.filters) AddPages(filter.erased, pages);
  return pages;
}

std::set<uint64_t> ErasedPagesOf(const Catalog& catalog) {
  std::set<uint64_t> pages;
  AddPages(catalog.default_model.erased, pages);
  for (const auto& [name, model] : catalog.models) AddPages(model.erased, pages);
  for (const DraftRecord& draft : catalog.drafts) pages.merge(ErasedPagesOf(draft));
  return pages;
}

}  // namespace sheaf
