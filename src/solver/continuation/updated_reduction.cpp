#include "solver/continuation/updated_reduction.hpp"

#include <numeric>
#include <utility>

#include "base/spare_threads.hpp"

namespace tieline::solver {
namespace {

/// Adds each entry of `from` to `to`, at the given rows and columns.
void add_at(const Matrix& from, std::span<const int> rows, std::span<const int> columns, Matrix& to) {
  for (int row = 0; row < from.rows(); ++row) {
    double* target = to[rows[row]];
    for (int column = 0; column < from.columns(); ++column) {
      target[columns[column]] += from[row][column];
    }
  }
}

std::vector<int> run_from(int first, int count) {
  std::vector<int> places(count);
  std::iota(places.begin(), places.end(), first);
  return places;
}

Matrix product_of(double scale, View<const double> a, View<const double> b) {
  Matrix product(a.rows, b.columns);
  multiply_add(product.view(), scale, a, b);
  return product;
}

Matrix copy_of(View<const double> view) {
  Matrix copy(view.rows, view.columns);
  for (int row = 0; row < view.rows; ++row) {
    std::copy_n(view[row], view.columns, copy[row]);
  }
  return copy;
}

/// An update on its way up the tree, and where its weights stand among all.
struct Rising {
  Update update;
  std::vector<int> weights;
};

/// Several as one, over `rows`. `places` is scratch, by row of the whole system.
Rising joined(std::span<const Rising> parts, std::vector<int> rows, std::span<int> places) {
  for (int place = 0; place < std::ssize(rows); ++place) {
    places[rows[place]] = place;
  }
  std::vector<int> weights;
  for (const Rising& part : parts) {
    weights.insert(weights.end(), part.weights.begin(), part.weights.end());
  }
  const int size = static_cast<int>(rows.size());
  const int rank = static_cast<int>(weights.size());
  Update whole{std::move(rows), Matrix(size, rank), Matrix(rank, size)};
  for (int first = 0; const Rising& part : parts) {
    std::vector<int> own_places = part.update.rows;
    std::ranges::transform(own_places, own_places.begin(), [&](int row) { return places[row]; });
    const std::vector<int> columns = run_from(first, part.update.flows.columns());
    add_at(part.update.flows, own_places, columns, whole.flows);
    add_at(part.update.directions, columns, own_places, whole.directions);
    first += part.update.flows.columns();
  }
  return {std::move(whole), std::move(weights)};
}

}  // namespace

UpdatedReduction::UpdatedReduction(std::shared_ptr<const Reduction> reduction, std::vector<Update> updates,
                                   const Matrix& by_slack, Matrix& sides)
    : reduction_(std::move(reduction)), kept_rows_(rows_of(reduction_->equivalent().x_nodes)) {
  kept_rows_.push_back(sides.rows() - 1);
  // One pass over the fronts serves the sides and the slack's flows.
  const std::vector<int> side_columns = run_from(1, sides.columns());
  Matrix everywhere(sides.rows(), 1 + sides.columns());
  set_columns(by_slack, std::array{0}, everywhere);
  set_columns(sides, side_columns, everywhere);
  reduction_->reduce(everywhere);
  sides = columns_of(everywhere, side_columns);
  flows_.push_back({run_from(0, sides.rows()), {0}, columns_of(everywhere, std::array{0})});

  int rank = 1;
  for (const Update& update : updates) {
    rank += update.flows.columns();
  }
  Matrix coupling(rank, rank);
  reduce(std::move(updates), coupling);
  const Matrix by_slack_weighed = weighed(flows_.front().values);
  for (int index = 0; index < rank; ++index) {
    coupling[index][index] += 1;
    coupling[index][0] += by_slack_weighed[index][0];
  }
  coupling_ = DenseLu(std::move(coupling));
  coupling_.solve(by_kept_.view());
  sign_ = reduction_->sign() * coupling_.sign();
  eliminate_weights(sides);
}

std::size_t UpdatedReduction::entries() const {
  const std::size_t rank = by_kept_.rows();
  std::size_t count = rank * (rank + 2 * kept_rows_.size());
  for (const std::vector<Flows>* blocks : {&flows_, &directions_}) {
    for (const Flows& block : *blocks) {
      count += block.rows.size() * block.weights.size();
    }
  }
  return count;
}

void UpdatedReduction::reduce(Matrix& sides) const {
  reduction_->reduce(sides);
  eliminate_weights(sides);
}

Matrix UpdatedReduction::weighed(const Matrix& sides) const {
  Matrix sums(by_kept_.rows(), sides.columns());
  for (const Flows& block : directions_) {
    add_at(product_of(1, block.values.view(), gather(sides, block.rows).view()), block.weights,
           run_from(0, sides.columns()), sums);
  }
  return sums;
}

void UpdatedReduction::eliminate_weights(Matrix& sides) const {
  Matrix weights = weighed(sides);
  coupling_.solve(weights.view());
  subtract_weighted_flows(weights, sides);
}

// An update passes only the fronts between its part and the root, and those that meet at one go on together.
void UpdatedReduction::reduce(std::vector<Update> updates, Matrix& coupling) {
  const std::span fronts = reduction_->fronts();
  std::vector<int> turns(flows_.front().rows.size(), static_cast<int>(fronts.size()));
  for (int turn = 0; turn < std::ssize(fronts); ++turn) {
    std::ranges::for_each(fronts[turn]->inner_rows, [&](int row) { turns[row] = turn; });
  }
  std::vector<std::vector<Rising>> waiting(fronts.size() + 1);
  const auto pass_on = [&](Rising rising) {
    const int turn = turns[std::ranges::min(rising.update.rows, {}, [&](int row) { return turns[row]; })];
    waiting[turn].push_back(std::move(rising));
  };
  for (int first = 1; Update & update : updates) {
    const int rank = update.flows.columns();
    pass_on({std::move(update), run_from(std::exchange(first, first + rank), rank)});
  }

  std::vector<int> places(turns.size());
  for (std::size_t turn = 0; turn < fronts.size(); ++turn) {
    if (waiting[turn].empty()) {
      continue;
    }
    const Reduction::Front& front = *fronts[turn];
    std::vector<int> rows = front.inner_rows;
    rows.insert(rows.end(), front.outer_rows.begin(), front.outer_rows.end());
    const auto [here, weights] = joined(std::exchange(waiting[turn], {}), std::move(rows), places);
    const int inner = front.response.rows();
    const int outer = front.response.columns();
    const int rank = here.flows.columns();
    Matrix inner_flows = copy_of(here.flows.view().part(0, 0, inner, rank));
    const View<const double> inner_directions = here.directions.view().part(0, 0, rank, inner);
    Update rest{front.outer_rows, copy_of(here.flows.view().part(inner, 0, outer, rank)),
                copy_of(here.directions.view().part(0, inner, rank, outer))};
    const auto eliminate = [&](int half) {
      if (half == 0) {
        front.inner.solve(inner_flows.view());
        multiply_add(rest.flows.view().part(0, 0, outer - 1, rank), -1, front.outer_by_inner.view(),
                     inner_flows.view());
      } else {
        multiply_add(rest.directions.view(), -1, inner_directions, front.response.view());
      }
    };
    for_each_index(2, eliminate, inner >= least_shared_rows);
    add_at(product_of(1, inner_directions, inner_flows.view()), weights, weights, coupling);
    directions_.push_back({front.inner_rows, weights, copy_of(inner_directions)});
    flows_.push_back({front.inner_rows, weights, std::move(inner_flows)});
    pass_on({std::move(rest), weights});
  }

  auto [kept, weights] = joined(waiting.back(), kept_rows_, places);
  const int size = static_cast<int>(kept_rows_.size());
  by_kept_ = Matrix(coupling.rows(), size);
  by_kept_[0][size - 1] = 1;
  scatter(kept.directions, weights, by_kept_);
  kept_flows_ = Matrix(size, coupling.rows());
  set_columns(gather(flows_.front().values, kept_rows_), std::array{0}, kept_flows_);
  set_columns(kept.flows, weights, kept_flows_);
  kept_flows_ = gather(kept_flows_, run_from(0, size - 1));
  flows_.push_back({kept_rows_, std::move(weights), std::move(kept.flows)});
}

void UpdatedReduction::subtract_weighted_flows(const Matrix& weights, Matrix& sides) const {
  const std::vector<int> columns = run_from(0, sides.columns());
  for (const Flows& flows : flows_) {
    add_at(product_of(-1, flows.values.view(), gather(weights, flows.weights).view()), flows.rows, columns, sides);
  }
}

BoundaryPart UpdatedReduction::equivalent() const {
  BoundaryPart part = reduction_->equivalent();
  multiply_add(part.jacobian.view(), 1, kept_flows_.view(), by_kept_.view());
  return part;
}

Matrix UpdatedReduction::weights_of(const Matrix& kept_steps) const {
  Matrix weights(by_kept_.rows(), kept_steps.columns());
  multiply_add(weights.view(), 1, by_kept_.view(), kept_steps.view());
  return weights;
}

void UpdatedReduction::subtract_flows(const Matrix& steps, Matrix& sides) const {
  const Matrix kept_steps = gather(steps, kept_rows_);
  Matrix kept_sides = gather(sides, flow_rows());
  const View<double> first = kept_sides.view().part(0, 0, kept_sides.rows(), steps.columns());
  multiply_add(first, -1, reduction_->equivalent().jacobian.view(), kept_steps.view());
  multiply_add(first, -1, kept_flows_.view(), weights_of(kept_steps).view());
  scatter(kept_sides, flow_rows(), sides);
}

void UpdatedReduction::expand(Matrix& steps) const {
  const Matrix kept_steps = gather(steps, kept_rows_);
  subtract_weighted_flows(weights_of(kept_steps), steps);
  scatter(kept_steps, kept_rows_, steps);
  reduction_->expand(steps);
}

}  // namespace tieline::solver
