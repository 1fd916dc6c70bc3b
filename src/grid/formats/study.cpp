#include "grid/formats/study.hpp"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <charconv>
#include <set>

#include "base/check.hpp"
#include "base/digest.hpp"
#include "base/files.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/formats/text.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/topology.hpp"

namespace tieline::grid {

namespace fs = std::filesystem;

namespace {

/// Without any extension, of which an editor may have added a second.
std::string first_name(const fs::path& file) {
  const std::string name = file.filename().string();
  return name.substr(0, name.find('.'));
}

/// In any capitals. The exact name wins over another spelling beside it.
std::optional<fs::path> entry_named(const fs::path& folder, std::string_view name) {
  std::optional<fs::path> found;
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    if (is_word(entry.filename().string(), name) && (!found || entry.filename() == name)) {
      found = entry;
    }
  }
  return found;
}

constexpr std::string_view view_mark = "% Digest of the lines above: ";

std::string view_ending(std::string text) {
  std::erase(text, '\r');
  return fmt::format("{}{}", view_mark, Digest::of(text).hex().substr(0, 16));
}

/// STEM.csv, if the folder has it.
std::optional<fs::path> named_model_in(const fs::path& folder, const std::string& stem) {
  std::optional<fs::path> named = fs::is_directory(folder) ? entry_named(folder, stem + ".csv") : std::nullopt;
  const fs::path matpower = folder / (stem + ".m");
  if (!named || !is_named_text(read_file(*named))) {
    return std::nullopt;
  }
  // A change to a view would be lost without a word.
  if (fs::exists(matpower) && !is_untouched_view(read_file(matpower))) {
    throw InputError(
        fmt::format("{} is not as `tieline convert` wrote it, and the model is {}; remove the one that is not meant",
                    matpower.string(), named->string()));
  }
  return named;
}

std::optional<SnapshotId> snapshot_named(std::string_view name) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number);
  const bool is_number = error == std::errc() && end == name.data() + name.size() && number >= 1;
  return is_number ? std::optional(static_cast<SnapshotId>(number)) : std::nullopt;
}

}  // namespace

Grid read_case_file(const fs::path& file, Physics physics) {
  return read_case(file, physics).grid;
}

std::string write_view(const Grid& model) {
  const std::string text =
      write_matpower(matpower_view(model),
                     "A view of a named model in its own state, for other programs. It has no switches, names of\n"
                     "branches and units, controls, or limits other than RATE_A to RATE_C.");
  return text + view_ending(text) + "\n";
}

bool is_untouched_view(const std::string& text) {
  const std::size_t end = text.rfind(view_mark);
  return end != std::string::npos &&
         absl::StripTrailingAsciiWhitespace(text.substr(end)) == view_ending(text.substr(0, end));
}

fs::path model_file(const fs::path& center) {
  return named_model_in(center, "model").value_or(center / "model.m");
}

fs::path case_file(const fs::path& folder) {
  if (const std::optional<fs::path> named = named_model_in(folder, "case")) {
    return *named;
  }
  if (fs::exists(folder / "case.m") || !fs::is_directory(folder)) {
    return folder / "case.m";
  }
  std::set<std::pair<bool, fs::path>> others;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (is_word(file.stem().string(), "case")) {
      others.emplace(!has_extension(file.string(), ".m") && !has_extension(file.string(), ".mat"), file);
    }
  }
  return others.empty() ? folder / "case.m" : others.begin()->second;
}

std::optional<fs::path> outages_file(const fs::path& folder) {
  std::optional<fs::path> found = entry_named(folder, "contingencies.csv");
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (!found && is_word(first_name(file), "contingencies")) {
      throw InputError(
          fmt::format("{}: an outage list must be CSV text named contingencies.csv; save it so, or move "
                      "it away to study every single outage",
                      file.string()));
    }
  }
  return found;
}

std::map<SnapshotId, fs::path> snapshot_files(const fs::path& folder) {
  std::map<SnapshotId, fs::path> files;
  const std::optional<fs::path> snapshots = entry_named(folder, "snapshots");
  if (!snapshots) {
    return files;
  }
  for (const fs::path& file : fs::directory_iterator(*snapshots)) {
    const std::string stem = file.stem().string();
    if (!is_word(file.extension().string(), ".csv") || stem.starts_with('.')) {
      continue;
    }
    const std::optional<SnapshotId> id = snapshot_named(stem);
    if (!id) {
      throw InputError(
          fmt::format("{}: a snapshot's name must be a positive whole number, as in 1.csv", file.string()));
    }
    if (const auto [other, is_new] = files.emplace(*id, file); !is_new) {
      throw InputError(fmt::format("{} and {} are both snapshot {}", other->second.string(), file.string(), raw(*id)));
    }
  }
  for (const fs::path& file : fs::directory_iterator(*snapshots)) {
    if (const auto id = snapshot_named(first_name(file)); id && !files.contains(*id)) {
      throw InputError(fmt::format("{}: a snapshot must be CSV text named {}.csv; save it so, or move it away",
                                   file.string(), raw(*id)));
    }
  }
  return files;
}

Snapshot Study::snapshot(SnapshotId id) const {
  const auto file = snapshots.find(id);
  if (file == snapshots.end()) {
    throw InputError(fmt::format("the study has no snapshots/{}.csv", raw(id)));
  }
  return read_snapshot(read_file(file->second), file->second.string(), grid, Coverage::study, physics);
}

Study read_study(const fs::path& folder, Physics physics) {
  Study study{.grid = read_case_file(case_file(folder), physics), .physics = physics};
  const std::optional<fs::path> list = outages_file(folder);
  study.outages = list ? read_outages(read_file(*list), list->string(), study.grid) : all_single_outages(study.grid);
  study.snapshots = snapshot_files(folder);
  return study;
}

}  // namespace tieline::grid
