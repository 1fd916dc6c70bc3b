#include "base/check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/files.hpp"
#include "cli/commands.hpp"
#include "cli/options.hpp"
#include "cli/user_tables.hpp"
#include "grid/diagnosis/review.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/study.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/resonance.hpp"
#include "node/settings/federation_config.hpp"
#include "node/settings/layout.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

struct CheckOptions {
  fs::path model;
  std::optional<fs::path> outages;
  std::vector<fs::path> snapshots;
  bool partial = false;
  SettingsOptions settings;
};

void describe(const fs::path& file, const grid::Grid& model) {
  const grid::Grid grid = grid::with_snapshot(model, {});
  double load_mw = 0;
  double generation_mw = 0;
  std::map<CenterId, std::vector<std::uint32_t>> ties_by_peer;
  for (const grid::Bus& bus : grid.buses) {
    load_mw += bus.pd_mw + bus.impedance_load_mw;
  }
  for (const grid::Generator& unit : grid.generators) {
    generation_mw += unit.in_service ? unit.pg_mw : 0;
  }
  for (const grid::HalfTie& tie : grid.ties) {
    ties_by_peer[tie.peer].push_back(raw(tie.id));
  }
  fmt::print("{}: {} buses, {} generators, {} branches, {} ties; {:.1f} MW of load, {:.1f} MW of generation\n",
             file.string(), grid.buses.size(), model.generators.size(), grid.branches.size(), grid.ties.size(), load_mw,
             generation_mw);
  if (model.equipment) {
    const grid::Equipment& equipment = *model.equipment;
    fmt::print(
        "  {} nodes, {} switches, {} loads, {} shunts, {} tap changers, {} limits, {} ties at named boundaries\n",
        model.buses.size(), equipment.switches.size(), equipment.loads.size(), equipment.shunts.size(),
        equipment.taps.size(), model.limits.size(),
        std::ranges::count_if(equipment.ties, [](const auto& tie) { return !tie.boundary.empty(); }));
  }
  for (const auto& [peer, ties] : ties_by_peer) {
    fmt::print("  Ties to center {}: {}\n", raw(peer), fmt::join(ties, ", "));
  }
  for (const std::string& remark : grid::review(model)) {
    fmt::print("  {}\n", remark);
  }
}

/// Those of the federation, for a model in a center's folder.
Settings agreed_settings(const fs::path& model) {
  const fs::path folder = model.parent_path();
  const fs::path federation = node::federation_file(folder / "../..");
  return fs::exists(node::authority_file(folder)) && fs::exists(federation) ? node::read_federation(federation).settings
                                                                            : Settings();
}

/// Goes on past a bad file, so that one run names them all.
void run_check(CheckOptions options) {
  const fs::path folder = fs::is_directory(options.model) ? options.model : fs::path();
  const bool is_study = !folder.empty() && !fs::exists(grid::model_file(folder)) && fs::exists(grid::case_file(folder));
  const fs::path file = folder.empty() ? options.model : is_study ? grid::case_file(folder) : grid::model_file(folder);
  const Physics physics = options.settings.applied_to(agreed_settings(file)).physics;
  const grid::CaseFile case_file = grid::read_case(file, physics);
  const grid::Grid& grid = case_file.grid;
  grid::refuse_resonant_loops(grid, file.string());
  describe(file, grid);
  for (const std::string& remark : case_file.remarks) {
    fmt::print("  {}\n", remark);
  }

  bool all_good = true;
  const auto attempt = [&](const fs::path& source, const auto& read) {
    try {
      fmt::print("{}: {}\n", source.string(), read());
    } catch (const InputError& error) {
      fmt::print(stderr, "tieline: {}\n", error.what());
      all_good = false;
    }
  };
  if (options.outages || !folder.empty()) {
    attempt(options.outages.value_or(folder), [&] {
      const auto list = options.outages ? options.outages : grid::outages_file(folder);
      return fmt::format("{} outages", read_outage_list(list, grid).size());
    });
  }
  if (options.snapshots.empty() && !folder.empty()) {
    for (const auto& [id, snapshot] : grid::snapshot_files(folder)) {
      options.snapshots.push_back(snapshot);
    }
  }
  const auto center_coverage = options.partial ? grid::Coverage::partial : grid::Coverage::whole;
  for (const fs::path& snapshot : options.snapshots) {
    attempt(snapshot, [&] {
      const auto coverage = is_study ? grid::Coverage::study : center_coverage;
      const std::string text = read_file(snapshot);
      const grid::Snapshot read = grid::read_snapshot(text, snapshot.string(), grid, coverage, physics);
      grid::refuse_resonant_loops(grid, read, snapshot.string());
      return fmt::format("{} values", read.readings.size());
    });
  }
  if (!all_good) {
    throw Exit{ExitCode::bad_input};
  }
}

}  // namespace

void add_check(CLI::App& app) {
  const auto options = std::make_shared<CheckOptions>();
  CLI::App& command = *app.add_subcommand("check", "Validate a center's model, outages and snapshots, offline");
  command.add_option("MODEL", options->model, "A model file, or a center's or a study's folder with all its files")
      ->required();
  command.add_option("--contingencies", options->outages, "An outage list to check against the model");
  command.add_option("--snapshot", options->snapshots, "Snapshots to check against the model");
  command.add_flag("--partial", options->partial, "Snapshots need not state every load and running unit");
  options->settings.declare_physics(command);
  command.callback([options] { run_check(*options); });
}

}  // namespace tieline::cli
