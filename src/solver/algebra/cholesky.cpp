// Eigen's own is compiled for the oldest processors. Here nearly all the arithmetic is in `multiply_add`.

#include "solver/algebra/cholesky.hpp"

#include <algorithm>
#include <cmath>

#include "solver/algebra/dense.hpp"
#include "solver/algebra/wide_loops.hpp"

namespace tieline::solver {
namespace {

/// For a few rows from the diagonal on, which have had the updates of all earlier ones.
bool factor_band(View<double> band) {
  for (int pivot = 0; pivot < band.rows; ++pivot) {
    const std::span own = std::span(band[pivot], band.columns).subspan(pivot);
    if (own.front() <= 0) {
      return false;
    }
    std::ranges::transform(own, own.begin(), [scale = 1 / std::sqrt(own.front())](double x) { return scale * x; });
    for (int row = pivot + 1; row < band.rows; ++row) {
      std::transform(
          band[row] + row, band[row] + band.columns, band[pivot] + row, band[row] + row,
          [multiplier = band[pivot][row]](double entry, double above) { return entry - multiplier * above; });
    }
  }
  return true;
}

}  // namespace

// The upper triangle becomes L^T. Each band copies the part of L that it needs from there, to its own left.
bool factor_cholesky(View<double> rows) {
  constexpr int band_rows = 15;
  bool is_definite = true;
  for (int first = 0; is_definite && first < rows.rows; first += band_rows) {
    const View band = rows.part(first, first, std::min(band_rows, rows.rows - first), rows.columns - first);
    for (int above = 0; above < first; ++above) {
      for (int row = first; row < first + band.rows; ++row) {
        rows[row][above] = rows[above][row];
      }
    }
    multiply_add(band, -1, rows.part(first, 0, band.rows, first), rows.part(0, first, first, band.columns));
    run_wide([&] { is_definite = factor_band(band); });
  }
  return is_definite;
}

}  // namespace tieline::solver
