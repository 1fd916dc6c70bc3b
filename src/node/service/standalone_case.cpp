#include "node/service/standalone_case.hpp"

#include <fmt/format.h>

#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/names.hpp"
#include "solver/area/violations.hpp"
#include "solver/results/solved_case.hpp"

namespace tieline::node {
namespace {

/// The tightest of the limits by which each branch is judged for so long, in MVA at the nominal voltage, or 0.
std::vector<double> limits_mva(const grid::Grid& grid, const solver::Network& network, double lasting_s) {
  std::vector<double> tightest(grid.branches.size());
  for (const solver::EndLimit& judged : solver::end_limits(grid, network, lasting_s)) {
    const grid::FlowLimit& limit = grid.limits[judged.position];
    const double mva = limit.unit == grid::FlowUnit::ampere ? judged.threshold_pu * network.base_mva : limit.value;
    tightest[limit.branch] = solver::lower_limit(tightest[limit.branch], mva);
  }
  return tightest;
}

void rate_by_limits(grid::Grid& grid, Physics physics) {
  std::erase_if(grid.limits, [&](const grid::FlowLimit& limit) { return limit.branch >= std::ssize(grid.branches); });
  const solver::Network network = solver::build_network(grid, physics);
  const std::vector<double> permanent = limits_mva(grid, network, solver::for_ever_s);
  const std::vector<double> temporary = limits_mva(grid, network, solver::relief_time_s);
  for (std::size_t branch = 0; branch < grid.branches.size(); ++branch) {
    if (grid::Ratings& ratings = grid.branches[branch].circuit.ratings; temporary[branch] > 0) {
      const solver::FlowLimits stated = solver::limits_of(ratings);
      ratings.a_mva = solver::lower_limit(stated.base_mva, permanent[branch]);
      ratings.c_mva = solver::lower_limit(stated.outage_mva, temporary[branch]);
    }
  }
}

}  // namespace

std::string standalone_case(const AreaRead& area, std::optional<solver::OutageKey> outage, std::string title) {
  const grid::Grid& model = area.solver->model().grid;
  std::size_t row = model.generators.size();
  while (row < area.report->generators.size()) {
    title += fmt::format("\nRow {} of mpc.gen is a non-member that feeds its buses.", ++row);
  }
  for (const solver::TieReport& tie : area.report->ties) {
    title += fmt::format("\nRow {} of mpc.gen is the power from tie {}.", ++row, raw(tie.id));
  }
  for (const grid::DcTerminal& terminal : model.dc_terminals) {
    title += fmt::format("\nRow {} of mpc.gen is the power from DC line {}.", ++row, terminal.element);
  }
  grid::Grid solved = solver::solved_case(*area.solver, *area.readings, *area.report, outage);
  if (!solved.limits.empty()) {
    rate_by_limits(solved, area.solver->physics());
    title += "\nRATE_A and RATE_C include the model's limits, as MVA at the nominal voltage.";
  }
  grid::Numbering own(model, grid::Table::bus);
  for (const grid::Bus& bus : solved.buses) {
    if (!own.find(bus.number)) {
      title += fmt::format(
          "\nThe buses from {} on are not the model's, but hold its switched loads, shunts or boundaries.", bus.number);
      break;
    }
  }
  solved.names = grid::names_of_buses(solved, model);
  return grid::write_matpower(solved, title);
}

}  // namespace tieline::node
