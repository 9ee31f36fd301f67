// A model is a named set of tables with its own versions. This is how models are named, and granted.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// Whatever names no model means this one.
inline constexpr const char* kDefaultModelName = "default";
inline constexpr size_t kMaxModelNameBytes = 56;  // so that a certificate's field can hold it
inline constexpr size_t kMaxModels = 32;          // besides the default; each costs a router an engine

// Letters, digits, '-', '_' and '.', beginning with a letter or a digit.
Status ValidateModelName(std::string_view name);
// A name, or the start of one, or nothing, followed by '*'.
Status ValidateModelPattern(std::string_view pattern);

// The models to which a caller's rights apply.
struct ModelScope {
  std::vector<std::string> patterns;  // none for all models

  bool all() const { return patterns.empty(); }
  bool Covers(std::string_view model) const;
  // kPermissionDenied unless it covers the model.
  Status Check(std::string_view model) const;
};

// What a publisher says of a version, such as where its dense weights are.
using Metadata = std::map<std::string, std::string>;
inline constexpr size_t kMaxMetadataBytes = 8192;

// Keys and values are UTF-8 with no zero byte, and a key is not empty and has no '='.
Status ValidateMetadata(const Metadata& meta);

}  // namespace sheaf
