#include "control/restore.h"

#include "control/history.h"
#include "control/numbering.h"
#include "control/recovery.h"

namespace sheaf {

void AwaitRestore(Term& term) {
  Catalog& catalog = term.catalog;
  if (catalog.awaited_founding.empty()) catalog.awaited_founding = Uid::New(term.random);
}

void FinishRestore(Term& term, const Catalog& found, Catalog& catalog) {
  catalog.just_restored = false;
  if (catalog.next_number == found.next_number) SkipToFreshNumber(term, catalog);
  AbortRestoredDrafts(term, catalog);
  BranchOff(catalog, found.stamp, term.ballot, catalog.next_number);
  RecordEvent(
      term, catalog,
      {.action = "restore",
       .detail = Cat("as cluster ", catalog.stamp.cluster, "; the next version is ", catalog.next_number)});
}

}  // namespace sheaf
