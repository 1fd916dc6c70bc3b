#pragma once

// Judges a federation's results. Reactive limits can allow several answers, so a reported state is held to the rules
// that it must satisfy. The central continuation says which root is connected to the base case, or where the curve
// ends. The plain central solver finds roots that lie elsewhere.

#include <span>
#include <string>
#include <vector>

#include "solver_support/federation.hpp"
#include "solver_support/oracle.hpp"

namespace tieline::solver::testing {

/// A case is an outage's ID, or "base case".
struct Audit {
  std::vector<std::string> faults;
  int both_solved = 0;
  int neither_solved = 0;
  int only_federation_solved = 0;
  int other_limit_states = 0;        ///< Among those that both solved.
  int lower_limit_states = 0;        ///< Among those: ours is 0.03 pu lower somewhere, though at a normal voltage.
  int solved_beyond_a_nose = 0;      ///< Ours obeys the rules, though the curve ends before it.
  int collapses = 0;                 ///< That the continuation confirms.
  int later_noses = 0;               ///< Among those: the margin is that of a second nose, beyond a turn of the curve.
  int by_finest_steps = 0;           ///< Results that ordinary steps contradict, and the finest confirm.
  int unstudied = 0;                 ///< Outages in a part that is dark or unsolved.
  int unconnected = 0;               ///< Solved outages that say so.
  double largest_difference_pu = 0;  ///< Of a complex voltage, with the same limit states.
  double largest_margin_error = 0;
  std::vector<std::string> undetermined;         ///< Cases that no central solver solves either.
  std::vector<std::string> missed;               ///< Cases that are undetermined, and that one of them solves.
  std::vector<std::string> roots_beyond_a_nose;  ///< Confirmed collapses that the plain central solver solves.
  std::vector<std::string> roots_round_turns;    ///< Others, which only the curve round its wide turns solves.
  std::vector<std::string> below_another_state;  ///< Unconnected states that have sunk below one that it finds.
  std::vector<std::string> stalls;               ///< Cases in which the oracle's own curve stalls.

  Audit& operator+=(const Audit& more);
  /// Makes a fault of every missed case, and of every root beyond a nose but for the outages named.
  void demand_solutions(std::span<const std::string> may_collapse = {});
  /// Puts `label` before every case that is named.
  void label(const std::string& label);
};

/// `whole` has the snapshot's values. Judges the base case and `outages`. If `whole` has lost its stored voltages,
/// the central solver may start its base case from `with_voltages`.
Audit survey(const Solve& run, const grid::Grid& whole, std::span<const grid::Outage> outages,
             const Conditions& conditions, const grid::Grid* with_voltages = nullptr);

/// A survey that demands every solution that a central solver finds.
Audit audit(const Solve& run, const grid::Grid& whole, std::span<const grid::Outage> outages,
            const Conditions& conditions);

}  // namespace tieline::solver::testing
