#include "solver/island_solver.hpp"

#include "solver/area/opposed_plants.hpp"
#include "solver/area/pieces.hpp"
#include "solver/results/saved_state.hpp"

namespace tieline::solver {
namespace {

constexpr double base_tolerance_pu = 1e-8;

}  // namespace

IslandCase::IslandCase(std::shared_ptr<const ModelSolver> solver, std::shared_ptr<const grid::Grid> grid,
                       std::shared_ptr<const Network> network, State stored, State seeded)
    : solver_(std::move(solver)),
      grid_(std::move(grid)),
      network_(std::move(network)),
      stored_(std::move(stored)),
      seeded_(std::move(seeded)),
      paths_(std::bind_front(&IslandCase::start, this),
             [this](const Interior& area, const peer::PathQuestion& /*question*/, peer::PathAnswer& answer) {
               return conclude(area, answer);
             }) {}

Reply IslandCase::answer(const peer::Question& question, AnswerId id) const {
  return paths_.answer(question.path(), id);
}

PathPoint IslandCase::start(const peer::Scope& scope, const peer::PathStart& start) const {
  const Physics physics = solver_->physics();
  auto network = std::make_shared<Network>(*network_);
  confine(*network, scope, *grid_, physics);
  auto problem = std::make_shared<Problem>(Problem{solver_->layout(), network,
                                                   start.kind() == peer::PathStart::LAST_SOLUTION ? seeded_ : stored_,
                                                   scope, anchor_of(*network, scope), base_tolerance_pu});
  problem->last_vm = is_small(*network) ? problem->start.vm : std::vector<double>();
  std::vector<double> boundary(start.voltages().begin(), start.voltages().end());
  if (start.kind() == peer::PathStart::NO_LOAD) {
    problem->start = no_load_state(*network, boundary);
    problem->ramped = [grid = grid_, network, scope, physics, no_load = problem->start](double share) {
      Network part = build_network(ramped(*grid, no_load, share), physics);
      confine(part, scope, *grid, physics);
      spread_slack(part, *network);
      return part;
    };
  } else {
    turn_to_x_nodes(*network, boundary, problem->start);
  }
  fit_modes(*network, problem->start.modes);
  problem->stated_modes = stored_.modes;
  fit_modes(*network, problem->stated_modes);
  problem->has_opposed_plants = physics.q_limits && may_have_opposed_plants(*problem->layout, *network);
  Interior area(problem);
  boundary.insert(boundary.end(), {0, 0});
  area.place(boundary);
  if (!problem->ramped) {
    return {area.restarted()};
  }
  area.evaluate();
  return {std::move(area)};
}

center::Detail IslandCase::conclude(const Interior& interior, peer::PathAnswer& answer) const {
  const Network& network = *interior.problem().network;
  for (const int tie : live_ties(network)) {
    const Complex flow = line_flows(network.lines[network.branch_count + tie], interior.voltages()).first;
    answer.add_end_flows(flow.real());
    answer.add_end_flows(flow.imag());
  }
  if (interior.problem().scope.gives_reference()) {
    answer.set_rotation_rad(rotation_to_reference(network, interior.state(), *grid_));
  }
  center::Detail detail;
  *detail.mutable_base() = save_base(interior);
  return detail;
}

IslandBase::IslandBase(std::shared_ptr<const Settled> area, const ModelSolver& solver, FindMoves moves)
    : area_(std::move(area)),
      moves_(std::move(moves)),
      lanes_(prepare_lanes(solver.schedule(), area_)),
      paths_(
          [this](const peer::Scope& scope, const peer::PathStart& /*start*/) {
            Interior start = area_->start(change_in(scope), scope);
            auto known = start.tangent().is_base ? area_->known_jacobian() : nullptr;
            return PathPoint{std::move(start), std::move(known)};
          },
          [this](const Interior& interior, const peer::PathQuestion& question, peer::PathAnswer& answer) {
            return area_->conclude(interior, change_in(interior.problem().scope), question, answer);
          }) {}

Change IslandBase::change_in(const peer::Scope& scope) const {
  return {.moves = moves_ && scope.has_round() ? moves_(OutageKey{scope.round()}) : Moves()};
}

Reply IslandBase::answer(const peer::Question& question, AnswerId id) const {
  return question.has_batch() ? answer_batch(*lanes_, question.batch(), id, moves_)
                              : paths_.answer(question.path(), id);
}

}  // namespace tieline::solver
