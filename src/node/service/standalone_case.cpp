#include "node/service/standalone_case.hpp"

#include <fmt/format.h>

#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/names.hpp"
#include "solver/results/solved_case.hpp"

namespace tieline::node {

std::string standalone_case(const AreaRead& area, std::optional<solver::OutageKey> outage, std::string title) {
  const grid::Grid& model = area.solver->model().grid;
  std::size_t row = model.generators.size();
  for (const solver::TieReport& tie : area.report->ties) {
    title += fmt::format("\nRow {} of mpc.gen is the power from tie {}.", ++row, raw(tie.id));
  }
  for (const grid::DcTerminal& terminal : model.dc_terminals) {
    title += fmt::format("\nRow {} of mpc.gen is the power from DC line {}.", ++row, terminal.element);
  }
  grid::Grid solved = solver::solved_case(*area.solver, *area.readings, *area.report, outage);
  solved.names = grid::names_of_buses(solved, model);
  return grid::write_matpower(solved, title);
}

}  // namespace tieline::node
