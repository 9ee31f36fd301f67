// A flat TOML file of settings.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// Read every key that you know, then call Check(). A getter gives its fallback if the key is absent or wrong,
// and Check() reports the first wrong key, or one that nobody asked for. Not thread-safe.
class ConfigFile {
 public:
  static Result<ConfigFile> Load(const std::string& path);

  // Overrides the file, for the flag of the same name.
  void SetByFlag(const std::string& key, const std::string& value);

  bool Has(const std::string& key) const { return values_.contains(key); }
  std::string String(const std::string& key, std::string fallback = "") const;
  std::string RequiredString(const std::string& key) const;
  // A relative path counts from the file's folder.
  std::string Path(const std::string& key) const;
  std::vector<std::string> Strings(const std::string& key) const;
  int64_t Integer(const std::string& key, int64_t fallback, int64_t least, int64_t most) const;
  bool Boolean(const std::string& key, bool fallback) const;

  // Records a problem for Check().
  void Reject(const std::string& key, const std::string& why) const;
  Status Check() const;

  const std::string& path() const { return path_; }

 private:
  using Value = std::variant<std::monostate, bool, int64_t, std::string, std::vector<std::string>>;

  template <class T>
  T Get(const std::string& key, T fallback, const char* kind) const;

  std::string path_;
  std::map<std::string, Value> values_;
  std::set<std::string> set_by_flag_;
  mutable std::set<std::string> asked_;
  mutable Status problem_;
};

}  // namespace sheaf
