#pragma once

// Follows a curve of an island's equations by its length, so that it goes round every turn. A step never leaves its
// piece: one that would is made to end exactly where the first gap closes, and the next starts in the piece beyond.

#include <optional>
#include <vector>

#include "solver_support/island_equations.hpp"

namespace tieline::solver::testing {

class Tracer {
 public:
  enum class End : std::uint8_t {
    reached,
    turned,  ///< The last turn is too wide. So is one with no way back, or a voltage that falls to zero or runs away.
    stalled
  };

  /// Where the share starts to fall, having been no higher before.
  struct Turn {
    Point point;
    double width_pu = 0;  ///< How far from there the curve has gone before it is back at that share.
  };

  /// It sets out toward higher shares. No step moves a voltage much further than `step_pu`.
  Tracer(IslandEquations& equations, Point start, double step_pu, double lowest_share = -10);

  /// Can be called again with a higher goal or a greater width.
  End advance(double goal, double widest_turn_pu);

  [[nodiscard]] const Point& point() const { return here_.point; }
  [[nodiscard]] const std::vector<Turn>& turns() const { return turns_; }
  /// The share at which the units first had no headroom left.
  [[nodiscard]] std::optional<double> headroom_end() const { return headroom_end_; }

 private:
  /// The goal is the last of the gaps.
  struct Place {
    Point point;
    Coordinates tangent;  ///< Of length 1.
    std::vector<double> gaps;
    std::vector<double> slopes;
  };

  /// Where a gap closes, or else a nose.
  struct Landmark {
    std::optional<std::size_t> gap;
    Point point;
  };

  struct Aim {
    double length = 0;
    std::optional<std::size_t> gap;  ///< That closes at its end.
  };

  [[nodiscard]] double length_of(const Coordinates& direction) const;
  [[nodiscard]] double dot(const Coordinates& one, const Coordinates& other) const;
  [[nodiscard]] std::vector<double> gaps_at(const Point& point) const;
  [[nodiscard]] std::vector<double> slopes_along(const Coordinates& direction) const;
  [[nodiscard]] double resolution(std::size_t gap) const;
  bool survey(Place& place);
  [[nodiscard]] Aim first_gap() const;
  bool correct(Point& point, const Aim& aim);
  /// Nothing if no other gap is passed on the way to `next`.
  [[nodiscard]] std::optional<Aim> earlier_gap(const Place& next, const Aim& aim) const;
  bool is_smooth_to(Place& next, const Aim& aim);
  bool step();
  bool cross(std::size_t gap);
  void note_landmark(std::optional<std::size_t> gap);
  void note_turn(const Place& next);

  IslandEquations& equations_;
  double step_pu_;
  double lowest_share_;
  double length_;
  double goal_ = 1;
  int orientation_ = 0;                 ///< The determinant's sign wherever the share rises.
  Coordinates by_share_;                ///< From the factors that `equations_` has.
  bool has_own_factors_ = false;        ///< They are those of `here_`.
  std::optional<std::size_t> crossed_;  ///< The gap by which the piece was entered, until a step is made.
  int idle_steps_ = 0;
  bool has_stalled_ = false;
  Place here_;
  std::vector<Turn> turns_;
  bool is_in_turn_ = false;
  std::vector<Landmark> landmarks_;  ///< Since the first turn.
  bool is_closed_ = false;           ///< The curve has come to one of them for the second time.
  std::optional<double> headroom_end_;
};

}  // namespace tieline::solver::testing
