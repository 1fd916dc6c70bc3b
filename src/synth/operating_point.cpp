// The operating point is made backwards. A linear estimate gives the voltages, and the branches are sized to its flows.
// Then loads, plants and compensators are given exactly the powers that those voltages imply.

#include <algorithm>
#include <numbers>

#include "synth/draft.hpp"
#include "synth/linear_model.hpp"

namespace tieline::synth {
namespace {

using grid::BusType;

constexpr double degrees_per_radian = 180 / std::numbers::pi;
constexpr double power_steps = 1e4;  // Per MW: the stored state balances to about 1e-6 pu.

/// Plants hold their voltage in proportion to their size, and buses without load have reactors or capacitor banks.
/// Those buses also get a shunt conductance, which later absorbs the estimate's error there.
std::vector<Support> plan_support(grid::Grid& grid, Random& random) {
  std::vector<Support> support(grid.buses.size());
  for (std::size_t index = 0; index < support.size(); ++index) {
    grid::Bus& bus = grid.buses[index];
    if (bus.pd_mw == 0 && bus.type == BusType::pq) {
      support[index] = {.firmness_pu = bus.base_kv / 35, .target = 0.015};
      bus.gs_mw = bus.base_kv / 1000;
    }
  }
  for (const grid::Generator& unit : grid.generators) {
    support[unit.bus].firmness_pu += 8 * unit.pmax_mw / grid.base_mva;
    support[unit.bus].target = random.between(0.025, 0.045);
  }
  return support;
}

/// Scales each area's plants to its load, losses and exports. Returns the net injections for the linear model.
std::vector<Complex> dispatch(Draft& draft, const LogVoltages& state, const std::vector<Complex>& allowance) {
  grid::Grid& grid = draft.grid;
  const auto per_unit = [&](grid::BusIndex bus) { return std::exp(-2 * state[bus].real()) / grid.base_mva; };
  std::vector<Complex> injections(grid.buses.size());
  std::vector<double> needed(draft.exports_mw.size());
  std::ranges::transform(draft.exports_mw, needed.begin(), [&](double mw) { return mw / grid.base_mva; });
  for (grid::BusIndex index = 0; index < std::ssize(grid.buses); ++index) {
    const grid::Bus& bus = grid.buses[index];
    injections[index] =
        -Complex(bus.pd_mw, bus.qd_mvar) * per_unit(index) - bus.gs_mw / grid.base_mva - allowance[index];
    needed[bus.area - 1] -= injections[index].real();
  }
  std::vector<double> offered(needed.size());
  for (const grid::Generator& unit : grid.generators) {
    offered[draft.area_of(unit.bus)] += unit.pg_mw * per_unit(unit.bus);
  }
  for (grid::Generator& unit : grid.generators) {
    const double scale = needed[draft.area_of(unit.bus)] / offered[draft.area_of(unit.bus)];
    unit.pg_mw *= scale;
    unit.pmax_mw *= scale;
    injections[unit.bus] += unit.pg_mw * per_unit(unit.bus);
  }
  return injections;
}

/// A branch with too large a drop, or a low voltage, gets heavier conductors or a larger core. Impedances end up
/// rounded.
void reinforce(Draft& draft, const LogVoltages& state, double load_scale) {
  std::vector<bool> fixed(draft.grid.branches.size());
  for (const Pocket& pocket : draft.pockets) {
    fixed[pocket.feeder] = fixed[pocket.standby] = true;
  }
  for (grid::Branch& branch : draft.grid.branches) {
    grid::Circuit& circuit = branch.circuit;
    const Complex d = drop(branch, state);
    const double sag = -std::min(state[branch.from].real(), state[branch.to].real());
    const double excess =
        std::max({std::abs(d.imag()) / 0.1, std::abs(d.real()) / 0.025, sag / 0.035}) / std::sqrt(load_scale);
    const double strength = fixed[branch.element - 1] ? 1 : std::clamp(std::ceil(2 * excess) / 2, 1.0, 6.0);
    circuit.r_pu = rounded(circuit.r_pu / strength, 1e6);
    circuit.x_pu = std::max(rounded(circuit.x_pu / strength, 1e6), 2e-4);
    circuit.b_pu = rounded(circuit.b_pu * std::sqrt(strength), 1e5);
    circuit.tap = rounded(circuit.tap, 1e3);
    circuit.ratings.a_mva *= std::sqrt(strength);
  }
}

LogVoltages plan_state(Draft& draft, const Options& options, Random& random) {
  const std::vector<Support> support = plan_support(draft.grid, random);
  LogVoltages state(draft.grid.buses.size());
  const auto estimate = [&](const LinearModel& model, const std::vector<Complex>& allowance) {
    state = model.estimate(dispatch(draft, state, allowance));
  };
  const std::vector<Complex> lossless(state.size());
  for (int sizing = 0; sizing < 2; ++sizing) {
    estimate(LinearModel(draft.grid, support), lossless);
    reinforce(draft, state, options.load_scale);
  }
  const LinearModel built(draft.grid, support);
  estimate(built, lossless);
  // Charging and losses move the voltages, which the allowance depends on, so it is booked twice.
  estimate(built, loss_allowance(draft.grid, state));
  estimate(built, loss_allowance(draft.grid, state));
  return state;
}

/// Rounds the state as the file will hold it, so that the powers derived from it fit the file.
void store_voltages(grid::Grid& grid, LogVoltages& state) {
  for (std::size_t index = 0; index < state.size(); ++index) {
    grid::Bus& bus = grid.buses[index];
    bus.vm_pu = rounded(std::exp(state[index].real()), 1e6);
    bus.va_deg = rounded(state[index].imag() * degrees_per_radian, 1e5);
    state[index] = {std::log(bus.vm_pu), bus.va_deg / degrees_per_radian};
  }
}

/// Rates each branch above its flow, some narrowly. Returns the MVA that each bus sends into its branches.
std::vector<Complex> rate_branches(Draft& draft, const LogVoltages& state, Random& random) {
  std::vector<Complex> sent_mva(state.size());
  for (grid::Branch& branch : draft.grid.branches) {
    const BranchFlow flow = branch_flow(branch, state);
    sent_mva[branch.from] += flow.from_pu * draft.grid.base_mva;
    sent_mva[branch.to] += flow.to_pu * draft.grid.base_mva;
    const double largest_pu = std::sqrt(std::max(std::norm(flow.from_pu), std::norm(flow.to_pu)));
    draft.flows_mva.push_back(rounded(largest_pu * draft.grid.base_mva, 1e2));
    const double needed_mva = draft.flows_mva.back() * random.between(1.05, 1.6);
    const double normal_mva = std::ceil(std::max(branch.circuit.ratings.a_mva, needed_mva));
    branch.circuit.ratings = {normal_mva, std::round(1.1 * normal_mva), std::round(1.2 * normal_mva)};
    if (random.chance(0.01)) {
      branch.circuit.ratings = {};
    }
  }
  return sent_mva;
}

void balance_bus(grid::Bus& bus, Complex sent_mva) {
  const double square = bus.vm_pu * bus.vm_pu;
  if (bus.pd_mw == 0) {
    bus.gs_mw = rounded(-sent_mva.real() / square, power_steps);
    bus.bs_mvar = rounded(sent_mva.imag() / square, power_steps);
  } else {
    bus.pd_mw = rounded(-sent_mva.real(), power_steps);
    bus.qd_mvar = rounded(-sent_mva.imag(), power_steps);
  }
}

/// The units of a plant are equal in output. `limited` puts them at the reactive limit on the side that they work on.
void balance_plant(grid::Bus& bus, std::span<grid::Generator> units, Complex sent_mva, bool limited, Random& random) {
  bus.pd_mw = rounded(bus.pd_mw, power_steps);
  bus.qd_mvar = rounded(bus.qd_mvar, power_steps);
  const Complex output = (sent_mva + Complex(bus.pd_mw, bus.qd_mvar)) / static_cast<double>(units.size());
  const double short_of_setpoint_pu = limited ? std::copysign(random.between(0.002, 0.015), output.imag()) : 0;
  const double reserve = random.between(0.03, 0.3);
  for (grid::Generator& unit : units) {
    const double capacity_mw = std::max(std::ceil(unit.pmax_mw / unit.pg_mw * output.real()), 1.0);
    unit.pg_mw = rounded(output.real(), power_steps);
    unit.qg_mvar = rounded(output.imag(), power_steps);
    unit.pmax_mw = capacity_mw;
    unit.pmin_mw = std::floor(0.2 * capacity_mw);
    unit.qmax_mvar = std::ceil(std::max(0.4 * capacity_mw, unit.qg_mvar + reserve * capacity_mw));
    unit.qmin_mvar = std::floor(std::min(-0.25 * capacity_mw, unit.qg_mvar - reserve * capacity_mw));
    unit.vg_pu = rounded(bus.vm_pu + short_of_setpoint_pu, 1e6);
    if (limited) {
      (output.imag() < 0 ? unit.qmin_mvar : unit.qmax_mvar) = unit.qg_mvar;
    }
  }
}

void balance_plants(grid::Grid& grid, const std::vector<Complex>& sent_mva, double limited_share, Random& random) {
  std::vector<std::span<grid::Generator>> plants;
  for (grid::Generator& unit : grid.generators) {
    const bool same_bus = !plants.empty() && plants.back()[0].bus == unit.bus;
    if (same_bus) {
      plants.back() = {plants.back().data(), plants.back().size() + 1};
    } else {
      plants.emplace_back(&unit, 1);
    }
  }
  random.shuffle(plants);
  double limited_left = std::ceil(limited_share * plants.size());
  for (const std::span<grid::Generator> units : plants) {
    grid::Bus& bus = grid.buses[units[0].bus];
    const bool limited = limited_left > 0 && bus.type != BusType::reference;
    limited_left -= limited ? 1 : 0;
    balance_plant(bus, units, sent_mva[units[0].bus], limited, random);
  }
}

}  // namespace

void set_operating_point(Draft& draft, const Options& options, Random& random) {
  LogVoltages state = plan_state(draft, options, random);
  store_voltages(draft.grid, state);
  const std::vector<Complex> sent_mva = rate_branches(draft, state, random);
  for (std::size_t index = 0; index < state.size(); ++index) {
    if (draft.grid.buses[index].type == BusType::pq) {
      balance_bus(draft.grid.buses[index], sent_mva[index]);
    }
  }
  balance_plants(draft.grid, sent_mva, options.limited_share, random);
}

}  // namespace tieline::synth
