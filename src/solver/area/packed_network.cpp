#include "solver/area/packed_network.hpp"

#include <cmath>
#include <limits>
#include <numbers>
#include <ranges>

namespace tieline::solver {
namespace {

/// A switch of less than the least impedance. Its rounding is excused at its own ends, and loosens no other bus.
bool is_short(const Network& network, const Line& line) {
  return line.is_switch && std::abs(line.y_ft.imag()) * least_impedance_of(network) > 2;
}

void add_lines(const Network& network, PackedNetwork& packed) {
  double largest_square = 1;
  for (int index = 0; index < std::ssize(network.lines); ++index) {
    if (const Line& line = network.lines[index]; line.live) {
      packed.ends[index] = {line.from, line.to};
      packed.y_ft[index] = line.y_ft;
      if (line.y_tf != line.y_ft) {
        packed.asymmetries.emplace_back(index, line.y_tf - line.y_ft);
      }
      packed.own[line.from] += line.y_ff;
      packed.own[line.to] += line.y_tt;
      packed.to_ground[line.from] += line.y_ff + line.y_ft;
      packed.to_ground[line.to] += line.y_tt + line.y_ft;
      largest_square = std::max(
          largest_square, is_short(network, line) ? std::pow(least_impedance_of(network), -2) : std::norm(line.y_tt));
      if (std::abs(line.shift_rad) > std::numbers::pi / 4) {
        packed.shifting_lines.push_back(index);
      }
    }
  }
  packed.largest_admittance_pu = std::sqrt(largest_square);
}

void add_bays(const Network& network, PackedNetwork& packed) {
  constexpr double stiff_pu = 1e5;
  constexpr int fewest_bays = 32;
  const auto is_stiff = [](const Line& line) { return line.live && std::norm(line.y_ft) > stiff_pu * stiff_pu; };
  if (packed.largest_admittance_pu < stiff_pu) {
    return;
  }
  auto links = std::span(network.lines).first(network.branch_count) | std::views::filter(is_stiff);
  std::vector<int> counts(network.bus_count());
  for (const Line& link : links) {
    ++counts[link.from];
    ++counts[link.to];
  }
  for (const Line& link : links) {
    const auto [node, busbar] = std::minmax(link.from, link.to, [&](Node a, Node b) { return counts[a] < counts[b]; });
    if (counts[busbar] >= fewest_bays || is_short(network, link)) {
      packed.bays.push_back({node, busbar, 4 * std::numeric_limits<double>::epsilon() * std::abs(link.y_ft)});
    }
  }
}

void add_buses(const Layout& layout, const Network& network, PackedNetwork& packed) {
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    const Bus& given = network.buses[bus];
    packed.own[bus] += given.shunt;
    packed.to_ground[bus] += given.shunt;
    packed.demand[bus] = given.load - Complex(0, given.plant.scheduled.imag());
    if (given.current != 0.0) {
      packed.currents.resize(network.node_count());
      packed.currents[bus] = given.current;
    }
    if (network.energised[bus] == 0 && !given.plant.regulates) {
      packed.dark_buses.push_back(bus);
    } else if (given.plant.regulates) {
      const auto [first, end] = layout.end_ranges[layout.pattern->position_of(bus)];
      auto& couplings = packed.regulators_couplings;
      couplings.insert(couplings.end(), packed.couplings.begin() + first, packed.couplings.begin() + end);
      packed.regulators.push_back({bus, static_cast<int>(couplings.size()), given.load.imag(), given.plant});
    }
  }
  for (const Unit& unit : network.units) {
    if (unit.running) {
      packed.demand[unit.bus] -= unit.scheduled.real();
      if (unit.weight != 0 || unit.spread != 0) {
        packed.sharing_units.push_back(unit);
      }
    }
  }
}

}  // namespace

PackedNetwork::PackedNetwork(const Layout& layout, const Network& network)
    : AdmittanceRows{.own = std::vector<Complex>(network.node_count())},
      ends(network.lines.size()),
      y_ft(ends.size()),
      to_ground(own.size()),
      demand(network.bus_count()),
      impedance(network) {
  add_lines(network, *this);
  add_bays(network, *this);
  couplings.reserve(layout.ends.size());
  std::vector<Complex> y_tf = y_ft;
  for (const auto& [line, difference] : asymmetries) {
    y_tf[line] = network.lines[line].y_tf;
  }
  const std::array by_direction{y_tf.data(), y_ft.data()};
  for (const Layout::End& end : layout.ends) {
    couplings.push_back({by_direction[end.is_from ? 1 : 0][end.line], end.far, end.slot});
  }
  add_buses(layout, network, *this);
}

std::vector<Complex> PackedNetwork::node_powers(std::span<const Complex> voltages) const {
  std::vector<Complex> sums(own.size());
  // A stiff link's admittance times a whole voltage would be rounded by more than a bus with many lines can bear.
  for (std::size_t line = 0; line < ends.size(); ++line) {
    const auto [from, to] = ends[line];
    const Complex through = y_ft[line] * (voltages[to] - voltages[from]);
    sums[from] += through;
    sums[to] -= through;
  }
  for (const auto& [line, difference] : asymmetries) {
    sums[ends[line].to] += difference * voltages[ends[line].from];
  }
  for (std::size_t node = 0; node < own.size(); ++node) {
    sums[node] = voltages[node] * std::conj(sums[node] + to_ground[node] * voltages[node]);
  }
  for (std::size_t node = 0; node < currents.size(); ++node) {
    sums[node] += currents[node] * std::sqrt(std::norm(voltages[node]));
  }
  return sums;
}

BorderedLu::RowFiller jacobian_rows(const Layout& layout, const Network& network, const AdmittanceRows& packed,
                                    const State& state, std::span<const Complex> voltages, std::optional<Node> anchor,
                                    std::span<const Pair> residuals) {
  return [&layout, &network, &packed, &state, voltages, anchor, residuals](int position, std::span<Block> blocks) {
    const Node node = layout.pattern->node_at(position);
    const bool is_bus = node < network.bus_count();
    // A bus that is holding its voltage has no equation for Q.
    const double holding = is_bus && is_held(state, node) ? 1 : 0;
    const double free = 1 - holding;
    const auto [first, end] = layout.end_ranges[position];
    const Complex near = voltages[node];
    Complex mutuals;
    Complex own = packed.own[node];
    for (auto [admittance, far, slot] : std::span(packed.couplings).first(end).subspan(first)) {
      if (admittance.imag() < 0) [[unlikely]] {
        own -= detuned(admittance) - admittance;
        admittance = detuned(admittance);
      }
      const Complex mutual = near * std::conj(admittance * voltages[far]);
      const Complex by_far = mutual / state.vm[far];
      Block& block = blocks[slot];
      block.p_by_angle += mutual.imag();
      block.p_by_magnitude += by_far.real();
      block.q_by_angle -= free * mutual.real();
      block.q_by_magnitude += free * by_far.imag();
      mutuals += mutual;
    }
    const double vm = state.vm[node];
    const Complex residual = is_bus && !residuals.empty() ? Complex(residuals[node].p, residuals[node].q) : 0;
    const Complex by_near = 2 * vm * std::conj(own) + (mutuals - residual) / vm + packed.current_at(node);
    Block& block = blocks[layout.pattern->diagonal_slots()[position]];
    block.p_by_angle -= mutuals.imag();
    block.p_by_magnitude += by_near.real();
    block.q_by_angle += free * mutuals.real();
    block.q_by_magnitude += free * by_near.imag() + holding;
    if (is_bus && network.energised[node] == 0) {
      block = {1, 0, 0, free};
    }
    if (node == anchor) {
      block.p_by_angle += 1 + 2 * std::abs(block.p_by_angle);
    }
  };
}

}  // namespace tieline::solver
