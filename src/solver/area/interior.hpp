#pragma once

// One area's equations at one state, and Newton's method on them with the X-nodes and the slack given.

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "proto/peer.pb.h"
#include "solver/area/equations.hpp"
#include "solver/area/limits.hpp"

namespace tieline::solver {

/// What stays the same along a path.
struct Problem {
  std::shared_ptr<const Layout> layout;
  std::shared_ptr<const Network> network;
  State start;
  peer::Scope scope;
  std::optional<Node> anchor;  ///< Set when the area is the whole island and has no live half.
  double tolerance_pu = 0;
  double anchor_allowance_pu = 0;  ///< Active power that may be missing at the anchor, beyond the tolerance.
  /// By bus, or empty. These injections make `start` a solution, and the ramp takes them away.
  std::vector<Complex> relief;
  /// If set, the ramp goes through these networks instead.
  std::function<Network(double ramp)> ramped;
  int base_sign = 0;  ///< In an outage: of the determinant at the base solution.
};

/// The Jacobian's factors, and where they were taken.
struct Tangent {
  std::shared_ptr<const BorderedLu> factors;
  std::shared_ptr<const State> state;
};

/// A distance between states is the largest change of a magnitude or of the angle across a line. Steps longer than the
/// first cannot be trusted, and one more step after one shorter than the second is good enough to judge the limits by.
inline constexpr double longest_stride = 0.5;
inline constexpr double near_stride = 0.03;

class Interior {
 public:
  /// At the start, not yet evaluated. If that is a solution, its `tangent` may be known.
  explicit Interior(std::shared_ptr<const Problem> problem, Tangent tangent = {});

  [[nodiscard]] const Problem& problem() const { return *problem_; }
  [[nodiscard]] const Network& network() const { return *network_; }
  [[nodiscard]] std::span<const int> ties() const { return ties_; }
  [[nodiscard]] const State& state() const { return state_; }
  [[nodiscard]] double excess() const { return excess_; }
  [[nodiscard]] double ramp() const { return ramp_; }
  [[nodiscard]] std::uint32_t mode_label() const { return label_; }
  [[nodiscard]] double distance_from(const State& earlier) const;

  /// Steps as the move says, and gives the step's distance. The ramp and the modes stay.
  double follow(const peer::Move& move);
  /// `step` is by node, and only the buses take it.
  void take(std::span<const Pair> step, double length);
  void set_ramp(double ramp);
  /// From now on each plant droops about what it makes now.
  void set_droop(double over_range_pu);
  /// Must follow any of the last four, before what is below.
  void evaluate();

  [[nodiscard]] std::span<const Complex> voltages() const { return voltages_; }
  /// By node: F.
  [[nodiscard]] const std::vector<Pair>& residuals() const { return residuals_; }
  /// The largest at a bus.
  [[nodiscard]] double residual_pu() const { return residual_pu_; }
  [[nodiscard]] bool is_balanced() const { return residual_pu_ < tolerance_pu_; }
  [[nodiscard]] bool is_sane() const;
  [[nodiscard]] std::vector<Breach> breaches() const { return find_breaches(*network_, state_, powers_); }
  /// False if no mode has changed.
  bool switch_modes(double share, peer::Move::Resort resort);
  bool converge(bool switching);
  /// Goes to the move's X-node voltages, slack and ramp, and converges there with the modes as they are.
  bool solve_at(const peer::Move& move);

  /// Empty when the equations have changed since they were last factored.
  [[nodiscard]] const Tangent& tangent() const { return tangent_; }
  void refactor();
  void drop_tangent() { tangent_ = {}; }
  /// The buses' step that changes their residuals by `side` while the X-nodes stand still. Both are by node.
  [[nodiscard]] std::vector<Pair> response(std::vector<Pair> side) const;

 private:
  [[nodiscard]] std::vector<Pair> newton_side(double length) const;
  void add_slack_step(const peer::Move& move, std::span<Pair> side) const;
  [[nodiscard]] double stride_of(std::span<const Pair> step) const;
  void find_residuals();

  std::shared_ptr<const Problem> problem_;
  std::shared_ptr<const Network> network_;
  std::vector<int> ties_;  ///< The live ones.
  double stiffness_pu_ = 0;
  double tolerance_pu_ = 0;
  State state_;
  double excess_ = 0;
  double ramp_ = 1;
  bool undivided_ = false;
  std::uint32_t label_ = 0;

  std::vector<Complex> voltages_;
  std::vector<Complex> powers_;  ///< By node: S, less the relief.
  std::vector<Pair> residuals_;
  double residual_pu_ = 0;
  Tangent tangent_;
};

}  // namespace tieline::solver
