#include "solver/continuation/span.hpp"

#include <algorithm>
#include <cmath>

#include "base/spare_threads.hpp"
#include "solver/algebra/vectors.hpp"
#include "solver/continuation/focus.hpp"
#include "solver/continuation/jobs.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// A waypoint's boundary lies at most this many times as far from the start as the other areas have looked.
constexpr double widest_detour = 1.1;
constexpr double negligible_detour = 1e-6;
/// Nor does any one X-node leave the range of its two ends by more than this, which a weak feeder may magnify.
constexpr double widest_excursion_pu = 5e-4;
/// Nor does a tie bring in more reactive power than at both ends by this, which a neighbour's plant may not have.
constexpr double widest_draw_pu = 0.05;
/// A link is halved above this part of its allowed miss, which leaves room for the other areas' part.
constexpr double largest_own_bend = 0.96;
constexpr int most_halvings = 3;

std::vector<double> sum_of(std::vector<double> values, double scale, std::span<const double> more) {
  std::ranges::transform(values, more, values.begin(),
                         [scale](double one, double other) { return one + scale * other; });
  return values;
}

std::vector<double> boundary_on_curve(const Linearisation& point) {
  return sum_of(point.at.boundary, 1, point.corrector.boundary);
}

std::vector<double> coordinates_on_curve(const Linearisation& point) {
  return sum_of(point.at.coordinates(), 1, point.corrector.coordinates);
}

/// Every X-node's magnitude, and the weighted angles of the driver's own against their mean.
std::vector<double> x_node_coordinates(const Linearisation& point) {
  const std::vector<double> boundary = boundary_on_curve(point);
  const std::span own = point.at.condition->own_x_nodes();
  double mean = 0;
  for (const int x_node : own) {
    mean += boundary[2 * x_node] / static_cast<double>(own.size());
  }
  std::vector<double> coordinates;
  for (std::size_t row = 1; row + 2 < boundary.size(); row += 2) {
    coordinates.push_back(boundary[row]);
  }
  for (const int x_node : own) {
    coordinates.push_back(continuation::angle_weight * (boundary[2 * x_node] - mean));
  }
  return coordinates;
}

}  // namespace

Span::Span(const Parties& parties, CheckedPoint from, std::vector<CurvePoint> waypoints, Finder find,
           CurvePoint near_from)
    : parties_(parties),
      from_(std::move(from)),
      near_from_(near_from ? std::move(near_from) : from_.point),
      expected_(waypoints.back()),
      find_(std::move(find)) {
  waypoints.pop_back();
  std::vector<Sections> parts(waypoints.size());
  waypoints.insert(waypoints.begin(), near_from_);
  for_each_index(
      static_cast<int>(parts.size()),
      [&](int index) { parts[index] = sections_between(waypoints[index], waypoints[index + 1], most_halvings); },
      parties.is_large());
  last_ = std::ranges::none_of(parts, &Sections::empty) && is_legal(*expected_) ? waypoints.back() : nullptr;
  for (Sections& part : parts) {
    std::ranges::move(part, std::back_inserter(sections_));
  }
}

Span::Sections Span::sections_between(const CurvePoint& from, const CurvePoint& to, int halvings) const {
  if (to->at.parameter < from->at.parameter || (to != near_to_ && !is_legal(*to))) {
    return {};
  }
  const CurvePoint& planned = to == near_to_ ? expected_ : to;
  if (std::optional<OwnLink> link = link_in_own_area(parties_, *from, *to, largest_own_bend)) {
    // It may end a dip that another section has begun, and the other areas see neither.
    link->dips.depth_pu = std::max(link->dips.depth_pu, link->dips.recovery_pu);
    return {{std::move(*link), planned->length_of(0), to->top_speed()}};
  }
  const CurvePoint middle = halvings > 0 ? find_(from, planned) : nullptr;
  Sections sections = middle ? sections_between(from, middle, halvings - 1) : Sections();
  const Sections rest = sections.empty() ? Sections() : sections_between(middle, to, halvings - 1);
  sections.insert(sections.end(), rest.begin(), rest.end());
  return rest.empty() ? Sections() : sections;
}

bool Span::is_legal(const Linearisation& point) const {
  return point.at.condition == from_->at.condition && point.sign == from_->sign && lies_between_ends(point) &&
         (keeps_rim_between_ends(point) || is_linear_outside(*from_.point, point)) &&
         obeys_limits_once_corrected(point) &&
         point.at.area.value().slack_range().excess(point.at.boundary.rbegin()[1]) == 0;
}

// The other areas see only the ends and their tangents, so the boundary must make no detour.
bool Span::lies_between_ends(const Linearisation& point) const {
  const std::array at{x_node_coordinates(*from_.point), x_node_coordinates(point), x_node_coordinates(*expected_)};
  for (std::size_t row = 0; row < at[1].size(); ++row) {
    const auto [least, most] = std::minmax(at[0][row], at[2][row]);
    if (!(std::abs(at[1][row] - std::clamp(at[1][row], least, most)) < widest_excursion_pu)) {
      return false;
    }
  }
  const std::array flows{from_->at.area.value().tie_flows(), point.at.area.value().tie_flows(),
                         expected_->at.area.value().tie_flows()};
  for (std::size_t row = 1; row < flows[1].size(); row += 2) {
    if (flows[1][row] > std::max(flows[0][row], flows[2][row]) + widest_draw_pu) {
      return false;
    }
  }
  const std::vector<double>& start = from_->at.boundary;
  const std::vector<double> ahead = sum_of(start, 1, from_->boundary_step(share()));
  const auto is_within = [&](const auto& distance) {
    const double seen = std::max(distance(start, ahead), distance(start, boundary_on_curve(*expected_)));
    return distance(start, boundary_on_curve(point)) <= widest_detour * seen + negligible_detour;
  };
  return is_within(x_node_distance) &&
         is_within([](const auto& one, const auto& other) { return std::abs(one.rbegin()[1] - other.rbegin()[1]); });
}

// Then the ends show the far buses of a vicinity too, and those need not be solved for.
bool Span::keeps_rim_between_ends(const Linearisation& point) const {
  const Vicinity* vicinity = vicinity_of(point);
  return vicinity == nullptr || std::ranges::all_of(vicinity->rim(), [&](Node node) {
           const auto vm_at = [node](const Linearisation& each) {
             return each.at.area->state().vm[node] + each.corrector.nodes[node].q;
           };
           const auto [least, most] = std::minmax({vm_at(*near_from_), vm_at(*expected_)});
           return std::abs(vm_at(point) - std::clamp(vm_at(point), least, most)) < widest_excursion_pu;
         });
}

// They miss most at the end, but a weaker state magnifies that.
bool Span::has_right_equivalents() const {
  const double missed_pu = largest_along(coordinates_on_curve(*near_to_), -1, coordinates_on_curve(*expected_));
  const auto bears_it = [&](const Section& each) {
    const double error_pu = missed_pu * std::max(1.0, each.speed / to_->top_speed());
    return is_small_error(each.error_pu + error_pu, each.speed) &&
           each.link.miss_pu + error_pu * each.link.share / share() <= each.link.allowed_pu;
  };
  const auto is_negative = [](const auto& area) { return area->answer.is_negative(); };
  return std::ranges::all_of(sections_, bears_it) &&
         std::ranges::equal(from_.others(), to_.others(), {}, is_negative, is_negative);
}

// The areas get the miss that comes nearest to what its link allows. Their plants that switch count in every link.
Task<bool> Span::holds_elsewhere(Coordinator& coordinator, std::vector<double> error) const {
  const auto part_used = [none = std::vector<double>(error.size())](const Section& each) {
    const OwnLink& link = each.link;
    return std::max(x_node_distance(link.misses[0], none), x_node_distance(link.misses[1], none)) / link.allowed_pu;
  };
  const OwnLink& worst = std::ranges::max_element(sections_, {}, part_used)->link;
  auto questions = questions_about(
      {from_, to_}, worst.allowed_pu, {sum_of(worst.misses[0], -1, error), sum_of(worst.misses[1], 1, error)},
      {from_->boundary_step(share()), to_->boundary_step(-share_back(*from_.point, *to_.point))});
  const auto answers = co_await coordinator.ask_about_link(from_, to_, std::move(questions));
  const auto dips = [&](const Section& each) { return each.link.dips_near_a_nose(parties_, *answers, {from_, to_}); };
  if (!answers || std::ranges::any_of(*answers, &peer::LinkAnswer::bends) || std::ranges::any_of(sections_, dips)) {
    co_return false;
  }
  // A response goes with the equivalents of its own limit states.
  const auto allows_one_state = [&](const Section& each) {
    return each.link.limits_allow_one_state(parties_, *answers, {0, &each == &sections_.back() ? 1 : 0});
  };
  co_return std::ranges::none_of(*answers, has_plants) || std::ranges::all_of(sections_, allows_one_state);
}

Task<bool> Span::leads_to(Coordinator& coordinator, CheckedPoint to) {
  to_ = std::move(to);
  const Vicinity* vicinity = vicinity_of(*expected_);
  if (!last_ || to_->sign != from_->sign ||
      (vicinity != nullptr && !is_linear_outside(*vicinity, *from_.point, *to_.point))) {
    co_return false;
  }
  near_to_ = near_part_of(to_.point, vicinity);
  const Sections rest =
      near_to_->sign == to_->sign ? sections_between(std::exchange(last_, {}), near_to_, most_halvings) : Sections();
  sections_.insert(sections_.end(), rest.begin(), rest.end());
  if (vicinity != nullptr) {
    // A far plant may shield a weak bus from less of a dip than its vicinity shows.
    const WeakBuses& weak = from_->weak.of(from_->at.area.value());
    for (Section& section : sections_) {
      section.link.dips.frailty = std::max(section.link.dips.frailty, weak.frailty);
    }
  }
  if (rest.empty() || !has_right_equivalents()) {
    co_return false;
  }
  const std::vector<double> error = sum_of(boundary_on_curve(*to_.point), -1, boundary_on_curve(*expected_));
  std::vector<Job<bool>> tests{[&](Coordinator& each) { return holds_elsewhere(each, error); }};
  // Otherwise that error is the end's own Newton step, which the chain has the areas judge.
  if (largest_along(error, -1, to_->corrector.boundary) > continuation::last_boundary_step) {
    tests.emplace_back([&](Coordinator& each) { return is_small_error_elsewhere(each, to_, error); });
  }
  const std::vector<bool> passed = co_await in_parallel(coordinator, std::move(tests));
  co_return passed.front() && passed.back();
}

}  // namespace tieline::solver
