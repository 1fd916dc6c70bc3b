#pragma once

// Whether x^T K x is positive for every x, where x is private to the areas and they meet only in a few sums of it.

#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// Of the symmetric part of a square matrix. False if an entry is no number.
bool is_positive_definite(const Matrix& matrix);

/// The same sums in coordinates y, in which the form is the sum of y_i^2, less twice that of the first `negative`.
struct NormalForm {
  Matrix sums;  ///< A row for each coordinate.
  int negative = 0;
};

/// `sums` has a row for each row of `matrix`, and a column for each sum. Positive coordinates that no sum reads are
/// left out, and the others come in falling order of their weight. So they show nothing of how many x has.
NormalForm normal_form(const Matrix& matrix, const Matrix& sums);

}  // namespace tieline::solver
