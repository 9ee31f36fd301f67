// Reads a Python pickle as inert data. Where Python would import a name or call it, this only records that
// the pickle asks for that, so nothing in a file is ever run.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"

namespace sheaf {

// Values may be shared, and may contain themselves.
struct Pickled {
  enum class Kind : uint8_t {
    kNone,
    kBool,
    kInt,
    kFloat,
    kText,
    kBytes,
    kList,
    kDict,
    kName,
    kCall,
    kStored
  };

  Kind kind = Kind::kNone;
  int64_t integer = 0;                // -1 if it does not fit
  std::string_view text;              // A name's last part, too.
  const Pickled* origin = nullptr;    // A name's module, what is called, or a persistent ID.
  const Pickled* state = nullptr;     // What __setstate__ would get.
  std::vector<const Pickled*> items;  // Of a list, tuple or set, or a call's arguments.
  // Of a dict, or what a call's result is filled with. Appended items have no key.
  std::vector<std::pair<const Pickled*, const Pickled*>> entries;

  // The last part of the name that is called, or nothing.
  std::string_view Called() const;
  // Each of these gives None if there is no such thing.
  const Pickled& Item(size_t position) const;
  const Pickled& State() const;
  const Pickled& Attribute(std::string_view name) const;

  // A non-negative integer; and a tuple or torch.Size of them.
  std::optional<uint64_t> Count() const;
  std::optional<std::vector<uint64_t>> Counts() const;
};

class Pickle {
 public:
  static constexpr uint64_t kMaxBytes = uint64_t{256} << 20;

  // Protocols 2 to 5. `bytes` must outlive the result. Errors do not name the file.
  static Result<Pickle> Parse(std::string_view bytes);

  const Pickled& root() const { return *root_; }

 private:
  std::unique_ptr<std::deque<Pickled>> values_ = std::make_unique<std::deque<Pickled>>();
  const Pickled* root_ = nullptr;
};

}  // namespace sheaf
