#include "solver/batch/sweep_tables.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "solver/batch/tables.hpp"

namespace tieline::solver {
namespace {

constexpr double unit_rounding = 0x1p-24;
/// What the terms of S0 may take of the rounding. The lines' have the rest.
constexpr double own_share = 0.2;
/// For the rounding of the tests themselves. A calm bus has |u| <= 1.
constexpr double growth_rounding = 2e-6;
constexpr double across_rounding = 1 - 1e-3;

double size_of(Complex value) {
  return std::sqrt(std::norm(value));
}

class Builder {
 public:
  Builder(const Tables& tables, SweepTables& sweep)
      : tables_(tables), base_(tables.base), order_(tables.evaluation), sweep_(sweep) {}

  void build() {
    sweep_.equations.resize(tables_.bus_count);
    sweep_.mutuals.resize(tables_.mutuals.size());
    sweep_.currents.resize(tables_.currents.size());
    sweep_.clear_squares.assign(tables_.mutuals.size(), std::numeric_limits<float>::infinity());
    sweep_.arrivals.reserve(tables_.bus_count);
    for (const int position : order_.arrivals) {
      sweep_.arrivals.push_back({position, tables_.arrivals[sweep_.arrivals.size()].inverse_magnitude});
    }
    for (int equation = 0; const EvaluationOrder::Stage& stage : order_.stages) {
      for (; equation < stage.equations; ++equation) {
        const int first_share = static_cast<int>(sweep_.shares.size());
        add_equation(equation);
        if (equation >= stage.loads) {
          const int position = order_.equations[equation].position;
          sweep_.shares.resize(std::max<std::size_t>(sweep_.shares.size(), first_share + 1));
          sweep_.stations.push_back({tables_.plant_at[position], tables_.groups.member_at[position], first_share,
                                     static_cast<int>(sweep_.shares.size())});
        }
      }
    }
    for (int line = 0; line < std::ssize(base_.network.lines); ++line) {
      if (base_.network.lines[line].live) {
        add_limits(line);
      }
    }
    sweep_.limited_lines = by_row(static_cast<int>(tables_.mutuals.size()), limited_);
  }

 private:
  void add_equation(int index) {
    const auto [position, arrival] = order_.equations[index];
    const Tables::Arrival& bus = tables_.arrivals[arrival];
    const double rounding_pu =
        batch::sweep_rounding_pu * tables_.impedance.tolerated_share(tables_.solves.node_at[position]);
    const int first = order_.neighbours.starts[index];
    const int degree = order_.neighbours.starts[index + 1] - first;
    // Each term passes through so many roundings, and |1 + u| < 1.1. Cauchy and Schwarz then bound the terms' sum.
    const double most_flows_pu = (1 - own_share) * rounding_pu / ((2 * degree + 8) * unit_rounding * 1.1);
    const double by_flow = degree / (most_flows_pu * most_flows_pu);
    Complex sum = tables_.equations[index].admittance * std::norm(bus.voltage);
    for (int entry = first; entry < first + degree; ++entry) {
      const int far = order_.neighbours.entries[entry];
      const Complex mutual = std::conj(bus.voltage) * tables_.mutuals[entry] * tables_.arrivals[far].voltage;
      const double least = mutual == 0.0 ? 0 : 1 / (batch::calm_across * batch::calm_across);
      sweep_.mutuals[entry] = {std::complex<float>(mutual), far,
                               static_cast<float>(std::max(by_flow * std::norm(mutual), least))};
      sum += mutual;
    }
    const Complex current = tables_.currents.empty() ? 0 : tables_.currents[index] * size_of(bus.voltage);
    if (!tables_.currents.empty()) {
      sweep_.currents[index] = current;
    }
    // Those terms are rounded by at most 8 units of their power times |g| + |u|^2.
    const double most_growth =
        own_share * rounding_pu / (16 * unit_rounding * std::max(size_of(sum) + size_of(current), 1e-12));
    const double growth = std::min(most_growth, batch::calm_growth) - growth_rounding;
    const double inverse_square = 1 / std::norm(bus.voltage);
    sweep_.equations[index] = {
        position,
        arrival,
        first + degree,
        tables_.tie_gains[position],
        std::complex<float>(std::conj(sum)),
        std::complex<float>(std::conj(sum) + current + tables_.equations[index].load - add_generation(index)),
        static_cast<float>(std::max(1 / most_growth, 1.0)),
        static_cast<float>(
            std::max(-growth, clear_low_squared(bus.low_squared) * inverse_square - 1 + growth_rounding)),
        static_cast<float>(
            std::min(growth, clear_high_squared(bus.high_squared) * inverse_square - 1 - growth_rounding))};
    // An X-node's voltage is given, so its rounding cannot be made a part of the state.
    if (degree > 0 && order_.neighbours[index].back() >= tables_.bus_count) {
      sweep_.tied_equations.push_back(index);
    }
  }

  /// Gives what the bus makes in the base solution, beyond its schedule.
  Complex add_generation(int index) {
    double active = 0;
    for (const Tables::Share& share : tables_.shares[index]) {
      const double wanted = share.weight * base_.state.slack;
      const double move = std::min(std::max(wanted, share.lowest), share.highest);
      sweep_.shares.push_back({static_cast<float>(share.weight), static_cast<float>(wanted - move),
                               static_cast<float>(share.lowest - move), static_cast<float>(share.highest - move)});
      active += move;
    }
    const int position = order_.equations[index].position;
    if (const int member = tables_.groups.member_at[position]; member >= 0) {
      return {active, tables_.groups.members[member].base_reactive};
    }
    const int plant = tables_.plant_at[position];
    return {active, plant >= 0 && !tables_.regulators[plant].is_group ? tables_.regulators[plant].base_q : 0};
  }

  void add_limits(int index) {
    const Line& line = base_.network.lines[index];
    const Complex from = tables_.terminal(line.from).voltage;
    const Complex to = tables_.terminal(line.to).voltage;
    const Complex at_from = from * std::conj(line.y_ff * from + line.y_ft * to);
    const Complex at_to = to * std::conj(line.y_tf * from + line.y_tt * to);
    if (const double threshold = base_.thresholds.flow_pu[index]; !std::isinf(threshold)) {
      keep_below(index, false, clear_flow_pu(threshold), size_of(at_from));
      keep_below(index, true, clear_flow_pu(threshold), size_of(at_to));
    }
    for (const auto& [gauge, position, threshold] : limits_on(base_.thresholds.ends, index)) {
      const Complex power = gauge.at_to_end ? at_to : at_from;
      const double scale = gauge.unit == grid::FlowUnit::ampere ? base_.state.vm[gauge.node(base_.network)] : 1;
      keep_below(index, gauge.at_to_end, scale * clear_flow_pu(threshold),
                 gauge.unit == grid::FlowUnit::mw ? std::abs(power.real()) : size_of(power));
    }
  }

  /// An end's flow is at most (1 + g) (its base flow + |K| |u_j - u_i|), and g gets at most half of the margin. The
  /// same holds for its real part, and for its current times the base voltage.
  void keep_below(int index, bool at_to_end, double clear_pu, double flow_pu) {
    const Line& line = base_.network.lines[index];
    const auto& entries = order_.entries[index];
    if (!entries || line.to >= tables_.bus_count) {
      sweep_.unscreened_lines.push_back(index);
      return;
    }
    const int entry = at_to_end ? entries->to_by_from : entries->from_by_to;
    if (limited_.empty() || limited_.back() != std::pair(entry, index)) {
      limited_.emplace_back(entry, index);
    }
    float& highest = sweep_.equations[order_.equation_of[at_to_end ? line.to : line.from]].highest_growth;
    // With less of a margin, the test would fail so often that it only cost time.
    constexpr double least_margin = 1e-3;
    if (clear_pu - flow_pu <= least_margin * std::max(flow_pu, 1.0)) {
      sweep_.unscreened_lines.push_back(index);
      return;
    }
    const double growth = std::min(batch::calm_growth, (clear_pu - flow_pu) / (2 * clear_pu));
    const double mutual =
        base_.state.vm[line.from] * base_.state.vm[line.to] * size_of(at_to_end ? line.y_tf : line.y_ft);
    const double across = across_rounding * (clear_pu / (1 + growth) - flow_pu) / mutual;
    highest = std::min(highest, static_cast<float>(growth - growth_rounding));
    sweep_.clear_squares[entry] = std::min(sweep_.clear_squares[entry], static_cast<float>(across * across));
    sweep_.mutuals[entry].by_across = std::max(sweep_.mutuals[entry].by_across, 1 / sweep_.clear_squares[entry]);
  }

  const Tables& tables_;
  const BaseSolution& base_;
  const EvaluationOrder& order_;
  SweepTables& sweep_;
  std::vector<std::pair<int, int>> limited_;
};

}  // namespace

SweepTables::SweepTables(const Tables& tables) {
  Builder(tables, *this).build();
}

}  // namespace tieline::solver
