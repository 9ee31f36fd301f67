#include "protocol/model_room.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

void AddVersion(Catalog& catalog, const std::string& model) {
  const TableEntry table{.name = "t", .shape = {16, ElementType::kUint8}, .rows = 1'000'000};
  const uint64_t number = catalog.versions.size() + 1;
  catalog.versions.push_back(
      {.manifest = {.number = number, .identity = {1, number}, .tables = {table}, .model = model},
       .tables = {{}}});
}

TEST(ModelRoom, VersionsThatWaitToRetireUseUpTheirModelsOwnRoom) {
  constexpr uint64_t kLimitBytes = 200'000'000;
  Catalog catalog;
  catalog.keep_versions = 2;
  catalog.models = {{"busy", {}}, {"other", {}}};
  for (const char* model : {"other", "busy", "busy"}) AddVersion(catalog, model);
  DraftRecord draft;
  draft.model = "busy";
  ModelRoom room;
  EXPECT_GT(room.TermsFor(catalog, draft, 0, kLimitBytes, kLimitBytes).own_bytes, 0);
  AddVersion(catalog, "busy");
  EXPECT_EQ(room.TermsFor(catalog, draft, 0, kLimitBytes, kLimitBytes).own_bytes, 0);
  catalog.versions.erase(catalog.versions.begin() + 1);
  EXPECT_GT(room.TermsFor(catalog, draft, 0, kLimitBytes, kLimitBytes).own_bytes, 0);
}

}  // namespace
}  // namespace sheaf
