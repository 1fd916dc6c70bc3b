// The importer is a Python program, so that it can stand on the readers that exist. This command only finds and starts
// it.

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <system_error>
#include <vector>

#include "cli/commands.hpp"
#include "cli/processes.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

struct ImportOptions {
  fs::path network;
  fs::path folder;
  std::optional<fs::path> outages;
  std::optional<fs::path> exports;
  std::optional<int> area;
  int outage_rating = 1;
  bool own = false;
  bool hold_controls = false;
  std::vector<std::string> faults;
};

void run_import(const ImportOptions& options) {
  const fs::path python = library_folder() / "importer/python";
  if (!fs::exists(python)) {
    throw std::runtime_error(
        fmt::format("the importer is not installed in {}. Run 'make importer' in Tieline's source folder, or install "
                    "the package tieline-importer",
                    python.parent_path().string()));
  }
  std::vector<std::string> words{python, "-m", "tieline.importer",
                                 fmt::format("--outage-rating={}", options.outage_rating)};
  if (options.area) {
    words.push_back(fmt::format("--area={}", *options.area));
  }
  if (options.outages) {
    words.push_back("--outages=" + options.outages->string());
  }
  if (options.exports) {
    words.push_back("--watch=" + options.exports->string());
  }
  for (const std::string& kind : options.faults) {
    words.push_back("--faults=" + kind);
  }
  if (options.own) {
    words.emplace_back("--own");
  }
  if (options.hold_controls) {
    words.emplace_back("--hold-controls");
  }
  words.insert(words.end(), {"--", own_program(), options.network, options.folder});
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) {
    arguments.push_back(word.data());
  }
  arguments.push_back(nullptr);
  execv(python.c_str(), arguments.data());
  throw std::system_error(errno, std::generic_category(), python.string());
}

}  // namespace

void add_import(CLI::App& app) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command = *app.add_subcommand("import", "Read PSS/E RAW, CGMES, UCTE-DEF, IIDM or pandapower files");
  command.add_option("NETWORK", options->network, "The file, or a folder or an archive of CGMES files")->required();
  command.add_option("FOLDER", options->folder, "The study to write. With --watch, the center's folder")->required();
  command.add_option("--outages", options->outages,
                     "A PSS/E .con file or an outage list. Default: each branch and unit");
  command.add_option("--faults", options->faults, "Further kinds of outage for the default list, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(CLI::IsMember({"busbar", "switch", "load", "shunt"}, CLI::ignore_case))
      ->excludes("--outages");
  command.add_flag("--own", options->own, "It is one center's file: write its model, with ties at its boundary points");
  command.add_option("--area", options->area, "Like --own, for a file that covers more than this area");
  command.add_option("--outage-rating", options->outage_rating, "Which of a RAW file's ratings holds after an outage")
      ->check(CLI::Range(1, 12))
      ->capture_default_str();
  command.add_option("--watch", options->exports, "Keep running, and submit each export that appears in this folder")
      ->type_name("DIR");
  command.add_flag("--hold-controls", options->hold_controls,
                   "Hold the controls that the solver lacks at their schedules, instead of refusing the file");
  command.callback([options] { run_import(*options); });
}

}  // namespace tieline::cli
