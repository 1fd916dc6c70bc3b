#pragma once

// A central continuation in small steps of the natural parameter. Injections (1 - share) d make a known state hold at
// share 0, and share 1 is the network to be solved. A step is halved if Newton's method fails or lands far away, so the
// curve is followed until it turns back, and is never left for another.

#include <optional>
#include <span>

#include "solver_support/central_newton.hpp"

namespace tieline::solver::testing {

struct Steps {
  double share = 0.05;    ///< The longest.
  double move_pu = 0.02;  ///< The most that one may move a voltage. An angle may turn 2.5 times as far.
  /// Where the curve turns back, it goes on from any legal state that is this near, and up to this much further on.
  double jump_pu = 0.02;
  double jump_share = 0;
  int limit_states = 30;         ///< That are tried there.
  double shortest_share = 1e-4;  ///< Where no longer step leads on, the curve has turned back.
  double far_enough = 1;         ///< No jump is made from this share on, nor any wide one from past the headroom.
};

constexpr Steps fewest_steps{.share = 1};
/// An ordinary step can land on a branch that passes close by, and takes a steep stretch of the curve for a nose.
constexpr Steps finest_steps{.share = 0.002, .move_pu = 0.002, .shortest_share = 1e-8};
/// Ordinary steps try only a few limit states at a turn. These look for every jump that the product may take, which
/// measures it from a point a little before the nose.
constexpr Steps with_every_jump{
    .share = 0.01, .move_pu = 0.005, .jump_pu = 0.022, .jump_share = 0.003, .limit_states = 3000};
/// Where no plant holds a voltage the curve can be vertical, and no step in the share follows it to the setpoints.
constexpr Steps from_a_vertical_start{
    .share = 0.01, .move_pu = 0.005, .jump_pu = 0.06, .jump_share = 0.2, .limit_states = 3000};

/// Past the end of their headroom the units all move on, so that a nose can be told from a shortfall.
struct Curve {
  double share = 0;               ///< 1, or else where it turns back.
  CentralState state;             ///< At `share`.
  bool lacks_headroom = false;    ///< At `share`.
  double last_with_headroom = 0;  ///< A share. It is -1 if no unit takes up an island's imbalance.

  [[nodiscard]] bool is_complete() const { return share == 1; }
  [[nodiscard]] bool is_solved() const { return is_complete() && !lacks_headroom; }
};

/// From `base`, in which the sources made `outputs`, to the grid `after` an outage. The injections are what the lost
/// and darkened equipment exchanged with the surviving buses. A plant whose first unit is lost moves evenly to the
/// setpoint of its next.
Curve follow_outage(const grid::Grid& after, Physics physics, const CentralState& base, std::span<const Phasor> outputs,
                    Steps steps = {});

/// The same curve or another, from about `share` on, which passes within a step of `voltages`. Nothing if none does.
std::optional<Curve> resume_outage(const grid::Grid& after, Physics physics, const CentralState& base,
                                   std::span<const Phasor> outputs, const std::vector<Phasor>& voltages, double share,
                                   Steps steps = {});

/// The upper branch of a base case: from lighter loads and outputs to its own. Nothing if those are not solved.
std::optional<Curve> follow_loading(const grid::Grid& grid, Physics physics, const Islands& islands);

/// Whether one step of a curve might lead from the one to the other.
bool is_near(const CentralState& before, const CentralState& after, const grid::Grid& grid,
             double most_move_pu = Steps().move_pu);

}  // namespace tieline::solver::testing
