#include "solver/continuation/linear_step.hpp"

#include <cmath>
#include <limits>
#include <ranges>

#include "solver/algebra/vectors.hpp"
#include "solver/area/near_nose.hpp"
#include "solver/continuation/constants.hpp"

namespace tieline::solver {
namespace {

/// The piece of each control's law in which a step is linear.
struct Regime {
  std::vector<Mode> modes;
  double slack = 0;  ///< Where the units' response to the slack is linearised.

  bool operator==(const Regime&) const = default;
};

/// The area after a linear step.
struct PredictedState {
  std::vector<double> vm;        ///< By bus: what its regulator sees.
  std::vector<double> reactive;  ///< By bus: what the network draws from its plant.
  double slack = 0;
};

/// Switching all together is quick, but can cycle.
enum class Switching : std::uint8_t { together, worst_alone };

LinearStep longest_step(CurvePoint point, Aim aim, const StepBounds& bounds) {
  const bool leads_forward = point->sign == bounds.sign;
  double step = point->nearest_step;
  if (aim != Aim::nearest) {
    const auto [least, most] = range_within(point->corrector.coordinates, point->tangent.coordinates, bounds.distance);
    if (least <= most) {
      step = leads_forward == (aim == Aim::onward) ? std::min(most, 1.0)
                                                   : std::max(least, std::min(most, bounds.least_step));
    }
  }
  if (leads_forward) {
    step = std::min(step, bounds.until - point->at.parameter);
  }
  const double length = point->length_of(step);
  return {std::move(point), step, length > bounds.distance * (1 + 1e-9) ? bounds.distance / length : 1};
}

PredictedState predict(const LinearStep& step) {
  const Linearisation& point = *step.point;
  const Interior& area = point.at.area.value();
  const auto boundary_step = [&](int from_last) {
    return point.corrector.boundary.rbegin()[from_last] + step.parameter * point.tangent.boundary.rbegin()[from_last];
  };
  const std::vector<Pair> by_node = point.node_step(step.parameter, 1);
  return {area.regulated_after(by_node, boundary_step(0)), area.reactive_after(by_node, boundary_step(0)),
          area.state().slack + boundary_step(1)};
}

Regime regime_after(const LinearStep& step, Switching switching, Regime regime) {
  const PredictedState predicted = predict(step);
  const Interior& area = step.point->at.area.value();
  std::vector<Breach> breaches = area.breaches(regime.modes, predicted.vm, predicted.reactive);
  if (switching == Switching::worst_alone && !breaches.empty()) {
    breaches = {std::ranges::max(breaches, {}, &Breach::size)};
  }
  for (const Breach& breach : breaches) {
    regime.modes[breach.bus] = breach.wanted;
  }
  const SlackRange& range = area.slack_range();
  double error_pu = 0;
  for (const Unit& unit : area.packed().sharing_units) {
    const double linear =
        range.move(unit, regime.slack) + range.slope(unit, regime.slack) * (predicted.slack - regime.slack);
    error_pu += std::abs(range.move(unit, predicted.slack) - linear);
  }
  if (error_pu > continuation::negligible_generation_pu && switching == Switching::together) {
    // Generation flattens on both sides of zero, so steps away from zero fall short and steps across it can cycle.
    regime.slack = regime.slack * predicted.slack < 0 ? 0 : predicted.slack;
  }
  return regime;
}

/// Just past where the first unit reaches or leaves PMIN or PMAX, if the slack passes such a place on its way to
/// `slack`. It also stops just short of the island's last headroom, since a nose before that is not seen from beyond
/// it.
std::optional<double> first_bend(const Interior& area, double slack) {
  const double from = area.state().slack;
  const double past = std::copysign(continuation::past_a_bend, slack - from);
  std::optional<double> first;
  const auto note = [&](double bend) {
    first =
        (bend - from) * (first.value_or(slack) - bend - 2 * past) > 0 && (bend - from) * past > 0 ? bend + past : first;
  };
  for (const Unit& unit : area.network().units) {
    if (unit.running && unit.weight > 0) {
      note(unit.room_up / unit.weight);
      note(-unit.room_down / unit.weight);
    }
  }
  note((past > 0 ? area.slack_range().most : area.slack_range().least) - 4 * past);
  return first;
}

/// A point in a regime, of which it holds only the modes.
struct RegimePoint {
  CurvePoint point;
  double slack = 0;
};

/// Switches the controls until none wants to. `turn` is set to the first regime that leads backward.
std::optional<LinearStep> settled_step(RegimePoint from, Aim aim, const StepBounds& bounds, RegimePoint& turn) {
  std::vector<Regime> tried{{from.point->at.area.value().state().modes, from.slack}};
  LinearStep step = longest_step(std::move(from.point), aim, bounds);
  Switching switching = Switching::together;
  // A step that had to be cut short says nothing of where the limits are.
  for (int round = 1; step.length == 1; ++round) {
    Regime regime = regime_after(step, switching, tried.back());
    if (regime == tried.back()) {
      break;
    }
    const bool cycles = std::ranges::find(tried, regime) != tried.end();
    if (switching == Switching::together && (cycles || round == continuation::joint_switching_rounds)) {
      switching = Switching::worst_alone;
      tried = {Regime(tried.back())};
      continue;
    }
    if (cycles || round == continuation::most_switching_rounds) {
      return std::nullopt;
    }
    // Letting go of the last round leaves its factors to this one.
    Position switched = std::exchange(step.point, nullptr)->at;
    switched.area->switch_and_refactor(regime.modes);
    step = longest_step(std::make_shared<const Linearisation>(std::move(switched), regime.slack), aim, bounds);
    if (!std::isfinite(step.point->distance)) {
      return std::nullopt;
    }
    if (!turn.point && step.point->sign != bounds.sign) {
      turn = {step.point, regime.slack};
    }
    tried.push_back(std::move(regime));
  }
  return step;
}

}  // namespace

std::optional<LinearStep> step_from(CurvePoint from, Aim aim, const StepBounds& bounds) {
  if (!from->at.area) {
    return longest_step(from, aim, bounds);
  }
  StepBounds near = bounds;
  near.least_step = std::min(from->nearest_step, 0.0) - continuation::past_a_corner;
  const double slack = from->at.area->state().slack;
  RegimePoint turn;
  std::optional<LinearStep> step = settled_step({std::move(from), slack}, aim, bounds, turn);
  // A limit has turned the curve, and no later one within the whole step turns it onward again. The step's end is then
  // far down the lower branch, and a large area would pay dearly for halving its way back to the nose.
  if (aim == Aim::onward && step && turn.point && step->point->sign != bounds.sign &&
      step->parameter < near.least_step - continuation::past_a_corner &&
      !has_cheap_factors(step->point->at.area->network())) {
    if (std::optional<LinearStep> shorter = settled_step(turn, aim, near, turn)) {
      return shorter;
    }
  }
  return step;
}

std::vector<Breach> breaches_after(const LinearStep& step) {
  const Interior& area = step.point->at.area.value();
  const PredictedState predicted = predict(step);
  return area.breaches(area.state().modes, predicted.vm, predicted.reactive);
}

bool obeys_limits_once_corrected(const Linearisation& point) {
  return breaches_after({CurvePoint(CurvePoint(), &point)}).empty();
}

double switch_at_limits(const LinearStep& step, std::vector<Mode>& modes, double slight_pu) {
  constexpr double rounding = 1e-7;  // With which a step comes back that was cut to fit.
  constexpr double endless = std::numeric_limits<double>::infinity();
  const Interior& area = step.point->at.area.value();
  const PredictedState end = predict(step);
  const PredictedState earlier = predict({step.point, step.parameter - 1});
  struct Switch {
    Node bus;
    Mode wanted;
    double parameter;
  };
  std::vector<Switch> switches;
  double first = endless;
  for (const auto& [bus, wanted, other_limit, size] : area.breaches(modes, end.vm, end.reactive)) {
    const Plant& plant = area.network().buses[bus].plant;
    const double growth = size - wish_of(modes[bus], earlier.vm[bus] - plant.set_point, earlier.reactive[bus],
                                         wanted == Mode::at_q_max ? -endless : plant.q_min,
                                         wanted == Mode::at_q_min ? endless : plant.q_max)
                                     .size;
    const double impedance_pu = std::max(hidden_impedance_pu, area.packed().impedance.at(bus));
    // A breach that is shrinking comes from a switch that was a little early, and the step will mend it.
    if (growth > 0 && size * (modes[bus] == Mode::holding ? impedance_pu : 1) < slight_pu) {
      switches.push_back({bus, wanted, step.parameter});
    } else if (growth > 0) {
      switches.push_back({bus, wanted, std::max(-1.0, step.parameter - (size - set_point_tolerance_pu) / growth)});
      first = std::min(first, switches.back().parameter);
    }
  }
  // On a flat curve the band of the rules is wide. A plant that has only entered it may recover once another switches.
  for (const Switch& each : switches) {
    if (each.parameter <= std::max(first, step.parameter) + rounding) {
      modes[each.bus] = each.wanted;
    }
  }
  if (const std::optional<double> bend = first_bend(area, end.slack);
      slight_pu == 0 && bend && (end.slack - earlier.slack) * (end.slack - *bend) > 0) {
    first = std::min(first, std::max(-1.0, step.parameter - (end.slack - *bend) / (end.slack - earlier.slack)));
  }
  return first < step.parameter - rounding ? first : step.parameter;
}

std::optional<Position> at_first_limit(const CurvePoint& from, const StepBounds& bounds) {
  LinearStep step = longest_step(from, Aim::onward, bounds);
  std::vector<Mode> modes = from->at.area.value().state().modes;
  step.parameter = switch_at_limits(step, modes);
  modes = from->at.area->state().modes;
  switch_at_limits(step, modes);
  if (step.length < 1 || !(from->length_of(step.parameter) <= 2 * bounds.distance)) {
    return std::nullopt;
  }
  Position next = from->after(step.parameter, 1);
  next.condition->settle(next);
  next.area->place(next.own_part(next.boundary));
  next.area->evaluate();
  next.area->set_modes(std::move(modes));
  next.area->evaluate();
  return next;
}

std::optional<LinearStep> step_past_switchback(const Linearisation& from, double parameter_step, int most_regimes) {
  const double bound = from.length_of(parameter_step) + continuation::longest_switchback;
  std::vector<std::vector<Mode>> regimes{from.at.area.value().state().modes};
  for (int tried = 0; tried < std::min<int>(most_regimes, std::ssize(regimes)); ++tried) {
    Position switched = from.at;
    switched.area->switch_and_refactor(regimes[tried]);
    LinearStep step{std::make_shared<const Linearisation>(switched), parameter_step};
    if (!std::isfinite(step.point->distance)) {
      continue;
    }
    std::vector<Breach> breaches = breaches_after(step);
    if (breaches.empty() && step.point->length_of(parameter_step) < bound) {
      if (step.point->sign != from.sign) {
        switched.area->reverse_orientation();
        step.point = std::make_shared<const Linearisation>(std::move(switched));
      }
      return step;
    }
    std::ranges::stable_sort(breaches, std::greater{}, &Breach::size);
    for (const Breach& breach : breaches | std::views::take(2)) {
      for (const Mode mode : {breach.wanted, breach.other_limit}) {
        std::vector<Mode> modes = regimes[tried];
        modes[breach.bus] = mode;
        if (std::ranges::find(regimes, modes) == regimes.end()) {
          regimes.push_back(std::move(modes));
        }
      }
    }
  }
  return std::nullopt;
}

}  // namespace tieline::solver
