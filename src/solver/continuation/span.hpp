#pragma once

// Most outages hardly bend the other areas' equations. Then only the driver's own area needs many links, and one over
// the whole *span* does for each of the others. At the waypoints between, their equivalents at the span's start stand
// for them, and their true equations at its end show what that has missed.

#include "solver/continuation/link.hpp"

namespace tieline::solver {

class Span {
 public:
  /// Seeks a waypoint about halfway between two. It is not trusted.
  using Finder = std::function<CurvePoint(const CurvePoint&, const CurvePoint&)>;

  /// The waypoints have the equivalents of `from`, and the last is where those expect the end. The links before that
  /// are tested at once, so that the waypoints' factors need not be kept while the other areas answer.
  /// If they are of a vicinity, `near_from` is the start in that.
  Span(const Parties& parties, CheckedPoint from, std::vector<CurvePoint> waypoints, Finder find,
       CurvePoint near_from = {});

  /// Whether it links its start to that state. That takes one exchange, and can be asked once.
  Task<bool> leads_to(Coordinator& coordinator, CheckedPoint to);

 private:
  struct Section {
    OwnLink link;
    double error_pu = 0;  ///< Of its end, against the equivalents.
    double speed = 0;
  };
  using Sections = std::vector<Section>;

  /// None if they are not linked.
  [[nodiscard]] Sections sections_between(const CurvePoint& from, const CurvePoint& to, int halvings) const;
  [[nodiscard]] bool is_legal(const Linearisation& point) const;
  [[nodiscard]] bool lies_between_ends(const Linearisation& point) const;
  [[nodiscard]] bool keeps_rim_between_ends(const Linearisation& point) const;
  [[nodiscard]] bool has_right_equivalents() const;
  [[nodiscard]] double share() const { return expected_->at.parameter - from_->at.parameter; }
  Task<bool> holds_elsewhere(Coordinator& coordinator, std::vector<double> error) const;

  const Parties& parties_;
  CheckedPoint from_;
  CheckedPoint to_;
  CurvePoint near_from_;  ///< Like the next, of the same buses as the waypoints.
  CurvePoint near_to_;
  CurvePoint expected_;
  CurvePoint last_;  ///< Where the sections end. Null if one has failed.
  Finder find_;
  Sections sections_;
};

}  // namespace tieline::solver
