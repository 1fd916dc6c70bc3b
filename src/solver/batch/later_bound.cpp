#include "solver/batch/later_bound.hpp"

#include <algorithm>
#include <cmath>

#include "solver/algebra/wide_loops.hpp"
#include "solver/batch/lane_case.hpp"
#include "solver/batch/slack_bends.hpp"

namespace tieline::solver {
namespace {

/// exp(x) - 1 and ln(1 + x), to the last bit that matters for a step that can be proved.
template <typename Value>
Value small_expm1(Value x) {
  return x * (1.0 + x * (1.0 / 2 + x * (1.0 / 6)));
}

double small_log1p(double x) {
  return x * (1 - x * (1.0 / 2 - x * (1.0 / 3)));
}

/// The difference of two complex steps has four rounded parts.
constexpr double across_rounding = 3 * bound::step_rounding;
/// Within batch::calm_growth and batch::calm_across, |a| is at most the first times |g|, and |d| the second times
/// |u_j - u_i|.
constexpr double a_by_growth = 0.53;
constexpr double d_by_across = 1.12;
/// At least exp(2 |a| + |d|) anywhere on the step, with a few percent for sums in single precision.
constexpr double higher_orders = 1.3;
/// Behind a high impedance an evaluation leaves a fifth of a bus's narrowed tolerance, and its rounding a tenth.
constexpr double most_added_pu = 0.7 * interior_tolerance_pu;

}  // namespace

/// For one lane, after its step.
class LaterBound::Proof {
 public:
  Proof(const LaterBound& bound, LaneCase& asked, LinearLanes& linear, const StepSizes& sizes, int lane)
      : bound_(bound),
        area_(bound.area_),
        tables_(area_.tables),
        case_(asked),
        anchor_(*asked.anchor),
        linear_(linear),
        sizes_(sizes),
        lane_(lane),
        size_(std::max(sizes.angle[lane], sizes.magnitude[lane])),
        slack_step_(std::abs(asked.boundary.back() - anchor_.boundary.back())) {}

  /// Judges the anchor's plants, and takes their changes out of the outputs.
  void judge_kept_plants() {
    for (std::size_t place = 0; place < anchor_.plants.size(); ++place) {
      const auto& [plant, input, output] = anchor_.plants[place];
      const Tables::Regulator& regulator = tables_.regulators[plant];
      const bool held = regulator.mode == Mode::holding;
      const bool has_switched = place < anchor_.switches.size();
      const double predicted = std::exchange(linear_.outputs(plant, 0, lane_), 0.0F);
      const Point before{held ? input : output, held ? output : input};
      const double rise = step_at(regulator.bus).real();
      const double vm = regulator.set_point + before.voltage / regulator.stiffness;
      const double more_q = held ? predicted : has_switched ? case_.correction.last_weights()[place] : 0;
      const Point after{before.voltage + regulator.stiffness * vm * small_expm1(rise), before.q + more_q};
      const double strictness = 1 / tables_.impedance.tolerated_share(regulator.bus);
      const double rounding = bound_.plants_[plant].rounding * size_;
      double error = 0;
      if (has_switched) {
        error = Correction::error_of(anchor_.switches[place], after.voltage, after.q);
        add_switch_terms(plant, vm, std::abs(rise), before.q, more_q);
      } else {
        const double now = held ? after.q : after.voltage;
        error = std::max(now - tables_.highest[plant], tables_.lowest[plant] - now);
      }
      plant_error_pu_ = std::max(plant_error_pu_, (error + rounding) * strictness);
    }
  }

  /// `overreach` is the largest change of any other output, over its reach.
  [[nodiscard]] bool holds(double overreach, double tie_weight) const {
    const Accuracy& accuracy = anchor_.accuracy;
    const auto added = [&](double of_state, double of_step, double Effects<double>::* effect) {
      const double slack = anchor_.boundary.back();
      of_state += bound_.by_slack_.*effect * slack * slack;
      of_step += bound_.by_slack_.*effect * slack_step_ * slack_step_;
      const double bent = std::max(bound_.bent_at(slack).*effect, bound_.bent_at(case_.boundary.back()).*effect);
      return higher_orders * (2 * std::sqrt(of_state * of_step) + of_step + of_switches_.*effect) + bent * slack_step_;
    };
    const double added_pu =
        added(accuracy.remainder_pu.largest, sizes_.remainder.largest[lane_], &Effects<double>::largest);
    const double mismatch_pu = std::max(accuracy.mismatch_pu, plant_error_pu_) + added_pu;
    const double pending_pu =
        added(accuracy.remainder_pu.pending, sizes_.remainder.pending[lane_], &Effects<double>::pending) +
        bound_.largest_tie_pu_ * across_rounding * size_;
    const double magnitude = sizes_.magnitude[lane_] + bound::step_rounding * size_;
    const double flow_pu = std::sqrt(sizes_.flow_squared[lane_]) + bound_.largest_limited_pu_ * across_rounding * size_;
    return added_pu <= most_added_pu && mismatch_pu < batch::sweep_tolerance_pu &&
           accuracy.pending_flow_pu + pending_pu * tie_weight < batch::pending_flow_pu && overreach <= 1 &&
           size_ <= bound::most_later_step && magnitude * bound_.largest_inverse_vm_ <= bound::most_later_rise &&
           flow_pu * bound_.largest_inverse_vm_ <= bound::most_later_flow_pu &&
           (tables_.weak_arrivals.empty() || accuracy.weak_move_pu + higher_orders * magnitude <= batch::felt_pu);
  }

  void write_result(double turn_rad) const {
    case_.residual_pu = interior_tolerance_pu;
    const auto voltage = [this](Node node) { return anchor_.voltage_at(node) * (1.0 + small_expm1(step_at(node))); };
    for (const Excess& near : anchor_.excesses) {
      if (const Excess excess = measured_again(tables_, near, voltage); excess.is_past()) {
        case_.note(area_, excess);
      }
    }
    if (area_.base->devices) {
      case_.read_devices(area_, voltage);
    }
    for (int place = 0; place < std::ssize(area_.live_ties); ++place) {
      write_flow(place);
    }
    case_.flow_sketch = sketch_of(case_.flow_changes_pu);
    if (const auto reference = area_.base->reference) {
      case_.reference_turn_rad = anchor_.reference_turn_rad + turn_rad + step_at(*reference).imag();
    }
  }

 private:
  /// Of a plant, on the scale of Tables::Regulator.
  struct Point {
    double voltage = 0;
    double q = 0;
  };

  /// The change of a + j t.
  [[nodiscard]] Complex step_at(Node node) const {
    const int position = area_.position_of(node);
    const double vm = tables_.base.network.energised[node] != 0 ? tables_.base.state.vm[node] : 1;
    return {linear_.steps(position, 1, lane_) / vm, linear_.steps(position, 0, lane_)};
  }

  /// Only at a switched plant have both the voltage and the reactive output moved, which leaves 2 a G.
  void add_switch_terms(int plant, double vm, double rise, double q, double more_q) {
    const Tables::Regulator& regulator = tables_.regulators[plant];
    const double base_vm = tables_.base.state.vm[regulator.bus];
    const double most_rise = std::abs(vm - base_vm) / std::min(vm, base_vm) + rise;
    const double mismatch_pu = 2 * (rise * std::abs(q) + most_rise * std::abs(more_q));
    of_switches_.largest =
        std::max(of_switches_.largest, mismatch_pu / tables_.impedance.tolerated_share(regulator.bus));
    of_switches_.pending += mismatch_pu * area_.tie_gains[regulator.position];
  }

  /// At an X-node the flow S becomes exp(2a) (S + b (exp(d) - 1)), with the anchor's S and b.
  void write_flow(int place) const {
    const Network& network = tables_.base.network;
    const Line& half = network.lines[network.branch_count + area_.live_ties[place]];
    const int row = 2 * place;
    const Complex before(anchor_.flow_changes_pu[row], anchor_.flow_changes_pu[row + 1]);
    const Complex flow = before + Complex(area_.base_flows_pu[row], area_.base_flows_pu[row + 1]);
    const double vm = tables_.base.state.vm[half.to] + anchor_.boundary[row + 1];
    const Complex at_x_node = step_at(half.to);
    const Complex mutual =
        (flow - vm * vm * std::conj(half.y_tt)) * small_expm1(std::conj(step_at(half.from) - at_x_node));
    const Complex change = before + mutual + small_expm1(2 * at_x_node.real()) * (flow + mutual);
    case_.flow_changes_pu[row] = change.real();
    case_.flow_changes_pu[row + 1] = change.imag();
  }

  const LaterBound& bound_;
  const LaneArea& area_;
  const Tables& tables_;
  LaneCase& case_;
  const Anchor& anchor_;
  LinearLanes& linear_;
  const StepSizes& sizes_;
  int lane_;
  double size_;  ///< The largest step of any angle or magnitude.
  double slack_step_;
  double plant_error_pu_ = 0;
  Effects<double> of_switches_;
};

LaterBound::LaterBound(const LaneArea& area)
    : area_(area),
      is_usable_(area.linear_bound().is_accurate() && area.base->network.groups.empty() &&
                 !(area.tables.has_few_plants() && area.tables.has_series_capacitor)) {
  if (is_usable_) {
    add_lines();
    add_buses();
    add_plants();
    bent_down_ = bent_toward(-1);
    bent_up_ = bent_toward(1);
  }
}

void LaterBound::add_lines() {
  const Tables& tables = area_.tables;
  const BaseSolution& base = *area_.base;
  const EvaluationOrder& order = tables.evaluation;
  std::vector<int> degrees(tables.node_count);
  for (const Line& line : base.network.lines) {
    ++degrees[line.from];
    ++degrees[line.to];
  }
  state_weights_.by_across.resize(tables.mutuals.size());
  std::vector<std::pair<int, StepTerms::Line>> lines;
  for (int index = 0; index < std::ssize(base.network.lines); ++index) {
    const Line& line = base.network.lines[index];
    const auto& entries = order.entries[index];
    if (!line.live || !entries) {
      continue;
    }
    const double mutual = base.state.vm[line.from] * base.state.vm[line.to] *
                          std::sqrt(std::max(std::norm(line.y_ft), std::norm(line.y_tf)));
    StepTerms::Line terms{area_.position_of(line.from), area_.position_of(line.to),
                          static_cast<float>(1 / base.state.vm[line.from]),
                          static_cast<float>(1 / base.state.vm[line.to])};
    const auto add_end = [&](Node bus, int entry) {
      const double term = mutual / 2 / tables.impedance.tolerated_share(bus);
      state_weights_.by_across[entry] += static_cast<float>(term * d_by_across * d_by_across);
      terms.weights.largest = std::max(terms.weights.largest, static_cast<float>(term * degrees[bus]));
      terms.weights.pending += static_cast<float>(mutual / 2 * area_.tie_gains[area_.position_of(bus)]);
    };
    add_end(line.from, entries->from_by_to);
    if (line.to < tables.bus_count) {
      add_end(line.to, entries->to_by_from);
    } else {
      largest_tie_pu_ = std::max(largest_tie_pu_, higher_orders * mutual);
    }
    if (!std::isinf(base.thresholds.flow_pu[index]) || !limits_on(base.thresholds.ends, index).empty()) {
      terms.limited_squared = static_cast<float>(mutual * mutual);
      largest_limited_pu_ = std::max(largest_limited_pu_, mutual);
    }
    largest_inverse_vm_ = std::max<double>({largest_inverse_vm_, terms.from_inverse_vm, terms.to_inverse_vm});
    lines.emplace_back(std::min(order.equation_of[line.from], order.equation_of[line.to]), terms);
  }
  // In this order, a line's ends are still in the cache.
  step_terms_.lines = by_row(tables.node_count, lines).entries;
}

void LaterBound::add_buses() {
  const Tables& tables = area_.tables;
  step_terms_.by_magnitude.resize(tables.node_count);
  for (int equation = 0; equation < tables.bus_count; ++equation) {
    const auto [position, arrival] = tables.evaluation.equations[equation];
    const double strictness = 1 / tables.impedance.tolerated_share(tables.solves.node_at[position]);
    const double gain = area_.tie_gains[position];
    double share = 0;
    for (const Tables::Share& each : tables.shares[equation]) {
      share += each.weight;
    }
    by_slack_ = {std::max(by_slack_.largest, share * strictness), by_slack_.pending + share * gain};
    const auto size_of = [](std::complex<float> power) { return std::sqrt(std::norm(power)); };
    const double term = 2 * size_of(tables.sweep.equations[equation].base_power) + share +
                        (tables.currents.empty() ? 0 : 2.5 * size_of(tables.sweep.currents[equation]));
    state_weights_.buses.push_back(
        {static_cast<float>(term * strictness * a_by_growth * a_by_growth), static_cast<float>(gain / strictness)});
    const double by_magnitude = term / std::norm(tables.arrivals[arrival].voltage);
    step_terms_.by_magnitude[position] = {static_cast<float>(by_magnitude * strictness),
                                          static_cast<float>(by_magnitude * gain)};
  }
}

std::vector<LaterBound::Bent> LaterBound::bent_toward(double sign) const {
  std::vector<Bent> sums(1);
  std::vector<double> by_bus(area_.tables.bus_count);
  for (const auto& [distance, weight, bus] : slack_bends(*area_.base, sign)) {
    const Effects<double> before = sums.back().slopes;
    by_bus[bus] += weight / area_.tables.impedance.tolerated_share(bus);
    sums.push_back(
        {distance,
         {std::max(before.largest, by_bus[bus]), before.pending + weight * area_.tie_gains[area_.position_of(bus)]}});
  }
  return sums;
}

Effects<double> LaterBound::bent_at(double change) const {
  const std::vector<Bent>& sums = change < 0 ? bent_down_ : bent_up_;
  return std::prev(std::ranges::upper_bound(sums, std::abs(change), {}, &Bent::distance))->slopes;
}

void LaterBound::add_plants() {
  const Tables& tables = area_.tables;
  for (int index = 0; index < std::ssize(tables.regulators); ++index) {
    const Tables::Regulator& regulator = tables.regulators[index];
    // Most of a narrow range stays clear.
    const double reach = regulator.mode == Mode::holding
                             ? std::clamp((tables.highest[index] - tables.lowest[index]) / 8.0,
                                          bound::most_later_output_pu / 16, bound::most_later_output_pu)
                             : regulator.stiffness * regulator.base_vm * bound::most_later_rise;
    Plant plant{.inverse_reach = static_cast<float>(1 / reach)};
    for (const Tables::Sensitivity& entry : tables.outputs[index]) {
      plant.rounding +=
          static_cast<float>(bound::step_rounding) * (std::abs(entry.by_angle) + std::abs(entry.by_magnitude));
    }
    plants_.push_back(plant);
    const double margin = higher_orders * (reach + plant.rounding * bound::most_later_step);
    clear_outputs_.push_back({tables.lowest[index] + margin, tables.highest[index] - margin});
  }
}

PerLane<double> LaterBound::take_step(std::span<LaneCase* const> cases, LinearLanes& linear) const {
  const Tables& tables = area_.tables;
  const LinearModel& model = area_.held;
  const State& base = area_.base->state;
  const int rows = static_cast<int>(area_.base_flows_pu.size());
  linear.clear(tables);
  PerLane<double> turns{};
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    const std::vector<double>& now = cases[lane]->boundary;
    const std::vector<double>& then = cases[lane]->anchor->boundary;
    for (int row = 0; row < rows; row += 2) {
      turns[lane] += now[row] - then[row];
    }
    turns[lane] *= 2.0 / rows;
    for (int row = 0; row < rows; row += 2) {
      const int x_node = model.position_of(row);
      const double rise = small_log1p((now[row + 1] - then[row + 1]) / (base.vm[x_node] + then[row + 1]));
      linear.steps(x_node, 0, lane) = static_cast<float>(now[row] - then[row] - turns[lane]);
      linear.steps(x_node, 1, lane) = static_cast<float>(base.vm[x_node] * rise);
    }
    linear.steps(tables.node_count, 0, lane) = static_cast<float>(now[rows] - then[rows]);
    linear.steps(tables.node_count, 1, lane) = static_cast<float>(past_zero(base.slack + now[rows], base.slack) -
                                                                  past_zero(base.slack + then[rows], base.slack));
    cases[lane]->correction.set_switches(cases[lane]->anchor->switches);
  }
  if (!std::ranges::all_of(cases, &Correction::empty, &LaneCase::correction)) {
    model.probe(nullptr, linear);
    std::vector<Side> sides;
    for (int lane = 0; lane < std::ssize(cases); ++lane) {
      cases[lane]->correction.respond(linear, lane, sides);
    }
    model.add_step(sides, linear);
  }
  kernels_for(linear.width).backward(tables, 0, tables.bus_count, linear);
  kernels_for(linear.width).predict(tables, nullptr, linear);
  return turns;
}

void LaterBound::prove_group(std::span<LaneCase* const> cases, double tie_weight) const {
  LinearLanes linear(area_.tables, width_for(cases.size()));
  const PerLane<double> turns = take_step(cases, linear);
  const StepSizes sizes = kernels_for(linear.width).measure(area_.tables, step_terms_, linear);
  std::vector<Proof> proofs;
  proofs.reserve(cases.size());
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    proofs.emplace_back(*this, *cases[lane], linear, sizes, lane).judge_kept_plants();
  }
  PerLane<float> overreach{};
  run_wide([&] {
    for (int plant = 0; plant < std::ssize(plants_); ++plant) {
      std::transform(linear.outputs.row(plant), linear.outputs.row(plant + 1), overreach.begin(), overreach.begin(),
                     [scale = plants_[plant].inverse_reach](float change, float most) {
                       return std::max(most, scale * std::abs(change));
                     });
    }
  });
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    if (proofs[lane].holds(overreach[lane], tie_weight)) {
      proofs[lane].write_result(turns[lane]);
    } else {
      cases[lane]->correction.set_switches({});
      cases[lane]->anchor.reset();
    }
  }
}

void LaterBound::prove(std::span<LaneCase* const> cases, double tie_weight) const {
  // A group with no switched plant solves the trunk only once.
  std::vector<LaneCase*> sorted(cases.begin(), cases.end());
  std::ranges::stable_partition(sorted, [](const LaneCase* each) { return each->anchor->switches.empty(); });
  for_each_group(area_.tables, std::span<LaneCase* const>(sorted),
                 [&](std::span<LaneCase* const> group) { prove_group(group, tie_weight); });
}

}  // namespace tieline::solver
