// The largest flow through a network, and of those the cheapest.
#pragma once

#include <cstdint>
#include <vector>

namespace sheaf {

// Every edge carries one unit or none. Of equally cheap ways, it tries first those that were added first.
class MinCostFlow {
 public:
  // Wide enough to rank many aims, each of which outweighs all that follow.
  __extension__ using Cost = __int128;
  using Vertex = uint32_t;
  using Edge = uint32_t;
  static constexpr Vertex kSource = 0;
  static constexpr Vertex kSink = 1;

  Vertex AddVertex() { return vertices_++; }
  // `cost` must not be negative.
  Edge AddEdge(Vertex from, Vertex to, Cost cost = 0);

  // Once, after the last edge.
  void Solve();
  bool Carries(Edge edge) const { return carries_[edge]; }

 private:
  // An edge that carries its unit points backwards, at the opposite cost.
  struct Arc {
    Vertex from = 0;
    Vertex to = 0;
  };

  void IndexEdges();
  bool DiscountCheapestPaths();
  bool LayerFreeEdges();
  bool Push(Vertex from);

  uint32_t vertices_ = 2;
  std::vector<Arc> arcs_;
  std::vector<Cost> costs_;  // less the discounts so far, and never negative
  std::vector<bool> carries_;
  std::vector<Edge> touching_;   // each vertex's edges, in and out, from first_[vertex]
  std::vector<uint32_t> first_;  // by vertex, and one more
  std::vector<uint32_t> next_;   // by vertex: where in touching_ Push goes on
  std::vector<uint32_t> layer_;  // by vertex; 0 if no free edges lead to it
};

}  // namespace sheaf
