#include "input/export_format.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "input/storage.h"

namespace sheaf {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMaxFileBytes = 1 << 20;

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

}  // namespace sheaf
