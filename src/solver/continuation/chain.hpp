#pragma once

// The part of an outage's curve that has been shown: legal states from the start on, each linked to the next. Searches
// offer states, and only link.hpp lets the chain grow.

#include "solver/continuation/jobs.hpp"
#include "solver/continuation/span.hpp"

namespace tieline::solver {

/// Every area is in balance and obeys the limit rules, and the ties are so nearly in balance that the point stands for
/// a state of its share.
bool is_on_curve(const CheckedPoint& point);

/// Seeks states that cut the way between two in about equal parts: one, or up to three if halving it will not do.
/// They are not trusted, and may be null.
using StateFinder =
    std::function<Task<std::vector<CheckedPoint>>(Coordinator&, CheckedPoint from, CheckedPoint to, bool was_cut)>;

/// A way to a state that spares the other areas its waypoints.
struct Shortcut {
  std::shared_ptr<Span> span;                ///< Null if there is none.
  Job<std::vector<CheckedPoint>> check_all;  ///< Gives the waypoints' states, if it fails.
};

class Chain {
 public:
  explicit Chain(CheckedPoint start) : states_{std::move(start)} {}

  [[nodiscard]] const CheckedPoint& start() const { return states_.front(); }
  [[nodiscard]] const CheckedPoint& end() const { return states_.back(); }
  [[nodiscard]] std::span<const CheckedPoint> states() const { return states_; }
  [[nodiscard]] double share() const { return end()->at.parameter; }
  /// Some state has units past their headroom. No grid gets any further.
  [[nodiscard]] bool passes_headroom() const;

  /// Grows through `states` in their order, as far as the links hold, and says whether all do. Those are tested side by
  /// side. One that fails is halved at a state that `find` gives, up to `most_halvings` times. The `shortcut`
  /// leads to the first.
  Task<bool> extend(Coordinator& coordinator, std::vector<CheckedPoint> states, StateFinder find, int most_halvings,
                    Shortcut shortcut = {});
  /// Drops the states beyond that share, but never the start.
  void cut_at(double share);
  /// Drops the last states, as long as they are rough or have spared some area. The plants of those may stand at the
  /// wrong limits, and then no link or step leads on from them, however short. False if there is none.
  bool cut_rough();

 private:
  std::vector<CheckedPoint> states_;
};

}  // namespace tieline::solver
