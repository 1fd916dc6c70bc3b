#include "node/audit_equations.hpp"

#include <fmt/format.h>

#include <algorithm>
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

}  // namespace

double audit_balance(const grid::Grid& solved, const solver::AreaReport& report) {
  std::vector<Complex> voltage;
  std::vector<Complex> leaving;
  for (const grid::Bus& bus : solved.buses) {
    voltage.push_back(phasor(bus.vm_pu, bus.va_deg));
    leaving.push_back((Complex(bus.pd_mw, bus.qd_mvar) + Complex(bus.gs_mw, -bus.bs_mvar) * bus.vm_pu * bus.vm_pu) /
                      solved.base_mva);
  }
  for (const grid::Generator& unit : solved.generators) {
    leaving[unit.bus] -= unit.in_service ? Complex(unit.pg_mw, unit.qg_mvar) / solved.base_mva : 0;
  }
  double worst = 0;
  for (std::size_t index = 0; index < solved.branches.size(); ++index) {
    const auto& [element, from, to, circuit] = solved.branches[index];
    if (!circuit.in_service) {
      continue;
    }
    const Complex inner = voltage[from] / phasor(circuit.tap, circuit.shift_deg);
    const Complex charging(0, circuit.b_pu / 2);
    const Complex impedance(circuit.r_pu, circuit.x_pu);
    // Voltages do not give the current in a branch without impedance. It need only join equal ones.
    Complex current = std::conj(report.branches[index].from_mva / solved.base_mva / inner) - charging * inner;
    if (impedance == 0.0) {
      worst = std::max(worst, within_tolerance(inner - voltage[to], "the voltage across branch", element));
    } else {
      current = (inner - voltage[to]) / impedance;
    }
    leaving[from] += inner * std::conj(charging * inner + current);
    leaving[to] += voltage[to] * std::conj(charging * voltage[to] - current);
  }
  for (std::size_t index = 0; index < solved.buses.size(); ++index) {
    if (const grid::Bus& bus = solved.buses[index]; bus.type != grid::BusType::isolated) {
      worst = std::max(worst, within_tolerance(leaving[index], "the power balance of bus", bus.number));
    }
  }
  return worst;
}

double audit_ties(const grid::Grid& area, const solver::AreaReport& report, const peer::Assessment& assessment) {
  double worst = 0;
  for (std::size_t index = 0; index < area.ties.size(); ++index) {
    const grid::HalfTie& tie = area.ties[index];
    const auto flow = std::ranges::find(assessment.ties(), raw(tie.id), &peer::TieFlow::id);
    if (flow == assessment.ties().end()) {
      throw std::runtime_error(fmt::format("the solution lacks tie {}", raw(tie.id)));
    }
    const Complex at_from = Complex(flow->p_from_mw(), flow->q_from_mvar()) / area.base_mva;
    const Complex at_to = Complex(flow->p_to_mw(), flow->q_to_mvar()) / area.base_mva;
    const Complex here = report.ties[index].power_mva / area.base_mva;
    worst = std::max(worst, within_tolerance(here - (tie.from_end ? at_from : at_to), "this end of tie", flow->id()));
    if (!flow->energised() || !flow->from_closed() || !flow->to_closed()) {
      continue;
    }
    const grid::Circuit& circuit = tie.circuit;
    const Complex near = report.buses[tie.bus].vm_pu / circuit.tap;
    const Complex charging(0, circuit.b_pu / 2);
    const Complex current = std::conj(here / near) - charging * near;
    const Complex far = near - Complex(circuit.r_pu, circuit.x_pu) * current;
    const Complex there = far * std::conj(charging * far - current);
    worst =
        std::max(worst, within_tolerance(there - (tie.from_end ? at_to : at_from), "the far end of tie", flow->id()));
  }
  return worst;
}

}  // namespace tieline::node
