#pragma once

// One area on its way to a solution. A conductor's moves take it from point to point, and the same moves from the same
// start always reach the same point.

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
  /// By bus, or empty. These injections make `start` a solution, and the ramp takes them away.
  std::vector<Complex> relief;
  /// If set, the ramp goes through these networks instead.
  std::function<Network(double ramp)> ramped;
};

/// The Jacobian's factors, and where they were taken.
struct Tangent {
  std::shared_ptr<const BorderedLu> factors;
  std::shared_ptr<const State> state;
};

class Point {
 public:
  /// The start. If it is a solution, its `tangent` and `jacobian` may be known.
  explicit Point(std::shared_ptr<const Problem> problem, Tangent tangent = {},
                 std::shared_ptr<const peer::Jacobian> jacobian = {});

  /// The start, evaluated as it is.
  static Point at_start(std::shared_ptr<const Problem> problem);

  [[nodiscard]] Point after(const peer::Move& move) const;

  /// Everything but what only a final answer has.
  [[nodiscard]] peer::NewtonAnswer answer(std::uint64_t known_jacobian) const;
  /// The true equations of the whole problem hold here, and so do the limit rules.
  [[nodiscard]] bool is_solution() const;

  [[nodiscard]] const Problem& problem() const { return *problem_; }
  [[nodiscard]] const State& state() const { return state_; }
  [[nodiscard]] std::span<const Complex> voltages() const { return voltages_; }
  /// The largest change from `earlier` of a magnitude or of the angle across a line.
  [[nodiscard]] double distance_from(const State& earlier) const;
  /// Roughly, and with the factors only if it does not share them with `parent`.
  [[nodiscard]] std::size_t bytes_beyond(const Point& parent) const;

  /// Goes to the move's X-node voltages, slack and ramp, and solves the interior there with the modes as they are.
  bool solve_interior(const peer::Move& move);

  /// If the area is near a resonance, moves its interior along that until the sum of the flows into the half ties,
  /// times `weights` (by node), has changed by `change_pu`. No residual grows past the tolerance of a result.
  void follow_resonance(const std::vector<Pair>& weights, double change_pu);
  /// The same with no bound, and then solves again: a resonance also makes twin roots, and this goes to the other.
  bool cross_resonance(const std::vector<Pair>& weights, double change_pu);

 private:
  using Balance = peer::NewtonAnswer::Balance;

  void follow(const peer::Move& move);
  bool converge(bool switching);
  [[nodiscard]] std::vector<Pair> resonance(const std::vector<Pair>& weights);
  /// Turns residuals into the interior's step that causes them, and gives that step's change of the weighted flows.
  double unfold(std::vector<Pair>& side, const std::vector<Pair>& weights) const;
  [[nodiscard]] std::vector<Pair> newton_side(double length) const;
  [[nodiscard]] double stride_of(std::span<const Pair> step) const;
  void take(std::span<const Pair> step, double length);
  void evaluate();
  void find_residuals();
  bool switch_modes(double share, peer::Move::Resort resort);
  void refactor();
  void update_jacobian(const peer::Move& move, const Point& parent);
  [[nodiscard]] double anchor_turn(std::vector<Pair> side) const;
  [[nodiscard]] bool is_sane() const;
  [[nodiscard]] bool is_overdrawn() const;
  [[nodiscard]] bool is_doubtful() const;

  std::shared_ptr<const Problem> problem_;
  std::shared_ptr<const Network> network_;
  std::vector<int> ties_;  ///< The live ones.
  double stiffness_pu_ = 0;
  double tolerance_pu_ = 0;
  State state_;
  double excess_ = 0;
  double ramp_ = 1;
  ModeLabels labels_;
  std::uint32_t label_ = 0;

  std::vector<Complex> voltages_;  ///< Empty at the start, like the next two.
  std::vector<Complex> powers_;    ///< By node: S, less the relief.
  std::vector<Pair> residuals_;    ///< By node: F.
  double residual_pu_ = 0;         ///< The largest at a bus.
  double stride_ = 0;              ///< Of the last step, as a distance.
  bool stalled_ = false;
  bool wants_switching_ = false;
  Balance balance_ = peer::NewtonAnswer::FAR;

  Tangent tangent_;  ///< Empty when the equations have changed.
  std::shared_ptr<const peer::Jacobian> jacobian_;
  double total_slope_ = 0;  ///< Of the slack's column, when it was last computed.
};

}  // namespace tieline::solver
