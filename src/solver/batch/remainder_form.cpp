#include "solver/batch/remainder_form.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <numeric>

#include "solver/batch/constants.hpp"
#include "solver/batch/slack_bends.hpp"

namespace tieline::solver {
namespace {

using Bounds = RemainderForm::Bounds;

double size_of(Complex value) {
  return std::sqrt(std::norm(value));
}

/// How far the slack can go, upward or downward by `sign`, until the units that have reached or left a limit are
/// `allowed_pu` from their slopes in all.
double straight_range(const BaseSolution& base, double sign, double allowed_pu) {
  double range = std::numeric_limits<double>::infinity();
  double slope = 0;
  for (const auto& [distance, weight, bus] : slack_bends(base, sign)) {
    if (distance >= range) {
      break;
    }
    slope += weight;
    allowed_pu += weight * distance;
    range = allowed_pu / slope;
  }
  return range;
}

class Builder {
 public:
  Builder(const Tables& tables, std::span<const float> gains, RemainderForm& form)
      : tables_(tables),
        base_(tables.base),
        gains_(gains),
        form_(form),
        injections_(tables.node_count),
        rises_(tables.bus_count, {-bound::most_rise, bound::most_rise}),
        spreads_(tables.node_count),
        terms_(tables.bus_count),
        pendings_(tables.bus_count),
        pools_(tables.node_count),
        strictness_(tables.node_count, 1) {
    std::iota(pools_.begin(), pools_.end(), 0);
    for (Node bus = 0; bus < tables.bus_count; ++bus) {
      strictness_[bus] = 1 / tables.impedance.tolerated_share(bus);
    }
    for (const VoltageGroup& group : base_.network.groups) {
      for (const GroupMember& member : group.members) {
        const Node pool = pools_[member.bus] = group.members.front().bus;
        strictness_[pool] = std::max(strictness_[pool], strictness_[member.bus]);
      }
    }
  }

  void build() {
    form_.weights.by_magnitude.resize(tables_.node_count);
    for (int index = 0; index < std::ssize(base_.network.lines); ++index) {
      if (base_.network.lines[index].live) {
        add_line(index);
      }
    }
    for (int plant = 0; plant < std::ssize(tables_.regulators); ++plant) {
      add_plant(plant);
    }
    for (const int arrival : tables_.weak_arrivals) {
      const Node bus = tables_.solves.node_at[tables_.evaluation.arrivals[arrival]];
      keep_between(bus, base_.state.vm[bus] - batch::felt_pu, base_.state.vm[bus] + batch::felt_pu);
    }
    add_buses();
    double strictness = std::max(1.0F, std::ranges::max(gains_));
    for (const Unit& unit : base_.network.units) {
      strictness = std::max(strictness, unit.running && unit.weight > 0 ? strictness_at(unit.bus) : 1);
    }
    const double allowed_pu = bound::bent_slack_pu / strictness;
    form_.slack = {-straight_range(base_, -1, allowed_pu), straight_range(base_, 1, allowed_pu)};
  }

 private:
  [[nodiscard]] int position_of(Node node) const { return tables_.solves.position_of[node]; }
  [[nodiscard]] float inverse_vm(Node node) const { return static_cast<float>(1 / base_.state.vm[node]); }
  [[nodiscard]] double gain_of(Node node) const { return node < tables_.bus_count ? gains_[position_of(node)] : 0; }

  /// How many times a mismatch counts at a node, for the impedance that it is behind.
  [[nodiscard]] double strictness_at(Node node) const { return strictness_[pools_[node]]; }

  /// For a term that puts at most `largest` into one bus's mismatch, and `pending` into a tie flow.
  static double weight_for(double largest, double pending) {
    return bound::higher_orders * std::max(largest / bound::mismatch_pu, pending / bound::pending_flow_pu);
  }

  /// The rounding of a controller's step is in `bounds` already.
  void add_close(std::span<const Tables::Sensitivity> terms, Bounds bounds) {
    for (const Tables::Sensitivity& term : terms) {
      if (base_.network.energised[tables_.solves.node_at[term.position]] != 0) {
        bounds.rounding += bound::step_rounding * (std::abs(term.by_angle) + std::abs(term.by_magnitude));
      }
      form_.close.entries.push_back(term);
    }
    form_.close.close_row();
    form_.bounds.push_back(bounds);
  }

  /// For any x, 1 - 1/x <= ln x; and ln x <= x - 1.
  void keep_between(Node bus, double lowest_vm, double highest_vm) {
    const double vm = base_.state.vm[bus];
    rises_[bus] = {std::max(rises_[bus].lowest, lowest_vm / vm - 1),
                   std::min(rises_[bus].highest, highest_vm > 0 ? 1 - vm / highest_vm : -1)};
  }

  void add_line(int index) {
    const Line& line = base_.network.lines[index];
    const Complex from = tables_.terminal(line.from).voltage;
    const Complex to = tables_.terminal(line.to).voltage;
    const Complex at_from = from * std::conj(line.y_ff * from + line.y_ft * to);
    const Complex at_to = to * std::conj(line.y_tf * from + line.y_tt * to);
    injections_[line.from] += at_from;
    injections_[line.to] += at_to;
    const double mutual = base_.state.vm[line.from] * base_.state.vm[line.to] *
                          std::sqrt(std::max(std::norm(line.y_ft), std::norm(line.y_tf)));
    const double in_one_pool = pools_[line.from] == pools_[line.to] ? mutual : mutual / 2;
    const double weight = std::max(weight_for(in_one_pool * std::max(strictness_at(line.from), strictness_at(line.to)),
                                              mutual / 2 * (gain_of(line.from) + gain_of(line.to))),
                                   1 / (bound::most_across * bound::most_across));
    form_.weights.lines.push_back({position_of(line.from), position_of(line.to), inverse_vm(line.from),
                                   inverse_vm(line.to), static_cast<float>(weight)});
    spreads_[line.from] += mutual * mutual / weight;
    spreads_[line.to] += mutual * mutual / weight;

    // An end's flow is exp(2a) (its base flow + b (exp(d) - 1)). The first factor gets at most half of the margin.
    double across = std::numeric_limits<double>::infinity();
    const auto keep_below = [&](double threshold, double flow, Node end, Node other_end) {
      const double rise = std::min(bound::most_rise, (1 - flow / threshold) / 4);
      for (const Node each : {end, other_end}) {
        rises_[each].highest = std::min(rises_[each].highest, rise);
      }
      across = std::min(across, (threshold * (1 - 2 * rise) - flow) / (bound::higher_orders * mutual));
    };
    if (const double threshold = base_.thresholds.flow_pu[index]; !std::isinf(threshold)) {
      const bool is_half_tie = line.to >= tables_.bus_count;
      keep_below(threshold, std::max(size_of(at_from), is_half_tie ? 0 : size_of(at_to)), line.from,
                 is_half_tie ? line.from : line.to);
    }
    // The same holds for its real part, and for its current times the base voltage, which has exp(a) for exp(2a).
    for (const auto& [gauge, position, threshold] : limits_on(base_.thresholds.ends, index)) {
      const Node end = gauge.node(base_.network);
      const Complex power = gauge.at_to_end ? at_to : at_from;
      keep_below(gauge.unit == grid::FlowUnit::ampere ? threshold * base_.state.vm[end] : threshold,
                 gauge.unit == grid::FlowUnit::mw ? std::abs(power.real()) : size_of(power), end, end);
    }
    // With a bounded below as well, the flow itself changes by no more than its size may grow.
    for (auto [each, last] = base_.thresholds.watched_flows.equal_range(index); each != last; ++each) {
      const auto& [gauge, room_pu] = each->second;
      const Node end = gauge.node(base_.network);
      const double flow = size_of(gauge.at_to_end ? at_to : at_from) + interior_tolerance_pu;
      const double threshold = flow + (gauge.unit == grid::FlowUnit::ampere ? room_pu * base_.state.vm[end] : room_pu);
      keep_below(threshold, flow, end, end);
      rises_[end].lowest = std::max(rises_[end].lowest, -(1 - flow / threshold) / 4);
    }
    if (across * std::sqrt(weight) < 1) {
      using Terms = std::array<Tables::Sensitivity, 2>;
      const Bounds part{-across / std::numbers::sqrt2, across / std::numbers::sqrt2};
      add_close(Terms{{{1, 0, position_of(line.from)}, {-1, 0, position_of(line.to)}}}, part);
      add_close(
          Terms{{{0, inverse_vm(line.from), position_of(line.from)}, {0, -inverse_vm(line.to), position_of(line.to)}}},
          part);
    }
  }

  void add_plant(int plant) {
    const Tables::Regulator& regulator = tables_.regulators[plant];
    const bool is_holding = regulator.mode == Mode::holding;
    const double past_pu = is_holding ? bound::past_limit_pu / strictness_at(regulator.bus) : bound::past_set_point_pu;
    // A proof speaks only of the curve's end, so it must not cover a plant of which an evaluation would tell.
    const Bounds output{std::max(tables_.lowest[plant] - past_pu, regulator.base_output - regulator.quiet_move),
                        std::min(tables_.highest[plant] + past_pu, regulator.base_output + regulator.quiet_move)};
    if (const int group = base_.network.buses[regulator.bus].plant.group; group >= 0) {
      is_holding ? add_holding_group(regulator, group) : add_limited_group(regulator, group, output);
      if (is_holding && std::isfinite(regulator.quiet_move)) {
        add_close(tables_.outputs[plant], {-regulator.quiet_move, regulator.quiet_move});
      }
    } else if (!is_holding) {
      keep_between(regulator.bus, regulator.set_point + output.lowest / regulator.stiffness,
                   regulator.set_point + output.highest / regulator.stiffness);
    } else if (std::min(-output.lowest, output.highest) < std::sqrt(spreads_[regulator.bus])) {
      add_close(tables_.outputs[plant], output);
    }
  }

  /// A compensator that is cut off is a shunt. Gives the most by which their outputs follow their a, in all.
  double add_compensators(int index) {
    double sum = 0;
    auto member = base_.network.groups[index].members.begin();
    for (const MemberShare& share : tables_.groups.outputs.shares(index)) {
      const double term = 2 * std::max(std::abs(member->b_min), std::abs(member->b_max)) * share.vm * share.vm;
      terms_[(member++)->bus] += term;
      sum += bound::higher_orders * term;
    }
    return sum;
  }

  /// With a slope, the compensators' voltages and the regulated one share the margin.
  void add_limited_group(const Tables::Regulator& regulator, int index, Bounds output) {
    const VoltageGroup& group = base_.network.groups[index];
    const double vm = base_.state.vm[group.regulated];
    const double by_slope = group.slope * add_compensators(index);
    const double lowest = (output.lowest - regulator.base_output) / regulator.stiffness / (vm + by_slope);
    const double highest = (output.highest - regulator.base_output) / regulator.stiffness / (vm + by_slope);
    keep_between(group.regulated, vm * (1 + lowest), vm * (1 + highest));
    for (const GroupMember& member : std::span(group.members).first(by_slope > 0 ? group.members.size() : 0)) {
      const double rise = std::min(-lowest, highest);
      keep_between(member.bus, base_.state.vm[member.bus] * (1 - rise), base_.state.vm[member.bus] * (1 + rise));
    }
  }

  /// A member's part c of the push m leaves 2 c |a| |m| <= c (t a^2 + m^2 / t), for any t.
  void add_holding_group(const Tables::Regulator& regulator, int index) {
    // The bound is tightest where t is about m / a.
    constexpr double stiffest_member_pu = 100;
    const VoltageGroup& group = base_.network.groups[index];
    const std::span shares = tables_.groups.outputs.shares(index);
    add_compensators(index);
    double sum = 0;
    double pending = 0;
    double admittances_pu = 0;
    for (std::size_t place = 0; place < shares.size(); ++place) {
      const Node bus = group.members[place].bus;
      const double own_pu = size_of(tables_.equations[tables_.evaluation.equation_of[bus]].admittance);
      const double stiffness_pu = std::clamp(own_pu, 1.0, stiffest_member_pu);
      if (const double part = shares[place].by_push; part > 0) {
        terms_[bus] += stiffness_pu;
        sum += part * part / stiffness_pu * strictness_at(bus);
        pending += gain_of(bus) * part * part / stiffness_pu;
      }
      admittances_pu += own_pu;
    }
    const double weight = weight_for(sum, pending);
    form_.weights.by_magnitude[regulator.position] = static_cast<float>(weight * push_per_step * push_per_step);
    if (group.slope != 0) {
      // The linear state holds V0 a, in place of V0 (exp(a) - 1).
      const double term = regulator.stiffness * base_.state.vm[group.regulated] / 2;
      terms_[group.regulated] += term;
      pendings_[group.regulated] += term * gain_of(regulator.bus);
    }
    // The push is as uncertain as the members' outputs would be, if they were read from the voltages.
    add_bends(index, 1 / std::sqrt(weight), 4 * bound::step_rounding * admittances_pu);
  }

  /// Every member stays on its side of its limits, and so the group within its own.
  void add_bends(int index, double most_push, double rounding) {
    const VoltageGroup& group = base_.network.groups[index];
    const GroupOutputs& outputs = tables_.groups.outputs;
    const Tables::Sensitivity push{0, push_per_step, position_of(group.controller)};
    constexpr double unbounded = std::numeric_limits<double>::infinity();
    Bounds pushes{-unbounded, unbounded, rounding};
    const double past_pu = bound::past_limit_pu / static_cast<double>(group.members.size());
    for (const auto& [member, by_push, by_square, room] :
         bends_of(group, outputs.whole(index), outputs.shares(index))) {
      const Node bus = group.members[member].bus;
      const double vm = base_.state.vm[bus];
      const double second_order = bound::higher_orders * 2 * std::abs(by_square) * std::pow(vm * bound::most_rise, 2);
      const double end = (room + past_pu / strictness_at(bus) - second_order) / by_push;
      const Bounds side{by_push > 0 ? -unbounded : end, by_push > 0 ? end : unbounded, rounding};
      if (by_square != 0) {
        add_close(std::array{push, Tables::Sensitivity{0, static_cast<float>(2 * vm * by_square / by_push),
                                                       position_of(bus)}},
                  side);
      } else {
        pushes = {std::max(pushes.lowest, side.lowest), std::min(pushes.highest, side.highest), rounding};
      }
    }
    if (std::min(-pushes.lowest, pushes.highest) < most_push) {
      add_close(std::array{push}, pushes);
    }
  }

  void add_buses() {
    std::vector<double> shares(tables_.bus_count);
    for (const Unit& unit : base_.network.units) {
      shares[unit.bus] += unit.running ? unit.weight : 0;
    }
    std::vector<double> pooled_shares(tables_.bus_count);
    double largest_share = 0;
    double pending_shares = 0;
    for (Node bus = 0; bus < tables_.bus_count; ++bus) {
      // Where a voltage is held, a = 0.
      if (base_.network.energised[bus] != 0 && !is_held(base_.state, bus)) {
        add_bus(bus, shares[bus]);
        pooled_shares[pools_[bus]] += shares[bus];
        largest_share = std::max(largest_share, pooled_shares[pools_[bus]] * strictness_at(bus));
        pending_shares += gain_of(bus) * shares[bus];
      }
    }
    form_.slack_weight = weight_for(largest_share, pending_shares);
  }

  void add_bus(Node bus, double share) {
    const double vm = base_.state.vm[bus];
    const Tables::Arrival& arrival = tables_.arrivals[tables_.evaluation.arrival_of[bus]];
    keep_between(bus, std::sqrt(std::max(arrival.low_squared, 0.0)), std::sqrt(std::max(arrival.high_squared, 0.0)));
    const double margin = std::min(-rises_[bus].lowest, rises_[bus].highest);
    if (margin < bound::least_rise) {
      add_close(std::array{Tables::Sensitivity{0, inverse_vm(bus), position_of(bus)}}, rises_[bus]);
    }
    const Bus& given = base_.network.buses[bus];
    const double term = 2 * size_of(injections_[bus] + vm * vm * std::conj(given.shunt)) +
                        2.5 * vm * size_of(given.current) + share + terms_[bus];
    const double rise = margin < bound::least_rise ? bound::most_rise : margin;
    const double weight =
        std::max(weight_for(term * strictness_at(bus), term * gain_of(bus) + pendings_[bus]), 1 / (rise * rise));
    form_.weights.by_magnitude[position_of(bus)] = static_cast<float>(weight / (vm * vm));
  }

  const Tables& tables_;
  const BaseSolution& base_;
  std::span<const float> gains_;
  RemainderForm& form_;
  std::vector<Complex> injections_;  ///< By node, into its lines.
  std::vector<Bounds> rises_;        ///< By bus: on its a.
  std::vector<double> spreads_;      ///< By node: the square of the most that the form lets its lines' sum of b d be.
  std::vector<double> terms_;        ///< By bus: what the groups add to the factor of its a^2 in a mismatch.
  std::vector<double> pendings_;     ///< And in a tie flow, through another bus's equation.
  /// By node: itself, or the first member of its group. A group makes what all its members draw, so the sum of their
  /// remainders is bounded as one bus's is.
  std::vector<Node> pools_;
  std::vector<double> strictness_;  ///< By pool.
};

}  // namespace

RemainderForm::RemainderForm(const Tables& tables, std::span<const float> gains) {
  Builder(tables, gains, *this).build();
}

}  // namespace tieline::solver
