#include "solver/continuation/upper_branch.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>

#include "base/malformed.hpp"
#include "solver/area/disjoint_sets.hpp"
#include "solver/area/line_angles.hpp"
#include "solver/constants.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/pocket.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// A smaller lift stands for a fall of over three times the setpoints' rise. A nose is near then, even if limits
/// leave no legal state across it.
constexpr float least_twinless_lift = 0.2F;
constexpr double steep_fall = 3;
/// A smaller one may be rounding.
constexpr double faintest_fall = 1e-7;

/// The area's equations, with a share that raises every setpoint or, if it `injects`, feeds every bus reactive power.
ReducedArea with_support(const Interior& area, bool injects) {
  const Network& network = area.network();
  std::vector<Pair> slopes(network.node_count());
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    slopes[bus].q = network.energised[bus] != 0 && (injects || is_held(area.state(), bus)) ? -1 : 0;
  }
  return {area, area.state().slack, std::move(slopes)};
}

std::vector<Pair> node_rises(const Interior& area, std::span<const double> boundary_rises) {
  require(boundary_rises.size() == 2 * area.ties().size() + 2, "the rises cover the area's live halves");
  return with_support(area, false).expand(boundary_rises, false);
}

/// A load at V on its lower branch falls by about V over the gap to its upper root, which gives the lift. It is
/// rounded up coarsely, since a peer is told it.
float lift_for(double vm, double fall, bool may_turn) {
  const double lift_pu = std::min(continuation::lifted_gaps * vm / fall, continuation::highest_plausible_vm_pu - vm);
  if (!(lift_pu > 0)) {
    return 0;
  }
  // A bus that stands high has little room for a lift, which must not be taken for a steep fall.
  double lift = std::max<double>(lift_pu / (1 + fall), fall < steep_fall ? least_twinless_lift : 0);
  lift = may_turn ? std::min(lift, least_twinless_lift / std::numbers::sqrt2) : lift;
  return static_cast<float>(std::exp2(std::ceil(2 * std::log2(lift)) / 2));
}

/// A plant at QMAX that is lifted soon holds its voltage again. The curve turns there, however gently its buses fall.
bool lifts_plant_off_limit(const Interior& area, std::span<const Pair> rises) {
  return std::ranges::any_of(area.packed().regulators, [&](const PackedNetwork::Regulator& each) {
    return area.state().modes[each.bus] == Mode::at_q_max && each.plant.q_min < each.plant.q_max &&
           rises[each.bus].q < 0.5;
  });
}

double slightest_fall_at(double vm) {
  return vm < continuation::low_vm_pu ? continuation::slight_fall : continuation::countermove;
}

/// By node: whether it is at a series capacitor, or falls together with the end of one whose other end rises.
std::vector<bool> behind_series_capacitors(const Network& network, std::span<const Pair> rises) {
  const auto falls = [&](Node node) { return rises[node].q < 0; };
  DisjointSets pockets(network.node_count());
  for (const Line& line : network.lines) {
    if (line.live && falls(line.from) && falls(line.to)) {
      pockets.join(line.from, line.to);
    }
  }
  std::vector<bool> is_behind(network.node_count());
  std::vector<bool> is_explained(network.node_count());
  for (const Line& line : network.lines) {
    // The series admittance alone, since a weak line's charging can outweigh it.
    if (line.live && (line.y_ft * std::polar<double>(1, -line.shift_rad)).imag() < -1e-6 * std::abs(line.y_ft)) {
      is_behind[line.from] = is_behind[line.to] = true;
      if (falls(line.from) != falls(line.to)) {
        is_explained[pockets.find(falls(line.from) ? line.from : line.to)] = true;
      }
    }
  }
  for (Node node = 0; node < network.node_count(); ++node) {
    is_behind[node] = is_behind[node] || is_explained[pockets.find(node)];
  }
  return is_behind;
}

/// The response may have no natural size. A weak feeder takes the largest rise by an injection, or has the last plant
/// that holds a voltage, and then moves the grid by next to nothing. So any fall counts there, and at a plant that does
/// not regulate, unless a series capacitor explains it. These are the buses that show such a fall.
std::vector<bool> faint_falls(const Interior& area, std::span<const Pair> rises, bool injects) {
  const Network& network = area.network();
  std::vector<bool> falls(network.bus_count());
  if (injects) {
    for (Node bus = 0; bus < network.bus_count(); ++bus) {
      falls[bus] = rises[bus].q <= -faintest_fall;
    }
    return falls;
  }
  std::vector<bool> is_behind;
  for (const Unit& unit : network.units) {
    if (unit.running && rises[unit.bus].q <= -faintest_fall) {
      if (is_behind.empty()) {
        is_behind = behind_series_capacitors(network, rises);
      }
      falls[unit.bus] = !is_behind[unit.bus];
    }
  }
  return falls;
}

/// By more than a bus may move against one that rises by `most`.
bool falls_far(double vm, double rise, double most) {
  return !(rise > -slightest_fall_at(vm) * std::max(1.0, most - 1));
}

/// Sets `lift`, `has_sunk` and `is_doubtful`. The X-nodes do not count, since they are wherever the borders run.
void look_for_falls(const Interior& area, std::span<const Pair> rises, bool injects, Answer& answer) {
  const double most = std::ranges::max(rises, {}, &Pair::q).q;
  std::optional<Node> worst;
  bool all_rise = true;
  const std::vector<bool> falls_faintly = faint_falls(area, rises, injects);
  bool is_only_faint = true;
  for (Node bus = 0; bus < area.network().bus_count(); ++bus) {
    const double vm = area.state().vm[bus];
    const bool is_low = vm < continuation::sunk_vm_pu && area.network().energised[bus] != 0;
    // A rise that is no number counts as a fall. So does a low voltage that has sunk as the load went.
    const bool has_sunk = is_low && area.has_sunk_with_load(bus);
    const bool lags = is_low && rises[bus].q < continuation::least_low_rise * vm;
    const bool is_clear = !(rises[bus].q > -slightest_fall_at(vm)) || has_sunk || lags;
    if (is_clear || falls_faintly[bus]) {
      is_only_faint = is_only_faint && !is_clear;
      all_rise = all_rise && rises[bus].q > continuation::least_clear_rise * vm;
      worst = worst && !(rises[bus].q < rises[*worst].q) ? worst : bus;
      // A bus may only move against one that rises far. Less load must show whether the two have to do with each other.
      answer.set_has_sunk(answer.has_sunk() || has_sunk || (is_low && falls_far(vm, rises[bus].q, most)));
    }
  }
  const Opening opening = worst_opening(area.network(), area.state(), rises);
  if (worst) {
    const double fall = std::max(-rises[*worst].q, continuation::slight_fall);
    // A faint fall has no natural size either, so it does not show that no nose is near.
    const bool may_turn = (is_only_faint && !injects) || lifts_plant_off_limit(area, rises);
    answer.set_lift(lift_for(area.state().vm[*worst], fall, may_turn));
    answer.set_is_doubtful(all_rise && opening == Opening::ordinary);
    return;
  }
  // Between buses that hold their voltages no magnitude can fall. With less load any line delivers little.
  if (opening >= (area.is_unloaded() ? Opening::past_nose : Opening::strained)) {
    answer.set_lift(0);
    answer.set_is_doubtful(opening != Opening::past_right_angle);
  }
}

/// The areas have told what the angles between their X-nodes leave out. The rest cancels round any ring.
bool circulates_through_ties(const Parties& parties, const CheckedPoint& tested) {
  Rings rings(parties.x_count);
  for (std::size_t party = 0; party < parties.others.size(); ++party) {
    const auto& [x_nodes, pieces] = std::tie(parties.others[party].x_nodes, parties.others[party].pieces);
    const auto& turns = tested.others()[party]->answer.quarter_turns();
    require(turns.empty() || std::ssize(x_nodes) == turns.size(), "the turns cover the area's live halves");
    std::map<std::uint32_t, int> firsts;
    for (int place = 0; place < std::ssize(pieces); ++place) {
      rings.join(x_nodes[place], firsts.try_emplace(pieces[place], x_nodes[place]).first->second,
                 turns.empty() ? 0 : turns[place] * std::numbers::pi / 2);
    }
  }
  return rings.circulates();
}

struct Response {
  std::vector<double> boundary;
  std::vector<Pair> own_nodes;  ///< Of the conductor's own area, if it has one.
};

Response response_at(const Position& root, bool injects) {
  const std::optional<ReducedArea> own = root.area ? std::optional(with_support(*root.area, injects)) : std::nullopt;
  Response response{equivalents_at(root).rises(root, own ? &*own : nullptr, injects)};
  if (own) {
    response.own_nodes = own->expand(root.own_part(response.boundary), false);
  }
  if (injects) {
    // The injections have no natural size, so the voltage that moves most gives the scale.
    double most = x_node_distance(response.boundary, std::vector<double>(response.boundary.size()));
    std::ranges::for_each(response.own_nodes, [&](const Pair& rise) { most = std::max(most, std::abs(rise.q)); });
    std::ranges::for_each(response.own_nodes, [most](Pair& rise) { rise.q /= most; });
    std::ranges::for_each(response.boundary, [most](double& rise) { rise /= most; });
    response.boundary.back() = 0;  // The setpoints stay.
  }
  return response;
}

/// What the areas see at a root.
struct Signs {
  bool shows_lower_branch = false;
  bool in_another_area = false;
  bool has_sunk = false;
  bool is_doubtful = false;
  bool circulates = false;
  std::optional<peer::NewtonStep> lift;

  [[nodiscard]] bool only_lags() const { return is_doubtful && lift; }
};

Task<Signs> signs_at(Coordinator& coordinator, CheckedPoint root, bool injects) {
  const Response response = response_at(root->at, injects);
  CheckedPoint tested = root;
  if (!root.others().empty()) {
    // No area can test itself without knowing how its X-nodes move, or the result would depend on the borders.
    tested = co_await coordinator.test_branch(root, response.boundary);
  }
  if (!tested) {
    co_return Signs{.shows_lower_branch = true, .in_another_area = true, .has_sunk = true};
  }
  Signs signs{.in_another_area = tested.any(&Answer::has_lift)};
  if (root->at.area) {
    look_for_falls(*root->at.area, response.own_nodes, injects, tested.own);
    tested.own.set_circulates(rings_of(root->at.area->network(), root->at.area->state()).circulates());
  }
  signs.circulates = tested.any(&Answer::circulates) || circulates_through_ties(*coordinator.parties(), tested);
  signs.is_doubtful = tested.all([](const Answer& answer) { return !answer.has_lift() || answer.is_doubtful(); });
  // Without a held voltage there is no test with less load, so only a line may be in doubt.
  signs.is_doubtful =
      signs.is_doubtful && !(injects && tested.any([](const Answer& answer) { return answer.lift() > 0; }));
  signs.shows_lower_branch = tested.any(&Answer::has_lift);
  signs.has_sunk = tested.any(&Answer::has_sunk);
  (void)tested.any([&](const Answer& answer) {
    if (!injects && answer.lift() > 0 && (!signs.lift || answer.lift() < signs.lift->lift())) {
      signs.lift.emplace().set_lift(answer.lift());
      signs.lift->mutable_rises()->Assign(response.boundary.begin(), response.boundary.end());
    }
    return false;
  });
  co_return signs;
}

/// The root with half the load, on the same side of every nose. There is none if Newton's method fails.
Task<CheckedPoint> with_half_the_load(Coordinator& coordinator, CheckedPoint root) {
  coordinator.set_budget(coordinator.exchanges() + continuation::unloading_exchanges);
  peer::NewtonStep unloading;
  unloading.set_unloads(true);
  CheckedPoint here = co_await coordinator.step_in_lockstep(root.point, 1, unloading);
  for (double allowed = 1; here && std::isfinite(here->distance) && coordinator.has_budget();) {
    if (rough_tolerance.is_met_at(here)) {
      co_return here->sign == root->sign ? here : CheckedPoint{};
    }
    peer::NewtonStep step;
    step.set_length(allowed * std::min(1.0, relaxation::longest_step / here->length_of(0)));
    CheckedPoint next = co_await coordinator.step_in_lockstep(here.point, 1, step);
    allowed = next ? 1 : allowed * (next.allowed_length > 0 ? next.allowed_length : 1) / 2;
    here = next ? next : here;
  }
  co_return CheckedPoint{};
}

/// A branch ends only at a nose. So the signs of the lower one stay as the load is taken away, while a fall that a
/// heavy current causes beside a series capacitor goes. Low buses that lag may just be propped up by reactive power
/// against a reactor or a loop flow. They sink with less of that, but never fall as the setpoints rise.
Task<Signs> signs_after_less_load(Coordinator& coordinator, CheckedPoint root, Signs signs) {
  const bool is_doubtful_line = signs.is_doubtful && !signs.lift;
  bool only_lags = signs.only_lags();
  for (int unloadings = 0; unloadings < continuation::most_unloadings; ++unloadings) {
    root = co_await with_half_the_load(coordinator, root);
    if (!root) {
      only_lags = false;
      break;
    }
    const Signs unloaded = co_await signs_at(coordinator, root, false);
    if (!unloaded.shows_lower_branch) {
      co_return Signs{.circulates = signs.circulates};
    }
    only_lags = only_lags && unloaded.only_lags();
    if (unloaded.has_sunk && !only_lags) {
      break;
    }
  }
  signs.is_doubtful = is_doubtful_line || only_lags;
  co_return signs;
}

double rank_as_twin(const Verdict& root) {
  if (!root.is_root() || root.standing == Standing::lower_branch || root.lift ||
      root.point.any(&Answer::is_out_of_reach)) {
    return 0;
  }
  return root.standing == Standing::implausible ? 0.5 : 1;
}

/// Nothing, if not even the lift can be made.
Task<std::optional<Verdict>> root_after_lift(Coordinator& coordinator, Verdict lower, peer::NewtonStep step,
                                             Tolerance tolerance) {
  const CheckedPoint start = co_await coordinator.step_in_lockstep(lower.point.point, 1, step);
  if (!start) {
    co_return std::nullopt;
  }
  Search search{
      .starts = {start}, .attempts = 2, .tolerance = tolerance, .rank = rank_as_twin, .gives_lower_roots = true};
  search.gives_implausible_roots = true;
  co_return co_await switch_between_solves(coordinator, search);
}

}  // namespace

std::vector<double> flows_by_set_points(const Interior& area) {
  return with_support(area, false).flows(ReducedArea::by_share);
}

void test_branch(const Interior& area, std::span<const double> rises, bool is_base_case, Answer& answer) {
  const std::vector<Pair> nodes = node_rises(area, rises);
  look_for_falls(area, nodes, rises.back() == 0, answer);
  Rings rings = rings_of(area.network(), area.state());
  answer.set_circulates(rings.circulates());
  if (is_base_case) {
    const std::vector<int> turns = quarter_turns_of(area.network(), area.state(), rings);
    answer.mutable_quarter_turns()->Assign(turns.begin(), turns.end());
  }
}

Pair lift_of(const peer::NewtonStep& step, double rise, double vm, double opened_rad) {
  const double lift_pu = step.lift() * std::max(0.0, 1 - rise);
  // The same power crosses a reactance at an angle that falls with the voltage, and faster from near a right angle.
  return {step.closes() ? opened_rad * (std::pow(vm / (vm + lift_pu), 2) - 1) : 0, lift_pu};
}

void lift(Interior& area, const peer::NewtonStep& step) {
  if (!area.tangent().factors) {
    area.refactor();
  }
  std::vector<Pair> moves = node_rises(area, {step.rises().data(), step.rises().data() + step.rises_size()});
  for (Node node = 0; node < std::ssize(moves); ++node) {
    const double opened_rad = area.state().va[node] - area.problem().start.va[node];
    moves[node] =
        area.network().energised[node] != 0 ? lift_of(step, moves[node].q, area.state().vm[node], opened_rad) : Pair{};
  }
  area.take(moves, 1);
  area.drop_tangent();
}

bool falls_with_support(const Position& position) {
  if (!position.area) {
    return false;
  }
  // The slighter signs need less load to mean anything, and most large areas show one somewhere.
  const Interior& area = *position.area;
  const std::vector<Pair> rises = response_at(position, true).own_nodes;
  const double most = std::ranges::max(rises, {}, &Pair::q).q;
  for (Node bus = 0; bus < area.network().bus_count(); ++bus) {
    if (falls_far(area.state().vm[bus], rises[bus].q, most)) {
      return true;
    }
  }
  return worst_opening(area.network(), area.state(), rises) >= Opening::past_nose;
}

Task<Verdict> with_standing(Coordinator& coordinator, Verdict verdict, bool trusts_pockets) {
  if (!verdict.is_root() || verdict.standing != Standing::untested) {
    co_return verdict;
  }
  const CheckedPoint& root = verdict.point;
  const bool is_regulated = root.any(&Answer::holds_voltage);
  Signs signs = co_await signs_at(coordinator, root, !is_regulated);
  verdict.lift = signs.lift;
  verdict.falls_in_another_area = signs.in_another_area;
  verdict.has_sunk = signs.has_sunk;
  if (trusts_pockets && is_twinless_pocket(verdict)) {
    verdict.standing = Standing::twinless;
    co_return verdict;
  }
  if (signs.shows_lower_branch && !signs.has_sunk && is_regulated) {
    Coordinator unloading = coordinator;
    signs = co_await signs_after_less_load(unloading, root, std::move(signs));
    coordinator.catch_up(unloading.exchanges());
    verdict.lift = signs.lift;
  }
  const bool is_implausible = root.any(&Answer::implausible) || signs.circulates;
  if (signs.shows_lower_branch) {
    verdict.standing = signs.is_doubtful && !is_implausible ? Standing::doubtful : Standing::lower_branch;
  } else if (is_implausible) {
    verdict.standing = Standing::implausible;
  } else {
    verdict.standing = is_regulated ? Standing::sound : Standing::unregulated;
  }
  co_return verdict;
}

std::vector<peer::NewtonStep> lifts_of(const Verdict& lower, bool is_outage) {
  std::vector steps(2, lower.lift.value());
  steps[0].set_lift(continuation::first_lift * steps[0].lift());
  // At the lower root's angles Newton's method often comes back. A base case's start may have no better ones.
  if (is_outage) {
    steps.emplace_back(lower.lift.value()).set_closes(true);
  }
  return steps;
}

peer::NewtonStep highest_lift_of(const Verdict& lower) {
  peer::NewtonStep step = lower.lift.value();
  step.set_lift(continuation::last_lift * step.lift());
  return step;
}

bool may_be_twinless(const Verdict& lower) {
  return lower.lift && lower.lift->lift() >= least_twinless_lift;
}

Task<Verdict> upper_twin_of(Coordinator& coordinator, Verdict lower, Tolerance tolerance) {
  if (!lower.lift) {
    co_return Verdict{};
  }
  coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
  Verdict implausible;
  bool has_come_back = false;
  for (const peer::NewtonStep& step : lifts_of(lower, coordinator.is_of_outage())) {
    const std::optional<Verdict> found = co_await root_after_lift(coordinator, lower, step, tolerance);
    if (!found) {
      has_come_back = has_come_back && step.closes();
      break;
    }
    if (rank_as_twin(*found) == 1) {
      co_return *found;
    }
    implausible = rank_as_twin(*found) > 0 ? *found : implausible;
    if (!step.closes()) {
      has_come_back =
          found->is_root() && (found->point.any(&Answer::is_out_of_reach) ||
                               distance_between(found->point->at, lower.point->at) < continuation::same_place);
    }
  }
  if (implausible.is_root() || !has_come_back || !may_be_twinless(lower)) {
    co_return implausible;
  }
  coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges / 2);
  const std::optional<Verdict> far = co_await root_after_lift(coordinator, lower, highest_lift_of(lower), tolerance);
  if (far && rank_as_twin(*far) > 0) {
    co_return *far;
  }
  lower.standing = Standing::twinless;
  co_return lower;
}

}  // namespace tieline::solver
