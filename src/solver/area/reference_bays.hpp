#pragma once

#include <map>
#include <memory>
#include <vector>

#include "solver/area/network.hpp"

namespace tieline::solver {

/// The generators that switches can join to a reference bus. They stand at it, and so take slack, in just those states
/// in which the switches are closed.
class ReferenceBays {
 public:
  /// Null if there are none.
  static std::shared_ptr<const ReferenceBays> of(const grid::Grid& grid, double base_mva, Physics physics);

  /// Gives those units their ranks and their shares of the slack.
  void follow_switches(Network& network) const;
  /// Whether each of those that outlast `change` keeps its rank.
  [[nodiscard]] bool are_kept_by(const Network& network, const Change& change) const;

 private:
  struct Member {
    int unit = 0;
    Unit joined;
    Unit apart;
  };

  /// By bus, the lowest rank among the reference buses that it is joined to.
  [[nodiscard]] std::map<Node, std::int32_t> ranks(const auto& is_closed) const;

  std::multimap<std::int32_t, Node> references_;        ///< By rank.
  std::multimap<Node, std::pair<int, Node>> switches_;  ///< By each end: the line, and its other end.
  std::vector<Member> members_;
  bool shares_slack_ = false;
};

}  // namespace tieline::solver
