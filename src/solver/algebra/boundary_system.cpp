#include "solver/algebra/boundary_system.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <limits>
#include <numeric>
#include <optional>

#include "base/check.hpp"

namespace tieline::solver {
namespace {

/// Adds those blocks of `part` whose X-nodes have a place among `rows` and `columns`, which hold -1 for the others.
/// A matrix with an odd number of columns takes the slack's as well.
void add_part(const BoundaryPart& part, std::span<const int> rows, std::span<const int> columns, Matrix& to) {
  std::vector<std::pair<int, int>> moves;
  for (int column = 0; column < std::ssize(part.x_nodes); ++column) {
    if (const int place = columns[part.x_nodes[column]]; place >= 0) {
      moves.emplace_back(2 * column, 2 * place);
    }
  }
  for (int row = 0; row < part.jacobian.rows(); ++row) {
    if (const int place = rows[part.x_nodes[row / 2]]; place >= 0) {
      const double* source = part.jacobian[row];
      double* target = to[2 * place + row % 2];
      for (const auto& [from, into] : moves) {
        target[into] += source[from];
        target[into + 1] += source[from + 1];
      }
      if (to.columns() % 2 == 1) {
        target[to.columns() - 1] += source[part.jacobian.columns() - 1];
      }
    }
  }
}

std::vector<int> places_of(std::span<const int> x_nodes, std::size_t x_count) {
  std::vector<int> places(x_count, -1);
  for (int place = 0; place < std::ssize(x_nodes); ++place) {
    places[x_nodes[place]] = place;
  }
  return places;
}

/// The two parts whose merger eliminates something and leaves the smallest part.
std::optional<std::pair<int, int>> best_pair(std::span<const BoundaryPart* const> parts, std::span<const int> holders) {
  const int count = static_cast<int>(parts.size());
  std::vector<int> first_holder(holders.size(), -1);
  std::vector<int> shared(static_cast<std::size_t>(count) * count);
  for (int part = 0; part < count; ++part) {
    for (const int x_node : parts[part]->x_nodes) {
      if (first_holder[x_node] >= 0 && holders[x_node] == 2) {
        ++shared[first_holder[x_node] * count + part];
      }
      first_holder[x_node] = part;
    }
  }
  std::optional<std::pair<int, int>> best;
  auto smallest = std::numeric_limits<std::size_t>::max();
  for (int pair = 0; pair < count * count; ++pair) {
    const auto size = parts[pair / count]->x_nodes.size() + parts[pair % count]->x_nodes.size() - 2 * shared[pair];
    if (shared[pair] > 0 && size < smallest) {
      smallest = size;
      best = {pair / count, pair % count};
    }
  }
  return best;
}

int first_x_node(std::span<const BoundaryPart* const> parts) {
  const auto found = std::ranges::find_if(parts, [](const auto* part) { return !part->x_nodes.empty(); });
  check(found != parts.end(), "the boundary system has an X-node");
  return (*found)->x_nodes.front();
}

}  // namespace

std::vector<int> rows_of(std::span<const int> x_nodes) {
  std::vector<int> rows;
  for (const int x_node : x_nodes) {
    rows.insert(rows.end(), {2 * x_node, 2 * x_node + 1});
  }
  return rows;
}

std::vector<double> part_of(std::span<const double> boundary, std::span<const int> x_nodes) {
  std::vector<double> part;
  part.reserve(2 * x_nodes.size() + 2);
  for (const int x_node : x_nodes) {
    part.insert(part.end(), {boundary[2 * x_node], boundary[2 * x_node + 1]});
  }
  part.insert(part.end(), boundary.end() - 2, boundary.end());
  return part;
}

std::vector<double> BoundaryPart::change_of_flows(std::span<const double> steps) const {
  std::vector<double> moved(2 * x_nodes.size() + 1, steps.back());
  for (int place = 0; place < 2 * std::ssize(x_nodes); ++place) {
    moved[place] = steps[row_of(x_nodes, place)];
  }
  std::vector<double> flows(jacobian.rows());
  for (int place = 0; place < jacobian.rows(); ++place) {
    flows[place] = std::transform_reduce(moved.begin(), moved.end(), jacobian[place], 0.0);
  }
  return flows;
}

// A row's budget of squared error is shared among its entries in proportion to their sizes.
void BoundaryPart::raise_to_stiffness(std::span<double> by_x_node) const {
  const int size = jacobian.rows();
  std::vector<double> squares(size);
  for (int row = 0; row < size; ++row) {
    const double* entries = jacobian[row];
    const double sum =
        std::transform_reduce(entries, entries + size, 0.0, std::plus{}, [](double entry) { return std::abs(entry); });
    std::transform(squares.begin(), squares.end(), entries, squares.begin(),
                   [sum](double square, double entry) { return std::max(square, sum * std::abs(entry)); });
  }
  for (int column = 0; column < size; ++column) {
    double& stiffness = by_x_node[x_nodes[column / 2]];
    stiffness = std::max(stiffness, std::sqrt(squares[column]) / 2);
  }
}

Reduction::Reduction(std::span<const BoundaryPart* const> parts, int x_count, std::vector<int> kept) {
  // An X-node is eliminated once one front has all its holders. A kept one has a holder that never comes.
  std::vector<int> holders(x_count);
  for (const int x_node : kept) {
    ++holders[x_node];
  }
  for (const BoundaryPart* part : parts) {
    for (const int x_node : part->x_nodes) {
      ++holders[x_node];
    }
  }

  std::vector<const BoundaryPart*> open(parts.begin(), parts.end());
  std::deque<BoundaryPart> merged;
  while (const auto pair = best_pair(open, holders)) {
    merged.push_back(merge(std::array{open[pair->first], open[pair->second]}, holders));
    open[pair->first] = &merged.back();
    open.erase(open.begin() + pair->second);
  }

  const std::vector<int> places = places_of(kept, x_count);
  const int size = 2 * static_cast<int>(kept.size());
  equivalent_ = {std::move(kept), Matrix(size, size + 1)};
  for (const BoundaryPart* part : open) {
    if (std::ranges::any_of(part->x_nodes, [&](int x_node) { return places[x_node] < 0; })) {
      part = &merged.emplace_back(merge(std::array{part}, holders));
    }
    add_part(*part, places, places, equivalent_.jacobian);
  }
}

BoundaryPart Reduction::merge(std::span<const BoundaryPart* const> parts, std::vector<int>& holders) {
  std::vector<int> here(holders.size());
  for (const BoundaryPart* part : parts) {
    for (const int x_node : part->x_nodes) {
      ++here[x_node];
    }
  }
  std::vector<int> inner;
  std::vector<int> outer;
  for (int x_node = 0; x_node < std::ssize(here); ++x_node) {
    if (here[x_node] > 0) {
      holders[x_node] -= here[x_node] - 1;
      (holders[x_node] == 1 ? inner : outer).push_back(x_node);
    }
  }

  const int inner_size = 2 * static_cast<int>(inner.size());
  const int outer_size = 2 * static_cast<int>(outer.size());
  const std::vector<int> inner_places = places_of(inner, holders.size());
  const std::vector<int> outer_places = places_of(outer, holders.size());
  Matrix pivots(inner_size, inner_size);
  Front front{rows_of(inner), rows_of(outer), {}, Matrix(outer_size, inner_size), Matrix(inner_size, outer_size + 1)};
  BoundaryPart rest{std::move(outer), Matrix(outer_size, outer_size + 1)};
  for (const BoundaryPart* part : parts) {
    add_part(*part, inner_places, inner_places, pivots);
    add_part(*part, inner_places, outer_places, front.response);
    add_part(*part, outer_places, inner_places, front.outer_by_inner);
    add_part(*part, outer_places, outer_places, rest.jacobian);
  }
  front.outer_rows.push_back(2 * static_cast<int>(holders.size()));
  front.inner = DenseLu(std::move(pivots));
  front.inner.solve(front.response.view());
  multiply_add(rest.jacobian.view(), -1, front.outer_by_inner.view(), front.response.view());
  fronts_.push_back(std::move(front));
  return rest;
}

void Reduction::reduce(Matrix& sides) const {
  for (const Front& front : fronts_) {
    const auto outer_rows = std::span(front.outer_rows).first(front.outer_by_inner.rows());
    Matrix inner = gather(sides, front.inner_rows);
    Matrix outer = gather(sides, outer_rows);
    front.inner.solve(inner.view());
    multiply_add(outer.view(), -1, front.outer_by_inner.view(), inner.view());
    scatter(inner, front.inner_rows, sides);
    scatter(outer, outer_rows, sides);
  }
}

void Reduction::expand(Matrix& steps) const {
  std::for_each(fronts_.rbegin(), fronts_.rend(), [&steps](const Front& front) {
    Matrix inner = gather(steps, front.inner_rows);
    multiply_add(inner.view(), -1, front.response.view(), gather(steps, front.outer_rows).view());
    scatter(inner, front.inner_rows, steps);
  });
}

void Reduction::substitute_into(Matrix& sums) const {
  for (const Front& front : fronts_) {
    Matrix inner(sums.rows(), front.response.rows());
    Matrix outer(sums.rows(), front.response.columns());
    for (int sum = 0; sum < sums.rows(); ++sum) {
      std::ranges::transform(front.inner_rows, inner[sum], [&](int row) { return sums[sum][row]; });
    }
    multiply_add(outer.view(), 1, inner.view(), front.response.view());
    for (int sum = 0; sum < sums.rows(); ++sum) {
      for (int place = 0; place < outer.columns(); ++place) {
        sums[sum][front.outer_rows[place]] -= outer[sum][place];
      }
    }
  }
}

int Reduction::sign() const {
  int sign = 1;
  for (const Front& front : fronts_) {
    sign *= front.inner.sign();
  }
  return sign;
}

GaugedLu::GaugedLu(const BoundaryPart& whole) : rows_(rows_of(whole.x_nodes)) {
  // The gauge angle is known, so its column stands for the slack.
  const int size = whole.jacobian.rows();
  Matrix square(size, size);
  for (int row = 0; row < size; ++row) {
    std::copy_n(whole.jacobian[row], size, square[row]);
    square[row][0] = whole.jacobian[row][size];
  }
  factors_ = DenseLu(std::move(square));
}

void GaugedLu::solve(Matrix& sides) const {
  Matrix steps = gather(sides, rows_);
  factors_.solve(steps.view());
  std::copy_n(steps[0], steps.columns(), sides[sides.rows() - 1]);
  std::fill_n(steps[0], steps.columns(), 0.0);
  scatter(steps, rows_, sides);
}

BoundaryLu::BoundaryLu(std::span<const BoundaryPart* const> parts, int x_count)
    : reduction_(parts, x_count, {first_x_node(parts)}), root_(reduction_.equivalent()) {}

void BoundaryLu::solve(Matrix& sides) const {
  reduction_.reduce(sides);
  root_.solve(sides);
  reduction_.expand(sides);
}

}  // namespace tieline::solver
