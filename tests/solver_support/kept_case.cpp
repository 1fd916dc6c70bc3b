#include "solver_support/kept_case.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <ranges>
#include <sstream>
#include <stdexcept>

#include "base/files.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/model/outages.hpp"

namespace tieline::solver::testing {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> words_of(const std::string& text, const std::string& key) {
  const std::string label = "\n% " + key + ":";
  const std::size_t start = text.find(label);
  if (start == std::string::npos) {
    return {};
  }
  std::istringstream line(text.substr(start + label.size(), text.find('\n', start + 1) - start - label.size()));
  return {std::istream_iterator<std::string>(line), {}};
}

grid::Outage outage_named(const std::string& id, const grid::Grid& grid) {
  const std::string kind = id.substr(0, id.find('-'));
  const int number = std::stoi(id.substr(kind.size() + 1));
  if (kind == "busbar") {
    return busbar_outage(
        grid, static_cast<int>(std::ranges::find(grid.buses, number, &grid::Bus::number) - grid.buses.begin()));
  }
  return grid::read_outages(fmt::format("id,kind,element\n{},{},{}\n", id, kind, number), id, grid).at(0);
}

}  // namespace

KeptCase read_kept_case(const fs::path& file) {
  const std::string text = read_file(file);
  const auto word = [&](const std::string& key) {
    const std::vector<std::string> words = words_of(text, key);
    if (words.size() != 1) {
      throw std::runtime_error(fmt::format("{} needs a comment '% {}: VALUE'", file.string(), key));
    }
    return words.front();
  };
  RandomStudy study{.grid = grid::read_matpower(text, file.string()),
                    .conditions = {.physics = {word("slack") == "shared" ? SlackRule::shared : SlackRule::reference,
                                               word("q_limits") == "1"},
                                   .replicas = std::stoi(word("replicas")),
                                   .threads = std::stoi(word("threads")),
                                   .lanes = word("lanes") == "1"}};
  for (const std::string& id : words_of(text, "outages")) {
    study.outages.push_back(outage_named(id, study.grid));
  }
  return {std::move(study), words_of(text, "may_collapse")};
}

std::vector<fs::path> kept_case_files(const fs::path& path) {
  if (!fs::is_directory(path)) {
    return {path};
  }
  std::vector<fs::path> files;
  std::ranges::copy_if(fs::recursive_directory_iterator(path), std::back_inserter(files),
                       [](const fs::path& file) { return file.extension() == ".m"; });
  std::ranges::sort(files);
  return files;
}

void write_study_folder(const RandomStudy& study, const fs::path& folder) {
  const Conditions& conditions = study.conditions;
  const std::string head =
      fmt::format("slack: {}\nq_limits: {:d}\nreplicas: {}\nthreads: {}\nlanes: {:d}\noutages: {}",
                  conditions.physics.slack == SlackRule::shared ? "shared" : "reference", conditions.physics.q_limits,
                  conditions.replicas, conditions.threads, conditions.lanes,
                  fmt::join(study.outages | std::views::transform(&grid::Outage::id), " "));
  fs::create_directories(folder);
  study.grid.equipment ? write_file(folder / "case.csv", grid::write_named_text(study.grid))
                       : write_file(folder / "case.m", grid::write_matpower(study.grid, head));
  write_file(folder / "contingencies.csv", grid::write_outages(study.outages, study.grid));
}

}  // namespace tieline::solver::testing
