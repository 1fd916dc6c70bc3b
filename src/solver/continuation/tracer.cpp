#include "solver/continuation/tracer.hpp"

#include <cmath>
#include <numeric>

#include "solver/algebra/vectors.hpp"
#include "solver/continuation/constants.hpp"

namespace tieline::solver {
namespace {

int most_steps_from(const Position& start) {
  return start.area && !is_small(start.area->network()) ? continuation::most_steps_of_a_large_area
                                                        : continuation::most_steps;
}

/// How far the area is from where its factors were taken.
double age_of_factors(const Position& position) {
  const bool has_factors = position.area && position.area->tangent().factors;
  return has_factors ? position.area->distance_from(*position.area->tangent().state) : 0;
}

bool has_fresh_factors(const Position& position) {
  return !(position.area && position.area->tangent().ages) && age_of_factors(position) == 0;
}

class Tracer {
 public:
  Tracer(const Linearisation& from, const Course& course)
      : course_(course), origin_(from.at.boundary), bounds_{course.sign, course.longest_step, course.until} {}

  Leg run(CurvePoint from) {
    const int most_steps = most_steps_from(from->at);
    bool has_moved = false;
    for (note(std::move(from)); steps_ < most_steps && bounds_.distance > continuation::last_interior_step;) {
      if (passed_.empty()) {
        if (!step_back()) {
          break;
        }
        continue;
      }
      const CurvePoint before = passed_.back();
      if (has_moved && has_arrived(*before)) {
        return {Leg::arrived, before};
      }
      if (!beyond_ && has_strayed(*before)) {
        return {Leg::strayed, before};
      }
      if (beyond_ && is_too_rough(*before)) {
        passed_.pop_back();
        note(before, true, is_exact(*before, false));
        continue;
      }
      const Bracket nose = beyond_ ? bracket_between(*before, *beyond_) : Bracket{};
      const bool is_at_nose = nose.is_conclusive(0.5);
      if (course_.passes_switchbacks && (is_at_nose || is_stuck()) && pass_switchback(*before, nose)) {
        has_moved = true;
        continue;
      }
      if (is_at_nose && is_bracket_narrow()) {
        return {Leg::nose, before, beyond_};
      }
      if (const CurvePoint corner = turn_at_first_limit(before)) {
        return {Leg::nose, before, corner};
      }
      step_toward(before, is_at_nose ? course_.until : nose.upper);
      has_moved = true;
    }
    return {Leg::lost, last_passed()};
  }

 private:
  [[nodiscard]] CurvePoint last_passed() const { return passed_.empty() ? nullptr : passed_.back(); }

  [[nodiscard]] bool is_stuck() const { return !beyond_ && bounds_.distance < course_.longest_step / 8; }

  /// Where a limit ends the curve, the controls settle in no step that passes it. Null unless it is stuck at one.
  CurvePoint turn_at_first_limit(const CurvePoint& from) {
    std::optional<Position> corner = is_stuck() && from->at.area ? at_first_limit(from, bounds_) : std::nullopt;
    if (!corner) {
      return nullptr;
    }
    ++steps_;
    const CurvePoint point = linearise(std::move(*corner), 0);
    return !leads_forward(*point) && point->at.parameter < course_.until ? point : nullptr;
  }

  /// From past a nose toward it. False if that cannot lead to one before the path's end.
  bool step_back() {
    if (!beyond_ || beyond_->at.parameter > 1 || has_strayed(*beyond_) || bounds_.distance < course_.longest_step / 8) {
      return false;
    }
    const CurvePoint start = std::exchange(beyond_, nullptr);
    note(step(start, Aim::back));
    beyond_ = beyond_ ? beyond_ : start;
    return true;
  }

  /// A nose at which a limit switches has no steep tangent, so the bound on the voltages would not stop short of it.
  void step_toward(const CurvePoint& from, double nose) {
    const double approach = std::lerp(from->at.parameter, nose, continuation::approach_share);
    bounds_.until = nose < course_.until ? approach : course_.until;
    note(step(from, Aim::onward));
    bounds_.until = course_.until;
  }

  [[nodiscard]] bool is_bracket_narrow() const {
    return bounds_.distance < continuation::nose_width || std::isinf(course_.radius) ||
           x_node_distance(passed_.back()->at.boundary, beyond_->at.boundary) < continuation::nose_width;
  }

  [[nodiscard]] bool leads_forward(const Linearisation& point) const { return point.sign == course_.sign; }

  [[nodiscard]] bool has_arrived(const Linearisation& point) const {
    const std::optional<Interior>& area = point.at.area;
    return point.at.parameter == course_.until &&
           (!area || (area->is_balanced() && area->breaches().empty() &&
                      (point.length_of(0) < continuation::last_interior_step || stalled_)));
  }

  [[nodiscard]] bool has_strayed(const Linearisation& point) const {
    return x_node_distance(origin_, point.at.boundary) > continuation::approach_share * course_.radius;
  }

  /// Close enough to the curve to bound a nose. The point before it is also kept as the last state that held.
  [[nodiscard]] bool is_exact(const Linearisation& point, bool balanced = true) const {
    const std::optional<Interior>& area = point.at.area;
    return point.parameter_doubt() < resolution_at(point.nearest_parameter()) / 8 &&
           (!area || (area->breaches().empty() && (!balanced || area->is_balanced() || !leads_forward(point))));
  }

  /// To stand before the nose. It need not be in balance until it is to end the leg.
  [[nodiscard]] bool is_too_rough(const Linearisation& before) const {
    return !is_exact(before, false) || (!is_exact(before) && bracket_between(before, *beyond_).is_conclusive(0.5));
  }

  /// Corrects a point, and files it as before a nose or beyond one. Past a nose, or if that fails, steps get shorter.
  void note(CurvePoint point, bool exactly = false, bool balanced = true) {
    const auto needs_correction = [&] {
      return point->distance > continuation::on_curve_share * bounds_.distance ||
             ((exactly || !leads_forward(*point)) && !is_exact(*point, balanced));
    };
    const bool was_past_nose = point && !leads_forward(*point);
    for (int corrections = 0; point && needs_correction(); ++corrections) {
      point = corrections < continuation::most_corrections ? step(point, Aim::nearest) : nullptr;
    }
    // Far behind the last point, one that leads forward lies past a second fold.
    if (point && leads_forward(*point) && !passed_.empty() &&
        point->nearest_parameter() + continuation::margin_resolution <
            passed_.back()->nearest_parameter() - passed_.back()->parameter_doubt()) {
      point.reset();
    }
    if (point && leads_forward(*point)) {
      // A predictor overshoots, so a point that is not exact can turn out to lie past the nose.
      if (passed_.size() > 2) {
        passed_.erase(passed_.begin() + 1);
      }
      passed_.push_back(std::move(point));
      bounds_.distance /= was_past_nose && passed_.size() > 1 ? 2 : 1;
      return;
    }
    beyond_ = point ? point : beyond_;
    bounds_.distance /= 2;
  }

  /// Whether it has found a way on, where the curve seems to end.
  bool pass_switchback(const Linearisation& before, const Bracket& bracket) {
    const double nose = is_stuck() ? before.at.parameter : bracket.upper;
    if (!before.at.area || (beyond_ && beyond_->at.area->state().modes == before.at.area->state().modes)) {
      return false;
    }
    const bool is_cheap = is_small(before.at.area->network());
    if (!is_cheap && !before.at.area->problem().has_opposed_plants &&
        before.length_of(1) > continuation::flat_tangent) {
      return false;
    }
    return jump_past(before, nose,
                     is_cheap ? continuation::small_areas_switchback_regimes : continuation::switchback_regimes);
  }

  /// To one of the nearest other limit states. It forgets the nose if that, once corrected, lies beyond it.
  bool jump_past(const Linearisation& before, double nose, int most_regimes) {
    const double target = std::min(course_.until, nose + continuation::margin_resolution / 4);
    const std::optional<LinearStep> step = step_past_switchback(before, target - before.at.parameter, most_regimes);
    ++steps_;
    Tracer further = *this;
    further.bounds_.distance = course_.longest_step;
    further.passed_.clear();
    further.beyond_.reset();
    further.note(step ? further.take(*step, 0) : nullptr, true);
    if (further.passed_.empty() || further.passed_.back()->at.parameter < (nose + target) / 2 - 1e-9) {
      return false;
    }
    *this = std::move(further);
    return true;
  }

  /// Null if the controls do not settle, or if it ends further from the curve than a step is long.
  CurvePoint step(const CurvePoint& from, Aim aim) {
    ++steps_;
    std::optional<LinearStep> step = std::isfinite(from->distance) ? step_from(from, aim, bounds_) : std::nullopt;
    if (!step) {
      return nullptr;
    }
    return take(std::move(*step), from->distance);
  }

  CurvePoint take(LinearStep step, double distance_before) {
    const double length = step.point->length_of(step.parameter);
    const bool had_fresh_factors = has_fresh_factors(step.point->at);
    CurvePoint reached = point_after(std::move(step), course_.until, course_.refactor_distance);
    if (!reached) {
      return nullptr;
    }
    const double corrector = reached->length_of(0);
    const bool is_slow = corrector > continuation::least_contraction * length;
    // At the floor that rounding sets, even fresh factors no longer shrink the corrector.
    stalled_ = is_slow && had_fresh_factors && corrector < 100 * continuation::last_interior_step;
    // The rows that were kept can slow a short step, but not a long one.
    const bool is_stale =
        age_of_factors(reached->at) > 0 || (!has_fresh_factors(reached->at) && corrector < course_.refactor_distance);
    if (is_slow && is_stale && !has_arrived(*reached)) {
      reached = linearise(reached->at, 0);
    }
    return reached->distance < std::max(bounds_.distance, distance_before) ? reached : nullptr;
  }

  Course course_;
  std::vector<double> origin_;
  StepBounds bounds_;
  std::vector<CurvePoint> passed_;  ///< The first point that leads forward, and the last two.
  CurvePoint beyond_;               ///< The last one that does not.
  int steps_ = 0;
  bool stalled_ = false;
};

}  // namespace

double x_node_distance(std::span<const double> one, std::span<const double> other) {
  double moved = 0;
  for (std::size_t row = 1; row + 2 < one.size(); row += 2) {
    moved = std::max(moved, std::abs(one[row] - other[row]));
  }
  return moved;
}

double resolution_at(double parameter) {
  return std::min(continuation::margin_resolution, std::abs(1 - parameter));
}

bool Bracket::is_conclusive(double tightness) const {
  return upper < 1 && upper - lower < tightness * resolution_at(upper);
}

// The tangents are lines y = y0 + (t - t0) b, which meet in the sense of least squares.
Bracket bracket_between(const Linearisation& before, const Linearisation& beyond) {
  const std::vector<double> from = before.at.coordinates();
  const std::vector<double> to = beyond.at.coordinates();
  double closing = 0;
  double squares = 0;
  for (std::size_t index = 0; index < from.size(); ++index) {
    const double gap = to[index] + beyond.corrector.coordinates[index] +
                       (before.at.parameter - beyond.at.parameter) * beyond.tangent.coordinates[index] - from[index] -
                       before.corrector.coordinates[index];
    const double speed = before.tangent.coordinates[index] - beyond.tangent.coordinates[index];
    closing += gap * speed;
    squares += speed * speed;
  }
  const double meeting = before.at.parameter + closing / squares;
  // A linear model overstates what the network carries, so the points need not be on the curve to bound it from above.
  // The tangents meet behind them if the curve is not concave between, and the gap then measures the doubt.
  const double reached = std::max(before.nearest_parameter(), beyond.nearest_parameter());
  return {std::min(before.nearest_parameter() - before.parameter_doubt() / 2, meeting),
          reached + std::abs(meeting - reached)};
}

bool turns_back(const Linearisation& before, const Linearisation& beyond) {
  const std::vector<double>& one = before.tangent.coordinates;
  return std::transform_reduce(one.begin(), one.end(), beyond.tangent.coordinates.begin(), 0.0) < 0;
}

double share_back(const Linearisation& from, const Linearisation& to) {
  return std::min(to.at.parameter - from.at.parameter, distance_between(from.at, to.at) / to.top_speed());
}

double heading_toward(const Linearisation& from, const Position& to) {
  std::vector<double> way = to.coordinates();
  std::ranges::transform(way, from.at.coordinates(), way.begin(), std::minus{});
  const std::vector<double>& tangent = from.tangent.coordinates;
  const double lengths = std::sqrt(dot(way, way) * dot(tangent, tangent));
  return lengths == 0 ? 1 : dot(way, tangent) / lengths;
}

double reversal_at(const Linearisation& before, const Linearisation& here, double parameter_step) {
  const std::vector<double> next = here.boundary_step(parameter_step);
  std::vector<double> last(here.at.boundary.size() - 2);
  std::transform(here.at.boundary.begin(), here.at.boundary.end() - 2, before.at.boundary.begin(), last.begin(),
                 std::minus{});
  return -std::transform_reduce(last.begin(), last.end(), next.begin(), 0.0) /
         std::transform_reduce(last.begin(), last.end(), last.begin(), 0.0);
}

bool evaluate(Position& position) {
  if (position.area) {
    position.area->place(position.own_part(position.boundary));
    position.area->evaluate();
  }
  return !position.area || position.area->is_sane();
}

CurvePoint linearise(Position position, double oldest_factors) {
  const std::optional<Interior>& area = position.area;
  if (area && area->tangent().factors &&
      !(oldest_factors == 0 ? has_fresh_factors(position) : area->is_within(oldest_factors, *area->tangent().state))) {
    position.area->refactor_moved(oldest_factors);
  }
  return std::make_shared<const Linearisation>(std::move(position));
}

CurvePoint point_after(LinearStep step, double until, double oldest_factors) {
  Position next = step.point->after(step.parameter, step.length);
  step.point.reset();  // Its factors can then be renewed in place.
  if (std::abs(next.parameter - until) < 1e-12) {
    next.parameter = until;
  }
  next.condition->settle(next);
  return evaluate(next) ? linearise(std::move(next), oldest_factors) : nullptr;
}

Leg trace(const CurvePoint& from, const Course& course) {
  return Tracer(*from, course).run(from);
}

}  // namespace tieline::solver
