#include "solver_support/exact_curve.hpp"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <set>

#include "solver_support/root_search.hpp"

namespace tieline::solver::testing {

ExactCurve::ExactCurve(const Island& island, CentralState start, std::span<const Phasor> made, double step_pu)
    : start_(std::move(start)), equations_(island.grid, island.network, island.slack), step_pu_(step_pu) {
  const int reference = island.slack.reference;
  starts_with_leap_ = equations_.is_lone_bus() && island.network.shunt(reference) == 0.0 &&
                      !equations_.plants().empty() && start_.limit[reference] != 0;
  if (starts_with_leap_) {
    start_.vm[reference] = *island.network.sites[reference].set_point;
    start_.limit[reference] = 0;
  }
  tracer_.emplace(equations_, equations_.start_at(start_, made), step_pu);
  leap_if_vertical();
}

// Where no equation gives the level of the voltages, rounding would choose whether the curve sets out up or down.
void ExactCurve::leap_if_vertical() {
  constexpr double vertical_pu = 1e5;
  constexpr double onward = 1e-3;
  const Point start = tracer_->point();
  Coordinates tangent;
  equations_.evaluate(start);
  if (equations_.is_regulated(start) || equations_.linearise(tangent) == 0 ||
      equations_.length_pu(tangent) < vertical_pu) {
    return;
  }
  const auto leads_onward = [&](const Point& from) {
    return Tracer(equations_, from, step_pu_).advance(onward, 0) == Tracer::End::reached;
  };
  if (leads_onward(start)) {
    return;
  }
  for (const int node : equations_.plants()) {
    Point held = start;
    held.limit[node] = 0;
    if (equations_.solve_at_share(held) && breaches().empty() && leads_onward(held)) {
      tracer_.emplace(equations_, std::move(held), step_pu_);
      starts_with_leap_ = true;
      return;
    }
  }
}

CentralState ExactCurve::state_at(const Point& point) const {
  CentralState state = start_;
  equations_.write(point, state);
  return state;
}

std::vector<std::pair<double, int>> ExactCurve::breaches() const {
  std::vector<std::pair<double, int>> found;
  const std::vector<double> gaps = equations_.gaps();
  for (std::size_t gap = 0; gap < 2 * equations_.plants().size(); ++gap) {
    if (gaps[gap] < -band_pu) {
      found.emplace_back(gaps[gap], equations_.plants()[gap / 2]);
    }
  }
  std::ranges::sort(found);
  return found;
}

bool ExactCurve::jump(const Point& from, double distance_pu) {
  constexpr int most_limit_states = 30;
  constexpr double further = 1e-4;
  std::deque<std::vector<int>> waiting{from.limit};
  std::set<std::vector<int>> seen{from.limit};
  for (int tried = 0; tried < most_limit_states && !waiting.empty(); ++tried, waiting.pop_front()) {
    Point next = from;
    next.share = std::min(1.0, from.share + further);
    next.limit = waiting.front();
    if (!equations_.solve_at_share(next)) {
      continue;
    }
    const std::vector<std::pair<double, int>> found = breaches();
    Coordinates move = next;
    move.add(-1, from);
    if (found.empty() && equations_.length_pu(move) <= distance_pu) {
      tracer_.emplace(equations_, std::move(next), step_pu_);
      return true;
    }
    for (const int node : found | std::views::take(2) | std::views::values) {
      for (const int limit : {-1, 0, 1}) {
        if (next.limit = waiting.front(), next.limit[node] = limit; seen.insert(next.limit).second) {
          waiting.push_back(next.limit);
        }
      }
    }
  }
  return false;
}

bool ExactCurve::search(const Point& from, double share, const std::function<bool(const CentralState&)>& is_wanted) {
  const int most_limit_states = size() < static_cast<int>(least_buses_for_cancellation) ? 3000 : 30;
  constexpr double unsolved = 1e9;
  std::multimap<double, std::vector<int>> waiting{{0, from.limit}};
  std::set<std::vector<int>> seen{from.limit};
  for (int tried = 0; tried < most_limit_states && !waiting.empty(); ++tried) {
    Point next = from;
    next.share = share;
    next.limit = std::move(waiting.extract(waiting.begin()).mapped());
    const bool is_solved = equations_.solve_at_share(next);
    const std::vector<std::pair<double, int>> found = is_solved ? breaches() : decltype(breaches())();
    if (is_solved && found.empty() && is_wanted(state_at(next))) {
      return true;
    }
    for (const int node : equations_.plants()) {
      const bool is_breach = std::ranges::count(found | std::views::values, node) > 0;
      const double rank = is_solved ? static_cast<double>(found.size()) + (is_breach ? 0 : 2) : unsolved;
      for (const int limit : {-1, 0, 1}) {
        std::vector<int> other = next.limit;
        if (other[node] = limit; seen.insert(other).second) {
          waiting.emplace(rank, std::move(other));
        }
      }
    }
  }
  return false;
}

OutageStart::OutageStart(const grid::Grid& after, const WholeNetwork& network, const CentralState& base,
                         std::span<const Phasor> outputs)
    : state(start_of(after, network, &base)), made(after.buses.size()) {
  for (std::size_t index = 0; index < network.sources.size(); ++index) {
    if (const WholeNetwork::Source& source = network.sources[index]; source.runs) {
      made[source.bus] += outputs[index];
      state.slack[network.islands.of_bus[source.bus]] += (outputs[index] - source.scheduled).real();
    }
  }
}

std::optional<Root> root_by_loading(const Island& island) {
  // At half its load, a large network takes minutes to settle the limits of its plants.
  const double loading = island.grid.buses.size() < least_buses_for_cancellation ? 0.5 : 0.95;
  // Stored voltages may be those of the lower branch.
  constexpr double least_start_pu = 0.9;
  constexpr double step_pu = 0.02;
  constexpr double widest_turn_pu = 0.1;
  grid::Grid light = island.grid;
  for (grid::Bus& bus : light.buses) {
    bus.pd_mw *= loading;
    bus.qd_mvar *= loading;
    bus.vm_pu = std::max(bus.vm_pu, least_start_pu);
  }
  for (grid::Generator& unit : light.generators) {
    unit.pg_mw *= loading;
    unit.pmin_mw *= loading;
  }
  for (grid::DcTerminal& terminal : light.dc_terminals) {
    terminal.p_mw *= loading;
  }
  const WholeNetwork network(light, island.physics, island.network.islands.only(island.slack.island));
  for (Root& start : find_roots(Island(light, island.physics, network, network.slacks.front()))) {
    if (start.side == Side::upper && start.is_plausible) {
      std::ranges::fill(start.state.slack, 0);
      ExactCurve curve(island, start.state, network.generation(start.state.voltages()), step_pu);
      if (curve.advance(1, widest_turn_pu) == Tracer::End::reached) {
        return Root(island, curve.state());
      }
    }
  }
  return std::nullopt;
}

}  // namespace tieline::solver::testing
