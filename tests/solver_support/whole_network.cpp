#include "solver_support/whole_network.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <tuple>

namespace tieline::solver::testing {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

std::vector<bool> heaviest_island(const grid::Grid& grid, const std::vector<bool>& allowed) {
  const int count = static_cast<int>(grid.buses.size());
  std::vector<std::vector<int>> neighbours(count);
  for (const grid::Branch& branch : grid.branches) {
    if (branch.circuit.in_service) {
      neighbours[branch.from].push_back(branch.to);
      neighbours[branch.to].push_back(branch.from);
    }
  }
  std::vector<double> largest(count, -infinity);
  for (const grid::Generator& unit : grid.generators) {
    largest[unit.bus] = std::max(largest[unit.bus], unit.in_service ? unit.pmax_mw : -infinity);
  }
  std::vector<bool> taken(count);
  const auto take = [&](int bus, std::vector<int>& island) {
    if (!taken[bus] && grid.buses[bus].type != grid::BusType::isolated && (allowed.empty() || allowed[bus])) {
      taken[bus] = true;
      island.push_back(bus);
    }
  };
  std::vector<int> best;
  std::tuple best_rank(-infinity, false, -infinity);
  for (int first = 0; first < count; ++first) {
    std::vector<int> island;
    std::tuple rank(0.0, false, -infinity);
    auto& [load, has_reference, p_max] = rank;
    take(first, island);
    for (std::size_t next = 0; next < island.size(); ++next) {
      const int bus = island[next];
      load += grid.buses[bus].pd_mw;
      has_reference = has_reference || grid.buses[bus].type == grid::BusType::reference;
      p_max = std::max(p_max, largest[bus]);
      for (const int other : neighbours[bus]) {
        take(other, island);
      }
    }
    if (!island.empty() && rank > best_rank) {
      best_rank = rank;
      best = std::move(island);
    }
  }
  std::vector<bool> energised(count);
  for (const int bus : best) {
    energised[bus] = true;
  }
  return energised;
}

void add_branch(const grid::Branch& branch, bool live, std::vector<WholeNetwork::Entry>& entries) {
  const grid::Circuit& circuit = branch.circuit;
  const Phasor impedance(circuit.r_pu, circuit.x_pu);
  const Phasor series = live ? 1.0 / (std::abs(impedance) < 1e-7 ? Phasor(0, 1e-7) : impedance) : 0;
  const Phasor own = live ? series + Phasor(0, circuit.b_pu / 2) : 0;
  const Phasor ratio = std::polar(circuit.tap, circuit.shift_deg / 180 * std::numbers::pi);
  entries.push_back({branch.from, branch.from, own / std::norm(ratio)});
  entries.push_back({branch.from, branch.to, -series / std::conj(ratio)});
  entries.push_back({branch.to, branch.from, -series / ratio});
  entries.push_back({branch.to, branch.to, own});
}

std::vector<WholeNetwork::Sharer> sharers_of(const grid::Grid& grid, const std::vector<int>& running, Physics physics) {
  std::vector<WholeNetwork::Sharer> sharers;
  if (physics.slack == SlackRule::reference && !running.empty()) {
    const int taker = std::ranges::max(running, {}, [&](int index) {
      const grid::Generator& unit = grid.generators[index];
      const bool at_reference = grid.buses[unit.bus].type == grid::BusType::reference;
      return std::tuple(at_reference, at_reference ? 0 : unit.pmax_mw, -grid.buses[unit.bus].area);
    });
    return {{taker, grid.generators[taker].bus, 1, infinity, infinity}};
  }
  for (const int index : running) {
    if (const grid::Generator& unit = grid.generators[index]; unit.pg_mw > 0 && unit.pmax_mw > 0) {
      sharers.push_back({index, unit.bus, std::isinf(unit.pmax_mw) ? 10'000 : unit.pmax_mw,
                         std::max(0.0, unit.pmax_mw - unit.pg_mw) / grid.base_mva,
                         std::max(0.0, unit.pg_mw - unit.pmin_mw) / grid.base_mva});
    }
  }
  return sharers;
}

}  // namespace

grid::Grid without(grid::Grid grid, const grid::Outage& outage) {
  for (const int branch : outage.branches) {
    grid.branches[branch].circuit.in_service = false;
  }
  for (const int generator : outage.generators) {
    grid.generators[generator].in_service = false;
  }
  return grid;
}

WholeNetwork::WholeNetwork(const grid::Grid& grid, Physics physics, const std::vector<bool>& allowed) {
  const std::vector<bool> energised = heaviest_island(grid, allowed);
  for (const grid::Branch& branch : grid.branches) {
    add_branch(branch, branch.circuit.in_service && energised[branch.from] && energised[branch.to], entries);
  }
  for (int index = 0; index < std::ssize(grid.buses); ++index) {
    const grid::Bus& bus = grid.buses[index];
    sites.push_back({energised[index], Phasor(bus.pd_mw, bus.qd_mvar) / grid.base_mva});
    entries.push_back({index, index, Phasor(bus.gs_mw, bus.bs_mvar) / grid.base_mva});
    if (energised[index] && bus.type == grid::BusType::reference &&
        (reference < 0 || bus.area < grid.buses[reference].area)) {
      reference = index;
    }
  }
  for (const grid::DcTerminal& terminal : grid.dc_terminals) {
    sites[terminal.bus].load -= terminal.in_service ? Phasor(terminal.p_mw, terminal.q_mvar) / grid.base_mva : 0;
  }
  std::vector<int> running;
  for (int index = 0; index < std::ssize(grid.generators); ++index) {
    sites[grid.generators[index].bus].has_unit = true;
    if (const grid::Generator& unit = grid.generators[index]; unit.in_service && energised[unit.bus]) {
      running.push_back(index);
      Site& site = sites[unit.bus];
      site.scheduled += Phasor(unit.pg_mw, unit.qg_mvar) / grid.base_mva;
      site.q_min += physics.q_limits ? unit.qmin_mvar / grid.base_mva : -infinity;
      site.q_max += physics.q_limits ? unit.qmax_mvar / grid.base_mva : infinity;
      if (!site.set_point && grid.buses[unit.bus].type != grid::BusType::pq) {
        site.set_point = unit.vg_pu;
      }
    }
  }
  sharers = sharers_of(grid, running, physics);
  if (reference < 0 && !running.empty()) {
    const auto size_of = [&](int index) {
      return std::pair(grid.generators[index].pmax_mw, -grid.buses[grid.generators[index].bus].area);
    };
    reference = grid.generators[std::ranges::max(running, {}, size_of)].bus;
  }
}

std::vector<Phasor> WholeNetwork::generation(const std::vector<Phasor>& voltages) const {
  std::vector<Phasor> powers(sites.size());
  for (const auto& [row, column, admittance] : entries) {
    powers[row] += admittance * voltages[column];
  }
  for (std::size_t bus = 0; bus < sites.size(); ++bus) {
    powers[bus] = sites[bus].energised ? voltages[bus] * std::conj(powers[bus]) + sites[bus].load : 0;
  }
  return powers;
}

std::pair<Phasor, Phasor> WholeNetwork::flows(int branch, const std::vector<Phasor>& voltages) const {
  const auto end = [&](const Entry& a, const Entry& b) {
    return voltages[a.row] * std::conj(a.admittance * voltages[a.column] + b.admittance * voltages[b.column]);
  };
  return {end(entries[4 * branch], entries[4 * branch + 1]), end(entries[4 * branch + 2], entries[4 * branch + 3])};
}

double WholeNetwork::headroom(double direction) const {
  double room = 0;
  for (const Sharer& sharer : sharers) {
    room += direction >= 0 ? sharer.up : sharer.down;
  }
  return room;
}

std::vector<WholeNetwork::Share> WholeNetwork::shares(double slack) const {
  const auto room = [&](std::size_t index) { return slack >= 0 ? sharers[index].up : sharers[index].down; };
  std::vector<std::size_t> order;
  double all_weight = 0;
  for (const Sharer& sharer : sharers) {
    order.push_back(order.size());
    all_weight += sharer.weight;
  }
  std::ranges::sort(order, {}, [&](std::size_t index) { return room(index) / sharers[index].weight; });
  const double beyond = std::abs(slack) - headroom(slack);
  std::vector<Share> shares(sharers.size());
  double left = std::abs(slack);
  double weight = all_weight;
  for (const std::size_t index : order) {
    const double own = sharers[index].weight;
    if (beyond >= 0) {
      shares[index] = {room(index) + beyond * own / all_weight, own / all_weight};
    } else if (left * own / weight >= room(index)) {
      shares[index] = {room(index), 0};
      left -= room(index);
      weight -= own;
    } else {
      shares[index] = {left * own / weight, own / weight};
    }
    shares[index].move = std::copysign(shares[index].move, slack);
  }
  return shares;
}

}  // namespace tieline::solver::testing
