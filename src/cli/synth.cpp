#include "synth/synth.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <memory>
#include <set>

#include "base/check.hpp"
#include "base/digest.hpp"
#include "base/file.hpp"
#include "base/file_batch.hpp"
#include "base/files.hpp"
#include "cli/commands.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/formats/study.hpp"
#include "grid/model/outages.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view digest_file = ".synth-digest";

struct Arguments {
  fs::path folder;
  synth::Options options;
};

/// Of all that `synth` would replace.
std::string digest_of_study(const fs::path& folder) {
  std::set<fs::path> files = {folder / "case.m", folder / "contingencies.csv"};
  if (fs::exists(folder / "case.csv")) {
    files.insert(folder / "case.csv");
  }
  std::error_code absent;
  files.insert(fs::recursive_directory_iterator(folder / "snapshots", absent), {});
  std::string listing;
  for (const fs::path& file : files) {
    listing += file.filename().string() + (fs::is_regular_file(file) ? Digest::of(read_file(file)).hex() : "");
  }
  return Digest::of(listing).hex();
}

/// A study as `synth` left it can be made again, so it may be replaced. Anything else may be somebody's only copy.
void require_replaceable(const fs::path& folder) {
  const bool vacant = !fs::exists(folder) || (fs::is_directory(folder) && fs::is_empty(folder));
  if (!vacant && !(fs::exists(folder / digest_file) && read_file(folder / digest_file) == digest_of_study(folder))) {
    throw InputError(
        fmt::format("{} holds something other than an unchanged synthetic study; name a new folder", folder.string()));
  }
}

void write_study(const fs::path& folder, const synth::Options& options) {
  require_replaceable(folder);
  fmt::print("Drawing {} buses in {} areas with {} ties\n", options.buses, options.areas, options.ties);
  const synth::Study study = synth::make_study(options);
  FileBatch files;
  const auto write = [&](const fs::path& name, std::string_view text) { files.write(folder / name, text); };
  fs::remove_all(folder / "snapshots");
  create_synced_folders(folder / "snapshots");
  if (study.grid.equipment) {
    write("case.csv", grid::write_named_text(study.grid));
    write("case.m", grid::write_view(study.grid));
  } else {
    fs::remove(folder / "case.csv");
    write("case.m", grid::write_matpower(study.grid, "Made by tieline synth. It describes no real grid."));
  }
  write("contingencies.csv", grid::write_outages(study.outages, study.grid));
  for (int number = 1; number <= options.snapshots; ++number) {
    const grid::Snapshot snapshot = synth::make_snapshot(study, options, number);
    write(fmt::format("snapshots/{}.csv", number), grid::write_snapshot(snapshot, study.grid, grid::Coverage::study));
    if (number % 100 == 0) {
      fmt::print("Wrote {} of {} snapshots\n", number, options.snapshots);
    }
  }
  files.finish();
  write_file(folder / digest_file, digest_of_study(folder));
  fmt::print("Wrote {}: {} branches, {} generators, {} outages{}, {} snapshots\n", folder.string(),
             study.grid.branches.size(), study.grid.generators.size(), study.outages.size(),
             std::ssize(study.outages) < options.contingencies ? " (one for every element)" : "", options.snapshots);
}

}  // namespace

void add_synth(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  synth::Options& options = arguments->options;
  CLI::App& command = *app.add_subcommand("synth", "Write a synthetic study; the same seed gives the same files");
  command.option_defaults()->always_capture_default();
  command.add_option("STUDY", arguments->folder, "Folder to write")->required();
  command.add_option("--areas", options.areas, "Control centers");
  command.add_option("--buses", options.buses, "Buses in all");
  const CLI::Option* ties = command.add_option("--ties", options.ties, "Branches between areas; one area has none");
  command.add_option("--contingencies", options.contingencies, "Outages in the list");
  command.add_option("--snapshots", options.snapshots, "Snapshots, each with its own drift and switching");
  command.add_option("--seed", options.seed, "Chooses the network");
  command.option_defaults()->group("Harder studies");
  command.add_option("--limited-share", options.limited_share, "Share of the plants at a reactive limit");
  command.add_option("--skew", options.skew, "Share of the outages drawn from the largest fifth of the areas alone");
  command.add_option("--load-scale", options.load_scale, "Multiplies every load; 1.5 is heavy");
  command.add_option("--collapse-share", options.collapse_share,
                     "Share of the outages past voltage collapse; as many again come close to it");
  command.add_option("--multi-element-share", options.multi_element_share,
                     "Share of the outages that are busbar faults or double circuits");
  command.add_option("--trip-snapshot", options.trip_snapshot,
                     "The snapshot in which an area loses its largest plants; 0 for none");
  command.option_defaults()->group("Devices, in a named model");
  command.add_flag("--controls", options.controls,
                   "Remote regulation, compensators, and loads that follow the voltage");
  command.add_flag("--steps", options.steps, "Regulating taps, switched shunts and phase shifters");
  command.add_flag("--schemes", options.schemes, "Remedial action schemes, and outages of loads");
  command.callback([arguments, ties] {
    if (arguments->options.areas == 1 && ties->empty()) {
      arguments->options.ties = 0;
    }
    write_study(arguments->folder, arguments->options);
  });
}

}  // namespace tieline::cli
