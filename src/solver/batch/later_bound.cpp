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

/// The most by which its output at a limit follows its a.
double compensator_term(const BaseSolution& base, const GroupMember& member) {
  return 2 * std::max(std::abs(member.b_min), std::abs(member.b_max)) * std::pow(base.state.vm[member.bus], 2);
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
      const double rise = step_at(tables_.base.network.regulated_by(regulator.bus)).real();
      const double vm = regulator.set_point + before.voltage / regulator.stiffness;
      const double more_input = has_switched ? case_.correction.last_weights()[place] : 0;
      const double more_q = held ? predicted : more_input;
      // With a slope, the rest is among the terms of the regulated bus.
      const double more_voltage = bound_.plants_[plant].has_slope ? (held ? more_input : predicted)
                                                                  : regulator.stiffness * vm * small_expm1(rise);
      const Point after{before.voltage + more_voltage, before.q + more_q};
      const double strictness = bound_.strictness_[regulator.bus];
      const double rounding = bound_.plants_[plant].rounding * size_;
      double error = 0;
      if (has_switched) {
        error = Correction::error_of(anchor_.switches[place], after.voltage, after.q);
      } else {
        const double now = held ? after.q : after.voltage;
        error = std::max(now - tables_.highest[plant], tables_.lowest[plant] - now);
        if (!regulator.is_quiet_at(now)) {
          case_.correction.note_near_switch(plant);
        }
      }
      plant_error_pu_ = std::max(plant_error_pu_, (error + rounding) * strictness);
      if (regulator.is_group) {
        add_bend_terms(regulator);
      } else if (has_switched) {
        add_switch_terms(plant, vm, std::abs(rise), before.q, more_q);
      }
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
    of_switches_.pending += mismatch_pu * area_.tables.tie_gains[regulator.position];
  }

  /// A member may have reached or left a limit. Its part of the push, and of what a compensator makes at a limit, is
  /// then not that of the factors, but both are between none and all.
  void add_bend_terms(const Tables::Regulator& controller) {
    const Network& network = tables_.base.network;
    const VoltageGroup& group = network.groups[network.buses[controller.bus].plant.group];
    if (group.members.size() == 1) {
      return;
    }
    double mismatch_pu = push_per_step * std::abs(linear_.steps(controller.position, 1, lane_));
    double gains = 0;
    for (const GroupMember& member : group.members) {
      mismatch_pu += 2 * compensator_term(tables_.base, member) * std::abs(step_at(member.bus).real());
      gains += area_.tables.tie_gains[area_.position_of(member.bus)];
    }
    of_switches_.largest = std::max(of_switches_.largest, mismatch_pu * bound_.strictness_[controller.bus]);
    of_switches_.pending += mismatch_pu * gains;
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

LaterBound::LaterBound(const LaneArea& area) : area_(area), is_usable_(area.linear_bound().is_accurate()) {
  if (is_usable_) {
    add_groups();
    add_lines();
    add_buses();
    add_plants();
    bent_down_ = bent_toward(-1);
    bent_up_ = bent_toward(1);
  }
}

// A member's output changes by no more than the push m, and 2 |a| |m| <= t a^2 + m^2 / t for any t.
void LaterBound::add_groups() {
  constexpr double stiffest_member_pu = 100;
  const Tables& tables = area_.tables;
  const BaseSolution& base = *area_.base;
  for (Node bus = 0; bus < tables.bus_count; ++bus) {
    strictness_.push_back(1 / tables.impedance.tolerated_share(bus));
  }
  group_terms_.resize(tables.bus_count);
  for (const VoltageGroup& group : base.network.groups) {
    double compensators = 0;
    double& strictness = strictness_[group.controller];
    for (const GroupMember& member : group.members) {
      compensators += compensator_term(base, member);
      strictness = std::max(strictness, strictness_[member.bus]);
    }
    // Each takes a part of all the others' remainders. A compensator's output has one of its own, which is no larger
    // than twice theirs.
    const double pooled = strictness * static_cast<double>(group.members.size()) * (compensators > 0 ? 3 : 1) *
                          (group.slope != 0 ? 2 : 1);
    Effects<double>& by_push = by_push_.emplace_back();
    for (const GroupMember& member : group.members) {
      const double gain = area_.tables.tie_gains[area_.position_of(member.bus)] * (compensators > 0 ? 3 : 1);
      const double stiffness_pu = std::clamp(
          std::abs(tables.equations[tables.evaluation.equation_of[member.bus]].admittance), 1.0, stiffest_member_pu);
      strictness_[member.bus] = pooled;
      group_terms_[member.bus].largest += pooled * (stiffness_pu + 2 * compensators);
      group_terms_[member.bus].pending += gain * (stiffness_pu + 2 * compensators);
      by_push = {std::max(by_push.largest, pooled / stiffness_pu), by_push.pending + gain / stiffness_pu};
    }
    if (group.slope != 0) {
      // The step holds V0 a, in place of V0 (exp(a) - 1). The members' remainders reach that equation too.
      const Tables::Regulator& regulator = tables.regulators[tables.plant_at[area_.position_of(group.controller)]];
      const double term = regulator.stiffness * base.state.vm[group.regulated] / 2;
      group_terms_[group.regulated].largest += 2 * term * strictness;
      group_terms_[group.regulated].pending += term * area_.tables.tie_gains[regulator.position];
    }
  }
}

void LaterBound::add_pushes(const Voltages& voltages, int lane, Effects<double>& remainder_pu) const {
  const Tables& tables = area_.tables;
  double largest = 0;
  for (std::size_t group = 0; group < by_push_.size(); ++group) {
    const int plant = tables.plant_at[tables.groups.entries[group].position];
    const double output = voltages.regulators(plant, tables.regulators[plant].mode == Mode::holding ? 1 : 0, lane);
    // A compensator's output is stated at one pu.
    const double push =
        (1 + batch::calm_growth) * output / tables.groups.outputs.whole(static_cast<int>(group)).output_by_push;
    largest = std::max(largest, by_push_[group].largest * push * push);
    remainder_pu.pending += by_push_[group].pending * push * push;
  }
  remainder_pu.largest += largest;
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
      const double term = mutual / 2 * strictness_[bus];
      state_weights_.by_across[entry] += static_cast<float>(term * d_by_across * d_by_across);
      terms.weights.largest = std::max(terms.weights.largest, static_cast<float>(term * degrees[bus]));
      terms.weights.pending += static_cast<float>(mutual / 2 * area_.tables.tie_gains[area_.position_of(bus)]);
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
  // A member's two terms stand at different nodes, of which only the largest is measured.
  const double apart = by_push_.empty() ? 1 : 2;
  for (int equation = 0; equation < tables.bus_count; ++equation) {
    const auto [position, arrival] = tables.evaluation.equations[equation];
    const Node bus = tables.solves.node_at[position];
    const double strictness = strictness_[bus];
    const double gain = area_.tables.tie_gains[position];
    double share = 0;
    for (const Tables::Share& each : tables.shares[equation]) {
      share += each.weight;
    }
    by_slack_ = {std::max(by_slack_.largest, share * strictness), by_slack_.pending + share * gain};
    const auto size_of = [](std::complex<float> power) { return std::sqrt(std::norm(power)); };
    const double term = 2 * size_of(tables.sweep.equations[equation].base_power) + share +
                        (tables.currents.empty() ? 0 : 2.5 * size_of(tables.sweep.currents[equation]));
    const Effects<double> terms{term * strictness + group_terms_[bus].largest, term * gain + group_terms_[bus].pending};
    state_weights_.buses.push_back(
        {static_cast<float>(terms.largest * a_by_growth * a_by_growth),
         static_cast<float>(std::max(gain / strictness, terms.largest > 0 ? terms.pending / terms.largest : 0))});
    const double square = std::norm(tables.arrivals[arrival].voltage);
    step_terms_.by_magnitude[position] = {static_cast<float>(apart * terms.largest / square),
                                          static_cast<float>(terms.pending / square)};
  }
  for (std::size_t group = 0; group < by_push_.size(); ++group) {
    constexpr double square = push_per_step * push_per_step;
    step_terms_.by_magnitude[tables.groups.entries[group].position] = {
        static_cast<float>(apart * by_push_[group].largest * square),
        static_cast<float>(by_push_[group].pending * square)};
  }
}

std::vector<LaterBound::Bent> LaterBound::bent_toward(double sign) const {
  std::vector<Bent> sums(1);
  std::vector<double> by_bus(area_.tables.bus_count);
  for (const auto& [distance, weight, bus] : slack_bends(*area_.base, sign)) {
    const Effects<double> before = sums.back().slopes;
    by_bus[bus] += weight * strictness_[bus];
    sums.push_back({distance,
                    {std::max(before.largest, by_bus[bus]),
                     before.pending + weight * area_.tables.tie_gains[area_.position_of(bus)]}});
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
      if (!regulator.is_group || entry.position != regulator.position) {
        plant.rounding +=
            static_cast<float>(bound::step_rounding) * (std::abs(entry.by_angle) + std::abs(entry.by_magnitude));
      }
    }
    OutputRange range{std::max<double>(tables.lowest[index], regulator.base_output - regulator.quiet_move),
                      std::min<double>(tables.highest[index], regulator.base_output + regulator.quiet_move)};
    if (regulator.is_group) {
      const GroupTables::Entry& entry = tables.groups.entries[area_.base->network.buses[regulator.bus].plant.group];
      plant.has_slope = entry.slope != 0;
      // The push is as uncertain as the members' outputs would be, if they were read from the voltages.
      for (int member = entry.first_member; member < entry.end_member; ++member) {
        const Node bus = tables.solves.node_at[tables.groups.members[member].position];
        plant.rounding += static_cast<float>(4 * bound::step_rounding *
                                             std::abs(tables.equations[tables.evaluation.equation_of[bus]].admittance));
      }
      if (entry.end_member - entry.first_member > 1 && entry.compensates) {
        range = {1, -1};
      } else if (entry.end_member - entry.first_member > 1 && regulator.mode == Mode::holding) {
        range = {std::max(range.lowest, entry.lowest), std::min(range.highest, entry.highest)};
      }
    }
    plants_.push_back(plant);
    const double margin = higher_orders * (reach + plant.rounding * bound::most_later_step);
    clear_outputs_.push_back({range.lowest + margin, range.highest - margin});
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
