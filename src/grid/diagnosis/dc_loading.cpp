#include "grid/diagnosis/dc_loading.hpp"

#include <Eigen/SparseCholesky>
#include <algorithm>
#include <cmath>

namespace tieline::grid {
namespace {

constexpr double least_impedance_pu = 1e-5;
/// For each MW of its rating. It is weak beside any tie.
constexpr double unit_mw_per_rad = 0.1;
constexpr double held_mvar_per_pu = 1e6;
/// Gives a dark island an answer too.
constexpr double leakage = 1e-6;

bool is_there(const Grid& grid, BusIndex bus) {
  return grid.buses[bus].type != BusType::isolated;
}

double admittance_mva(const Grid& grid, const Circuit& circuit) {
  return grid.base_mva / std::max(std::hypot(circuit.r_pu, circuit.x_pu), least_impedance_pu * grid.base_mva / 100);
}

/// Solves (L + diag(grounding)) x = injections, where L has 1/|z| for each closed branch, and ties lead to ground.
/// Adds the square of the difference across each to `squares`.
void add_flow(const Grid& grid, const Eigen::VectorXd& injections, const Eigen::VectorXd& grounding,
              std::vector<double>& squares) {
  const auto is_closed = [&](const Branch& branch) {
    return branch.circuit.in_service && is_there(grid, branch.from) && is_there(grid, branch.to);
  };
  std::vector<Eigen::Triplet<double>> entries;
  entries.reserve(grid.buses.size() + 4 * grid.branches.size() + grid.ties.size());
  for (BusIndex bus = 0; bus < grounding.size(); ++bus) {
    entries.emplace_back(bus, bus, grounding[bus] + leakage);
  }
  for (const Branch& branch : grid.branches) {
    const double admittance = is_closed(branch) ? admittance_mva(grid, branch.circuit) : 0;
    for (const auto& [one, other] : {std::pair(branch.from, branch.to), {branch.to, branch.from}}) {
      entries.emplace_back(one, one, admittance);
      entries.emplace_back(one, other, -admittance);
    }
  }
  for (const HalfTie& tie : grid.ties) {
    entries.emplace_back(tie.bus, tie.bus, tie.circuit.in_service ? admittance_mva(grid, tie.circuit) : 0);
  }
  Eigen::SparseMatrix<double> matrix(injections.size(), injections.size());
  matrix.setFromTriplets(entries.begin(), entries.end());
  const Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>> factors(matrix);
  if (factors.info() != Eigen::Success) {
    return;
  }
  const Eigen::VectorXd x = factors.solve(injections);
  auto square = squares.begin();
  for (const Branch& branch : grid.branches) {
    *square++ += is_closed(branch) ? std::pow(x[branch.from] - x[branch.to], 2) : 0;
  }
  for (const HalfTie& tie : grid.ties) {
    *square++ += tie.circuit.in_service && is_there(grid, tie.bus) ? std::pow(x[tie.bus], 2) : 0;
  }
}

}  // namespace

std::vector<double> strains_pu(const Grid& grid) {
  const auto zeros = Eigen::VectorXd::Zero(std::ssize(grid.buses));
  Eigen::VectorXd p_mw = zeros;
  Eigen::VectorXd q_mvar = zeros;
  Eigen::VectorXd slack = zeros;
  Eigen::VectorXd holding = zeros;
  for (BusIndex bus = 0; bus < std::ssize(grid.buses); ++bus) {
    p_mw[bus] = -grid.buses[bus].pd_mw;
    q_mvar[bus] = -grid.buses[bus].qd_mvar;
  }
  for (const Generator& unit : grid.generators) {
    if (unit.in_service) {
      p_mw[unit.bus] += unit.pg_mw;
      q_mvar[unit.bus] += unit.qg_mvar;
      slack[unit.bus] += unit_mw_per_rad * rating_mw(unit);
      holding[unit.bus] = grid.buses[unit.bus].type == BusType::pq ? 0 : held_mvar_per_pu;
    }
  }
  for (const DcTerminal& terminal : grid.dc_terminals) {
    p_mw[terminal.bus] += terminal.in_service ? terminal.p_mw : 0;
  }
  std::vector<double> strains(grid.branches.size() + grid.ties.size());
  add_flow(grid, p_mw, slack, strains);
  add_flow(grid, q_mvar, holding, strains);
  std::ranges::transform(strains, strains.begin(), [](double square) { return std::sqrt(square); });
  return strains;
}

double rating_mw(const Generator& unit) {
  constexpr double largest_unit_mw = 2000;
  return std::clamp(unit.pmax_mw, 1.0, largest_unit_mw);
}

}  // namespace tieline::grid
