#include "solver/area/plant_response.hpp"

#include <cmath>
#include <limits>
#include <map>
#include <numeric>

#include "base/malformed.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/algebra/wide_loops.hpp"
#include "solver/algebra/wide_sides.hpp"
#include "solver/area/constants.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

/// Past this, the plants are singular with the X-nodes held.
constexpr double largest_sum = 1e6;
/// A plant whose output changes by less has not moved.
constexpr double rounding_pu = 1e-10;
/// Their algebra is dense, and no deadline can stop it. This many take about a second, and 200 MB.
constexpr std::size_t most_plants = 2048;

using Weights = std::vector<std::pair<Node, Pair>>;

/// How a plant's output follows a step by node.
void add_output_weights(const Interior& area, Node bus, Weights& weights) {
  const std::vector<double>& vm = area.state().vm;
  if (const int group = area.network().buses[bus].plant.group; group >= 0) {
    const auto add = [&](GroupTerm term) { weights.push_back({term.column, {0, term.value / area.measured_vm(bus)}}); };
    is_held(area.state(), bus) ? area.groups()->output_terms(group, add) : area.groups()->measured_terms(group, add);
    return;
  }
  if (!is_held(area.state(), bus)) {
    weights.push_back({bus, {0, 1 / vm[bus]}});
    return;
  }
  const PackedNetwork& packed = area.packed();
  const Layout& layout = *area.problem().layout;
  const auto [first, end] = layout.end_ranges[layout.pattern->position_of(bus)];
  const std::size_t own = weights.size();
  weights.push_back({bus, {0, packed.current_at(bus).imag() / vm[bus] - 2 * packed.own[bus].imag()}});
  for (const auto& [admittance, far, slot] : std::span(packed.couplings).first(end).subspan(first)) {
    const EndFlow flow =
        end_flow(0, admittance / vm[bus], {area.voltages()[bus], vm[bus]}, {area.voltages()[far], vm[far]});
    weights[own].second.p += flow.by_near.q_by_angle;
    weights[own].second.q += flow.by_near.q_by_magnitude;
    weights.push_back({far, {flow.by_far.q_by_angle, flow.by_far.q_by_magnitude}});
  }
}

double output_of(std::span<const Weights::value_type> weights, std::span<const Pair> step) {
  double output = 0;
  for (const auto& [node, weight] : weights) {
    output += weight.p * step[node].p + weight.q * step[node].q;
  }
  return output;
}

/// Gives `scale` times the part of one side that is at the live X-nodes.
void copy_x_nodes(const Interior& area, const WideSides& sides, int side, double scale, double* rows) {
  for (const int tie : area.ties()) {
    *rows++ = scale * sides[area.network().bus_count() + tie].p[side];
    *rows++ = scale * sides[area.network().bus_count() + tie].q[side];
  }
}

/// By bus: what the limit rules read.
struct PlantValues {
  explicit PlantValues(const Interior& area) : vm(area.regulated_after({}, 0)), reactive(vm.size()) {
    for (const PackedNetwork::Regulator& regulator : area.packed().regulators) {
      reactive[regulator.bus] = area.reactive(regulator.bus);
    }
  }

  PlantValues(const Interior& area, std::span<const Pair> step, double share_step)
      : vm(area.regulated_after(step, share_step)), reactive(area.reactive_after(step, share_step)) {}

  /// In the limit states of `state`, as is the next.
  [[nodiscard]] double input(const State& state, Node bus) const { return (is_held(state, bus) ? vm : reactive)[bus]; }
  [[nodiscard]] double output(const State& state, Node bus) const { return (is_held(state, bus) ? reactive : vm)[bus]; }

  std::vector<double> vm;
  std::vector<double> reactive;
};

/// What a unit of each plant's input does at one state, with the X-nodes held.
class UnitInputs {
 public:
  struct Effect {
    std::vector<double> outputs;  ///< By regulator.
    std::vector<double> sums;     ///< As in a HeldResponse.
    double harm = 0;              ///< The most that it moves a weak bus, times that one's magnification.

    /// Over all the ties, in either direction.
    [[nodiscard]] double reactive_flow_pu() const {
      double flow_pu = 0;
      for (std::size_t row = 1; row < sums.size() / 2; row += 2) {
        flow_pu += std::abs(sums[row]);
      }
      return flow_pu;
    }
  };

  explicit UnitInputs(const Interior& area, std::span<const WeakBuses::Bus> weak = {})
      : area_(area), weak_(weak), rows_(2 * static_cast<int>(area.ties().size())) {}

  void solve_for(std::span<const Node> plants) {
    std::vector<Node> wanted;
    std::ranges::copy_if(plants, std::back_inserter(wanted), [this](Node plant) { return !effects_.contains(plant); });
    for (std::size_t first = 0; first < wanted.size(); first += WideSides::count) {
      solve_together(std::span(wanted).subspan(first, std::min<std::size_t>(WideSides::count, wanted.size() - first)));
    }
  }

  [[nodiscard]] const Effect& of(Node plant) const { return effects_.at(plant); }

  HeldResponse response_of(std::span<const Node> plants) {
    solve_for(plants);
    const int count = static_cast<int>(plants.size());
    HeldResponse response{Matrix(count, count), Matrix(count, 2 * rows_ + 1)};
    std::vector<std::size_t> places(count);
    std::ranges::transform(plants, places.begin(), [this](Node plant) { return place_of(plant); });
    for (int plant = 0; plant < count; ++plant) {
      const Effect& effect = of(plants[plant]);
      std::ranges::copy(effect.sums, response.sums[plant]);
      for (int other = 0; other < count; ++other) {
        response.outputs[other][plant] = effect.outputs[places[other]];
      }
    }
    return response;
  }

 private:
  [[nodiscard]] std::size_t place_of(Node plant) const {
    const auto& regulators = area_.packed().regulators;
    return std::ranges::lower_bound(regulators, plant, {}, &PackedNetwork::Regulator::bus) - regulators.begin();
  }

  [[nodiscard]] std::span<const Weights::value_type> weights_at(std::size_t place) const {
    return std::span(weights_).first(starts_[place + 1]).subspan(starts_[place]);
  }

  void prepare() {
    sides_.emplace(*area_.tangent().factors);
    for (const PackedNetwork::Regulator& regulator : area_.packed().regulators) {
      add_output_weights(area_, regulator.bus, weights_);
      starts_.push_back(weights_.size());
    }
    by_slack_.resize(area_.network().node_count());
    area_.add_by_slack(-1, by_slack_);
    by_slack_ = area_.response(std::move(by_slack_));
  }

  void solve_together(std::span<const Node> plants) {
    if (!sides_) {
      prepare();
    }
    std::vector<Effect> effects(plants.size(),
                                {std::vector<double>(starts_.size() - 1), std::vector<double>(2 * rows_ + 1)});
    WideSides& sides = *sides_;
    sides.clear();
    for (int side = 0; side < std::ssize(plants); ++side) {
      sides.add(plants[side], side, {0, 1});
    }
    sides.forward();
    for (int side = 0; side < std::ssize(plants); ++side) {
      copy_x_nodes(area_, sides, side, -1, effects[side].sums.data());
    }
    sides.backward();
    read_steps(effects);
    sides.clear();
    for (int side = 0; side < std::ssize(plants); ++side) {
      for (const auto& [node, weight] : weights_at(place_of(plants[side]))) {
        sides.add(node, side, weight);
      }
    }
    sides.border_sensitivities();
    for (int side = 0; side < std::ssize(plants); ++side) {
      Effect& effect = effects[side];
      copy_x_nodes(area_, sides, side, 1, effect.sums.data() + rows_);
      effect.sums.back() = area_.problem().anchor ? 0 : output_of(weights_at(place_of(plants[side])), by_slack_);
      effects_[plants[side]] = std::move(effect);
    }
  }

  /// Gives each effect the outputs and the harm of its side's step.
  void read_steps(std::span<Effect> effects) const {
    const WideSides& steps = *sides_;
    const std::optional<Node> anchor = area_.problem().anchor;
    run_wide([&] {
      for (std::size_t place = 0; place + 1 < starts_.size(); ++place) {
        WideSides::Values outputs{};
        const auto add = [&](Node node, Pair weight) {
          for (int side = 0; side < WideSides::count; ++side) {
            outputs[side] += weight.p * steps[node].p[side] + weight.q * steps[node].q[side];
          }
        };
        for (const auto& [node, weight] : weights_at(place)) {
          add(node, weight);
        }
        if (anchor) {
          add(*anchor, {-output_of(weights_at(place), by_slack_) / by_slack_[*anchor].p, 0});
        }
        for (std::size_t side = 0; side < effects.size(); ++side) {
          effects[side].outputs[place] = outputs[side];
        }
      }
    });
    for (const auto& [node, magnification] : weak_) {
      for (std::size_t side = 0; side < effects.size(); ++side) {
        effects[side].harm = std::max(effects[side].harm, std::abs(steps[node].q[side]) * magnification);
      }
    }
  }

  const Interior& area_;
  std::span<const WeakBuses::Bus> weak_;
  int rows_;
  std::vector<Pair> by_slack_;
  Weights weights_;
  std::vector<std::size_t> starts_{0};  ///< By regulator: of its weights.
  std::optional<WideSides> sides_;
  std::map<Node, Effect> effects_;
};

/// How far a plant goes past a limit, in the worst order of the tangent and the inputs of the area's own plants.
struct Overshoot {
  double of_any_limit = 0;
  double of_q_max = 0;  ///< Only this lets a voltage fall that the plant holds.
  double of_q_max_by_tangent = 0;
};

/// Adds the plants that some order of the causes would take past a limit, on the way from `end` to the other. The
/// causes are the tangent, the input of each plant that has `switched`, and all the rest. The result is by regulator.
std::vector<Overshoot> add_touched(const Interior& end, const PlantValues& here, const PlantValues& there,
                                   const PlantValues& predicted, std::span<const Node> switched, UnitInputs& inputs,
                                   std::vector<Node>& plants) {
  const State& state = end.state();
  const auto& regulators = end.packed().regulators;
  std::vector<std::array<double, 2>> sums(regulators.size());  // Of the falls, and of the rises.
  const auto add_cause = [&](const auto& change_at) {
    for (std::size_t place = 0; place < sums.size(); ++place) {
      const double change = change_at(place, regulators[place].bus);
      sums[place] = {sums[place][0] + std::min(change, 0.0), sums[place][1] + std::max(change, 0.0)};
    }
  };
  add_cause([&](std::size_t /*place*/, Node bus) { return predicted.output(state, bus) - here.output(state, bus); });
  inputs.solve_for(switched);
  for (const Node plant : switched) {
    const double input = there.input(state, plant) - here.input(state, plant);
    const std::vector<double>& outputs = inputs.of(plant).outputs;
    add_cause([&](std::size_t place, Node bus) { return input * outputs[place] * end.measured_vm(bus); });
  }
  const auto wish_after = [&](std::size_t place, double change) {
    const auto& [bus, end_coupling, load, plant] = regulators[place];
    const double extreme = here.output(state, bus) + change;
    return wish_of(state.modes[bus], extreme - plant.set_point, extreme, plant.q_min, plant.q_max);
  };
  std::vector<Overshoot> overshoots(sums.size());
  for (std::size_t place = 0; place < sums.size(); ++place) {
    const Node bus = regulators[place].bus;
    const auto past_q_max = [&](double change) {
      const Wish wish = wish_after(place, change);
      return is_held(state, bus) && wish.mode == Mode::at_q_max ? wish.size : 0;
    };
    overshoots[place] = {std::max(wish_after(place, sums[place][0]).size, wish_after(place, sums[place][1]).size),
                         past_q_max(sums[place][1]),
                         past_q_max(predicted.output(state, bus) - here.output(state, bus))};
  }
  add_cause([&](std::size_t place, Node bus) {
    return there.output(state, bus) - here.output(state, bus) - sums[place][0] - sums[place][1];
  });
  // A slight outage may turn its curve well within the tolerances, so here they count against the plant.
  for (std::size_t place = 0; place < sums.size(); ++place) {
    for (const double change : sums[place]) {
      const double doubt_pu = std::min(interior_tolerance_pu, std::abs(change));
      if (state.modes[regulators[place].bus] != Mode::scheduled && std::abs(change) > rounding_pu &&
          wish_after(place, change).size > -doubt_pu) {
        plants.push_back(regulators[place].bus);
      }
    }
  }
  return overshoots;
}

/// Other areas' plants can take one to a limit and back unseen. That matters if the level of the voltages rests on it:
/// so this adds those that hold at both ends, unless some such plant keeps within half of its range.
void add_frail_holders(const Interior& from, const Interior& to, std::vector<Node>& plants) {
  std::vector<Node> frail;
  for (const auto& [bus, end_coupling, load, plant] : from.packed().regulators) {
    if (is_held(from.state(), bus) && is_held(to.state(), bus)) {
      if (2 * std::abs(to.reactive(bus) - from.reactive(bus)) < plant.q_max - plant.q_min) {
        return;
      }
      frail.push_back(bus);
    }
  }
  plants.insert(plants.end(), frail.begin(), frail.end());
}

/// By regulator: how far one that is at QMAX at neither end may pass it on the way.
std::vector<double> excesses_on_the_way(const Interior& from, const Interior& to, std::span<const Overshoot> ahead,
                                        std::span<const Overshoot> behind) {
  std::vector<double> excesses_pu(ahead.size());
  for (std::size_t place = 0; place < ahead.size(); ++place) {
    const Node bus = from.packed().regulators[place].bus;
    if (from.state().modes[bus] != Mode::at_q_max && to.state().modes[bus] != Mode::at_q_max) {
      // If other areas' plants give the curve two corners, each lies on one tangent only.
      excesses_pu[place] = std::max({std::min(ahead[place].of_q_max, behind[place].of_q_max),
                                     ahead[place].of_q_max_by_tangent, behind[place].of_q_max_by_tangent});
    }
  }
  return excesses_pu;
}

/// Where a dip lands: as in Detours.
struct Landing {
  double tie_dip_pu = 0;
  double harm_pu = 0;
};

/// The plants that hold their voltages at `end` give up their excesses together, and so their voltages fall. Any other
/// that would then lack the reserve at either end falls with them. It is unbounded if that goes on and on.
Landing landing_of(const Interior& end, const Interior& other, std::span<const double> excesses_pu,
                   UnitInputs& inputs) {
  constexpr int most_rounds = 4;
  constexpr std::size_t most_falling = 64;
  const auto& regulators = end.packed().regulators;
  std::vector<double> taken_up_pu(regulators.size());
  std::vector<std::size_t> places;
  std::vector<Node> falling;
  Landing landing;
  for (int round = 0; round < most_rounds; ++round) {
    const std::size_t known = places.size();
    for (std::size_t place = 0; place < regulators.size(); ++place) {
      const auto& [bus, end_coupling, load, plant] = regulators[place];
      const bool yields = excesses_pu[place] > 0 ||
                          (taken_up_pu[place] > interior_tolerance_pu &&
                           2 * taken_up_pu[place] > plant.q_max - std::max(end.reactive(bus), other.reactive(bus)));
      if (yields && is_held(end.state(), bus) && std::ranges::count(places, place) == 0) {
        places.push_back(place);
        falling.push_back(bus);
      }
    }
    if (places.size() == known) {
      return landing;
    }
    if (places.size() > most_falling) {
      break;
    }
    Matrix falls(static_cast<int>(places.size()), 1);
    std::ranges::transform(places, falls[0], [&](std::size_t place) { return excesses_pu[place]; });
    DenseLu(inputs.response_of(falling).outputs).solve(falls.view());
    if (!is_finite(falls)) {
      break;
    }
    landing = {};
    std::ranges::fill(taken_up_pu, 0);
    for (int index = 0; index < falls.rows(); ++index) {
      const UnitInputs::Effect& effect = inputs.of(falling[index]);
      const double fall_pu = falls[index][0];
      landing.tie_dip_pu += std::abs(fall_pu) * effect.reactive_flow_pu() * hidden_impedance_pu;
      landing.harm_pu += std::abs(fall_pu) * effect.harm;
      std::ranges::transform(taken_up_pu, effect.outputs, taken_up_pu.begin(),
                             [fall_pu](double sum, double output) { return sum - fall_pu * output; });
    }
  }
  return {std::numeric_limits<double>::infinity(), std::numeric_limits<double>::infinity()};
}

/// The dip is as if the plants stood behind a high impedance. Most of it stays near them.
void add_landing(const Interior& from, const Interior& to, std::span<const double> excesses_pu, const WeakBuses& weak,
                 std::array<UnitInputs, 2>& inputs, Detours& detours) {
  if (detours.dip_pu > least_dip_pu) {
    const Landing first = landing_of(from, to, excesses_pu, inputs[0]);
    const Landing last = landing_of(to, from, excesses_pu, inputs[1]);
    detours.tie_dip_pu = std::min(detours.dip_pu, std::max(first.tie_dip_pu, last.tie_dip_pu));
    detours.harm_pu = std::min(detours.dip_pu * std::pow(weak.magnification, 2), std::max(first.harm_pu, last.harm_pu));
  }
}

Detours detours_of(const Interior& from, const Interior& to, std::span<const Overshoot> ahead,
                   std::span<const Overshoot> behind, std::span<const double> excesses_pu) {
  Detours detours;
  for (std::size_t place = 0; place < ahead.size(); ++place) {
    const Node bus = from.packed().regulators[place].bus;
    const Mode first = from.state().modes[bus];
    const Mode last = to.state().modes[bus];
    const double impedance_pu = std::max(continuation::least_path_impedance_pu, from.packed().impedance.at(bus));
    if (first == last && first != Mode::scheduled) {
      const double to_voltage = first == Mode::holding ? impedance_pu : 1;
      detours.stray_pu =
          std::max(detours.stray_pu, std::min(ahead[place].of_any_limit, behind[place].of_any_limit) * to_voltage);
      detours.stray_ahead_pu = std::max(detours.stray_ahead_pu, ahead[place].of_any_limit * to_voltage);
    }
    detours.dip_pu =
        std::max(detours.dip_pu, excesses_pu[place] * std::max(hidden_impedance_pu, from.packed().impedance.at(bus)));
  }
  return detours;
}

/// Plants that switch in opposite senses can take a neighbour's to its limit and back, where neither tangent does. No
/// sound bus then recovers by more than the plants that end the dip.
void add_neighbours_dip(const Interior& from, const Interior& to, const std::array<PlantValues, 2>& ends,
                        std::span<const Node> switched, const std::array<UnitInputs, 2>& inputs, Detours& detours) {
  double easing_pu = 0;
  double straining_pu = 0;
  double moved_pu = 0;
  for (const Node bus : switched) {
    const auto flow_at = [&](const Interior& end, const UnitInputs& units) {
      return std::abs(ends[1].input(end.state(), bus) - ends[0].input(end.state(), bus)) *
             units.of(bus).reactive_flow_pu();
    };
    const bool eases = from.state().modes[bus] == Mode::at_q_max || to.state().modes[bus] == Mode::at_q_min;
    (eases ? easing_pu : straining_pu) += std::max(flow_at(from, inputs[0]), flow_at(to, inputs[1]));
    moved_pu = std::max(moved_pu, eases ? std::abs(ends[1].vm[bus] - ends[0].vm[bus]) : 0);
  }
  detours.recovery_pu = std::min(moved_pu, hidden_impedance_pu * easing_pu);
  const double dip_pu = std::min(detours.recovery_pu, hidden_impedance_pu * straining_pu);
  detours.dip_pu = std::max(detours.dip_pu, dip_pu);
  detours.tie_dip_pu = std::max(detours.tie_dip_pu, dip_pu);
}

}  // namespace

std::optional<SwitchingPlants> plants_switching(const Interior& from, const Interior& to,
                                                std::span<const Pair> step_from, std::span<const Pair> step_to,
                                                const WeakBuses& weak) {
  std::vector<Node> switched;
  for (const PackedNetwork::Regulator& regulator : from.packed().regulators) {
    if (from.state().modes[regulator.bus] != to.state().modes[regulator.bus]) {
      switched.push_back(regulator.bus);
    }
  }
  if (switched.size() > most_plants) {
    return std::nullopt;
  }
  std::array inputs{UnitInputs(from, weak.buses), UnitInputs(to, weak.buses)};
  std::vector<Node> plants = switched;
  const std::array ends{PlantValues(from), PlantValues(to)};
  const std::vector<Overshoot> ahead =
      add_touched(from, ends[0], ends[1], {from, step_from, to.ramp() - from.ramp()}, switched, inputs[0], plants);
  const std::vector<Overshoot> behind =
      add_touched(to, ends[1], ends[0], {to, step_to, from.ramp() - to.ramp()}, switched, inputs[1], plants);
  add_frail_holders(from, to, plants);
  std::erase_if(plants, [&](Node bus) {
    const Plant& plant = from.network().buses[bus].plant;
    return plant.q_min >= plant.q_max;
  });
  sort_unique(plants);
  if (plants.size() > most_plants) {
    return std::nullopt;
  }
  const std::vector<double> excesses_pu = excesses_on_the_way(from, to, ahead, behind);
  Detours detours = detours_of(from, to, ahead, behind, excesses_pu);
  add_landing(from, to, excesses_pu, weak, inputs, detours);
  add_neighbours_dip(from, to, ends, switched, inputs, detours);
  return SwitchingPlants{plants, {inputs[0].response_of(plants), inputs[1].response_of(plants)}, detours};
}

HeldResponse held_response(const Interior& area, std::span<const Node> plants) {
  return UnitInputs(area).response_of(plants);
}

peer::PlantResponse told(const HeldResponse& response, Fineness fineness) {
  peer::PlantResponse message;
  if (response.outputs.rows() == 0) {
    return message;
  }
  const NormalForm form = normal_form(response.outputs, response.sums);
  const int columns = form.sums.columns();
  std::span<const double> sums(form.sums[0], form.sums[form.sums.rows()]);
  if (!is_finite(response.outputs) ||
      !std::ranges::all_of(sums, [](double sum) { return std::abs(sum) < largest_sum; })) {
    message.set_is_singular(true);
    return message;
  }
  const auto is_negligible = [&](std::span<const double> row) {
    return std::transform_reduce(row.begin(), row.end(), row.begin(), 0.0) < std::pow(fineness.negligible, 2);
  };
  while (std::ssize(sums) > form.negative * columns && is_negligible(sums.last(columns))) {
    sums = sums.first(sums.size() - columns);
  }
  if (!sums.empty()) {
    const auto size = [](double sum) { return std::abs(sum); };
    const int largest = std::ilogb(std::max(size(std::ranges::max(sums, {}, size)), fineness.negligible));
    // Beside a stiff tie the sums are large, and nearly all of their squares cancels against the boundary system.
    *message.mutable_sums() = round_to(std::min(largest, 2 - largest) - fineness.bits, sums);
    message.set_negative(form.negative);
  }
  return message;
}

ToldPlants::ToldPlants(std::span<const AreaResponse> areas) {
  for (const auto& [x_nodes, response] : areas) {
    const std::uint32_t columns = 4 * x_nodes.size() + 1;
    const std::uint32_t count = response->sums().size() / columns;
    require(count <= 2 * columns + 1 && response->negative() <= count, "the ties explain the plants' response");
    is_singular_ = is_singular_ || response->is_singular();
    const std::vector<double> sums = restore(response->sums(), std::size_t{count} * columns);
    if (count > 0) {
      areas_.push_back({rows_of(x_nodes), Matrix(static_cast<int>(count), static_cast<int>(columns))});
      std::ranges::copy(sums, areas_.back().sums[0]);
      signs_.insert(signs_.end(), response->negative(), -1);
      signs_.insert(signs_.end(), count - response->negative(), 1);
    }
  }
}

void ToldPlants::write_sides(View<double> sides) const {
  for (int column = 0; const auto& [rows, sums] : areas_) {
    for (int index = 0; index < sums.rows(); ++index, ++column) {
      for (int place = 0; place < std::ssize(rows); ++place) {
        sides[rows[place]][column] = -sums[index][place];
      }
    }
  }
}

void ToldPlants::add_outputs(const Matrix& steps, View<double> outputs) const {
  for (int first = 0; const Area& area : areas_) {
    const int size = static_cast<int>(area.rows.size());
    const int mixtures = area.sums.rows();
    std::vector<int> rows = area.rows;
    rows.push_back(steps.rows() - 1);
    multiply_add({outputs.part(first, 0, mixtures, outputs.columns)}, 1,
                 area.sums.view().part(0, size, mixtures, size + 1), pick(steps.view(), rows));
    first += mixtures;
  }
}

void ToldPlants::add_own_outputs(View<double> outputs) const {
  for (int index = 0; index < count(); ++index) {
    outputs[index][index] += signs_[index];
  }
}

bool limits_allow_one_state(std::span<const AreaResponse> areas, int x_count,
                            const std::function<void(Matrix&)>& solve) {
  const ToldPlants plants(areas);
  Matrix form(plants.count(), plants.count());
  plants.add_own_outputs(form.view());
  if (plants.count() > 0 && x_count > 0) {
    Matrix steps(2 * x_count + 1, plants.count());
    plants.write_sides(steps.view());
    solve(steps);
    plants.add_outputs(steps, form.view());
  }
  return !plants.is_singular() && is_positive_definite(form);
}

}  // namespace tieline::solver
