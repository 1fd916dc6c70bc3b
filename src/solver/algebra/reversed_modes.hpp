#pragma once

// The directions in which a loaded Jacobian J works against an unloaded one, J0: the eigenvalues of J J0^-1 that have a
// negative real part. Determinants count those only modulo two, and miss a complex pair.

#include <complex>
#include <functional>
#include <span>
#include <vector>

#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// Either matrix may be singular, so only B = (1 - t) J0 + t J is solved with, at this t.
inline constexpr double probed_weight = 0.8;

struct ReversedMode {
  std::complex<double> eigenvalue;
  std::vector<std::complex<double>> direction;
  bool is_marginal = false;  ///< Near zero, infinity or the imaginary axis, on either side.
};

/// Multiplies by B^-1 J0 or by J0 B^-1, which gives the directions as steps or as flows.
using ModeRatio = std::function<std::vector<double>(std::span<const double>)>;

/// Of matrices of that size. A complex pair counts as two. Where there are dozens, it gives the strongest.
std::vector<ReversedMode> reversed_modes(int size, const ModeRatio& ratio);

/// A few products show that there is none. They may fail to, where a mode is weak.
bool plainly_has_no_reversed_mode(int size, const ModeRatio& ratio);
/// The same for a ratio that takes several columns as fast as one. Only the `live` ones among so many rows count.
bool plainly_has_no_reversed_mode(int rows, std::span<const int> live,
                                  const std::function<Matrix(const Matrix&)>& ratio);

/// Of a small square matrix. They are not finite if they cannot be found.
std::vector<std::complex<double>> eigenvalues_of(const Matrix& matrix);

}  // namespace tieline::solver
