#include "solver/continuation/upper_branch.hpp"

#include <algorithm>
#include <cmath>

#include "base/malformed.hpp"
#include "solver/constants.hpp"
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

/// A bus with no load and no output has no nose of its own, and follows from the others. Beside a series capacitor it
/// falls with the current on the upper branch too. In an area that has one, only a deep sag, as between plants that are
/// too far apart in angle, makes it a witness.
bool shows_branch(const Interior& area, Node node) {
  const Bus& bus = area.network().buses[node];
  return bus.load != Complex() || bus.plant.scheduled != Complex() || bus.plant.regulates ||
         !(area.state().vm[node] >= continuation::sagging_passive_vm_pu) || !has_series_capacitor(area.network());
}

/// Nothing if no bus falls. The X-nodes do not count, since they are wherever the borders run.
///
/// A load at V on its lower branch falls by about V over the gap to its upper root, which gives the lift. It is
/// rounded up coarsely, since a peer is told it.
std::optional<float> lift_for(const Interior& area, std::span<const Pair> rises) {
  const double most = std::ranges::max(rises, {}, &Pair::q).q;
  std::optional<Node> worst;
  for (Node bus = 0; bus < area.network().bus_count(); ++bus) {
    const double share =
        area.state().vm[bus] < continuation::low_vm_pu ? continuation::slight_fall : continuation::countermove;
    // A rise that is no number counts as a fall.
    const bool falls = !(rises[bus].q > -share * std::max(1.0, most - 1));
    if (falls && shows_branch(area, bus) && (!worst || rises[bus].q < rises[*worst].q)) {
      worst = bus;
    }
  }
  if (!worst) {
    return std::nullopt;
  }
  const double fall = -rises[*worst].q;
  const double vm = area.state().vm[*worst];
  const double lift_pu = std::min(continuation::lifted_gaps * vm / fall, continuation::highest_plausible_vm_pu - vm);
  double lift = lift_pu / (1 + fall);
  // A bus that stands high has little room for a lift, which must not be taken for a steep fall.
  if (lift > 0 && fall < steep_fall) {
    lift = std::max<double>(lift, least_twinless_lift);
  }
  return static_cast<float>(std::exp2(std::ceil(2 * std::log2(lift)) / 2));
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

}  // namespace

std::vector<double> flows_by_set_points(const Interior& area) {
  return with_support(area, false).flows(ReducedArea::by_share);
}

void test_branch(const Interior& area, std::span<const double> rises, Answer& answer) {
  if (const std::optional<float> lift = lift_for(area, node_rises(area, rises))) {
    answer.set_lift(*lift);
  }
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
  return position.area && lift_for(*position.area, response_at(position, true).own_nodes).has_value();
}

Task<Verdict> with_standing(Coordinator& coordinator, Verdict verdict) {
  if (!verdict.is_root() || verdict.standing != Standing::untested) {
    co_return verdict;
  }
  const CheckedPoint& root = verdict.point;
  const bool is_regulated = root.any(&Answer::holds_voltage);
  const Response response = response_at(root->at, !is_regulated);
  std::optional<float> lift = root->at.area ? lift_for(*root->at.area, response.own_nodes) : std::nullopt;
  bool falls = lift.has_value();
  if (!root.others().empty()) {
    // No area can test itself without knowing how its X-nodes move, or the result would depend on the borders.
    const CheckedPoint tested = co_await coordinator.test_branch(root, response.boundary);
    verdict.falls_in_another_area = !tested || tested.any(&Answer::has_lift);
    falls = falls || verdict.falls_in_another_area;
    for (std::size_t party = 0; tested && party < tested.others().size(); ++party) {
      if (const Answer& answer = tested.others()[party]->answer; answer.has_lift()) {
        lift = std::min(answer.lift(), lift.value_or(answer.lift()));
      }
    }
  }
  if (is_regulated && lift && *lift > 0) {
    peer::NewtonStep& step = verdict.lift.emplace();
    step.set_lift(*lift);
    step.mutable_rises()->Assign(response.boundary.begin(), response.boundary.end());
  }
  if (falls) {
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
