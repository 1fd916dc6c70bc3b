#include <cmath>

#include "solver/constants.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/relaxation.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;
using Start = peer::PathStart;

constexpr Tolerance base_tolerance{continuation::base_tie_tolerance_pu, continuation::last_boundary_step};

bool is_on_upper_branch(const CheckedPoint& root) {
  return !root.any(&Answer::falls_with_set_points) && equivalents_at(root->at).rises_with_set_points();
}

/// The conductor sees only the X-nodes, and the lower of two roots may show at none of them.
float sag_of(const CheckedPoint& root) {
  float sag = root.own.sag();
  for (const auto& area : root.others()) {
    sag = std::max(sag, area->answer.sag());
  }
  return sag;
}

double rank_as_base_case(const Verdict& verdict) {
  const float sag = sag_of(verdict.point);
  const double rank = rank_of(verdict, is_on_upper_branch(verdict.point));
  return sag > 0 ? std::min(rank, 1.0) - sag : rank;
}

/// The areas whose ties the snapshot moves most, against the state that the path starts from: in active power alone for
/// a shortfall.
std::vector<CenterId> most_changed(const Parties& parties, const CheckedPoint& start, bool is_shortfall) {
  std::vector<double> changes;
  for (const auto& area : start.others()) {
    Complex sum;
    for (int row = 0; row < area->answer.by_share_size(); row += 2) {
      sum += Complex(area->answer.by_share(row), area->answer.by_share(row + 1));
    }
    changes.push_back(is_shortfall ? std::abs(sum.real()) : std::abs(sum));
  }
  const double least = changes.empty() ? 0 : continuation::giving_way_share * std::ranges::max(changes);
  std::vector<CenterId> centers;
  for (std::size_t party = 0; party < changes.size(); ++party) {
    if (changes[party] >= least) {
      centers.push_back(parties.others[party].center);
    }
  }
  return centers;
}

class BaseCase {
 public:
  BaseCase(Channel& channel, const IslandProblem& problem)
      : problem_(problem), coordinator_(channel, problem.parties, {}) {}

  Task<Verdict> solve() {
    // Most snapshots are so near the last solution that Newton's method can start at the end of the curve.
    if (Position end = problem_.start(Start::LAST_SOLUTION); !end.area) {
      end.parameter = end.boundary.back() = 1;
      co_await follow_from(std::move(end), false, base_tolerance);
    }
    if (!is_settled()) {
      starts_.push_back(co_await follow_from(problem_.start(Start::LAST_SOLUTION), false, base_tolerance));
    }
    // If a root from that start is in doubt, the relaxation mostly finds it again, and no load is the better witness.
    const bool relaxes_first = problem_.is_small || !best_.is_root();
    if (!is_settled() && relaxes_first) {
      co_await relax_from(starts_.front());
    }
    if (!is_settled()) {
      co_await follow_from_no_load();
    }
    if (!is_settled() && !relaxes_first && !last_.is_root()) {
      co_await relax_from(starts_.front());
    }
    if (problem_.is_small && !is_settled()) {
      co_await fall_back(
          std::max(continuation::lockstep_exchanges - coordinator_.exchanges(), continuation::base_fallback_exchanges));
    } else if (problem_.is_small && sag_of(best_.point) > 0) {
      co_await fall_back(continuation::brief_search_exchanges);
    }
    if (best_.reason == peer::REASON_NONE && !best_.is_concluded()) {
      best_.point = co_await coordinator_.conclude(best_.point);
    }
    if (best_.reason != peer::REASON_NONE || !has_concluded(best_, base_tolerance)) {
      co_return refusal();
    }
    co_return best_;
  }

 private:
  /// A large network takes any root on the upper branch. A small one can afford to look further, unless it is ordinary.
  [[nodiscard]] bool is_settled() const {
    if (!best_.is_root()) {
      return false;
    }
    return problem_.is_small ? rank_of(best_, is_on_upper_branch(best_.point)) >= 1
                             : !best_.point.any(&Answer::implausible) && is_on_upper_branch(best_.point);
  }

  void consider(Verdict verdict) {
    ran_out_ = ran_out_ || verdict.reason == peer::REASON_SHORTFALL;
    if (verdict.is_root() && (!best_.is_root() || rank_as_base_case(verdict) > rank_as_base_case(best_))) {
      best_ = std::move(verdict);
    }
  }

  /// Gives the start, and leaves the verdict in `last_`.
  Task<CheckedPoint> follow_from(Position position, bool restarts, Tolerance tolerance) {
    coordinator_.set_budget(coordinator_.exchanges() + continuation::base_path_exchanges);
    CheckedPoint start = co_await coordinator_.begin(std::move(position), restarts);
    last_ = {};
    const bool is_guide = restarts || tolerance.step != base_tolerance.step ||
                          (start && start->length_of(1 - start->at.parameter) < continuation::farthest_start);
    if (start && is_guide) {
      last_ = co_await follow_curve(coordinator_, start, tolerance);
    }
    if (folded_.empty() && starts_.empty()) {
      folded_ = last_.folded;
    }
    if (tolerance.step == base_tolerance.step) {
      consider(last_);
    }
    co_return start;
  }

  /// First with all units sharing the imbalance: losses grow with the square of the load, and one
  /// reference bus could not take the difference on the way.
  Task<bool> follow_from_no_load() {
    co_await follow_from(problem_.start(Start::NO_LOAD), false, rough_tolerance);
    if (last_.is_root()) {
      starts_.push_back(co_await follow_from(last_.point->at, true, base_tolerance));
    }
    co_return true;
  }

  Task<bool> relax_from(CheckedPoint start) {
    if (start) {
      coordinator_.set_budget(coordinator_.exchanges() + relaxation::most_exchanges);
      consider(co_await relax(coordinator_, std::move(start), base_tolerance));
    }
    co_return true;
  }

  Task<bool> fall_back(int exchanges) {
    coordinator_.set_budget(coordinator_.exchanges() + exchanges);
    std::vector<CheckedPoint> starts(1);
    starts[0] = co_await coordinator_.begin(problem_.start(Start::MODEL));
    starts.insert(starts.end(), starts_.rbegin(), starts_.rend());
    std::erase_if(starts, [](const CheckedPoint& start) { return !start; });
    if (!starts.empty()) {
      const Search search{.starts = std::move(starts),
                          .attempts = continuation::switching_attempts,
                          .tolerance = base_tolerance,
                          .rank = rank_as_base_case,
                          .drawing_exchanges = continuation::drawing_exchanges};
      consider(co_await switch_between_solves(coordinator_, search));
    }
    co_return true;
  }

  [[nodiscard]] Verdict refusal() const {
    Verdict verdict{ran_out_ ? peer::REASON_SHORTFALL : peer::REASON_DIVERGED};
    if (!starts_.empty() && starts_.front()) {
      verdict.suspects = most_changed(*problem_.parties, starts_.front(), ran_out_);
    }
    if (!ran_out_ && !folded_.empty()) {
      // An area may also fold because its neighbour drags it down, so those whose own data moved come first.
      std::erase_if(verdict.suspects, [this](CenterId center) { return std::ranges::count(folded_, center) == 0; });
      verdict.suspects = verdict.suspects.empty() ? folded_ : verdict.suspects;
      sort_unique(verdict.suspects);
    }
    return verdict;
  }

  const IslandProblem& problem_;
  Coordinator coordinator_;
  std::vector<CheckedPoint> starts_;
  Verdict last_;
  Verdict best_;
  bool ran_out_ = false;
  std::vector<CenterId> folded_;
};

}  // namespace

Task<Verdict> solve_base_case(Channel& channel, const IslandProblem& problem) {
  BaseCase base_case(channel, problem);
  co_return co_await base_case.solve();
}

}  // namespace tieline::solver
