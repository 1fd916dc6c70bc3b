#include "grid/model/pockets.hpp"

#include <algorithm>
#include <numbers>
#include <utility>

#include "grid/model/idle_devices.hpp"
#include "grid/model/range.hpp"
#include "grid/model/topology.hpp"

namespace tieline::grid {
namespace {

/// What shows that a network behind a tie is live, from the weakest sign to the strongest.
enum class Sign : std::uint8_t { none, takes_surplus, delivers_power, has_voltage };

struct Part {
  bool has_member = false;
  bool holds_voltage = false;
  bool has_prime_mover = false;  ///< Or a reference that its owner has stated, where the balance is found.
  double surplus_mw = 0;
  double infeed_mw = 0;  ///< From all non-members.
  Sign strongest = Sign::none;

  [[nodiscard]] bool is_pocket() const { return !has_member && !(holds_voltage && has_prime_mover); }
};

std::vector<Part> weigh_parts(const Grid& stated, const Topology& joined) {
  std::vector<Part> parts(joined.node_of.size());
  for (std::size_t row = 0; row < stated.generators.size(); ++row) {
    if (const Generator& unit = stated.generators[row]; unit.in_service) {
      const UnitControl& control = stated.equipment->units[row];
      const bool is_machine = !control.converter && !control.compensator;
      Part& part = parts[joined.bus_of[unit.bus]];
      part.holds_voltage = part.holds_voltage || (is_machine && unit.regulates && unit.qmax_mvar > unit.qmin_mvar);
      part.has_prime_mover = part.has_prime_mover || (is_machine && unit.pmax_mw > std::max(unit.pmin_mw, 0.0));
      part.surplus_mw += unit.pg_mw;
    }
  }
  for (std::size_t node = 0; node < stated.buses.size(); ++node) {
    const Bus& bus = stated.buses[node];
    Part& part = parts[joined.bus_of[node]];
    part.surplus_mw -= bus.pd_mw;
    part.has_prime_mover = part.has_prime_mover || (bus.type == BusType::reference && bus.reference_rank == 0);
  }
  for (const Load& load : stated.equipment->loads) {
    parts[joined.bus_of[load.bus]].surplus_mw -= load.in_service ? load.p_mw : 0;
  }
  for (const DcTerminal& terminal : stated.dc_terminals) {
    parts[joined.bus_of[terminal.bus]].surplus_mw += terminal.in_service ? terminal.p_mw : 0;
  }
  for (std::size_t row = 0; row < stated.ties.size(); ++row) {
    const HalfTie& tie = stated.ties[row];
    Part& part = parts[joined.bus_of[tie.bus]];
    part.infeed_mw -= tie.circuit.in_service && tie.peer == CenterId{} ? stated.equipment->ties[row].p_mw : 0;
    part.has_member = part.has_member || (tie.circuit.in_service && tie.peer != CenterId{});
  }
  return parts;
}

Sign sign_of(const TieDetail& tie, const Part& part) {
  if (tie.vm_pu > 0) {
    return Sign::has_voltage;
  }
  // A flow that covers little of the part's need was measured before it was cut off, and may be a small plant's.
  if (tie.p_mw < 0) {
    return 2 * part.infeed_mw >= -part.surplus_mw ? Sign::delivers_power : Sign::none;
  }
  return tie.p_mw > 0 && part.surplus_mw > 0 ? Sign::takes_surplus : Sign::none;
}

/// At the to end, where `drawn_pu` leaves. Without a sensible one, it is the voltage behind the transformer.
std::complex<double> far_voltage(const Bus& near, const Circuit& circuit, std::complex<double> drawn_pu) {
  constexpr int iterations = 20;
  const std::complex<double> inner =
      std::polar(1.0, (near.va_deg - circuit.shift_deg) * std::numbers::pi / 180) * near.vm_pu / circuit.tap;
  std::complex<double> far = inner;
  for (int iteration = 0; iteration < iterations; ++iteration) {
    far =
        inner - std::complex(circuit.r_pu, circuit.x_pu) * (std::conj(drawn_pu / far) + circuit.shunt_pu(false) * far);
  }
  return expected_instead(std::abs(far), Range::setpoint) ? inner : far;
}

}  // namespace

std::vector<std::int32_t> feeding_ties(const Grid& stated) {
  if (std::ranges::count(stated.ties, CenterId{}, &HalfTie::peer) == 0) {
    return {};
  }
  const Topology joined = connected_parts(stated, true);
  std::vector<Part> parts = weigh_parts(stated, joined);
  const auto part_of = [&](std::int32_t tie) -> Part& { return parts[joined.bus_of[stated.ties[tie].bus]]; };
  const auto sign = [&](std::int32_t tie) { return sign_of(stated.equipment->ties[tie], part_of(tie)); };
  std::vector<std::int32_t> ties;
  for (std::int32_t tie = 0; tie < std::ssize(stated.ties); ++tie) {
    const HalfTie& half = stated.ties[tie];
    if (Part& part = part_of(tie); part.is_pocket() && half.circuit.in_service && sign(tie) != Sign::none &&
                                   stated.buses[half.bus].type != BusType::isolated) {
      part.strongest = std::max(part.strongest, sign(tie));
      ties.push_back(tie);
    }
  }
  const std::vector<bool> is_idle = ties.empty() ? std::vector<bool>() : idle_ties(stated);
  std::erase_if(ties, [&](std::int32_t tie) { return is_idle[tie] || sign(tie) != part_of(tie).strongest; });
  return ties;
}

void add_outsider(std::int32_t branch, double vm_pu, Grid& grid) {
  constexpr double unlimited = std::numeric_limits<double>::infinity();
  const Branch& tie = grid.branches[branch];
  Bus& x_node = grid.buses[tie.to];
  const std::complex<double> drawn_mva(std::exchange(x_node.pd_mw, 0), std::exchange(x_node.qd_mvar, 0));
  const std::complex<double> voltage = far_voltage(
      grid.buses[tie.from], tie.circuit, (drawn_mva + std::complex(x_node.gs_mw, -x_node.bs_mvar)) / grid.base_mva);
  x_node.type = BusType::reference;
  x_node.reference_rank = std::numeric_limits<std::int32_t>::max();
  x_node.vm_pu = vm_pu > 0 ? vm_pu : std::abs(voltage);
  x_node.va_deg = std::arg(voltage) * 180 / std::numbers::pi;
  grid.generators.push_back({.element = grid.generators.empty() ? 1 : grid.generators.back().element + 1,
                             .bus = tie.to,
                             .pg_mw = -drawn_mva.real(),
                             .qg_mvar = -drawn_mva.imag(),
                             .qmax_mvar = unlimited,
                             .qmin_mvar = -unlimited,
                             .vg_pu = x_node.vm_pu,
                             .pmax_mw = unlimited,
                             .pmin_mw = -unlimited,
                             .is_outsider = true});
}

}  // namespace tieline::grid
