#include "solver_support/tracer.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tieline::solver::testing {
namespace {

constexpr int most_steps = 20'000;
constexpr int most_iterations = 14;
/// Lengths below this are rounding errors.
constexpr double no_length_pu = 1e-8;
/// Of a step: how far the corrector may move its end.
constexpr double most_bend = 0.2;
constexpr double least_cosine = 0.9;
/// Of the longest step: within this a nose is located, and the curve is taken to be straight.
constexpr double short_step = 0.1;
/// The way back from a turn says nothing of the headroom, once the share has fallen this far.
constexpr double beside_turn = 0.005;
constexpr double lowest_pu = 0.02;
constexpr double highest_pu = 1000;

Coordinates difference(Coordinates one, const Coordinates& other) {
  one.add(-1, other);
  return one;
}

}  // namespace

Tracer::Tracer(IslandEquations& equations, Point start, double step_pu, double lowest_share)
    : equations_(equations),
      step_pu_(step_pu),
      lowest_share_(lowest_share),
      length_(step_pu),
      here_{.point = std::move(start)} {}

/// The whole range of the share counts as one step.
double Tracer::length_of(const Coordinates& direction) const {
  return std::max(equations_.length_pu(direction), step_pu_ * std::abs(direction.share));
}

double Tracer::dot(const Coordinates& one, const Coordinates& other) const {
  return equations_.dot(one, other) + step_pu_ * step_pu_ * one.share * other.share;
}

std::vector<double> Tracer::gaps_at(const Point& point) const {
  std::vector<double> gaps = equations_.gaps();
  gaps.push_back(goal_ - point.share);
  return gaps;
}

std::vector<double> Tracer::slopes_along(const Coordinates& direction) const {
  std::vector<double> slopes = equations_.slopes(direction);
  slopes.push_back(-direction.share);
  return slopes;
}

double Tracer::resolution(std::size_t gap) const {
  return gap + 1 == here_.gaps.size() ? 1e-12 : equations_.resolution(gap, here_.point);
}

bool Tracer::survey(Place& place) {
  equations_.evaluate(place.point);
  const int sign = equations_.linearise(by_share_);
  has_own_factors_ = &place == &here_;
  if (sign == 0) {
    return false;
  }
  orientation_ = orientation_ == 0 ? sign : orientation_;
  place.tangent = {std::vector<double>(by_share_.x.size())};
  place.tangent.add(sign * orientation_ / length_of(by_share_), by_share_);
  place.gaps = gaps_at(place.point);
  place.slopes = slopes_along(place.tangent);
  return true;
}

Tracer::Aim Tracer::first_gap() const {
  Aim aim{length_};
  for (std::size_t gap = 0; gap < here_.gaps.size(); ++gap) {
    // The gap that was just crossed opens, whatever rounding says. One that hardly moves is no event.
    const bool is_way_back = crossed_ && gap / 2 == *crossed_ / 2 && here_.gaps[gap] < resolution(gap);
    if (!is_way_back && here_.slopes[gap] < -resolution(gap)) {
      const double length = std::max(0.0, here_.gaps[gap]) / -here_.slopes[gap];
      aim = length < aim.length ? Aim{length, gap} : aim;
    }
  }
  return aim;
}

/// Newton's method on F = 0 and one more equation: the gap is closed, or else the point moves across the tangent.
bool Tracer::correct(Point& point, const Aim& aim) {
  double before = std::numeric_limits<double>::infinity();
  bool renews = false;
  for (int iteration = 0; iteration < most_iterations; ++iteration) {
    Coordinates step{equations_.evaluate(point)};
    const double gap = aim.gap ? gaps_at(point)[*aim.gap] : 0;
    // Beside a stiff line, a voltage must be at its setpoint to the last digits.
    const bool is_closed = !aim.gap || std::abs(gap) < (iteration == 0 ? 1e-6 : 1) * resolution(*aim.gap);
    if (is_closed && equations_.is_balanced(step.x)) {
      return true;
    }
    if (renews) {
      has_own_factors_ = false;
      if (equations_.linearise(by_share_) == 0) {
        return false;
      }
    }
    equations_.solve(step.x);
    const double share = aim.gap ? (slopes_along(step)[*aim.gap] - gap) / slopes_along(by_share_)[*aim.gap]
                                 : dot(step, here_.tangent) / dot(by_share_, here_.tangent);
    step.add(-share, by_share_);
    const double length = length_of(step);
    if (!(length < aim.length + no_length_pu)) {
      return false;
    }
    point.add(-1, step);
    renews = length > 0.15 * before;
    before = length;
  }
  return false;
}

std::optional<Tracer::Aim> Tracer::earlier_gap(const Place& next, const Aim& aim) const {
  std::optional<Aim> earliest;
  for (std::size_t gap = 0; gap < next.gaps.size(); ++gap) {
    const double before = here_.gaps[gap];
    if (gap != aim.gap && next.gaps[gap] < std::min(before, 0.0) - resolution(gap)) {
      // One that opens at first closes somewhere further on than a straight line says.
      const Aim shorter = here_.slopes[gap] < 0 && before > resolution(gap)
                              ? Aim{aim.length * before / (before - next.gaps[gap]), gap}
                              : Aim{aim.length / 2};
      earliest = !earliest || shorter.length < earliest->length ? shorter : earliest;
    }
  }
  return earliest;
}

/// Whether the tangent at `next` is that of the same curve. A nose is passed only by a short step.
bool Tracer::is_smooth_to(Place& next, const Aim& aim) {
  if (!survey(next)) {
    return false;
  }
  const double cosine =
      dot(here_.tangent, next.tangent) / std::sqrt(dot(here_.tangent, here_.tangent) * dot(next.tangent, next.tangent));
  const bool turns = (here_.tangent.share > 0) != (next.tangent.share > 0);
  return cosine > least_cosine && (!turns || (!aim.gap && aim.length <= short_step * step_pu_));
}

bool Tracer::cross(std::size_t gap) {
  crossed_ = gap;
  equations_.cross(gap, here_.point);
  return survey(here_);
}

bool Tracer::step() {
  constexpr int most_attempts = 80;
  const double highest = std::max(1.0, voltage_range(here_.point).second / 1.5);
  length_ = std::min(2 * length_, step_pu_ * std::min(std::pow(highest, 4), 20 * highest));
  const std::size_t goal_gap = here_.gaps.size() - 1;
  Aim aim = first_gap();
  if (aim.gap && aim.gap != goal_gap && here_.gaps[*aim.gap] <= 0) {
    ++idle_steps_;
    return cross(*aim.gap);
  }
  for (int attempt = 0; attempt < most_attempts && length_ > no_length_pu / 100; ++attempt) {
    if (!has_own_factors_ && !survey(here_)) {
      return false;
    }
    Place next{.point = here_.point};
    next.point.add(aim.length, here_.tangent);
    const Coordinates predicted = next.point;
    bool holds = correct(next.point, aim) &&
                 length_of(difference(next.point, predicted)) < most_bend * aim.length + no_length_pu;
    if (holds) {
      next.gaps = gaps_at(next.point);
      if (const std::optional<Aim> earlier = earlier_gap(next, aim)) {
        aim = *earlier;
        continue;
      }
    }
    // The next piece has other factors anyway, and its determinant says which way the curve goes on.
    const bool ends_piece = aim.gap && aim.gap != goal_gap;
    holds = holds && ((ends_piece && aim.length < short_step * step_pu_) || is_smooth_to(next, aim));
    if (!holds) {
      aim = {aim.length / 2};
      length_ = aim.length;
      continue;
    }
    next.point.share = aim.gap == goal_gap ? goal_ : next.point.share;
    note_turn(next);
    idle_steps_ = aim.length > no_length_pu ? 0 : idle_steps_ + 1;
    const bool is_nose = here_.tangent.share > 0 && next.tangent.share < 0;
    here_ = std::move(next);
    has_own_factors_ = true;
    crossed_.reset();
    if (is_nose || (ends_piece && aim.length > no_length_pu)) {
      note_landmark(aim.gap);
    }
    return !ends_piece || cross(*aim.gap);
  }
  return false;
}

void Tracer::note_landmark(std::optional<std::size_t> gap) {
  const Point& point = here_.point;
  const auto is_same = [&](const Landmark& other) {
    return other.gap == gap && std::abs(other.point.share - point.share) < (gap ? 1e-6 : 1e-3) &&
           other.point.limit == point.limit && length_of(difference(point, other.point)) < 2 * short_step * step_pu_;
  };
  if (!turns_.empty()) {
    is_closed_ = std::ranges::any_of(landmarks_, is_same);
    landmarks_.push_back({gap, point});
  }
}

void Tracer::note_turn(const Place& next) {
  const Point& from = here_.point;
  const double highest_share = is_in_turn_ ? turns_.back().point.share : from.share;
  if (!headroom_end_ && equations_.spare_pu(next.point) < -band_pu &&
      std::max(from.share, next.point.share) > highest_share - beside_turn) {
    headroom_end_ = highest_share;
  }
  if (!is_in_turn_ && (here_.tangent.share < 0 || next.tangent.share < 0)) {
    turns_.push_back({next.point.share > from.share ? next.point : from});
    is_in_turn_ = true;
  }
  if (is_in_turn_) {
    Turn& turn = turns_.back();
    Coordinates reached = next.point;
    is_in_turn_ = here_.tangent.share < 0 || next.point.share <= turn.point.share;
    if (!is_in_turn_ && next.point.share > from.share) {
      const double past = (next.point.share - turn.point.share) / (next.point.share - from.share);
      reached.add(std::min(past, 1.0), difference(from, next.point));
    }
    turn.width_pu = std::max(turn.width_pu, equations_.length_pu(difference(reached, turn.point)));
  }
}

Tracer::End Tracer::advance(double goal, double widest_turn_pu) {
  goal_ = goal;
  has_stalled_ = has_stalled_ || (here_.gaps.empty() && !survey(here_));
  if (has_stalled_) {
    return End::stalled;
  }
  here_.gaps.back() = goal - here_.point.share;
  const int most_idle_steps = 100 + 4 * static_cast<int>(equations_.plants().size());
  for (int steps = 0; steps < most_steps && idle_steps_ < most_idle_steps; ++steps) {
    const auto [lowest, highest] = voltage_range(here_.point);
    if (lowest < lowest_pu || highest > highest_pu || here_.point.share < lowest_share_ || is_closed_) {
      if (!std::exchange(is_in_turn_, true)) {
        turns_.push_back({here_.point});
      }
      turns_.back().width_pu = std::numeric_limits<double>::infinity();
      return End::turned;
    }
    if (!turns_.empty() && turns_.back().width_pu > widest_turn_pu) {
      return End::turned;
    }
    if (here_.point.share >= goal) {
      return End::reached;
    }
    if (!step()) {
      break;
    }
  }
  has_stalled_ = true;
  return End::stalled;
}

}  // namespace tieline::solver::testing
