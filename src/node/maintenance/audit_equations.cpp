#include "node/maintenance/audit_equations.hpp"

#include "base/rules.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numbers>
#include <stdexcept>

namespace tieline::node {
namespace {

using Complex = std::complex<double>;

/// Above the 1e-4 pu to which ties are solved, and far below a meter's error.
constexpr double tolerance_pu = 5e-4;

Complex phasor(double magnitude, double angle_deg) {
  return magnitude * std::polar(1.0, angle_deg * std::numbers::pi / 180);
}

double within_tolerance(Complex error_pu, std::string_view what, std::int64_t number) {
  const double size = std::abs(error_pu);
  if (size <= tolerance_pu) {
    return size;
  }
  throw std::runtime_error(fmt::format("{} {} is off by {:.2g} pu", what, number, size));
}

/// The solver counts a smaller impedance as a reactance of this size.
constexpr double least_impedance_pu = 1e-7;

/// The base that the solver's tolerances were on.
double base_mva_of(const grid::Grid& grid, Rules rules) {
  return rule::works_on_its_own_base(rules) ? 100 : grid.base_mva;
}

Complex impedance_of(const grid::Circuit& circuit, const grid::Grid& grid, double base_mva) {
  return Complex(circuit.r_pu, circuit.x_pu) * base_mva / grid.base_mva;
}

Complex shunt_of(const grid::Circuit& circuit, bool at_from_end, const grid::Grid& grid, double base_mva) {
  return circuit.shunt_pu(at_from_end) * grid.base_mva / base_mva;
}

}  // namespace

double audit_balance(const grid::Grid& solved, const solver::AreaReport& report, Rules rules) {
  const double base_mva = base_mva_of(solved, rules);
  std::vector<Complex> voltage;
  std::vector<Complex> leaving;
  for (const grid::Bus& bus : solved.buses) {
    voltage.push_back(phasor(bus.vm_pu, bus.va_deg));
    leaving.push_back((Complex(bus.pd_mw, bus.qd_mvar) + Complex(bus.gs_mw, -bus.bs_mvar) * bus.vm_pu * bus.vm_pu) /
                      base_mva);
  }
  for (const grid::Generator& unit : solved.generators) {
    leaving[unit.bus] -= unit.in_service ? Complex(unit.pg_mw, unit.qg_mvar) / base_mva : 0;
  }
  double worst = 0;
  for (std::size_t index = 0; index < solved.branches.size(); ++index) {
    const auto& [element, from, to, circuit] = solved.branches[index];
    if (!circuit.in_service) {
      continue;
    }
    const Complex inner = voltage[from] / phasor(circuit.tap, circuit.shift_deg);
    const Complex charging = shunt_of(circuit, true, solved, base_mva);
    const Complex impedance = impedance_of(circuit, solved, base_mva);
    // Voltages do not give the current in a branch without impedance. It need only join equal ones.
    Complex current = std::conj(report.branches[index].from_mva / base_mva / inner) - charging * inner;
    if (std::abs(impedance) < least_impedance_pu) {
      worst = std::max(worst, within_tolerance(inner - voltage[to], "the voltage across branch", element));
    } else {
      current = (inner - voltage[to]) / impedance;
    }
    leaving[from] += inner * std::conj(charging * inner + current);
    leaving[to] += voltage[to] * std::conj(shunt_of(circuit, false, solved, base_mva) * voltage[to] - current);
  }
  for (std::size_t index = 0; index < solved.buses.size(); ++index) {
    if (const grid::Bus& bus = solved.buses[index]; bus.type != grid::BusType::isolated) {
      worst = std::max(worst, within_tolerance(leaving[index], "the power balance of bus", bus.number));
    }
  }
  return worst;
}

double audit_ties(const grid::Grid& area, const solver::AreaReport& report, const peer::Assessment& assessment,
                  Rules rules) {
  const double base_mva = base_mva_of(area, rules);
  double worst = 0;
  for (std::size_t index = 0; index < area.ties.size(); ++index) {
    const grid::HalfTie& tie = area.ties[index];
    const auto flow = std::ranges::find(assessment.ties(), raw(tie.id), &peer::TieFlow::id);
    if (flow == assessment.ties().end()) {
      throw std::runtime_error(fmt::format("the solution lacks tie {}", raw(tie.id)));
    }
    const Complex at_from = Complex(flow->p_from_mw(), flow->q_from_mvar()) / base_mva;
    const Complex at_to = Complex(flow->p_to_mw(), flow->q_to_mvar()) / base_mva;
    const Complex here = report.ties[index].power_mva / base_mva;
    worst = std::max(worst, within_tolerance(here - (tie.from_end ? at_from : at_to), "this end of tie", flow->id()));
    // An open far end takes no power, and that too follows from the whole line.
    const bool is_whole =
        tie.circuit.in_service && (rule::charges_half_open_ties(rules) || (flow->from_closed() && flow->to_closed()));
    // Only the from end knows what its tap changer has made of the circuit.
    if (!flow->energised() || !is_whole || tie.own_half || (!tie.from_end && rule::taps_whole_ties(rules))) {
      continue;
    }
    const grid::Circuit& circuit = tie.circuit;
    const Complex near = report.buses[tie.bus].vm_pu / circuit.tap;
    const Complex current = std::conj(here / near) - shunt_of(circuit, tie.from_end, area, base_mva) * near;
    const Complex far = near - impedance_of(circuit, area, base_mva) * current;
    const Complex there = far * std::conj(shunt_of(circuit, !tie.from_end, area, base_mva) * far - current);
    worst =
        std::max(worst, within_tolerance(there - (tie.from_end ? at_to : at_from), "the far end of tie", flow->id()));
  }
  return worst;
}

double audit_dc_lines(const grid::Grid& area, const solver::AreaReport& report, Rules rules) {
  double worst = 0;
  std::map<std::int32_t, bool> running;
  for (std::size_t index = 0; index < area.dc_terminals.size(); ++index) {
    const grid::DcTerminal& terminal = area.dc_terminals[index];
    const solver::DcTerminalReport& found = report.dc_terminals[index];
    const double error_mw = found.power_mva.real() - (found.running ? terminal.p_mw : 0);
    worst = std::max(worst,
                     within_tolerance(error_mw / base_mva_of(area, rules), "the power of DC line", terminal.element));
    if (rule::joins_dc_terminals(rules) && !report.buses[terminal.bus].unsolved && !terminal.is_alone &&
        running.try_emplace(terminal.element, found.running).first->second != found.running) {
      throw std::runtime_error(fmt::format("DC line {} runs at one end only", terminal.element));
    }
  }
  return worst;
}

}  // namespace tieline::node
