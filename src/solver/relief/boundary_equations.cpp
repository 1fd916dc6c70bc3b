#include "solver/relief/boundary_equations.hpp"

#include <numeric>

#include "base/malformed.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

std::vector<std::uint32_t> all_ties(std::span<const std::uint32_t> own, std::span<const peer::Tangent* const> others) {
  std::vector<std::uint32_t> ties(own.begin(), own.end());
  for (const peer::Tangent* other : others) {
    ties.insert(ties.end(), other->ties().begin(), other->ties().end());
  }
  sort_unique(ties);
  return ties;
}

/// The own one is first.
std::vector<BoundaryPart> parts_of(std::span<const std::uint32_t> own_ties, Matrix own,
                                   std::span<const peer::Tangent* const> others) {
  const std::vector<std::uint32_t> ties = all_ties(own_ties, others);
  std::vector<BoundaryPart> parts;
  const auto add = [&](const auto& ids, Matrix jacobian) {
    BoundaryPart& part = parts.emplace_back(BoundaryPart{.jacobian = std::move(jacobian)});
    for (const std::uint32_t id : ids) {
      part.x_nodes.push_back(static_cast<int>(std::ranges::lower_bound(ties, id) - ties.begin()));
    }
  };
  add(own_ties, std::move(own));
  for (const peer::Tangent* other : others) {
    require(std::ranges::adjacent_find(other->ties(), std::greater_equal{}) == other->ties().end(),
            "a tangent's ties are in order");
    add(other->ties(), unpack(other->jacobian(), other->ties_size()));
  }
  return parts;
}

/// The last column is a common turn.
std::vector<BoundaryPart> transposed(std::vector<BoundaryPart> parts) {
  for (BoundaryPart& part : parts) {
    const int size = part.jacobian.rows();
    for (int row = 0; row < size; ++row) {
      for (int column = 0; column < row; ++column) {
        std::swap(part.jacobian[row][column], part.jacobian[column][row]);
      }
      part.jacobian[row][size] = row % 2 == 0 ? 1 : 0;
    }
  }
  return parts;
}

BoundaryLu factored(const std::vector<BoundaryPart>& parts, std::size_t x_count) {
  std::vector<const BoundaryPart*> all;
  all.reserve(parts.size());
  for (const BoundaryPart& part : parts) {
    all.push_back(&part);
  }
  return {all, static_cast<int>(x_count)};
}

}  // namespace

BoundaryEquations::BoundaryEquations(std::span<const std::uint32_t> own_ties, Matrix own,
                                     std::span<const peer::Tangent* const> others)
    : BoundaryEquations(parts_of(own_ties, std::move(own), others), all_ties(own_ties, others)) {}

BoundaryEquations::BoundaryEquations(std::vector<BoundaryPart> parts, std::vector<std::uint32_t> ties)
    : ties_(std::move(ties)),
      own_rows_(rows_of(parts.front().x_nodes)),
      own_jacobian_(parts.front().jacobian),
      factors_(factored(parts, ties_.size())),
      transposed_(factored(transposed(parts), ties_.size())),
      by_slack_(2 * ties_.size()) {
  const int gauge = own_rows_.front();
  Matrix column = column_of({});
  for (const BoundaryPart& part : parts) {
    const std::vector<int> rows = rows_of(part.x_nodes);
    for (int row = 0; row < std::ssize(rows); ++row) {
      by_slack_[rows[row]] += part.jacobian[row][rows.size()];
      for (std::size_t place = 0; rows[row] == gauge && place < rows.size(); ++place) {
        column[rows[place]][0] -= part.jacobian[row][place];
      }
    }
  }
  transposed_.solve(column);
  column[gauge][0] = 1;
  loss_factors_.assign(column[0], column[0] + by_slack_.size());
  const double product = std::transform_reduce(by_slack_.begin(), by_slack_.end(), loss_factors_.begin(), 0.0);
  std::ranges::transform(loss_factors_, loss_factors_.begin(), [=](double each) { return each / product; });
}

Matrix BoundaryEquations::column_of(std::span<const double> own) const {
  Matrix column(2 * static_cast<int>(ties_.size()) + 1, 1);
  for (std::size_t place = 0; place < own.size(); ++place) {
    column[own_rows_[place]][0] = own[place];
  }
  return column;
}

std::vector<double> BoundaryEquations::own_part(std::span<const double> all) const {
  std::vector<double> own(own_rows_.size());
  std::ranges::transform(own_rows_, own.begin(), [&](int row) { return all[row]; });
  return own;
}

std::vector<double> BoundaryEquations::solve(std::span<const double> injections) const {
  Matrix column = column_of(injections);
  factors_.solve(column);
  std::vector<double> step = own_part({column[0], by_slack_.size()});
  step.push_back(column[column.rows() - 1][0]);
  return step;
}

std::vector<double> BoundaryEquations::solve_transposed(std::span<const double> weights) const {
  Matrix column = column_of(weights.first(own_rows_.size()));
  transposed_.solve(column);
  std::vector<double> multipliers(column[0], column[0] + by_slack_.size());
  const double lack =
      weights.back() - std::transform_reduce(by_slack_.begin(), by_slack_.end(), multipliers.begin(), 0.0);
  std::ranges::transform(multipliers, loss_factors_, multipliers.begin(),
                         [=](double each, double loss_factor) { return each + lack * loss_factor; });
  return multipliers;
}

}  // namespace tieline::solver
