#pragma once

// An area's export bends wherever the shared slack takes one of its units to a limit. A center that could move the
// slack at will would therefore read off its neighbours' units. So its changes and its forecast may take the slack only
// a little beyond where the same study takes it without them, or as far as no further unit of a neighbour reaches a
// limit.

#include <algorithm>
#include <map>
#include <vector>

#include "grid/model/model.hpp"
#include "proto/results.pb.h"
#include "study/study.hpp"

namespace tieline::study {

/// As a share of each unit's PMAX.
inline constexpr double widest_slack_move = 1.0 / 16;

/// How far a study takes the slack in the islands that this center shares with others.
struct SlackReach {
  struct Span {
    double least = 0;
    double most = 0;

    void add(double slack) { *this = {std::min(least, slack), std::max(most, slack)}; }
    [[nodiscard]] bool is_near(const Span& usual, const Span& plain) const {
      return least >= std::min(usual.least - widest_slack_move, plain.least) &&
             most <= std::max(usual.most + widest_slack_move, plain.most);
    }
  };

  Span base_case;
  Span outages;

  /// Within `plain`, there is nothing more to see of the neighbours.
  [[nodiscard]] bool is_near(const SlackReach& usual, const Span& plain) const {
    return base_case.is_near(usual.base_case, plain) && outages.is_near(usual.outages, plain);
  }
};

/// Says, to a factor of two, how far the slack can go before another of these units reaches a limit.
void declare_plain_span(const grid::Grid& at_snapshot, peer::JoinedStudy& joined);
/// What all of `others` have declared.
SlackReach::Span plain_span(const std::vector<const peer::JoinedStudy*>& others);

/// By island, of those that this center shares with others.
std::map<std::uint32_t, double> shared_base_slacks(const center::AreaResults& results);

/// One stage of an outage, in an island that this center shares with others.
struct OutageSlack {
  std::uint64_t key = 0;
  std::uint32_t island = 0;
  double slack = 0;
  bool is_solved = false;
};
std::vector<OutageSlack> outage_slacks(const center::AreaResults& results, const std::string& states,
                                       const peer::Assessment& assessment);

/// Of a study that is done.
SlackReach slack_reach(const Outcome& outcome, bool with_outages);
/// The same study, with this center as it is in the snapshot.
Order without_own_changes(const center::StudyOrder& order, bool with_outages);

}  // namespace tieline::study
