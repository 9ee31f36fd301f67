#include "config/config_file.h"

#define TOML_EXCEPTIONS 0
#define TOML_ENABLE_FORMATTERS 0
#include <toml++/toml.h>

#include <filesystem>

#include "base/file.h"
#include "base/status.h"

namespace sheaf {

Result<ConfigFile> ConfigFile::Load(const std::string& path) {
  SHEAF_ASSIGN(const std::string text, ReadFile(path));
  const toml::parse_result parsed = toml::parse(text);
  if (!parsed) {
    return Error(Code::kInvalidArgument, path, ", line ", parsed.error().source().begin.line, ": ",
                 parsed.error().description());
  }
  ConfigFile file;
  file.path_ = path;
  for (const auto& [key, node] : parsed.table()) {
    Value& value = file.values_[std::string(key.str())];
    if (const auto* boolean = node.as_boolean()) value = boolean->get();
    if (const auto* integer = node.as_integer()) value = integer->get();
    if (const auto* string = node.as_string()) value = string->get();
    if (const auto* array = node.as_array();
        array != nullptr && (array->empty() || array->is_homogeneous<std::string>())) {
      auto& strings = value.emplace<std::vector<std::string>>();
      for (const toml::node& element : *array) strings.push_back(element.as_string()->get());
    }
  }
  return file;
}

void ConfigFile::SetByFlag(const std::string& key, const std::string& value) {
  values_[key] = value;
  set_by_flag_.insert(key);
}

template <class T>
T ConfigFile::Get(const std::string& key, T fallback, const char* kind) const {
  asked_.insert(key);
  const auto found = values_.find(key);
  if (found == values_.end()) return fallback;
  if (const T* value = std::get_if<T>(&found->second)) return *value;
  Reject(key, Cat("must be ", kind));
  return fallback;
}

std::string ConfigFile::String(const std::string& key, std::string fallback) const {
  return Get(key, std::move(fallback), "a string");
}

std::string ConfigFile::RequiredString(const std::string& key) const {
  std::string value = String(key);
  if (value.empty()) Reject(key, "is required");
  return value;
}

std::string ConfigFile::Path(const std::string& key) const {
  const std::string value = String(key);
  return value.empty() ? value : (std::filesystem::path(path_).parent_path() / value).string();
}

std::vector<std::string> ConfigFile::Strings(const std::string& key) const {
  return Get(key, std::vector<std::string>(), "a list of strings");
}

int64_t ConfigFile::Integer(const std::string& key, int64_t fallback, int64_t least, int64_t most) const {
  const int64_t value = Get(key, fallback, "an integer");
  if (!Has(key) || (least <= value && value <= most)) return value;
  Reject(key, Cat("must be from ", least, " to ", most));
  return fallback;
}

bool ConfigFile::Boolean(const std::string& key, bool fallback) const {
  return Get(key, fallback, "true or false");
}

void ConfigFile::Reject(const std::string& key, const std::string& why) const {
  const std::string source = set_by_flag_.contains(key) ? "--" : path_ + ": ";
  if (problem_.ok()) problem_ = Error(Code::kInvalidArgument, source, key, " ", why);
}

Status ConfigFile::Check() const {
  // A misspelt key is the likeliest cause of a missing one, so it is reported first.
  for (const auto& [key, value] : values_) {
    if (!asked_.contains(key)) return Error(Code::kInvalidArgument, path_, ": unknown setting ", key);
  }
  return problem_;
}

}  // namespace sheaf
