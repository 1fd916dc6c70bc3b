#include "solver/area/interior.hpp"

#include <cmath>
#include <numeric>

#include "base/malformed.hpp"
#include "solver/algebra/vectors.hpp"
#include "solver/area/circulation.hpp"
#include "solver/area/constants.hpp"
#include "solver/area/drawn_start.hpp"
#include "solver/area/vicinity.hpp"

namespace tieline::solver {
namespace {

constexpr double least_vm_pu = 0.05;
/// A network's derivatives by the share are differences over this much of it.
constexpr double share_difference = 1e-6;
constexpr double chord_stride = 0.1;
constexpr int most_interior_steps = 80;
/// Rounding in the flow of the stiffest line sets a floor under the residuals.
constexpr double rounding_share = 2e-14;

constexpr double magnitude_weight = 1.5;

/// Of the sizes that `value_of` gives. Four at a time do not wait for each other.
template <typename Item, typename ValueOf>
double largest_of(std::span<const Item> items, ValueOf value_of) {
  const auto larger = [](double one, double other) { return std::max(one, other); };
  return std::transform_reduce(items.begin(), items.end(), 0.0, larger,
                               [&](const Item& item) { return std::abs(value_of(item)); });
}

/// In place if nothing else has the `earlier` factors, which must not be used again.
std::shared_ptr<const BorderedLu> refactored(const Tangent& earlier, std::span<const Node> changed,
                                             const BorderedLu::RowFiller& fill,
                                             const BorderedLu::Allowance& allowance) {
  // The end of a copy also orders this after what other threads have read of them.
  if (!earlier.is_base && std::shared_ptr(earlier.factors).use_count() == 2) {
    return std::make_shared<BorderedLu>(std::move(*std::const_pointer_cast<BorderedLu>(earlier.factors)), changed, fill,
                                        allowance);
  }
  return std::make_shared<BorderedLu>(*earlier.factors, changed, fill, allowance);
}

/// Unlike std::max, it keeps a NaN.
void raise(double& largest, double value) {
  if (!(value <= largest) && !std::isnan(largest)) {
    largest = value;
  }
}

}  // namespace

void relieve(Problem& problem, std::span<const double> reactive) {
  const Network& network = *problem.network;
  const State& start = problem.start;
  problem.relief = relief_at(network, start, reactive);
  problem.set_point_relief.assign(network.bus_count(), 0);
  std::vector<double> measured = start.vm;
  if (!network.groups.empty()) {
    std::vector<Complex> powers = node_powers(network, phasors(start));
    std::ranges::transform(powers, problem.relief, powers.begin(), std::minus{});
    GroupOutputs(network, start.vm, powers).put_measured(measured);
  }
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    const double offset = measured[bus] - network.buses[bus].plant.set_point;
    const Mode mode = start.modes[bus];
    if (mode == Mode::holding || (mode == Mode::at_q_max && offset > 0) || (mode == Mode::at_q_min && offset < 0)) {
      problem.set_point_relief[bus] = offset;
    }
  }
}

Interior::Interior(std::shared_ptr<const Problem> problem, Tangent tangent, std::shared_ptr<const PackedNetwork> packed)
    : problem_(std::move(problem)),
      network_(problem_->network),
      packed_(packed ? std::move(packed) : std::make_shared<const PackedNetwork>(*problem_->layout, *network_)),
      ties_(live_ties(*network_)),
      stiffness_pu_(packed_->largest_admittance_pu),
      tolerance_pu_(packed_->impedance.narrowed(problem_->tolerance_pu) + rounding_share * stiffness_pu_),
      state_(problem_->start),
      tangent_(std::move(tangent)) {}

std::vector<double> Interior::boundary() const {
  std::vector<double> boundary;
  for (const int tie : ties_) {
    boundary.insert(boundary.end(), {state_.va[network_->bus_count() + tie], state_.vm[network_->bus_count() + tie]});
  }
  boundary.insert(boundary.end(), {state_.slack, ramp_});
  return boundary;
}

Interior Interior::moved_to(State state, double ramp) const {
  Interior moved(problem_, {}, network_ == problem_->network ? packed_ : nullptr);
  moved.state_ = std::move(state);
  moved.mark_ = mark_;
  moved.orientation_ = orientation_;
  moved.set_slack_range(slack_range_);
  moved.set_ramp(ramp);
  moved.evaluate();
  return moved;
}

void Interior::place(std::span<const double> boundary) {
  require(boundary.size() == 2 * ties_.size() + 2, "a boundary covers the area's live halves");
  for (std::size_t place = 0; place < ties_.size(); ++place) {
    state_.va[network_->bus_count() + ties_[place]] = boundary[2 * place];
    state_.vm[network_->bus_count() + ties_[place]] = boundary[2 * place + 1];
  }
  state_.slack = boundary[2 * ties_.size()];
  is_evaluated_ = false;
  set_ramp(boundary.back());
}

// The units move as the Jacobian says, even past their limits. In lockstep the X-nodes have moved to suit that, so any
// other power would be forced through the ties, and the step would not be a central solver's.
double Interior::follow(std::span<const double> boundary, double length) {
  if (residuals_.empty()) {
    evaluate();
  }
  if (!tangent_.factors) {
    refactor();
  }
  std::vector<double> from = this->boundary();
  require(boundary.size() == from.size(), "a boundary covers the area's live halves");
  std::vector<Pair> step = newton_side(length);
  add_by_slack(state_.slack - boundary[2 * ties_.size()], step);
  tangent_.factors->forward(step);
  std::fill(step.begin() + network_->bus_count(), step.end(), Pair{});
  for (std::size_t place = 0; place < ties_.size(); ++place) {
    step[network_->bus_count() + ties_[place]] = {boundary[2 * place] - from[2 * place],
                                                  boundary[2 * place + 1] - from[2 * place + 1]};
  }
  tangent_.factors->backward(step);
  take(step, 1);
  std::copy(boundary.begin(), boundary.end() - 1, from.begin());
  place(from);
  return stride_of(step);
}

std::vector<Pair> Interior::newton_side(double length) const {
  std::vector<Pair> side(residuals_.size());
  for (Node bus = 0; bus < network_->bus_count(); ++bus) {
    side[bus] = {-length * residuals_[bus].p, -length * residuals_[bus].q};
  }
  return side;
}

double Interior::stride_of(std::span<const Pair> step) const {
  const double magnitude = largest_of(step, [](const Pair& change) { return change.q; });
  const double across = largest_of(
      std::span(packed_->ends), [&](const PackedNetwork::Ends& line) { return step[line.from].p - step[line.to].p; });
  return std::max(magnitude_weight * magnitude, across);
}

double Interior::distance_from(const State& earlier) const {
  const auto turn_of = [&](Node node) { return state_.va[node] - earlier.va[node]; };
  return std::max(magnitude_weight * largest_along(state_.vm, -1, earlier.vm),
                  largest_of(std::span(packed_->ends),
                             [&](const PackedNetwork::Ends& line) { return turn_of(line.from) - turn_of(line.to); }));
}

// The spread of the angles bounds those across all lines, and takes no pass over them.
bool Interior::is_within(double distance, const State& earlier) const {
  const auto [least, most] = range_of_differences(state_.va, earlier.va);
  return magnitude_weight * largest_along(state_.vm, -1, earlier.vm) <= distance &&
         (most - least <= distance || distance_from(earlier) <= distance);
}

std::vector<Complex> Interior::network_powers() const {
  if (groups_ || droops_ || problem_->far) {
    return packed_->node_powers(voltages_);
  }
  std::vector<Complex> powers = powers_;
  for (std::size_t bus = 0; ramp_ != 1 && bus < problem_->relief.size(); ++bus) {
    powers[bus] += (1 - ramp_) * problem_->relief[bus];
  }
  return powers;
}

void Interior::take(std::span<const Pair> step, double length) {
  for (Node bus = 0; bus < network_->bus_count(); ++bus) {
    state_.va[bus] += length * step[bus].p;
    state_.vm[bus] += length * step[bus].q;
  }
  is_evaluated_ = false;
}

void Interior::set_ramp(double ramp) {
  is_evaluated_ = is_evaluated_ && (ramp == ramp_ || (problem_->relief.empty() && !problem_->ramped));
  if (std::exchange(ramp_, ramp) != ramp && problem_->ramped) {
    network_ = std::make_shared<const Network>(problem_->ramped(ramp));
    packed_ = std::make_shared<const PackedNetwork>(*problem_->layout, *network_);
    tangent_ = {};
  }
}

void Interior::set_slack_range(SlackRange range) {
  is_evaluated_ = is_evaluated_ && range.excess(state_.slack) == slack_range_.excess(state_.slack) && !ahead_;
  slack_range_ = range;
}

void Interior::evaluate() {
  evaluated_.reset();
  if (is_evaluated_) {
    return;
  }
  ahead_.reset();
  if (problem_->ramped) {
    auto ahead = std::make_shared<Interior>(*this);
    ahead->set_ramp(ramp_ + share_difference);
    ahead->find_powers();
    ahead_ = std::move(ahead);
  }
  find_powers();
}

void Interior::find_powers() {
  voltages_ = phasors(state_);
  powers_ = packed_->node_powers(voltages_);
  if (const FarBuses* far = problem_->far.get()) {
    std::ranges::transform(powers_, far->flows, powers_.begin(), std::plus{});
    far->vicinity->add_flows(far->origin, state_, powers_);
  }
  for (std::size_t bus = 0; ramp_ != 1 && bus < problem_->relief.size(); ++bus) {
    powers_[bus] -= (1 - ramp_) * problem_->relief[bus];
  }
  if (!network_->groups.empty()) {
    // They keep their network, which `set_ramp` may replace.
    const auto both = std::make_shared<std::pair<std::shared_ptr<const Network>, GroupOutputs>>(
        network_, GroupOutputs(*network_, state_.vm, powers_));
    groups_ = {both, &both->second};
    groups_->move_to_controllers(powers_);
  }
  if (droops_) {
    droops_->subtract_outputs(*network_, measured_voltages(), powers_);
  }
  find_residuals();
  is_evaluated_ = true;
}

void Interior::find_residuals() {
  const PackedNetwork& packed = *packed_;
  const int bus_count = network_->bus_count();
  residuals_.resize(powers_.size());
  for (Node node = 0; node < std::ssize(powers_); ++node) {
    const Complex needed = node < bus_count ? powers_[node] + packed.demand[node] : powers_[node];
    residuals_[node] = {needed.real(), needed.imag()};
  }
  for (const Unit& unit : packed.sharing_units) {
    residuals_[unit.bus].p -= slack_range_.move(unit, state_.slack);
  }
  for (const Node bus : packed.dark_buses) {
    residuals_[bus] = {};
  }
  // No voltages can state a link's flow more closely, so within that it is taken to balance its bay. Like bays are all
  // rounded the same way, and their busbar would be left with the sum.
  for (const auto& [node, busbar, rounding_pu] : packed.bays) {
    const Complex error(
        std::clamp(residuals_[node].p, -rounding_pu, rounding_pu),
        network_->buses[node].plant.regulates ? 0 : std::clamp(residuals_[node].q, -rounding_pu, rounding_pu));
    for (const auto& [end, added] : {std::pair(node, -error), {busbar, error}}) {
      powers_[end] += added;
      residuals_[end] = {residuals_[end].p + added.real(), residuals_[end].q + added.imag()};
    }
  }
  residual_pu_ = 0;
  for (const auto& [bus, end_coupling, load, plant] : packed.regulators) {
    Pair& residual = residuals_[bus];
    if (is_held(state_, bus)) {
      residual.q = measured_vm(bus) - plant.set_point - (1 - ramp_) * set_point_relief(bus);
      // A voltage off its setpoint counts as the flow that it could drive.
      const double stiffness_pu = plant.group < 0 ? stiffness_pu_ : network_->stiffness_at(bus, stiffness_pu_);
      raise(residual_pu_, std::abs(residual.p) + std::abs(residual.q) * stiffness_pu);
    } else {
      residual.q = powers_[bus].imag() + load - given_reactive(plant, state_.modes[bus]);
    }
  }
  double largest = 0;
  double sum = 0;
  for (const Pair& residual : std::span(residuals_).first(bus_count)) {
    const double size = std::abs(residual.p) + std::abs(residual.q);
    largest = std::max(largest, size);
    sum += size;
  }
  raise(residual_pu_, std::isnan(sum) ? sum : largest);
}

std::vector<double> Interior::tie_flows() const {
  std::vector<double> flows;
  for (const int tie : ties_) {
    flows.insert(flows.end(), {residuals_[network_->bus_count() + tie].p, residuals_[network_->bus_count() + tie].q});
  }
  return flows;
}

bool Interior::is_sane() const {
  const auto buses_end = state_.vm.begin() + network_->bus_count();
  // The middle of a tie whose ends stand in opposition has next to no voltage.
  return std::isfinite(residual_pu_) &&
         std::all_of(state_.vm.begin(), buses_end, [](double vm) { return vm > least_vm_pu; }) &&
         std::all_of(buses_end, state_.vm.end(), [](double vm) { return vm > 0; });
}

std::vector<Breach> Interior::breaches() const {
  std::vector<double> drawn(network_->bus_count());
  for (const PackedNetwork::Regulator& regulator : packed_->regulators) {
    drawn[regulator.bus] = powers_[regulator.bus].imag() + regulator.load;
  }
  return breaches(state_.modes, regulated_after({}, 0), drawn);
}

std::vector<Breach> Interior::breaches(std::span<const Mode> modes, std::span<const double> regulated,
                                       std::span<const double> reactive) const {
  std::vector<Breach> found = find_breaches(*packed_, modes, regulated, reactive);
  std::erase_if(found, [this](const Breach& breach) {
    return modes_left_ && breach.wanted != Mode::holding && (*modes_left_)[breach.bus] == breach.other_limit &&
           breach.other_limit != Mode::holding;
  });
  return found;
}

void Interior::stop_at_set_points(bool on) {
  modes_left_ = on ? std::make_shared<const std::vector<Mode>>(state_.modes) : nullptr;
}

void Interior::set_modes(std::vector<Mode> modes) {
  if (modes == state_.modes) {
    return;
  }
  if (!evaluated_) {
    evaluated_ = std::make_shared<const std::vector<Pair>>(residuals_);
  }
  if (ahead_) {
    auto ahead = std::make_shared<Interior>(*ahead_);
    ahead->set_modes(modes);
    ahead_ = std::move(ahead);
  }
  state_.modes = std::move(modes);
  tangent_ = {};
  find_residuals();
}

void Interior::advance_droops(bool at_schedule) {
  if (droops_) {
    auto next = std::make_shared<Droops>(*droops_);
    next->advance(*network_, measured_voltages());
    droops_ = std::move(next);
  } else {
    std::vector<double> drawn(network_->bus_count());
    for (Node bus = 0; bus < network_->bus_count(); ++bus) {
      drawn[bus] = at_schedule ? network_->buses[bus].plant.scheduled.imag() : reactive(bus);
    }
    droops_ = std::make_shared<const Droops>(*network_, drawn);
    std::ranges::fill(state_.modes, Mode::scheduled);
  }
  tangent_ = {};
  is_evaluated_ = false;
}

void Interior::narrow_droops(std::uint32_t narrowing) {
  auto next = std::make_shared<Droops>(*droops_);
  next->narrow(*network_, measured_voltages(), narrowing);
  droops_ = std::move(next);
  tangent_ = {};
  is_evaluated_ = false;
}

bool Interior::lift_limits(std::size_t rank) {
  auto next = std::make_shared<Droops>(*droops_);
  const bool has_plant = next->lift_limits(*network_, measured_voltages(), rank);
  droops_ = std::move(next);
  tangent_ = {};
  is_evaluated_ = false;
  return has_plant;
}

void Interior::end_droops() {
  if (droops_) {
    std::exchange(droops_, nullptr)->give_modes(state_.modes);
    is_evaluated_ = false;
    tangent_ = {};
  }
}

void Interior::add_by_slack(double scale, std::span<Pair> by_node, std::optional<double> slack) const {
  for (const Unit& unit : packed_->sharing_units) {
    by_node[unit.bus].p -= scale * slack_range_.slope(unit, slack.value_or(state_.slack));
  }
  if (problem_->far) {
    std::ranges::transform(by_node, problem_->far->vicinity->by_slack(), by_node.begin(),
                           [scale](Pair sum, Pair far) { return Pair{sum.p + scale * far.p, sum.q + scale * far.q}; });
  }
}

std::vector<Pair> Interior::residuals_by_share() const {
  if (problem_->ramped) {
    std::vector<Pair> slopes(residuals_.size());
    std::ranges::transform(ahead_->residuals_, residuals_, slopes.begin(), [](Pair ahead, Pair here) {
      return Pair{(ahead.p - here.p) / share_difference, (ahead.q - here.q) / share_difference};
    });
    return slopes;
  }
  std::vector<Pair> slopes(problem_->relief.empty() ? 0 : residuals_.size());
  if (slopes.empty()) {
    return slopes;
  }
  std::ranges::transform(problem_->relief, slopes.begin(),
                         [](Complex relief) { return Pair{relief.real(), relief.imag()}; });
  for (const PackedNetwork::Regulator& regulator : packed_->regulators) {
    double& slope = slopes[regulator.bus].q;
    slope = is_held(state_, regulator.bus) ? set_point_relief(regulator.bus) : slope;
  }
  for (const Node bus : packed_->dark_buses) {
    slopes[bus] = {};
  }
  return slopes;
}

std::vector<double> Interior::reactive_after(std::span<const Pair> step, double share_step) const {
  const std::vector<Pair>& divided = evaluated_ ? *evaluated_ : residuals_;
  std::vector<double> drawn(network_->bus_count());
  for (int next = 0; const auto& [bus, end_coupling, load, plant] : packed_->regulators) {
    const double rise = step[bus].q / state_.vm[bus];
    const double now = powers_[bus].imag() + load;
    const double by_relief = problem_->relief.empty() ? 0 : problem_->relief[bus].imag();
    const double by_share = ahead_ ? (ahead_->reactive(bus) - now) / share_difference : by_relief;
    double change = by_share * share_step - divided[bus].q * rise +
                    (packed_->current_at(bus).imag() - 2 * state_.vm[bus] * packed_->own[bus].imag()) * step[bus].q;
    if (plant.group >= 0) {
      groups_->output_terms(plant.group, [&](GroupTerm term) { change += term.value * step[term.column].q; });
    }
    for (; next < end_coupling; ++next) {
      const auto& [admittance, far, slot] = packed_->regulators_couplings[next];
      const Complex mutual = voltages_[bus] * std::conj(admittance * voltages_[far]);
      change += mutual.real() * (step[bus].p - step[far].p) + mutual.imag() * (rise + step[far].q / state_.vm[far]);
    }
    drawn[bus] = now + change;
  }
  return drawn;
}

std::vector<double> Interior::regulated_after(std::span<const Pair> step, double share_step) const {
  std::vector<double> vm(network_->bus_count());
  for (const auto& [bus, end_coupling, load, plant] : packed_->regulators) {
    vm[bus] = measured_vm(bus) + (step.empty() ? 0 : step[bus].q) - (1 - ramp_ - share_step) * set_point_relief(bus);
    if (plant.group >= 0 && !step.empty()) {
      groups_->measured_terms(
          plant.group, [&, &measured = vm[bus]](GroupTerm term) { measured += term.value * step[term.column].q; });
    }
    if (ahead_) {
      const double set_point_rise = ahead_->network().buses[bus].plant.set_point - plant.set_point;
      vm[bus] += (ahead_->measured_vm(bus) - measured_vm(bus) - set_point_rise) / share_difference * share_step;
    }
  }
  return vm;
}

Interior Interior::restarted(std::uint64_t draw) const {
  auto problem = std::make_shared<Problem>(*problem_);
  problem->ramped = {};
  problem->start = state_;
  problem->start.slack = 0;
  draw == 0 ? relieve(*problem) : relieve_in_drawn_states(*problem, draw);
  // Where the networks are ramped, only the first has angles that no solve has given.
  if (draw == 0 && (!problem_->ramped || ramp_ == 0)) {
    if (std::optional<State> calmer = without_circulating_flows(*problem)) {
      problem->start = std::move(*calmer);
      relieve(*problem);
    }
  }
  Interior start(std::move(problem), {}, network_ == problem_->network ? packed_ : nullptr);
  start.set_ramp(0);
  start.evaluate();
  return start;
}

std::vector<double> Interior::measured_voltages() const {
  std::vector<double> measured = state_.vm;
  if (groups_) {
    groups_->put_measured(measured);
  }
  return measured;
}

std::shared_ptr<const GroupTerms> Interior::group_terms() const {
  const auto gain_at = [this](Node bus) { return droops_ ? droops_->gain_at(bus) : 0; };
  return groups_ ? std::make_shared<const GroupTerms>(groups_->jacobian_terms(state_.modes, gain_at)) : nullptr;
}

void Interior::renew_factors(const Tangent& earlier, std::vector<Node> changed, bool divided) {
  std::shared_ptr<const GroupTerms> terms = group_terms();
  add_changed_rows(earlier.group_terms.get(), terms.get(), changed);
  // A bus's impedance is at most that of its best path, so such an error changes its steps by this part at most.
  const BorderedLu::Allowance allowance = [this](Node node) {
    // A long tie is taken to lead to surroundings that are weaker still, as on a feeder.
    constexpr double surroundings_per_half = 10;
    const int tie = node - network_->bus_count();
    const double impedance_pu =
        tie < 0 ? packed_->impedance.at(node)
                : surroundings_per_half / std::abs(network_->lines[network_->branch_count + tie].y_ft);
    return continuation::kept_row_error / std::max(continuation::least_path_impedance_pu, impedance_pu);
  };
  const bool may_keep =
      !has_cheap_factors(*network_) && !problem_->anchor && problem_->tolerance_pu >= interior_tolerance_pu / 10;
  tangent_.factors = refactored(earlier, changed, jacobian_rows(divided, terms), may_keep ? allowance : nullptr);
  tangent_.is_base = false;
  tangent_.group_terms = std::move(terms);
}

BorderedLu::RowFiller Interior::jacobian_rows(bool divided, std::shared_ptr<const GroupTerms> terms) const {
  const std::span<const Pair> residuals = evaluated_ ? *evaluated_ : residuals_;
  BorderedLu::RowFiller rows = solver::jacobian_rows(*problem_->layout, *network_, *packed_, state_, voltages_,
                                                     problem_->anchor, residuals.first(divided ? residuals.size() : 0));
  rows = with_terms(std::move(rows), *problem_->layout->pattern, std::move(terms));
  if (problem_->far) {
    rows = [this, rows = std::move(rows)](int position, std::span<Block> blocks) {
      problem_->far->vicinity->add_row(position, blocks);
      rows(position, blocks);
    };
  }
  if (!droops_) {
    return rows;
  }
  return [this, rows = std::move(rows)](int position, std::span<Block> blocks) {
    rows(position, blocks);
    const Pattern& pattern = *problem_->layout->pattern;
    if (const Node node = pattern.node_at(position); network_->energised[node] != 0) {
      blocks[pattern.diagonal_slots()[position]].q_by_magnitude += droops_->gain_at(node);
    }
  };
}

void Interior::refactor(bool divided) {
  tangent_ = {.state = std::make_shared<const State>(state_), .group_terms = group_terms()};
  tangent_.factors =
      std::make_shared<BorderedLu>(problem_->layout->pattern, jacobian_rows(divided, tangent_.group_terms));
}

void Interior::refactor_moved(double oldest, std::vector<Node> changed, bool divided) {
  if (!tangent_.factors || oldest == 0 || has_cheap_factors(*network_)) {
    refactor(divided);
    return;
  }
  const State& earlier = *tangent_.state;
  struct Move {
    float angle = 0;
    float magnitude = 0;
  };
  std::vector<Move> moves(state_.vm.size());
  auto ages = std::make_shared<std::vector<float>>(moves.size());
  for (std::size_t node = 0; node < moves.size(); ++node) {
    moves[node] = {static_cast<float>(state_.va[node] - earlier.va[node]),
                   static_cast<float>(magnitude_weight * std::abs(state_.vm[node] - earlier.vm[node]))};
    (*ages)[node] = moves[node].magnitude;
  }
  for (const auto [from, to] : packed_->ends) {
    const float move =
        std::max({std::abs(moves[from].angle - moves[to].angle), moves[from].magnitude, moves[to].magnitude});
    (*ages)[from] = std::max((*ages)[from], move);
    (*ages)[to] = std::max((*ages)[to], move);
  }
  for (Node node = 0; float& age : *ages) {
    age += tangent_.ages ? (*tangent_.ages)[node] : 0;
    if (!(age < oldest)) {
      changed.push_back(node);
      age = 0;
    }
    ++node;
  }
  renew_factors(tangent_, std::move(changed), divided);
  tangent_.state = std::make_shared<const State>(state_);
  tangent_.ages = std::move(ages);
}

void Interior::refactor_from(const Interior& other) {
  std::vector<Node> changed;
  const PackedNetwork& earlier = *other.packed_;
  for (std::size_t line = 0; &earlier != packed_.get() && line < earlier.ends.size(); ++line) {
    if (packed_->y_ft[line] != earlier.y_ft[line]) {
      changed.insert(changed.end(), {network_->lines[line].from, network_->lines[line].to});
    }
  }
  for (Node node = 0; node < network_->node_count(); ++node) {
    if (packed_->own[node] != earlier.own[node] || network_->energised[node] != other.network_->energised[node] ||
        (node < network_->bus_count() && is_held(state_, node) != is_held(other.state_, node))) {
      changed.push_back(node);
    }
  }
  tangent_ = other.tangent_;
  refactor_moved(continuation::driver_refactor_distance, std::move(changed));
}

void Interior::switch_and_refactor(std::vector<Mode> modes) {
  std::vector<Node> changed;
  for (const PackedNetwork::Regulator& regulator : packed_->regulators) {
    if ((modes[regulator.bus] == Mode::holding) != is_held(state_, regulator.bus)) {
      changed.push_back(regulator.bus);
    }
  }
  const Tangent before = tangent_;
  set_modes(std::move(modes));
  if (tangent_.factors) {
    return;
  }
  // Rows of different ages are a price that only a large area has reason to pay.
  if (!before.factors || is_small(*network_)) {
    refactor();
    return;
  }
  tangent_ = {nullptr, before.state, false, before.ages};
  renew_factors(before, std::move(changed));
}

std::vector<Pair> Interior::response(std::vector<Pair> side) const {
  tangent_.factors->forward(side);
  std::fill(side.begin() + network_->bus_count(), side.end(), Pair{});
  tangent_.factors->backward(side);
  return side;
}

void Interior::shrink() {
  voltages_ = std::vector<Complex>();
  powers_ = std::vector<Complex>();
  groups_.reset();
  residuals_ = std::vector<Pair>();
  evaluated_.reset();
  ahead_.reset();
  is_evaluated_ = false;
}

bool Interior::converge() {
  int setbacks = 0;
  bool has_leapt = true;
  for (int steps = 0; steps < most_interior_steps && setbacks < 4 && is_sane(); ++steps) {
    if (is_balanced()) {
      return true;
    }
    const bool fresh = !tangent_.factors || has_leapt;
    if (fresh) {
      refactor_moved(continuation::driver_refactor_distance);
    }
    const std::vector<Pair> step = response(newton_side(1));
    const double stride = stride_of(step);
    const double before_pu = residual_pu_;
    take(step, std::min(1.0, longest_stride / stride));
    evaluate();
    // Old factors serve while each step gains a digit or so. A long step's own residual says nothing about that.
    const bool is_slow = !fresh && residual_pu_ > 0.2 * before_pu;
    has_leapt = stride > chord_stride || is_slow;
    // Where it is slow although nothing moves far, the rows that were kept are at fault.
    if (is_slow && stride < continuation::driver_refactor_distance) {
      tangent_ = {};
    }
    setbacks += fresh && residual_pu_ > before_pu && stride > near_stride ? 1 : 0;
  }
  return false;
}

}  // namespace tieline::solver
