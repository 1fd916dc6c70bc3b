#pragma once

#include <vector>

#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// True only if every principal minor is positive. A positive definite symmetric part shows that, but a few lopsided
/// rows can spoil it. Up to four of the `suspects` are then taken out: the minors without a row are those of the rest,
/// and the minors with it are its pivot times those of its Schur complement.
bool is_p_matrix(const Matrix& matrix, const std::vector<int>& suspects);

}  // namespace tieline::solver
