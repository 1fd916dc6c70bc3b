#pragma once

// One area on its way to a solution, as a conductor sees it. Moves take it from point to point, and the same moves from
// the same start always reach the same point.

#include <memory>

#include "solver/area/interior.hpp"

namespace tieline::solver {

class Point {
 public:
  /// The start. If it is a solution, its `tangent` and `jacobian` may be known.
  explicit Point(std::shared_ptr<const Problem> problem, Tangent tangent = {},
                 std::shared_ptr<const peer::Jacobian> jacobian = {});

  [[nodiscard]] Point after(const peer::Move& move) const;

  /// Everything but what only a final answer has.
  [[nodiscard]] peer::NewtonAnswer answer(std::uint64_t known_jacobian) const;
  /// The true equations of the whole problem hold here, and so do the limit rules.
  [[nodiscard]] bool is_solution() const;

  [[nodiscard]] const Interior& interior() const { return interior_; }
  /// Roughly, and with the factors only if it does not share them with `parent`.
  [[nodiscard]] std::size_t bytes_beyond(const Point& parent) const;

 private:
  void update_jacobian(const peer::Move& move, const Point& parent);
  [[nodiscard]] double anchor_turn(std::vector<Pair> side) const;
  [[nodiscard]] bool is_overdrawn() const;
  void add_doubts(peer::NewtonAnswer& answer) const;

  Interior interior_;
  double stride_ = 0;  ///< Of the last step, as a distance.
  bool stalled_ = false;
  bool wants_switching_ = false;
  peer::NewtonAnswer::Balance balance_ = peer::NewtonAnswer::FAR;
  std::shared_ptr<const peer::Jacobian> jacobian_;
  double total_slope_ = 0;  ///< Of the slack's column, when it was last computed.
};

}  // namespace tieline::solver
