// Writes the central oracle's voltages for a study's first snapshot: the base case, and then its outages in any order.
// Each is a line with the number of buses and the outage's ID, and then that many complex doubles, zero where dark.
// Without a solution the number is 0.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <mutex>

#include "grid/outages.hpp"
#include "grid/split.hpp"
#include "grid/study.hpp"
#include "solver_support/oracle.hpp"
#include "solver_support/parallel.hpp"

namespace tieline::solver::testing {
namespace {

void write(const std::string& id, const std::optional<CentralState>& state) {
  std::vector<Phasor> voltages(state ? state->vm.size() : 0);
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    voltages[bus] = state->energised[bus] ? state->vm[bus] * std::polar(1.0, state->va[bus]) : 0;
  }
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  fmt::print("{} {}\n", voltages.size(), id);
  std::fwrite(voltages.data(), sizeof(Phasor), voltages.size(), stdout);
}

void write_states(const std::filesystem::path& path, Physics physics, int threads) {
  grid::Study study;
  if (std::filesystem::is_directory(path)) {
    study = grid::read_study(path);
  } else {
    study.grid = grid::read_case_file(path);
    study.outages = grid::all_single_outages(study.grid);
  }
  study.grid.buses = grid::with_one_reference_each(study.grid);
  const grid::Grid whole =
      study.snapshots.empty() ? study.grid : grid::with_snapshot(study.grid, study.snapshot(SnapshotId{1}));
  const std::optional<CentralState> base = solve_centrally(whole, physics);
  write("base", base);
  in_parallel(base ? study.outages.size() : 0, threads, [&](std::size_t index) {
    const grid::Outage& outage = study.outages[index];
    write(outage.id, solve_centrally(without(whole, outage), physics, &*base));
  });
}

}  // namespace
}  // namespace tieline::solver::testing

int main(int argc, char** argv) try {
  std::filesystem::path study;
  tieline::Physics physics;
  std::string slack = "shared";
  int threads = 1;
  CLI::App app("Writes the central oracle's voltages for a study's base case and outages, for bench.oracle.");
  app.add_option("study", study, "A study folder or a case file")->required();
  app.add_option("--slack", slack)->check(CLI::IsMember({"shared", "reference"}));
  app.add_flag("!--no-q-limits", physics.q_limits);
  app.add_option("--threads", threads);
  CLI11_PARSE(app, argc, argv);
  physics.slack = slack == "shared" ? tieline::SlackRule::shared : tieline::SlackRule::reference;
  tieline::solver::testing::write_states(study, physics, threads);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
