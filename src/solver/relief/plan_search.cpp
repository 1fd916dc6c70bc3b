#include "solver/relief/plan_search.hpp"

#include <algorithm>
#include <ranges>

#include "solver/relief/factors.hpp"
#include "solver/relief/rehearsal.hpp"

namespace tieline::solver {
namespace {

using grid::Field;

void add(const Limit::Name& name, double measure, google::protobuf::RepeatedPtrField<center::Violation>& list) {
  center::Violation& violation = *list.Add();
  violation.set_kind(name.first);
  violation.set_index(name.second);
  violation.set_value_pu(std::abs(measure));
}

constexpr std::size_t base_case = 1;
constexpr std::size_t other_stage = 2;

center::ReliefPlan::Violations& lists_of(center::ReliefPlan& plan, std::size_t place, std::size_t state_count) {
  if (place == other_stage) {
    return *plan.mutable_other_stage();
  }
  return place == base_case || state_count == 1 ? *plan.mutable_base_case() : *plan.mutable_outage();
}

/// Where no device moves, the stages are one state.
void drop_repeats(center::ReliefPlan& plan) {
  const auto drop = [](auto& repeats, const auto& first) {
    const auto name_of = [](const center::Violation& each) { return std::pair(each.kind(), each.index()); };
    const auto is_listed = [&](const center::Violation& each) {
      return std::ranges::count(first, name_of(each), name_of) > 0;
    };
    repeats.erase(std::remove_if(repeats.begin(), repeats.end(), is_listed), repeats.end());
  };
  center::ReliefPlan::Violations& other = *plan.mutable_other_stage();
  drop(*other.mutable_new_ones(), plan.outage().new_ones());
  drop(*other.mutable_worsened(), plan.outage().worsened());
  drop(*other.mutable_obstacles(), plan.outage().obstacles());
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
      has_other_stage_(area.has_other_stage()),
      losses_(area.losses()),
      course_{.states = std::make_shared<States>(states_of(area))},
      relieved_(*course_.states->at(0).relieved.at(0)),
      first_excess_(relieved_.excess()) {
  States& states = *course_.states;
  std::ranges::transform(states, std::back_inserter(before_), standings_of);
  if (first_excess_ > 0) {
    join(states);
    controls_ = controls_of(area);
    levers_ =
        levers_for(relieved_, states.front().island, states[std::min(base_case, states.size() - 1)].island, controls_);
  }
  course_.best = course_.last = judged(states, std::vector<double>(levers_.size()));
}

PlanSearch::States PlanSearch::states_of(const SolvedArea& area) const {
  const AreaIsland* const island = area.island(island_);
  States states;
  if (island == nullptr || !area.is_solved() || (has_other_stage_ && !area.has_other_stage())) {
    return states;
  }
  states.reserve(other_stage + 1);
  states.push_back({area.in_relieved_state(*island)});
  if (area.relieved().has_outage()) {
    states.push_back({area.in_base_case(*island)});
  }
  if (has_other_stage_) {
    states.push_back({area.in_other_stage(*island)});
  }
  find_limits(states);
  return states;
}

void PlanSearch::find_limits(States& states) const {
  for (State& state : states) {
    state.limits = limits_in(state.island);
  }
  for (std::size_t place = 0; place < states.size(); place += other_stage) {
    states[place].relieved = limits_of(element_, states[place].island, states[place].limits);
  }
}

// A stage that is only judged stays as it is.
PlanSearch::States PlanSearch::rehearsed(const Course& course, std::span<const double> moves) const {
  std::map<std::pair<Field, std::int32_t>, ControlMove> by_control;
  for (std::size_t place = 0; place < levers_.size(); ++place) {
    if (const Lever& lever = levers_[place]; moves[place] != 0 || course.last.moves[place] != 0) {
      ControlMove& move = by_control[{lever.control.field, lever.control.index}];
      move = {&lever.control, move.from + course.last.moves[place] * lever.per_pu,
              move.to + moves[place] * lever.per_pu};
    }
  }
  std::vector<ControlMove> all;
  std::ranges::copy(by_control | std::views::values, std::back_inserter(all));
  States states;
  states.reserve(course.states->size());
  for (const State& state : *course.states) {
    std::optional<LinearIsland> moved = state.has_joined
                                            ? rehearse(state.island, network_after(state.island, all),
                                                       tangents_in(others_, island_, states.size() == base_case))
                                            : state.island;
    if (!moved) {
      return {};
    }
    states.push_back({std::move(*moved)});
  }
  find_limits(states);
  return states;
}

// The other stage borrows the relieved one's tangents. If other ties are live in it, it is only judged.
void PlanSearch::join(States& states) const {
  for (std::size_t place = 0; place < states.size(); ++place) {
    if (State& state = states[place];
        !state.has_joined && (place != other_stage || state.island.tie_ids() == states.front().island.tie_ids())) {
      state.island.join(tangents_in(others_, island_, place == base_case));
      state.has_joined = true;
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
  const auto standings = std::make_shared<std::vector<Standings>>();
  trial.standings = standings;
  const auto same = std::ranges::find(relieved, relieved_.name, &Limit::name);
  trial.plan.set_after((same == relieved.end() ? relieved.front() : *same)->value());
  for (std::size_t place = 0; place < states.size(); ++place) {
    center::ReliefPlan::Violations& lists = lists_of(trial.plan, place, states.size());
    for (const auto& [name, now] : standings->emplace_back(standings_of(states[place]))) {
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
bool PlanSearch::is_better(const Course& course, const Trial& trial) const {
  const auto rank = [&](const Trial& each) {
    const double left = std::max(each.excess + course.doubt, 0.0) + each.new_excess;
    return std::tuple(left >= first_excess_ + course.doubt && each.cost > 0, each.new_excess > 0 || each.cost == 0,
                      left, each.cost);
  };
  return rank(trial) < rank(course.best);
}

// A limit that is nearer than its margin gives up half of its room, or none if the last trial has passed some limit.
std::vector<PlanTerms> PlanSearch::conditions(const Course& course, double margin_share) const {
  const Trial& last = course.last;
  const double reserve =
      relieved_.is_flow() ? 0 : std::clamp(relief::reserve_share * last.excess, 0.0, relief::most_reserve_pu);
  const double caution =
      std::clamp(relief::forecast_error * last.excess / margins_of(relieved_.name).others, 1.0, relief::most_caution);
  const bool has_passed = last.new_excess > 0;
  std::vector<PlanTerms> all;
  for (auto before = before_.begin(); const State& state : *course.states) {
    if (!state.has_joined) {
      break;
    }
    PlanTerms& conditions = all.emplace_back(PlanTerms{.island = &state.island, .reserve = reserve});
    for (const Limit& limit : state.limits) {
      const auto found = before->find(limit.name);
      const double room = found == before->end() ? std::numeric_limits<double>::infinity() : -found->second.excess;
      const relief::Margins& margins = margins_of(limit.name);
      const bool is_relieved = room < 0 && std::ranges::count(course.states->front().relieved, &limit) > 0;
      const double wanted = std::ldexp(margins.others * caution, has_passed ? course.setbacks : 0);
      const double margin =
          is_relieved ? margins.aim + reserve : margin_share * std::min(wanted, has_passed ? room : room / 2);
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

bool PlanSearch::is_worth_a_trial(const Course& course, double excess, std::span<const double> moves) const {
  const Trial& best = course.best;
  const double least_gain =
      std::max(margins_of(relieved_.name).least_gain, relief::least_further_gain * (first_excess_ - best.excess));
  const bool may_cure = excess + course.doubt <= 0 && (!course.cures(best) || cost_of(moves) < best.cost);
  const bool may_gain = !course.cures(best) && (best.new_excess > 0 || excess < best.excess - least_gain);
  const auto is_same = [=](const std::vector<double>& earlier) { return std::ranges::equal(earlier, moves); };
  return (may_cure || may_gain) && cost_of(moves) > 0 && std::ranges::none_of(course.tried, is_same);
}

std::optional<std::vector<double>> PlanSearch::proposed(const Course& course, Obstacles& obstacles) const {
  const Trial& best = course.best;
  const bool is_near_enough =
      course.cures(best) && (best.cost == 0 || best.excess > course.doubt - 2 * margins_of(relieved_.name).aim ||
                             (!moves_units(best.moves) && best.excess > -2 * relief::most_reserve_pu));
  if (is_near_enough || course.overreaches == relief::most_overreaches) {
    return std::nullopt;
  }
  join(*course.states);
  const auto with_margins = [&](double share) {
    return propose(levers_, conditions(course, share), course.last.moves, course.budget);
  };
  std::optional<ProposedMoves> proposal = with_margins(1);
  if (!proposal) {
    return std::nullopt;
  }
  if (proposal->excess > 0 && proposal->excess < proposal->cost_of_margins && !course.cures(best)) {
    if (std::optional<ProposedMoves> closer = with_margins(relief::thin_margin_share); closer && closer->excess <= 0) {
      proposal = std::move(closer);
    }
  }
  obstacles = std::move(proposal->obstacles);
  std::vector<double> moves = rounded(std::move(proposal->moves));
  return is_worth_a_trial(course, proposal->excess, moves) ? std::optional(std::move(moves)) : std::nullopt;
}

bool PlanSearch::has_come_true() const {
  const Trial& best = course_.best;
  return foreseen_end_ && best.moves == course_.tried.back() && best.new_excess == 0 &&
         (*foreseen_end_ <= 0) == best.plan.is_cured() &&
         std::abs(best.excess - *foreseen_end_) < margins_of(relieved_.name).least_gain;
}

void PlanSearch::begin_rehearsals() {
  Rehearsals& home = home_.emplace(Rehearsals{.course = course_});
  home.course.doubt = relief::rehearsal_doubt * margins_of(relieved_.name).aim;
  if (std::ssize(course_.tried) < relief::most_trials && !has_come_true()) {
    home.first = home.next = proposed(course_, obstacles_);
  }
  home.obstacles = obstacles_;
}

bool PlanSearch::prepare() {
  if (!home_) {
    begin_rehearsals();
  } else if (Rehearsals& home = *home_; home.go_on()) {
    States states = rehearsed(home.course, home.next.value());
    home.has_failed = states.empty();
    if (!home.has_failed) {
      ++home.count;
      home.course.tried.push_back(home.next.value());
      advance(home.course, std::move(states));
      home.next = proposed(home.course, home.obstacles);
    }
  }
  return home_->go_on();
}

// What cannot be rehearsed is left to a trial, and so is the very first proposal if rehearsals find nothing.
std::optional<grid::Snapshot> PlanSearch::next() {
  while (prepare()) {
  }
  Rehearsals home = std::exchange(home_, std::nullopt).value();
  foreseen_end_.reset();
  if (Trial& best = home.course.best;
      best.moves != course_.best.moves && is_worth_a_trial(course_, best.excess, best.moves)) {
    if (!home.next && best.new_excess == 0 && harm_ == center::ReliefPlan::NONE) {
      foreseen_end_ = best.excess;
      obstacles_ = std::move(home.obstacles);
    }
    return readings_of(course_.tried.emplace_back(std::move(best.moves)));
  }
  if (home.first && (home.count == 0 || course_.tried.empty())) {
    return readings_of(course_.tried.emplace_back(std::move(*home.first)));
  }
  return std::nullopt;
}

center::ReliefPlan::Setback PlanSearch::harm_in(const SolvedArea& trial, const States& states) const {
  // The others' tangents fit only while the same ties are live.
  const auto has_same_ties = [](const State& one, const State& other) {
    return one.island.tie_ids() == other.island.tie_ids();
  };
  if (!std::ranges::equal(states | std::views::take(other_stage), *course_.states | std::views::take(other_stage),
                          has_same_ties) ||
      states.front().relieved.empty()) {
    return center::ReliefPlan::NO_SOLUTION;
  }
  const double rounding_mw = 1e-6 * states.front().island.network().base_mva;
  for (std::size_t stage = 0; stage < (has_other_stage_ ? 2U : 1U); ++stage) {
    if (const SolvedArea::Loss now = trial.losses()[stage];
        now.load_mw > losses_[stage].load_mw + rounding_mw || (now.darkens && !losses_[stage].darkens)) {
      return center::ReliefPlan::LOST_LOAD;
    }
  }
  const auto is_worse = [this](const Limit* limit) {
    const auto before = before_[other_stage].find(limit->name);
    return before != before_[other_stage].end() && before->second.excess > 0 &&
           limit->excess() > before->second.excess + margins_of(limit->name).least_gain;
  };
  return has_other_stage_ && std::ranges::any_of(states[other_stage].relieved, is_worse)
             ? center::ReliefPlan::OTHER_STAGE
             : center::ReliefPlan::NONE;
}

bool PlanSearch::advance(Course& course, States states) const {
  Trial judgement = judged(states, course.tried.back());
  const double cost = judgement.cost;
  if (judgement.excess >= course.last.excess && cost > course.last.cost && course.last.new_excess == 0) {
    course.budget = (course.last.cost + cost) / 2;  // It has gone past what the forecast can see.
    ++course.overreaches;
    return false;
  }
  course.last = std::move(judgement);
  course.states = std::make_shared<States>(std::move(states));
  if (is_better(course, course.last)) {
    course.best = course.last;
  }
  if (course.last.new_excess > 0 && ++course.setbacks >= relief::trials_at_full_size) {
    course.budget = ((course.best.new_excess > 0 ? 0 : course.best.cost) + cost) / 2;
  }
  return true;
}

void PlanSearch::take(const std::optional<SolvedArea>& trial) {
  States states = trial ? states_of(*trial) : States();
  const double cost = cost_of(course_.tried.back());
  if (const auto harm = trial ? harm_in(*trial, states) : center::ReliefPlan::NO_SOLUTION;
      harm != center::ReliefPlan::NONE) {
    harm_ = harm;
    harmful_cost_ = cost;
    course_.budget = ((course_.last.cost < cost ? course_.last.cost : 0) + cost) / 2;
  } else if (advance(course_, std::move(states)) && harm_ != center::ReliefPlan::NONE && course_.last.new_excess == 0) {
    course_.budget = (cost + harmful_cost_) / 2;
  }
}

grid::Snapshot PlanSearch::readings_of(std::span<const double> moves) const {
  constexpr double digits = 1e9;  // So that a sum of short decimals is written as one.
  std::map<std::pair<Field, std::int32_t>, double> values;
  for (auto move = moves.begin(); const Lever& lever : levers_) {
    const Control& control = lever.control;
    if (const double by = *move++ * lever.per_pu; by != 0 && control.steps.empty()) {
      values.try_emplace({control.field, control.index}, control.value).first->second += by;
    } else if (by != 0) {
      values[{Field::shunt_position, control.index}] = nearest_step(control, by).position;
    }
  }
  grid::Snapshot snapshot;
  for (const auto& [place, value] : values) {
    snapshot.readings.push_back({place.first, place.second, std::round(value * digits) / digits});
  }
  return snapshot;
}

// Only a program that is posed at the plan, with no budget, can show that the levers do no more.
void PlanSearch::explain(center::ReliefPlan& plan) const {
  const Trial& best = course_.best;
  join(*course_.states);
  const State& last = course_.states->front();
  for (const Field field : unused_fields(*last.relieved.front(), last.island, controls_, levers_)) {
    plan.add_unused(raw(field));
  }
  const std::optional<ProposedMoves> further =
      best.moves == course_.last.moves && best.new_excess == 0
          ? propose(levers_, conditions(course_, 1), best.moves, std::numeric_limits<double>::infinity())
          : std::nullopt;
  const bool is_spent =
      levers_.empty() || (further && further->excess > std::max(best.excess - margins_of(relieved_.name).aim, 0.0));
  plan.set_setback(harm_ != center::ReliefPlan::NONE ? harm_
                   : !is_spent                       ? center::ReliefPlan::SEARCH_ENDED
                   : plan.unused().empty()           ? center::ReliefPlan::NONE
                                                     : center::ReliefPlan::OTHER_CONTROLS);
  const Obstacles& obstacles = further ? further->obstacles : obstacles_;
  for (std::size_t place = 0; place < obstacles.size(); ++place) {
    for (const auto& [name, standing] : best.standings->at(place)) {
      if (std::ranges::count(obstacles[place], name) > 0 && standing.excess <= 0) {
        add(name, standing.measure, *lists_of(plan, place, before_.size()).mutable_obstacles());
      }
    }
  }
}

center::ReliefPlan PlanSearch::plan() const {
  center::ReliefPlan plan = course_.best.plan;
  plan.set_trials(course_.tried.size());
  if (!plan.is_cured()) {
    explain(plan);
  }
  drop_repeats(plan);
  return plan;
}

}  // namespace tieline::solver
