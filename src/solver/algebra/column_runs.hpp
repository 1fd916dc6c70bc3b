#pragma once

#include <vector>

#include "solver/algebra/matrix.hpp"
#include "solver/algebra/wide_loops.hpp"

namespace tieline::solver {

/// Some columns of a matrix, kept as runs of neighbours so that whole vectors of a row can be moved.
class ColumnRuns {
 public:
  void add(int first, int count) {
    if (runs_.empty() || runs_.back().first + runs_.back().count != first) {
      runs_.push_back({first});
    }
    runs_.back().count += count;
    count_ += count;
  }

  [[nodiscard]] int count() const { return count_; }

  /// Calls `visit` with each of those entries in some `rows` of `whole`, and its like in `part`, which has only them.
  template <typename Value, typename Visit>
  void zip(MatrixOf<Value>& whole, std::span<const int> rows, View<Value> part, Visit visit) const {
    run_wide([&] {
      for (int row = 0; row < part.rows; ++row) {
        zip_row(whole[rows[row]], part[row], visit);
      }
    });
  }

 private:
  struct Run {
    int first = 0;
    int count = 0;
  };

  template <typename Value, typename Visit>
  void zip_row(Value* __restrict whole, Value* __restrict part, Visit visit) const {
    for (const auto [first, count] : runs_) {
      for (int column = 0; column < count; ++column) {
        visit(whole[first + column], part[column]);
      }
      part += count;
    }
  }

  std::vector<Run> runs_;
  int count_ = 0;
};

/// The columns in which any of those rows has an entry.
template <typename Value>
ColumnRuns nonzero_columns(const MatrixOf<Value>& matrix, std::span<const int> rows) {
  std::vector<Value> sizes(matrix.columns());
  run_wide([&] {
    for (const int row : rows) {
      std::transform(sizes.begin(), sizes.end(), matrix[row], sizes.begin(),
                     [](Value size, Value entry) { return size + std::abs(entry); });
    }
  });
  ColumnRuns columns;
  for (int column = 0; column < matrix.columns(); ++column) {
    if (sizes[column] != 0) {
      columns.add(column, 1);
    }
  }
  return columns;
}

}  // namespace tieline::solver
