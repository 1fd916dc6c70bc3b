#include "study/relief.hpp"

#include <map>
#include <ranges>
#include <variant>

#include "grid/model/names.hpp"
#include "grid/stored/encoding.hpp"
#include "solver/relief/factors.hpp"
#include "solver/relief/plan_search.hpp"
#include "solver/results/relief_report.hpp"

namespace tieline::study {
namespace {

center::StudyOrder trial_order(center::StudyOrder order, std::string changes) {
  order.set_changes(std::move(changes));
  order.set_all_outages(false);
  order.clear_outages();
  if (order.relieve().state().has_outage()) {
    order.add_outages(order.relieve().state().outage());
  }
  order.clear_relieve();
  order.clear_title();
  return order;
}

/// A center may have given another forecast meanwhile.
bool have_same_forecasts(const peer::StudyInputs& one, const peer::StudyInputs& other) {
  const auto sorted = [](const auto& given) {
    return std::map<std::uint32_t, std::int64_t>(given.begin(), given.end());
  };
  return sorted(one.forecasts_given_at_us()) == sorted(other.forecasts_given_at_us());
}

}  // namespace

solver::SolvedArea solved_area(std::shared_ptr<const solver::AreaSolver> solver, const Outcome& outcome,
                               const peer::ReliefState& state) {
  peer::Assessment assessment;
  center::AreaResults results;
  require(assessment.ParseFromString(outcome->assessment()) && results.ParseFromString(outcome->results()),
          "a study's results can be read");
  return {std::move(solver), grid::decode_snapshot(outcome->readings()), results,
          solver::RelievedState::in(assessment, {outcome, &outcome->states()}, state)};
}

std::optional<center::ReliefOrder> resolved(center::ReliefOrder order, const grid::Grid& model) {
  const std::optional<std::int32_t> position =
      grid::RowFinder(model).find(order.is_voltage() ? grid::Table::bus : grid::Table::branch, order.element());
  if (!position) {
    return std::nullopt;
  }
  order.set_position(*position);
  return order;
}

struct Relief::Search {
  center::StudyOutcome outcome;
  Solve solve;
  Done done;
  /// One computation at a time has it. It is apart, so that no other thread holds the functions.
  std::shared_ptr<std::optional<solver::PlanSearch>> state = std::make_shared<std::optional<solver::PlanSearch>>();
};

Relief::Relief(round::SolveHost& host, Delegates& delegates, Order order,
               std::shared_ptr<const solver::AreaSolver> solver, Task lost)
    : host_(host),
      scope_(delegates.scope()),
      order_(std::move(order)),
      solver_(std::move(solver)),
      lost_(std::move(lost)) {
  solver::PerCenter<peer::StudyRequest> requests;
  for (const CenterId center : delegates.all() | std::views::keys) {
    if (center != host.self.center) {
      requests[center].mutable_tangents();
    }
  }
  delegates.gather(std::move(requests), [this](const Delegates::Responses& responses) {
    solver::PerCenter<peer::Tangents> all;
    for (const auto& [center, response] : responses) {
      all[center] = response->tangents();
    }
    tangents_.set(share(std::move(all)));
  });
}

void Relief::add_multipliers(center::StudyOutcome outcome, const Done& done) {
  tangents_.when(
      [this, given = share(std::move(outcome)), done](const auto& /*all*/) { find_multipliers(given, done); });
}

void Relief::find_multipliers(const Outcome& outcome, const Done& done) {
  scope_.compute(
      Urgency::long_chain,
      [given = outcome, solver = solver_, tangents = tangents_.get()] {
        auto area = share(solved_area(solver, given, given->relieved().state()));
        center::StudyOutcome result = *given;
        if (std::optional<peer::Multipliers> found = solver::find_multipliers(*area, given->relieved(), *tangents)) {
          *result.mutable_relief()->mutable_multipliers() = std::move(*found);
        }
        return std::pair(std::move(result), std::move(area));
      },
      [this, done](auto found) {
        area_ = std::move(found.second);
        done(std::move(found.first));
      },
      host_.refusing("a tangent", lost_));
}

void Relief::add_plan(center::StudyOutcome outcome, const Solve& solve, const Done& done) {
  if (!outcome.has_relief() || !order_->relieve().wants_plan()) {
    done(std::move(outcome));
    return;
  }
  search_on(std::make_shared<Search>(std::move(outcome), solve, done), nullptr);
}

void Relief::search_on(const std::shared_ptr<Search>& search, Outcome trial) {
  using Next = std::variant<std::monostate, center::StudyOrder, center::ReliefPlan>;
  const auto step = [state = search->state, trial = std::move(trial), area = area_, order = order_, solver = solver_,
                     relieved = search->outcome.relieved(), tangents = tangents_.get()]() -> Next {
    if (!state->has_value()) {
      state->emplace(*area, relieved, *tangents);
    }
    solver::PlanSearch& plans = state->value();
    if (trial) {
      plans.take(trial->failure() == peer::STUDY_FAILURE_NONE
                     ? std::optional(solved_area(solver, trial, order->relieve().state()))
                     : std::nullopt);
    }
    if (plans.prepare()) {
      return {};  // A snapshot may have come meanwhile.
    }
    if (const std::optional<grid::Snapshot> moves = plans.next()) {
      return trial_order(*order, solver::with_moves(order->changes(), *moves, solver->model().grid));
    }
    center::ReliefPlan plan = plans.plan();
    plan.set_moves(grid::encode(plans.readings()));
    return plan;
  };
  const auto go_on = [this, search](Next next) {
    if (std::holds_alternative<std::monostate>(next)) {
      search_on(search, nullptr);
      return;
    }
    if (auto* plan = std::get_if<center::ReliefPlan>(&next)) {
      *search->outcome.mutable_relief()->mutable_plan() = std::move(*plan);
      search->done(std::move(search->outcome));
      return;
    }
    host_.outbox.count("plan_tried");
    search->solve(std::get<center::StudyOrder>(std::move(next)), [this, search](center::StudyOutcome tried) {
      const bool fits =
          tried.failure() != peer::STUDY_FAILURE_NONE || have_same_forecasts(tried.inputs(), search->outcome.inputs());
      fits ? search_on(search, share(std::move(tried))) : lost_();
    });
  };
  scope_.compute(Urgency::long_chain, step, go_on, host_.refusing("a plan's trial", lost_));
}

}  // namespace tieline::study
