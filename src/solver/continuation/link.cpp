#include "solver/continuation/link.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/malformed.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/area/plant_response.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/controls/reactive_limits.hpp"

namespace tieline::solver {
namespace {

/// A turn that is narrower than this may pass unseen.
constexpr double largest_miss_pu = 0.01;
/// A bus that `least_dip_pu` takes to its nose moves further than this with it.
constexpr double least_step_away_pu = 1e-3;
/// Between states that are all but one, the miss is rounding.
constexpr double least_allowed_miss_pu = 1e-5;
/// Of the angle across a line, against a magnitude.
constexpr double link_angle_weight = 0.4;
/// The areas test again if the boundary's miss differs from the one that they were given by this part of the allowed.
constexpr double negligible_part = 0.125;
/// Two states of an area are one if neither their shares nor any voltage differ by this much.
constexpr double same_state = 1e-4;
/// Of a state that links join: the most that Newton's method would still move a voltage, and the share that would move
/// one as far. The second decides where the curve is all but flat.
constexpr double largest_state_error_pu = 2e-3;
constexpr double largest_state_share_error = 0.01;
/// The band of the limit rules leaves this much.
constexpr double negligible_error_pu = 1e-5;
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

/// The distance that allows that miss. It crosses as a power of two, since an area's own buses may give it.
float told_distance(double allowed_pu) {
  return static_cast<float>(std::exp2(std::floor(std::log2(2 * allowed_pu))));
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

/// How far the voltages and the slack go between the ends of a link, or along a tangent.
struct Extents {
  double voltages_pu = 0;
  double slack = 0;
};

/// A curve also turns where the slack passes to units that lose more on the way than they add, and turns again where it
/// passes on. Neither end shows that, nor does r. But the slack and the voltages then go further than a tangent leads.
bool has_room_for_turn(Extents whole, std::array<Extents, 2> tangents) {
  constexpr double slack_rounding = 1e-6;
  return whole.voltages_pu > std::min(tangents[0].voltages_pu, tangents[1].voltages_pu) + largest_miss_pu &&
         std::abs(whole.slack) > std::min(std::abs(tangents[0].slack), std::abs(tangents[1].slack)) + slack_rounding;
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

  [[nodiscard]] double distance() const { return distance_; }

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

/// The range of that step along the tangent, over the voltages that it takes away from the other end.
std::ranges::minmax_result<double> steps_away(const State& end, const State& other, std::span<const Pair> step) {
  std::ranges::minmax_result<double> range{};
  for (std::size_t node = 0; node < step.size(); ++node) {
    if (step[node].q * (other.vm[node] - end.vm[node]) <= 0) {
      range = {std::min(range.min, step[node].q), std::max(range.max, step[node].q)};
    }
  }
  return range;
}

/// The most that such a step turns a line's angle away from the other end. Where plants hold the voltages, only the
/// angles show a nose.
double angle_away_pu(const Interior& end, const State& other, std::span<const Pair> step) {
  const std::vector<double>& va = end.state().va;
  double away_pu = 0;
  for (int line = 0; const auto [from, to] : end.packed().ends) {
    const double turn = (line++ < end.network().branch_count ? 1 : 2) * (step[from].p - step[to].p);
    if (turn * (other.va[from] - other.va[to] - (va[from] - va[to])) <= 0) {
      away_pu = std::max(away_pu, link_angle_weight * std::abs(turn));
    }
  }
  return away_pu;
}

/// A plant switches, and both its output and its voltage move. At one share that takes a negative impedance, and the
/// two states may lie on different pieces of the curve, however near they are.
bool leaps_across_an_impedance(const Interior& from, const Interior& to) {
  constexpr double least_leap_pu = 1e-3;
  const std::vector<double> first_vm = from.regulated_after({}, 0);
  const std::vector<double> last_vm = to.regulated_after({}, 0);
  return std::ranges::any_of(to.packed().regulators, [&](const PackedNetwork::Regulator& each) {
    return from.state().modes[each.bus] != to.state().modes[each.bus] &&
           std::abs(last_vm[each.bus] - first_vm[each.bus]) > negligible_error_pu &&
           std::abs(to.reactive(each.bus) - from.reactive(each.bus)) > least_leap_pu;
  });
}

/// No plant switches, but one goes further into the band of the limit rules. In many short links it could pass a turn.
bool creeps_past_a_limit(const Interior& from, const Interior& to) {
  if (from.state().modes != to.state().modes) {
    return false;
  }
  const std::vector<double> first_vm = from.regulated_after({}, 0);
  const std::vector<double> last_vm = to.regulated_after({}, 0);
  const auto excess = [](const Interior& end, Node bus, double vm) {
    const Plant& plant = end.network().buses[bus].plant;
    return wish_of(end.state().modes[bus], vm - plant.set_point, end.reactive(bus), plant.q_min, plant.q_max).size;
  };
  return std::ranges::any_of(to.packed().regulators, [&](const PackedNetwork::Regulator& each) {
    return to.state().modes[each.bus] != Mode::scheduled &&
           excess(to, each.bus, last_vm[each.bus]) > std::max(0.0, excess(from, each.bus, first_vm[each.bus]));
  });
}

struct Responses {
  std::array<peer::PlantResponse, 2> plants;
  Dips dips;
};

/// How far a step along either tangent takes a node's voltage down, and so away from the other end.
double fall_at(Node node, const Interior& from, const Interior& to, std::span<const Pair> step_from,
               std::span<const Pair> step_to) {
  const double rise_pu = to.state().vm[node] - from.state().vm[node];
  return std::max(rise_pu >= 0 ? -step_from[node].q : 0, rise_pu <= 0 ? -step_to[node].q : 0);
}

/// Gives both ends' responses of the plants that switch. Each step is by node, along the tangent to the other end.
/// Nothing if limits may take the voltages on a detour that is deep or harms one of the area's buses, or too many
/// plants switch. A step back that `stops_short` cannot rule one out.
std::optional<Responses> responses_of(const Interior& from, const Interior& to, std::span<const Pair> step_from,
                                      std::span<const Pair> step_to, const std::array<WeakBusesOnce, 2>& weak_at,
                                      bool stops_short = false) {
  WeakBuses weak = weak_at[0].of(from);
  if (to.tangent().factors != from.tangent().factors || !weak.buses.empty()) {
    const WeakBuses& later = weak_at[1].of(to);
    weak.buses.insert(weak.buses.end(), later.buses.begin(), later.buses.end());
    weak.magnification = std::max(weak.magnification, later.magnification);
    weak.frailty = std::max(weak.frailty, later.frailty);
  }
  // Plants with no impedance between them hand over all at once, and their limit states make no difference.
  if (std::abs(to.ramp() - from.ramp()) < same_state && from.distance_from(to.state()) < same_state &&
      !creeps_past_a_limit(from, to) && !leaps_across_an_impedance(from, to)) {
    return Responses{.dips = {.frailty = weak.frailty}};
  }
  const std::optional<SwitchingPlants> switching = plants_switching(from, to, step_from, step_to, weak);
  if (!switching) {
    return std::nullopt;
  }
  const Detours& detours = switching->detours;
  const double detour_pu =
      std::max({stops_short ? detours.stray_ahead_pu : detours.stray_pu, detours.dip_pu,
                angle_away_pu(from, to.state(), step_from), angle_away_pu(to, from.state(), step_to)});
  const std::array away{steps_away(from.state(), to.state(), step_from), steps_away(to.state(), from.state(), step_to)};
  const double fall_pu = -std::min(away[0].min, away[1].min);
  if (detour_pu > largest_miss_pu / 2 || std::max({fall_pu, away[0].max, away[1].max}) > largest_miss_pu) {
    return std::nullopt;
  }
  Dips dips{.recovery_pu = detours.recovery_pu, .frailty = weak.frailty};
  if (detours.dip_pu > least_dip_pu || fall_pu > least_step_away_pu) {
    const auto harms = [&](const WeakBuses::Bus& bus) {
      return detours.harm_pu + fall_at(bus.node, from, to, step_from, step_to) * bus.magnification > harmless_pu;
    };
    if (std::ranges::any_of(weak.buses, harms)) {
      return std::nullopt;
    }
    dips.depth_pu = detours.tie_dip_pu;
    for (const int tie : from.ties()) {
      dips.depth_pu = std::max(dips.depth_pu, fall_at(from.network().bus_count() + tie, from, to, step_from, step_to));
    }
  }
  // If these are all that hold a voltage, the level may be all but free between them, and its sign lost in rounding.
  const auto holds_throughout = [&](const PackedNetwork::Regulator& each) {
    return is_held(from.state(), each.bus) && !std::ranges::binary_search(switching->plants, each.bus);
  };
  const Fineness fineness = std::ranges::any_of(from.packed().regulators, holds_throughout) ? Fineness{} : Fineness{18};
  return Responses{{told(switching->responses[0], fineness), told(switching->responses[1], fineness)}, dips};
}

/// Whether that step from the last state would ease a plant that is in the same limit state `beyond` the turn.
bool eases_in_passing(const Interior& last, const Interior& beyond, std::span<const Pair> step, double share) {
  const std::vector<Mode>& modes = last.state().modes;
  return std::ranges::any_of(last.breaches(modes, last.regulated_after(step, share), last.reactive_after(step, share)),
                             [&](const Breach& breach) {
                               return modes[breach.bus] == beyond.state().modes[breach.bus] &&
                                      (modes[breach.bus] == Mode::at_q_max || breach.wanted == Mode::at_q_min);
                             });
}

/// Whether that step takes a plant so far past a limit that a voltage may be off by that much.
bool passes_a_limit(const Interior& area, std::span<const Pair> step, double share, double least_pu) {
  const std::vector<Mode>& modes = area.state().modes;
  return std::ranges::any_of(area.breaches(modes, area.regulated_after(step, share), area.reactive_after(step, share)),
                             [&](const Breach& breach) {
                               const double impedance_pu =
                                   std::max(hidden_impedance_pu, area.packed().impedance.at(breach.bus));
                               return breach.size * (modes[breach.bus] == Mode::holding ? impedance_pu : 1) > least_pu;
                             });
}

/// The driver's view of one end.
struct End {
  End(const Linearisation& point, const Way& way, StepsOf wanted = StepsOf::all)
      : point(point),
        bent(way.bent_at(point.at.area.value())),
        miss(equivalents_at(point.at).response(point.at, bent, {}, wanted)) {}

  [[nodiscard]] std::function<void(Matrix&)> solver(StepsOf wanted) const {
    return equivalents_at(point.at).solver_with(bent, wanted);
  }

  [[nodiscard]] double own_miss() const { return length_of(bent.area(), bent.expand(point.at.own_part(miss), false)); }

  [[nodiscard]] BoundaryPart part() const {
    const std::span x_nodes = point.at.condition->own_x_nodes();
    return {{x_nodes.begin(), x_nodes.end()}, x_nodes.empty() ? Matrix() : bent.jacobian()};
  }

  /// With the other areas' parts of r. Gives how far that moves the boundary's miss.
  double complete_miss(std::span<const std::vector<double>> remainders) {
    const std::vector<double> before =
        std::exchange(miss, equivalents_at(point.at).response(point.at, bent, remainders, StepsOf::all));
    return std::transform_reduce(
        before.begin(), before.end() - 2, miss.begin(), 0.0,
        [](double one, double other) { return std::max(one, other); },
        [](double one, double other) { return std::abs(one - other); });
  }

  const Linearisation& point;
  ReducedArea bent;
  std::vector<double> miss;  ///< Of the boundary.
};

/// A link as the driver sees it.
class Link {
 public:
  Link(const Linearisation& from, const Linearisation& to)
      : Link(from, to, {from.at.area.value(), to.at.area.value()}) {}

  [[nodiscard]] double share() const { return ends_[1].point.at.parameter - ends_[0].point.at.parameter; }
  [[nodiscard]] double allowed() const { return allowed_; }
  [[nodiscard]] EndBoundaries misses() const { return {ends_[0].miss, ends_[1].miss}; }

  /// False if the misses that the areas were given still stand.
  bool complete_misses(const Parties& parties, std::span<const peer::LinkAnswer> answers) {
    bool has_moved = false;
    for (const peer::LinkAnswer& answer : answers) {
      allowed_ = std::clamp<double>(answer.distance() / 2, allowed_, largest_miss_pu);
    }
    for (int end = 0; end < 2 && !answers.empty(); ++end) {
      std::vector<std::vector<double>> remainders(answers.size());
      for (std::size_t party = 0; party < answers.size(); ++party) {
        remainders[party] = restore(answers[party].ends(end).remainder(), 2 * parties.others[party].x_nodes.size());
      }
      has_moved = !(ends_[end].complete_miss(remainders) < negligible_part * allowed_) || has_moved;
    }
    return has_moved;
  }

  /// Nothing if it misses by over that part of the allowed, or makes a detour.
  [[nodiscard]] std::optional<OwnLink> own_part(double part, double* bend = nullptr) const {
    const std::array misses_pu{ends_[0].own_miss(), ends_[1].own_miss()};
    if (bend != nullptr) {
      *bend = std::ranges::max(misses_pu) / allowed_;
    }
    if (!std::ranges::all_of(misses_pu, [&](double miss) { return miss <= part * allowed_; })) {
      return std::nullopt;
    }
    const auto& [from, to] = std::tie(ends_[0].point, ends_[1].point);
    auto responses = responses_of(from.at.area.value(), to.at.area.value(), from.node_step(share(), 1),
                                  to.node_step(-share(), 1), {from.weak, to.weak});
    if (!responses) {
      return std::nullopt;
    }
    return OwnLink{share(),
                   allowed_,
                   std::ranges::max(misses_pu),
                   misses(),
                   std::move(responses->plants),
                   {ends_[0].solver(StepsOf::all), ends_[1].solver(StepsOf::all)},
                   {ends_[0].solver(StepsOf::own), ends_[1].solver(StepsOf::own)},
                   {ends_[0].part(), ends_[1].part()},
                   responses->dips};
  }

 private:
  Link(const Linearisation& from, const Linearisation& to, const Way& way)
      : allowed_(way.allowed_miss(x_node_distance(from.at.boundary, to.at.boundary))),
        ends_{End(from, way), End(to, way)} {}

  double allowed_;
  std::array<End, 2> ends_;
};

bool tangents_explain_distance(const Linearisation& from, const Linearisation& to) {
  constexpr double most_steepening = 4;
  const double share = to.at.parameter - from.at.parameter;
  const double distance_pu = distance_between(from.at, to.at);
  const auto along = [share](const Linearisation& end) {
    return Extents{share * end.top_speed(), end.boundary_step(share).rbegin()[1]};
  };
  const Extents whole{distance_pu, to.at.boundary.rbegin()[1] - from.at.boundary.rbegin()[1]};
  // Where plants hand over, the curve is all but vertical. The limits' test is to first order, and cannot tell whether
  // that leans forward or back.
  return distance_pu <=
             std::max(largest_miss_pu, most_steepening * share * std::max(from.top_speed(), to.top_speed())) &&
         !has_room_for_turn(whole, {along(from), along(to)});
}

bool is_straight(std::span<const peer::LinkAnswer> answers) {
  return std::ranges::none_of(answers, &peer::LinkAnswer::bends);
}

/// Round a nose the curve is a parabola, and so lies in the triangle of its ends and the place where their tangents
/// meet.
double share_to_apex(const Linearisation& last, const Linearisation& beyond, double turn) {
  return std::clamp(distance_between(last.at, beyond.at) / (2 * last.top_speed()), 0.0,
                    2 * std::abs(turn - last.at.parameter));
}

/// `eases_in_passing` in any other area or, if both ends have a step, `passes_a_limit`. True if the budget ends.
Task<bool> eases_elsewhere(Coordinator& coordinator, std::array<CheckedPoint, 2> ends, EndBoundaries steps,
                           double allowed_pu) {
  auto questions = questions_about(ends, allowed_pu, {}, steps);
  const auto answers = co_await coordinator.ask_about_link(ends[0], ends[1], std::move(questions));
  co_return !answers || std::ranges::any_of(*answers, &peer::LinkAnswer::eases);
}

}  // namespace

bool has_plants(const peer::LinkAnswer& answer) {
  return answer.ends(0).plants().ByteSizeLong() + answer.ends(1).plants().ByteSizeLong() > 0;
}

bool OwnLink::limits_allow_one_state(const Parties& parties, std::span<const peer::LinkAnswer> answers,
                                     std::array<int, 2> told_ends) const {
  const bool others_switch = std::ranges::any_of(answers, has_plants);
  return std::ranges::all_of(std::array{0, 1}, [&](int end) {
    std::vector<AreaResponse> areas{{parties.own_x_nodes, &plants[end]}};
    bool has_ties = !parties.own_x_nodes.empty();
    for (std::size_t party = 0; party < answers.size(); ++party) {
      areas.push_back({parties.others[party].x_nodes, &answers[party].ends(told_ends[end]).plants()});
      has_ties = has_ties || !areas.back().x_nodes.empty();
    }
    return solver::limits_allow_one_state(areas, has_ties ? parties.x_count : 0,
                                          (others_switch ? solvers : own_solvers)[end]);
  });
}

bool OwnLink::dips_near_a_nose(const Parties& parties, std::span<const peer::LinkAnswer> answers,
                               const std::array<CheckedPoint, 2>& ends) const {
  // One area's plants may begin a dip that another's end.
  const bool several_switch =
      std::ranges::count_if(answers, has_plants) + (plants[0].ByteSizeLong() + plants[1].ByteSizeLong() > 0 ? 1 : 0) >
      1;
  std::vector<Dips> all(answers.size() + 1, dips);
  std::ranges::transform(answers, all.begin(), [](const peer::LinkAnswer& answer) {
    return Dips{value_of_grade(answer.dip(), least_dip_pu), value_of_grade(answer.recovery(), least_dip_pu),
                value_of_grade(answer.frailty(), least_frailty)};
  });
  const auto depth_pu = [&](const Dips& each) {
    return std::max(each.depth_pu, several_switch ? each.recovery_pu : 0);
  };
  if (std::ranges::none_of(all, [&](const Dips& each) { return depth_pu(each) > least_dip_pu; })) {
    return false;
  }
  return std::ranges::any_of(std::array{0, 1}, [&](int end) {
    std::vector<AreaWeakness> areas;
    areas.reserve(all.size());
    for (std::size_t area = 0; area < all.size(); ++area) {
      areas.push_back({area < answers.size() ? ends[end].others()[area]->part.get() : &parts[end], all[area].frailty});
    }
    return !std::ranges::equal(all, frailties_within_reach(areas, parties.x_count, solvers[end]),
                               [&](const Dips& each, double frailty) { return !is_harmful(depth_pu(each), frailty); });
  });
}

std::optional<OwnLink> link_in_own_area(const Parties& parties, const Linearisation& from, const Linearisation& to,
                                        double part) {
  std::optional<OwnLink> link = tangents_explain_distance(from, to) ? Link(from, to).own_part(part) : std::nullopt;
  return link && link->limits_allow_one_state(parties, {}) ? std::move(link) : std::nullopt;
}

std::vector<peer::LinkQuestion> questions_about(const std::array<CheckedPoint, 2>& ends, double allowed_pu,
                                                const EndBoundaries& misses, const EndBoundaries& steps) {
  std::vector<peer::LinkQuestion> questions(ends[0].others().size());
  for (std::size_t party = 0; party < questions.size(); ++party) {
    questions[party].set_distance(told_distance(allowed_pu));
    for (const int end : {0, 1}) {
      peer::LinkEnd& told = *questions[party].add_ends();
      const Equivalent& area = *ends[end].others()[party];
      const int exponent = step_exponent_for(area);
      // An area that resonates with its half ties magnifies the rounding of the miss.
      if (!misses[end].empty()) {
        *told.mutable_miss() =
            round_to(std::min(std::ilogb(allowed_pu) - miss_bits, exponent), part_of(misses[end], area.part->x_nodes));
      }
      if (!steps[end].empty()) {
        *told.mutable_step() = round_to(exponent, part_of(steps[end], area.part->x_nodes));
      }
    }
  }
  return questions;
}

// A link from a state to itself has no bend of its own, so the areas judge just the step that they are given.
Task<bool> is_small_error_elsewhere(Coordinator& coordinator, CheckedPoint state, std::vector<double> step) {
  std::ranges::transform(step, step.begin(),
                         [](double each) { return each * largest_miss_pu / largest_state_error_pu; });
  auto questions = questions_about({state, state}, 0.5, {step, step});
  const auto answers = co_await coordinator.ask_about_link(state, state, std::move(questions));
  co_return answers&& is_straight(*answers);
}

double share_moving(double distance_pu, double speed) {
  return distance_pu < negligible_error_pu ? 0 : distance_pu / speed;
}

bool is_small_error(double error_pu, double speed) {
  return error_pu < largest_state_error_pu && share_moving(error_pu, speed) < largest_state_share_error;
}

Task<bool> is_near_curve_elsewhere(Coordinator& coordinator, CheckedPoint state) {
  if (state.others().empty() || outage_tolerance.is_met_at(state, state->at.parameter)) {
    co_return true;
  }
  co_return co_await is_small_error_elsewhere(coordinator, state, state->corrector.boundary);
}

Task<bool> are_linked(Coordinator& coordinator, CheckedPoint from, CheckedPoint to, double* bend) {
  if (from->sign != to->sign || !tangents_explain_distance(*from.point, *to.point)) {
    co_return false;
  }
  Link link(*from.point, *to.point);
  const Parties& parties = *coordinator.parties();
  auto questions = questions_about({from, to}, link.allowed(), link.misses(),
                                   {from->boundary_step(link.share()), to->boundary_step(-link.share())});
  const auto answers = co_await coordinator.ask_about_link(from, to, std::move(questions));
  if (!answers) {
    co_return false;
  }
  const bool has_moved = link.complete_misses(parties, *answers);
  const std::optional<OwnLink> own = link.own_part(1, bend);
  if (!own || !own->limits_allow_one_state(parties, *answers) || own->dips_near_a_nose(parties, *answers, {from, to})) {
    co_return false;
  }
  if (!has_moved && is_straight(*answers)) {
    co_return true;
  }
  questions = questions_about({from, to}, link.allowed(), link.misses());
  const auto again = co_await coordinator.ask_about_link(from, to, std::move(questions));
  co_return again&& is_straight(*again);
}

Task<bool> may_leave_before_turn(Coordinator& coordinator, CheckedPoint last, CheckedPoint beyond, double turn) {
  const double share = share_to_apex(*last.point, *beyond.point, turn);
  if (eases_in_passing(last->at.area.value(), beyond->at.area.value(), last->node_step(share, 1), share)) {
    co_return true;
  }
  co_return co_await may_leave_elsewhere(coordinator, std::move(last), std::move(beyond), turn);
}

Task<bool> may_leave_elsewhere(Coordinator& coordinator, CheckedPoint last, CheckedPoint beyond, double turn) {
  EndBoundaries steps{last->boundary_step(share_to_apex(*last.point, *beyond.point, turn)), {}};
  return eases_elsewhere(coordinator, {std::move(last), std::move(beyond)}, std::move(steps), largest_miss_pu);
}

Task<bool> passes_limits_elsewhere(Coordinator& coordinator, const CheckedPoint& state, const std::vector<double>& step,
                                   double allowed_pu) {
  return eases_elsewhere(coordinator, {state, state}, {step, step}, allowed_pu / 2);
}

peer::LinkAnswer answer_link(const Interior& from, const Interior& to, const peer::LinkQuestion& question,
                             const std::array<WeakBusesOnce, 2>& weak) {
  require(question.ends_size() == 2, "a link has two ends");
  peer::LinkAnswer answer;
  const bool is_first = question.ends(0).has_step();
  const std::size_t rows = 2 * from.ties().size() + 2;
  answer.add_ends();
  answer.add_ends();
  if (!question.ends(0).has_miss()) {
    const std::vector<double> step = restore(question.ends(0).step(), rows);
    const std::vector<Pair> by_node = ReducedArea(from, from.state().slack).expand(step, true);
    answer.set_eases(question.ends(1).has_step() ? passes_a_limit(from, by_node, step.back(), question.distance())
                                                 : eases_in_passing(from, to, by_node, step.back()));
    return answer;
  }
  if (&from == &to && !is_first) {
    const ReducedArea straight(to, to.state().slack, {});
    answer.set_bends(
        !(length_of(to, straight.expand(restore(question.ends(0).miss(), rows), false)) <= largest_miss_pu));
    return answer;
  }
  const Way way(from, to);
  std::array<std::vector<Pair>, 2> steps;
  std::array<double, 2> shares{};
  std::array<Extents, 2> tangents;
  for (const int end : {0, 1}) {
    const Interior& area = end == 0 ? from : to;
    const ReducedArea bent = way.bent_at(area);
    const std::vector<double> boundary_miss = restore(question.ends(end).miss(), rows);
    std::vector<Pair> miss;
    peer::LinkResponse& told = *answer.mutable_ends(end);
    if (is_first) {
      *told.mutable_remainder() = round_to(remainder_exponent, bent.flows(ReducedArea::by_share));
      std::vector<double> step = restore(question.ends(end).step(), rows);
      shares[end] = std::abs(step.back());
      tangents[end].slack = step.rbegin()[1];
      std::tie(steps[end], miss) = step_and_miss(bent, std::move(step), boundary_miss);
      tangents[end].voltages_pu = length_of(area, steps[end]);
    } else {
      miss = bent.expand(boundary_miss, false);
    }
    answer.set_bends(answer.bends() || !(length_of(area, miss) <= way.allowed_miss(question.distance())));
  }
  if (is_first) {
    const bool stops_short = shares[1] < shares[0] - same_state;
    const Extents whole{way.distance(), to.state().slack - from.state().slack};
    auto responses = has_room_for_turn(whole, {tangents[0], tangents[stops_short ? 0 : 1]})
                         ? std::nullopt
                         : responses_of(from, to, steps[0], steps[1], weak, stops_short);
    for (int end = 0; end < 2; ++end) {
      peer::PlantResponse& told = *answer.mutable_ends(end)->mutable_plants();
      // A bend is judged again without the steps, so it cannot stand for a detour.
      responses ? told.Swap(&responses->plants[end]) : told.set_is_singular(true);
    }
    if (const float distance = told_distance(way.allowed_miss(0)); distance > question.distance()) {
      answer.set_distance(distance);
    }
    const Dips dips = responses ? responses->dips : Dips();
    answer.set_dip(grade_of(dips.depth_pu, least_dip_pu));
    answer.set_recovery(grade_of(dips.recovery_pu, least_dip_pu));
    answer.set_frailty(grade_of(dips.frailty, least_frailty));
  }
  return answer;
}

double own_bend_between(const Linearisation& from, const Linearisation& to) {
  const Way way(from.at.area.value(), to.at.area.value());
  return End(to, way, StepsOf::own).own_miss() / way.allowed_miss(x_node_distance(from.at.boundary, to.at.boundary));
}

}  // namespace tieline::solver
