#include "solver/area/opposed_plants.hpp"

#include <Eigen/Cholesky>
#include <cmath>

namespace tieline::solver {
namespace {

/// A Laplacian is singular, so each node gets a reactor: of this size, and of this part of its lines' admittance, which
/// outweighs their rounding.
constexpr double least_reactor_pu = 1e-5;
constexpr double reactor_share = 1e-12;

/// By node.
std::vector<bool> plants_of(const Network& network) {
  std::vector<bool> is_plant(network.bus_count(), false);
  is_plant.resize(network.node_count(), true);
  for (const Unit& unit : network.units) {
    is_plant[unit.bus] = is_plant[unit.bus] || (unit.running && unit.q_min < unit.q_max);
  }
  for (const VoltageGroup& group : network.groups) {
    is_plant[group.regulated] = true;
  }
  return is_plant;
}

/// A pure resistance counts as the least negative reactance, since no reactive power moves a magnitude across it.
double inverse_reactance(const Line& line, double least_pu) {
  const Complex series = series_admittance(line);
  const double reactance = -series.imag() / std::norm(series);
  return 1 / (std::abs(reactance) < least_pu / 2 ? -least_pu : reactance);
}

/// B stands in the blocks' first rows and columns, and its part of the buses with no plant in their second.
BorderedLu factor_both(const Layout& layout, const Network& network) {
  const double least_pu = least_impedance_of(network);
  const std::vector<bool> plants = plants_of(network);
  return {layout.pattern, [&](int position, std::span<Block> blocks) {
            const bool is_plant = plants[layout.pattern->node_at(position)];
            double own = least_reactor_pu;
            for (const Layout::End& end : layout.ends_of_row(position)) {
              const Line& line = network.lines[end.line];
              const double weight = line.live ? inverse_reactance(line, least_pu) : 0;
              own += weight + reactor_share * std::abs(weight);
              blocks[end.slot].p_by_angle -= weight;
              blocks[end.slot].q_by_magnitude -= is_plant || plants[end.far] ? 0 : weight;
            }
            Block& diagonal = blocks[layout.pattern->diagonal_slots()[position]];
            diagonal.p_by_angle += own;
            diagonal.q_by_magnitude += is_plant ? 1 : own;
          }};
}

}  // namespace

bool may_have_opposed_plants(const Layout& layout, const Network& network) {
  const auto is_negative = [least_pu = least_impedance_of(network)](const Line& line) {
    return line.live && inverse_reactance(line, least_pu) < 0;
  };
  if (std::ranges::none_of(network.lines, is_negative)) {
    return false;
  }
  const BorderedLu factors = factor_both(layout, network);
  const std::vector<int> ties = live_ties(network);
  const int rows = 2 * static_cast<int>(ties.size());
  Matrix border(rows, rows);
  factors.add_schur_complement(ties, border.view());
  const Eigen::MatrixXd of_x_nodes = Eigen::MatrixXd::NullaryExpr(
      rows / 2, rows / 2,
      [&](Eigen::Index row, Eigen::Index column) { return border[2 * static_cast<int>(row)][2 * column]; });
  Eigen::Index negative = ties.empty() ? 0 : (of_x_nodes.ldlt().vectorD().array() < 0).count();
  for (const int slot : layout.pattern->diagonal_slots().first(network.bus_count())) {
    const Block& inverse = factors.blocks()[slot];
    negative += (inverse.p_by_angle < 0 ? 1 : 0) - (inverse.q_by_magnitude < 0 ? 1 : 0);
  }
  return negative > 0;
}

}  // namespace tieline::solver
