#include "solver/continuation/link.hpp"

#include <algorithm>
#include <cmath>
#include <list>
#include <numeric>

#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/algebra/vectors.hpp"
#include "solver/area/plant_response.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// A turn that is narrower than this may pass unseen.
constexpr double largest_miss_pu = 0.01;
/// Between states that are all but one, the miss is rounding.
constexpr double least_allowed_miss_pu = 1e-5;
/// Of the angle across a line, against a magnitude.
constexpr double link_angle_weight = 0.4;
/// The areas test again if the boundary's miss differs from the one that they were given by this part of the allowed.
constexpr double negligible_part = 0.125;
/// Two states of an area are one if neither their shares nor any voltage differ by this much.
constexpr double same_state = 1e-4;
/// The band of the limit rules leaves this much.
constexpr double negligible_error_pu = 1e-5;
/// A waypoint's boundary lies at most this many times as far from a span's start as the other areas have looked.
constexpr double widest_detour = 1.1;
constexpr double negligible_detour = 1e-6;
constexpr int most_halvings = 3;
/// A miss travels in units of so many bits below the allowed. A remainder is a count of 2 to this power.
constexpr int miss_bits = 12;
constexpr int remainder_exponent = -24;

/// The step tells an area which plants would switch. One beside a tie of no impedance crosses its whole range while the
/// X-node moves by 1e-7 pu, so the rounding follows the area's stiffness.
int step_exponent_for(const Equivalent& area) {
  constexpr int coarsest = -22;
  constexpr int finest = -40;
  constexpr double flow_rounding_pu = 1e-4;
  const Matrix& jacobian = area.part->jacobian;
  double stiffness_pu = 1;
  for (int row = 0; row < jacobian.rows(); ++row) {
    stiffness_pu = std::max({stiffness_pu, std::abs(jacobian[row][row]), std::abs(jacobian[row][row ^ 1])});
  }
  return std::clamp(std::ilogb(flow_rounding_pu / stiffness_pu), finest, coarsest);
}

/// Of a step by node. No X-node counts, and half a tie stands for the whole, so that the borders play no part.
double length_of(const Interior& area, std::span<const Pair> step) {
  const Network& network = area.network();
  double longest = 0;
  const auto note = [&](double move) {
    longest = std::abs(move) <= longest || std::isnan(longest) ? longest : std::abs(move);
  };
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    note(step[bus].q);
  }
  for (int line = 0; const auto [from, to] : area.packed().ends) {
    note((line++ < network.branch_count ? 1 : 2) * link_angle_weight * (step[from].p - step[to].p));
  }
  return longest;
}

/// The way between two states of one area.
class Way {
 public:
  Way(const Interior& from, const Interior& to) {
    State middle = from.state();
    std::vector<Pair> step(middle.vm.size());
    for (std::size_t node = 0; node < step.size(); ++node) {
      step[node] = {to.state().va[node] - middle.va[node], to.state().vm[node] - middle.vm[node]};
      middle.va[node] += step[node].p / 2;
      middle.vm[node] += step[node].q / 2;
    }
    distance_ = length_of(from, step);
    std::optional<PackedNetwork> between;
    if (const Problem& problem = from.problem(); problem.ramped) {
      between.emplace(*problem.layout, problem.ramped(std::midpoint(from.ramp(), to.ramp())));
    }
    const PackedNetwork& packed = between ? *between : from.packed();
    const std::vector<Complex> first = from.network_powers();
    const std::vector<Complex> last = to.network_powers();
    const std::vector<Complex> halfway = packed.node_powers(phasors(middle));
    remainder_ = std::move(step);
    for (std::size_t node = 0; node < remainder_.size(); ++node) {
      const Complex remainder = 2.0 * (first[node] + last[node] - 2.0 * halfway[node]);
      remainder_[node] = from.network().energised[node] != 0 ? Pair{remainder.real(), remainder.imag()} : Pair{};
    }
  }

  /// `elsewhere` is a distance that some other part of the island moves.
  [[nodiscard]] double allowed_miss(double elsewhere) const {
    return std::clamp(std::max(distance_, elsewhere) / 2, least_allowed_miss_pu, largest_miss_pu);
  }

  /// The equations at one end, with r in the share's column.
  [[nodiscard]] ReducedArea bent_at(const Interior& end) const {
    std::vector<Pair> remainder = remainder_;
    for (const PackedNetwork::Regulator& regulator : end.packed().regulators) {
      remainder[regulator.bus].q = is_held(end.state(), regulator.bus) ? 0 : remainder[regulator.bus].q;
    }
    return {end, end.state().slack, std::move(remainder)};
  }

 private:
  double distance_ = 0;
  std::vector<Pair> remainder_;
};

/// By node, from the boundary's. In most areas the share changes no equation, and then one pass gives both.
std::pair<std::vector<Pair>, std::vector<Pair>> step_and_miss(const ReducedArea& bent, std::vector<double> step,
                                                              std::span<const double> miss) {
  const Interior& area = bent.area();
  if (!area.problem().relief.empty() || area.problem().ramped) {
    return {ReducedArea(area, area.state().slack).expand(step, true), bent.expand(miss, false)};
  }
  step.back() = 0;
  return bent.expand(step, miss);
}

/// Gives both ends' responses of the plants that switch. Each step is by node, along the tangent to the other end.
std::array<peer::PlantResponse, 2> responses_of(const Interior& from, const Interior& to,
                                                std::span<const Pair> step_from, std::span<const Pair> step_to) {
  // Plants with no impedance between them hand over all at once, and their limit states make no difference.
  if (std::abs(to.ramp() - from.ramp()) < same_state && from.distance_from(to.state()) < same_state) {
    return {};
  }
  const SwitchingPlants switching = plants_switching(from, to, step_from, step_to);
  // If these are all that hold a voltage, the level may be all but free between them, and its sign lost in rounding.
  const auto holds_throughout = [&](const PackedNetwork::Regulator& each) {
    return is_held(from.state(), each.bus) && !std::ranges::binary_search(switching.plants, each.bus);
  };
  const Fineness fineness = std::ranges::any_of(from.packed().regulators, holds_throughout) ? Fineness{} : Fineness{18};
  return {told(switching.responses[0], fineness), told(switching.responses[1], fineness)};
}

/// The driver's view of one end.
struct End {
  End(const Linearisation& point, const Way& way)
      : point(point),
        bent(way.bent_at(point.at.area.value())),
        miss(equivalents_at(point.at).response(point.at, bent, {})) {}

  [[nodiscard]] double own_miss() const { return length_of(bent.area(), bent.expand(point.at.own_part(miss), false)); }

  /// With the other areas' parts of r. Gives how far that moves the boundary's miss.
  double complete_miss(std::span<const std::vector<double>> remainders) {
    const std::vector<double> before =
        std::exchange(miss, equivalents_at(point.at).response(point.at, bent, remainders));
    return std::transform_reduce(
        before.begin(), before.end() - 2, miss.begin(), 0.0,
        [](double one, double other) { return std::max(one, other); },
        [](double one, double other) { return std::abs(one - other); });
  }

  const Linearisation& point;
  ReducedArea bent;
  std::vector<double> miss;  ///< Of the boundary.
};

using EndBoundaries = std::array<std::vector<double>, 2>;

/// A link as the driver sees it.
class Link {
 public:
  Link(const CurvePoint& from, const CurvePoint& to)
      : points_{from, to},
        way_(from->at.area.value(), to->at.area.value()),
        allowed_(way_.allowed_miss(x_node_distance(from->at.boundary, to->at.boundary))),
        ends_{End(*from, way_), End(*to, way_)} {}

  [[nodiscard]] double share() const { return points_[1]->at.parameter - points_[0]->at.parameter; }
  [[nodiscard]] double allowed() const { return allowed_; }
  [[nodiscard]] EndBoundaries misses() const { return {ends_[0].miss, ends_[1].miss}; }

  /// With room for so much more.
  [[nodiscard]] bool is_straight_in_own_area(double more_pu = 0) const {
    return std::ranges::all_of(ends_, [&](const End& end) { return more_pu + end.own_miss() <= allowed_; });
  }

  /// False if the misses that the areas were given still stand.
  bool complete_misses(const Parties& parties, std::span<const peer::LinkAnswer> answers) {
    bool has_moved = false;
    for (int end = 0; end < 2 && !answers.empty(); ++end) {
      std::vector<std::vector<double>> remainders(answers.size());
      for (std::size_t party = 0; party < answers.size(); ++party) {
        remainders[party] = restore(answers[party].ends(end).remainder(), 2 * parties.others[party].x_nodes.size());
      }
      has_moved = !(ends_[end].complete_miss(remainders) < negligible_part * allowed_) || has_moved;
    }
    return has_moved;
  }

  [[nodiscard]] bool limits_allow_one_state(const Parties& parties, std::span<const peer::LinkAnswer> answers) const {
    const auto& [from, to] = std::tie(ends_[0].point, ends_[1].point);
    const auto& own = plants_ ? *plants_
                              : plants_.emplace(responses_of(from.at.area.value(), to.at.area.value(),
                                                             from.node_step(share(), 1), to.node_step(-share(), 1)));
    return std::ranges::all_of(std::array{0, 1}, [&](int end) {
      std::vector<AreaResponse> areas{{parties.own_x_nodes, &own[end]}};
      bool has_ties = !parties.own_x_nodes.empty();
      for (std::size_t party = 0; party < answers.size(); ++party) {
        areas.push_back({parties.others[party].x_nodes, &answers[party].ends(end).plants()});
        has_ties = has_ties || !areas.back().x_nodes.empty();
      }
      const Position& at = ends_[end].point.at;
      return solver::limits_allow_one_state(areas, has_ties ? parties.x_count : 0, [&](Matrix& sides) {
        equivalents_at(at).solve_sides(ends_[end].bent, sides);
      });
    });
  }

 private:
  std::array<CurvePoint, 2> points_;
  Way way_;
  double allowed_;
  std::array<End, 2> ends_;
  mutable std::optional<std::array<peer::PlantResponse, 2>> plants_;  ///< The driver's own.
};

/// `steps` are empty when the question is put again.
std::vector<peer::LinkQuestion> questions_about(const std::array<CheckedPoint, 2>& ends, double allowed_pu,
                                                const EndBoundaries& misses, const EndBoundaries& steps = {}) {
  std::vector<peer::LinkQuestion> questions(ends[0].others().size());
  for (std::size_t party = 0; party < questions.size(); ++party) {
    // To a power of two, since the driver's own buses may give it.
    questions[party].set_distance(static_cast<float>(std::exp2(std::floor(std::log2(2 * allowed_pu)))));
    for (const int end : {0, 1}) {
      peer::LinkEnd& told = *questions[party].add_ends();
      const Equivalent& area = *ends[end].others()[party];
      const int exponent = step_exponent_for(area);
      // An area that resonates with its half ties magnifies the rounding of the miss.
      *told.mutable_miss() =
          round_to(std::min(std::ilogb(allowed_pu) - miss_bits, exponent), part_of(misses[end], area.part->x_nodes));
      if (!steps[end].empty()) {
        *told.mutable_step() = round_to(exponent, part_of(steps[end], area.part->x_nodes));
      }
    }
  }
  return questions;
}

bool is_straight(std::span<const peer::LinkAnswer> answers) {
  return std::ranges::none_of(answers, &peer::LinkAnswer::bends);
}

/// A link from a state to itself has no bend of its own, so the areas judge just the step that they are given.
Task<bool> is_small_error_elsewhere(Coordinator& coordinator, CheckedPoint state, std::vector<double> step) {
  std::ranges::transform(step, step.begin(),
                         [](double each) { return each * largest_miss_pu / largest_state_error_pu; });
  auto questions = questions_about({state, state}, 0.5, {step, step});
  const auto answers = co_await coordinator.ask_about_link(state, state, std::move(questions));
  co_return answers&& is_straight(*answers);
}

/// The driver's links between two states that every area has checked.
class Span {
 public:
  Span(const CheckedPoint& from, Waypoints waypoints, const CheckedPoint& to)
      : ends_{from, to},
        between_(std::move(waypoints.between)),
        points_(std::move(waypoints.points)),
        expected_(std::exchange(points_.back(), to.point)) {
    points_.insert(points_.begin(), from.point);
    const auto corrected = [](const Linearisation& point) {
      return sum_of(point.at.coordinates(), 1, point.corrector.coordinates);
    };
    error_pu_ = largest_along(corrected(*to.point), -1, corrected(*expected_));
  }

  /// Whether the waypoints stand for legal states, and their links hold in the driver's own area.
  bool holds_in_own_area(const Parties& parties) {
    const auto is_negative = [](const auto& area) { return area->answer.is_negative(); };
    if (!std::ranges::equal(ends_[0].others(), ends_[1].others(), {}, is_negative, is_negative) ||
        ends_[0]->sign != ends_[1]->sign || !stands_for_state(*expected_)) {
      return false;
    }
    std::vector<Links> parts(points_.size() - 1);
    for_each_index(
        static_cast<int>(parts.size()),
        [&](int index) { parts[index] = links_between(parties, points_[index], points_[index + 1], most_halvings); },
        !is_modest(expected_->at.area.value().network()));
    const bool holds = std::ranges::none_of(parts, &Links::empty);
    std::ranges::for_each(parts, [this](Links& part) { links_.splice(links_.end(), part); });
    return holds;
  }

  /// From where the equivalents expect the curve at the end to where it is.
  [[nodiscard]] std::vector<double> boundary_error() const {
    return sum_of(boundary_on_curve(*points_.back()), -1, boundary_on_curve(*expected_));
  }

  /// At each end the areas get the miss that comes nearest to what its link allows.
  [[nodiscard]] std::vector<peer::LinkQuestion> questions() const {
    const std::vector<double> error = boundary_error();
    const auto part_used = [none = std::vector<double>(error.size())](const Link& link) {
      const auto [first, second] = link.misses();
      return std::max(x_node_distance(first, none), x_node_distance(second, none)) / link.allowed();
    };
    const Link& worst = *std::ranges::max_element(links_, {}, part_used);
    const auto [first, second] = worst.misses();
    // Near a nose, the tangent would lead far beyond the other end.
    const double back = std::min(share(), distance_between(ends_[0]->at, ends_[1]->at) / ends_[1]->top_speed());
    return questions_about(ends_, worst.allowed(), {sum_of(first, -1, error), sum_of(second, 1, error)},
                           {ends_[0]->boundary_step(share()), ends_[1]->boundary_step(-back)});
  }

  /// The plants that switch anywhere on the span in another area count in every link.
  [[nodiscard]] bool limits_allow_one_state(const Parties& parties, std::span<const peer::LinkAnswer> answers) const {
    const auto has_plants = [](const peer::LinkAnswer& answer) {
      return answer.ends(0).plants().ByteSizeLong() + answer.ends(1).plants().ByteSizeLong() > 0;
    };
    return std::ranges::none_of(answers, has_plants) ||
           std::ranges::all_of(links_, [&](const Link& link) { return link.limits_allow_one_state(parties, answers); });
  }

 private:
  using Links = std::list<Link>;

  /// None if they are not linked.
  [[nodiscard]] Links links_between(const Parties& parties, const CurvePoint& from, const CurvePoint& to,
                                    int halvings) const {
    Links links;
    if (to != points_.back() && !stands_for_state(*to)) {
      return links;
    }
    const Link& link = links.emplace_back(from, to);
    if (link.share() >= 0 && link.is_straight_in_own_area(error_at(*to) * link.share() / share()) &&
        link.limits_allow_one_state(parties, {})) {
      return links;
    }
    const CurvePoint middle = halvings > 0 ? between_(from, to == points_.back() ? expected_ : to) : nullptr;
    links = middle ? links_between(parties, from, middle, halvings - 1) : Links();
    Links rest = links.empty() ? Links() : links_between(parties, middle, to, halvings - 1);
    rest.empty() ? links.clear() : links.splice(links.end(), rest);
    return links;
  }

  static std::vector<double> sum_of(std::vector<double> values, double scale, std::span<const double> more) {
    std::ranges::transform(values, more, values.begin(),
                           [scale](double one, double other) { return one + scale * other; });
    return values;
  }

  static std::vector<double> boundary_on_curve(const Linearisation& point) {
    return sum_of(point.at.boundary, 1, point.corrector.boundary);
  }

  [[nodiscard]] double share() const { return ends_[1]->at.parameter - ends_[0]->at.parameter; }

  /// The equivalents miss most at the end, but a weaker state magnifies that.
  [[nodiscard]] double error_at(const Linearisation& point) const {
    return error_pu_ * std::max(1.0, point.top_speed() / ends_[1]->top_speed());
  }

  [[nodiscard]] bool stands_for_state(const Linearisation& point) const {
    return point.at.condition == ends_[0]->at.condition && point.sign == ends_[0]->sign && lies_between_ends(point) &&
           is_small_error(point.length_of(0) + error_at(point), point) && obeys_limits_once_corrected(point) &&
           point.at.area.value().slack_range().excess(point.at.boundary.rbegin()[1]) == 0;
  }

  /// The other areas see only the ends and their tangents, so the boundary must make no detour.
  [[nodiscard]] bool lies_between_ends(const Linearisation& point) const {
    const std::vector<double>& start = ends_[0]->at.boundary;
    const std::vector<double> ahead = sum_of(start, 1, ends_[0]->boundary_step(share()));
    const auto is_within = [&](const auto& distance) {
      const double seen = std::max(distance(start, ahead), distance(start, boundary_on_curve(*expected_)));
      return distance(start, boundary_on_curve(point)) <= widest_detour * seen + negligible_detour;
    };
    return is_within(x_node_distance) &&
           is_within([](const auto& one, const auto& other) { return std::abs(one.rbegin()[1] - other.rbegin()[1]); });
  }

  std::array<CheckedPoint, 2> ends_;
  decltype(Waypoints::between) between_;
  std::vector<CurvePoint> points_;  ///< With both ends.
  CurvePoint expected_;
  double error_pu_ = 0;  ///< Of the equivalents, at the end.
  Links links_;
};

}  // namespace

double share_moving(double distance_pu, double speed) {
  return distance_pu < negligible_error_pu ? 0 : distance_pu / speed;
}

bool is_small_error(double error_pu, const Linearisation& point) {
  return error_pu < largest_state_error_pu && share_moving(error_pu, point.top_speed()) < largest_state_share_error;
}

Task<bool> is_near_curve_elsewhere(Coordinator& coordinator, CheckedPoint state) {
  if (state.others().empty() || outage_tolerance.is_met_at(state, state->at.parameter)) {
    co_return true;
  }
  co_return co_await is_small_error_elsewhere(coordinator, state, state->corrector.boundary);
}

Task<bool> are_linked(Coordinator& coordinator, CheckedPoint from, CheckedPoint to) {
  if (from->sign != to->sign) {
    co_return false;
  }
  Link link(from.point, to.point);
  const Parties& parties = *coordinator.parties();
  auto questions = questions_about({from, to}, link.allowed(), link.misses(),
                                   {from->boundary_step(link.share()), to->boundary_step(-link.share())});
  const auto answers = co_await coordinator.ask_about_link(from, to, std::move(questions));
  if (!answers) {
    co_return false;
  }
  const bool has_moved = link.complete_misses(parties, *answers);
  if (!link.is_straight_in_own_area() || !link.limits_allow_one_state(parties, *answers)) {
    co_return false;
  }
  if (!has_moved && is_straight(*answers)) {
    co_return true;
  }
  questions = questions_about({from, to}, link.allowed(), link.misses());
  const auto again = co_await coordinator.ask_about_link(from, to, std::move(questions));
  co_return again&& is_straight(*again);
}

Task<bool> are_linked_through(Coordinator& coordinator, CheckedPoint from, Waypoints waypoints, CheckedPoint to) {
  Span span(from, std::move(waypoints), to);
  if (!span.holds_in_own_area(*coordinator.parties())) {
    co_return false;
  }
  const Job<bool> holds_elsewhere = [&](Coordinator& each) -> Task<bool> {
    const auto answers = co_await each.ask_about_link(from, to, span.questions());
    co_return answers&& is_straight(*answers) && span.limits_allow_one_state(*each.parties(), *answers);
  };
  std::vector tests{holds_elsewhere};
  // Otherwise that error is the end's own Newton step.
  const std::vector<double> error = span.boundary_error();
  if (largest_along(error, -1, to->corrector.boundary) > continuation::last_boundary_step) {
    tests.emplace_back([&](Coordinator& each) { return is_small_error_elsewhere(each, to, error); });
  }
  const std::vector<bool> passed = co_await in_parallel(coordinator, std::move(tests));
  co_return passed.front() && passed.back();
}

peer::LinkAnswer answer_link(const Interior& from, const Interior& to, const peer::LinkQuestion& question) {
  require(question.ends_size() == 2, "a link has two ends");
  peer::LinkAnswer answer;
  const bool is_first = question.ends(0).has_step();
  const std::size_t rows = 2 * from.ties().size() + 2;
  if (&from == &to && !is_first) {
    const ReducedArea straight(to, to.state().slack, {});
    answer.set_bends(
        !(length_of(to, straight.expand(restore(question.ends(0).miss(), rows), false)) <= largest_miss_pu));
    answer.add_ends();
    answer.add_ends();
    return answer;
  }
  const Way way(from, to);
  std::array<std::vector<Pair>, 2> steps;
  for (const int end : {0, 1}) {
    const Interior& area = end == 0 ? from : to;
    const ReducedArea bent = way.bent_at(area);
    const std::vector<double> boundary_miss = restore(question.ends(end).miss(), rows);
    std::vector<Pair> miss;
    peer::LinkResponse& told = *answer.add_ends();
    if (is_first) {
      *told.mutable_remainder() = round_to(remainder_exponent, bent.flows(ReducedArea::by_share));
      std::tie(steps[end], miss) = step_and_miss(bent, restore(question.ends(end).step(), rows), boundary_miss);
    } else {
      miss = bent.expand(boundary_miss, false);
    }
    answer.set_bends(answer.bends() || !(length_of(area, miss) <= way.allowed_miss(question.distance())));
  }
  if (is_first) {
    auto responses = responses_of(from, to, steps[0], steps[1]);
    for (const int end : {0, 1}) {
      *answer.mutable_ends(end)->mutable_plants() = std::move(responses[end]);
    }
  }
  return answer;
}

double own_bend_between(const Linearisation& from, const Linearisation& to) {
  const Way way(from.at.area.value(), to.at.area.value());
  return End(to, way).own_miss() / way.allowed_miss(x_node_distance(from.at.boundary, to.at.boundary));
}

}  // namespace tieline::solver
