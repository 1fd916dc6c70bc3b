#pragma once

// Members that import all their power may have only units at 0 MW. In an island that has no other to share the slack,
// those share it, unless the centers together hold a whole case, which states where its balance is found.

#include "solver/islands/parts.hpp"

namespace tieline::solver {

using TieIds = google::protobuf::RepeatedField<std::uint32_t>;

/// What the centers agree on about them.
struct IdleUnits {
  bool share = false;      ///< In each piece with no other slack,
  TieIds ties_with_slack;  ///< but for those that have one of these, whose island has some elsewhere.

  /// Of a question of the base case, or of its result.
  static IdleUnits of(const auto& message) { return {message.all_share_slack(), message.ties_with_slack()}; }
  [[nodiscard]] bool share_behind(std::uint32_t tie) const {
    return share && !std::ranges::binary_search(ties_with_slack, tie);
  }
};

/// `network` is that of `registered` at a snapshot.
void declare_slack(const grid::Grid& registered, const Network& network, const Pieces& pieces, peer::Outline& outline);

[[nodiscard]] bool has_slack(const Part& part, const PerCenter<peer::Outline>& outlines);
[[nodiscard]] bool are_whole_case(const PerCenter<peer::Outline>& outlines);
/// Under the shared rule.
IdleUnits choose_idle_units(const std::vector<Part>& parts, const PerCenter<peer::Outline>& outlines);

/// `network` is that of `grid`, and must be built anew afterwards.
void let_idle_units_share(const IdleUnits& idle, const Network& network, const Pieces& pieces, grid::Grid& grid);

}  // namespace tieline::solver
