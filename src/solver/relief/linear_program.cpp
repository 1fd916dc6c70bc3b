#include "solver/relief/linear_program.hpp"

#include <ClpSimplex.hpp>
#include <CoinError.hpp>
#include <algorithm>
#include <cmath>

namespace tieline::solver {
namespace {

/// Far more than a plan takes. It bounds the work without a clock.
constexpr int most_pivots = 100'000;

/// Clp aborts the process on a cost, or a bound that binds, from 1e25 on.
constexpr double largest_number = 1e20;

}  // namespace

struct LinearProgram::Additions {
  std::vector<double> costs, column_lows, column_highs;
  std::vector<double> row_lows, row_highs, values;
  std::vector<int> columns;
  std::vector<CoinBigIndex> row_starts{0};

  bool are_usable = true;  ///< All numbers so far, also those that have been moved.

  double coefficient(double value) { return usable(std::abs(value) < largest_number) ? value : 0; }
  double lower(double bound) { return usable(bound < largest_number) ? std::max(bound, -COIN_DBL_MAX) : 0; }
  double upper(double bound) { return -lower(-bound); }
  bool usable(bool is_this_one) {
    are_usable = are_usable && is_this_one;
    return is_this_one;
  }

  void move_to(ClpSimplex& simplex) {
    if (!costs.empty()) {
      const std::vector<CoinBigIndex> starts(costs.size() + 1);
      simplex.addColumns(static_cast<int>(costs.size()), column_lows.data(), column_highs.data(), costs.data(),
                         starts.data(), nullptr, nullptr);
    }
    if (!row_lows.empty()) {
      simplex.addRows(static_cast<int>(row_lows.size()), row_lows.data(), row_highs.data(), row_starts.data(),
                      columns.data(), values.data());
    }
    *this = {.are_usable = are_usable};
  }
};

LinearProgram::LinearProgram(std::span<const double> costs)
    : simplex_(std::make_unique<ClpSimplex>()), added_(std::make_unique<Additions>()) {
  simplex_->setLogLevel(0);
  simplex_->setMaximumIterations(most_pivots);
  for (const double cost : costs) {
    add_column(cost, 0, 0);
  }
  added_->move_to(*simplex_);
}

LinearProgram::~LinearProgram() = default;

int LinearProgram::add_column(double cost, double low, double high) {
  added_->costs.push_back(added_->coefficient(cost));
  added_->column_lows.push_back(added_->lower(low));
  added_->column_highs.push_back(added_->upper(high));
  return simplex_->numberColumns() + static_cast<int>(added_->costs.size()) - 1;
}

void LinearProgram::set_bounds(int column, double low, double high) {
  simplex_->setColumnBounds(column, added_->lower(low), added_->upper(high));
}

int LinearProgram::add_row(std::span<const Entry> entries, double low, double high) {
  for (const auto& [column, value] : entries) {
    added_->columns.push_back(column);
    added_->values.push_back(added_->coefficient(value));
  }
  added_->row_starts.push_back(static_cast<CoinBigIndex>(added_->values.size()));
  added_->row_lows.push_back(added_->lower(low));
  added_->row_highs.push_back(added_->upper(high));
  return simplex_->numberRows() + static_cast<int>(added_->row_lows.size()) - 1;
}

// Unlike initialSolve, this installs no signal handler.
bool LinearProgram::solve() {
  added_->move_to(*simplex_);
  try {
    if (added_->are_usable) {
      simplex_->dual();
    }
  } catch (const CoinError&) {  // It is no std::exception.
    added_->are_usable = false;
  }
  return added_->are_usable && simplex_->isProvenOptimal();
}

double LinearProgram::value(int column) const {
  return simplex_->getColSolution()[column];
}

double LinearProgram::cost() const {
  return simplex_->objectiveValue();
}

double LinearProgram::price(int row) const {
  return std::abs(simplex_->getRowPrice()[row]);
}

}  // namespace tieline::solver
