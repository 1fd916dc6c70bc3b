#include "solver/area/giving_way.hpp"

#include <cmath>

#include "base/malformed.hpp"
#include "solver/area/constants.hpp"
#include "solver/area/reduced_area.hpp"
#include "solver/area/violations.hpp"

namespace tieline::solver {

std::vector<Node> buses_giving_way(const Interior& area, const peer::PathQuestion& question) {
  const std::vector<double> tangent(question.tangent().begin(), question.tangent().end());
  require(tangent.size() == area.boundary().size(), "a tangent covers the area's live halves");
  const State& now = area.state();
  const State& start = area.problem().start;
  // Before the most severe collapses, no bus has had room to move. Nor has one where a limit ends a flat curve.
  const double reach = continuation::giving_way_share * question.fastest() * area.ramp() / 2;
  const double least_move =
      area.ramp() < continuation::margin_resolution ? 0 : std::min(continuation::giving_way_distance, reach);
  if (area.distance_from(start) < least_move) {
    return {};
  }
  const std::vector<Pair> step = ReducedArea(area, now.slack).expand(tangent, false);
  std::vector<double> speeds(area.network().node_count());
  const auto note = [&](Node node, double speed, double moved) {
    if (std::abs(moved) >= least_move && area.network().energised[node] != 0) {
      speeds[node] = std::max(speeds[node], std::abs(speed));
    }
  };
  for (Node bus = 0; bus < area.network().bus_count(); ++bus) {
    note(bus, step[bus].q, now.vm[bus] - start.vm[bus]);
  }
  for (const Line& line : area.network().lines) {
    const double opened = now.va[line.from] - now.va[line.to] - start.va[line.from] + start.va[line.to];
    for (const Node end : {line.from, line.to}) {
      note(end, line.live ? continuation::angle_weight * (step[line.from].p - step[line.to].p) : 0, opened);
    }
  }
  speeds.resize(area.network().bus_count());
  const double least = continuation::giving_way_share * std::max<double>(question.fastest(), std::ranges::max(speeds));
  std::vector<Node> buses;
  for (Node bus = 0; bus < std::ssize(speeds); ++bus) {
    if (speeds[bus] > least) {
      buses.push_back(bus);
    }
  }
  std::ranges::stable_sort(buses, std::greater{}, [&](Node bus) { return speeds[bus]; });
  buses = one_shown_piece_each(area.network(), buses);
  buses.resize(std::min<std::size_t>(buses.size(), continuation::most_weak_buses));
  return buses;
}

}  // namespace tieline::solver
