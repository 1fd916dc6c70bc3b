// Writes the central oracle's results for one snapshot of a study: the base case, and then its outages in any order.
//
// Each is a line `BUSES SHARE LACKS_HEADROOM ID`, and then that many complex doubles, zero where there is no voltage.
// SHARE is 1, or where the curve from the base case first turns back. The state is the one at the end of that curve or
// else, if the oracle finds one, another root. An ordinary one comes first, and one on the lower branch does not count.
// Without a solution BUSES is 0.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <mutex>

#include "grid/formats/study.hpp"
#include "grid/model/outages.hpp"
#include "solver_support/island_outage.hpp"
#include "solver_support/parallel.hpp"
#include "solver_support/root_search.hpp"

namespace tieline::solver::testing {
namespace {

struct Options {
  std::filesystem::path study;
  Physics physics;
  std::uint64_t snapshot = 1;
  std::optional<std::vector<std::string>> only;
  bool base_only = false;
  bool newton_only = false;
  int threads = 1;
};

void write(const std::string& id, const std::optional<CentralState>& state, double share = 1,
           bool lacks_headroom = false) {
  std::vector<Phasor> voltages = state ? state->voltages() : std::vector<Phasor>();
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    voltages[bus] = state->energised[bus] ? voltages[bus] : 0;
  }
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  fmt::print("{} {} {:d} {}\n", voltages.size(), share, lacks_headroom, id);
  std::fwrite(voltages.data(), sizeof(Phasor), voltages.size(), stdout);
}

/// By source. Those of one bus go equally far through their reactive ranges.
std::vector<Phasor> outputs_in(const CentralState& state, const WholeNetwork& network) {
  constexpr double unlimited_pu = 1e4;
  const auto bounds = [&](const WholeNetwork::Source& source) {
    return std::pair(std::max(source.q_min, -unlimited_pu), std::min(source.q_max, unlimited_pu));
  };
  std::vector<double> least(network.sites.size());
  std::vector<double> range(network.sites.size());
  for (const WholeNetwork::Source& source : network.sources) {
    const auto [low, high] = bounds(source);
    least[source.bus] += source.runs ? low : 0;
    range[source.bus] += source.runs ? high - low : 0;
  }
  const std::vector<Phasor> made = network.generation(state.voltages());
  std::vector<Phasor> outputs;
  for (const WholeNetwork::Source& source : network.sources) {
    const auto [low, high] = bounds(source);
    const double part = range[source.bus] > 0 ? (made[source.bus].imag() - least[source.bus]) / range[source.bus] : 0;
    outputs.emplace_back(source.scheduled.real(), std::lerp(low, high, part));
  }
  for (const Slack& slack : network.slacks) {
    const std::vector<Slack::Share> shares = slack.shares(state.slack[slack.island]);
    for (std::size_t index = 0; index < shares.size(); ++index) {
      outputs[slack.sharers[index].generator] += shares[index].move;
    }
  }
  return outputs;
}

/// Most outages of a large study move no voltage far, and its exact curve would stop at hundreds of limits on the way.
std::optional<CentralState> root_nearby(const grid::Grid& after, Physics physics, const WholeNetwork& network,
                                        const CentralState& start) {
  constexpr double near_pu = 0.02;
  CentralState state = start;
  const auto is_near = [&](const Slack& slack) {
    return Island(after, physics, network, slack).move_pu(start, state) <= near_pu;
  };
  const bool is_found = after.buses.size() >= least_buses_for_cancellation &&
                        Newton(network, {.hasty = true}).solve_with_limits(state) && network.spare(state.slack) >= 0 &&
                        std::ranges::all_of(network.slacks, is_near);
  return is_found ? std::optional(std::move(state)) : std::nullopt;
}

/// With no curve, which in a large network takes far longer. Each island must have an ordinary root with headroom.
std::optional<CentralState> root_by_newton(const grid::Grid& after, Physics physics, const CentralState& base) {
  const WholeNetwork network(after, physics, surviving_islands(after, base.islands));
  std::optional<CentralState> state;
  for (const Slack& slack : network.slacks) {
    const std::vector<Root> roots = find_roots(Island(after, physics, network, slack), &base);
    if (roots.empty() || !roots.back().is_ordinary() || !roots.back().has_headroom) {
      return std::nullopt;
    }
    state ? state->take_island(roots.back().state, slack.island) : void(state = roots.back().state);
  }
  return state;
}

void write_outage(const std::string& id, const grid::Grid& after, Physics physics, const CentralState& base,
                  std::span<const Phasor> outputs) {
  const WholeNetwork network(after, physics, surviving_islands(after, base.islands));
  if (!network.is_balanced()) {
    write(id, std::nullopt, 0, true);
    return;
  }
  const OutageStart start(after, network, base, outputs);
  if (const std::optional<CentralState> near = root_nearby(after, physics, network, start.state)) {
    write(id, near);
    return;
  }
  std::optional<CentralState> state = start.state;
  double share = 1;
  bool lacks_headroom = false;
  for (const Slack& slack : network.slacks) {
    IslandOutage each(Island(after, physics, network, slack), base, start, usual_step_pu);
    const auto& roots = each.roots();
    const auto ordinary = std::ranges::find_if(
        roots, [](const IslandOutage::Found& found) { return found.root.is_ordinary() && found.root.has_headroom; });
    const IslandOutage::Found* found = ordinary != roots.end() ? &*ordinary : each.solution();
    if (found == nullptr || found->way == IslandOutage::Way::wide_turns) {
      state.reset();
    } else if (state) {
      state->take_island(found->root.state, slack.island);
    }
    share = std::min(share, each.share);
    lacks_headroom = lacks_headroom || each.headroom_end ||
                     std::ranges::any_of(roots, [](const auto& other) { return !other.root.has_headroom; });
  }
  write(id, state, share, lacks_headroom);
}

void write_states(const Options& options) {
  grid::Study study;
  if (std::filesystem::is_directory(options.study)) {
    study = grid::read_study(options.study);
  } else {
    study.grid = grid::read_case_file(options.study);
    study.outages = grid::all_single_outages(study.grid);
  }
  std::erase_if(study.outages, [&](const grid::Outage& each) {
    return options.base_only || (options.only && std::ranges::count(*options.only, each.id) == 0);
  });
  const grid::Grid whole = study.snapshots.empty()
                               ? study.grid
                               : grid::with_snapshot(study.grid, study.snapshot(SnapshotId{options.snapshot}));
  const std::optional<CentralState> base = solve_centrally(whole, options.physics);
  write("base", base);
  if (!base) {
    return;
  }
  const std::vector<Phasor> outputs = outputs_in(*base, WholeNetwork(whole, options.physics, base->islands));
  in_parallel(study.outages.size(), options.threads, [&](std::size_t index) {
    const grid::Outage& outage = study.outages[index];
    if (options.newton_only) {
      write(outage.id, root_by_newton(without(whole, outage), options.physics, *base));
    } else {
      write_outage(outage.id, without(whole, outage), options.physics, *base, outputs);
    }
  });
}

}  // namespace
}  // namespace tieline::solver::testing

int main(int argc, char** argv) try {
  tieline::solver::testing::Options options;
  std::string slack = "shared";
  CLI::App app("Writes the central oracle's voltages for a study's base case and outages, for bench.oracle.");
  app.add_option("study", options.study, "A study folder or a case file")->required();
  app.add_option("--snapshot", options.snapshot);
  app.add_option("--only", options.only, "Some outages, by their IDs");
  app.add_flag("--base-only", options.base_only);
  app.add_flag("--newton-only", options.newton_only, "Follow no curve, so SHARE and LACKS_HEADROOM say nothing");
  app.add_option("--slack", slack)->check(CLI::IsMember({"shared", "reference"}));
  app.add_flag("!--no-q-limits", options.physics.q_limits);
  app.add_option("--threads", options.threads);
  CLI11_PARSE(app, argc, argv);
  options.physics.slack = slack == "shared" ? tieline::SlackRule::shared : tieline::SlackRule::reference;
  tieline::solver::testing::write_states(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
