#include "solver_support/shocks.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>

#include "grid/split/split.hpp"
#include "solver_support/dice.hpp"
#include "solver_support/random_grids.hpp"
#include "solver_support/reported.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Field;

constexpr double same_base_pu = 1e-4;
/// Each of two results may be out by half of these.
constexpr double same_outage_pu = 2e-4;
constexpr double same_margin = 0.1;

void strain(grid::Grid& grid, Dice& dice) {
  const double more_load = dice.between(1, 1.3);
  const double less_range = dice.between(1, 2.5);
  for (grid::Bus& bus : grid.buses) {
    bus.qd_mvar *= more_load;
  }
  for (grid::Generator& unit : grid.generators) {
    unit.qmax_mvar = std::max(unit.qmin_mvar, unit.qmax_mvar / less_range);
  }
}

/// Half of all cuts have series capacitors among their ties, if the case has any.
void cut(grid::Grid& grid, Dice& dice) {
  const int areas = 2 + dice.below(5);
  dice.chance(0.7) ? grid::partition(grid, areas) : cut_at_random(grid, areas, dice.below(1 << 30));
  std::vector<grid::Branch> capacitors;
  std::ranges::copy_if(grid.branches, std::back_inserter(capacitors),
                       [](const grid::Branch& branch) { return branch.circuit.x_pu < 0; });
  for (int count = !capacitors.empty() && dice.chance(0.5) ? 3 : 0; count > 0; --count) {
    const grid::Branch& branch = capacitors[dice.below(capacitors.size())];
    grid.buses[branch.to].area = 1 + grid.buses[branch.from].area % areas;
  }
}

/// As centers may write them: solved, flat, or each with angles on a reference of its own.
grid::Grid with_models_voltages(grid::Grid grid, Dice& dice) {
  const int kind = dice.below(5);
  for (grid::Bus& bus : grid.buses) {
    const bool is_reference = bus.type == grid::BusType::reference;
    if (kind == 0) {
      bus.vm_pu = 1;
      bus.va_deg = is_reference ? bus.va_deg : 0;
    } else if (kind == 1) {
      const auto has_reference = [&](const grid::Bus& each) {
        return each.type == grid::BusType::reference && each.area == bus.area;
      };
      bus.va_deg += std::ranges::any_of(grid.buses, has_reference) ? 0 : 20.0 * bus.area;
    }
  }
  return grid;
}

/// Large units and busbars, since those are the outages that end near a nose.
std::vector<grid::Outage> severe_outages(const grid::Grid& grid, Dice& dice) {
  std::map<std::string, grid::Outage> outages;
  for (int count = 0; count < 4; ++count) {
    int unit = dice.below(grid.generators.size());
    for (int rival = 0; rival < 8; ++rival) {
      const int other = dice.below(grid.generators.size());
      unit = grid.generators[other].pg_mw > grid.generators[unit].pg_mw ? other : unit;
    }
    const std::string id = fmt::format("generator-{}", unit + 1);
    outages[id] = {.id = id, .generators = {unit}};
    const grid::Outage busbar = busbar_outage(grid, grid.branches[dice.below(grid.branches.size())].from);
    outages[busbar.id] = busbar;
  }
  std::vector<grid::Outage> list;
  std::ranges::copy(outages | std::views::values, std::back_inserter(list));
  return list;
}

grid::Snapshot shock(const grid::Grid& grid, Dice& dice) {
  std::map<std::pair<Field, int>, double> values;
  const int kind = dice.below(7);
  const int area = grid.buses[dice.below(grid.buses.size())].area;
  const double share = kind == 1 ? 1 : dice.between(0.2, 0.8);
  const double factor = dice.between(0.3, 1.6);
  for (int index = 0; index < std::ssize(grid.branches); ++index) {
    const grid::Branch& branch = grid.branches[index];
    const bool leaves_area = (grid.buses[branch.from].area == area) != (grid.buses[branch.to].area == area);
    if (kind <= 1 && leaves_area && dice.chance(share)) {
      values[{Field::branch_status, index}] = 0;
    }
  }
  for (int count = 1 + dice.below(3); count > 0; --count) {
    const int bus = dice.below(grid.buses.size());
    if (kind == 2) {
      values[{Field::branch_tap, dice.below(grid.branches.size())}] = dice.between(0.5, 2.3);
    } else if (kind == 3) {
      values[{dice.chance(0.5) ? Field::bus_qd : Field::bus_bs, bus}] = dice.between(-200, 200);
    }
  }
  for (int index = 0; index < std::ssize(grid.generators); ++index) {
    const grid::Generator& unit = grid.generators[index];
    if (kind == 4 && dice.chance(share)) {
      values[{Field::gen_vg, index}] = unit.vg_pu * std::lerp(1.0, factor, 0.3);
    } else if (kind == 5) {
      values[{Field::gen_pg, index}] = unit.pg_mw * factor;
    }
  }
  for (int index = 0; index < std::ssize(grid.buses); ++index) {
    if (kind == 5) {
      values[{Field::bus_pd, index}] = grid.buses[index].pd_mw * factor;
    }
    if (kind == 5 || (kind == 6 && grid.buses[index].area == area)) {
      values[{Field::bus_qd, index}] = grid.buses[index].qd_mvar * factor;
    }
  }
  grid::Snapshot snapshot;
  for (const auto& [place, value] : values) {
    snapshot.readings.push_back({place.first, place.second, value});
  }
  return snapshot;
}

double distance_pu(const AreaReport& one, const AreaReport& other, const grid::Grid& grid) {
  const std::vector<Phasor> voltages = voltages_of(one, grid);
  const std::vector<Phasor> others = voltages_of(other, grid);
  return std::transform_reduce(
      voltages.begin(), voltages.end(), others.begin(), 0.0, [](double a, double b) { return std::max(a, b); },
      [](Phasor a, Phasor b) { return std::abs(a - b); });
}

void require_same_outage(const Solve& first, const Solve& again, const std::string& id, const grid::Grid& grid) {
  const peer::Reason before = first.outage(id).no_solution();
  const peer::Reason after = again.outage(id).no_solution();
  if (before == peer::REASON_UNDETERMINED || after == peer::REASON_UNDETERMINED) {
    return;
  }
  require(before == after, "{} was {}, and now is {}", id, peer::Reason_Name(before), peer::Reason_Name(after));
  const double margin_change = std::abs(first.outage(id).margin() - again.outage(id).margin());
  require(margin_change <= same_margin, "the margin of {} has moved by {:.3f}", id, margin_change);
  const double moved_pu = before == peer::REASON_NONE ? distance_pu(first.report(id), again.report(id), grid) : 0;
  require(moved_pu < same_outage_pu, "{} has moved by {:.1e} pu", id, moved_pu);
}

}  // namespace

Return shock_and_return(grid::Grid grid, int seed) {
  Dice dice(seed);
  if (dice.chance(0.5)) {
    strain(grid, dice);
  }
  cut(grid, dice);
  const grid::Grid models = with_models_voltages(grid, dice);
  const std::vector<grid::Outage> outages = severe_outages(grid, dice);
  const Conditions conditions{.physics = {dice.chance(0.2) ? SlackRule::reference : SlackRule::shared}};
  const Federation federation(models, outages, conditions);
  Return result;
  const auto solve = [&](const grid::Snapshot& snapshot, const std::string& label) {
    std::unique_ptr<Solve> run = federation.solve(snapshot);
    const grid::Grid whole = grid::with_snapshot(grid, snapshot);
    // A part that splits off has a reference bus of its own, at the angle that its model gives.
    const bool is_split = base_islands(whole).count() > 1;
    Audit found = survey(*run, grid::with_snapshot(models, snapshot), {}, conditions, is_split ? nullptr : &whole);
    found.label(label);
    result.audit += found;
    return run;
  };
  const std::unique_ptr<Solve> first = solve({}, "the first ");
  result.has_returned = first->base().refusal() == peer::REASON_NONE;
  if (!result.has_returned) {
    return result;
  }
  for (int count = 1 + dice.below(2); count > 0; --count) {
    solve(shock(grid, dice), "a shocked ");
  }
  const std::unique_ptr<Solve> again = federation.solve();
  try {
    require(again->base().refusal() == peer::REASON_NONE, "it is refused");
    const double moved_pu = distance_pu(first->report(), again->report(), grid);
    require(moved_pu < same_base_pu, "the base case has moved by {:.1e} pu", moved_pu);
    for (const grid::Outage& outage : outages) {
      require_same_outage(*first, *again, outage.id, grid);
    }
  } catch (const std::runtime_error& fault) {
    result.audit.faults.push_back(fmt::format("the return: {}", fault.what()));
  }
  return result;
}

}  // namespace tieline::solver::testing
