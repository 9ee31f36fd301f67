#include "store/chain.h"

#include <algorithm>
#include <ranges>

namespace sheaf {

uint64_t BytesOf(std::span<const Layer> layers) {
  uint64_t bytes = 0;
  for (const Layer& layer : layers) bytes += layer.bytes;
  return bytes;
}

// Left to itself, a long chain would take a stack frame for each link.
Chain::Link::~Link() {
  while (older.use_count() == 1) older = std::shared_ptr(older->older);
}

Chain::Chain(std::span<const Layer> layers) {
  for (const Layer& layer : layers) push_back(layer);
}

void Chain::push_back(Layer layer) {
  auto link = std::make_shared<Link>();
  link->first = empty() ? &link->layer : last_->first;
  link->size = size() + 1;
  link->bytes = bytes() + layer.bytes;
  link->layer = std::move(layer);
  link->older = std::move(last_);
  last_ = std::move(link);
}

const std::shared_ptr<const Chain::Link>& Chain::LinkAt(size_t count) const {
  const std::shared_ptr<const Link>* link = &last_;
  for (size_t left = size(); left > count; --left) link = &(*link)->older;
  return *link;
}

Chain Chain::First(size_t count) const {
  Chain start;
  start.last_ = LinkAt(count);
  return start;
}

std::vector<Layer> Chain::From(size_t depth) const {
  std::vector<Layer> layers(size() - depth);
  const Link* link = last_.get();
  for (Layer& layer : layers | std::views::reverse) layer = std::exchange(link, link->older.get())->layer;
  return layers;
}

size_t CommonLayers(const Chain& a, const Chain& b) {
  if (a.empty() || b.empty() || (&a.front() != &b.front() && a.front() != b.front())) return 0;
  size_t common = std::min(a.size(), b.size());
  const Chain::Link* left = a.LinkAt(common).get();
  const Chain::Link* right = b.LinkAt(common).get();
  for (; left != right; left = left->older.get(), right = right->older.get()) {
    if (left->layer != right->layer) common = left->size - 1;
  }
  return common;
}

std::strong_ordering Chain::operator<=>(const Chain& other) const {
  if (empty() || other.empty()) return size() <=> other.size();
  if (&front() != &other.front()) {
    if (const auto order = front() <=> other.front(); std::is_neq(order)) return order;
  }
  const size_t common = CommonLayers(*this, other);
  return common == std::min(size(), other.size()) ? size() <=> other.size()
                                                  : (*this)[common] <=> other[common];
}

bool Chain::operator==(const Chain& other) const {
  return last_ == other.last_ || (size() == other.size() && bytes() == other.bytes() &&
                                  back() == other.back() && CommonLayers(*this, other) == size());
}

Chain ChainPool::Share(const Chain& chain) {
  std::vector<Chain> unknown;  // Its starts, longest first.
  Chain shared;
  for (Chain start = chain; !start.empty(); start = start.First(start.size() - 1)) {
    if (const auto known = chains_.find(start); known != chains_.end()) {
      shared = *known;
      break;
    }
    unknown.push_back(start);
  }
  for (const Chain& start : unknown | std::views::reverse) {
    if (start.last_->older == shared.last_) {
      shared = start;
    } else {
      shared.push_back(start.last_->layer);
    }
    chains_.insert(shared);
  }
  return shared;
}

}  // namespace sheaf
