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

LinearProgram::LinearProgram(std::span<const double> costs) : simplex_(std::make_unique<ClpSimplex>()) {
  simplex_->setLogLevel(0);
  simplex_->setMaximumIterations(most_pivots);
  const std::vector<double> zeros(costs.size());
  const std::vector<CoinBigIndex> starts(costs.size() + 1);
  simplex_->addColumns(static_cast<int>(costs.size()), zeros.data(), zeros.data(), costs.data(), starts.data(), nullptr,
                       nullptr);
}

LinearProgram::~LinearProgram() = default;

int LinearProgram::add_column(double cost, double low, double high) {
  simplex_->addColumn(0, nullptr, nullptr, finite(low), finite(high), cost);
  return simplex_->numberColumns() - 1;
}

void LinearProgram::set_bounds(int column, double low, double high) {
  simplex_->setColumnBounds(column, finite(low), finite(high));
}

int LinearProgram::add_row(std::span<const Entry> entries, double low, double high) {
  std::vector<int> columns(entries.size());
  std::vector<double> values(entries.size());
  std::ranges::transform(entries, columns.begin(), &Entry::column);
  std::ranges::transform(entries, values.begin(), &Entry::value);
  simplex_->addRow(static_cast<int>(entries.size()), columns.data(), values.data(), finite(low), finite(high));
  return simplex_->numberRows() - 1;
}

// Unlike initialSolve, this installs no signal handler.
bool LinearProgram::solve() {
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
