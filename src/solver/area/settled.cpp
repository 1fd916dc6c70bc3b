#include "solver/area/settled.hpp"

#include <cmath>
#include <numbers>

#include "grid/model/dc_lines.hpp"
#include "solver/area/flow_sketch.hpp"
#include "solver/area/giving_way.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/area/near_nose.hpp"
#include "solver/area/opposed_plants.hpp"
#include "solver/area/pieces.hpp"
#include "solver/area/starts.hpp"
#include "solver/area/unit_outputs.hpp"
#include "solver/area/violations.hpp"
#include "solver/batch/constants.hpp"
#include "solver/controls/closing.hpp"
#include "solver/controls/devices.hpp"
#include "solver/controls/slack_ends.hpp"
#include "solver/results/rebuild.hpp"
#include "solver/results/saved_state.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

constexpr double outage_tolerance_pu = interior_tolerance_pu / 10;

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

/// The slack's column, after the forward solve.
std::vector<Pair> halfway_by_slack(const BaseSolution& base) {
  std::vector<Pair> side(base.network.node_count());
  std::ranges::transform(base.p_by_slack, side.begin(), [](double slope) { return Pair{slope, 0}; });
  base.factors.forward(side);
  return side;
}

/// On either side of zero. It is rounded up, since it only says how closely the slack must be found.
float move_by_slack(const BaseSolution& base) {
  double most = 0;
  for (const double past_zero : {0, 1}) {
    std::vector<Pair> step = halfway_by_slack(base);
    std::ranges::transform(step, base.kink.halfway, step.begin(), [=](const Pair& here, const Pair& kink) {
      return Pair{here.p + past_zero * kink.p, here.q + past_zero * kink.q};
    });
    std::fill(step.begin() + base.network.bus_count(), step.end(), Pair{});
    base.factors.backward(step);
    for (const Pair& bus : step) {
      most = std::max({most, std::abs(bus.p), std::abs(bus.q)});
    }
  }
  return static_cast<float>(std::exp2(std::ceil(std::log2(most))));
}

std::vector<double> flows_by_slack(const BaseSolution& base, std::span<const int> ties) {
  const std::vector<Pair> side = halfway_by_slack(base);
  std::vector<double> flows;
  for (const int tie : ties) {
    flows.insert(flows.end(), {side[base.network.bus_count() + tie].p, side[base.network.bus_count() + tie].q});
  }
  return flows;
}

/// The last plant may pass its limit by the tolerance unseen, though the curve ends there. With this much room in the
/// base case, that can happen only in the last half percent of an outage.
bool holds_voltage_firmly(const BaseSolution& base, const PackedNetwork& packed, std::span<const Complex> voltages) {
  const double least_room_pu =
      batch::firm_room_pu * packed.impedance.narrowed(interior_tolerance_pu) / interior_tolerance_pu;
  std::vector<Complex> powers = packed.node_powers(voltages);
  GroupOutputs(base.network, base.state.vm, powers).move_to_controllers(powers);
  return std::ranges::any_of(packed.regulators, [&](const PackedNetwork::Regulator& each) {
    const double made = powers[each.bus].imag() + each.load;
    return is_held(base.state, each.bus) && std::min(each.plant.q_max - made, made - each.plant.q_min) > least_room_pu;
  });
}

/// At a bus that is left with no admittance, and its plant at a limit, any voltage holds and the equations are
/// singular. The curve runs to the setpoint before the share can move, so it starts there.
void release_lone_plants(Problem& problem) {
  const Network& network = *problem.network;
  std::vector<std::uint8_t> has_line(network.node_count());
  for (const Line& line : network.lines) {
    has_line[line.from] |= line.live ? 1 : 0;
    has_line[line.to] |= line.live ? 1 : 0;
  }
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    Mode& mode = problem.start.modes[bus];
    if (network.energised[bus] != 0 && has_line[bus] == 0 && network.buses[bus].shunt == 0.0 &&
        (mode == Mode::at_q_max || mode == Mode::at_q_min)) {
      mode = Mode::holding;
      problem.start.vm[bus] = network.buses[bus].plant.set_point;
    }
  }
}

/// Makes the reliefs that are left at `share` a part of the network, so that the path ends there.
void end_at(double share, Problem& problem) {
  auto network = std::make_shared<Network>(*problem.network);
  for (Node bus = 0; bus < network->bus_count(); ++bus) {
    network->buses[bus].load -= (1 - share) * problem.relief[bus];
    network->buses[bus].plant.set_point += (1 - share) * problem.set_point_relief[bus];
    problem.relief[bus] *= share;
    problem.set_point_relief[bus] *= share;
  }
  problem.network = std::move(network);
}

}  // namespace

std::optional<Node> anchor_of(const Network& network, const peer::Scope& scope) {
  return scope.has_whole_island() ? reference_bus(network) : std::nullopt;
}

double rotation_to_reference(const Network& network, const State& state, const grid::Grid& grid) {
  const Node bus = reference_bus(network).value();
  return grid.buses[bus].va_deg * std::numbers::pi / 180 - state.va[bus];
}

bool has_devices(const grid::Grid& grid, Physics physics) {
  return grid.placement && (physics.settles || !grid.placement->actions.empty());
}

bool leaves_alone(const peer::Scope& scope, const peer::Equivalent& equivalent) {
  return !scope.has_round() && scope.dead_ties().empty() && scope.dead_dc_lines().empty() &&
         !scope.has_whole_island() && !equivalent.scope().has_whole_island() &&
         scope.takes_slack() == equivalent.scope().takes_slack();
}

Settled::Settled(std::shared_ptr<const AreaSolver> solver, std::shared_ptr<const Layout> layout, const grid::Grid& grid,
                 Network network, const peer::BaseResult& result, const center::SavedState& saved, Purpose purpose)
    : layout_(std::move(layout)), base_mismatch_pu_(result.max_tie_mismatch_pu()), purpose_(purpose) {
  const peer::Scope& scope = saved.scope();
  confine(network, scope, grid, solver->physics());
  State state = load_base(saved, network);
  const std::optional<Node> reference = scope.gives_reference() ? reference_bus(network) : std::nullopt;
  const auto devices =
      has_devices(grid, solver->physics()) ? std::make_shared<Devices>(grid, scope, solver->physics()) : nullptr;
  if (devices) {
    devices->note_lit_buses(network);
  }
  if (purpose == Purpose::reading) {
    std::vector<int> x_nodes = number_x_nodes(grid, network, result);
    base_ = std::make_shared<BaseSolution>(BaseSolution{.solver = std::move(solver),
                                                        .network = std::move(network),
                                                        .state = std::move(state),
                                                        .factors = BorderedLu(layout_->pattern),
                                                        .reference = reference,
                                                        .x_node_of_tie = std::move(x_nodes),
                                                        .devices = devices});
    return;
  }
  const std::vector<Complex> voltages = phasors(state);
  packed_ = std::make_shared<const PackedNetwork>(*layout_, network);
  if (!network.groups.empty()) {
    group_terms_ = std::make_shared<const GroupTerms>(
        GroupOutputs(network, state.vm, packed_->node_powers(voltages)).jacobian_terms(state.modes));
  }
  BorderedLu factors(layout_->pattern,
                     with_terms(jacobian_rows(*layout_, network, *packed_, state, voltages, anchor_of(network, scope)),
                                *layout_->pattern, group_terms_));
  auto base = std::make_shared<BaseSolution>(
      BaseSolution{std::move(solver), std::move(network), std::move(state), std::move(factors)});
  base->p_by_slack = slack_slopes(base->network, base->state.slack);
  const std::vector<FlowLimits> limits = line_limits(grid, result);
  base->thresholds = outage_thresholds(grid, limits, base->network, base->state, voltages);
  add_warning_level(grid, limits, base->network, voltages, base->solver->physics().warning_percent, base->thresholds);
  if (devices && base->solver->physics().settles) {
    devices->watch(base->network, voltages, base->thresholds);
  }
  base->devices = devices;
  base->reference = reference;
  base->rotation_rad = result.rotation_rad();
  base->x_node_of_tie = number_x_nodes(grid, base->network, result);
  const std::vector<int> ties = live_ties(base->network);
  for (const int tie : ties) {
    base->part.x_nodes.push_back(base->x_node_of_tie[tie]);
  }
  Matrix jacobian = boundary_jacobian(base->factors, ties, flows_by_slack(*base, ties));
  *equivalent_.mutable_jacobian() = rounded(pack(jacobian), static_cast<int>(ties.size()));
  jacobian_ = std::make_shared<const KnownJacobian>(std::move(jacobian), equivalent_.jacobian(), base->factors);
  base->part.jacobian = unpack(equivalent_.jacobian(), static_cast<int>(ties.size()));
  base->kink = find_kink(base->network, base->state.slack, base->factors);
  equivalent_.mutable_kink()->Assign(base->kink.flows.begin(), base->kink.flows.end());
  equivalent_.set_move_by_slack(move_by_slack(*base));
  base->resonates = resonates(*base);
  base_ = std::move(base);

  *equivalent_.mutable_scope() = scope;
  equivalent_.mutable_scope()->clear_rival_pmax_mw();
  describe(voltages);
  if (!scope.has_whole_island()) {
    WeakBuses weak;
    weak.add(intact(equivalent_.scope()));
    equivalent_.set_is_frail(weak.frailty > least_frailty ||
                             (base_->solver->physics().q_limits && may_have_opposed_plants(*layout_, base_->network)));
  }
}

void Settled::describe(std::span<const Complex> voltages) {
  const Network& network = base_->network;
  *equivalent_.mutable_outline() = Pieces(network).outline(model_grid(), false);
  equivalent_.set_holds_voltage(holds_voltage_firmly(*base_, *packed_, voltages));
  *equivalent_.mutable_slack_range() = told_slack_range(network);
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

Change Settled::elements_of(int outage, std::span<const grid::Move> moves) const {
  const Network& network = base_->network;
  const grid::Outage& lost = base_->solver->model().outages[outage];
  Change change{.lines = lost.branches, .units = lost.generators};
  for (const int tie : lost.ties) {
    change.lines.push_back(network.branch_count + tie);
  }
  for (const int terminal : terminals_of(model_grid(), lost)) {
    change.units.push_back(static_cast<int>(model_grid().generators.size()) + terminal);
  }
  const grid::Alteration altered = fires_scheme(moves) ? base_->devices->altered_by(moves) : grid::Alteration();
  const auto is_taken = [&](grid::TableRow element, bool is_live, const auto& moved_rows) {
    const auto moved = moved_rows.find(element.position);
    const bool is_moved = moved != moved_rows.end();
    return std::ranges::count(lost.tripped, element) > 0 ? is_live && is_moved && !moved->second.in_service
                                                         : is_live || (is_moved && moved->second.in_service);
  };
  std::erase_if(change.lines, [&](int line) {
    return !is_taken({grid::Table::branch, line}, network.lines[line].live, altered.circuits);
  });
  std::erase_if(change.units, [&](int unit) {
    return !is_taken({grid::Table::gen, unit}, network.units[unit].running, altered.generators);
  });
  sort_unique(change.lines);
  sort_unique(change.units);
  std::ranges::copy_if(change.units, std::back_inserter(change.shed_units), [&](int unit) {
    return std::ranges::count(lost.tripped, grid::TableRow{grid::Table::gen, unit}) > 0;
  });
  return change;
}

Network Settled::network_after(const Change& change, const peer::Scope* scope) const {
  require(change.moves.empty() || base_->devices, "only a model with devices has moves");
  Network network = change.moves.empty() ? base_->network : base_->devices->network_after(base_->network, change.moves);
  apply(network, change);
  if (scope != nullptr) {
    confine(network, *scope, model_grid(), base_->solver->physics());
  }
  return network;
}

void Settled::relieve(Problem& problem) const {
  const Network& network = *problem.network;
  const std::vector<Complex> outputs = unit_powers(base_->network, base_->state, phasors(base_->state));
  std::vector<double> reactive(network.bus_count());
  for (auto output = outputs.begin(); const Unit& unit : network.units) {
    reactive[unit.controller.value_or(unit.bus)] += unit.running ? output->imag() : 0;
    ++output;
  }
  close_gradually(base_->network, 1, problem);
  const std::shared_ptr<const Network> whole = problem.network;
  problem.network = problem.ramped ? std::make_shared<const Network>(problem.ramped(0)) : whole;
  solver::relieve(problem, reactive);
  problem.network = whole;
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

Interior Settled::unevaluated(const peer::Scope& scope) const {
  auto problem = std::make_shared<Problem>(
      Problem{layout_, {base_, &base_->network}, base_->state, scope, {}, outage_tolerance_pu});
  problem->base_sign = base_->factors.sign();
  return Interior(std::move(problem), base_tangent(), packed_);
}

Interior Settled::intact(const peer::Scope& scope) const {
  Interior area = unevaluated(scope);
  area.set_ramp(0);
  area.evaluate();
  return area;
}

Interior Settled::start(const Change& change, const peer::Scope& scope) const {
  const bool is_unchanged =
      change.lines.empty() && change.units.empty() && change.moves.empty() && leaves_alone(scope, equivalent_);
  if (is_unchanged) {
    return intact(scope);
  }
  const std::shared_ptr<Problem> problem = pose(change, &scope);
  release_lone_plants(*problem);
  relieve(*problem);
  if (scope.has_share()) {
    end_at(scope.share(), *problem);
    close_gradually(base_->network, scope.share(), *problem);
  }
  Interior area(problem);
  area.set_ramp(0);
  area.evaluate();
  // An anchor's spring is in the factors, and may have moved.
  if (!has_cheap_factors(base_->network) && !problem->anchor && !equivalent_.scope().has_whole_island()) {
    area.refactor_from(unevaluated(scope));
  }
  return area;
}

center::Detail Settled::conclude(const Interior& reached, const Change& change, const peer::PathQuestion& question,
                                 peer::PathAnswer& answer) const {
  const bool is_solution = question.tangent().empty() && !reached.problem().scope.has_share();
  const std::optional<Interior> closer = is_solution ? refined(reached) : std::nullopt;
  const Interior& interior = closer ? *closer : reached;
  const Network& network = *interior.problem().network;
  const OutageKey key{question.outage()};
  center::OutageFindings findings;
  if (is_solution) {
    findings = find_violations(network, interior.state(), interior.voltages(), base_->thresholds);
  } else if (!question.tangent().empty()) {
    for (const Node bus : buses_giving_way(interior, question)) {
      center::WeakBus& weak = *findings.add_gave_way();
      weak.set_index(bus);
      weak.set_vm_pu(interior.state().vm[bus]);
    }
  }
  if (is_solution) {
    set_dark_buses(findings, base_->network, darkened_buses(base_->network, network));
  }
  if (is_solution && base_->devices) {
    const StateProbe probe = probe_of(network, interior.voltages());
    base_->devices->read(probe, change.moves, findings);
    base_->devices->add_shed_load(probe.is_lit, change, findings);
  }
  save_moves(change.moves, *findings.mutable_moves());
  answer.set_islanding(findings.dark_buses() > 0);
  for (const TieId tie : overloaded_ties(findings, model_grid(), base_->solver->physics())) {
    answer.add_overloaded_ties(raw(tie));
  }
  if (interior.problem().scope.gives_reference()) {
    answer.set_rotation_rad(rotation_to_reference(network, interior.state(), model_grid()));
  }

  center::Detail detail;
  center::OutageState& state = *detail.add_states();
  state.set_key(raw(key));
  *state.mutable_saved() = save_for_reading(*this, interior, change);
  add_findings(detail, key, std::move(findings));
  return detail;
}

}  // namespace tieline::solver
