#pragma once

#include <functional>
#include <map>
#include <vector>

#include "grid/model/moves.hpp"
#include "solver/area/network.hpp"

namespace tieline::solver {

/// Tells on which side of a transformer a bus lies, in any state of the lines.
class TransformerSides {
 public:
  using IsLive = std::function<bool(int)>;

  TransformerSides(const grid::Grid& grid, const grid::Movables& movables);

  /// 1 for the from side, which a higher ratio raises, -1 for the other, and 0 for both or neither.
  [[nodiscard]] int of(Node bus, const Line& transformer, const IsLive& is_live) const;

 private:
  struct Link {
    int line = 0;
    Node far = 0;
    bool is_switch = false;
  };

  /// By node.
  [[nodiscard]] std::vector<bool> joined_to(Node bus, bool by_switches_alone, const IsLive& is_live) const;

  std::vector<std::vector<Link>> links_;        ///< By node: the branches that are no transformers.
  std::map<Node, std::vector<Link>> windings_;  ///< By star point.
};

}  // namespace tieline::solver
