#pragma once

// Tells which of an owner's outages stay within what the lanes can do.

#include <memory>
#include <optional>
#include <vector>

#include "solver/area/settled.hpp"

namespace tieline::solver {

/// A depth-first tree over the owner's buses, the X-nodes and the other areas' pieces. A line is a bridge when nothing
/// below it has another way up, and then what it cuts off is one run of the tree's order.
class Bridges {
 public:
  /// `equivalents` has every area's, the owner's too.
  Bridges(std::shared_ptr<const Settled> area, const PerCenter<peer::Equivalent>& equivalents);

  /// As GeneralPath::local_change.
  [[nodiscard]] std::optional<Change> local_change(int outage) const;

 private:
  struct Arc {
    int to = 0;
    int edge = 0;  ///< The owner's lines come first.
  };

  void link(const PerCenter<peer::Equivalent>& equivalents);
  void search();
  [[nodiscard]] std::vector<int> cut_off(std::span<const int> lines) const;
  [[nodiscard]] bool keeps_main_island(std::span<const Node> dark) const;
  [[nodiscard]] bool keeps_reference(const Change& change) const;

  std::shared_ptr<const Settled> area_;
  std::vector<int> arc_starts_;
  std::vector<Arc> arcs_;
  int root_ = 0;
  std::vector<int> order_;
  std::vector<std::pair<int, int>> runs_;  ///< By line, and empty unless it is a bridge.
  int live_tie_count_ = 0;
  double load_mw_ = 0;
  bool others_add_load_ = true;
};

}  // namespace tieline::solver
