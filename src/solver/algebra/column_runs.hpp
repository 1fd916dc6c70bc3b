#pragma once

#include <vector>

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

  /// Calls `visit` with each of those entries of a `whole` row, and its like in a row that has only them.
  template <typename Entry, typename Visit>
  void zip(Entry* __restrict whole, double* __restrict part, Visit visit) const {
    for (const auto [first, count] : runs_) {
      for (int column = 0; column < count; ++column) {
        visit(whole[first + column], part[column]);
      }
      part += count;
    }
  }

 private:
  struct Run {
    int first = 0;
    int count = 0;
  };

  std::vector<Run> runs_;
  int count_ = 0;
};

}  // namespace tieline::solver
