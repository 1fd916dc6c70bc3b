#pragma once

// Judges a federation's results. A reported state is held to the equations and the rules, and each verdict to what the
// oracle finds: its own curve from the base case, and the roots that lie elsewhere.

#include <span>
#include <string>
#include <vector>

#include "solver_support/federation.hpp"

namespace tieline::solver::testing {

/// A case is an outage's ID, or "base case".
struct Audit {
  std::vector<std::string> faults;
  int cases = 0;
  int both_solved = 0;
  int neither_solved = 0;
  int only_federation_solved = 0;
  int unconnected = 0;               ///< Solved outages that say so.
  int doubtful = 0;                  ///< Solved states whose branch the oracle cannot tell.
  int collapses = 0;                 ///< That the curve confirms.
  int by_finest_steps = 0;           ///< Results that the usual steps contradict, and the finest confirm.
  int unstudied = 0;                 ///< Outages in an island that is not solved.
  double largest_difference_pu = 0;  ///< Of a complex voltage from the curve's end.
  double largest_margin_error = 0;
  std::vector<std::string> undetermined;         ///< Cases that the oracle does not solve either.
  std::vector<std::string> missed;               ///< Cases that are undetermined, and that it solves.
  std::vector<std::string> roots_beyond_a_nose;  ///< Confirmed collapses that plain Newton solves.
  std::vector<std::string> roots_round_turns;    ///< Cases that only the curve round its wide turns solves.
  std::vector<std::string> below_another_state;  ///< Unconnected states that have sunk below one that it finds.
  std::vector<std::string> stalls;               ///< Cases in which its own curve stalls.
  std::vector<std::string> refused_models;       ///< That a center would not take, with the reason.

  Audit& operator+=(const Audit& more);
  /// Makes a fault of every case that is missed, stalled or below another state, and of every root beyond a nose but
  /// for the outages named.
  void demand_solutions(std::span<const std::string> may_collapse = {});
  /// Puts `label` before every case that is named.
  void label(const std::string& label);
};

/// Where no center has 2 MVA, the floor of impedance rises with the base that the solver works on: to under 2e-6 pu on
/// 100 MVA, over the size of any center in MVA. The report's floor counts only if the manual allows it.
grid::Grid with_solved_impedances(grid::Grid grid, const AreaReport& report);

/// `given` has the snapshot's values. Judges the base case and `outages`. If `given` has lost its stored voltages,
/// the central solver may start its base case from `with_voltages`.
Audit survey(const Solve& run, const grid::Grid& given, std::span<const grid::Outage> outages,
             const Conditions& conditions, const grid::Grid* with_voltages = nullptr);

/// A survey that demands every solution that a central solver finds.
Audit audit(const Solve& run, const grid::Grid& whole, std::span<const grid::Outage> outages,
            const Conditions& conditions);

}  // namespace tieline::solver::testing
