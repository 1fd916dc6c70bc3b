#include "synth/linear_model.hpp"

#include <numbers>

#include "base/check.hpp"

namespace tieline::synth {
namespace {

Complex admittance(const grid::Circuit& circuit) {
  const double size = circuit.r_pu * circuit.r_pu + circuit.x_pu * circuit.x_pu;
  return circuit.in_service ? Complex(circuit.r_pu / size, -circuit.x_pu / size) : Complex();
}

Complex log_ratio(const grid::Circuit& circuit) {
  return {std::log(circuit.tap), circuit.shift_deg * std::numbers::pi / 180};
}

/// S / V^2 into the end of a pi section from which the drop is `d`.
Complex end_power(const grid::Circuit& circuit, Complex d) {
  const Complex charging(0, circuit.in_service ? circuit.b_pu / 2 : 0);
  return std::conj(admittance(circuit) * (1.0 - std::exp(-d)) + charging);
}

}  // namespace

Complex drop(const grid::Branch& branch, const LogVoltages& state) {
  return state[branch.from] - log_ratio(branch.circuit) - state[branch.to];
}

BranchFlow branch_flow(const grid::Branch& branch, const LogVoltages& state) {
  const Complex d = drop(branch, state);
  const double to = state[branch.to].real();
  return {std::exp(2 * (to + d.real())) * end_power(branch.circuit, d),
          std::exp(2 * to) * end_power(branch.circuit, -d)};
}

std::vector<Complex> loss_allowance(const grid::Grid& grid, const LogVoltages& state) {
  std::vector<Complex> allowance(grid.buses.size());
  for (const grid::Branch& branch : grid.branches) {
    const Complex d = drop(branch, state);
    const Complex linear = std::conj(admittance(branch.circuit) * d);
    allowance[branch.from] += end_power(branch.circuit, d) / (branch.circuit.tap * branch.circuit.tap) - linear;
    allowance[branch.to] += end_power(branch.circuit, -d) + linear;
  }
  return allowance;
}

LinearModel::LinearModel(const grid::Grid& grid, std::vector<Support> support)
    : grid_(grid), support_(std::move(support)) {
  std::vector<Eigen::Triplet<double>> entries;
  const auto add_block = [&](int row, int column, Complex y) {
    entries.emplace_back(2 * row, 2 * column, -y.imag());
    entries.emplace_back(2 * row, 2 * column + 1, y.real());
    entries.emplace_back(2 * row + 1, 2 * column, y.real());
    entries.emplace_back(2 * row + 1, 2 * column + 1, y.imag());
  };
  for (const grid::Branch& branch : grid.branches) {
    const Complex y = admittance(branch.circuit);
    add_block(branch.from, branch.from, y);
    add_block(branch.to, branch.to, y);
    add_block(std::max(branch.from, branch.to), std::min(branch.from, branch.to), -y);
  }
  for (int bus = 0; bus < std::ssize(grid.buses); ++bus) {
    entries.emplace_back(2 * bus + 1, 2 * bus + 1, -support_[bus].firmness_pu);
    if (grid.buses[bus].type == grid::BusType::reference) {
      entries.emplace_back(2 * bus, 2 * bus, 1e3);  // Holds its angle at zero, since the injections balance.
    }
  }
  Eigen::SparseMatrix<double> matrix(2 * std::ssize(grid.buses), 2 * std::ssize(grid.buses));
  matrix.setFromTriplets(entries.begin(), entries.end());
  factors_.compute(matrix);
  check(factors_.info() == Eigen::Success, "a synthetic network is connected");
}

LogVoltages LinearModel::estimate(std::vector<Complex> injections) const {
  for (const grid::Branch& branch : grid_.branches) {
    const Complex forced = std::conj(admittance(branch.circuit) * log_ratio(branch.circuit));
    injections[branch.from] += forced;
    injections[branch.to] -= forced;
  }
  Eigen::VectorXd right(2 * injections.size());
  for (int bus = 0; bus < std::ssize(injections); ++bus) {
    right[2 * bus] = injections[bus].real();
    right[2 * bus + 1] = -injections[bus].imag() - support_[bus].firmness_pu * support_[bus].target;
  }
  const Eigen::VectorXd solved = factors_.solve(right);
  LogVoltages state(injections.size());
  for (int bus = 0; bus < std::ssize(injections); ++bus) {
    state[bus] = {solved[2 * bus + 1], solved[2 * bus]};
  }
  return state;
}

}  // namespace tieline::synth
