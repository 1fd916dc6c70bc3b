#include "solver/continuation/switchback.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "solver/constants.hpp"
#include "solver/continuation/jobs.hpp"
#include "solver/continuation/lockstep.hpp"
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

bool is_connected(const Verdict& past) {
  return past.point && !past.point.any(&Answer::has_shifted);
}

struct Trial {
  std::vector<CheckedPoint> next;  ///< Each with one plant switched that would break a rule.
  Verdict found;
};

class Switchback {
 public:
  Switchback(Coordinator& coordinator, CheckedPoint before_nose, double share)
      : coordinator_(coordinator), share_(share), known_{std::move(before_nose)} {}

  Task<Verdict> run() {
    Verdict nearest;
    for (std::size_t tried = 0; !is_connected(nearest) && tried < known_.size() && coordinator_.has_budget();) {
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
  [[nodiscard]] double distance_of(const Verdict& verdict) const {
    if (!verdict.point || verdict.point.any(&Answer::has_jumped)) {
      return std::numeric_limits<double>::infinity();
    }
    return distance_between(known_.front()->at, verdict.point->at) +
           (is_connected(verdict) ? 0 : continuation::longest_switchback);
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

double slack_of(const std::vector<double>& boundary) {
  return boundary.rbegin()[1];
}

/// The equations go on past the headroom, where no network does, so a leap of the slack to there passes no nose.
bool leaps_past_headroom(const Verdict& nose, const Verdict& past) {
  const double leap = slack_of(past.point->at.boundary) - slack_of(nose.furthest->at.boundary);
  return past.reason == peer::REASON_SHORTFALL && nose.reason == peer::REASON_COLLAPSE &&
         std::abs(leap) > continuation::longest_slack_switchback;
}

}  // namespace

Task<CheckedPoint> pass_in_lockstep(Coordinator& coordinator, Verdict verdict, bool searches) {
  const double share = std::min(1.0, verdict.furthest->nearest_parameter() + continuation::switchback_share);
  coordinator.set_budget(std::min(coordinator.exchanges() + continuation::switchback_exchanges, coordinator.budget()));
  const Job<WayRound> go_round = [&](Coordinator& each) -> Task<WayRound> {
    if (verdict.reason == peer::REASON_UNDETERMINED) {
      co_return WayRound{};
    }
    co_return co_await follow_round_nose(each, verdict, rough_tolerance, share);
  };
  Verdict nearest;
  const Job<WayRound> search = [&](Coordinator& each) -> Task<WayRound> {
    if (searches) {
      const bool is_flat = verdict.furthest->top_speed() < continuation::least_believed_tangent;
      each.limit_search(is_flat ? continuation::flat_switchback_extent : continuation::switchback_extent);
      Switchback switchback(each, verdict.furthest, share);
      nearest = co_await switchback.run();
    }
    co_return WayRound{};
  };
  // A curve that runs far back in the share can pass by a nearer state.
  const std::function<bool(const WayRound&)> suffices = [&](const WayRound& round) {
    return is_connected(round.past) && round.least_share >= verdict.margin - continuation::margin_resolution / 4;
  };
  std::vector<Job<WayRound>> jobs{go_round, search};
  const std::vector<WayRound> ways = co_await in_parallel(coordinator, std::move(jobs), suffices);
  const WayRound& round = ways.front();
  const Verdict& past = !suffices(round) && (is_connected(nearest) || !round.past.point) ? nearest : round.past;
  co_return past.point && !leaps_past_headroom(verdict, past) ? past.point : CheckedPoint{};
}

}  // namespace tieline::solver
