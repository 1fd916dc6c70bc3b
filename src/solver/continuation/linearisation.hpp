#pragma once

// Newton's step for F(z, t) = 0, as a function of the step in the parameter t:
//
//   dz = a + dt b        F_z a = -F        F_z b = -F_t
//
// The corrector a leads back to the curve of solutions, and the tangent b along it. The sign of det F_z changes at a
// fold, where the curve turns back in t.

#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "solver/area/near_nose.hpp"
#include "solver/area/reduced_area.hpp"

namespace tieline::solver {

/// Those of one state that no longer changes, found when they are first needed. Its links share them, and so do copies.
class WeakBusesOnce {
 public:
  const WeakBuses& of(const Interior& area) const {
    std::call_once(found_->first, [&] { found_->second.add(area); });
    return found_->second;
  }

 private:
  std::shared_ptr<std::pair<std::once_flag, WeakBuses>> found_ =
      std::make_shared<std::pair<std::once_flag, WeakBuses>>();
};

class BoundaryCondition;

/// One area at most, in full, and what stands around it.
struct Position {
  std::optional<Interior> area;
  std::vector<double> boundary;  ///< As an area's, over all the X-nodes of `condition`.
  double parameter = 0;
  std::shared_ptr<const BoundaryCondition> condition;

  /// Its own area's part of `values`, which are like `boundary`.
  [[nodiscard]] std::vector<double> own_part(std::span<const double> values) const;
  /// What steps are measured by: the magnitudes, and the weighted angles across the area's lines.
  [[nodiscard]] std::vector<double> coordinates() const;
};

struct BoundaryStep {
  std::vector<double> corrector;
  std::vector<double> tangent;
  int sign = 1;  ///< Of the boundary system's determinant.
};

/// What closes an area's equations at its X-nodes.
class BoundaryCondition {
 public:
  virtual ~BoundaryCondition() = default;
  /// Where the area's live X-nodes stand in a boundary.
  [[nodiscard]] virtual std::span<const int> own_x_nodes() const = 0;
  /// `own` is null if the position has no area.
  [[nodiscard]] virtual BoundaryStep solve(const Position& position, const ReducedArea* own) const = 0;
  /// Sets what the parameter alone determines of the boundary, so that no rounding gathers there.
  virtual void settle(Position& position) const = 0;
};

/// A position with its corrector and tangent.
struct Linearisation {
  struct Direction {
    std::vector<Pair> nodes;
    std::vector<double> boundary;
    std::vector<double> coordinates;
  };

  /// The area has been evaluated. Its factors are renewed if it has none.
  explicit Linearisation(Position position, std::optional<double> slack = {});

  Position at;
  Direction corrector;
  Direction tangent;
  int sign = 1;
  double nearest_step = 0;  ///< The dt that leads to the nearest point of the curve.
  double distance = 0;      ///< To that point. Infinite if the equations are singular.
  WeakBusesOnce weak;

  [[nodiscard]] double nearest_parameter() const { return at.parameter + nearest_step; }
  /// How fast the fastest coordinate moves along the tangent.
  [[nodiscard]] double top_speed() const { return top_speed_; }
  /// The part of the path that moves the voltages as far as the corrector does.
  [[nodiscard]] double parameter_doubt() const;
  /// The most that a + dt b moves a coordinate.
  [[nodiscard]] double length_of(double parameter_step) const;
  /// a + dt b, by node.
  [[nodiscard]] std::vector<Pair> node_step(double parameter_step, double length) const;
  /// a + dt b, of the boundary.
  [[nodiscard]] std::vector<double> boundary_step(double parameter_step) const;
  /// Where a part of that step leads. It has not been evaluated.
  [[nodiscard]] Position after(double parameter_step, double length) const;

 private:
  double top_speed_ = 0;
  double corrector_length_ = 0;
};

using CurvePoint = std::shared_ptr<const Linearisation>;

/// The most by which a coordinate differs.
double distance_between(const Position& one, const Position& other);

}  // namespace tieline::solver
