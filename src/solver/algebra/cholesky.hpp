#pragma once

#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// `rows` is a symmetric matrix A, beside any number of further columns B. Turns those into L^-1 B, where A = L L^T,
/// and overwrites A. False, with all left half done, if A is not positive definite.
bool factor_cholesky(View<double> rows);

}  // namespace tieline::solver
