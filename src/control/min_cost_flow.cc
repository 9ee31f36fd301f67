// The primal-dual method: make the cheapest paths free, fill all free paths as Dinic does, and repeat. It is
// quick because paths have few different costs.
#include "control/min_cost_flow.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <queue>
#include <utility>

namespace sheaf {

MinCostFlow::Edge MinCostFlow::AddEdge(Vertex from, Vertex to, Cost cost) {
  arcs_.push_back({from, to});
  costs_.push_back(cost);
  return static_cast<Edge>(arcs_.size() - 1);
}

void MinCostFlow::Solve() {
  IndexEdges();
  while (DiscountCheapestPaths()) {
    while (LayerFreeEdges()) {
      next_ = first_;
      while (Push(kSource)) {
      }
    }
  }
}

void MinCostFlow::IndexEdges() {
  carries_.assign(arcs_.size(), false);
  first_.assign(vertices_ + 1, 0);
  for (const Arc& arc : arcs_) {
    ++first_[arc.from + 1];
    ++first_[arc.to + 1];
  }
  std::partial_sum(first_.begin(), first_.end(), first_.begin());
  touching_.resize(2 * arcs_.size());
  next_ = first_;
  for (Edge edge = 0; edge < arcs_.size(); ++edge) {
    touching_[next_[arcs_[edge].from]++] = edge;
    touching_[next_[arcs_[edge].to]++] = edge;
  }
}

// Returns whether any path is left.
bool MinCostFlow::DiscountCheapestPaths() {
  constexpr Cost kUnreached = Cost{1} << 126;
  using Reached = std::pair<Cost, Vertex>;
  std::vector<Cost> distance(vertices_, kUnreached);
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> queue;
  queue.emplace(distance[kSource] = 0, kSource);
  while (!queue.empty() && queue.top().first < distance[kSink]) {
    const auto [so_far, from] = queue.top();
    queue.pop();
    if (so_far > distance[from]) continue;
    for (uint32_t i = first_[from]; i < first_[from + 1]; ++i) {
      const Edge edge = touching_[i];
      const Vertex to = arcs_[edge].to;
      if (to != from && so_far + costs_[edge] < distance[to])
        queue.emplace(distance[to] = so_far + costs_[edge], to);
    }
  }
  const Cost cheapest = distance[kSink];
  if (cheapest == kUnreached) return false;
  for (Edge edge = 0; edge < arcs_.size(); ++edge) {
    costs_[edge] +=
        std::min(distance[arcs_[edge].from], cheapest) - std::min(distance[arcs_[edge].to], cheapest);
  }
  return true;
}

// Returns whether they lead to the sink.
bool MinCostFlow::LayerFreeEdges() {
  layer_.assign(vertices_, 0);
  layer_[kSource] = 1;
  std::queue<Vertex> queue({kSource});
  for (; !queue.empty() && layer_[kSink] == 0; queue.pop()) {
    const Vertex from = queue.front();
    for (uint32_t i = first_[from]; i < first_[from + 1]; ++i) {
      const Vertex to = arcs_[touching_[i]].to;
      if (layer_[to] != 0 || costs_[touching_[i]] != 0) continue;
      layer_[to] = layer_[from] + 1;
      queue.push(to);
    }
  }
  return layer_[kSink] != 0;
}

// Sends one unit on to the sink, from layer to layer, if it can.
bool MinCostFlow::Push(Vertex from) {
  if (from == kSink) return true;
  for (uint32_t& i = next_[from]; i < first_[from + 1]; ++i) {
    const Edge edge = touching_[i];
    Arc& arc = arcs_[edge];
    if (layer_[arc.to] != layer_[from] + 1 || costs_[edge] != 0 || !Push(arc.to)) continue;
    std::swap(arc.from, arc.to);
    carries_[edge].flip();
    return true;
  }
  return false;
}

}  // namespace sheaf
