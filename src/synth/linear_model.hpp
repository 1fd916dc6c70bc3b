#pragma once

// A planner's linear estimate of a network's state. It is not a power flow: nothing here closes a mismatch.
//
// With w = ln V + j theta at each bus, and d = w_from - ln tap - j shift - w_to across a branch of series admittance y,
// the branch takes conj(S) / V^2 = y (1 - exp(-d)) at its from end, and the same with -d at its to end. The estimate
// keeps y d, and books the rest, the losses, as a fixed load taken from an earlier estimate:
//
//     [ B   G     ] [ theta ]   [  P / V^2 ]      G - jB: the Laplacian of the series admittances
//     [ G  -B - K ] [ ln V  ] = [ -Q / V^2 ]      K: how firmly plants and compensators hold their voltage
//
// That matrix is symmetric and quasi-definite, so it has an LDL' factorisation in any order.

#include <Eigen/SparseCholesky>
#include <complex>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::synth {

using Complex = std::complex<double>;

/// w, by bus.
using LogVoltages = std::vector<Complex>;

/// Reactive power of `firmness_pu` times the distance of ln V from `target`.
struct Support {
  double firmness_pu = 0;
  double target = 0;
};

struct BranchFlow {
  Complex from_pu;
  Complex to_pu;
};

/// d.
Complex drop(const grid::Branch& branch, const LogVoltages& state);
/// The exact AC power into each end.
BranchFlow branch_flow(const grid::Branch& branch, const LogVoltages& state);

/// What each bus's branches take beyond y d, as S / V^2: losses and charging.
std::vector<Complex> loss_allowance(const grid::Grid& grid, const LogVoltages& state);

class LinearModel {
 public:
  LinearModel(const grid::Grid& grid, std::vector<Support> support);

  /// `injections` are S / V^2, net of the loss allowance. Their active parts must add up to zero.
  [[nodiscard]] LogVoltages estimate(std::vector<Complex> injections) const;

 private:
  const grid::Grid& grid_;
  std::vector<Support> support_;
  Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>> factors_;
};

}  // namespace tieline::synth
