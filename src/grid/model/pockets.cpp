#include "grid/model/pockets.hpp"

#include <algorithm>
#include <cmath>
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
/// Of unknown size, an outsider can take over from one like it, with the losses. More could hide a blackout.
constexpr double most_of_share = 2.5;
/// One that delivers nothing counts as delivering this. So such ones share alike, but replace no other.
constexpr double trickle_mw = 0.01;
/// Those without a range share the slack by their flows, and far ahead of the pocket's own units.
constexpr double weight_of_flow = 1000;
/// An idle one is no weaker for that. It weighs as a unit without limits does.
constexpr double least_weight_mw = 10'000;
/// Of the reactive power of a shunt, what the lines lose in carrying it.
constexpr double loss_of_mvar = 0.01;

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
          .room_mw = most_mw - unit.pg_mw - least_room * std::abs(unit.pg_mw),
          .drawn_mw = std::max(-unit.pg_mw, 0.0)};
}

Supply supply_of(const Bus& bus) {
  const double drawn_mw = bus.pd_mw + bus.gs_mw;
  return {.has_prime_mover = is_first_reference(bus),
          .surplus_mw = -drawn_mw,
          .spare_mw = -drawn_mw,
          .drawn_mw = std::max(drawn_mw + bus.infeed_mw, 0.0) + loss_of_mvar * std::abs(bus.bs_mvar)};
}

/// In its iron, and by its charging current. A pocket needs that even while all its loads rest.
double idle_loss_pu(const Circuit& circuit) {
  const std::complex<double> shunt_pu = circuit.shunt_pu(true) + circuit.shunt_pu(false);
  return circuit.in_service ? std::max(shunt_pu.real() + circuit.r_pu * std::norm(shunt_pu), 0.0) : 0;
}

bool is_idle_outsider(const Generator& unit) {
  return unit.is_outsider && !unit.in_service;
}

/// Whether more is known of the network behind a tie than its flow. A voltage alone shows that it has units.
bool has_known_range(double vm_pu, double pmin_mw, double pmax_mw) {
  return (pmin_mw != 0 || pmax_mw != 0) && (vm_pu > 0 || pmax_mw != unlimited);
}

bool lacks_range(const Generator& outsider) {
  return outsider.pmax_mw == unlimited || (outsider.pmin_mw == 0 && outsider.pmax_mw == 0);
}

/// `x_node` still has the flow as its load.
double delivered_mw(const Bus& x_node) {
  return std::max(-x_node.pd_mw, trickle_mw);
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
  lacks_range = lacks_range || other.lacks_range;
  drawn_mw += other.drawn_mw;
  std::ranges::transform(delivered_mw, other.delivered_mw, delivered_mw.begin(), std::plus());
}

// The net flow alone can be near zero from the strongest network. So each has a share of the whole load.
// Members' sums are known only to 1 in 64. Coarse steps keep that from showing in the states.
double Supply::most_of_flow(Sign sign) const {
  const double times = std::max(1.0, drawn_mw / std::max(delivered_mw.at(raw(sign)), trickle_mw));
  return most_of_share * std::exp2(std::round(2 * std::log2(times)) / 2);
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
    const UnitControl& control = stated.equipment->units[row];
    Supply supply = supply_of(unit, control, stated.buses[unit.bus]);
    if (rule::islands_tell_what_is_live(rules) && control.regulated_bus != no_row &&
        joined.bus_of[control.regulated_bus] != joined.bus_of[unit.bus]) {
      supply.holds_voltage = false;
    }
    parts[joined.bus_of[unit.bus]].add(supply);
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

void start_outsider(Generator& outsider, Grid& grid, double most_of_flow) {
  const Branch& tie = *std::ranges::find(grid.branches, outsider.bus, &Branch::to);
  Bus& x_node = grid.buses[outsider.bus];
  const double flow_mw = delivered_mw(x_node);
  const bool goes_by_flow = most_of_flow > 0 && lacks_range(outsider);
  const std::complex<double> drawn_mva(std::exchange(x_node.pd_mw, 0), std::exchange(x_node.qd_mvar, 0));
  const double far_pu = far_voltage_pu(grid.buses[tie.from], tie.circuit,
                                       (drawn_mva + std::complex(x_node.gs_mw, -x_node.bs_mvar)) / grid.base_mva);
  if (!has_known_range(outsider.vg_pu, outsider.pmin_mw, outsider.pmax_mw)) {
    outsider.pmin_mw = -unlimited;
    outsider.pmax_mw = unlimited;
  }
  if (goes_by_flow) {
    outsider.most_mw = most_of_flow * flow_mw;
    outsider.pmax_mw = std::max(weight_of_flow * std::abs(drawn_mva.real()), least_weight_mw);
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

void start_outsiders(const std::function<Feeders(BusIndex)>& feeders_at, Grid& grid) {
  for (Generator& unit : grid.generators) {
    const Feeders feeders = is_idle_outsider(unit) ? feeders_at(unit.bus) : Feeders();
    if (feeders.sign != Sign::none && feeders.sign == sign_of(unit, grid)) {
      start_outsider(unit, grid, feeders.most_of_flow);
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
        const Sign sign = supply.goes_by_size() && !rule::megawatts_make_pockets(rules) ? Sign::none : supply.feeders();
        return Feeders{sign, rule::flows_bound_outsiders(rules) ? supply.most_of_flow(sign) : 0};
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
                .spare_mw = sign == Sign::has_voltage ? bus.pd_mw : 0,
                .lacks_range = !is_fixed && lacks_range(unit)};
      supply.signs.set(raw(sign));
      supply.delivered_mw.at(raw(sign)) = delivered_mw(bus);
    }
    add(unit.bus, supply);
  }
  for (const Branch& branch : grid.branches) {
    add(branch.from, {.drawn_mw = grid.base_mva * idle_loss_pu(branch.circuit)});
  }
  for (const HalfTie& tie : grid.ties) {
    add(tie.bus, {.drawn_mw = grid.base_mva * idle_loss_pu(tie.circuit) / (tie.own_half ? 1 : 2)});
  }
  for (const DcTerminal& terminal : grid.dc_terminals) {
    const double made_mw = terminal.in_service ? terminal.p_mw : 0;
    add(terminal.bus, {.surplus_mw = made_mw, .spare_mw = made_mw, .drawn_mw = std::max(-made_mw, 0.0)});
  }
  return supplies;
}

}  // namespace tieline::grid
