#include "input/export_format.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "input/storage.h"

namespace sheaf {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMaxFileBytes = 1 << 20;
constexpr uint64_t kMaxBytesPerErasedId = 32;

}  // namespace

std::string ExportMetadataText(const Metadata& meta) {
  return Json(meta).dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

Result<Metadata> ReadExportMetadata(const std::filesystem::path& file) {
  SHEAF_ASSIGN(const std::string text, ReadInputText(file, kMaxFileBytes));
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object() || !std::ranges::all_of(json, &Json::is_string))
    return Error(Code::kInvalidArgument, file, " is damaged: it is not a JSON object of strings");
  return json.get<Metadata>();
}

std::string ExportErasuresText(const ErasedIds& ids) {
  return Json(ids).dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Result<ErasedIds> ReadExportErasures(const std::filesystem::path& file) {
  SHEAF_ASSIGN(const std::string text,
               ReadInputText(file, kMaxFileBytes + (kMostErasedInModel * kMaxBytesPerErasedId)));
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  const auto lists_ids = [](const Json& ids) {
    return ids.is_array() && std::ranges::all_of(ids, &Json::is_number_unsigned);
  };
  if (!json.is_object() || !std::ranges::all_of(json, lists_ids))
    return Error(Code::kInvalidArgument, file,
                 " is damaged: it is not a JSON object of lists of unsigned IDs");
  auto ids = json.get<ErasedIds>();
  Normalize(ids);
  return ids;
}

}  // namespace sheaf
