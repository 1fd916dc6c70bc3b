#include "grid/model/pockets.hpp"

#include <algorithm>
#include <utility>

#include "base/rules.hpp"
#include "grid/model/idle_devices.hpp"
#include "grid/model/islands.hpp"
#include "grid/model/range.hpp"
#include "grid/model/topology.hpp"

namespace tieline::grid {
namespace {

constexpr double unlimited = std::numeric_limits<double>::infinity();
/// Stands for no limit in sums. No island has so much load.
constexpr double plenty_mw = 1e9;
/// Of their output. Units with less room cannot be told from those at their limits, nor bear an outage's losses.
constexpr double least_room = 0.01;

/// Where its owner has stated that the balance is found.
bool is_first_reference(const Bus& bus) {
  return bus.type == BusType::reference && bus.reference_rank == 0;
}

Supply supply_of(const Generator& unit, const UnitControl& control, const Bus& bus) {
  if (!unit.in_service) {
    return {};
  }
  const bool is_machine = !control.converter && !control.compensator;
  const bool has_range = is_machine && unit.pmax_mw > std::max(unit.pmin_mw, 0.0);
  const bool balances = is_machine && unit.pmax_mw == 0 && is_first_reference(bus);
  const double most_mw = balances    ? plenty_mw
                         : has_range ? std::max(unit.pg_mw, std::min(unit.pmax_mw, plenty_mw))
                                     : unit.pg_mw;
  return {.holds_voltage = is_machine && unit.regulates && unit.qmax_mvar > unit.qmin_mvar,
          .has_prime_mover = has_range,
          .surplus_mw = unit.pg_mw,
          .spare_mw = most_mw,
          .room_mw = most_mw - unit.pg_mw - least_room * std::abs(unit.pg_mw)};
}

Supply supply_of(const Bus& bus) {
  const double drawn_mw = bus.pd_mw + bus.gs_mw;
  return {.has_prime_mover = is_first_reference(bus), .surplus_mw = -drawn_mw, .spare_mw = -drawn_mw};
}

bool is_idle_outsider(const Generator& unit) {
  return unit.is_outsider && !unit.in_service;
}

/// Whether more is known of the network behind a tie than its flow. A voltage alone speaks for one without limits.
bool has_known_range(double vm_pu, double pmin_mw, double pmax_mw) {
  return (pmin_mw != 0 || pmax_mw != 0) && (vm_pu > 0 || pmax_mw != unlimited);
}

bool can_feed(double vm_pu, double pmin_mw, double pmax_mw) {
  return vm_pu > 0 && pmax_mw > pmin_mw;
}

Sign sign_of(const Generator& outsider, const Grid& grid) {
  if (has_known_range(outsider.vg_pu, outsider.pmin_mw, outsider.pmax_mw)) {
    return can_feed(outsider.vg_pu, outsider.pmin_mw, outsider.pmax_mw) ? Sign::has_voltage : Sign::none;
  }
  const double drawn_mw = grid.buses[outsider.bus].pd_mw;
  return drawn_mw < 0 ? Sign::delivers_power : drawn_mw > 0 ? Sign::takes_surplus : Sign::none;
}

/// At the to end, where `drawn_pu` leaves. Without a sensible one, it is the voltage behind the transformer.
double far_voltage_pu(const Bus& near, const Circuit& circuit, std::complex<double> drawn_pu) {
  constexpr int iterations = 20;
  const double inner = near.vm_pu / circuit.tap;
  std::complex<double> far = inner;
  for (int iteration = 0; iteration < iterations; ++iteration) {
    far =
        inner - std::complex(circuit.r_pu, circuit.x_pu) * (std::conj(drawn_pu / far) + circuit.shunt_pu(false) * far);
  }
  return expected_instead(std::abs(far), Range::setpoint) ? inner : std::abs(far);
}

}  // namespace

void Supply::add(const Supply& other) {
  holds_voltage = holds_voltage || other.holds_voltage;
  has_prime_mover = has_prime_mover || other.has_prime_mover;
  signs |= other.signs;
  infeed_mw += other.infeed_mw;
  surplus_mw += other.surplus_mw;
  spare_mw += other.spare_mw;
  room_mw += other.room_mw;
}

bool Supply::goes_by_flows() const {
  return !runs_itself() && !has(Sign::has_voltage) && (has(Sign::delivers_power) || has(Sign::takes_surplus));
}

Sign Supply::feeders() const {
  if (!goes_by_flows()) {
    return has(Sign::has_voltage) && (!runs_itself() || spare_mw < 0 || room_mw < 0) ? Sign::has_voltage : Sign::none;
  }
  // A flow that covers little of the need was measured before the part was cut off, and may be a small plant's.
  if (has(Sign::delivers_power) && 2 * infeed_mw >= -surplus_mw) {
    return Sign::delivers_power;
  }
  return has(Sign::takes_surplus) && surplus_mw > 0 ? Sign::takes_surplus : Sign::none;
}

std::vector<std::int32_t> outsider_ties(const Grid& stated, Rules rules) {
  if (std::ranges::count(stated.ties, CenterId{}, &HalfTie::peer) == 0) {
    return {};
  }
  const Topology joined = connected_parts(stated, true);
  std::vector<Supply> parts(joined.node_of.size());
  for (std::size_t row = 0; row < stated.generators.size(); ++row) {
    const Generator& unit = stated.generators[row];
    parts[joined.bus_of[unit.bus]].add(supply_of(unit, stated.equipment->units[row], stated.buses[unit.bus]));
  }
  for (std::size_t node = 0; node < stated.buses.size(); ++node) {
    parts[joined.bus_of[node]].add(supply_of(stated.buses[node]));
  }
  std::vector<std::int32_t> ties;
  for (std::int32_t tie = 0; tie < std::ssize(stated.ties); ++tie) {
    const HalfTie& half = stated.ties[tie];
    const TieDetail& detail = stated.equipment->ties[tie];
    // Sizes change with each snapshot, and add up over members. So they choose no topology.
    const bool may_be_needed =
        !parts[joined.bus_of[half.bus]].runs_itself() ||
        (rule::megawatts_make_pockets(rules) && can_feed(detail.vm_pu, detail.pmin_mw, detail.pmax_mw));
    if (half.peer == CenterId{} && half.circuit.in_service && stated.buses[half.bus].type != BusType::isolated &&
        may_be_needed) {
      ties.push_back(tie);
    }
  }
  const std::vector<bool> is_idle = ties.empty() ? std::vector<bool>() : idle_ties(stated);
  std::erase_if(ties, [&](std::int32_t tie) { return is_idle[tie]; });
  return ties;
}

void add_outsider(std::int32_t branch, const TieDetail& tie, Grid& grid) {
  grid.generators.push_back({.element = grid.generators.empty() ? 1 : grid.generators.back().element + 1,
                             .bus = grid.branches[branch].to,
                             .qmax_mvar = unlimited,
                             .qmin_mvar = -unlimited,
                             .vg_pu = tie.vm_pu,
                             .in_service = false,
                             .pmax_mw = tie.pmax_mw,
                             .pmin_mw = tie.pmin_mw,
                             .is_outsider = true});
}

void start_outsider(Generator& outsider, Grid& grid) {
  const Branch& tie = *std::ranges::find(grid.branches, outsider.bus, &Branch::to);
  Bus& x_node = grid.buses[outsider.bus];
  const std::complex<double> drawn_mva(std::exchange(x_node.pd_mw, 0), std::exchange(x_node.qd_mvar, 0));
  const double far_pu = far_voltage_pu(grid.buses[tie.from], tie.circuit,
                                       (drawn_mva + std::complex(x_node.gs_mw, -x_node.bs_mvar)) / grid.base_mva);
  if (!has_known_range(outsider.vg_pu, outsider.pmin_mw, outsider.pmax_mw)) {
    outsider.pmin_mw = -unlimited;
    outsider.pmax_mw = unlimited;
  }
  x_node.type = BusType::reference;
  x_node.reference_rank = outsider_rank;
  x_node.vm_pu = outsider.vg_pu = outsider.vg_pu > 0 ? outsider.vg_pu : far_pu;
  outsider.pg_mw = -drawn_mva.real();
  outsider.qg_mvar = -drawn_mva.imag();
  outsider.in_service = true;
}

std::vector<BusIndex> gauges_of_outsiders(const Grid& grid) {
  std::vector<BusIndex> buses;
  for (const Generator& unit : grid.generators) {
    if (is_idle_outsider(unit) && unit.vg_pu == 0) {
      buses.push_back(std::ranges::find(grid.branches, unit.bus, &Branch::to)->from);
    }
  }
  return buses;
}

void start_outsiders(const std::function<Sign(BusIndex)>& feeders_at, Grid& grid) {
  for (Generator& unit : grid.generators) {
    if (const Sign sign = is_idle_outsider(unit) ? sign_of(unit, grid) : Sign::none;
        sign != Sign::none && sign == feeders_at(unit.bus)) {
      start_outsider(unit, grid);
    }
  }
}

void feed_own_pockets(Grid& grid, Rules rules) {
  if (std::ranges::none_of(grid.generators, is_idle_outsider)) {
    return;
  }
  const std::vector<BusIndex> islands = islands_of(grid);
  std::vector<Supply> supplies = supplies_of(grid, islands);
  for (const HalfTie& tie : grid.ties) {
    if (tie.circuit.in_service) {
      supplies[islands[tie.bus]].signs.reset();
    }
  }
  start_outsiders(
      [&](BusIndex bus) {
        const Supply& supply = supplies[islands[bus]];
        return supply.goes_by_size() && !rule::megawatts_make_pockets(rules) ? Sign::none : supply.feeders();
      },
      grid);
}

void remove_idle_outsiders(Grid& grid) {
  std::erase_if(grid.generators, is_idle_outsider);
}

std::vector<Supply> supplies_of(const Grid& grid, const std::vector<int>& part_of) {
  std::vector<Supply> supplies(part_of.empty() ? 0 : std::ranges::max(part_of) + 1);
  const auto add = [&](BusIndex bus, const Supply& supply) {
    if (part_of[bus] >= 0) {
      supplies[part_of[bus]].add(supply);
    }
  };
  for (BusIndex bus = 0; bus < std::ssize(grid.buses); ++bus) {
    add(bus, supply_of(grid.buses[bus]));
  }
  for (const Generator& unit : grid.generators) {
    const Bus& bus = grid.buses[unit.bus];
    Supply supply = supply_of(unit, unit.control, bus);
    supply.holds_voltage = supply.holds_voltage && bus.type != BusType::pq;
    if (is_idle_outsider(unit)) {
      const Sign sign = sign_of(unit, grid);
      const bool is_fixed = sign == Sign::none;
      supply = {.infeed_mw = is_fixed ? 0 : -bus.pd_mw,
                .surplus_mw = is_fixed ? 0 : bus.pd_mw,
                .spare_mw = sign == Sign::has_voltage ? bus.pd_mw : 0};
      supply.signs.set(raw(sign));
    }
    add(unit.bus, supply);
  }
  for (const DcTerminal& terminal : grid.dc_terminals) {
    const double made_mw = terminal.in_service ? terminal.p_mw : 0;
    add(terminal.bus, {.surplus_mw = made_mw, .spare_mw = made_mw});
  }
  return supplies;
}

}  // namespace tieline::grid
