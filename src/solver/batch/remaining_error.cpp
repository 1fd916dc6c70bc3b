#include "solver/batch/remaining_error.hpp"

#include <algorithm>
#include <cmath>

namespace tieline::solver {
namespace {

template <typename Value>
void raise_each(std::span<double> errors, const Value* steps, double weight = 1) {
  std::transform(errors.begin(), errors.end(), steps, errors.begin(),
                 [weight](double error, Value step) { return std::max(error, weight * std::abs(step)); });
}

void raise_by_boundary(std::span<double> errors, const Owner& owner, const SingleMatrix& steps) {
  for (int row = 0; row < steps.rows(); ++row) {
    raise_each(errors, steps[row], row + 1 < steps.rows() ? 1 : owner.interconnection->move_by_slack);
  }
}

/// For one group. `own` has the owner's rows, and its sides become its steps.
void respond(const LinearModel& model, std::span<LaneCase* const> cases, View<float> own, std::span<double> errors) {
  const Tables& tables = model.tables();
  LinearLanes linear(tables, width_for(cases.size()));
  linear.clear(tables);
  for (int row = 0; row + 1 < own.rows; ++row) {
    std::copy_n(own[row], own.columns, &linear.halfway(model.position_of(row), row % 2, 0));
  }
  model.add_step({}, linear);
  model.probe(nullptr, linear);
  std::vector<Side> sides;
  for (int lane = 0; lane < own.columns; ++lane) {
    cases[lane]->correction.respond(linear, lane, sides);
  }
  model.add_step(sides, linear);
  kernels_for(linear.width).backward(tables, 0, tables.bus_count, linear);
  raise_each(errors, kernels_for(linear.width).largest_steps(tables, linear).data());
  for (int row = 0; row < own.rows; ++row) {
    std::copy_n(&linear.steps(model.position_of(row), row % 2, 0), own.columns, own[row]);
  }
}

}  // namespace

std::vector<double> boundary_errors(const Owner& owner, SingleMatrix mismatches) {
  owner.solve_reduced(mismatches);
  std::vector<double> errors(mismatches.columns());
  raise_by_boundary(errors, owner, mismatches);
  return errors;
}

std::vector<double> corrected_errors(const Owner& owner, const LinearModel& model, std::span<LaneCase* const> cases,
                                     SingleMatrix mismatches) {
  std::vector<double> errors(cases.size());
  SingleMatrix own = gather(mismatches, owner.own_rows);
  for (int first = 0; first < own.columns(); first += most_lanes) {
    const int count = std::min(most_lanes, own.columns() - first);
    respond(model, cases.subspan(first, count), own.view().part(0, first, own.rows(), count),
            std::span(errors).subspan(first, count));
  }
  scatter(own, owner.own_rows, mismatches);
  owner.rounded().expand(mismatches);
  raise_by_boundary(errors, owner, mismatches);
  return errors;
}

}  // namespace tieline::solver
