#pragma once

#include <suitesparse/klu.h>

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

namespace tieline::solver::testing {

/// A sparse matrix that keeps its analysis for as long as its entries are added at the same places.
class SparseSystem {
 public:
  SparseSystem() {
    klu_defaults(&common_);
    common_.btf = 0;
  }
  SparseSystem(const SparseSystem&) = delete;
  SparseSystem& operator=(const SparseSystem&) = delete;
  ~SparseSystem() { forget(); }

  void add(int row, int column, double value) {
    next_places_.emplace_back(column, row);
    added_.push_back(value);
  }

  /// Consumes the entries. False if the matrix is singular.
  bool factor(int size, bool keep_pivots) {
    if (size != size_ || next_places_ != places_) {
      forget();
      size_ = size;
      places_.swap(next_places_);
      analyse();
    }
    values_.assign(rows_.size(), 0);
    for (std::size_t entry = 0; entry < added_.size(); ++entry) {
      values_[slots_[entry]] += added_[entry];
    }
    added_.clear();
    next_places_.clear();
    if (keep_pivots && numeric_ != nullptr) {
      return klu_refactor(starts_.data(), rows_.data(), values_.data(), symbolic_, numeric_, &common_) != 0;
    }
    klu_free_numeric(&numeric_, &common_);
    numeric_ = klu_factor(starts_.data(), rows_.data(), values_.data(), symbolic_, &common_);
    return numeric_ != nullptr;
  }

  void solve(std::vector<double>& side) { klu_solve(symbolic_, numeric_, size_, 1, side.data(), &common_); }

  /// Of the determinant, after `factor`.
  [[nodiscard]] int sign() const {
    const std::span pivots(static_cast<const double*>(numeric_->Udiag), size_);
    const auto negative = std::ranges::count_if(pivots, [](double pivot) { return pivot < 0; });
    return (negative + swaps_in(numeric_->Pnum) + swaps_in(symbolic_->Q)) % 2 == 0 ? 1 : -1;
  }

 private:
  [[nodiscard]] int swaps_in(const int* permutation) const {
    std::vector<int> order(permutation, permutation + size_);
    int swaps = 0;
    for (int place = 0; place < size_; ++place) {
      for (; order[place] != place; ++swaps) {
        std::swap(order[place], order[order[place]]);
      }
    }
    return swaps;
  }

  void forget() {
    klu_free_numeric(&numeric_, &common_);
    klu_free_symbolic(&symbolic_, &common_);
    slots_.clear();
    rows_.clear();
    starts_ = {0};
  }

  void analyse() {
    std::vector<std::vector<int>> columns(size_);
    for (const auto& [column, row] : places_) {
      columns[column].push_back(row);
    }
    for (std::vector<int>& rows : columns) {
      std::ranges::sort(rows);
      rows_.insert(rows_.end(), rows.begin(), std::unique(rows.begin(), rows.end()));
      starts_.push_back(static_cast<int>(rows_.size()));
    }
    for (const auto& [column, row] : places_) {
      slots_.push_back(std::lower_bound(&rows_[starts_[column]], rows_.data() + starts_[column + 1], row) -
                       rows_.data());
    }
    symbolic_ = klu_analyze(size_, starts_.data(), rows_.data(), &common_);
  }

  int size_ = 0;
  klu_common common_{};
  klu_symbolic* symbolic_ = nullptr;
  klu_numeric* numeric_ = nullptr;
  std::vector<std::pair<int, int>> places_;
  std::vector<std::pair<int, int>> next_places_;
  std::vector<double> values_;
  std::vector<double> added_;
  std::vector<std::ptrdiff_t> slots_;
  std::vector<int> starts_{0};
  std::vector<int> rows_;
};

}  // namespace tieline::solver::testing
