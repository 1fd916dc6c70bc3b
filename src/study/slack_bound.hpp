#pragma once

// An area's export bends wherever the shared slack takes one of its units to a limit. A center that could move the
// slack at will would therefore read off its neighbours' units. So its changes and its forecast may take the slack only
// a little beyond where the same study takes it without them, or as far as no further unit of a neighbour reaches a
// limit. A shortfall tells where their headroom ends, so it counts as going that far. The changes of the studies that
// it is `with` count as its own, or centers could take turns.

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "grid/model/model.hpp"
#include "proto/results.pb.h"
#include "study/inputs.hpp"
#include "study/study.hpp"

namespace tieline::study {

/// As a share of each unit's PMAX.
inline constexpr double widest_slack_move = 1.0 / 16;

struct SlackSpan {
  double least = 0;
  double most = 0;

  void add(double slack) { *this = {std::min(least, slack), std::max(most, slack)}; }
  [[nodiscard]] bool contains(double slack) const { return slack >= least && slack <= most; }
};

/// Says, to a factor of two, how far the slack can go before another of these units reaches a limit.
void declare_plain_span(const grid::Grid& at_snapshot, peer::JoinedStudy& joined);
/// What all of `others` have declared. Within it, there is nothing more to see of them.
SlackSpan plain_span(const std::vector<const peer::JoinedStudy*>& others);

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

/// What may show too much of the neighbours in a study with this center's changes.
class BeyondBound {
 public:
  /// The study is done, or its base case has no solution.
  BeyondBound(const center::StudyOutcome& outcome, std::shared_ptr<const Inputs> own, SlackSpan plain);

  /// For a study with no solution that has layers: what they alone do, since this center knows only its own changes.
  void stand_on(const center::StudyOutcome::Balance& layers) { beneath_ = layers; }
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  /// Drops what is near enough to the outcome of an order from `without_changes`.
  void compare(const center::StudyOutcome& usual);

  [[nodiscard]] bool is_empty() const { return !is_refused_ && base_slacks_.empty() && !has_outages(); }
  [[nodiscard]] bool has_outages() const { return !outage_slacks_.empty() || !shortfalls_.empty(); }
  /// Of outages, by key.
  [[nodiscard]] std::set<std::uint64_t> stages() const;
  /// The study's outcome without all that is left.
  [[nodiscard]] center::StudyOutcome withhold(center::StudyOutcome outcome) const;

 private:
  [[nodiscard]] SlackSpan allowed_around(const SlackSpan& usual) const;
  [[nodiscard]] bool is_made_up_for(const center::StudyOutcome::Balance& usual) const;

  std::shared_ptr<const Inputs> own_;
  SlackSpan plain_;
  bool is_refused_;
  bool has_been_compared_ = false;
  std::optional<center::StudyOutcome::Balance> beneath_;
  std::vector<double> base_slacks_;
  std::vector<OutageSlack> outage_slacks_;
  std::set<std::uint64_t> shortfalls_;  ///< By the key of the stage.
};

/// The outcome of a study whose base case is beyond the bound.
center::StudyOutcome moved_too_far();
/// The outcome of a study that is done, with these stages of outages left undetermined.
center::StudyOutcome without_stages(center::StudyOutcome outcome, const std::set<std::uint64_t>& stages);

/// The same study, unshared, with no changes and without this center's forecast.
center::StudyOrder without_changes(center::StudyOrder order, bool with_outages);
center::StudyOutcome::Balance balance_of(const Inputs& own, const center::AreaResults& results,
                                         const peer::BaseResult& base,
                                         const solver::PerCenter<peer::Equivalent>& others);

}  // namespace tieline::study
