#pragma once

// Each end of an area's range of slack is one unit's headroom over its PMAX, and an exact quotient gives away both. So
// an area tells only the power of two inside each end. Within the widest of those the equations are the true ones, and
// nearly every solve stays there. One that comes near an end asks for that end more closely, and begins again.

#include <atomic>
#include <optional>
#include <utility>
#include <vector>

#include "proto/solve.pb.h"
#include "solver/controls/slack.hpp"

namespace tieline::solver {

/// What an area tells of its range. If `asked_end` is one of its coarse ends, it gives that one closely.
peer::SlackRange told_slack_range(const Network& network, std::optional<double> asked_end = {});

/// Which ends of its island's range a driver needs closely. That lasts when its solve begins again.
class SlackEnds {
 public:
  /// The solve is about to go to `slack`. If that is near a coarse end of `range`, it `must_restart`. Several
  /// threads may call these two.
  void note(const SlackRange& range, double slack);
  [[nodiscard]] bool must_restart() const { return std::atomic_ref(must_restart_); }
  [[nodiscard]] bool wants_most() const { return wants_most_; }
  /// Gives false if it need not.
  bool restart() { return std::exchange(must_restart_, false); }
  /// Those ends of a coarse range that the areas must be asked for.
  [[nodiscard]] std::vector<double> wanted_of(const SlackRange& range) const;

 private:
  bool wants_least_ = false;
  bool wants_most_ = false;
  mutable bool must_restart_ = false;
};

}  // namespace tieline::solver
