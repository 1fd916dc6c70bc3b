#pragma once

// A grid's curve from flat voltages and no injections to its full load, as the lowest center conducts it. It lets a
// test offer states of its own choice to the closing check.

#include <gtest/gtest.h>

#include <map>

#include "grid/split/split.hpp"
#include "solver/area/settled.hpp"
#include "solver/area/starts.hpp"
#include "solver/continuation/closing_check.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/outage_curve.hpp"
#include "solver/continuation/path_server.hpp"

namespace tieline::solver::testing {

class LoadRamp {
 public:
  /// May change an area's state at a share of 0. Its rows are those of the area's own model.
  using Prepare = std::function<void(const grid::Grid&, State&)>;

  /// It has one area or two. The ties carry nothing at the start.
  explicit LoadRamp(const grid::Grid& whole, const Prepare& prepare = {}) : models_(grid::split(whole, {})) {
    auto parties = std::make_shared<Parties>();
    Position position{start_of(models_.begin()->second.grid, prepare)};
    position.boundary = position.area->boundary();
    parties->x_count = static_cast<int>(position.area->ties().size());
    parties->own_x_nodes.assign(position.area->ties().begin(), position.area->ties().end());
    EquivalentList others;
    if (const auto& [center, model] = *models_.rbegin(); models_.size() > 1) {
      parties->others.push_back({.center = center, .x_nodes = parties->own_x_nodes});
      others.push_back(std::make_shared<const Equivalent>());
      const Interior area = start_of(model.grid, prepare);
      server_.emplace([area](const auto&, const auto&) { return PathPoint{area}; },
                      [](const auto&, const auto&, auto&) { return center::Detail(); });
    }
    position.condition = std::make_shared<const Equivalents>(parties, std::move(others), nullptr);
    coordinator_.emplace(channel_, parties, OutageKey{1});
    do {
      start = run([&](Coordinator& each) { return each.begin(position); });
      // The slack's range must be known closely from the outset, since no state here is sought again.
      parties->slack_ends.note({-1, 1}, 1);
    } while (parties->slack_ends.restart());
  }

  [[nodiscard]] Coordinator& coordinator() { return *coordinator_; }

  /// Runs a job to its end, and answers its questions.
  template <typename Job>
  auto run(Job job) -> decltype(job(coordinator()).await_resume()) {
    Script<decltype(job(coordinator()).await_resume())> script;
    coordinator_ = coordinator_->on(script.channel);
    coordinator_->set_budget(std::numeric_limits<int>::max());
    for (PerCenter<peer::Answer> answers;;) {
      if (auto value = script.advance(answers, [&] { return job(*coordinator_); })) {
        return std::move(*value);
      }
      for (const auto& [center, question] : std::exchange(script.channel.questions, {})) {
        const auto answer_one = [&](const peer::Question& one) { return server_->answer(one.path(), AnswerId{1}); };
        answers[center] = answer_each(question, AnswerId{1}, answer_one).answer;
      }
    }
  }

  Stretch stretch_to(double share) {
    return run([&](Coordinator& each) { return follow_in_lockstep(each, start, outage_tolerance, share); });
  }

  CheckedPoint state_at(double share) {
    const Stretch stretch = stretch_to(share);
    EXPECT_TRUE(stretch.has_arrived) << share;
    return stretch.end.last;
  }

  CheckedPoint step(const CheckedPoint& from, double share, const peer::NewtonStep& step) {
    return run([&](Coordinator& each) { return each.step_in_lockstep(from.point, share, step); });
  }

  /// By Newton's method from that point, in its limit states.
  CheckedPoint solved(CheckedPoint point, double share) {
    point = step(point, share, {});
    for (int steps = 0; steps < 30 && point && point->length_of(0) > 1e-10; ++steps) {
      peer::NewtonStep newton;
      newton.set_length(std::min(1.0, 0.05 / point->length_of(0)));
      point = step(point, share, newton);
    }
    return point;
  }

  CheckedPoint start;

 private:
  Interior start_of(const grid::Grid& grid, const Prepare& prepare) const {
    auto network = std::make_shared<const Network>(build_network(grid, {}));
    peer::Scope scope;
    if (models_.size() == 1) {
      scope.set_whole_island(0);
    }
    auto problem = std::make_shared<Problem>(Problem{std::make_shared<const Layout>(grid), network,
                                                     flat_state(*network), scope, anchor_of(*network, scope), 1e-8});
    fit_modes(*network, problem->start.modes);
    if (prepare) {
      prepare(grid, problem->start);
    }
    relieve(*problem);
    Interior area(problem);
    area.set_ramp(0);
    area.evaluate();
    return area;
  }

  std::map<CenterId, grid::Model> models_;
  std::optional<PathServer> server_;
  Channel channel_;
  std::optional<Coordinator> coordinator_;
};

}  // namespace tieline::solver::testing
