#include "solver/batch/group.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>
#include <utility>

#include "base/spare_threads.hpp"
#include "solver/batch/altered_groups.hpp"
#include "solver/batch/border.hpp"
#include "solver/batch/detour.hpp"
#include "solver/batch/kept_voltages.hpp"
#include "solver/batch/one_state.hpp"
#include "solver/batch/overlay.hpp"
#include "solver/results/constants.hpp"
#include "solver/results/rebuild.hpp"

namespace tieline::solver {
namespace {

/// With the angle weighed by the line's share of resistance. A case that the base factors solve in the second number of
/// iterations has turned none so far.
constexpr double far_across_resistance_rad = 0.1;
constexpr int straight_iterations = 4;
/// Sound networks keep nine tenths or more in nearly every outage.
constexpr double least_voltage_stiffness_kept = 0.6;

bool must_give_up(const LaneCase& each) {
  return each.weakness.is_too_much() || each.correction.is_exhausted() || each.regroups;
}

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
    const int curvature_iterations = !is_owner() || !from_base ? 0 : is_warm ? 1 : batch::curvature_iterations;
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
    conclude();
  }

 private:
  [[nodiscard]] int count() const { return static_cast<int>(cases_.size()); }
  [[nodiscard]] bool is_owner() const { return model_.surroundings() != nullptr; }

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
  [[nodiscard]] bool is_bent() const { return iteration_ >= straight_iterations; }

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

  /// Near a nose or beside a contrary line the limits can allow several states, far apart, and the base voltages show
  /// too little of a distant one.
  [[nodiscard]] bool may_have_left_curve(int lane) const {
    const LaneCase& each = *cases_[lane];
    if (each.weakness.of_steps() > batch::weak_steps && !each.correction.ever_switched().empty()) {
      return true;
    }
    const std::vector<Correction::Switch>& switches = each.correction.switches();
    // No corner is traced for a plant whose setpoint moves, though it may leave that and come back as others switch.
    const auto has_moved_set_point = [](const Correction::Switch& change) {
      return change.altered && change.held != 0 && change.q_min < change.q_max;
    };
    const auto has_switched = [this](const Correction::Switch& change) {
      return change.mode != tables_.regulators[change.plant].mode;
    };
    if (std::ranges::any_of(switches, has_moved_set_point) && std::ranges::any_of(switches, has_switched)) {
      return true;
    }
    return !switches.empty() && tables_.contrary_lines.rows() > 0 && switches_near_contrary_lines(lane);
  }

  /// A held area first tries the larger doubt that rules out an anchor, which most pass.
  [[nodiscard]] bool switches_near_contrary_lines(int lane) const {
    LaneCase& each = *cases_[lane];
    std::vector<int> plants;
    std::vector<double> doubts;
    bool is_at_border = false;
    for (const Correction::Switch& change : each.correction.switches()) {
      const Tables::Regulator& regulator = tables_.regulators[change.plant];
      const double voltage = voltages_.regulators(change.plant, regulator.mode == Mode::holding ? 0 : 1, lane);
      const double move_pu = std::abs(voltage - regulator.base_output) / regulator.stiffness;
      plants.push_back(change.plant);
      doubts.push_back(batch::least_capacitor_doubt + batch::capacitor_doubt_by_move * move_pu);
      is_at_border = is_at_border || regulator.is_at_border_capacitor;
    }
    const auto lean = [&](std::span<const double> doubts_of_plants) {
      return lean_on_contrary_lines(model_, each.correction.cuts(), plants, doubts_of_plants);
    };
    if (!is_owner()) {
      each.switches_near_capacitor = lean(std::vector(plants.size(), batch::resonance_doubt));
      return each.switches_near_capacitor && lean(doubts);
    }
    // A neighbour's plant may work against one at the border, and the neighbour cannot know that it should tell of it.
    // The held X-node stands for that plant.
    return lean(doubts) || (is_at_border && lean_on_contrary_lines(area_.held, {}, plants, doubts));
  }

  /// Across a resistance the angle drives reactive power. Where it has turned far, as behind a unit that exports at a
  /// held voltage, the base voltages no longer show which way the limits work.
  [[nodiscard]] bool twists_a_resistive_line(int lane) const {
    const LaneCase& each = *cases_[lane];
    const Network& network = area_.base->network;
    const auto turn_of = [&](Node node) {
      return voltage_at(node, lane) * std::conj(tables_.voltages[area_.position_of(node)]);
    };
    const auto is_twisted = [&](int index) {
      const Line& line = network.lines[index];
      const Complex twist = turn_of(line.from) * std::conj(turn_of(line.to));
      return line.live && std::abs(twist.imag()) > far_across_resistance_rad * twist.real() &&
             std::abs(std::arg(twist)) * std::cos(std::arg(series_admittance(line))) > far_across_resistance_rad &&
             !each.is_dark(area_.position_of(line.from)) && std::ranges::count(each.cut_lines, index) == 0;
    };
    return each.iterations > straight_iterations &&
           std::ranges::any_of(std::views::iota(0, static_cast<int>(network.lines.size())), is_twisted);
  }

  /// The outage takes the magnitudes toward a nose or a series resonance, where only the blends tell the branch.
  /// A group that loses its path to its bus would look the same.
  [[nodiscard]] bool loosens_voltages(const LaneCase& each) const {
    return is_owner() && each.dark.empty() && area_.base->network.groups.empty() && each.change.moves.empty() &&
           each.correction.voltage_stiffness_kept() < least_voltage_stiffness_kept;
  }

  /// No step shows where the curve leads between the base case and the solution. It may touch the limit of any plant
  /// that has moved by a good part of its distance from there.
  void note_near_switches(int lane) const {
    for (int plant = 0; const Tables::Regulator& regulator : tables_.regulators) {
      if (!regulator.is_quiet_at(voltages_.regulators(plant, 1, lane))) {
        cases_[lane]->correction.note_near_switch(plant);
      }
      ++plant;
    }
  }

  /// Takes the step, and gives the worst residual of each lane that is moving.
  PerLane<double> evaluate(bool notes_curvature) {
    if (notes_curvature) {
      predict_outputs(tables_, cases_, voltages_, linear_);
    }
    for (int lane = 0; lane < count(); ++lane) {
      const double fineness = cases_[lane]->weakness.is_notable() ? batch::weak_fineness : 1;
      const bool has_failed = moving_[lane] == 0 && !cases_[lane]->residual_pu;
      equations_.fineness[lane] = has_failed ? 0 : static_cast<float>(fineness * grid_.largest_weight());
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
    const double unseen_weight = std::min(grid_.largest_weight(), batch::pending_flow_pu / batch::weak_aim_pu);
    for (int lane = 0; lane < count(); ++lane) {
      if (moving_[lane] != 0) {
        Accuracy& accuracy = cases_[lane]->accuracy;
        const double at_border = residuals[lane];
        accuracy.mismatch_pu =
            std::max<double>(inside.largest[lane], cases_[lane]->correction.worst_error(voltages_, lane));
        accuracy.pending_flow_pu = forward_is_due_ ? inside.at_ties[lane] * grid_.largest_weight()
                                                   : at_border * batch::pending_flow_pu / interior_tolerance_pu;
        accuracy.remainder_pu = {inside.remainder.largest[lane], inside.remainder.pending[lane]};
        // What a plant takes up in the base factors leaves through the ties once it has switched.
        const double unseen_pu = cases_[lane]->correction.switches().empty() ? 0 : accuracy.mismatch_pu * unseen_weight;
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
    if (!std::isfinite(residual) || iteration_ == batch::most_iterations ||
        iteration_ - best_at_[lane] == batch::patience || must_give_up(*cases_[lane])) {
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
      if (residual < interior_tolerance_pu && !each.weakness.is_here()) {
        each.accuracy.weak_move_pu = weak_move_pu(lane);
        if (each.accuracy.weak_move_pu > batch::felt_pu ||
            each.correction.lost_support() > batch::weak_loss_of_support) {
          each.weakness.note_in_this_area();
        }
      }
      const int passes = each.weakness.is_notable() ? batch::most_passes : each.least_passes;
      if (residual < batch::sweep_tolerance_pu && !may_be_far_out(lane, residual) &&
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

  /// With nothing left to hold a voltage, or past a fold, the root found could be the low one. The general path
  /// decides.
  [[nodiscard]] bool is_in_doubt(int lane, bool has_moved_far) const {
    const LaneCase& each = *cases_[lane];
    const bool relies_on_others = each.leaves_control_elsewhere && !has_moved_far;
    return each.correction.is_past_fold() || each.weakness.is_repelled() ||
           (each.correction.loses_all_control() && !relies_on_others && !each.darkens_all(area_)) ||
           must_give_up(each) || !encodable(each.flow_changes_pu) || may_have_left_curve(lane) ||
           switches_opposed_members(area_, model_, each) || twists_a_resistive_line(lane) || loosens_voltages(each) ||
           (is_owner() && each.correction.reverses_a_mode());
  }

  /// Of the area when it is held at its X-nodes, which an owner's solve does not show.
  [[nodiscard]] static bool may_have_made_resonance(LaneCase& each) {
    return each.residual_pu && each.correction.capacitor_share() > batch::least_resonant_share;
  }

  [[nodiscard]] bool needs_trial_read(LaneCase& each) const {
    const Network& network = area_.base->network;
    // Within the lanes' reach, a group's level is in doubt only where a stiff link pins the voltage of its bus.
    constexpr double pinned_pu = 5e3;
    const auto has_switched = [&](Node bus) {
      const int plant = tables_.plant_at[area_.position_of(bus)];
      return plant >= 0 && tables_.regulators[plant].stiffness > pinned_pu &&
             std::ranges::count(each.correction.switches(), plant, &Correction::Switch::plant) > 0;
    };
    return each.keeps_voltages || each.weakness.of_steps() > batch::weak_steps ||
           (area_.base->resonates && (is_owner() || each.iterations > reading::few_iterations)) ||
           (area_.live_ties.empty() ? each.weakness.is_notable() : is_owner() && may_have_made_resonance(each)) ||
           changes_controls(network, each.change, has_switched);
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
    for (int lane = 0; lane < count(); ++lane) {
      LaneCase& each = *cases_[lane];
      each.flow_sketch = sketch_of(each.flow_changes_pu);
      if (each.residual_pu && is_in_doubt(lane, excesses.far_lanes[lane])) {
        each.residual_pu.reset();
      }
      note_near_switches(lane);
      if (const auto reference = area_.base->reference) {
        const int bus = tables_.evaluation.arrival_of[*reference];
        each.reference_turn_rad = border_.turn_rad(lane) + std::arg(voltages_.ratio(bus, lane));
      }
      each.trial_voltages = needs_trial_read(each) ? voltages_of(lane) : std::vector<Complex>();
      each.last_lane = lane;
      each.last_turn_rad = border_.turn_rad(lane);
    }
    const auto voltage = [this](Node node, int lane) { return voltage_at(node, lane); };
    fail_where_the_curve_dips(area_, model_, cases_, voltages_, voltage);
    for (const Excess& excess : excesses.found) {
      if (excess.lane < count() && cases_[excess.lane]->residual_pu && excess.is_past()) {
        cases_[excess.lane]->note(area_, excess);
      }
    }
    for (int lane = 0; area_.base->devices && lane < count(); ++lane) {
      if (cases_[lane]->residual_pu) {
        cases_[lane]->read_devices(area_, [this, lane](Node node) { return voltage_at(node, lane); });
      }
    }
    if (equations_.state_weights != nullptr) {
      set_anchors(area_, cases_, voltages_, excesses, voltage);
    }
    const bool worth_keeping = is_owner() && std::ranges::any_of(cases_, &LaneCase::is_far_reaching);
    const std::shared_ptr<const KeptVoltages> kept = worth_keeping ? keep_voltages(tables_, voltages_) : nullptr;
    for (LaneCase* each : cases_) {
      each->last_group = kept;
    }
  }

  /// Without the lane's turn.
  [[nodiscard]] Complex voltage_at(Node node, int lane) const {
    if (const int tie = node - tables_.bus_count; tie >= 0) {
      return {equations_.x_nodes(tie, 0, lane), equations_.x_nodes(tie, 1, lane)};
    }
    const int arrival = tables_.evaluation.arrival_of[node];
    return tables_.arrivals[arrival].voltage * voltages_.ratio(arrival, lane);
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
