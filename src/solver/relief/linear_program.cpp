#include "solver/relief/linear_program.hpp"

#include <ClpSimplex.hpp>
#include <algorithm>

namespace tieline::solver {
namespace {

/// Far more than a plan takes. It bounds the work without a clock.
constexpr int most_pivots = 100'000;

double finite(double bound) {
  return std::clamp(bound, -COIN_DBL_MAX, COIN_DBL_MAX);
}

}  // namespace

struct LinearProgram::Additions {
  std::vector<double> costs, column_lows, column_highs;
  std::vector<double> row_lows, row_highs, values;
  std::vector<int> columns;
  std::vector<CoinBigIndex> row_starts{0};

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
    *this = {};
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
  added_->costs.push_back(cost);
  added_->column_lows.push_back(finite(low));
  added_->column_highs.push_back(finite(high));
  return simplex_->numberColumns() + static_cast<int>(added_->costs.size()) - 1;
}

void LinearProgram::set_bounds(int column, double low, double high) {
  simplex_->setColumnBounds(column, finite(low), finite(high));
}

int LinearProgram::add_row(std::span<const Entry> entries, double low, double high) {
  for (const auto& [column, value] : entries) {
    added_->columns.push_back(column);
    added_->values.push_back(value);
  }
  added_->row_starts.push_back(static_cast<CoinBigIndex>(added_->values.size()));
  added_->row_lows.push_back(finite(low));
  added_->row_highs.push_back(finite(high));
  return simplex_->numberRows() + static_cast<int>(added_->row_lows.size()) - 1;
}

// Unlike initialSolve, this installs no signal handler.
bool LinearProgram::solve() {
  added_->move_to(*simplex_);
  simplex_->dual();
  return simplex_->isProvenOptimal();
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
