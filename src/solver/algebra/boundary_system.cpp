#include "solver/algebra/boundary_system.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "solver/algebra/column_product.hpp"
#include "solver/algebra/column_runs.hpp"
#include "solver/algebra/elimination_tree.hpp"

namespace tieline::solver {
namespace {

/// Adds those blocks of `part` whose X-nodes have a place among `rows` and `columns`, which hold -1 for the others.
/// A matrix with an odd number of columns takes the slack's as well.
void add_part(const BoundaryPart& part, std::span<const int> rows, std::span<const int> columns, Matrix& to) {
  struct Run {
    int from = 0;
    int into = 0;
    int size = 0;
  };
  std::vector<Run> runs;
  for (int from = 0; from < part.jacobian.rows(); from += 2) {
    if (const int into = 2 * columns[part.x_nodes[from / 2]]; into >= 0) {
      if (runs.empty() || runs.back().from + runs.back().size != from || runs.back().into + runs.back().size != into) {
        runs.push_back({from, into});
      }
      runs.back().size += 2;
    }
  }
  for (int row = 0; row < part.jacobian.rows(); ++row) {
    if (const int place = rows[part.x_nodes[row / 2]]; place >= 0) {
      const double* source = part.jacobian[row];
      double* target = to[2 * place + row % 2];
      for (const auto& [from, into, size] : runs) {
        for (int step = 0; step < size; step += 2) {
          const std::array sums{target[into + step] + source[from + step],
                                target[into + step + 1] + source[from + step + 1]};
          target[into + step] = sums[0];
          target[into + step + 1] = sums[1];
        }
      }
      if (to.columns() % 2 == 1) {
        target[to.columns() - 1] += source[part.jacobian.columns() - 1];
      }
    }
  }
}

std::vector<int> places_of(std::span<const int> x_nodes, int x_count) {
  std::vector<int> places(x_count, -1);
  for (int place = 0; place < std::ssize(x_nodes); ++place) {
    places[x_nodes[place]] = place;
  }
  return places;
}

int first_x_node(std::span<const BoundaryPart* const> parts) {
  const auto found = std::ranges::find_if(parts, [](const auto* part) { return !part->x_nodes.empty(); });
  require(found != parts.end(), "the boundary system has an X-node");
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
  add_product(flows.data(), 1, jacobian.view(), moved.data());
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

struct Reduction::Plan {
  std::span<const BoundaryPart* const> parts;
  int x_count;
  EliminationTree tree;
};

Reduction::Reduction(std::span<const BoundaryPart* const> parts, int x_count, std::vector<int> kept,
                     std::span<const Reduction* const> alike) {
  std::vector<std::vector<int>> x_nodes(parts.size());
  std::ranges::transform(parts, x_nodes.begin(), &BoundaryPart::x_nodes);
  const Plan plan{parts, x_count, {std::move(x_nodes), x_count, kept}};
  fronts_.resize(plan.tree.mergers.size());
  share_fronts(plan, alike);
  note_wanted_remainders(plan, alike);
  const auto roots = parts_at(plan, plan.tree.roots);
  for (const EliminationTree::Merger& merger : plan.tree.mergers) {
    below_.push_back(branches_at(plan, merger.children));
  }
  top_ = branches_at(plan, plan.tree.roots);

  const std::vector<int> places = places_of(kept, x_count);
  const int size = 2 * static_cast<int>(kept.size());
  equivalent_ = {std::move(kept), Matrix(size, size + 1)};
  for (const auto& root : roots) {
    add_part(*root, places, places, equivalent_.jacobian);
  }
}

Reduction::Branches Reduction::branches_at(const Plan& plan, std::span<const int> nodes) const {
  Branches branches;
  double largest = 0;
  for (const int node : nodes) {
    if (const int merger = node - static_cast<int>(plan.parts.size()); merger >= 0) {
      const Matrix& response = fronts_[merger]->response;
      const double entries = below_[merger].entries + static_cast<double>(response.rows()) * response.columns();
      branches.fronts.push_back(merger);
      branches.entries += entries;
      largest = std::max(largest, entries);
    }
  }
  branches.spare_entries = branches.entries - largest;
  return branches;
}

Reduction::Front Reduction::outline_of(const Plan& plan, std::size_t merger) const {
  const auto& [children, inner, outer] = plan.tree.mergers[merger];
  Front front{.inner_rows = rows_of(inner), .outer_rows = rows_of(outer)};
  front.outer_rows.push_back(2 * plan.x_count);
  for (const int child : children) {
    const std::ptrdiff_t below = child - std::ssize(plan.parts);
    front.sources.push_back(below < 0 ? static_cast<const void*>(plan.parts[child]) : fronts_[below].get());
  }
  return front;
}

void Reduction::share_fronts(const Plan& plan, std::span<const Reduction* const> alike) {
  std::multimap<const void*, std::shared_ptr<const Front>> by_first_source;
  for (const Reduction* other : alike) {
    for (const auto& front : other->fronts_) {
      by_first_source.emplace(front->sources.front(), front);
    }
  }
  for (std::size_t merger = 0; merger < fronts_.size() && !alike.empty(); ++merger) {
    const Front wanted = outline_of(plan, merger);
    for (auto [each, end] = by_first_source.equal_range(wanted.sources.front()); each != end; ++each) {
      if (const Front& front = *each->second; front.sources == wanted.sources &&
                                              front.inner_rows == wanted.inner_rows &&
                                              front.outer_rows == wanted.outer_rows) {
        fronts_[merger] = each->second;
      }
    }
  }
}

void Reduction::note_wanted_remainders(const Plan& plan, std::span<const Reduction* const> alike) {
  std::vector<int> wanted = plan.tree.roots;
  for (std::size_t merger = 0; merger < fronts_.size(); ++merger) {
    if (!fronts_[merger]) {
      std::ranges::copy(plan.tree.mergers[merger].children, std::back_inserter(wanted));
    }
  }
  for (const int node : wanted) {
    if (const std::ptrdiff_t merger = node - std::ssize(plan.parts); merger >= 0 && fronts_[merger]) {
      auto& remainder = remainders_[fronts_[merger].get()];
      for (const Reduction* other : alike) {
        const auto found = other->remainders_.find(fronts_[merger].get());
        remainder = found != other->remainders_.end() ? found->second : remainder;
      }
    }
  }
}

std::vector<std::shared_ptr<const BoundaryPart>> Reduction::parts_at(const Plan& plan, std::span<const int> nodes) {
  std::vector<std::shared_ptr<const BoundaryPart>> parts(nodes.size());
  std::vector<int> merged;
  for (int place = 0; place < std::ssize(nodes); ++place) {
    if (nodes[place] < std::ssize(plan.parts)) {
      parts[place] = {std::shared_ptr<void>(), plan.parts[nodes[place]]};
    } else {
      merged.push_back(place);
    }
  }
  for_each_index(
      static_cast<int>(merged.size()),
      [&](int index) {
        const std::size_t merger = nodes[merged[index]] - plan.parts.size();
        const auto kept = remainders_.find(fronts_[merger].get());
        auto& part = kept != remainders_.end() ? kept->second : parts[merged[index]];
        part = part ? part : std::make_shared<BoundaryPart>(merge(plan, merger));
        parts[merged[index]] = part;
      },
      plan.x_count >= least_shared_rows);
  return parts;
}

BoundaryPart Reduction::merge(const Plan& plan, std::size_t merger) {
  const auto& [children, inner, outer] = plan.tree.mergers[merger];
  const auto parts = parts_at(plan, children);
  const std::vector<int> inner_places = places_of(inner, plan.x_count);
  const std::vector<int> outer_places = places_of(outer, plan.x_count);
  const int inner_size = 2 * static_cast<int>(inner.size());
  const int outer_size = 2 * static_cast<int>(outer.size());

  const auto assembled = [&](int rows, int columns, std::span<const int> row_places,
                             std::span<const int> column_places) {
    Matrix sum(rows, columns);
    for (const auto& part : parts) {
      add_part(*part, row_places, column_places, sum);
    }
    return sum;
  };
  BoundaryPart rest{outer, assembled(outer_size, outer_size + 1, outer_places, outer_places)};
  if (!fronts_[merger]) {
    Front front = outline_of(plan, merger);
    const auto prepare = [&](int half) {
      if (half == 0) {
        front.inner = DenseLu(assembled(inner_size, inner_size, inner_places, inner_places));
      } else {
        front.response = assembled(inner_size, outer_size + 1, inner_places, outer_places);
        front.outer_by_inner = assembled(outer_size, inner_size, outer_places, inner_places);
      }
    };
    for_each_index(2, prepare, inner_size >= least_shared_rows);
    front.inner.solve(front.response.view());
    fronts_[merger] = std::make_shared<const Front>(std::move(front));
  }
  multiply_add(rest.jacobian.view(), -1, fronts_[merger]->outer_by_inner.view(), fronts_[merger]->response.view());
  return rest;
}

void Reduction::reduce(Matrix& sides) const {
  for (const auto& shared : fronts_) {
    const Front& front = *shared;
    // Most sides lie in a few areas, and so pass few of the fronts.
    const ColumnRuns passing = nonzero_columns(sides, front.inner_rows);
    if (passing.count() == 0) {
      continue;
    }
    Matrix inner(static_cast<int>(front.inner_rows.size()), passing.count());
    passing.zip(sides, front.inner_rows, inner.view(), [](double side, double& copy) { copy = side; });
    front.inner.solve(inner.view());
    Matrix outer(front.outer_by_inner.rows(), inner.columns());
    multiply_add(outer.view(), 1, front.outer_by_inner.view(), inner.view());
    passing.zip(sides, front.inner_rows, inner.view(), [](double& side, double solved) { side = solved; });
    passing.zip(sides, front.outer_rows, outer.view(), [](double& side, double passed) { side -= passed; });
  }
}

void Reduction::expand(Matrix& steps) const {
  expand(top_, steps);
}

// Each branch writes rows of its own, and reads only those and the ones above it.
void Reduction::expand(const Branches& branches, Matrix& steps) const {
  constexpr double least_shared_products = 6e6;
  for_each_index(
      static_cast<int>(branches.fronts.size()),
      [&](int index) {
        const Front& front = *fronts_[branches.fronts[index]];
        multiply_add(pick(steps.view(), front.inner_rows), -1, front.response.view(),
                     pick<const double>(steps.view(), front.outer_rows));
        expand(below_[branches.fronts[index]], steps);
      },
      branches.spare_entries * std::max(steps.columns(), products_per_read) > least_shared_products);
}

int Reduction::sign() const {
  int sign = 1;
  for (const auto& front : fronts_) {
    sign *= front->inner.sign();
  }
  return sign;
}

GaugedLu::GaugedLu(BoundaryPart whole) : rows_(rows_of(whole.x_nodes)) {
  // The gauge angle is known, so its column stands for the slack.
  const int size = whole.jacobian.rows();
  for (int row = 0; row < size; ++row) {
    whole.jacobian[row][0] = whole.jacobian[row][size];
  }
  factors_ = DenseLu(std::move(whole.jacobian));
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
