#include "solver/relief/plan_search.hpp"

#include <algorithm>

#include "solver/relief/factors.hpp"

namespace tieline::solver {
namespace {

using grid::Field;

void add(const Limit::Name& name, double measure, google::protobuf::RepeatedPtrField<center::Violation>& list) {
  center::Violation& violation = *list.Add();
  violation.set_kind(name.first);
  violation.set_index(name.second);
  violation.set_value_pu(std::abs(measure));
}

const Control::Step& nearest_step(const Control& control, double move) {
  return *std::ranges::min_element(control.steps, {},
                                   [=](const Control::Step& step) { return std::abs(step.move - move); });
}

}  // namespace

PlanSearch::PlanSearch(const SolvedArea& area, const center::ReliefOrder& order, PerCenter<peer::Tangents> others)
    : element_(element_of(area, order)),
      island_(area.island_at(element_.bus)->number),
      others_(std::move(others)),
      states_(states_of(area)),
      relieved_(*states_.at(0).relieved.at(0)),
      first_excess_(relieved_.excess()) {
  std::ranges::transform(states_, std::back_inserter(before_), standings_of);
  if (first_excess_ > 0) {
    join(states_);
    levers_ = levers_for(relieved_, states_.front().island, states_.back().island, controls_of(area));
  }
  best_ = last_ = judged(states_, std::vector<double>(levers_.size()));
}

PlanSearch::States PlanSearch::states_of(const SolvedArea& area) const {
  const AreaIsland* const island = area.island(island_);
  States states;
  if (island == nullptr || !area.is_solved()) {
    return states;
  }
  states.reserve(2);
  states.push_back({area.in_relieved_state(*island)});
  if (area.relieved().has_outage()) {
    states.push_back({area.in_base_case(*island)});
  }
  for (State& state : states) {
    state.limits = limits_in(state.island);
  }
  states.front().relieved = limits_of(element_, states.front().island, states.front().limits);
  return states;
}

void PlanSearch::join(States& states) const {
  for (State& state : states) {
    if (!std::exchange(state.has_joined, true)) {
      state.island.join(tangents_in(others_, island_, &state != &states.front()));
    }
  }
}

PlanSearch::Standings PlanSearch::standings_of(const State& state) {
  Standings standings;
  for (const Limit& limit : state.limits) {
    if (const Standing here{limit.measure(), limit.excess()}; std::isfinite(limit.bound)) {
      Standing& nearest = standings.try_emplace(standings.end(), limit.name, here)->second;
      nearest = here.excess > nearest.excess ? here : nearest;
    }
  }
  return standings;
}

PlanSearch::Trial PlanSearch::judged(const States& states, std::vector<double> moves) const {
  const std::vector<const Limit*>& relieved = states.front().relieved;
  Trial trial{.cost = cost_of(moves), .excess = relieved.front()->excess()};
  trial.moves = std::move(moves);
  const auto same = std::ranges::find(relieved, relieved_.name, &Limit::name);
  trial.plan.set_after((same == relieved.end() ? relieved.front() : *same)->value());
  for (std::size_t place = 0; place < states.size(); ++place) {
    const bool is_base = place + 1 == states.size();
    center::ReliefPlan::Violations& lists = *(is_base ? trial.plan.mutable_base_case() : trial.plan.mutable_outage());
    for (const auto& [name, now] : trial.standings.emplace_back(standings_of(states[place]))) {
      const auto before = before_[place].find(name);
      if (now.excess <= 0) {
        continue;
      }
      if (before == before_[place].end() || before->second.excess <= 0) {
        add(name, now.measure, *lists.mutable_new_ones());
        trial.new_excess += now.excess;
      } else if (now.excess > before->second.excess + margins_of(name).worse) {
        add(name, now.measure, *lists.mutable_worsened());
      }
    }
  }
  trial.plan.set_is_cured(trial.excess <= 0 && trial.new_excess == 0);
  return trial;
}

// A plan that passes other limits is only better than none, and only if it leaves less excess in all.
bool PlanSearch::is_better(const Trial& trial) const {
  const auto rank = [this](const Trial& each) {
    const double left = std::max(each.excess, 0.0) + each.new_excess;
    return std::tuple(left >= first_excess_ && each.cost > 0, each.new_excess > 0 || each.cost == 0, left, each.cost);
  };
  return rank(trial) < rank(best_);
}

// A limit that is nearer than its margin gives up half of its room, or none once a trial has passed some limit.
std::vector<PlanTerms> PlanSearch::conditions() const {
  const double reserve =
      relieved_.is_flow() ? 0 : std::clamp(relief::reserve_share * last_.excess, 0.0, relief::most_reserve_pu);
  const double caution =
      std::clamp(relief::forecast_error * first_excess_ / margins_of(relieved_.name).others, 1.0, relief::most_caution);
  std::vector<PlanTerms> all;
  for (auto before = before_.begin(); const State& state : states_) {
    PlanTerms& conditions = all.emplace_back(PlanTerms{.island = &state.island, .reserve = reserve});
    for (const Limit& limit : state.limits) {
      const auto found = before->find(limit.name);
      const double room = found == before->end() ? std::numeric_limits<double>::infinity() : -found->second.excess;
      const relief::Margins& margins = margins_of(limit.name);
      const bool is_relieved = room < 0 && std::ranges::count(state.relieved, &limit) > 0;
      const double wanted = std::ldexp(margins.others * caution, setbacks_);
      const double margin = is_relieved ? margins.aim + reserve : std::min(wanted, setbacks_ > 0 ? room : room / 2);
      if (std::isfinite(limit.bound) && margin >= 0) {
        conditions.kept.push_back({&limit, limit.bound - margin * limit.size(), is_relieved});
      }
    }
    ++before;
  }
  return all;
}

std::vector<double> PlanSearch::rounded(std::vector<double> moves) const {
  for (auto move = moves.begin(); const Lever& lever : levers_) {
    *move = lever.control.steps.empty()
                ? std::clamp(std::round(*move * relief::moves_per_pu) / relief::moves_per_pu, lever.least, lever.most)
                : nearest_step(lever.control, *move * lever.per_pu).move / lever.per_pu;
    ++move;
  }
  return moves;
}

bool PlanSearch::moves_units(std::span<const double> moves) const {
  return std::ranges::count(readings_of(moves).readings, Field::gen_pg, &grid::Reading::field) > 0;
}

double PlanSearch::cost_of(std::span<const double> moves) const {
  double cost = 0;
  for (auto move = moves.begin(); const Lever& lever : levers_) {
    cost += lever.cost * std::abs(*move++);
  }
  return cost;
}

std::optional<grid::Snapshot> PlanSearch::next() {
  const relief::Margins& margins = margins_of(relieved_.name);
  const bool is_near_enough =
      best_.plan.is_cured() && (best_.cost == 0 || best_.excess > -2 * margins.aim ||
                                (!moves_units(best_.moves) && best_.excess > -2 * relief::most_reserve_pu));
  if (is_near_enough || std::ssize(tried_) == relief::most_trials) {
    return std::nullopt;
  }
  join(states_);
  std::optional<ProposedMoves> proposal = propose(levers_, conditions(), last_.moves, budget_);
  if (!proposal) {
    return std::nullopt;
  }
  obstacles_ = std::move(proposal->obstacles);
  std::vector<double> moves = rounded(std::move(proposal->moves));
  const double least_gain = std::max(margins.least_gain, relief::least_further_gain * (first_excess_ - best_.excess));
  const bool may_cure = proposal->excess <= 0 && (!best_.plan.is_cured() || cost_of(moves) < best_.cost);
  const bool may_gain =
      !best_.plan.is_cured() && (best_.new_excess > 0 || proposal->excess < best_.excess - least_gain);
  if ((!may_cure && !may_gain) || cost_of(moves) == 0 || std::ranges::count(tried_, moves) > 0) {
    return std::nullopt;
  }
  return readings_of(tried_.emplace_back(std::move(moves)));
}

void PlanSearch::take(const std::optional<SolvedArea>& trial) {
  States states = trial ? states_of(*trial) : States();
  // The others' tangents fit only while the same ties are live.
  const auto has_same_ties = [](const State& one, const State& other) {
    return one.island.tie_ids() == other.island.tie_ids();
  };
  const double cost = cost_of(tried_.back());
  if (!std::ranges::equal(states, states_, has_same_ties) || states.front().relieved.empty()) {
    budget_ = (std::min(last_.cost, cost / 2) + cost) / 2;
    return;
  }
  last_ = judged(states, tried_.back());
  states_ = std::move(states);
  if (is_better(last_)) {
    best_ = last_;
  }
  if (last_.new_excess > 0 && ++setbacks_ >= relief::trials_at_full_size) {
    budget_ = ((best_.new_excess > 0 ? 0 : best_.cost) + cost) / 2;
  }
}

grid::Snapshot PlanSearch::readings_of(std::span<const double> moves) const {
  constexpr double digits = 1e9;  // So that a sum of short decimals is written as one.
  grid::Snapshot snapshot;
  for (auto move = moves.begin(); const Lever& lever : levers_) {
    const Control& control = lever.control;
    if (const double by = *move++ * lever.per_pu; by != 0 && control.steps.empty()) {
      snapshot.readings.push_back({control.field, control.index, std::round((control.value + by) * digits) / digits});
    } else if (by != 0) {
      snapshot.readings.push_back(
          {Field::shunt_position, control.index, static_cast<double>(nearest_step(control, by).position)});
    }
  }
  std::ranges::sort(snapshot.readings, {}, [](const grid::Reading& each) { return std::pair(each.field, each.index); });
  return snapshot;
}

center::ReliefPlan PlanSearch::plan() const {
  center::ReliefPlan plan = best_.plan;
  plan.set_trials(tried_.size());
  for (std::size_t place = 0; place < obstacles_.size() && !plan.is_cured(); ++place) {
    const bool is_base = place + 1 == obstacles_.size();
    for (const auto& [name, standing] : best_.standings[place]) {
      if (std::ranges::count(obstacles_[place], name) > 0 && standing.excess <= 0 &&
          standing.excess > -margins_of(name).worse) {
        add(name, standing.measure, *(is_base ? plan.mutable_base_case() : plan.mutable_outage())->mutable_obstacles());
      }
    }
  }
  return plan;
}

}  // namespace tieline::solver
