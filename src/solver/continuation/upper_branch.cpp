#include "solver/continuation/upper_branch.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/malformed.hpp"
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
float lift_for(double vm, double fall) {
  const double lift_pu = std::min(continuation::lifted_gaps * vm / fall, continuation::highest_plausible_vm_pu - vm);
  if (!(lift_pu > 0)) {
    return 0;
  }
  // A bus that stands high has little room for a lift, which must not be taken for a steep fall.
  const double lift = std::max<double>(lift_pu / (1 + fall), fall < steep_fall ? least_twinless_lift : 0);
  return static_cast<float>(std::exp2(std::ceil(2 * std::log2(lift)) / 2));
}

/// Between buses that hold their voltages no magnitude can fall. A line delivers most at the angle of its impedance,
/// and beyond that its angle opens as the setpoints rise. An area sees only its half of a tie, and so of the angle.
/// Where that is half a right angle, less load must show whether the other half adds to it or, as a capacitor, takes it
/// back.
bool has_line_past_its_nose(const Interior& area, std::span<const Pair> rises) {
  const Network& network = area.network();
  const std::vector<double>& va = area.state().va;
  for (int index = 0; index < std::ssize(network.lines); ++index) {
    const Line& line = network.lines[index];
    const double turn = rises[line.from].p - rises[line.to].p;
    const bool is_half = index >= network.branch_count;
    const double part = is_half ? 0.5 : 1;
    const bool turns = std::abs(turn) > part * continuation::slight_opening_rad;
    if (!line.live || !(turns || is_half)) {
      continue;
    }
    // The two mutual admittances differ by twice the shift, which leaves that open by a half turn.
    const double shift = std::arg(line.y_ft / line.y_tf) / 2;
    const Complex series = line.y_ft * std::polar(1.0, -shift);
    const double nose = std::atan2(std::abs(series.imag()), std::abs(series.real()));
    const bool is_reversed = (series / line.y_tt).real() > 0;
    const double across = std::remainder(va[line.from] - va[line.to] - shift + (is_reversed ? std::numbers::pi : 0),
                                         2 * std::numbers::pi);
    const bool opens = turns && across * turn > 0;
    if ((opens && std::abs(across) > part * std::max(nose, continuation::least_nose_angle_rad)) ||
        (is_half && std::abs(across) > std::numbers::pi / 4)) {
      return true;
    }
  }
  return false;
}

/// Sets `lift` and `has_sunk`. The X-nodes do not count, since they are wherever the borders run.
void look_for_falls(const Interior& area, std::span<const Pair> rises, Answer& answer) {
  const double most = std::ranges::max(rises, {}, &Pair::q).q;
  std::optional<Node> worst;
  for (Node bus = 0; bus < area.network().bus_count(); ++bus) {
    const double vm = area.state().vm[bus];
    const double share = vm < continuation::low_vm_pu ? continuation::slight_fall : continuation::countermove;
    const bool is_low = vm < continuation::sunk_vm_pu && area.network().energised[bus] != 0;
    // A rise that is no number counts as a fall. So does a low voltage that has sunk as the load went.
    if (!(rises[bus].q > -share * std::max(1.0, most - 1)) || (is_low && area.has_sunk_with_load(bus))) {
      worst = worst && !(rises[bus].q < rises[*worst].q) ? worst : bus;
      answer.set_has_sunk(answer.has_sunk() || is_low);
    }
  }
  if (worst) {
    answer.set_lift(lift_for(area.state().vm[*worst], -rises[*worst].q));
  } else if (has_line_past_its_nose(area, rises)) {
    answer.set_lift(0);
  }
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
  }
  return response;
}

/// What the areas see at a root.
struct Signs {
  bool shows_lower_branch = false;
  bool in_another_area = false;
  bool has_sunk = false;
  std::optional<peer::NewtonStep> lift;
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
    look_for_falls(*root->at.area, response.own_nodes, tested.own);
  }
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
/// heavy current causes beside a series capacitor goes.
Task<bool> loses_signs_with_less_load(Coordinator& coordinator, CheckedPoint root) {
  for (int unloadings = 0; unloadings < continuation::most_unloadings; ++unloadings) {
    root = co_await with_half_the_load(coordinator, root);
    if (!root) {
      break;
    }
    const Signs signs = co_await signs_at(coordinator, root, false);
    if (!signs.shows_lower_branch || signs.has_sunk) {
      co_return !signs.shows_lower_branch;
    }
  }
  co_return false;
}

}  // namespace

std::vector<double> flows_by_set_points(const Interior& area) {
  return with_support(area, false).flows(ReducedArea::by_share);
}

void test_branch(const Interior& area, std::span<const double> rises, Answer& answer) {
  look_for_falls(area, node_rises(area, rises), answer);
}

double lift_of(const peer::NewtonStep& step, double rise) {
  return step.lift() * std::max(0.0, 1 - rise);
}

void lift(Interior& area, const peer::NewtonStep& step) {
  if (!area.tangent().factors) {
    area.refactor();
  }
  std::vector<Pair> moves = node_rises(area, {step.rises().data(), step.rises().data() + step.rises_size()});
  for (Node node = 0; node < std::ssize(moves); ++node) {
    moves[node] = {0, area.network().energised[node] != 0 ? lift_of(step, moves[node].q) : 0};
  }
  area.take(moves, 1);
  area.drop_tangent();
}

bool falls_with_support(const Position& position) {
  Answer signs;
  if (position.area) {
    look_for_falls(*position.area, response_at(position, true).own_nodes, signs);
  }
  return signs.has_lift();
}

Task<Verdict> with_standing(Coordinator& coordinator, Verdict verdict, bool trusts_pockets) {
  if (!verdict.is_root() || verdict.standing != Standing::untested) {
    co_return verdict;
  }
  const CheckedPoint& root = verdict.point;
  const bool is_regulated = root.any(&Answer::holds_voltage);
  Signs signs = co_await signs_at(coordinator, root, !is_regulated);
  verdict.lift = std::move(signs.lift);
  verdict.falls_in_another_area = signs.in_another_area;
  if (trusts_pockets && is_twinless_pocket(verdict)) {
    verdict.standing = Standing::twinless;
    co_return verdict;
  }
  if (signs.shows_lower_branch && !signs.has_sunk && is_regulated) {
    Coordinator unloading = coordinator;
    signs.shows_lower_branch = !co_await loses_signs_with_less_load(unloading, root);
    coordinator.catch_up(unloading.exchanges());
    verdict.lift = signs.shows_lower_branch ? verdict.lift : std::nullopt;
  }
  if (signs.shows_lower_branch) {
    verdict.standing = Standing::lower_branch;
  } else if (root.any(&Answer::implausible)) {
    verdict.standing = Standing::implausible;
  } else {
    verdict.standing = is_regulated ? Standing::sound : Standing::unregulated;
  }
  co_return verdict;
}

std::array<peer::NewtonStep, 2> lifts_of(const Verdict& lower) {
  std::array steps{lower.lift.value(), lower.lift.value()};
  steps[0].set_lift(continuation::first_lift * steps[0].lift());
  return steps;
}

bool may_be_twinless(const Verdict& lower) {
  return lower.lift && lower.lift->lift() >= least_twinless_lift;
}

Task<Verdict> upper_twin_of(Coordinator& coordinator, Verdict lower, Tolerance tolerance) {
  if (!lower.lift) {
    co_return Verdict{};
  }
  coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
  Verdict found;
  for (const peer::NewtonStep& step : lifts_of(lower)) {
    Search search{
        .attempts = 2, .tolerance = tolerance, .rank = [](const Verdict&) { return 1.0; }, .gives_lower_roots = true};
    const CheckedPoint start = co_await coordinator.step_in_lockstep(lower.point.point, 1, step);
    if (!start) {
      co_return Verdict{};
    }
    search.starts = {start};
    found = co_await switch_between_solves(coordinator, search);
    if (found.is_root() && found.standing != Standing::lower_branch) {
      co_return found;
    }
  }
  if (!found.is_root() || !may_be_twinless(lower) ||
      distance_between(found.point->at, lower.point->at) > continuation::same_place) {
    co_return Verdict{};
  }
  found.standing = Standing::twinless;
  co_return found;
}

}  // namespace tieline::solver
