// The stages of an area's life: a model, a snapshot, a base solution.

#include "solver/area_solver.hpp"

#include "base/check.hpp"
#include "solver/area/bridges.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/area/pieces.hpp"
#include "solver/area/saved_state.hpp"
#include "solver/area/trail.hpp"
#include "solver/area/violations.hpp"
#include "solver/lanes/batches.hpp"
#include "solver/newton/outage_conductor.hpp"

namespace tieline::solver {
namespace {

using Question = peer::NewtonQuestion;

constexpr double base_tolerance_pu = 1e-8;

Reply survey_of(const Network& network, AnswerId id) {
  Reply reply;
  reply.answer.set_id(raw(id));
  Pieces(network).survey(*reply.answer.mutable_newton());
  return reply;
}

Reply reply_at(const Point& point, const Question& question, AnswerId id) {
  Reply reply;
  reply.answer.set_id(raw(id));
  *reply.answer.mutable_newton() = point.answer(question.known_jacobian());
  // The base case's first rung does as well on a rounded Jacobian. The surer rungs and hard outages get every bit.
  peer::NewtonAnswer& answer = *reply.answer.mutable_newton();
  if (answer.has_jacobian() && question.outage() == 0 && question.path(0).solve_interior()) {
    *answer.mutable_jacobian() = rounded(answer.jacobian(), answer.flows_size() / 2);
  }
  return reply;
}

template <typename Reach>
Reply reply_to_draws(const peer::DrawsQuestion& question, AnswerId id, const Reach& reach) {
  Reply reply;
  reply.answer.set_id(raw(id));
  for (const Question& draw : question.draws()) {
    *reply.answer.mutable_draws()->add_draws() =
        draw.path().empty() ? peer::NewtonAnswer() : reach(draw)->answer(draw.known_jacobian());
  }
  return reply;
}

class SettledBase final : public AreaBase {
 public:
  SettledBase(std::shared_ptr<const Settled> area, const ModelSolver& solver)
      : area_(std::move(area)), lanes_(prepare_lanes(solver.schedule(), area_->base())), solver_(solver) {}

  [[nodiscard]] const peer::Equivalent& equivalent() const override { return area_->equivalent(); }

  [[nodiscard]] Reply answer(const peer::Question& question, AnswerId id) const override {
    if (question.has_batch()) {
      return answer_batch(*lanes_, question.batch(), id);
    }
    const auto reach = [this](const Question& each) {
      return trail_.reach(each, [&] { return area_->start({}, each.scope(), each.start()); });
    };
    if (question.has_draws()) {
      return reply_to_draws(question.draws(), id, reach);
    }
    const Question& newton = question.newton();
    if (newton.survey()) {
      return survey_of(area_->base()->network, id);
    }
    const auto point = reach(newton);
    Reply reply = reply_at(*point, newton, id);
    if (point->is_solution()) {
      reply.detail = area_->conclude(point->interior(), {}, OutageKey{newton.outage()}, *reply.answer.mutable_newton());
    }
    return reply;
  }

  [[nodiscard]] std::shared_ptr<const OutageOwner> own(const PerCenter<peer::Equivalent>& others) const override {
    const auto view = view_interconnection(area_, others);
    const auto bridges = std::make_shared<const Bridges>(area_, view->equivalents);
    return own_outages(lanes_, view->interconnection, solver_.batches(),
                       {[bridges](int outage) { return bridges->local_change(outage); },
                        [view](int outage) { return conduct_alone(view, outage); }},
                       solver_.outage_memory());
  }

 private:
  std::shared_ptr<const Settled> area_;
  std::shared_ptr<const LaneArea> lanes_;
  const ModelSolver& solver_;  ///< The base solution keeps it alive.
  mutable Trail trail_;
};

class OpenCase final : public AreaCase {
 public:
  OpenCase(std::shared_ptr<const ModelSolver> solver, const grid::Snapshot& snapshot)
      : solver_(std::move(solver)),
        grid_(std::make_shared<const grid::Grid>(grid::with_snapshot(solver_->model().grid, snapshot))),
        network_(build_network(*grid_, solver_->physics())),
        stored_(stored_state(*grid_, network_)),
        outline_(Pieces(network_).outline(*grid_, true)) {
    const auto seed = solver_->seed();
    seeded_ = seed ? seeded_state(*seed, network_, stored_) : stored_;
    outline_.set_base_mva(grid_->base_mva);
    for (int tie = 0; tie < network_.tie_count(); ++tie) {
      declare(tie);
    }
  }

  [[nodiscard]] const peer::Outline& outline() const override { return outline_; }

  [[nodiscard]] Reply answer(const peer::Question& question, AnswerId id) const override {
    const auto reach = [this](const Question& each) {
      return trail_.reach(each, [&] { return start(each.scope(), each.start()); });
    };
    if (question.has_draws()) {
      return reply_to_draws(question.draws(), id, reach);
    }
    const Question& newton = question.newton();
    if (newton.survey()) {
      return survey_of(network_, id);
    }
    const auto point = reach(newton);
    Reply reply = reply_at(*point, newton, id);
    if (point->is_solution()) {
      *reply.detail.emplace().mutable_base() = save_base(point->interior());
      conclude(point->interior(), *reply.answer.mutable_newton());
    }
    return reply;
  }

  [[nodiscard]] std::shared_ptr<const AreaBase> settle(const peer::BaseResult& base,
                                                       const center::Detail& detail) const override {
    auto area = std::make_shared<const Settled>(solver_, solver_->layout(), *grid_, network_, base, detail.base());
    solver_->sow(*area->base());
    trail_.clear();
    return std::make_shared<const SettledBase>(std::move(area), *solver_);
  }

 private:
  void declare(int position) {
    const grid::HalfTie& tie = grid_->ties[position];
    peer::Half& half = *outline_.mutable_halves(position);
    half.set_peer(raw(tie.peer));
    half.set_from_end(tie.from_end);
    half.set_base_kv(tie.base_kv);
    const FlowLimits limits = limits_of(tie.circuit.ratings);
    half.set_base_limit_mva(limits.base_mva);
    half.set_outage_limit_mva(limits.outage_mva);
    if (network_.energised[tie.bus] == 0) {
      half.set_breaker(peer::Half::DEAD);
    }
    const Node node = network_.bus_count() + position;
    outline_.add_seeded_voltages(seeded_.va[node]);
    outline_.add_seeded_voltages(seeded_.vm[node]);
    outline_.add_stored_voltages(stored_.va[node]);
    outline_.add_stored_voltages(stored_.vm[node]);
  }

  [[nodiscard]] Point start(const peer::Scope& scope, Question::Start how) const {
    const Physics physics = solver_->physics();
    auto network = std::make_shared<Network>(network_);
    confine(*network, scope, *grid_, physics);
    auto problem =
        std::make_shared<Problem>(Problem{solver_->layout(), network, how == Question::SEEDED ? seeded_ : stored_,
                                          scope, anchor_of(*network, scope), base_tolerance_pu});
    fit_modes(*network, problem->start.modes);
    if (how == Question::RELEASED) {
      release(*network, problem->start);
    } else if (how == Question::FLAT) {
      problem->start = flat_state(*network);
      problem->ramped = [grid = grid_, network, scope, physics](double ramp) {
        Network part = build_network(ramped(*grid, ramp), physics);
        confine(part, scope, *grid, physics);
        for (std::size_t unit = 0; unit < part.units.size(); ++unit) {
          part.units[unit].spread = network->units[unit].spread;
        }
        return part;
      };
    }
    return Point(problem);
  }

  void conclude(const Interior& interior, peer::NewtonAnswer& answer) const {
    const Network& network = *interior.problem().network;
    for (const int tie : live_ties(network)) {
      const Complex flow = line_flows(network.lines[network.branch_count + tie], interior.voltages()).first;
      answer.add_end_flows(flow.real());
      answer.add_end_flows(flow.imag());
    }
    if (interior.problem().scope.gives_reference()) {
      answer.set_rotation_rad(rotation_to_reference(network, interior.state(), *grid_));
    }
  }

  std::shared_ptr<const ModelSolver> solver_;
  std::shared_ptr<const grid::Grid> grid_;
  Network network_;
  State stored_;
  State seeded_;
  peer::Outline outline_;
  mutable Trail trail_;
};

}  // namespace

ModelSolver::ModelSolver(CenterId center, grid::Model model, std::vector<OutageKey> keys, Physics physics)
    : center_(center),
      model_(std::move(model)),
      keys_(std::move(keys)),
      physics_(physics),
      layout_(std::make_shared<const Layout>(model_.grid)),
      schedule_(schedule_lanes(model_.grid, *layout_)),
      batches_(plan_batches(model_)),
      outage_memory_(model_.outages.size()) {
  check(keys_.size() == model_.outages.size(), "every outage has a key");
}

std::shared_ptr<const AreaCase> ModelSolver::open(const grid::Snapshot& snapshot) const {
  return std::make_shared<const OpenCase>(shared_from_this(), snapshot);
}

std::shared_ptr<const Seed> ModelSolver::seed() const {
  const std::scoped_lock lock(mutex_);
  return seed_;
}

void ModelSolver::sow(const BaseSolution& base) const {
  auto seed = std::make_shared<Seed>(Seed{base.state, base.network.energised});
  for (double& va : seed->state.va) {
    va += base.rotation_rad;
  }
  const std::scoped_lock lock(mutex_);
  seed_ = std::move(seed);
}

std::shared_ptr<const AreaSolver> AreaSolver::create(CenterId center, grid::Model model, std::vector<OutageKey> keys,
                                                     Physics physics) {
  return std::make_shared<const ModelSolver>(center, std::move(model), std::move(keys), physics);
}

}  // namespace tieline::solver
