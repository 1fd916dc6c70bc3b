#include "solver/continuation/updated_reduction.hpp"

#include <numeric>
#include <utility>

#include "base/spare_threads.hpp"

namespace tieline::solver {

UpdatedReduction::UpdatedReduction(std::shared_ptr<const Reduction> reduction, Matrix flows, Matrix directions,
                                   Matrix& sides)
    : reduction_(std::move(reduction)),
      kept_rows_(rows_of(reduction_->equivalent().x_nodes)),
      flows_(std::move(flows)) {
  kept_rows_.push_back(flows_.rows() - 1);
  const int rank = directions.rows();
  std::vector<int> places(flows_.columns());
  std::iota(places.begin(), places.end(), 0);
  // One pass over the fronts serves both.
  set_columns(sides, std::span(places).subspan(rank), flows_);
  for_each_index(
      2, [&](int half) { half == 0 ? reduction_->reduce(flows_) : reduction_->substitute_into(directions); },
      flows_.rows() > 2 * least_shared_x_nodes);
  sides = columns_of(flows_, std::span(places).subspan(rank));
  kept_flows_ = columns_of(gather(flows_, flow_rows()), std::span(places).first(rank));

  // What is left in `directions` weighs the intermediates of the eliminated rows.
  by_kept_ = Matrix(rank, static_cast<int>(kept_rows_.size()));
  Matrix coupling(rank, rank);
  for (int index = 0; index < rank; ++index) {
    coupling[index][index] = 1;
    for (int place = 0; place < by_kept_.columns(); ++place) {
      by_kept_[index][place] = std::exchange(directions[index][kept_rows_[place]], 0);
    }
  }
  multiply_add(coupling.view(), 1, directions.view(), reduced_flows());
  const DenseLu factors(std::move(coupling));
  factors.solve(by_kept_.view());
  sign_ = reduction_->sign() * factors.sign();

  Matrix weights(rank, sides.columns());
  multiply_add(weights.view(), 1, directions.view(), sides.view());
  factors.solve(weights.view());
  multiply_add(sides.view(), -1, reduced_flows(), weights.view());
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
  multiply_add(steps.view(), -1, reduced_flows(), weights_of(kept_steps).view());
  scatter(kept_steps, kept_rows_, steps);
  reduction_->expand(steps);
}

}  // namespace tieline::solver
