#include "solver/continuation/controls.hpp"

#include <array>
#include <cmath>

#include "solver/constants.hpp"

namespace tieline::solver {
namespace {

class ReactiveLimits final : public Control {
 public:
  void adjust(const Interior& area, const PredictedState& predicted, Switching switching,
              Regime& regime) const override {
    std::vector<Breach> breaches = area.breaches(regime.modes, predicted.vm, predicted.reactive);
    if (switching == Switching::worst_alone && !breaches.empty()) {
      breaches = {std::ranges::max(breaches, {}, &Breach::size)};
    }
    for (const Breach& breach : breaches) {
      regime.modes[breach.bus] = breach.wanted;
    }
  }
};

class SlackHeadroom final : public Control {
 public:
  void adjust(const Interior& area, const PredictedState& predicted, Switching switching,
              Regime& regime) const override {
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
  }
};

}  // namespace

std::span<const Control* const> controls() {
  static const ReactiveLimits reactive_limits;
  static const SlackHeadroom slack_headroom;
  static const std::array<const Control*, 2> all{&reactive_limits, &slack_headroom};
  return all;
}

}  // namespace tieline::solver
