#include "grid/split/split.hpp"
#include "grid/model/resonance.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <system_error>

#include "base/check.hpp"
#include "base/file_batch.hpp"
#include "base/files.hpp"
#include "base/in_parallel.hpp"
#include "cli/commands.hpp"
#include "cli/options.hpp"
#include "cli/user_tables.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/formats/study.hpp"
#include "grid/model/outages.hpp"
#include "node/identity/provision.hpp"
#include "store/disk/file.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

using Models = std::map<CenterId, grid::Model>;

struct SplitOptions {
  fs::path study;
  fs::path federation;
  std::uint32_t replicas = 3;
  std::optional<int> areas;
  std::string contingencies;
  SettingsOptions settings;
  std::optional<std::uint16_t> base_port;
  std::optional<fs::path> hosts;
};

/// A hidden folder inside the federation's. What is written there takes its place only once all of it is whole.
class Draft {
 public:
  explicit Draft(fs::path federation) : federation_(std::move(federation)) {
    std::error_code error;
    made_federation_ = !fs::exists(federation_, error);
    try {
      create_synced_folders(federation_);
    } catch (const std::system_error& failure) {
      error = failure.code();
    }
    std::string name = federation_ / ".draft-XXXXXX";
    if (error || ::mkdtemp(name.data()) == nullptr) {
      throw InputError(fmt::format("cannot write in {}: {}", federation_.string(),
                                   error ? error.message() : std::generic_category().message(errno)));
    }
    folder_ = name;
  }

  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  ~Draft() {
    std::error_code ignored;
    fs::remove_all(folder_, ignored);
    if (made_federation_) {
      fs::remove(federation_, ignored);  // Only if it is empty.
    }
  }

  [[nodiscard]] const fs::path& folder() const { return folder_; }

  /// Of two splits that race, the second fails at the first step, since a folder with content is never replaced.
  void finish() const {
    rename_synced(folder_ / "centers", federation_ / "centers");
    rename_synced(node::federation_file(folder_), node::federation_file(federation_));
    fs::remove(folder_);
    store::require(sync_path(federation_), federation_);
  }

 private:
  fs::path federation_;
  fs::path folder_;
  bool made_federation_ = false;
};

std::string center_name(CenterId center) {
  return fmt::format("area-{}", raw(center));
}

grid::Study load_study(const SplitOptions& options) {
  const bool bare_case = fs::is_regular_file(options.study);
  const fs::path file = bare_case ? options.study : grid::case_file(options.study);
  const Physics physics = options.settings.applied_to({}).physics;
  grid::CaseFile read = grid::read_case(file, physics);
  grid::refuse_resonant_loops(read.grid, file.string());
  for (const std::string& remark : read.remarks) {
    fmt::print("{}.\n", remark);
  }
  grid::Study study{.grid = std::move(read.grid), .physics = physics};
  if (options.contingencies == "all" || (options.contingencies.empty() && bare_case)) {
    study.outages = grid::all_single_outages(study.grid);
  } else if (options.contingencies.empty()) {
    study.outages = read_outage_list(grid::outages_file(options.study), study.grid);
  } else if (options.contingencies != "none") {
    study.outages = read_outage_list(options.contingencies, study.grid);
  }
  if (!bare_case) {
    study.snapshots = grid::snapshot_files(options.study);
  }
  return study;
}

void provision(const fs::path& folder, const grid::Grid& whole, const Models& models, const SplitOptions& options) {
  Membership membership;
  std::map<CenterId, std::size_t> ties;
  for (const auto& [center, model] : models) {
    ties[center] = model.grid.ties.size();
    membership.centers.push_back({center, center_name(center), options.replicas});
  }
  node::provision_federation(
      folder, membership, options.settings.applied_to({.precedence = grid::precedence_of(whole)}),
      {options.base_port, options.hosts ? node::read_hosts(*options.hosts) : std::vector<std::string>()},
      options.settings.hubs(membership, node::default_hubs(ties)));
}

struct CenterFile {
  fs::path name;  ///< In the center's folder.
  std::string text;
};

void write_at_each_center(const fs::path& folder, const Models& models, FileBatch& files,
                          const std::function<CenterFile(CenterId, const grid::Model&)>& make) {
  const std::vector<CenterFile> made = in_parallel(models.size(), [&](std::size_t index) {
    return std::apply(make, *std::next(models.begin(), static_cast<std::ptrdiff_t>(index)));
  });
  for (auto file = made.begin(); const auto& [center, model] : models) {
    files.write(node::center_folder(folder, center_name(center)) / file->name, file->text);
    ++file;
  }
}

void write_models(const fs::path& folder, const Models& models) {
  for (const auto& [center, model] : models) {
    create_synced_folders(node::center_folder(folder, center_name(center)) / "snapshots");
  }
  FileBatch files;
  write_at_each_center(folder, models, files, [](CenterId center, const grid::Model& model) -> CenterFile {
    if (model.grid.equipment) {
      return {"model.csv", grid::write_named_text(model.grid)};
    }
    return {"model.m", grid::write_matpower(model.grid, "The private model of " + center_name(center) + ".")};
  });
  write_at_each_center(folder, models, files, [](CenterId, const grid::Model& model) {
    return CenterFile{"contingencies.csv", grid::write_outages(model.outages, model.grid)};
  });
  files.finish();
}

void write_snapshots(const fs::path& folder, const grid::Study& study, const Models& models) {
  FileBatch files;
  const auto write = [&](SnapshotId id, const grid::Snapshot& snapshot) {
    write_at_each_center(folder, models, files, [&](CenterId, const grid::Model& model) {
      return CenterFile{fmt::format("snapshots/{}.csv", raw(id)),
                        grid::write_snapshot(grid::split_snapshot(study.grid, snapshot, model.grid), model.grid,
                                             grid::Coverage::whole)};
    });
  };
  if (study.snapshots.empty()) {
    fmt::print("The study has no snapshots, so snapshot 1 states the case's own values.\n");
    write(SnapshotId{1}, {});
  }
  constexpr std::size_t between_reports = 50;
  std::size_t written = 0;
  for (const auto& [id, file] : study.snapshots) {
    write(id, grid::read_snapshot(read_file(file), file.string(), study.grid, grid::Coverage::study, study.physics));
    if (++written % between_reports == 0) {
      fmt::print(stderr, "Split {} of {} snapshots\n", written, study.snapshots.size());
    }
  }
  files.finish();
}

void print_summary(const Models& models, const SplitOptions& options) {
  constexpr std::string_view row = "{:<10} {:>8} {:>11} {:>9} {:>6} {:>8}\n";
  fmt::print(row, "center", "buses", "generators", "branches", "ties", "outages");
  for (const auto& [center, model] : models) {
    fmt::print(row, center_name(center), model.grid.buses.size(), model.grid.generators.size(),
               model.grid.branches.size(), model.grid.ties.size(), model.outages.size());
  }
  if (models.size() == 1 && !options.areas) {
    fmt::print("BUS_AREA puts every bus in one center; --areas N would make N of them.\n");
  }
  fmt::print("Wrote {0}. Start it with: tieline up {0}\n", options.federation.string());
}

void run_split(const SplitOptions& options) {
  if (fs::exists(node::federation_file(options.federation)) || fs::exists(options.federation / "centers")) {
    throw InputError(fmt::format("{} holds a federation already, with its keys and data; choose another folder",
                                 options.federation.string()));
  }
  grid::Study study = load_study(options);
  if (options.areas) {
    grid::partition(study.grid, *options.areas, study.outages);
  }
  const Models models = grid::split(study.grid, study.outages);
  const Draft draft(options.federation);
  provision(draft.folder(), study.grid, models, options);
  write_models(draft.folder(), models);
  write_snapshots(draft.folder(), study, models);
  draft.finish();
  print_summary(models, options);
}

}  // namespace

void add_split(CLI::App& app) {
  const auto options = std::make_shared<SplitOptions>();
  CLI::App& command =
      *app.add_subcommand("split", "Cut a study into centers, each with its own model, keys and settings");
  command.add_option("STUDY", options->study, "A study folder, or a model file alone")->required();
  command.add_option("FED", options->federation, "The folder to write the federation in")->required();
  command.add_option("--replicas", options->replicas, "Replicas in each center")
      ->check(CLI::Range(1, 9))
      ->capture_default_str();
  command.add_option("--areas", options->areas, "Ignore BUS_AREA, and cut the network into this many areas")
      ->check(CLI::Range(1, 1000));
  command.add_option("--contingencies", options->contingencies,
                     "In place of the study's list: 'all' single outages, 'none', or another file");
  command.add_option("--base-port", options->base_port, "The first port, of two for each replica; default: free ones")
      ->check(CLI::Range(1, 65535));
  command.add_option("--hosts", options->hosts, "A file with one host to a line, which the replicas take in turn");
  options->settings.declare(command);
  command.callback([options] { run_split(*options); });
}

}  // namespace tieline::cli
