#pragma once

// The order in which the boundary system's X-nodes are eliminated: neighbouring parts merge, cheapest first, and what
// they share goes. Two areas that do not touch meet only in a late, small front, so the work follows the sparsity of
// the interconnection.

#include <span>
#include <vector>

namespace tieline::solver {

struct EliminationTree {
  struct Merger {
    std::vector<int> children;  ///< The given parts are numbered first, and then the mergers.
    std::vector<int> inner;     ///< The X-nodes that it eliminates.
    /// Those that it leaves, in the order in which they will go, so that a parent takes them in a few runs.
    std::vector<int> outer;
  };

  /// Each of `parts` lists its X-nodes. All that are in some part are eliminated, but for the kept ones.
  EliminationTree(std::vector<std::vector<int>> parts, int x_count, std::span<const int> kept);

  std::vector<Merger> mergers;  ///< Children first.
  std::vector<int> roots;       ///< They have only kept X-nodes.
};

}  // namespace tieline::solver
