#include <fmt/format.h>

#include <filesystem>
#include <memory>

#include "base/check.hpp"
#include "base/files.hpp"
#include "cli/commands.hpp"
#include "grid/formats/study.hpp"
#include "grid/model/unit_limits.hpp"
#include "grid/split/split.hpp"

namespace tieline::cli {
namespace {

struct ConvertOptions {
  std::filesystem::path model;
  std::filesystem::path view;
};

void run_convert(const ConvertOptions& options) {
  const grid::Grid grid = grid::read_case_file(options.model, grid::physics_without_limits);
  if (!grid.equipment || !grid::is_whole_study(grid)) {
    throw InputError(fmt::format("{} is not the named model of a whole network", options.model.string()));
  }
  if (std::filesystem::exists(options.view) && !grid::is_untouched_view(read_file(options.view))) {
    throw InputError(
        fmt::format("{} exists and is not as this command wrote it, so it is not replaced", options.view.string()));
  }
  write_file(options.view, grid::write_view(grid));
}

}  // namespace

void add_convert(CLI::App& app) {
  const auto options = std::make_shared<ConvertOptions>();
  CLI::App& command = *app.add_subcommand("convert", "Write a named model's buses and branches as a MATPOWER case");
  command.add_option("MODEL", options->model, "A study's case.csv")->required();
  command.add_option("CASE", options->view, "The file to write")->required();
  command.callback([options] { run_convert(*options); });
}

}  // namespace tieline::cli
