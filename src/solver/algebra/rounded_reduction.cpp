#include "solver/algebra/rounded_reduction.hpp"

#include <algorithm>

#include "base/spare_threads.hpp"
#include "solver/algebra/column_runs.hpp"

namespace tieline::solver {

RoundedReduction::RoundedReduction(const Reduction& exact) : fronts_(exact.fronts().size()) {
  const auto round = [&](int index) {
    const Reduction::Front& front = *exact.fronts()[index];
    const int size = front.response.rows();
    const int outer_size = front.outer_by_inner.rows();
    Matrix passing(size + outer_size, size);
    for (int row = 0; row < size; ++row) {
      passing[row][row] = 1;
    }
    const View<double> inverse = passing.view().part(0, 0, size, size);
    front.inner.solve(inverse);
    multiply_add(passing.view().part(size, 0, outer_size, size), 1, front.outer_by_inner.view(), inverse);
    fronts_[index] = {front.inner_rows, front.outer_rows, SingleMatrix(passing), SingleMatrix(front.response)};
  };
  const auto is_large = [](const auto& front) { return front->response.rows() >= least_shared_rows; };
  for_each_index(static_cast<int>(fronts_.size()), round, std::ranges::any_of(exact.fronts(), is_large));
}

void RoundedReduction::reduce(SingleMatrix& sides) const {
  for (const Front& front : fronts_) {
    const ColumnRuns passing = nonzero_columns(sides, front.inner_rows);
    if (passing.count() == 0) {
      continue;
    }
    const int size = front.passing.columns();
    SingleMatrix inner(size, passing.count());
    passing.zip(sides, front.inner_rows, inner.view(), [](float side, float& copy) { copy = side; });
    SingleMatrix passed(front.passing.rows(), passing.count());
    multiply_add(passed.view(), 1, front.passing.view(), inner.view());
    passing.zip(sides, front.inner_rows, passed.view().part(0, 0, size, passed.columns()),
                [](float& side, float solved) { side = solved; });
    passing.zip(sides, front.outer_rows, passed.view().part(size, 0, passed.rows() - size, passed.columns()),
                [](float& side, float part) { side -= part; });
  }
}

void RoundedReduction::expand(SingleMatrix& steps) const {
  std::for_each(fronts_.rbegin(), fronts_.rend(), [&steps](const Front& front) {
    multiply_add(pick(steps.view(), front.inner_rows), -1, front.response.view(),
                 pick<const float>(steps.view(), front.outer_rows));
  });
}

}  // namespace tieline::solver
