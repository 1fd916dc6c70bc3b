#include "solver/area/opposed_plants.hpp"

#include <Eigen/Cholesky>
#include <cmath>

#include "base/malformed.hpp"

namespace tieline::solver {
namespace {

/// A Laplacian is singular, so each node gets a reactor: of this size, and of this part of its lines' admittance, which
/// outweighs their rounding.
constexpr double least_reactor_pu = 1e-5;
constexpr double reactor_share = 1e-12;

/// By node.
std::vector<bool> plants_of(const Network& network) {
  std::vector<bool> is_plant(network.node_count(), false);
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

/// By line: whether the way between the two states changes its series current noticeably.
std::vector<bool> lines_reached(const Network& network, const State& from, const State& to) {
  constexpr double least_felt_current_pu = 0.02;
  const auto step_at = [&](Node node) { return Complex(to.vm[node] - from.vm[node], to.va[node] - from.va[node]); };
  std::vector<bool> reached;
  reached.reserve(network.lines.size());
  for (const Line& line : network.lines) {
    reached.push_back(std::abs(series_admittance(line) * (step_at(line.from) - step_at(line.to))) >=
                      least_felt_current_pu);
  }
  return reached;
}

/// B stands in the blocks' first rows and columns, and L in their second. Unless `reached` is empty, the other
/// lines count as reactors.
BorderedLu factor_both(const Layout& layout, const Network& network, const std::vector<bool>& reached) {
  const double least_pu = least_impedance_of(network);
  const std::vector<bool> plants = plants_of(network);
  return {layout.pattern, [&](int position, std::span<Block> blocks) {
            const bool is_plant = plants[layout.pattern->node_at(position)];
            double own = least_reactor_pu;
            for (const Layout::End& end : layout.ends_of_row(position)) {
              const Line& line = network.lines[end.line];
              const double inverse = line.live ? inverse_reactance(line, least_pu) : 0;
              const double weight = reached.empty() || reached[end.line] ? inverse : std::abs(inverse);
              own += weight + reactor_share * std::abs(weight);
              blocks[end.slot].p_by_angle -= weight;
              blocks[end.slot].q_by_magnitude -= is_plant || plants[end.far] ? 0 : weight;
            }
            Block& diagonal = blocks[layout.pattern->diagonal_slots()[position]];
            diagonal.p_by_angle += own;
            diagonal.q_by_magnitude += is_plant ? 1 : own;
          }};
}

/// neg(B) - neg(L), of what the factors have eliminated among their first `count` positions.
int opposed_among(const BorderedLu& factors, int count) {
  int opposed = 0;
  for (const int slot : factors.pattern().diagonal_slots().first(count)) {
    const Block& inverse = factors.blocks()[slot];
    opposed += (inverse.p_by_angle < 0 ? 1 : 0) - (inverse.q_by_magnitude < 0 ? 1 : 0);
  }
  return opposed;
}

Matrix reduced_to_live_ties(const BorderedLu& factors, const Network& network) {
  const std::vector<int> ties = live_ties(network);
  const int rows = 2 * static_cast<int>(ties.size());
  Matrix border(rows, rows);
  factors.add_schur_complement(ties, border.view());
  return border;
}

/// The sum of the areas' reductions, in blocks as `factor_both` has them. It is as sparse as the boundary system.
BorderedLu factor_sum(std::span<const AreaReactances> areas, int x_count) {
  struct Entry {
    Node column = 0;
    double of_all = 0;
    double of_loads = 0;
  };
  std::vector<std::vector<Entry>> rows(x_count);
  std::vector<std::pair<Node, Node>> edges;
  for (const auto& [x_nodes, told] : areas) {
    for (int row = 0, place = 0; row < std::ssize(x_nodes); ++row) {
      for (int column = 0; column <= row; ++column, ++place) {
        rows[x_nodes[row]].push_back({x_nodes[column], told.of_all(place), told.of_loads(place)});
        if (column < row) {
          rows[x_nodes[column]].push_back({x_nodes[row], told.of_all(place), told.of_loads(place)});
          edges.emplace_back(x_nodes[row], x_nodes[column]);
        }
      }
    }
  }
  const auto pattern = std::make_shared<const Pattern>(x_count, x_count, edges);
  return {pattern, [&](int position, std::span<Block> blocks) {
            const Node node = pattern->node_at(position);
            if (rows[node].empty()) {
              blocks[pattern->diagonal_slot(node)] = {.p_by_angle = 1, .q_by_magnitude = 1};
            }
            for (const Entry& entry : rows[node]) {
              Block& block = blocks[pattern->slot(node, entry.column)];
              block.p_by_angle += entry.of_all;
              block.q_by_magnitude += entry.of_loads;
            }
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
  const BorderedLu factors = factor_both(layout, network, {});
  const Matrix border = reduced_to_live_ties(factors, network);
  const int ties = border.rows() / 2;
  const Eigen::MatrixXd of_x_nodes = Eigen::MatrixXd::NullaryExpr(
      ties, ties, [&](Eigen::Index row, Eigen::Index column) { return border[2 * static_cast<int>(row)][2 * column]; });
  const Eigen::Index negative = ties == 0 ? 0 : (of_x_nodes.ldlt().vectorD().array() < 0).count();
  return opposed_among(factors, network.bus_count()) + negative > 0;
}

peer::Reactances reactances_of(const Interior& area, const peer::ReactanceQuestion& question) {
  const Network& network = *area.problem().network;
  const BorderedLu factors = factor_both(
      *area.problem().layout, network,
      question.of_reached_lines() ? lines_reached(network, area.problem().start, area.state()) : std::vector<bool>());
  const Matrix border = reduced_to_live_ties(factors, network);
  peer::Reactances told;
  told.set_opposed(opposed_among(factors, network.bus_count()));
  for (int row = 0; row < border.rows(); row += 2) {
    for (int column = 0; column <= row; column += 2) {
      told.add_of_all(border[row][column]);
      told.add_of_loads(border[row + 1][column + 1]);
    }
  }
  return told;
}

bool has_opposed_plants(std::span<const AreaReactances> areas, int x_count) {
  const auto is_finite = [](double value) { return std::isfinite(value); };
  std::int64_t opposed = 0;
  for (const auto& [x_nodes, told] : areas) {
    const std::ptrdiff_t size = std::ssize(x_nodes) * (std::ssize(x_nodes) + 1) / 2;
    require(told.of_all_size() == size && told.of_loads_size() == size, "reactances cover their area's live halves");
    if (!std::ranges::all_of(told.of_all(), is_finite) || !std::ranges::all_of(told.of_loads(), is_finite)) {
      return true;
    }
    opposed += told.opposed();
  }
  return opposed + (x_count == 0 ? 0 : opposed_among(factor_sum(areas, x_count), x_count)) != 0;
}

}  // namespace tieline::solver
