#include "solver/batch/correction.hpp"

#include <Eigen/Eigenvalues>
#include <Eigen/LU>
#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/algebra/reversed_modes.hpp"
#include "solver/algebra/wide_loops.hpp"
#include "solver/controls/reactive_limits.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

Wish wish_of(const Correction::Switch& change, double voltage, double q) {
  return solver::wish_of(change.mode, voltage - change.held, q, change.q_min, change.q_max);
}

/// What the lost lines leave of the Jacobian, as their ends see it.
Eigen::MatrixXd kept_by(std::span<const Correction::Cut> cuts) {
  const auto size = std::ssize(cuts);
  Eigen::MatrixXd kept = Eigen::MatrixXd::Identity(size, size);
  for (int row = 0; row < size; ++row) {
    for (int column = 0; column < size; ++column) {
      kept(row, column) -= cuts[row].flow_of(cuts[column].response);
    }
  }
  return kept;
}

std::vector<int> active_rows_of(std::span<const Correction::Cut> cuts) {
  std::vector<int> active;
  for (int row = 0; row < std::ssize(cuts); ++row) {
    if (raw(cuts[row].row) % 2 == 0) {
      active.push_back(row);
    }
  }
  return active;
}

}  // namespace

Correction::Correction(const BaseSolution& base, const LinearModel& model)
    : base_(base), model_(model), tables_(model.tables()) {}

void Correction::cut(int near, int far, const EndFlow& flow, const ContraryLines::Entry* contrary) {
  const int near_place = model_.place_of(near);
  const int far_place = model_.place_of(far);
  cuts_.push_back(
      {row_at(near, 0),
       far,
       near_place,
       far_place,
       {flow.by_near.p_by_angle, flow.by_near.p_by_magnitude, flow.by_far.p_by_angle, flow.by_far.p_by_magnitude},
       flow.power.real()});
  cuts_.push_back(
      {row_at(near, 1),
       far,
       near_place,
       far_place,
       {flow.by_near.q_by_angle, flow.by_near.q_by_magnitude, flow.by_far.q_by_angle, flow.by_far.q_by_magnitude},
       flow.power.imag()});
  if (contrary != nullptr && contrary->from == near) {
    cuts_.back().contrary = contrary;
  }
  const int plant = tables_.plant_at[near];
  if (plant >= 0 && tables_.regulators[plant].mode == Mode::holding) {
    std::vector<float>& response = direct_responses_.emplace_back(model_.response_size());
    response[plant] = -1;
    cuts_.back().holding_plant = plant;
    cuts_.back().response = response.data();
  }
}

void Correction::add_reactive(int near, double at_once, int far, double by_far) {
  cuts_.push_back({row_at(near, 1), far, model_.place_of(near), model_.place_of(far), {0, 0, 0, by_far}, at_once});
}

Correction::Switch Correction::switch_of(int plant, const Plant& limits) const {
  const Tables::Regulator& regulator = tables_.regulators[plant];
  return {plant, regulator.mode, (limits.set_point - regulator.set_point) * regulator.stiffness,
          limits.q_min - regulator.base_q, limits.q_max - regulator.base_q};
}

void Correction::alter(int plant, const Plant& rest) {
  Switch change =
      switch_of(plant, rest.regulates ? rest : Plant{.q_min = rest.scheduled.imag(), .q_max = rest.scheduled.imag()});
  change.altered = true;
  if (!rest.regulates) {
    change.mode = Mode::scheduled;
  } else if (!std::isfinite(target(change))) {
    change.mode = Mode::holding;
    note_switch(change);
  }
  switches_.push_back(change);
}

void Correction::note_switch(const Switch& change) {
  if (change.q_min < change.q_max) {
    ever_switched_.push_back(change.plant);
  }
}

void Correction::set_switches(std::vector<Switch> switches) {
  switches_ = std::move(switches);
  factors_.reset();
  is_past_fold_ = false;
  began_past_fold_.reset();
}

void Correction::ignore(int plant) {
  ignored_.insert(std::ranges::upper_bound(ignored_, plant), plant);
}

void Correction::mark(EquationLanes& equations, int lane, float in_base_mode) const {
  for (const Switch& change : switches_) {
    equations.in_base_mode(change.plant, 0, lane) = in_base_mode;
  }
  for (const int plant : ignored_) {
    equations.in_base_mode(plant, 0, lane) = 0;
  }
}

std::vector<int> Correction::ever_switched() const {
  std::vector<int> plants = ever_switched_;
  sort_unique(plants);
  return plants;
}

void Correction::note_near_switch(int plant) {
  if (!std::ranges::binary_search(ignored_, plant)) {
    const auto altered = std::ranges::find(switches_, plant, &Switch::plant);
    note_switch(altered != switches_.end()
                    ? *altered
                    : switch_of(plant, base_.network.buses[tables_.regulators[plant].bus].plant));
  }
}

std::vector<int> Correction::lost_regulators() const {
  std::vector<int> plants;
  for (const Switch& change : switches_) {
    if (change.q_min >= change.q_max && tables_.regulators[change.plant].mode == Mode::holding) {
      plants.push_back(change.plant);
    }
  }
  return plants;
}

bool Correction::loses_all_control() const {
  const auto held = [this](int plant) { return tables_.regulators[plant].mode == Mode::holding; };
  const auto before = tables_.holding_count;
  const auto left = std::ranges::count_if(switches_, held, &Switch::plant) + std::ranges::count_if(ignored_, held);
  // A plant that comes off its limit does not count, since the curve from the base case may lead away from its
  // setpoint.
  const auto still_holds = [&](const Switch& change) { return change.mode == Mode::holding && held(change.plant); };
  return before > 0 && before == left && std::ranges::none_of(switches_, still_holds);
}

double Correction::lost_support() const {
  double lost = 0;
  for (const Switch& change : switches_) {
    lost += change.mode == Mode::holding ? 0 : tables_.regulators[change.plant].support;
  }
  return lost;
}

bool Correction::fixes_input(const Switch& change) const {
  return (change.mode == Mode::holding) == (tables_.regulators[change.plant].mode == Mode::holding);
}

std::pair<double, double> Correction::voltage_and_q(const Switch& change, double input, double output) const {
  return tables_.regulators[change.plant].mode == Mode::holding ? std::pair(input, output) : std::pair(output, input);
}

double Correction::target(const Switch& change) {
  if (change.mode == Mode::holding) {
    return change.held;
  }
  return change.mode == Mode::at_q_max ? change.q_max : change.q_min;
}

double Correction::error_of(const Switch& change, double voltage, double q) {
  return std::max(std::abs((change.mode == Mode::holding ? voltage : q) - target(change)),
                  wish_of(change, voltage, q).size);
}

double Correction::worst_error(const Voltages& state, int lane) const {
  double worst = 0;
  for (const Switch& change : switches_) {
    const double input = state.regulators(change.plant, 0, lane);
    const double output = state.regulators(change.plant, 1, lane);
    const auto [voltage, q] = voltage_and_q(change, input, output);
    worst = std::max(worst, error_of(change, voltage, q));
  }
  return worst;
}

void Correction::take_cuts_from_outputs(LinearLanes& linear, int lane) const {
  for (std::size_t index = 0; index < std::min(cuts_.size(), weights_.size()); ++index) {
    if (const int plant = cuts_[index].holding_plant; plant >= 0) {
      linear.outputs(plant, 0, lane) -= weights_[index];
    }
  }
}

double Correction::Cut::flow_of(const LinearLanes& linear, int lane) const {
  const int near = raw(row) / 2;
  return by_step[0] * linear.steps(near, 0, lane) + by_step[1] * linear.steps(near, 1, lane) +
         by_step[2] * linear.steps(far, 0, lane) + by_step[3] * linear.steps(far, 1, lane);
}

double Correction::Cut::flow_of(const float* step, std::ptrdiff_t stride) const {
  return by_step[0] * step[near_place * stride] + by_step[1] * step[(near_place + 1) * stride] +
         by_step[2] * step[far_place * stride] + by_step[3] * step[(far_place + 1) * stride];
}

void Correction::begin(const Voltages& state, const LinearLanes& linear, int lane) {
  start_ = linear.outputs_of(lane);
  for (Cut& cut : cuts_) {
    cut.start = (from_base_ ? cut.base_flow : 0) + cut.flow_of(linear, lane);
  }
  for (Switch& change : switches_) {
    change.input = state.regulators(change.plant, 0, lane);
  }
  from_base_ = false;
  rounds_ = 0;
}

void Correction::list_wanted(std::vector<Row>& rows) const {
  for (const Cut& cut : cuts_) {
    if (cut.response == nullptr) {
      rows.push_back(cut.row);
    }
  }
  for (const Switch& change : switches_) {
    if (change.response == nullptr) {
      rows.push_back(row_at(tables_.regulators[change.plant].position, 1));
    }
  }
}

void Correction::take(std::span<const float* const>& responses) {
  responses_.clear();
  responses_.reserve(cuts_.size() + switches_.size());
  const auto fill = [&](const float*& response) {
    if (response == nullptr) {
      response = responses.front();
      responses = responses.subspan(1);
    }
    responses_.push_back(response);
  };
  for (Cut& cut : cuts_) {
    fill(cut.response);
  }
  for (Switch& change : switches_) {
    fill(change.response);
  }
}

void Correction::factor() {
  const int size = static_cast<int>(responses_.size());
  Matrix matrix(size, size);
  int row = 0;
  for (const Cut& cut : cuts_) {
    for (int column = 0; column < size; ++column) {
      matrix[row][column] = -cut.flow_of(responses_[column]);
    }
    matrix[row][row] += 1;
    ++row;
  }
  for (const Switch& change : switches_) {
    if (fixes_input(change)) {
      matrix[row][row] = 1;
    } else {
      std::ranges::transform(responses_, matrix[row], [&](const float* response) { return response[change.plant]; });
    }
    ++row;
  }
  factors_.emplace(std::move(matrix));
  is_past_fold_ = factors_->sign() < 0;
  began_past_fold_ = began_past_fold_.value_or(is_past_fold_);
}

void Correction::factor_if_due() {
  if (!factors_) {
    std::span<const float* const> none;
    take(none);
    factor();
  }
}

bool Correction::solve(Workspace& workspace) {
  if (!factors_) {
    factor();
  }
  if (is_past_fold_ && std::ssize(switches_) >= batch::most_switches_past_fold) {
    is_exhausted_ = true;
    return true;
  }
  Matrix sides(static_cast<int>(responses_.size()), 1);
  double* side = sides[0];
  for (const Cut& cut : cuts_) {
    *side++ = cut.start;
  }
  for (const Switch& change : switches_) {
    *side++ = target(change) - (fixes_input(change) ? change.input : start_[change.plant]);
  }
  factors_->solve(sides.view());
  weights_.assign(sides[0], side);

  workspace.outside.clear();
  workspace.outputs.resize(tables_.lowest.size());
  kernels_for(most_lanes)
      .superpose(tables_, start_, responses_, weights_, static_cast<float>(margin_pu_), workspace.outputs.data(),
                 workspace.outside);
  if (++rounds_ == batch::most_rounds || !switch_modes(workspace)) {
    return true;
  }
  factors_.reset();
  dense_work_ += std::pow(cuts_.size() + switches_.size(), 3);
  is_exhausted_ = dense_work_ > batch::most_dense_work;
  return is_exhausted_;
}

// It would make any amount to hold its bus, and throw every plant near it to a limit. So it switches first, and alone.
bool Correction::stop_powerless_group(const Workspace& workspace) {
  std::optional<Switch> stopped;
  double furthest = 0;
  for (const int plant : workspace.outside) {
    const Tables::Regulator& regulator = tables_.regulators[plant];
    const Plant& limits = base_.network.buses[regulator.bus].plant;
    if (limits.group < 0 || limits.q_min >= limits.q_max || regulator.mode != Mode::holding ||
        std::ranges::count(switches_, plant, &Switch::plant) > 0) {
      continue;
    }
    Switch change = switch_of(plant, limits);
    if (const Wish wish = wish_of(change, 0, workspace.outputs[plant]); wish.size > furthest && cuts_path_of(plant)) {
      furthest = wish.size;
      // Where more output lowers the voltage, the regulator runs away from the output that would hold it.
      change.mode = (wish.mode == Mode::at_q_max) != is_past_fold_ ? Mode::at_q_max : Mode::at_q_min;
      stopped = change;
    }
  }
  if (!stopped) {
    return false;
  }
  note_switch(*stopped);
  switches_.push_back(*stopped);
  return true;
}

bool Correction::cuts_path_of(int plant) const {
  const Node regulated = base_.network.regulated_by(tables_.regulators[plant].bus);
  const auto& controllers = base_.solver->model().grid.controllers;
  std::vector<Node> path = std::ranges::find(controllers, regulated, &grid::Controller::regulated)->path;
  path.push_back(regulated);
  std::ranges::transform(base_.network.groups[base_.network.buses[tables_.regulators[plant].bus].plant.group].members,
                         std::back_inserter(path), &GroupMember::bus);
  const auto is_on_path = [&](int position) { return std::ranges::count(path, tables_.solves.node_at[position]) > 0; };
  return std::ranges::any_of(cuts_,
                             [&](const Cut& cut) { return is_on_path(raw(cut.row) / 2) && is_on_path(cut.far); });
}

bool Correction::switch_modes(const Workspace& workspace) {
  if (std::exchange(is_first_round_, false) && !cuts_.empty() && stop_powerless_group(workspace)) {
    return true;
  }
  const std::size_t known = switches_.size();
  const auto by_plant = [](int plant) { return [plant](const Switch& change) { return change.plant == plant; }; };
  for (const int plant : workspace.outside) {
    if (std::ranges::none_of(std::span(switches_).first(known), by_plant(plant)) &&
        !std::ranges::binary_search(ignored_, plant)) {
      switches_.push_back(switch_of(plant, base_.network.buses[tables_.regulators[plant].bus].plant));
    }
  }

  const auto wish_at = [&](std::size_t index) {
    const Switch& change = switches_[index];
    const double input = index < known ? change.input + weights_[cuts_.size() + index] : 0;
    const auto [voltage, q] = voltage_and_q(change, input, workspace.outputs[change.plant]);
    return wish_of(change, voltage, q);
  };
  double least = margin_pu_;
  for (std::size_t index = 0; rounds_ > batch::joint_rounds && index < switches_.size(); ++index) {
    least = std::max(least, wish_at(index).size);
  }
  bool changed = switches_.size() > known;
  for (std::size_t index = 0; index < switches_.size(); ++index) {
    if (const Wish wish = wish_at(index); wish.size >= least) {
      switches_[index].mode = wish.mode;
      note_switch(switches_[index]);
      changed = true;
    }
  }
  return changed;
}

void Correction::add_weights(int lane, std::vector<Side>& sides) const {
  const float* weight = weights_.data();
  for (const Cut& cut : cuts_) {
    if (cut.holding_plant < 0) {
      sides.push_back(model_.side_of(cut.row, lane, *weight));
    }
    ++weight;
  }
  for (const Switch& change : switches_) {
    sides.push_back(model_.side_of(row_at(tables_.regulators[change.plant].position, 1), lane, *weight++));
  }
}

void Correction::finish(int lane, std::vector<Side>& sides) {
  if (is_exhausted()) {
    return;
  }
  add_weights(lane, sides);
  const auto is_back = [this](const Switch& change) {
    return !change.altered && change.mode == tables_.regulators[change.plant].mode;
  };
  if (std::erase_if(switches_, is_back) > 0) {
    factors_.reset();
  }
}

double Correction::strain() {
  factor();
  Matrix weights(static_cast<int>(responses_.size()), 1);
  std::ranges::transform(cuts_, weights[0], &Cut::base_flow);
  factors_->solve(weights.view());
  // A dark end follows the live one. A magnitude bends the equations about twice as much as an angle.
  const bool has_two_ends = cuts_.size() > 2;
  double most = 0;
  for (const Cut& cut : cuts_) {
    double across = 0;
    double magnitude = 0;
    for (int column = 0; column < weights.rows(); ++column) {
      across += weights[column][0] * (responses_[column][cut.near_place] - responses_[column][cut.far_place]);
      magnitude += weights[column][0] * responses_[column][cut.near_place + 1];
    }
    most = std::max(most, (has_two_ends ? std::abs(across) : 0) + 2 * std::abs(magnitude));
  }
  return most;
}

double Correction::voltage_stiffness_kept() const {
  const Eigen::MatrixXd kept = kept_by(cuts_);
  const std::vector<int> active = active_rows_of(cuts_);
  return active.empty() ? 1 : kept.determinant() / std::pow(kept(active, active).determinant(), 2);
}

double Correction::capacitor_share() {
  std::vector<double> across(tables_.contrary_lines.capacitor_rows());
  if (cuts_.empty() || across.empty()) {
    return 0;
  }
  factor_if_due();
  Matrix weights(static_cast<int>(responses_.size()), 1);
  std::ranges::transform(cuts_, weights[0], &Cut::base_flow);
  factors_.value().solve(weights.view());
  double product = 0;
  for (int column = 0; column < weights.rows(); ++column) {
    const double weight = weights[column][0];
    add_contrary_steps(model_, cuts_, responses_[column], weight, across);
    for (const Cut& cut : cuts_) {
      product += weight * cut.base_flow * responses_[column][cut.near_place + raw(cut.row) % 2];
    }
  }
  return std::transform_reduce(across.begin(), across.end(), across.begin(), 0.0) / std::abs(product);
}

int Correction::count_reversed_modes() const {
  constexpr int rows_of_a_line = 4;
  const int size = static_cast<int>(cuts_.size());
  if (size <= rows_of_a_line) {
    return 0;
  }
  Matrix probed(size, size);
  for (int row = 0; row < size; ++row) {
    for (int column = 0; column < size; ++column) {
      probed[row][column] = (row == column ? 1 : 0) - probed_weight * cuts_[row].flow_of(cuts_[column].response);
    }
  }
  const DenseLu factors(std::move(probed));
  const auto ratio = [&](std::span<const double> mode) {
    Matrix side(size, 1);
    std::ranges::copy(mode, side[0]);
    factors.solve(side.view());
    return std::vector<double>(side[0], side[size]);
  };
  return static_cast<int>(std::ranges::count(reversed_modes(size, ratio), false, &ReversedMode::is_marginal));
}

int Correction::count_reversed_angles() const {
  // Where the lost lines leave a bus dark, an eigenvalue is all but zero.
  constexpr double marginal = 0.002;
  const std::vector<int> active = active_rows_of(cuts_);
  const Eigen::MatrixXd angles = kept_by(cuts_)(active, active);
  return static_cast<int>((angles.eigenvalues().real().array() < -marginal).count());
}

double Correction::added_impedance_pu(std::span<const int> positions) {
  if (cuts_.empty()) {
    return 0;
  }
  factor_if_due();
  Matrix weights(static_cast<int>(responses_.size()), static_cast<int>(cuts_.size()));
  for (int cut = 0; cut < weights.columns(); ++cut) {
    weights[cut][cut] = 1;
  }
  factors_.value().solve(weights.view());
  for (int cut = 0; cut < weights.columns(); ++cut) {
    weights[cut][cut] -= 1;
  }
  double most = 0;
  for (const int position : positions) {
    const int place = model_.place_of(position);
    for (int cut = 0; cut < weights.columns(); ++cut) {
      double angle = 0;
      double magnitude = 0;
      for (int row = 0; row < weights.rows(); ++row) {
        angle += weights[row][cut] * responses_[row][place];
        magnitude += weights[row][cut] * responses_[row][place + 1];
      }
      most = std::max({most, std::abs(angle), std::abs(magnitude)});
    }
  }
  return most;
}

void Correction::respond(const LinearLanes& linear, int lane, std::vector<Side>& sides) {
  if (empty()) {
    return;
  }
  factor_if_due();
  Matrix wanted(static_cast<int>(responses_.size()), 1);
  double* side = wanted[0];
  for (const Cut& cut : cuts_) {
    *side++ = cut.flow_of(linear, lane);
  }
  for (const Switch& change : switches_) {
    *side++ = fixes_input(change) ? 0 : -linear.outputs(change.plant, 0, lane);
  }
  factors_->solve(wanted.view());
  weights_.assign(wanted[0], side);
  add_weights(lane, sides);
}

void add_contrary_steps(const LinearModel& model, std::span<const Correction::Cut> cuts, const float* response,
                        double weight, std::span<double> steps) {
  run_wide([&] {
    std::transform(steps.begin(), steps.end(), model.across_contrary_lines(response), steps.begin(),
                   [weight](double sum, float step) { return sum + weight * step; });
  });
  for (const Correction::Cut& cut : cuts) {
    for (int part = 0; cut.contrary != nullptr && cut.contrary->row < std::ssize(steps) && part < 2; ++part) {
      steps[cut.contrary->row + part] -=
          weight * cut.contrary->weight * (response[cut.near_place + part] - response[cut.far_place + part]);
    }
  }
}

}  // namespace tieline::solver
