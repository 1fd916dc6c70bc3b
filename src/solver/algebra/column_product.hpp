#pragma once

#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// y += scale * a * x, for one column.
void add_product(double* y, double scale, View<const double> a, const double* x);

}  // namespace tieline::solver
