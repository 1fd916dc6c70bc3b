#include "solver/continuation/chain.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <list>

#include "solver/continuation/area_path.hpp"
#include "solver/continuation/stride.hpp"

namespace tieline::solver {
namespace {

/// The links after one that fails are of no use unless that is mended, so only a few are halved at a time.
constexpr int most_halved_at_a_time = 4;

/// A way that misses by so many times the allowed would mostly fail again in halves.
constexpr double bend_beyond_halving = 1.8;

/// The way to a state from the one before it.
struct Stage {
  CheckedPoint to;
  int halvings = 0;
  std::optional<bool> is_linked;
  Shortcut shortcut;
  double bend = 0;
};

Task<bool> test_link(Coordinator& coordinator, CheckedPoint from, Stage& stage) {
  bool is_linked = is_on_curve(stage.to) && stage.to->at.parameter >= from->at.parameter;
  if (is_linked) {
    std::vector<Job<bool>> tests{[&](Coordinator& each) {
                                   return stage.shortcut.span ? stage.shortcut.span->leads_to(each, stage.to)
                                                              : are_linked(each, from, stage.to, &stage.bend);
                                 },
                                 [&](Coordinator& each) { return is_near_curve_elsewhere(each, stage.to); }};
    const std::vector<bool> passed = co_await in_parallel(coordinator, std::move(tests));
    is_linked = passed[0] && passed[1];
  }
  stage.is_linked = is_linked;
  co_return is_linked;
}

/// The first stage begins at `from`.
Task<bool> test_links(Coordinator& coordinator, CheckedPoint from, std::list<Stage>& stages) {
  std::vector<Job<bool>> jobs;
  for (Stage& stage : stages) {
    if (!stage.is_linked) {
      jobs.emplace_back([from, &stage](Coordinator& each) { return test_link(each, from, stage); });
    }
    from = stage.to;
  }
  co_await in_parallel(coordinator, std::move(jobs));
  co_return true;
}

/// The first stage is a span that has failed. Ordinary links take its place.
Task<bool> divide_span(Coordinator& coordinator, CheckedPoint from, std::list<Stage>& stages) {
  const auto last = stages.begin();
  const Shortcut shortcut = std::exchange(last->shortcut, {});
  last->is_linked.reset();
  const std::vector<CheckedPoint> states = co_await shortcut.check_all(coordinator);
  for (const CheckedPoint& state : states) {
    if (state->at.parameter > from->at.parameter && state->at.parameter < last->to->at.parameter) {
      stages.insert(last, Stage{from = state});
    }
  }
  co_return true;
}

bool is_rough(const CheckedPoint& state) {
  return state->length_of(0) > continuation::exact_state_pu;
}

/// The states that cut a failed stage, and last its own end. A rough end may be what has failed, so in a large island
/// it is corrected meanwhile.
Task<std::vector<CheckedPoint>> cut(Coordinator& coordinator, CheckedPoint from, const Stage& stage,
                                    const StateFinder& find) {
  CheckedPoint to = stage.to;
  const Job<std::vector<CheckedPoint>> correct = [&](Coordinator& each) -> Task<std::vector<CheckedPoint>> {
    if (each.avoids_lockstep() && is_rough(to)) {
      const CheckedPoint exact = co_await confirm(each, to.point, to->sign, to->at.parameter, Role::exact);
      to = exact && exact->sign == to->sign && exact->at.parameter == to->at.parameter ? exact : to;
    }
    co_return std::vector<CheckedPoint>();
  };
  std::vector<Job<std::vector<CheckedPoint>>> jobs{
      [&](Coordinator& each) {
        return find(each, from, stage.to,
                    stage.halvings > 0 || (each.avoids_lockstep() && stage.bend > bend_beyond_halving));
      },
      correct};
  std::vector<std::vector<CheckedPoint>> found = co_await in_parallel(coordinator, std::move(jobs));
  std::erase_if(found[0], std::logical_not{});
  found[0].push_back(std::move(to));
  co_return std::move(found[0]);
}

/// Drops a stage that cannot be halved, and all after it. False if it does.
Task<bool> halve_failures(Coordinator& coordinator, CheckedPoint from, std::list<Stage>& stages,
                          const StateFinder& find, int most_halvings) {
  std::vector<Job<std::vector<CheckedPoint>>> jobs;
  std::vector<std::list<Stage>::iterator> halved;
  auto dropped = stages.end();
  for (auto stage = stages.begin(); stage != stages.end() && std::ssize(jobs) < most_halved_at_a_time; ++stage) {
    if (stage->is_linked == false) {
      if (stage->halvings >= most_halvings) {
        dropped = stage;
        break;
      }
      jobs.emplace_back([&find, from, stage](Coordinator& each) { return cut(each, from, *stage, find); });
      halved.push_back(stage);
    }
    from = stage->to;
  }
  const std::vector<std::vector<CheckedPoint>> found = co_await in_parallel(coordinator, std::move(jobs));
  for (std::size_t index = 0; index < found.size(); ++index) {
    const auto stage = halved[index];
    if (found[index].size() < 2) {
      dropped = stage;
      break;
    }
    stage->is_linked.reset();
    stage->halvings += static_cast<int>(std::bit_width(found[index].size() - 1));
    for (const CheckedPoint& state : std::span(found[index]).first(found[index].size() - 1)) {
      stages.insert(stage, Stage{state, stage->halvings});
    }
    if (std::exchange(stage->to, found[index].back()).point != found[index].back().point &&
        std::next(stage) != stages.end()) {
      std::next(stage)->is_linked.reset();
    }
  }
  const bool keeps_all = dropped == stages.end();
  stages.erase(dropped, stages.end());
  co_return keeps_all;
}

}  // namespace

bool is_on_curve(const CheckedPoint& point) {
  if (!point || !point.all(is_solved)) {
    return false;
  }
  const SlackRange& range = point->at.area.value().slack_range();
  const double slack = point->at.boundary.rbegin()[1];
  const bool has_sure_excess = std::abs(point->corrector.boundary.rbegin()[1]) < std::abs(range.excess(slack)) / 2;
  return is_small_error(point->length_of(0), point->top_speed()) &&
         (has_sure_excess || !point.any(&peer::PathAnswer::overdrawn));
}

bool Chain::passes_headroom() const {
  return std::any_of(states_.begin() + 1, states_.end(),
                     [](const CheckedPoint& state) { return state.any(&peer::PathAnswer::overdrawn); });
}

Task<bool> Chain::extend(Coordinator& coordinator, std::vector<CheckedPoint> states, StateFinder find,
                         int most_halvings, Shortcut shortcut) {
  std::list<Stage> stages;
  for (const CheckedPoint& state : states) {
    stages.push_back({.to = state, .shortcut = std::exchange(shortcut, {})});
  }
  bool has_all = true;
  while (!stages.empty()) {
    co_await test_links(coordinator, end(), stages);
    for (; !stages.empty() && stages.front().is_linked == true; stages.pop_front()) {
      states_.push_back(stages.front().to);
    }
    if (!stages.empty() && stages.front().shortcut.span) {
      co_await divide_span(coordinator, end(), stages);
    }
    const bool keeps_all = co_await halve_failures(coordinator, end(), stages, find, most_halvings);
    has_all = has_all && keeps_all;
  }
  co_return has_all;
}

bool Chain::cut_rough() {
  const std::size_t count = states_.size();
  while (states_.size() > 1 && (end().has_spared() || is_rough(end()))) {
    states_.pop_back();
  }
  return states_.size() < count;
}

void Chain::cut_at(double share) {
  while (states_.size() > 1 && this->share() > share) {
    states_.pop_back();
  }
}

}  // namespace tieline::solver
