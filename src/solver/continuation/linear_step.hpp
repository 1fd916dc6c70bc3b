#pragma once

// One step of the continuation, in the linear model. It is as long as a bound on the voltages allows. The controls
// switch inside it until none wants to, and its length is chosen anew each time.

#include <optional>

#include "solver/continuation/linearisation.hpp"

namespace tieline::solver {

enum class Aim : std::uint8_t {
  onward,  ///< Along the curve, away from its start. Past a fold, that lowers the parameter.
  back,    ///< Along the curve, toward its start.
  nearest  ///< To the curve.
};

struct StepBounds {
  int sign = 1;            ///< Of the determinant, where the parameter grows along the curve.
  double distance = 0;     ///< The most that a coordinate may move.
  double until = 1;        ///< The most that the parameter may become.
  double least_step = -1;  ///< The furthest that it may go back.
};

/// The step `length` (a + `parameter` b).
struct LinearStep {
  CurvePoint point;  ///< Where it starts, in the regime in which it ends.
  double parameter = 0;
  double length = 1;
};

/// Nothing if the controls do not settle.
std::optional<LinearStep> step_from(CurvePoint from, Aim aim, const StepBounds& bounds);

/// In the regime in which it starts.
std::vector<Breach> breaches_after(const LinearStep& step);

bool obeys_limits_once_corrected(const Linearisation& point);

/// Switches in `modes` the plants that the step takes past a limit, and gives the parameter's step to the first of
/// those. That is the step's own if there is none before its end, and no less than -1. A plant that is passed by so
/// little that no voltage is off by `slight_pu` counts as reached at the end.
double switch_at_limits(const LinearStep& step, std::vector<Mode>& modes, double slight_pu = 0);

/// Onward as far as the first limit, where that plant alone switches. Nothing if that is far away.
std::optional<Position> at_first_limit(const CurvePoint& from, const StepBounds& bounds);

/// Behind a series capacitor a plant lowers its voltage by making more. Where it reaches a limit the curve turns back,
/// runs far back in the parameter while the plant crosses its range, and then goes on with the voltages much as they
/// were. That is no collapse, so this searches the limit states around a nose for one that carries a further step.
std::optional<LinearStep> step_past_switchback(const Linearisation& from, double parameter_step, int most_regimes);

}  // namespace tieline::solver
