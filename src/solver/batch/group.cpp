#include "solver/batch/group.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>
#include <utility>

#include "base/spare_threads.hpp"
#include "solver/batch/border.hpp"
#include "solver/batch/detour.hpp"
#include "solver/batch/doubts.hpp"
#include "solver/batch/kept_voltages.hpp"
#include "solver/batch/overlay.hpp"

namespace tieline::solver {
namespace {

class Group {
 public:
  Group(const LaneArea& area, const LinearModel& model, const BoundaryGrid& grid, std::span<LaneCase* const> cases)
      : area_(area),
        tables_(area.tables),
        model_(model),
        grid_(grid),
        cases_(cases),
        width_(width_for(cases.size())),
        kernels_(kernels_for(width_)),
        voltages_(tables_, width_),
        equations_(overlay(area, cases)),
        linear_(tables_, width_),
        border_(area, model, grid, cases, equations_, linear_) {
    for (int lane = 0; lane < count(); ++lane) {
      cases_[lane]->residual_pu.reset();
      cases_[lane]->needs_ladder = false;
      cases_[lane]->correction.narrow_margin(std::min(1.0, 2 / unseen_weight()));
      moving_[lane] = 1;
    }
    best_.fill(std::numeric_limits<double>::infinity());
    if (&model == &area.held && !area.live_ties.empty()) {
      equations_.state_weights = area.later_bound().state_weights();
    }
  }

  void solve() {
    const bool from_base = cases_.front()->last_group == nullptr;
    // What a remembered curvature lacks shows in the first iteration.
    const bool is_warm = 2 * std::ranges::count_if(cases_, &Curvature::empty, &LaneCase::curvature) < count();
    const bool has_curvature = is_owner() && from_base && !is_ladder() && !is_proposal();
    const int curvature_iterations = !has_curvature ? 0 : is_warm ? 1 : batch::curvature_iterations;
    std::vector<Side> sides;
    if (from_base) {
      sides = start_at_base();
    } else {
      resume_voltages(cases_, voltages_);
    }
    for (; std::ranges::count(moving_, 1.0F) > 0; ++iteration_) {
      choose_step(std::exchange(sides, {}));
      take_out_units(area_, cases_, equations_);
      judge(evaluate(iteration_ < curvature_iterations));
    }
    is_ladder() ? keep() : is_proposal() ? conclude_proposal() : conclude();
  }

 private:
  [[nodiscard]] int count() const { return static_cast<int>(cases_.size()); }
  [[nodiscard]] bool is_owner() const { return model_.surroundings() != nullptr; }
  [[nodiscard]] bool is_ladder() const { return cases_.front()->is_rung; }
  [[nodiscard]] bool is_proposal() const { return is_owner() && cases_.front()->only_steers; }

  /// What a plant or a tie takes up in the base factors leaves through other ties once it has switched, or is lost.
  [[nodiscard]] bool diverts_residuals(const LaneCase& each) const {
    return !each.correction.switches().empty() ||
           std::ranges::any_of(each.cut_lines, [this](int line) { return line >= area_.base->network.branch_count; });
  }

  /// How many times a mismatch then counts.
  [[nodiscard]] double unseen_weight() const {
    return std::min(grid_.largest_weight(), batch::pending_flow_pu / batch::weak_aim_pu);
  }

  /// Where a solve starts, the interior is in balance but for the outage, so the first step needs no evaluation. Gives
  /// its sides.
  std::vector<Side> start_at_base() {
    for (int plant = 0; plant < std::ssize(tables_.regulators); ++plant) {
      std::fill_n(&voltages_.regulators(plant, 0, 0), width_, 0.0);
      std::fill_n(&voltages_.regulators(plant, 1, 0), width_, tables_.regulators[plant].base_output);
    }
    std::vector<Side> sides = lost_generation(area_, cases_);
    for (int lane = 0; lane < count(); ++lane) {
      cases_[lane]->curvature.apply(tables_, lane, sides, voltages_);
      cases_[lane]->step_sides.apply(tables_, lane, sides, voltages_);
    }
    return sides;
  }

  /// By arrival.
  [[nodiscard]] std::vector<Complex> voltages_of(int lane) const {
    std::vector<Complex> voltages(tables_.bus_count);
    for (int bus = 0; bus < tables_.bus_count; ++bus) {
      voltages[bus] = tables_.arrivals[bus].voltage * voltages_.ratio(bus, lane);
    }
    return voltages;
  }

  /// Whether the interior is in balance, and so closely that it takes no forward solve to see that its residuals would
  /// hardly move a tie flow. An area with no tie needs that solve for its slack.
  [[nodiscard]] bool is_settled(const Residuals& inside) const {
    bool settled = !area_.live_ties.empty();
    for (int lane = 0; lane < count(); ++lane) {
      settled &= moving_[lane] == 0 || (inside.largest[lane] < batch::sweep_tolerance_pu &&
                                        inside.at_ties[lane] * grid_.largest_weight() < batch::pending_flow_pu);
    }
    return settled;
  }

  [[nodiscard]] bool may_end(const Residuals& inside) const {
    return std::ranges::any_of(std::views::iota(0, count()), [&](int lane) {
      return moving_[lane] != 0 && inside.largest[lane] < interior_tolerance_pu;
    });
  }

  [[nodiscard]] double weak_move_pu(int lane) const {
    double most = 0;
    for (const int bus : tables_.weak_arrivals) {
      most = std::max(most, std::abs(std::sqrt(std::norm(voltages_.ratio(bus, lane))) - 1) /
                                tables_.arrivals[bus].inverse_magnitude);
    }
    return most;
  }

  /// An outage that bends so far may have left a bus behind a high impedance, or near its nose.
  [[nodiscard]] bool is_bent() const { return iteration_ >= batch::straight_iterations; }

  /// Behind a high impedance, a residual within the tolerance can stand for a large error, which the steps show. In an
  /// area with no tie it can also be a lack of power, which no step need show.
  [[nodiscard]] bool may_be_far_out(int lane, double residual) const {
    if (residual < tables_.impedance.narrowed(interior_tolerance_pu) / 5) {
      return false;
    }
    if (!tables_.impedance.is_high()) {
      return is_bent() && !(step_lengths_[lane] < batch::last_bent_step_pu);
    }
    const bool is_as_in_base = cases_[lane]->cut_lines.empty() && !area_.weak_lines.lead_to_plant();
    const bool is_calm =
        weak_residuals_[lane] < interior_tolerance_pu / 5 && (is_as_in_base || weak_steps_[lane] < batch::last_step_pu);
    const bool has_settled = is_calm || step_lengths_[lane] < batch::last_step_pu;
    return area_.live_ties.empty() || !has_settled;
  }

  void measure_steps() {
    weak_steps_ = area_.weak_lines.steps(linear_);
    step_lengths_ = kernels_.largest_steps(tables_, linear_);
    for (int lane = 0; lane < count(); ++lane) {
      // A dark bus drifts. That matters only to a case that may end with this step.
      const bool may_end = moving_[lane] != 0 && (tables_.impedance.is_high() || best_[lane] < batch::nearly_solved_pu);
      if (may_end && !cases_[lane]->dark.empty() && step_lengths_[lane] >= batch::last_step_pu &&
          !moves_live_bus(lane)) {
        step_lengths_[lane] = 0;
      }
    }
  }

  [[nodiscard]] bool moves_live_bus(int lane) const {
    return std::ranges::any_of(std::views::iota(0, tables_.bus_count), [&](int position) {
      return std::max(std::abs(linear_.steps(position, 0, lane)), std::abs(linear_.steps(position, 1, lane))) >=
                 batch::last_step_pu &&
             !cases_[lane]->is_dark(position);
    });
  }

  /// Otherwise its next evaluation needs no double precision.
  [[nodiscard]] bool may_end_next(int lane) const {
    const LaneCase& each = *cases_[lane];
    const double first_pu = each.last_group == nullptr ? each.curvature.size_pu() : 0;
    return moving_[lane] != 0 && (iteration_ > 0 ? best_[lane] : first_pu) < batch::draft_residual_pu;
  }

  /// Takes the step, and gives the worst residual of each lane that is moving.
  PerLane<double> evaluate(bool notes_curvature) {
    if (notes_curvature) {
      predict_outputs(tables_, cases_, voltages_, linear_);
    }
    for (int lane = 0; lane < count(); ++lane) {
      const double fineness = cases_[lane]->weakness.is_notable() ? batch::weak_fineness : 1;
      const bool has_failed = moving_[lane] == 0 && !cases_[lane]->residual_pu;
      const bool is_rough = has_failed || is_ladder() || (is_owner() && !may_end_next(lane));
      equations_.fineness[lane] = is_rough ? 0 : static_cast<float>(fineness * grid_.largest_weight());
    }
    const Residuals inside = kernels_.evaluate(tables_, moving_, voltages_, equations_, linear_);
    if (notes_curvature) {
      note_curvature(tables_, cases_, moving_, inside, voltages_, linear_);
    }
    weak_residuals_ = area_.weak_lines.residuals(linear_);
    forward_is_due_ = is_settled(inside);
    if (!forward_is_due_) {
      // A held area's X-nodes matter only to a result.
      linear_.leaves_out_x_nodes = !is_owner() && !may_end(inside);
      kernels_.forward(tables_, linear_);
    }
    linear_.leaves_out_x_nodes = !is_owner();
    PerLane<double> residuals = border_.balance();
    for (int lane = 0; lane < count(); ++lane) {
      if (moving_[lane] != 0) {
        Accuracy& accuracy = cases_[lane]->accuracy;
        const double at_border = residuals[lane];
        accuracy.mismatch_pu =
            std::max<double>(inside.largest[lane], cases_[lane]->correction.worst_error(voltages_, lane));
        accuracy.pending_flow_pu = forward_is_due_ ? inside.at_ties[lane] * grid_.largest_weight()
                                                   : at_border * batch::pending_flow_pu / interior_tolerance_pu;
        accuracy.remainder_pu = {inside.remainder.largest[lane], inside.remainder.pending[lane]};
        const double unseen_pu = diverts_residuals(*cases_[lane]) ? accuracy.mismatch_pu * unseen_weight() : 0;
        accuracy.pending_flow_pu = std::max(accuracy.pending_flow_pu, unseen_pu);
        residuals[lane] =
            std::max({accuracy.mismatch_pu, at_border, unseen_pu * interior_tolerance_pu / batch::pending_flow_pu});
      }
    }
    return residuals;
  }

  /// Stops a lane that has failed.
  void note_progress(int lane, double residual) {
    if (residual < best_[lane]) {
      best_[lane] = residual;
      best_at_[lane] = iteration_;
    }
    if (!std::isfinite(residual) || iteration_ == cases_[lane]->most_iterations ||
        iteration_ - best_at_[lane] == batch::patience || cases_[lane]->must_give_up()) {
      moving_[lane] = 0;
    }
  }

  void judge(const PerLane<double>& residuals) {
    for (int lane = 0; lane < count(); ++lane) {
      if (moving_[lane] == 0) {
        continue;
      }
      LaneCase& each = *cases_[lane];
      const double residual = residuals[lane];
      note_progress(lane, residual);
      each.iterations = std::max(each.iterations, iteration_ + 1);
      if (is_ladder() && is_bent() && residual < batch::rung_residual_pu && step_lengths_[lane] < batch::rung_step_pu) {
        each.residual_pu = residual;
        moving_[lane] = 0;
        continue;
      }
      if (residual < interior_tolerance_pu && !each.weakness.is_here()) {
        each.accuracy.weak_move_pu = weak_move_pu(lane);
        if (each.accuracy.weak_move_pu > batch::felt_pu ||
            each.correction.lost_support() > batch::weak_loss_of_support) {
          each.weakness.note_in_this_area();
        }
      }
      const int passes = each.weakness.is_notable() ? batch::most_passes : each.least_passes;
      if (residual < batch::sweep_tolerance_pu && equations_.fineness[lane] > 0 && !may_be_far_out(lane, residual) &&
          (residual < batch::weak_aim_pu || ++passes_[lane] >= passes)) {
        each.residual_pu = residual;
        moving_[lane] = 0;
      }
    }
  }

  void choose_step(std::span<const Side> sides) {
    if (forward_is_due_) {
      kernels_.forward(tables_, linear_);
    }
    model_.add_step(sides, linear_);
    if (is_owner()) {
      border_.follow_kink();
    }
    model_.probe(&voltages_, linear_);
    const bool corrected = correct_step(model_, cases_, moving_, voltages_, equations_, linear_);
    kernels_.backward(tables_, 0, corrected ? tables_.bus_count : tables_.solves.trunk_start, linear_);
    // The first steps carry the outage itself, and say little about the slow error that is left after them.
    const int first_mixed = is_owner() ? 2 : 4;
    if (iteration_ >= first_mixed - 1) {
      accelerate();
    }
    if (tables_.impedance.is_high() || is_bent()) {
      measure_steps();
    }
    if (is_owner()) {
      border_.move(moving_);
    }
  }

  void accelerate() {
    if (!history_) {
      history_.emplace(tables_, width_);
    }
    const PerLane<float> weaknesses = kernels_.accelerate(linear_, *history_);
    for (int lane = 0; lane < count(); ++lane) {
      if (moving_[lane] != 0) {
        cases_[lane]->weakness.note_step(weaknesses[lane]);
      }
    }
  }

  /// A lane that has stopped keeps its voltages, so the last evaluation holds for all.
  void conclude() {
    for (LaneCase* each : cases_) {
      each->violations.Clear();
    }
    if (std::ranges::none_of(cases_, [](const LaneCase* each) { return each->residual_pu.has_value(); })) {
      return;
    }
    border_.conclude();
    const Excesses excesses = kernels_.find_excesses(tables_, voltages_, equations_);
    Doubts doubts(area_, model_, voltages_, equations_);
    for (int lane = 0; lane < count(); ++lane) {
      note_end(lane);
      if (cases_[lane]->residual_pu) {
        doubts.judge(*cases_[lane], excesses.far_lanes[lane]);
      }
    }
    note_near_switches();
    for (const Excess& excess : excesses.found) {
      if (excess.lane < count() && cases_[excess.lane]->residual_pu && excess.is_past()) {
        cases_[excess.lane]->note(area_, excess);
      }
    }
    const bool is_kept = is_owner() && std::ranges::any_of(cases_, [](const LaneCase* each) {
                           return each->needs_ladder || each->is_far_reaching();
                         });
    if (!is_kept) {
      fail_where_the_curve_dips(area_, model_, cases_, &voltages_);
    }
    for (int lane = 0; lane < count(); ++lane) {
      LaneCase& each = *cases_[lane];
      each.trial_voltages = each.residual_pu && doubts.needs_trial_read(each, excesses.far_lanes[lane])
                                ? voltages_of(lane)
                                : std::vector<Complex>();
      if (area_.base->devices && each.residual_pu) {
        each.read_devices(area_, [this, lane](Node node) { return voltage_at(node, lane); });
      }
    }
    if (equations_.state_weights != nullptr) {
      set_anchors(area_, cases_, voltages_, excesses, [this](Node node, int lane) { return voltage_at(node, lane); });
    }
    keep(is_kept || std::ranges::any_of(cases_, &LaneCase::keeps_group));
  }

  void conclude_proposal() {
    border_.conclude();
    for (LaneCase* each : cases_) {
      if (each->correction.is_past_fold() || each->weakness.is_repelled() || each->must_give_up()) {
        each->residual_pu.reset();
      }
    }
  }

  void keep(bool is_kept = true) {
    const std::shared_ptr<const Voltages> kept = is_kept ? keep_voltages(tables_, voltages_) : nullptr;
    for (LaneCase* each : cases_) {
      each->last_group = kept;
    }
  }

  void note_end(int lane) const {
    LaneCase& each = *cases_[lane];
    each.flow_sketch = sketch_of(each.flow_changes_pu);
    if (const auto reference = area_.base->reference) {
      const int bus = tables_.evaluation.arrival_of[*reference];
      each.reference_turn_rad = border_.turn_rad(lane) + std::arg(voltages_.ratio(bus, lane));
    }
    each.last_lane = lane;
    each.last_turn_rad = border_.turn_rad(lane);
  }

  /// No step shows where the curve leads between the base case and the solution. It may touch the limit of any plant
  /// that has moved by a good part of its distance from there.
  void note_near_switches() const {
    for (const auto& [plant, lane] : kernels_.find_outputs_outside(voltages_, area_.quiet_outputs)) {
      if (lane < count()) {
        cases_[lane]->correction.note_near_switch(plant);
      }
    }
  }

  /// Without the lane's turn.
  [[nodiscard]] Complex voltage_at(Node node, int lane) const {
    if (const int tie = node - tables_.bus_count; tie >= 0) {
      return {equations_.x_nodes(tie, 0, lane), equations_.x_nodes(tie, 1, lane)};
    }
    return voltages_.at(tables_, node, lane);
  }

  const LaneArea& area_;
  const Tables& tables_;
  const LinearModel& model_;
  const BoundaryGrid& grid_;
  std::span<LaneCase* const> cases_;
  int width_;
  const Kernels& kernels_;
  Voltages voltages_;
  EquationLanes equations_;
  LinearLanes linear_;
  Border border_;
  std::optional<History> history_;
  PerLane<float> moving_{};        ///< 1 or 0.
  PerLane<float> step_lengths_{};  ///< Measured only once it is bent, or in an area with a high impedance.
  PerLane<float> weak_steps_{};    ///< Measured only in such an area, as is the next.
  PerLane<float> weak_residuals_{};
  PerLane<double> best_{};
  PerLane<int> best_at_{};
  PerLane<int> passes_{};
  bool forward_is_due_ = false;
  int iteration_ = 0;
};

}  // namespace

void solve_in_lanes(const LaneArea& area, const LinearModel& model, const BoundaryGrid& grid,
                    std::span<LaneCase* const> cases) {
  std::vector<LaneCase*> sorted(cases.begin(), cases.end());
  const std::span<LaneCase*> fresh =
      std::ranges::stable_partition(sorted, [](const LaneCase* each) { return each->last_group != nullptr; });
  std::vector<std::span<LaneCase*>> groups;
  for (const std::span<LaneCase*> alike : {fresh, std::span(sorted).first(sorted.size() - fresh.size())}) {
    for (std::size_t first = 0; first < alike.size(); first += most_lanes) {
      groups.push_back(alike.subspan(first, std::min<std::size_t>(most_lanes, alike.size() - first)));
    }
  }
  for_each_index(
      static_cast<int>(groups.size()), [&](int index) { Group(area, model, grid, groups[index]).solve(); },
      area.tables.node_count >= batch::fewest_nodes_for_spare_threads);
}

}  // namespace tieline::solver
