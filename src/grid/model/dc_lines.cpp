#include "grid/model/dc_lines.hpp"

#include <algorithm>

#include "grid/model/agreement.hpp"
#include "grid/model/equipment.hpp"

namespace tieline::grid {

std::vector<std::int32_t> ends_of(const Grid& grid, std::int32_t terminal) {
  std::vector<std::int32_t> ends;
  for (std::int32_t other = 0; other < std::ssize(grid.dc_terminals); ++other) {
    if (grid.dc_terminals[other].element == grid.dc_terminals[terminal].element) {
      ends.push_back(other);
    }
  }
  return ends;
}

std::vector<std::int32_t> terminals_of(const Grid& grid, const Outage& outage) {
  std::vector<std::int32_t> terminals;
  for (const std::int32_t line : outage.dc_lines) {
    std::ranges::copy(ends_of(grid, line), std::back_inserter(terminals));
  }
  return terminals;
}

std::optional<std::size_t> stand_in_for(const Grid& grid, const DcTerminal& terminal) {
  for (std::size_t row = 0; row < grid.generators.size(); ++row) {
    const UnitControl& control = grid.equipment ? grid.equipment->units[row] : grid.generators[row].control;
    if (control.dc_line == terminal.element && grid.generators[row].bus == terminal.bus) {
      return row;
    }
  }
  return std::nullopt;
}

bool run_alone(DcTerminal& terminal, const Grid& grid) {
  if (!terminal.in_service || terminal.is_switched_off || terminal.qmax_mvar <= terminal.qmin_mvar ||
      (terminal.vm_pu == 0 && terminal.q_mvar == 0) || stand_in_for(grid, terminal)) {
    return false;
  }
  terminal.is_alone = true;
  terminal.p_mw = terminal.loss0_mw = 0;
  return true;
}

std::optional<std::string_view> dc_line_problem(const Grid& grid, std::int32_t terminal) {
  const std::vector<std::int32_t> ends = ends_of(grid, terminal);
  const DcTerminal& own = grid.dc_terminals[terminal];
  const DcTerminal& other = grid.dc_terminals[ends.front() == terminal ? ends.back() : ends.front()];
  if (own.peer != CenterId{} && own.end == DcEnd::unstated) {
    return "a line to another center needs FROM_END, 1 or 0";
  }
  if (own.unit != 0 && (own.peer == CenterId{} || std::ranges::none_of(grid.generators, [&](const Generator& unit) {
                          return unit.element == own.unit && unit.bus == own.bus;
                        }))) {
    return "its unit must be one at its bus, and it must have a peer";
  }
  if (own.end == DcEnd::unstated && other.end == DcEnd::unstated) {
    return std::nullopt;
  }
  if (own.peer != CenterId{} || other.peer != CenterId{}) {
    return ends.size() == 1 ? std::nullopt
                            : std::optional("its line has a PEER, yet another terminal here has the same LINE");
  }
  if (ends.size() != 2 || raw(own.end) + raw(other.end) != 1) {
    return "a line with no PEER needs two terminals of the same LINE, one with FROM_END 1 and one with 0";
  }
  if (!same_dc_flow(own.flow_mw(), other.flow_mw())) {
    return "P at the to end is not what the from end draws, less the losses";
  }
  return std::nullopt;
}

bool has_dc_controls(const Grid& grid) {
  return std::ranges::any_of(grid.dc_terminals, [](const DcTerminal& terminal) {
    return terminal != DcTerminal{terminal.element, terminal.bus, terminal.p_mw, terminal.q_mvar, terminal.in_service};
  });
}

}  // namespace tieline::grid
