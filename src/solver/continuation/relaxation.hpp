#pragma once

// The plants move gradually toward their setpoints, as in area/droop.hpp, while all areas take Newton steps in lockstep
// on the whole case. Any number of plants reach or leave their limits in one exchange, so it takes about as many
// exchanges in a network of any size. It finds a legal state, but not always the one that is connected to its start.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// From the voltages of `start` to a root at a share of 1, which is not concluded.
Task<Candidate> relax(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance);

/// Where many small plants hold up a level together, each holds it only within a sliver of voltage, and between two of
/// them Newton's step leads away. Their curve is a staircase of turns. So all droop about the middles of their ranges,
/// which smooths the stairs, and then ever more narrowly. It has a budget of its own.
Task<Candidate> narrow_droops(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance);

struct Regained {
  Candidate root;
  /// With no root: every plant has been tried or, of few plants, all round the level that comes nearest to one.
  bool is_thorough = false;
};

/// With every plant at a limit nothing fixes the level of the voltages, so a search that meets such a state goes
/// astray, or ends at a root between two sound ones. But some plant holds its voltage in every sound root, and while
/// one does so whatever it takes, the others settle. So this relaxes from `start` with each plant in turn free of its
/// limits, which then return. It has a budget of its own, and gives only a sound root.
///
/// Only a few plants of an area can be tried at a time, and the widest come first. Where more are left, the trial that
/// lacked least shows the level at which a root would lie, and those whose setpoints are nearest to that come next.
Task<Regained> search_for_voltage_control(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance);
Task<Candidate> regain_voltage_control(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance);

/// Only a few plants hold a voltage at this point of an outage, and another might take over from one of them.
bool rests_on_few_plants(const CheckedPoint& point);

}  // namespace tieline::solver
