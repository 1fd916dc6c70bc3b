#include "solver/lanes/overlay.hpp"

#include <algorithm>
#include <map>

#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

/// The buses whose generation or load some case changes.
std::vector<int> patched_buses(const LaneArea& area, std::span<LaneCase* const> cases) {
  std::vector<int> buses;
  for (const LaneCase* each : cases) {
    for (const Node bus : each->change.dark) {
      buses.push_back(area.position_of(bus));
    }
    for (const int unit : each->change.units) {
      buses.push_back(area.position_of(area.base->network.units[unit].bus));
    }
  }
  sort_unique(buses);
  return buses;
}

std::vector<EquationLanes::Breaker> breakers_of(const LaneArea& area, std::span<LaneCase* const> cases) {
  PerLane<double> closed{};
  closed.fill(1);
  std::map<int, PerLane<double>, std::greater<>> by_link{{-1, closed}};
  for (std::size_t lane = 0; lane < cases.size(); ++lane) {
    for (const int line : cases[lane]->cut_lines) {
      int link = area.tables.links.starts[std::ranges::min(area.ends_of({&line, 1}))];
      while (area.tables.link_details.at(link).line != line) {
        ++link;
      }
      by_link.try_emplace(link, closed).first->second[lane] = 0;
    }
  }
  std::vector<EquationLanes::Breaker> breakers;
  breakers.reserve(by_link.size());
  for (const auto& [link, lanes] : by_link) {
    breakers.push_back({link, lanes});
  }
  return breakers;
}

/// The generation that a lost unit takes with it. A regulating plant's Q is the correction's concern.
Complex output_of(const Network& network, int index, double slack) {
  const Unit& unit = network.units[index];
  const double q = network.buses[unit.bus].plant.regulates ? 0 : unit.scheduled.imag();
  return unit.running ? Complex(unit.scheduled.real() + unit.move(slack), q) : 0;
}

}  // namespace

EquationLanes overlay(const LaneArea& area, std::span<LaneCase* const> cases) {
  const std::vector<int> patched = patched_buses(area, cases);
  EquationLanes equations(area.tables, width_for(cases.size()), static_cast<int>(patched.size()));
  for (int patch = 0; patch < std::ssize(patched); ++patch) {
    equations.patch_of[patched[patch]] = patch;
  }
  equations.breakers = breakers_of(area, cases);
  equations.in_base_mode.fill(1);
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    cases[lane]->correction.mark(equations, lane, 0);
  }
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

void write_patches(const LaneArea& area, std::span<LaneCase* const> cases, EquationLanes& equations) {
  const Network& network = area.base->network;
  equations.patches.fill(0);
  equations.patches.fill_part(2, 1);
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    for (const int unit : cases[lane]->change.units) {
      const int patch = equations.patch_of[area.position_of(network.units[unit].bus)];
      const Complex lost = output_of(network, unit, equations.slacks[lane]);
      equations.patches(patch, 0, lane) += lost.real();
      equations.patches(patch, 1, lane) += lost.imag();
    }
    for (const Node bus : cases[lane]->change.dark) {
      equations.patches(equations.patch_of[area.position_of(bus)], 2, lane) = 0;
    }
  }
}

void correct_step(const LinearModel& model, std::span<LaneCase* const> cases, const PerLane<float>& moving,
                  const Voltages& voltages, EquationLanes& equations, LinearLanes& linear) {
  model.probe(&voltages, linear);
  const PerLane<double> beyond = kernels_for(linear.width).overreach(model.tables(), equations, linear);
  std::vector<int> corrected;
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    Correction& correction = cases[lane]->correction;
    if (moving[lane] != 0 && (!correction.empty() || beyond[lane] > Correction::switch_margin_pu)) {
      correction.mark(equations, lane, 1);
      correction.begin(voltages, linear, lane);
      corrected.push_back(lane);
    }
  }
  if (corrected.empty()) {
    return;
  }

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
    std::erase_if(unsettled, [cases](int lane) { return cases[lane]->correction.solve(); });
  }
  std::vector<Side> sides;
  for (const int lane : corrected) {
    cases[lane]->correction.finish(lane, sides);
    cases[lane]->correction.mark(equations, lane, 0);
  }
  model.add_step(std::move(sides), linear);
}

}  // namespace tieline::solver
