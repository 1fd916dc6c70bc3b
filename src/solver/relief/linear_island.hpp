#pragma once

// An area's equations in one island, linearised at a solved state with every plant in its limit state.
//
// A control adds a *side* r to them: A dx + B dx_b + b ds = r at the buses, and likewise to the flows at the X-nodes.
// For a sum g' dx, the *multipliers* l are such that it is l' r for every side. At the X-nodes they solve the
// transposed boundary system, whose weights are g_b - B' A'^-1 g and -b' A'^-1 g. At the buses they are then
//
//   l = A'^-1 (g - C' l_b)
//
// Only the area that has the sum has a g. So every other one finds its multipliers from those of its X-nodes alone.

#include <optional>
#include <span>
#include <vector>

#include "solver/area/interior.hpp"
#include "solver/area/violations.hpp"
#include "solver/islands/division.hpp"
#include "solver/relief/boundary_equations.hpp"

namespace tieline::solver {

class LinearIsland {
 public:
  LinearIsland(const AreaIsland& island, Interior solved, bool after_outage);
  /// The same island and limits, at another solved state.
  [[nodiscard]] LinearIsland at(Interior solved) const {
    return {model_, std::move(solved), is_after_outage_, thresholds_};
  }

  [[nodiscard]] const IslandModel& model() const { return model_; }
  [[nodiscard]] const Network& network() const { return interior_.network(); }
  [[nodiscard]] const State& state() const { return interior_.state(); }
  [[nodiscard]] const Interior& interior() const { return interior_; }
  [[nodiscard]] bool is_after_outage() const { return is_after_outage_; }
  /// The limits that apply in this state.
  [[nodiscard]] const Thresholds& thresholds() const { return thresholds_; }
  /// Of the live halves.
  [[nodiscard]] std::vector<std::uint32_t> tie_ids() const;
  [[nodiscard]] std::vector<double> at_live_x_nodes(std::span<const Pair> by_node) const;
  /// As in area/jacobian.hpp.
  [[nodiscard]] Matrix jacobian() const;

  /// By node, from the multipliers of the live X-nodes and the `weights` by node.
  [[nodiscard]] std::vector<Pair> multipliers(std::vector<Pair> weights, std::span<const double> at_x_nodes) const;

  /// Makes it the whole island's linearisation, with the other areas' parts. All that follows needs that.
  void join(std::span<const peer::Tangent* const> others);
  /// If any half is live.
  [[nodiscard]] const BoundaryEquations& boundary() const { return boundary_.value(); }
  /// Of every X-node of the island, for the `weights` by node.
  [[nodiscard]] peer::Multipliers boundary_multipliers(std::vector<Pair> weights) const;
  [[nodiscard]] std::vector<Pair> multipliers(std::vector<Pair> weights) const;
  /// By node, as is the side.
  [[nodiscard]] std::vector<Pair> step(std::vector<Pair> side) const;

 private:
  LinearIsland(IslandModel model, Interior solved, bool after_outage, Thresholds thresholds);

  [[nodiscard]] const BorderedLu& factors() const { return *interior_.tangent().factors; }
  void set_x_nodes(std::span<const double> live, double scale, std::span<Pair> by_node) const;
  /// Of the sum by the slack, while the X-nodes stand still.
  [[nodiscard]] double slope_by_slack(std::span<const Pair> weights) const;
  [[nodiscard]] std::vector<double> transposed_at_boundary(std::vector<Pair> weights) const;

  IslandModel model_;
  Interior interior_;
  bool is_after_outage_;
  Thresholds thresholds_;
  std::vector<Pair> by_slack_;                 ///< b, after the forward solve.
  std::vector<Pair> against_slack_;            ///< A^-1 b.
  std::optional<BoundaryEquations> boundary_;  ///< Unset if no half is live.
};

}  // namespace tieline::solver
