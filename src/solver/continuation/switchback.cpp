#include "solver/continuation/switchback.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/jobs.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/switching.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Of two predictions. The Newton step cannot tell, since a plant behind one that holds its voltage moves no X-node.
bool has_same_limits(const CheckedPoint& one, const CheckedPoint& other) {
  const auto id_of = [](const auto& area) { return area->answer.limits_id(); };
  return (!one->at.area || one->at.area->state().modes == other->at.area->state().modes) &&
         std::ranges::equal(one.others(), other.others(), {}, id_of, id_of);
}

bool is_near(const CheckedPoint& past) {
  return past && !past.any(&Answer::has_shifted);
}

struct Trial {
  std::vector<CheckedPoint> next;  ///< Each with one plant switched that would break a rule.
  Candidate found;
};

class Switchback {
 public:
  Switchback(Coordinator& coordinator, CheckedPoint before_nose, double share)
      : coordinator_(coordinator), share_(share), known_{std::move(before_nose)} {}

  Task<Candidate> run() {
    Candidate nearest;
    for (std::size_t tried = 0; !is_near(nearest.point) && tried < known_.size() && coordinator_.has_budget();) {
      std::vector<Job<Trial>> jobs;
      std::ranges::stable_sort(known_ | std::views::drop(tried), {},
                               [this](const CheckedPoint& point) { return step_from(point); });
      for (; tried < known_.size() && std::ssize(jobs) < continuation::switchback_breadth; ++tried) {
        jobs.emplace_back([this, tried](Coordinator& each) { return attempt(each, known_[tried]); });
      }
      const std::vector<Trial> trials = co_await in_parallel(coordinator_, std::move(jobs));
      for (const Trial& trial : trials) {
        nearest = distance_of(trial.found) < distance_of(nearest) ? trial.found : nearest;
        std::ranges::for_each(trial.next, [this](const CheckedPoint& point) { note(point); });
      }
    }
    co_return nearest;
  }

 private:
  [[nodiscard]] double distance_of(const Candidate& candidate) const {
    if (!candidate.point || candidate.point.any(&Answer::has_jumped)) {
      return std::numeric_limits<double>::infinity();
    }
    return distance_between(known_.front()->at, candidate.point->at) +
           (is_near(candidate.point) ? 0 : continuation::longest_switchback);
  }

  [[nodiscard]] double step_from(const CheckedPoint& point) const {
    return point->length_of(share_ - point->at.parameter);
  }

  void note(const CheckedPoint& point) {
    const auto is_same = [&](const CheckedPoint& known) { return has_same_limits(known, point); };
    if (point && std::isfinite(point->distance) && std::ranges::none_of(known_, is_same)) {
      known_.push_back(point);
    }
  }

  Task<Trial> attempt(Coordinator& coordinator, CheckedPoint point) const {
    Trial trial;
    const CheckedPoint probed = co_await coordinator.predict_limits(point.point, share_);
    if (probed && !probed.any(&Answer::would_switch)) {
      if (step_from(point) < 2 * continuation::longest_switchback) {
        trial.found = co_await solve_briefly(coordinator, point, share_, rough_tolerance);
      }
      co_return trial;
    }
    std::vector<Job<CheckedPoint>> jobs;
    for (std::size_t party = 0; probed && party <= probed.others().size(); ++party) {
      const bool would_switch =
          (party < probed.others().size() ? probed.others()[party]->answer : probed.own).would_switch();
      for (int choice = 0; would_switch && choice < 4; ++choice) {
        jobs.emplace_back([&, party, choice](Coordinator& each) {
          return each.predict_limits(probed.point, share_, PlantSwitch{party, 1 + choice / 2, choice % 2 == 1});
        });
      }
    }
    trial.next = co_await in_parallel(coordinator, std::move(jobs));
    co_return trial;
  }

  Coordinator& coordinator_;
  double share_;
  std::vector<CheckedPoint> known_;  ///< All at the same voltages, each in other limit states.
};

}  // namespace

Task<CheckedPoint> pass_in_lockstep(Coordinator& coordinator, CurveEnd end, bool searches) {
  const CheckedPoint& turn = end.furthest();
  const double share = std::min(1.0, turn->nearest_parameter() + continuation::switchback_share);
  coordinator.set_budget(coordinator.exchanges() + continuation::switchback_exchanges);
  const Job<Stretch> go_round = [&](Coordinator& each) -> Task<Stretch> {
    if (!end.has_turn()) {
      co_return Stretch{};
    }
    co_return co_await follow_round_turn(each, end, rough_tolerance, share);
  };
  Candidate nearest;
  const Job<Stretch> search = [&](Coordinator& each) -> Task<Stretch> {
    if (searches) {
      const bool is_flat = turn->top_speed() < continuation::least_believed_tangent;
      const bool is_steep = end.last->top_speed() > continuation::steep_tangent;
      const Extent usual = is_steep ? continuation::search_extent : continuation::switchback_extent;
      each.limit_search(is_flat ? continuation::flat_switchback_extent : usual);
      Switchback switchback(each, turn, share);
      nearest = co_await switchback.run();
    }
    co_return Stretch{};
  };
  // A curve that runs far back in the share can pass by a nearer state.
  const std::function<bool(const Stretch&)> suffices = [&](const Stretch& round) {
    return round.has_arrived && is_near(round.end.last) && std::ranges::all_of(round.passed, [&](const auto& point) {
             return point->at.parameter >= end.share() - continuation::margin_resolution / 4;
           });
  };
  std::vector<Job<Stretch>> jobs{go_round, search};
  const std::vector<Stretch> ways = co_await in_parallel(coordinator, std::move(jobs), suffices);
  const Stretch& round = ways.front();
  co_return !suffices(round) && (is_near(nearest.point) || !round.has_arrived) ? nearest.point : round.end.last;
}

}  // namespace tieline::solver
