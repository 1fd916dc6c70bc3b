#include "solver/lanes/tables.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "solver/lanes/kernels.hpp"

namespace tieline::solver {
namespace {

constexpr float unbounded = std::numeric_limits<float>::infinity();

/// Scaled by at least the first, the interior tolerance keeps a voltage within the setpoint tolerance.
constexpr double least_stiffness_pu = interior_tolerance_pu / set_point_tolerance_pu;
constexpr double most_stiffness_pu = 1e4;

Tables::SingleBlock single(const Block& block) {
  return {static_cast<float>(block.p_by_angle), static_cast<float>(block.p_by_magnitude),
          static_cast<float>(block.q_by_angle), static_cast<float>(block.q_by_magnitude)};
}

double squared(double value) {
  return std::copysign(value * value, value);
}

/// `y` is near by near, near by far, far by near and far by far. At an end whose voltage is at most v, the flow is at
/// most v (|leg| v + |mutual| |voltage across|).
float calm_squared(const std::array<Complex, 4>& y, double threshold_pu, double near_vm, double far_vm) {
  if (y[1] != y[2]) {
    return -1;
  }
  const auto spare_current = [&](Complex leg, double base_vm) {
    const double vm = highest_swell * base_vm;
    return threshold_pu / vm - std::sqrt(std::norm(leg)) * vm;
  };
  constexpr double rounding = 1 - 1e-6;
  const double spare = std::min(spare_current(y[0] + y[1], near_vm), spare_current(y[3] + y[2], far_vm));
  return static_cast<float>(rounding * squared(spare) / std::norm(y[1]));
}

/// Groups `items`, each a row and an entry, by row.
template <typename Entry>
Rows<Entry> by_row(int row_count, const std::vector<std::pair<int, Entry>>& items) {
  Rows<Entry> rows{std::vector<int>(row_count + 1), std::vector<Entry>(items.size())};
  for (const auto& item : items) {
    ++rows.starts[item.first + 1];
  }
  std::partial_sum(rows.starts.begin(), rows.starts.end(), rows.starts.begin());
  std::vector<int> next = rows.starts;
  for (const auto& [row, entry] : items) {
    rows.entries[next[row]++] = entry;
  }
  return rows;
}

}  // namespace

EndFlow end_flow(Complex y_near, Complex y_far, Complex v_near, Complex v_far) {
  const Complex own = std::norm(v_near) * std::conj(y_near);
  const Complex across = v_near * std::conj(y_far * v_far);
  const Complex by_near = (2.0 * own + across) / std::sqrt(std::norm(v_near));
  const Complex by_far = across / std::sqrt(std::norm(v_far));
  return {own + across,
          {-across.imag(), by_near.real(), across.real(), by_near.imag()},
          {across.imag(), by_far.real(), -across.real(), by_far.imag()}};
}

Tables::Tables(const BaseSolution& base)
    : bus_count(base.network.bus_count()), node_count(base.network.node_count()), vertices(node_count) {
  add_vertices(base);
  add_couplings(base);
  add_lines_and_plants(base);
}

void Tables::add_vertices(const BaseSolution& base) {
  const Pattern& pattern = base.factors.pattern();
  std::vector<Pair> by_slack(node_count);
  for (Node bus = 0; bus < bus_count; ++bus) {
    by_slack[bus].p = base.p_by_slack[bus];
  }
  base.factors.forward(by_slack);

  for (int position = node_count - 1; position >= 0; --position) {
    const Node node = pattern.node_at(position);
    const bool energised = base.network.energised[node] != 0;
    Vertex& vertex = vertices[position];
    vertex.level = position - bus_count;
    vertex.high_squared = unbounded;
    if (energised) {
      vertex.voltage = std::polar(base.state.vm[node], base.state.va[node]);
      vertex.inverse_magnitude = static_cast<float>(1 / base.state.vm[node]);
    }
    if (position < bus_count) {
      const int diagonal = pattern.lower_ends()[position];
      if (diagonal + 1 < pattern.row_starts()[position + 1] && pattern.columns()[diagonal + 1] < bus_count) {
        vertex.parent = pattern.columns()[diagonal + 1];
      }
      vertex.level = vertex.parent < 0 ? tie_count() : vertices[vertex.parent].level + 1;
      vertex.inverse_pivot = single(base.factors.blocks()[diagonal]);
      vertex.slack_angle = static_cast<float>(by_slack[node].p);
      vertex.slack_magnitude = static_cast<float>(by_slack[node].q);
    }
    if (position < bus_count && energised) {
      const Bus& bus = base.network.buses[node];
      vertex.shunt = bus.shunt;
      vertex.fixed = bus.load - (bus.plant.regulates ? bus.plant.scheduled.real() : bus.plant.scheduled);
      vertex.low_squared = squared(std::max(base.thresholds.vm_low[node], deepest_sag * base.state.vm[node]));
      vertex.high_squared = squared(std::min(base.thresholds.vm_high[node], highest_swell * base.state.vm[node]));
    }
    level_count = std::max(level_count, vertex.level + 1);
  }
}

void Tables::add_couplings(const BaseSolution& base) {
  const Pattern& pattern = base.factors.pattern();
  const auto blocks = base.factors.blocks();
  couplings.entries.reserve(blocks.size() / 2);
  std::vector<int> next_lower(pattern.row_starts().begin(), pattern.row_starts().end());
  for (int position = 0; position < bus_count; ++position) {
    for (int slot = pattern.lower_ends()[position] + 1; slot < pattern.row_starts()[position + 1]; ++slot) {
      const int above = pattern.columns()[slot];
      couplings.entries.push_back({single(blocks[slot]), single(blocks[next_lower[above]++]), vertices[above].level});
    }
    couplings.close_row();
  }
}

void Tables::add_lines_and_plants(const BaseSolution& base) {
  const Network& network = base.network;
  const Pattern& pattern = base.factors.pattern();
  std::vector<std::pair<int, Link>> listed;
  std::vector<std::pair<int, LinkDetail>> details;
  std::vector<std::pair<int, Reach>> at_plants;
  listed.reserve(network.lines.size());
  details.reserve(network.lines.size());
  const auto add_end = [&](int index, Node node, int far, const std::array<Complex, 4>& y) {
    const int near = pattern.position_of(node);
    vertices[near].shunt += y[0] + y[1];
    if (near < far) {
      const double threshold_pu = base.thresholds.flow_pu[index];
      listed.push_back({near,
                        {y[1], calm_squared(y, threshold_pu, base.state.vm[node], base.state.vm[pattern.node_at(far)]),
                         vertices[far].level}});
      details.push_back({near, {y[0], y[2], y[3], squared(threshold_pu), index}});
    }
    if (node < bus_count && network.buses[node].plant.regulates) {
      at_plants.push_back({near, {y[0], y[1], far}});
    }
  };
  for (int index = 0; index < std::ssize(network.lines); ++index) {
    if (const Line& line = network.lines[index]; line.live) {
      add_end(index, line.from, pattern.position_of(line.to), {line.y_ff, line.y_ft, line.y_tf, line.y_tt});
      add_end(index, line.to, pattern.position_of(line.from), {line.y_tt, line.y_tf, line.y_ft, line.y_ff});
    }
  }
  links = by_row(bus_count, listed);
  link_details = by_row(bus_count, details).entries;

  std::vector<std::pair<int, Share>> sharing;
  for (const Unit& unit : network.units) {
    if (unit.running && unit.weight > 0) {
      sharing.push_back({pattern.position_of(unit.bus), {unit.weight, -unit.room_down, unit.room_up}});
    }
  }
  shares = by_row(bus_count, sharing);

  const Rows<Reach> reaches = by_row(bus_count, at_plants);
  for (int position = 0; position < bus_count; ++position) {
    const Node bus = pattern.node_at(position);
    if (network.energised[bus] != 0 && network.buses[bus].plant.regulates) {
      add_regulator(base, position, reaches[position]);
    }
  }
  const std::size_t padded = (regulators.size() + most_lanes - 1) / most_lanes * most_lanes;
  lowest.resize(padded, -unbounded);
  highest.resize(padded, unbounded);
}

void Tables::add_regulator(const BaseSolution& base, int position, std::span<const Reach> lines) {
  const Node bus = base.factors.pattern().node_at(position);
  const Plant& plant = base.network.buses[bus].plant;
  Vertex& vertex = vertices[position];
  Complex self_admittance = base.network.buses[bus].shunt;
  for (const Reach& line : lines) {
    self_admittance += line.near_by_near;
  }
  double stiffness = std::clamp(std::sqrt(std::norm(self_admittance)), least_stiffness_pu, most_stiffness_pu);
  // A report puts the bus exactly at its setpoint and keeps the X-nodes, which must not change the flow of a stiff tie.
  for (const Reach& line : lines) {
    stiffness = std::max(stiffness, line.far >= bus_count ? std::sqrt(std::norm(line.near_by_far)) : 0);
  }
  Regulator regulator{bus, position, base.state.modes[bus], stiffness, plant.set_point};

  if (regulator.mode == Mode::holding) {
    const EndFlow own = end_flow(self_admittance, 0, vertex.voltage, vertex.voltage);
    regulator.base_q = own.power.imag() + vertex.fixed.imag();
    Pair by_own{0, own.by_near.q_by_magnitude};
    for (const Reach& line : lines) {
      const EndFlow flow = end_flow(0, line.near_by_far, vertex.voltage, vertices[line.far].voltage);
      regulator.base_q += flow.power.imag();
      by_own = {by_own.p + flow.by_near.q_by_angle, by_own.q + flow.by_near.q_by_magnitude};
      outputs.entries.push_back(
          {static_cast<float>(flow.by_far.q_by_angle), static_cast<float>(flow.by_far.q_by_magnitude), line.far});
    }
    outputs.entries.push_back({static_cast<float>(by_own.p), static_cast<float>(by_own.q), position});
    lowest.push_back(static_cast<float>(plant.q_min - regulator.base_q));
    highest.push_back(static_cast<float>(plant.q_max - regulator.base_q));
  } else {
    const bool at_max = regulator.mode == Mode::at_q_max;
    const bool no_range = plant.q_min >= plant.q_max;
    regulator.base_q = at_max ? plant.q_max : plant.q_min;
    regulator.base_output = stiffness * (base.state.vm[bus] - plant.set_point);
    outputs.entries.push_back({0, static_cast<float>(stiffness), position});
    lowest.push_back(at_max || no_range ? -unbounded : 0);
    highest.push_back(at_max && !no_range ? 0 : unbounded);
  }
  outputs.close_row();
  vertex.plant = static_cast<int>(regulators.size());
  regulators.push_back(regulator);
}

}  // namespace tieline::solver
