#include "solver/area/settled.hpp"

#include <cmath>
#include <numbers>
#include <stdexcept>

#include "base/check.hpp"
#include "solver/area/flow_sketch.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/area/pieces.hpp"
#include "solver/area/starts.hpp"
#include "solver/area/violations.hpp"
#include "solver/lanes/batches.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

constexpr double outage_tolerance_pu = interior_tolerance_pu / 10;
/// A state this far from the base solution is saved whole, without trying whether less would do.
constexpr double far_distance = 0.1;
constexpr double same_state_distance = 1e-5;
constexpr double same_flow_pu = 1e-5;
constexpr double exact_pu = 1e-8;
constexpr int rebuilding_stages = 16;

/// Numbers the live X-nodes as the whole interconnection does.
std::vector<int> number_x_nodes(const grid::Grid& grid, const Network& network, const peer::BaseResult& result) {
  std::vector<std::uint32_t> live;
  for (const peer::TieFlow& tie : result.ties()) {
    if (tie.energised()) {
      live.push_back(tie.id());
    }
  }
  std::vector<int> numbers(network.tie_count(), -1);
  for (const int tie : live_ties(network)) {
    numbers[tie] = static_cast<int>(std::ranges::lower_bound(live, raw(grid.ties[tie].id)) - live.begin());
  }
  return numbers;
}

/// With the voltages of the X-nodes alone, or of every node.
center::SavedState save_outage(const Interior& interior, const Change& change, const State& base, bool whole) {
  const State& state = interior.state();
  const int bus_count = interior.problem().network->bus_count();
  center::SavedState saved;
  *saved.mutable_scope() = interior.problem().scope;
  saved.set_slack(state.slack);
  saved.mutable_vm()->Add(state.vm.begin() + (whole ? 0 : bus_count), state.vm.end());
  saved.mutable_va()->Add(state.va.begin() + (whole ? 0 : bus_count), state.va.end());
  saved.mutable_lines()->Add(change.lines.begin(), change.lines.end());
  saved.mutable_units()->Add(change.units.begin(), change.units.end());
  for (Node bus = 0; bus < bus_count; ++bus) {
    if (state.modes[bus] != base.modes[bus]) {
      saved.add_switches(4 * bus + raw(state.modes[bus]));
    }
  }
  return saved;
}

std::pair<Change, State> load_outage(const center::SavedState& saved, State state) {
  state.slack = saved.slack();
  std::ranges::copy(saved.vm(), state.vm.end() - saved.vm_size());
  std::ranges::copy(saved.va(), state.va.end() - saved.va_size());
  for (const std::uint32_t code : saved.switches()) {
    state.modes.at(code / 4) = static_cast<Mode>(code % 4);
  }
  return {Change{.lines = {saved.lines().begin(), saved.lines().end()},
                 .units = {saved.units().begin(), saved.units().end()}},
          std::move(state)};
}

/// A step that brings the X-nodes, the slack and the outage a part of the way from `from` to `to`.
peer::Move move_between(const State& from, const State& to, const Network& network, double part) {
  peer::Move move;
  for (const int tie : live_ties(network)) {
    const Node node = network.bus_count() + tie;
    move.add_voltages(std::lerp(from.va[node], to.va[node], part));
    move.add_voltages(std::lerp(from.vm[node], to.vm[node], part));
  }
  move.set_slack(std::lerp(from.slack, to.slack, part));
  move.set_ramp(part);
  move.set_length(1);
  move.set_solve_interior(true);
  return move;
}

bool is_same(const Interior& one, const Interior& other) {
  const Network& network = *one.problem().network;
  return one.distance_from(other.state()) < same_state_distance &&
         std::ranges::all_of(
             std::span(network.lines).subspan(network.branch_count),
             [&](const Line& line) {
               return std::abs(line_flows(line, one.voltages()).second - line_flows(line, other.voltages()).second) <
                      same_flow_pu;
             });
}

}  // namespace

center::SavedState save_base(const Interior& interior) {
  const State& state = interior.state();
  center::SavedState saved;
  *saved.mutable_scope() = interior.problem().scope;
  saved.set_slack(state.slack);
  saved.mutable_vm()->Add(state.vm.begin(), state.vm.end());
  saved.mutable_va()->Add(state.va.begin(), state.va.end());
  saved.set_modes(state.modes.data(), state.modes.size());
  return saved;
}

State load_base(const center::SavedState& saved, const Network& network) {
  check(saved.vm_size() == network.node_count() && saved.va_size() == network.node_count() &&
            std::ssize(saved.modes()) == network.bus_count(),
        "a saved state fits its model");
  State state{{saved.vm().begin(), saved.vm().end()}, {saved.va().begin(), saved.va().end()}, {}, saved.slack()};
  state.modes.reserve(saved.modes().size());
  for (const char mode : saved.modes()) {
    state.modes.push_back(static_cast<Mode>(mode));
  }
  return state;
}

std::optional<Node> anchor_of(const Network& network, const peer::Scope& scope) {
  return scope.has_whole_island() ? reference_bus(network) : std::nullopt;
}

double rotation_to_reference(const Network& network, const State& state, const grid::Grid& grid) {
  const Node bus = reference_bus(network).value();
  return grid.buses[bus].va_deg * std::numbers::pi / 180 - state.va[bus];
}

bool leaves_alone(const peer::Scope& scope, const peer::Equivalent& equivalent) {
  return scope.dead_ties().empty() && !scope.has_whole_island() && !equivalent.scope().has_whole_island() &&
         scope.takes_slack() == equivalent.scope().takes_slack();
}

Settled::Settled(std::shared_ptr<const AreaSolver> solver, std::shared_ptr<const Layout> layout, const grid::Grid& grid,
                 Network network, const peer::BaseResult& result, const center::SavedState& saved, Purpose purpose)
    : layout_(std::move(layout)), base_mismatch_pu_(result.max_tie_mismatch_pu()), purpose_(purpose) {
  const peer::Scope& scope = saved.scope();
  confine(network, scope, grid, solver->physics());
  State state = load_base(saved, network);
  const std::optional<Node> reference = scope.gives_reference() ? reference_bus(network) : std::nullopt;
  if (purpose == Purpose::reading) {
    std::vector<int> x_nodes = number_x_nodes(grid, network, result);
    base_ = std::make_shared<BaseSolution>(BaseSolution{.solver = std::move(solver),
                                                        .network = std::move(network),
                                                        .state = std::move(state),
                                                        .factors = BorderedLu(layout_->pattern),
                                                        .reference = reference,
                                                        .x_node_of_tie = std::move(x_nodes)});
    return;
  }
  const std::vector<Complex> voltages = phasors(state);
  BorderedLu factors = factor_jacobian(*layout_, network, state, voltages, anchor_of(network, scope));
  auto base = std::make_shared<BaseSolution>(
      BaseSolution{std::move(solver), std::move(network), std::move(state), std::move(factors)});
  base->p_by_slack = slack_slopes(base->network, base->state.slack, false);
  base->thresholds = outage_thresholds(grid, line_limits(grid, result), base->network, base->state, voltages);
  base->reference = reference;
  base->rotation_rad = result.rotation_rad();
  base->x_node_of_tie = number_x_nodes(grid, base->network, result);
  const std::vector<int> ties = live_ties(base->network);
  for (const int tie : ties) {
    base->part.x_nodes.push_back(base->x_node_of_tie[tie]);
  }
  jacobian_ = std::make_shared<const peer::Jacobian>(pack(boundary_jacobian(base->factors, ties, base->p_by_slack)));
  *equivalent_.mutable_jacobian() = rounded(*jacobian_, static_cast<int>(ties.size()));
  base->part.jacobian = unpack(equivalent_.jacobian(), static_cast<int>(ties.size()));
  base->kink = find_kink(base->network, base->state.slack, base->factors);
  equivalent_.mutable_kink()->Assign(base->kink.flows.begin(), base->kink.flows.end());
  base_ = std::move(base);

  *equivalent_.mutable_scope() = scope;
  describe(voltages);
}

void Settled::describe(std::span<const Complex> voltages) {
  const Network& network = base_->network;
  *equivalent_.mutable_outline() = Pieces(network).outline(model_grid(), false);
  equivalent_.set_has_headroom(std::ranges::any_of(base_->p_by_slack, [](double slope) { return slope != 0; }));
  for (const int tie : live_ties(network)) {
    const Line& line = network.lines[network.branch_count + tie];
    const Complex flow = line_flows(line, voltages).second;
    equivalent_.add_voltages(base_->state.va[line.to]);
    equivalent_.add_voltages(base_->state.vm[line.to]);
    equivalent_.add_flows(flow.real());
    equivalent_.add_flows(flow.imag());
    equivalent_.add_admittances_pu(static_cast<float>(std::abs(line.y_tt)));
  }
}

Change Settled::elements_of(int outage) const {
  const Network& network = base_->network;
  const grid::Outage& lost = base_->solver->model().outages[outage];
  Change change{.lines = lost.branches, .units = lost.generators};
  for (const int tie : lost.ties) {
    change.lines.push_back(network.branch_count + tie);
  }
  std::erase_if(change.lines, [&](int line) { return !network.lines[line].live; });
  std::erase_if(change.units, [&](int unit) { return !network.units[unit].running; });
  sort_unique(change.lines);
  sort_unique(change.units);
  return change;
}

Network Settled::network_after(const Change& change, const peer::Scope* scope) const {
  Network network = base_->network;
  apply(network, change);
  if (scope != nullptr) {
    confine(network, *scope, model_grid(), base_->solver->physics());
  }
  return network;
}

std::vector<Complex> Settled::relief_for(const Network& network, const State& start) const {
  const std::vector<Complex> voltages = phasors(base_->state);
  const std::vector<Complex> before = node_powers(base_->network, voltages);
  std::vector<Complex> relief = node_powers(network, voltages);
  relief.resize(network.bus_count());
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    const Bus& here = network.buses[bus];
    const double held = std::max(here.plant.q_min, std::min((before[bus] + here.load).imag(), here.plant.q_max));
    relief[bus] +=
        here.load - Complex(0, start.modes[bus] == Mode::holding ? held : given_reactive(here.plant, start.modes[bus]));
  }
  for (const Unit& unit : network.units) {
    relief[unit.bus] -= unit.running ? unit.scheduled.real() + unit.move(start.slack) : 0;
  }
  return relief;
}

std::shared_ptr<Problem> Settled::pose(const Change& change, const peer::Scope* scope) const {
  auto problem = std::make_shared<Problem>();
  problem->layout = layout_;
  problem->network = std::make_shared<const Network>(network_after(change, scope));
  problem->start = base_->state;
  fit_modes(*problem->network, problem->start.modes);
  if (scope != nullptr) {
    problem->scope = *scope;
    problem->anchor = anchor_of(*problem->network, *scope);
  }
  problem->tolerance_pu = outage_tolerance_pu;
  return problem;
}

Point Settled::start(const Change& change, const peer::Scope& scope, peer::NewtonQuestion::Start how) const {
  if (change.lines.empty() && change.units.empty() && how == peer::NewtonQuestion::SEEDED &&
      leaves_alone(scope, equivalent_)) {
    const Problem problem{layout_, {base_, &base_->network}, base_->state, scope, {}, outage_tolerance_pu};
    return Point(std::make_shared<const Problem>(problem), base_tangent(), jacobian_);
  }
  const std::shared_ptr<Problem> problem = pose(change, &scope);
  if (how == peer::NewtonQuestion::RELEASED) {
    release(*problem->network, problem->start);
  }
  problem->relief = relief_for(*problem->network, problem->start);
  return Point(problem);
}

center::Detail Settled::conclude(const Interior& interior, const Change& change, OutageKey key,
                                 peer::NewtonAnswer& answer) const {
  const Network& network = *interior.problem().network;
  center::OutageFindings findings = find_violations(network, interior.state(), interior.voltages(), base_->thresholds);
  findings.set_key(raw(key));
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (network.energised[bus] != base_->network.energised[bus]) {
      findings.set_dark_buses(findings.dark_buses() + 1);
      findings.set_lost_load_mw(findings.lost_load_mw() + network.buses[bus].load_mw);
    }
  }
  answer.set_islanding(findings.dark_buses() > 0);
  for (const center::Violation& violation : findings.violations()) {
    if (violation.kind() == center::VIOLATION_KIND_FLOW && violation.index() >= network.branch_count) {
      answer.add_overloaded_ties(raw(model_grid().ties[violation.index() - network.branch_count].id));
    }
  }
  if (interior.problem().scope.gives_reference()) {
    answer.set_rotation_rad(rotation_to_reference(network, interior.state(), model_grid()));
  }

  center::Detail detail;
  center::OutageState& state = *detail.add_states();
  state.set_key(raw(key));
  // Held at its X-nodes, an area may have other roots, or be near resonance. So the short form is tried out first.
  *state.mutable_saved() = save_outage(interior, change, base_->state, false);
  const std::optional<Interior> again =
      interior.distance_from(base_->state) < far_distance ? recover(state, 1, exact_pu) : std::nullopt;
  if (!again || !is_same(interior, *again)) {
    *state.mutable_saved() = save_outage(interior, change, base_->state, true);
  }
  if (findings.violations_size() > 0 || findings.dark_buses() > 0) {
    *detail.add_findings() = std::move(findings);
  }
  return detail;
}

std::optional<Interior> Settled::recover(const center::OutageState& saved, int stages, double tolerance_pu) const {
  const auto [change, target] =
      saved.has_batch() ? unpack(saved.batch(), *base_) : load_outage(saved.saved(), base_->state);
  const std::shared_ptr<Problem> problem = pose(change, saved.has_batch() ? nullptr : &saved.saved().scope());
  const Network& network = *problem->network;
  if (saved.saved().vm_size() == network.node_count()) {
    problem->start = target;
    Interior interior(problem);
    interior.evaluate();
    return interior;
  }
  if (saved.has_batch() && live_ties(base_->network).empty()) {
    problem->anchor = reference_bus(base_->network);
  }
  problem->start.modes = target.modes;
  fit_modes(network, problem->start.modes);
  if (stages > 1) {
    problem->relief = relief_for(network, problem->start);
  }
  problem->tolerance_pu = tolerance_pu;
  // With the slack given, an anchor is left with the sum of the residuals that the solve allowed, as an X-node is.
  problem->anchor_allowance_pu = tie_tolerance_pu;

  // A trial must take the steps that a read will take, or it may end at another root. A read factors afresh, which
  // gives the base factors only if the base solution still holds: the residuals are part of the Jacobian.
  const bool keeps_factors = purpose_ == Purpose::solving && change.lines.empty() && change.units.empty() &&
                             change.dark.empty() && (saved.has_batch() || leaves_alone(problem->scope, equivalent_)) &&
                             problem->start.modes == base_->state.modes;
  Interior interior(problem, keeps_factors ? base_tangent() : Tangent{});
  for (int stage = 1; stage <= stages; ++stage) {
    if (!interior.solve_at(move_between(problem->start, target, network, 1.0 * stage / stages))) {
      return std::nullopt;
    }
  }
  return interior;
}

Interior Settled::rebuild(const center::OutageState& saved, double rotation_rad) const {
  // An area with no tie is turned afterwards, as a whole.
  std::optional<double> reference_angle_rad;
  if (base_->reference && !live_ties(base_->network).empty()) {
    reference_angle_rad = model_grid().buses[*base_->reference].va_deg * std::numbers::pi / 180 - rotation_rad;
  }
  // Just past the fold of a resonance there is no exact root, but there are states within the tolerance.
  for (const double tolerance_pu : {exact_pu, interior_tolerance_pu}) {
    for (const int stages : {1, rebuilding_stages}) {
      std::optional<Interior> interior = recover(saved, stages, tolerance_pu);
      if (interior && (!saved.has_batch() || match_sketch(*interior, saved.batch(), *base_, reference_angle_rad))) {
        return std::move(*interior);
      }
    }
  }
  throw std::runtime_error("the state after this outage could not be rebuilt from what was saved");
}

}  // namespace tieline::solver
