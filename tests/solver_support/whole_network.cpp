#include "solver_support/whole_network.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <utility>

namespace tieline::solver::testing {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

void add_branch(const grid::Branch& branch, bool live, double base_mva, std::vector<WholeNetwork::Entry>& entries) {
  const grid::Circuit& circuit = branch.circuit;
  const LineModel line = line_model(circuit, base_mva);
  const Phasor series = live ? line.series : 0;
  const Phasor own = live ? series + Phasor(0, line.half_charging) : 0;
  const Phasor ratio = std::polar(circuit.tap, line.shift);
  entries.push_back({branch.from, branch.from, own / std::norm(ratio)});
  entries.push_back({branch.from, branch.to, -series / std::conj(ratio)});
  entries.push_back({branch.to, branch.from, -series / ratio});
  entries.push_back({branch.to, branch.to, own});
}

bool is_reference(const grid::Grid& grid, int bus) {
  return grid.buses[bus].type == grid::BusType::reference;
}

/// `running` are the island's units, in order.
void share_out(const grid::Grid& grid, const std::vector<int>& running, Physics physics, const Islands& islands,
               Slack& slack) {
  if (running.empty()) {
    return;
  }
  const int largest = std::ranges::max(running, {}, [&](int index) {
    return std::pair(std::ranges::count(islands.preferred_units, index), grid.generators[index].pmax_mw);
  });
  slack.reference = slack.reference < 0 ? grid.generators[largest].bus : slack.reference;
  if (physics.slack == SlackRule::reference) {
    const int first = std::ranges::min(running, {}, [&](int index) {
      return std::pair(!is_reference(grid, grid.generators[index].bus), grid.generators[index].bus);
    });
    const int taker = is_reference(grid, grid.generators[first].bus) ? first : largest;
    slack.sharers = {{taker, grid.generators[taker].bus, 1, infinity, infinity}};
    return;
  }
  for (const int index : running) {
    if (const grid::Generator& unit = grid.generators[index];
        (unit.pg_mw > 0 || is_reference(grid, unit.bus)) && unit.pmax_mw > 0) {
      slack.sharers.push_back({index, unit.bus, std::isinf(unit.pmax_mw) ? 10'000 : unit.pmax_mw,
                               std::max(0.0, unit.pmax_mw - unit.pg_mw) / central_base_mva,
                               std::max(0.0, unit.pg_mw - unit.pmin_mw) / central_base_mva});
    }
  }
}

std::vector<Slack> slacks_of(const grid::Grid& grid, Physics physics, const Islands& islands) {
  std::vector<Slack> slacks(islands.count());
  for (int bus = static_cast<int>(grid.buses.size()) - 1; bus >= 0; --bus) {
    if (islands.is_solved(bus) && is_reference(grid, bus)) {
      slacks[islands.of_bus[bus]].reference = bus;
    }
  }
  std::vector<std::vector<int>> running(slacks.size());
  for (int index = 0; index < std::ssize(grid.generators); ++index) {
    if (const grid::Generator& unit = grid.generators[index]; unit.in_service && islands.is_solved(unit.bus)) {
      running[islands.of_bus[unit.bus]].push_back(index);
    }
  }
  for (int island = 0; island < islands.count(); ++island) {
    slacks[island].island = island;
    share_out(grid, running[island], physics, islands, slacks[island]);
  }
  std::erase_if(slacks, [&](const Slack& slack) { return !islands.solved[slack.island]; });
  return slacks;
}

std::vector<WholeNetwork::Source> sources_of(const grid::Grid& grid, Physics physics, const Islands& islands) {
  std::vector<WholeNetwork::Source> sources;
  const auto add = [&](const auto& element, bool in_service, Phasor power_mva, bool regulates, double vm_pu) {
    WholeNetwork::Source source{element.bus, in_service && islands.is_solved(element.bus),
                                power_mva / central_base_mva};
    source.q_min = source.q_max = source.scheduled.imag();
    if (regulates) {
      source.set_point = vm_pu;
      source.q_min = physics.q_limits ? element.qmin_mvar / central_base_mva : -infinity;
      source.q_max = physics.q_limits ? element.qmax_mvar / central_base_mva : infinity;
    }
    sources.push_back(source);
  };
  for (const grid::Generator& unit : grid.generators) {
    add(unit, unit.in_service, {unit.pg_mw, unit.qg_mvar}, grid.buses[unit.bus].type != grid::BusType::pq, unit.vg_pu);
  }
  const std::vector<bool> running = running_terminals(grid, islands);
  for (std::size_t index = 0; index < running.size(); ++index) {
    const grid::DcTerminal& terminal = grid.dc_terminals[index];
    add(terminal, running[index], {terminal.p_mw, terminal.q_mvar}, terminal.vm_pu != 0, terminal.vm_pu);
  }
  return sources;
}

}  // namespace

LineModel line_model(const grid::Circuit& circuit, double base_mva) {
  const double scale = central_base_mva / base_mva;
  const Phasor impedance(scale * circuit.r_pu, scale * circuit.x_pu);
  return {1.0 / (std::abs(impedance) < 1e-7 ? Phasor(0, 1e-7) : impedance), circuit.b_pu / scale / 2,
          circuit.shift_deg / 180 * std::numbers::pi};
}

WholeNetwork::WholeNetwork(const grid::Grid& grid, Physics physics, Islands alive)
    : islands(std::move(alive)),
      sources(sources_of(grid, physics, islands)),
      slacks(slacks_of(grid, physics, islands)) {
  for (const grid::Branch& branch : grid.branches) {
    add_branch(branch, branch.circuit.in_service && islands.is_solved(branch.from) && islands.is_solved(branch.to),
               grid.base_mva, entries);
  }
  for (int index = 0; index < std::ssize(grid.buses); ++index) {
    const grid::Bus& bus = grid.buses[index];
    sites.push_back({islands.is_solved(index), Phasor(bus.pd_mw, bus.qd_mvar) / central_base_mva});
    entries.push_back({index, index, Phasor(bus.gs_mw, bus.bs_mvar) / central_base_mva});
  }
  for (const Source& source : sources) {
    Site& site = sites[source.bus];
    site.has_unit = true;
    if (source.runs) {
      site.scheduled += source.scheduled;
      site.q_min += source.q_min;
      site.q_max += source.q_max;
      site.set_point = site.set_point ? site.set_point : source.set_point;
    }
  }
}

bool WholeNetwork::is_balanced() const {
  return !slacks.empty() && std::ranges::none_of(slacks, [](const Slack& slack) { return slack.sharers.empty(); });
}

double WholeNetwork::spare(const std::vector<double>& totals) const {
  double least = infinity;
  for (const Slack& slack : slacks) {
    least = std::min(least, slack.headroom(totals[slack.island]) - std::abs(totals[slack.island]));
  }
  return least;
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

double Slack::headroom(double direction) const {
  double room = 0;
  for (const Sharer& sharer : sharers) {
    room += direction >= 0 ? sharer.up : sharer.down;
  }
  return room;
}

std::vector<Slack::Share> Slack::shares(double slack) const {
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
