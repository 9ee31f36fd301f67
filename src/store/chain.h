// What one table of one copy is made of, on disk.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "store/segment.h"

namespace sheaf {

// One part of one segment.
struct Layer {
  SegmentRef segment;
  std::string part;
  uint64_t bytes = 0;
  SHEAF_FIELDS(segment, part, bytes)

  auto operator<=>(const Layer&) const = default;
};

uint64_t BytesOf(std::span<const Layer> layers);

// A table's content is that of its layers, applied in order to an empty table. So equal chains have equal
// content, and a chain that begins with another is a patch of it. No lookup walks one.
//
// A chain is a value, but shares its layers with the one that it was made from. So a version takes memory
// only for the layers that it adds. To reach a layer takes a step for each that is newer.
class Chain {
 public:
  Chain() = default;
  Chain(std::initializer_list<Layer> layers) : Chain(std::span(layers)) {}
  explicit Chain(std::span<const Layer> layers);

  void push_back(Layer layer);

  size_t size() const { return last_ == nullptr ? 0 : last_->size; }
  bool empty() const { return last_ == nullptr; }
  uint64_t bytes() const { return last_ == nullptr ? 0 : last_->bytes; }
  const Layer& front() const { return *last_->first; }
  // Its address is the same in all the chains that share it.
  const Layer& back() const { return last_->layer; }
  const Layer& operator[](size_t depth) const { return LinkAt(depth + 1)->layer; }

  // These two split it, at a depth of up to size().
  Chain First(size_t count) const;
  std::vector<Layer> From(size_t depth) const;

  // Newest first.
  template <class Visit>
  void ForEach(Visit visit) const {
    for (const Link* link = last_.get(); link != nullptr; link = link->older.get()) visit(link->layer);
  }

  // How many layers the two begin with in common.
  friend size_t CommonLayers(const Chain& a, const Chain& b);

  // By their layers, oldest first. So a chain comes right before those that extend it.
  std::strong_ordering operator<=>(const Chain& other) const;
  bool operator==(const Chain& other) const;

 private:
  friend class ChainPool;

  struct Link {
    ~Link();

    Layer layer;
    mutable std::shared_ptr<const Link> older;  // Only the destructor changes it.
    // Of the chain that ends here.
    const Layer* first = nullptr;
    size_t size = 0;
    uint64_t bytes = 0;
  };

  const std::shared_ptr<const Link>& LinkAt(size_t count) const;

  std::shared_ptr<const Link> last_;
};

// Whether `chain` is `start` with one or more layers added. The empty chain starts nothing.
inline bool Extends(const Chain& chain, const Chain& start) {
  return !start.empty() && start.size() < chain.size() && CommonLayers(chain, start) == start.size();
}

// Makes chains that were put together apart share the layers that they begin with.
class ChainPool {
 public:
  // An equal chain.
  Chain Share(const Chain& chain);

 private:
  std::set<Chain> chains_;  // With every start of each.
};

}  // namespace sheaf
