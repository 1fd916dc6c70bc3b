#pragma once

// Follows the curve of solutions from one point, with no exchange: one Newton step for each point, as long as a bound
// on the voltages allows, with the controls switched inside the linear step.

#include <limits>
#include <optional>

#include "solver/continuation/linear_step.hpp"

namespace tieline::solver {

/// How closely a nose must be located. Near the end of the path that must tell on which side of the end it lies.
double resolution_at(double parameter);

/// Bounds on the parameter at a nose.
struct Bracket {
  double lower = 0;
  double upper = std::numeric_limits<double>::infinity();

  [[nodiscard]] double middle() const { return (lower + upper) / 2; }
  /// The nose is located, and nearer to the lower bound than the upper one is to 1.
  [[nodiscard]] bool is_conclusive(double tightness = 1) const;
};

/// From points on either side of a nose. The curve lies below where their tangents meet.
Bracket bracket_between(const Linearisation& before, const Linearisation& beyond);

/// At a nose, a rise of the parameter moves the voltages one way before it and the other way beyond.
bool turns_back(const Linearisation& before, const Linearisation& beyond);

/// How far the tangent at `to` is followed back toward `from`. Near a nose, the whole share would lead far beyond that.
double share_back(const Linearisation& from, const Linearisation& to);

/// The cosine between the tangent at `from`, toward a higher parameter, and the way to `to`. It is 1 if there is none.
double heading_toward(const Linearisation& from, const Position& to);

struct Course {
  int sign = 1;      ///< Of the determinant, on the part of the curve that leads forward.
  double until = 1;  ///< The parameter to stop at.
  double longest_step = 0;
  /// How far an X-node's magnitude may move before the leg must end.
  double radius = std::numeric_limits<double>::infinity();
  double refactor_distance = 0;
  bool passes_switchbacks = false;  ///< That can change the sign that leads forward, which a link must see.
};

struct Leg {
  enum End : std::uint8_t {
    arrived,  ///< At `until`, with the area in balance.
    strayed,  ///< At the radius.
    nose,
    lost
  };

  End end = lost;
  CurvePoint last;    ///< Never past a nose. Null if no such point was found.
  CurvePoint beyond;  ///< Set at a nose.
};

Leg trace(const CurvePoint& from, const Course& course);

/// With factors that were taken no further from there than `oldest_factors`.
CurvePoint linearise(Position position, double oldest_factors);
/// The same where a step ends, which may be just at `until`. Null if its voltages have lost all meaning.
CurvePoint point_after(LinearStep step, double until, double oldest_factors);

/// The part of the X-nodes' step from `before` that the next one would take back, with that step of the parameter.
double reversal_at(const Linearisation& before, const Linearisation& here, double parameter_step = 0);

/// Places the area at the position's boundary, and evaluates it. False if its voltages have lost all meaning.
bool evaluate(Position& position);

/// The most by which an X-node's magnitude differs between two boundaries.
double x_node_distance(std::span<const double> one, std::span<const double> other);

}  // namespace tieline::solver
