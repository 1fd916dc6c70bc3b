#include "solver_support/central_curve.hpp"

#include <algorithm>
#include <cmath>
#include <deque>
#include <numbers>
#include <ranges>
#include <set>
#include <utility>

#include "solver_support/oracle.hpp"

namespace tieline::solver::testing {
namespace {

constexpr double shortest_jump = 1e-4;
constexpr double rad_per_pu = 2.5;
/// At the end of the headroom, no step may move the slack further.
constexpr double most_slack_move = 0.02;
/// From so near, Newton's method needs three or four, and a few more at a kink in the slack or beside a nose.
constexpr int most_iterations = 10;
/// Stored voltages may be those of the lower branch.
constexpr double least_start_pu = 0.9;

/// A network whose loads and setpoints lie between those that make a start hold and its own.
class Homotopy {
 public:
  /// `made` is what each bus's units make at the start.
  Homotopy(WholeNetwork whole, const CentralState& start, const std::vector<Phasor>& made)
      : network(std::move(whole)), ends_(network.sites), injections_(network.generation(start.voltages())) {
    for (std::size_t bus = 0; bus < ends_.size(); ++bus) {
      injections_[bus] -= made[bus];
      // A plant at a limit keeps its setpoint, unless its voltage is on the wrong side of that.
      const double offset = ends_[bus].set_point ? start.vm[bus] - *ends_[bus].set_point : 0;
      offsets_.push_back(start.limit[bus] * offset < 0 ? 0 : offset);
    }
  }

  void move_to(double share) {
    for (std::size_t bus = 0; bus < ends_.size(); ++bus) {
      network.sites[bus].load = ends_[bus].load - (1 - share) * injections_[bus];
      if (ends_[bus].set_point) {
        network.sites[bus].set_point = *ends_[bus].set_point + (1 - share) * offsets_[bus];
      }
    }
  }

  /// Whether it changes an island in which no unit can move either way.
  [[nodiscard]] bool has_no_headroom() const {
    return std::ranges::any_of(network.slacks, [this](const Slack& slack) {
      const auto is_changed = [&](std::size_t bus) {
        return network.islands.of_bus[bus] == slack.island && std::abs(injections_[bus].real()) > 10 * band_pu;
      };
      return slack.headroom(1) == 0 && slack.headroom(-1) == 0 &&
             std::ranges::any_of(std::views::iota(std::size_t{0}, ends_.size()), is_changed);
    });
  }

  WholeNetwork network;

 private:
  std::vector<WholeNetwork::Site> ends_;
  std::vector<Phasor> injections_;
  std::vector<double> offsets_;
};

/// Beside a fold in the slack or in the voltages, Newton's method must start beyond it.
struct Lead {
  double slack_pu = 0;
  double vm_pu = 0;

  [[nodiscard]] CentralState from(CentralState state) const {
    for (double& slack : state.slack) {
      slack += slack_pu;
    }
    for (std::size_t bus = 0; bus < state.vm.size(); ++bus) {
      state.vm[bus] += state.energised[bus] ? vm_pu : 0;
    }
    return state;
  }
};

/// Behind a series capacitor a plant lowers its voltage by making more, so the curve doubles back from one of its
/// limits to the other and then goes on. That is no collapse if the voltages hardly move. This tries each limit state
/// of the plants that stopped the curve, and of those that their switching would upset.
bool pass_switchback(const WholeNetwork& network, Newton& newton, const CentralState& last, const grid::Grid& grid,
                     Steps steps, CentralState& next, Lead lead = {}, bool tries_all_plants = false) {
  std::deque<std::vector<int>> waiting{last.limit};
  std::set<std::vector<int>> seen{last.limit};
  const auto try_each_limit = [&](std::size_t bus) {
    for (const int limit : {-1, 0, 1}) {
      std::vector<int> other = waiting.front();
      other[bus] = limit;
      if (network.sites[bus].set_point && seen.insert(other).second) {
        waiting.push_back(std::move(other));
      }
    }
  };
  for (int tried = 0; tried < steps.limit_states && !waiting.empty(); ++tried, waiting.pop_front()) {
    next = lead.from(last);
    next.limit = waiting.front();
    const bool is_solved = newton.solve(next);
    const auto breaches = is_solved ? newton.breaches(next) : decltype(newton.breaches(next))();
    if (is_solved && breaches.empty() && is_near(last, next, grid, steps.jump_pu)) {
      return true;
    }
    for (const auto& [size, bus, right] : breaches | std::views::take(2)) {
      try_each_limit(bus);
    }
    for (std::size_t bus = 0; tries_all_plants && bus < last.limit.size(); ++bus) {
      try_each_limit(bus);
    }
  }
  return false;
}

/// Gives the share at which it lands, in `next`. A wide jump tries the narrow ones first.
std::optional<double> jump(Homotopy& homotopy, Newton& newton, const Curve& curve, const grid::Grid& grid, Steps steps,
                           CentralState& next) {
  struct Attempt {
    double jump_pu = Steps().jump_pu;
    Lead lead;
    bool tries_all_plants = false;
  };
  std::vector<Attempt> attempts(1);
  if (steps.jump_share > 0 && !curve.lacks_headroom) {
    for (const double jump_pu : {Steps().jump_pu, steps.jump_pu}) {
      for (const double lead_pu : {0.0, 0.03, 0.1, 0.3, -0.03, -0.1, -0.3}) {
        attempts.push_back({jump_pu, {.slack_pu = lead_pu}});
      }
      for (const double lead_pu : {0.01, -0.01}) {
        attempts.push_back({jump_pu, {.vm_pu = lead_pu}});
      }
      attempts.push_back({jump_pu, {}, true});
    }
  }
  for (const auto& [jump_pu, lead, tries_all_plants] : attempts) {
    const Steps each{.jump_pu = jump_pu, .limit_states = tries_all_plants ? steps.limit_states : Steps().limit_states};
    for (double length = shortest_jump; length <= std::max(shortest_jump, steps.jump_share); length *= 5) {
      const double share = std::min(1.0, curve.share + length);
      homotopy.move_to(share);
      if (pass_switchback(homotopy.network, newton, curve.state, grid, each, next, lead, tries_all_plants)) {
        return share;
      }
    }
  }
  return std::nullopt;
}

Curve follow(Homotopy homotopy, Curve curve, const grid::Grid& grid, Steps steps) {
  const auto spare_pu = [&](const std::vector<double>& slack) { return homotopy.network.spare(slack) + band_pu; };

  Newton careful(homotopy.network, {.iterations = most_iterations, .setbacks = 1});
  Newton hasty(homotopy.network, {.hasty = true, .iterations = most_iterations, .setbacks = 0, .failures = 1});
  bool may_grow = true;
  for (double step = steps.share; !curve.is_complete() && step > steps.shortest_share / 2;) {
    double share = std::min(1.0, curve.share + step);
    homotopy.move_to(share);
    CentralState next = curve.state;
    // Only careful steps may end the curve.
    Newton& newton = next.vm.size() >= least_buses_for_haste && step > 4 * shortest_jump ? hasty : careful;
    const bool is_smooth = newton.solve_with_limits(next) && is_near(curve.state, next, grid, steps.move_pu);
    bool holds = is_smooth;
    if (!holds && step <= steps.shortest_share && curve.share < steps.far_enough) {
      const std::optional<double> landing = jump(homotopy, newton, curve, grid, steps, next);
      holds = landing.has_value();
      share = landing.value_or(share);
    }
    // At the end of the headroom the curve bends sharply in the slack, and hardly at all in the voltages.
    const auto is_close = [](double one, double other) { return std::abs(one - other) < most_slack_move; };
    const bool leaps = (is_smooth || steps.jump_share == 0) &&
                       (spare_pu(next.slack) < 0) != (spare_pu(curve.state.slack) < 0) &&
                       !std::ranges::equal(next.slack, curve.state.slack, is_close);
    if (!holds || leaps) {
      step = std::min(step, share - curve.share) / 2;
      may_grow = false;
      continue;
    }
    curve.lacks_headroom = spare_pu(next.slack) < 0;
    curve.last_with_headroom = curve.lacks_headroom ? curve.last_with_headroom : share;
    curve.share = share;
    curve.state = std::move(next);
    step = std::exchange(may_grow, true) ? std::min(steps.share, 2 * step) : step;
  }
  // A curve that turns back at once takes no step that could show it.
  curve.lacks_headroom = curve.lacks_headroom || (curve.share == 0 && homotopy.has_no_headroom());
  return curve;
}

std::pair<Homotopy, CentralState> outage_homotopy(WholeNetwork network, const grid::Grid& after,
                                                  const CentralState& base, std::span<const Phasor> outputs) {
  CentralState start = start_of(after, network, &base);
  std::vector<Phasor> made(after.buses.size());
  for (std::size_t index = 0; index < network.sources.size(); ++index) {
    if (const WholeNetwork::Source& source = network.sources[index]; source.runs) {
      made[source.bus] += outputs[index];
      start.slack[network.islands.of_bus[source.bus]] += (outputs[index] - source.scheduled).real();
    }
  }
  // At a bus with no admittance, whose plant is at a limit, any voltage holds. The curve first runs to the setpoint.
  std::vector<bool> has_admittance(after.buses.size());
  for (const WholeNetwork::Entry& entry : network.entries) {
    has_admittance[entry.row] = has_admittance[entry.row] || entry.admittance != 0.0;
  }
  for (std::size_t bus = 0; bus < has_admittance.size(); ++bus) {
    if (const WholeNetwork::Site& site = network.sites[bus];
        site.energised && site.set_point && start.limit[bus] != 0 && !has_admittance[bus]) {
      start.vm[bus] = *site.set_point;
      start.limit[bus] = 0;
    }
  }
  return {Homotopy(std::move(network), start, made), start};
}

}  // namespace

bool is_near(const CentralState& before, const CentralState& after, const grid::Grid& grid, double most_move_pu) {
  for (std::size_t bus = 0; bus < after.vm.size(); ++bus) {
    if (after.energised[bus] && std::abs(after.vm[bus] - before.vm[bus]) > most_move_pu) {
      return false;
    }
  }
  return std::ranges::none_of(grid.branches, [&](const grid::Branch& branch) {
    const double turn = after.va[branch.from] - after.va[branch.to] - before.va[branch.from] + before.va[branch.to];
    return branch.circuit.in_service && after.energised[branch.from] && after.energised[branch.to] &&
           std::abs(std::remainder(turn, 2 * std::numbers::pi)) > rad_per_pu * most_move_pu;
  });
}

Curve follow_outage(const grid::Grid& after, Physics physics, const CentralState& base, std::span<const Phasor> outputs,
                    Steps steps) {
  WholeNetwork network(after, physics, surviving_islands(after, base.islands));
  if (!network.is_balanced()) {
    return {.state = base, .lacks_headroom = true, .last_with_headroom = -1};
  }
  auto [homotopy, start] = outage_homotopy(std::move(network), after, base, outputs);
  return follow(std::move(homotopy), {.state = std::move(start)}, after, steps);
}

std::optional<Curve> resume_outage(const grid::Grid& after, Physics physics, const CentralState& base,
                                   std::span<const Phasor> outputs, const std::vector<Phasor>& voltages, double share,
                                   Steps steps) {
  auto [homotopy, claimed] =
      outage_homotopy(WholeNetwork(after, physics, surviving_islands(after, base.islands)), after, base, outputs);
  const CentralState start = claimed;
  const WholeNetwork& network = homotopy.network;
  homotopy.move_to(share);
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    if (const WholeNetwork::Site& site = network.sites[bus]; site.energised) {
      claimed.vm[bus] = std::abs(voltages[bus]);
      claimed.va[bus] = std::arg(voltages[bus]);
      const double offset = site.set_point && physics.q_limits ? claimed.vm[bus] - *site.set_point : 0;
      claimed.limit[bus] = int{offset < -band_pu} - int{offset > band_pu};
    }
  }
  Newton newton(network, {});
  // A state that is only near the curve may be just past its nose.
  for (const double back : {0.0, 0.001, 0.004, 0.015, 0.04}) {
    homotopy.move_to(std::max(0.0, share - back));
    const std::vector<Phasor> made = network.generation(voltages);
    std::ranges::fill(claimed.slack, 0);
    for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
      if (const WholeNetwork::Site& site = network.sites[bus]; site.energised) {
        claimed.slack[network.islands.of_bus[bus]] += (made[bus] - site.scheduled).real();
      }
    }
    const double from = std::max(0.0, share - back);
    Curve curve{.share = from, .state = claimed, .last_with_headroom = from};
    // A state that held has headroom. One without it can have much the same voltages, on another part of the curve.
    if ((newton.solve_with_limits(curve.state) ||
         pass_switchback(network, newton, claimed, after, steps, curve.state)) &&
        network.spare(curve.state.slack) >= -band_pu) {
      const bool starts_near = is_near(claimed, curve.state, after);
      curve = follow(homotopy, std::move(curve), after, steps);
      if (starts_near || is_near(claimed, curve.state, after)) {
        return curve;
      }
    }
  }
  // The start holds even if the equations are singular there, so that Newton's method can confirm nothing.
  constexpr double same_state_pu = 1e-5;
  return share < finest_steps.shortest_share && is_near(start, claimed, after, same_state_pu)
             ? std::optional(Curve{.state = start})
             : std::nullopt;
}

std::optional<Curve> follow_loading(const grid::Grid& grid, Physics physics, const Islands& islands) {
  // At half its load, a large network takes minutes to settle the limits of its plants.
  const double light_loading = grid.buses.size() < least_buses_for_haste ? 0.5 : 0.95;
  grid::Grid light = grid;
  for (grid::Bus& bus : light.buses) {
    bus.pd_mw *= light_loading;
    bus.qd_mvar *= light_loading;
    bus.vm_pu = std::max(bus.vm_pu, least_start_pu);
  }
  for (grid::Generator& unit : light.generators) {
    unit.pg_mw *= light_loading;
    unit.pmin_mw *= light_loading;
  }
  for (grid::DcTerminal& terminal : light.dc_terminals) {
    terminal.p_mw *= light_loading;
  }
  std::optional<CentralState> start = solve_islands(light, physics, islands);
  if (!start || !start->is_plausible()) {
    return std::nullopt;
  }
  WholeNetwork network(grid, physics, islands);
  std::vector<Phasor> made = WholeNetwork(light, physics, islands).generation(start->voltages());
  for (std::size_t bus = 0; bus < made.size(); ++bus) {
    made[bus].real(network.sites[bus].scheduled.real());
  }
  std::ranges::fill(start->slack, 0);
  return follow(Homotopy(std::move(network), *start, made), {.state = *start}, grid,
                {.share = Steps().share / (1 - light_loading) / 2});
}

}  // namespace tieline::solver::testing
