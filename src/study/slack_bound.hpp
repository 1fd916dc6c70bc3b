#pragma once

// An area's export bends wherever the shared slack takes one of its units to a limit. A center that could move the
// slack at will would therefore read off its neighbours' units.
//
// So in another center's study, an area answers as it is only within a span of the slack, which it works out for
// itself. Its units have no limits beyond that, so no flow, reason or time depends on those. A state out there is not
// the true one: the area says so, and nobody shows it.

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "solver/area_solver.hpp"
#include "study/inputs.hpp"
#include "study/last_solution.hpp"
#include "study/slacks.hpp"

namespace tieline::study {

/// Beyond what a solution has shown, as a share of each unit's PMAX.
inline constexpr double widest_slack_move = 1.0 / 16;

struct SlackSpan {
  double least = 0;
  double most = 0;

  void add(double slack) { *this = {std::min(least, slack), std::max(most, slack)}; }
  [[nodiscard]] bool contains(double slack) const { return slack >= least && slack <= most; }
};

/// One center's, in one study.
class SlackBound {
 public:
  /// `solution` is that of the study's snapshot, or else the latest. `stated` are the center's readings and its
  /// forecast. The `studied` inputs also have the changes of shared studies, which widen nothing, or centers could take
  /// turns.
  SlackBound(const LastSolution& solution, const solver::ChosenOutages& outages, const Inputs& stated,
             const Inputs& studied);

  /// Takes the limits beyond the span from the units of the `studied` area.
  void hide_limits(grid::Grid& area) const;
  void declare(peer::JoinedStudy& joined) const;

  /// Of the islands whose units may lack limits.
  [[nodiscard]] IslandSlacks watched_in(const google::protobuf::RepeatedPtrField<center::IslandState>& islands) const;
  /// `islands` are the center's parts of `base`.
  [[nodiscard]] bool allows_base_case(CenterId center, const peer::BaseResult& base,
                                      const google::protobuf::RepeatedPtrField<center::IslandState>& islands) const;
  [[nodiscard]] bool allows_outage(double slack) const { return outages_.contains(slack); }

  /// At the asker, of a base case that has diverged: by the schedules alone, its slack lies beyond another's span.
  [[nodiscard]] bool is_unbalanced(const Inputs& studied, const std::vector<peer::BaseSpan>& others) const;

 private:
  SlackSpan base_case_;
  SlackSpan outages_;  ///< It has the other within it.
  /// The solution has a shortfall, which a study must be able to show again. So the units keep all their limits.
  bool needs_whole_headroom_ = false;
  std::vector<bool> is_apart_;                  ///< By bus: it reaches no tie, so no other center moves its slack.
  std::optional<double> published_surplus_mw_;  ///< As in OwnNetwork.
  SlackSpan surplus_mw_;                        ///< At the ends of the base case's span.
};

}  // namespace tieline::study
