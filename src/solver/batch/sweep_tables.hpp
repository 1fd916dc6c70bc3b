#pragma once

// An area's equations in single precision, and the region in which that is enough.
//
// Each voltage is V0 (1 + u), where V0 is the base solution. With K_ij = conj(V0_i) Y_ij V0_j, and S0_i the power that
// leaves bus i through its lines and shunt in the base case, that power has changed by
//
//   S0_i g_i + (1 + u_i) conj(sum over j of K_ij (u_j - u_i)),        where g = |1 + u|^2 - 1.
//
// Only changes of flows are summed, so the rounding is that of those, whatever the admittances. A bus is *calm* while
// its g lies between two bounds, and a weighted sum of |u_i|^2 and all its |u_j - u_i|^2 is at most 1. Its mismatch is
// then rounded by less than batch::sweep_rounding_pu, and its voltage and flows are clear of their thresholds.

#include <complex>
#include <vector>

#include "solver/area/end_limits.hpp"
#include "solver/batch/constants.hpp"
#include "solver/batch/rows.hpp"

namespace tieline::solver {

struct Tables;

struct SweepTables {
  /// A sweep waits for each table that it reads out of order, so all that it needs of a bus stands here.
  struct Equation {
    int position = 0;
    int arrival = 0;
    int end_mutual = 0;
    float tie_gain = 0;
    std::complex<float> base_power;  ///< S0.
    /// In the base solution. A plant's reactive power counts from its `base_q`, and a member's from its
    /// `base_reactive`.
    std::complex<float> base_mismatch;
    float by_change = 0;  ///< The weight of |u|^2.
    float lowest_growth = 0;
    float highest_growth = 0;
  };

  struct Mutual {
    std::complex<float> value;  ///< K.
    int arrival = 0;
    float by_across = 0;  ///< The weight of |u_j - u_i|^2.
  };

  /// A unit moves from its output in the base solution by `start` plus `weight` times the change of the slack.
  struct Share {
    float weight = 0;
    float start = 0;
    float lowest = 0;
    float highest = 0;
  };

  struct Station {
    int plant = -1;  ///< Its regulator.
    int member = -1;
    int first_share = 0;  ///< It has at least one, so that most have just as many.
    int end_share = 0;
  };

  struct Arrival {
    int position = 0;
    float inverse_magnitude = 1;
  };

  SweepTables() = default;
  /// All else in `tables` is complete.
  explicit SweepTables(const Tables& tables);

  std::vector<Arrival> arrivals;  ///< Of the buses.
  std::vector<Equation> equations;
  std::vector<std::complex<float>> currents;  ///< Beside those of the tables, at the base voltage.
  std::vector<Station> stations;              ///< In the order of their equations.
  std::vector<Share> shares;
  /// Beside the entries of the order's `neighbours`, as are the next two.
  std::vector<Mutual> mutuals;
  Rows<int> limited_lines;
  std::vector<float> clear_squares;   ///< Up to this |u_j - u_i|^2, and a calm g, their flows at this end are clear.
  std::vector<int> unscreened_lines;  ///< Calm buses say nothing of their flows.
  std::vector<int> tied_equations;    ///< In order: those of the buses with a tie, which are never calm.
};

/// Below this, a flow is *clear* of its threshold: a later question that is proved cannot take it there.
inline double clear_flow_pu(double threshold_pu) {
  return threshold_pu * (1 - 3 * bound::most_later_rise) - 1.4 * bound::most_later_flow_pu;
}
/// The same for the square of a voltage.
inline double clear_low_squared(double low_squared) {
  return low_squared * (1 + 3 * bound::most_later_rise);
}
inline double clear_high_squared(double high_squared) {
  return high_squared * (1 - 3 * bound::most_later_rise);
}

}  // namespace tieline::solver
