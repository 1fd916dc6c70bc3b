#pragma once

// One island's curve from the base case through an outage. What was lost or went dark is replaced by the powers that it
// exchanged with the surviving buses, and the share is how much of those has been taken away.

#include <functional>
#include <optional>
#include <span>

#include "solver_support/root_grade.hpp"
#include "solver_support/tracer.hpp"

namespace tieline::solver::testing {

constexpr double usual_step_pu = 0.005;

/// Past the end of their headroom the units all move on, so that a nose can be told from a shortfall.
class ExactCurve {
 public:
  /// `start` holds at share 0, with each bus's sources making `made`.
  ExactCurve(const Island& island, CentralState start, std::span<const Phasor> made, double step_pu = usual_step_pu);
  ExactCurve(const ExactCurve&) = delete;
  ExactCurve& operator=(const ExactCurve&) = delete;

  Tracer::End advance(double goal, double widest_turn_pu) { return tracer_->advance(goal, widest_turn_pu); }
  /// Goes on from a legal state within `distance_pu` of `from` and just past its share, if other limit states give one.
  /// It tries those of the plants that stop the curve, and of those that their switching would upset.
  bool jump(const Point& from, double distance_pu);
  /// Tries thousands of limit states at `share`, those that come nearest to the rules first, until `is_wanted` takes a
  /// legal one.
  bool search(const Point& from, double share, const std::function<bool(const CentralState&)>& is_wanted);

  [[nodiscard]] const Tracer& tracer() const { return *tracer_; }
  [[nodiscard]] const CentralState& start() const { return start_; }
  [[nodiscard]] CentralState state_at(const Point& point) const;
  [[nodiscard]] CentralState state() const { return state_at(tracer_->point()); }
  /// At a lone bus whose plant is at a limit any voltage holds, so the curve starts with a leap to the setpoint.
  [[nodiscard]] bool starts_with_leap() const { return starts_with_leap_; }
  [[nodiscard]] int size() const { return equations_.size(); }

 private:
  void leap_if_vertical();
  /// At the point that was solved last: each gap that is past its end, with its node. The worst comes first.
  [[nodiscard]] std::vector<std::pair<double, int>> breaches() const;

  CentralState start_;
  IslandEquations equations_;
  double step_pu_;
  bool starts_with_leap_ = false;
  std::optional<Tracer> tracer_;
};

/// The base solution in the network after an outage, and by bus what the surviving sources made in it.
struct OutageStart {
  /// `outputs` is by source.
  OutageStart(const grid::Grid& after, const WholeNetwork& network, const CentralState& base,
              std::span<const Phasor> outputs);

  CentralState state;
  std::vector<Phasor> made;
};

/// A base case's root at the end of the curve from lighter loads and outputs.
std::optional<Root> root_by_loading(const Island& island);

}  // namespace tieline::solver::testing
