#include "solver/lanes/tables.hpp"

#include <algorithm>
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

Tables::Coupling coupling(const Block& block, int column) {
  return {static_cast<float>(block.p_by_angle), static_cast<float>(block.p_by_magnitude),
          static_cast<float>(block.q_by_angle), static_cast<float>(block.q_by_magnitude), column};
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

Tables::Tables(const BaseSolution& base) : bus_count(base.network.bus_count()), node_count(base.network.node_count()) {
  voltages.reserve(node_count);
  for (int position = 0; position < node_count; ++position) {
    const Node node = base.factors.pattern().node_at(position);
    voltages.push_back(base.network.energised[node] != 0
                           ? Voltage{std::polar(base.state.vm[node], base.state.va[node]), 1 / base.state.vm[node]}
                           : Voltage{1, 1});
  }
  add_equations(base);
  add_factors(base);
  add_limits(base);
}

void Tables::add_equations(const BaseSolution& base) {
  const Network& network = base.network;
  const Pattern& pattern = base.factors.pattern();
  equations.resize(node_count);

  std::vector<std::pair<int, Admittance>> mutual;
  mutual.reserve(2 * network.lines.size());
  for (const Line& line : network.lines) {
    if (line.live) {
      const int from = pattern.position_of(line.from);
      const int to = pattern.position_of(line.to);
      equations[from].self_admittance += line.y_ff;
      equations[to].self_admittance += line.y_tt;
      mutual.push_back({from, {line.y_ft, to}});
      mutual.push_back({to, {line.y_tf, from}});
    }
  }
  admittances = by_row(node_count, mutual);

  std::vector<std::pair<int, Share>> sharing;
  for (const Unit& unit : network.units) {
    if (unit.running && unit.weight > 0) {
      sharing.push_back({pattern.position_of(unit.bus), {unit.weight, -unit.room_down, unit.room_up}});
      ++equations[sharing.back().first].share_count;
    }
  }
  shares = by_row(bus_count, sharing).entries;

  for (int position = 0; position < bus_count; ++position) {
    const Node node = pattern.node_at(position);
    if (network.energised[node] != 0) {
      const Bus& bus = network.buses[node];
      equations[position].self_admittance += bus.shunt;
      equations[position].fixed = bus.load - (bus.plant.regulates ? bus.plant.scheduled.real() : bus.plant.scheduled);
      if (bus.plant.regulates) {
        add_regulator(base, node);
      }
    }
  }
  const std::size_t padded = (regulators.size() + most_lanes - 1) / most_lanes * most_lanes;
  lowest.resize(padded, -unbounded);
  highest.resize(padded, unbounded);
}

void Tables::add_regulator(const BaseSolution& base, Node bus) {
  const Plant& plant = base.network.buses[bus].plant;
  const int position = base.factors.pattern().position_of(bus);
  Equation& equation = equations[position];
  const double stiffness = std::clamp(std::abs(equation.self_admittance), least_stiffness_pu, most_stiffness_pu);
  Regulator regulator{bus, position, base.state.modes[bus], stiffness, plant.set_point};

  if (regulator.mode == Mode::holding) {
    const Complex voltage = voltages[position].base;
    const EndFlow own = end_flow(equation.self_admittance, 0, voltage, voltage);
    regulator.base_q = own.power.imag() + equation.fixed.imag();
    Pair by_own{0, own.by_near.q_by_magnitude};
    for (const Admittance& entry : admittances[position]) {
      const EndFlow flow = end_flow(0, entry.value, voltage, voltages[entry.column].base);
      regulator.base_q += flow.power.imag();
      by_own = {by_own.p + flow.by_near.q_by_angle, by_own.q + flow.by_near.q_by_magnitude};
      outputs.entries.push_back(
          {static_cast<float>(flow.by_far.q_by_angle), static_cast<float>(flow.by_far.q_by_magnitude), entry.column});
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
  equation.plant = static_cast<int>(regulators.size());
  regulators.push_back(regulator);
}

void Tables::add_factors(const BaseSolution& base) {
  const Pattern& pattern = base.factors.pattern();
  const auto blocks = base.factors.blocks();
  std::vector<Pair> by_slack(node_count);
  for (Node bus = 0; bus < bus_count; ++bus) {
    by_slack[bus].p = base.p_by_slack[bus];
  }
  base.factors.forward(by_slack);

  lower.entries.reserve(blocks.size() / 2);
  upper.entries.reserve(blocks.size() / 2);
  pivots.reserve(bus_count);
  for (int position = 0; position < node_count; ++position) {
    const int diagonal = pattern.lower_ends()[position];
    for (int slot = pattern.row_starts()[position]; slot < diagonal; ++slot) {
      lower.entries.push_back(coupling(blocks[slot], pattern.columns()[slot]));
    }
    lower.close_row();
    if (position < bus_count) {
      const Pair& slack = by_slack[pattern.node_at(position)];
      pivots.push_back(
          {coupling(blocks[diagonal], position), static_cast<float>(slack.p), static_cast<float>(slack.q)});
      for (int slot = diagonal + 1; slot < pattern.row_starts()[position + 1]; ++slot) {
        upper.entries.push_back(coupling(blocks[slot], pattern.columns()[slot]));
      }
      upper.close_row();
    }
  }
}

void Tables::add_limits(const BaseSolution& base) {
  const Pattern& pattern = base.factors.pattern();
  const auto squared = [](double value) { return std::copysign(value * value, value); };
  std::vector<std::pair<int, RatedLine>> rated;
  rated.reserve(base.network.lines.size());
  for (int index = 0; index < std::ssize(base.network.lines); ++index) {
    const Line& line = base.network.lines[index];
    if (line.live && std::isfinite(base.thresholds.flow_pu[index])) {
      const int from = pattern.position_of(line.from);
      const int to = pattern.position_of(line.to);
      const double far_end = index < base.network.branch_count ? 1 : 0;
      rated.push_back({std::min(from, to),
                       {index, from, to, line.y_ff, line.y_ft, far_end * line.y_tf, far_end * line.y_tt,
                        squared(base.thresholds.flow_pu[index])}});
    }
  }
  rated_lines = by_row(bus_count, rated).entries;

  bands.reserve(bus_count);
  for (int position = 0; position < bus_count; ++position) {
    const Node bus = pattern.node_at(position);
    bands.push_back(base.network.energised[bus] != 0
                        ? Band{squared(base.thresholds.vm_low[bus]), squared(base.thresholds.vm_high[bus])}
                        : Band{0, unbounded});
  }
}

}  // namespace tieline::solver
