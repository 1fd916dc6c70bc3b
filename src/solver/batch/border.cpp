#include "solver/batch/border.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tieline::solver {

Border::Border(const LaneArea& area, const LinearModel& model, const BoundaryGrid& grid,
               std::span<LaneCase* const> cases, EquationLanes& equations, LinearLanes& linear)
    : area_(area),
      model_(model),
      grid_(grid),
      surroundings_(model.surroundings()),
      cases_(cases),
      equations_(equations),
      linear_(linear),
      rows_(static_cast<int>(area.base_flows_pu.size())) {
  find_dead_rows();
  equations.x_nodes.clear_from(0);
  linear.clear(area.tables);
  if (surroundings_ == nullptr) {
    start_held();
  } else {
    start_joined();
  }
}

void Border::find_dead_rows() {
  const std::vector<int>& ties = area_.live_ties;
  for (int lane = 0; lane < count(); ++lane) {
    for (int index = 0; !cases_[lane]->dark.empty() && index < std::ssize(ties); ++index) {
      if (cases_[lane]->is_dark(area_.tables.bus_count + ties[index])) {
        dead_.insert(dead_.end(), {{2 * index, lane}, {2 * index + 1, lane}});
      }
    }
  }
}

void Border::start_held() {
  // A common turn of the X-nodes changes no flow. Leaving it out keeps the single-precision step small.
  for (int lane = 0; lane < count(); ++lane) {
    double sum = 0;
    for (int row = 0; row < rows_; row += 2) {
      sum += cases_[lane]->boundary[row];
    }
    turns_[lane] = sum * 2 / std::max(rows_, 1);
  }
  place();
  for (int row = 0; row <= rows_; ++row) {
    const double is_angle = row % 2 == 0 && row < rows_ ? 1 : 0;
    std::transform(boundary_[row], boundary_[row + 1], turns_.begin(),
                   &linear_.steps(model_.position_of(row), row % 2, 0),
                   [is_angle](double change, double turn) { return change - is_angle * turn; });
  }
  for (int lane = 0; lane < count(); ++lane) {
    linear_.steps(model_.position_of(rows_), 1, lane) = static_cast<float>(past_zero_of(equations_.slacks[lane]));
  }
}

void Border::start_joined() {
  std::ranges::transform(cases_, turns_.begin(), &LaneCase::last_turn_rad);
  place();
  wanted_ = from_columns(rows_, linear_.width, cases_, &LaneCase::surroundings_side);
  PerLane<double> ignored{};
  add_sides(from_columns(rows_, linear_.width, cases_, &LaneCase::flow_changes_pu), ignored);
}

void Border::place() {
  boundary_ = from_columns(rows_ + 1, linear_.width, cases_, &LaneCase::boundary);
  kernels_for(linear_.width).place(area_.tables, area_.live_ties, boundary_[0], turns_, equations_);
}

Matrix Border::flow_changes() const {
  Matrix flows(rows_, linear_.width);
  for (int row = 0; row < rows_; ++row) {
    const double* now = &equations_.flows(area_.live_ties[row / 2], row % 2, 0);
    std::transform(now, now + count(), flows[row],
                   [base = area_.base_flows_pu[row]](double flow) { return flow - base; });
  }
  return flows;
}

void Border::add_sides(const Matrix& flows, PerLane<double>& worst) {
  Matrix sides = wanted_;
  if (std::any_of(boundary_[0], boundary_[rows_ + 1], [](double change) { return change != 0; })) {
    multiply_add(sides.view(), -1, surroundings_->jacobian.view(), boundary_.view());
  }
  add_kink({sides.view()}, surroundings_->kink_sides, area_.base->state.slack, boundary_[rows_]);
  for (const auto& [row, lane] : dead_) {
    sides[row][lane] = flows[row][lane];
  }
  for (int row = 0; row < rows_; ++row) {
    float* sums = &linear_.halfway(model_.position_of(row), row % 2, 0);
    for (int lane = 0; lane < count(); ++lane) {
      const double side = sides[row][lane] - flows[row][lane];
      sums[lane] += static_cast<float>(side);
      worst[lane] = std::max(worst[lane], std::abs(side) * grid_.weight_of_row(row));
    }
  }
}

// What the interior's residuals would still move a tie flow. Near a series resonance that is far more than they are.
PerLane<double> Border::pending_flows() const {
  PerLane<double> worst{};
  for (int row = 0; row < rows_; ++row) {
    const double scale = grid_.weight_of_row(row) * interior_tolerance_pu / batch::pending_flow_pu;
    const float* sides = &linear_.halfway(model_.position_of(row), row % 2, 0);
    for (int lane = 0; lane < count(); ++lane) {
      worst[lane] = std::max(worst[lane], scale * std::abs(sides[lane]));
    }
  }
  return worst;
}

PerLane<double> Border::balance() {
  for (const auto& [row, lane] : dead_) {
    linear_.halfway(model_.position_of(row), row % 2, lane) = 0;
  }
  PerLane<double> worst = pending_flows();
  if (surroundings_ != nullptr) {
    add_sides(flow_changes(), worst);
  }
  linear_.steps.clear_from(area_.tables.bus_count);
  if (surroundings_ != nullptr && surroundings_->slack_by_turn) {
    add_slack_error(worst);
  }
  return worst;
}

// With no tie to take it, a read leaves the sum of all the residuals at the reference bus.
void Border::add_slack_error(PerLane<double>& worst) {
  constexpr double margin = 4;
  const std::vector<double>& slopes = area_.base->p_by_slack;
  const double power_by_turn = surroundings_->slack_by_turn.value() * std::reduce(slopes.begin(), slopes.end());
  const PerLane<double> turns = model_.reference_turns(linear_);
  for (int lane = 0; lane < count(); ++lane) {
    worst[lane] = std::max(worst[lane], margin * std::abs(power_by_turn * turns[lane]));
  }
}

void Border::follow_kink() {
  const Matrix& steps = surroundings_->kink_steps;
  const double feedback = steps[rows_][0];
  constexpr double most_feedback = 0.99;  // At 1, no unit has headroom past zero.
  for (int lane = 0; lane < count() && feedback < most_feedback; ++lane) {
    // The new slack is `straight` plus `feedback` times its own part past zero.
    const double before = past_zero_of(equations_.slacks[lane]);
    const double straight =
        equations_.slacks[lane] + linear_.steps(model_.position_of(rows_), 0, lane) - feedback * before;
    const double change = past_zero_of(straight) / (1 - feedback) - before;
    linear_.steps(model_.position_of(rows_), 1, lane) = static_cast<float>(change);
    for (int row = 0; change != 0 && row <= rows_; ++row) {
      linear_.steps(model_.position_of(row), row % 2, lane) += static_cast<float>(change * steps[row][0]);
    }
  }
}

void Border::move(PerLane<float>& moving) {
  for (int lane = 0; lane < count(); ++lane) {
    if (moving[lane] == 0) {
      continue;
    }
    std::vector<double>& boundary = cases_[lane]->boundary;
    for (int row = 0; row <= rows_; ++row) {
      boundary[row] += linear_.steps(model_.position_of(row), row % 2, lane);
    }
    if (encodable(boundary)) {
      grid_.round(boundary);
    } else {
      moving[lane] = 0;
    }
  }
  place();
}

void Border::conclude() const {
  to_columns(flow_changes(), cases_, &LaneCase::flow_changes_pu);
}

}  // namespace tieline::solver
