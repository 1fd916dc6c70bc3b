#include "solver/batch/overlay.hpp"

#include <algorithm>
#include <map>

namespace tieline::solver {
namespace {

/// The generation that a lost unit takes with it. A regulating plant's Q is the correction's concern.
Complex output_of(const Network& network, int index, double slack) {
  const Unit& unit = network.units[index];
  const double q = network.buses[unit.controller.value_or(unit.bus)].plant.regulates ? 0 : unit.scheduled.imag();
  return unit.running ? Complex(unit.scheduled.real() + unit.move(slack), q) : 0;
}

std::vector<Patch> patches_of(const LaneArea& area, std::span<LaneCase* const> cases) {
  const Network& network = area.base->network;
  const EvaluationOrder& order = area.tables.evaluation;
  std::map<int, Patch> by_equation{{network.node_count(), {}}};
  const auto at = [&](Node node) -> Patch& { return by_equation[order.equation_of[node]]; };
  for (std::size_t lane = 0; lane < cases.size(); ++lane) {
    PerLane<double> open{};
    open[lane] = 1;
    const auto add_end = [&](Node near, Node far, Complex by_near, Complex by_far) {
      at(near).ends.push_back({by_near, by_far, order.arrival_of[far], open});
    };
    const auto take_out = [&](const Line& line) {
      add_end(line.from, line.to, line.y_ff, line.y_ft);
      add_end(line.to, line.from, line.y_tt, line.y_tf);
    };
    for (const int index : cases[lane]->cut_lines) {
      take_out(network.lines[index]);
    }
    std::ranges::for_each(cases[lane]->step_differences, take_out);
    for (const int unit : cases[lane]->change.units) {
      at(network.units[unit].bus);
    }
    for (const auto& [index, unit] : cases[lane]->moved.units) {
      at(unit.bus);
    }
    for (const int position : cases[lane]->dark) {
      at(area.tables.solves.node_at[position]).dark[lane] = 1;
    }
  }
  std::vector<Patch> patches;
  patches.reserve(by_equation.size());
  for (auto& [equation, patch] : by_equation) {
    patches.emplace_back(std::move(patch)).equation = equation;
  }
  return patches;
}

}  // namespace

EquationLanes overlay(const LaneArea& area, std::span<LaneCase* const> cases) {
  EquationLanes equations(area.tables, width_for(cases.size()));
  equations.patches = patches_of(area, cases);
  equations.in_base_mode.fill(1);
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    cases[lane]->correction.mark(equations, lane, 0);
    for (const VoltageGroup& group : cases[lane]->groups) {
      equations.altered_groups.push_back({area.base->network.buses[group.controller].plant.group, lane, &group});
    }
  }
  std::ranges::stable_sort(equations.altered_groups, {}, &EquationLanes::AlteredGroup::index);
  return equations;
}

std::vector<Side> lost_generation(const LaneArea& area, std::span<LaneCase* const> cases) {
  std::vector<Side> sides;
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    for (const int unit : cases[lane]->change.units) {
      const Complex lost = output_of(area.base->network, unit, area.base->state.slack);
      if (const int bus = area.position_of(area.base->network.units[unit].bus); !cases[lane]->is_dark(bus)) {
        sides.push_back({bus, 0, lane, static_cast<float>(-lost.real())});
        sides.push_back({bus, 1, lane, static_cast<float>(-lost.imag())});
      }
    }
  }
  return sides;
}

void take_out_units(const LaneArea& area, std::span<LaneCase* const> cases, EquationLanes& equations) {
  const Network& network = area.base->network;
  for (Patch& patch : equations.patches) {
    patch.lost_p = patch.lost_q = {};
  }
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    auto demands = cases[lane]->added_demands(network, equations.slacks[lane]);
    for (const int unit : cases[lane]->change.units) {
      demands.emplace_back(network.units[unit].bus, output_of(network, unit, equations.slacks[lane]));
    }
    for (const auto& [bus, lost] : demands) {
      Patch& patch =
          *std::ranges::lower_bound(equations.patches, area.tables.evaluation.equation_of[bus], {}, &Patch::equation);
      patch.lost_p[lane] += lost.real();
      patch.lost_q[lane] += lost.imag();
    }
  }
}

bool correct_step(const LinearModel& model, std::span<LaneCase* const> cases, const PerLane<float>& moving,
                  const Voltages& voltages, EquationLanes& equations, LinearLanes& linear) {
  const PerLane<float> beyond = kernels_for(linear.width).overreach(model.tables(), equations, linear);
  std::vector<int> corrected;
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    Correction& correction = cases[lane]->correction;
    if (moving[lane] != 0 && (!correction.empty() || beyond[lane] > correction.margin_pu())) {
      correction.mark(equations, lane, 1);
      correction.begin(voltages, linear, lane);
      corrected.push_back(lane);
    }
  }
  if (corrected.empty()) {
    return false;
  }

  linear.turn_outputs();
  Correction::Workspace workspace;
  // The lanes go in step, so that the responses they lack are computed together.
  for (std::vector<int> unsettled = corrected; !unsettled.empty();) {
    std::vector<Row> wanted;
    for (const int lane : unsettled) {
      cases[lane]->correction.list_wanted(wanted);
    }
    const std::vector<const float*> found = model.responses(wanted);
    std::span<const float* const> responses = found;
    for (const int lane : unsettled) {
      cases[lane]->correction.take(responses);
    }
    std::erase_if(unsettled, [&](int lane) { return cases[lane]->correction.solve(workspace); });
  }
  std::vector<Side> sides;
  for (const int lane : corrected) {
    cases[lane]->correction.finish(lane, sides);
    cases[lane]->correction.mark(equations, lane, 0);
  }
  model.add_step(sides, linear);
  return true;
}

}  // namespace tieline::solver
