#include "cli/options.hpp"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "base/check.hpp"

namespace tieline::cli {

void read_values_strictly(CLI::App& app) {
  const CLI::Validator not_empty([](const std::string& text) { return text.empty() ? "it must not be empty" : ""; },
                                 "");
  const auto without_leading_zeros = [](const std::string& text) {
    std::uint64_t number = 0;
    return absl::SimpleAtoi(text, &number) ? std::to_string(number) : text;
  };
  for (CLI::Option* option : app.get_options()) {
    if (const std::string type = option->get_type_name(); type.starts_with("INT") || type.starts_with("UINT")) {
      option->transform(without_leading_zeros);
    }
    if (option->get_expected_min() > 0) {
      option->check(not_empty);
    }
  }
  for (CLI::App* command : app.get_subcommands({})) {
    read_values_strictly(*command);
  }
}

CLI::Validator positive_id() {
  const auto complaint = [](const std::string& text) {
    std::uint64_t number = 0;
    const bool fits = absl::SimpleAtoi(text, &number) && number > 0;
    return fits ? "" : fmt::format("\"{}\" is not a positive whole number below 2^64", text);
  };
  return {complaint, "ID"};
}

void add_solution_id(CLI::App& command, std::uint64_t& snapshot) {
  const auto take = [&snapshot](const std::string& text) {
    if (!absl::SimpleAtoi(text, &snapshot)) {
      snapshot = 0;
    }
  };
  command.add_option_function<std::string>("id", take, "The solution's ID. Default: latest")
      ->check(positive_id() | CLI::IsMember({"latest"}));
}

void add_settled_flag(CLI::App& command, bool& settled) {
  command.add_flag("--settled", settled, "Outages after taps, shunts and triggered schemes have acted");
}

void add_allow_stale_flag(CLI::App& command, bool& allow_stale) {
  command.add_flag("--allow-stale", allow_stale,
                   "Take a replica's newest solution when it cannot be sure of the latest");
}

void add_rows_option(CLI::App& command, std::size_t& rows) {
  command.add_option("--rows", rows, "Rows per table; 0 for all")->capture_default_str();
}

CLI::Validator seconds_from(double least) {
  const auto complaint = [least](const std::string& text) {
    constexpr double day_s = 86400;
    double seconds = 0;
    // CLI::Range would pass NaN.
    const bool fits = absl::SimpleAtod(text, &seconds) && seconds >= least && seconds <= day_s;
    return fits ? "" : fmt::format("\"{}\" is not a number of seconds from {} to {}", text, least, day_s);
  };
  return {complaint, "SECONDS"};
}

CLI::App& SettingsOptions::declare_physics(CLI::App& command) {
  CLI::App& group = *command.add_option_group("Settings");
  group.add_option("--slack", slack_, "Who takes up the imbalance: all units, or the reference bus. Default: shared")
      ->transform(CLI::IsMember({"shared", "reference"}, CLI::ignore_case));
  group.add_flag_function(
      "--q-limits,!--no-q-limits", [this](std::int64_t votes) { q_limits_ = votes > 0; },
      "Whether units keep within their reactive limits. Default: they do");
  group.add_flag_function(
      "--settle,!--no-settle", [this](std::int64_t votes) { settles_ = votes > 0; },
      "Whether each outage also gets the state after taps, shunts and triggered schemes have acted. Default: not");
  return group;
}

CLI::App& SettingsOptions::declare(CLI::App& command) {
  CLI::App& group = declare_physics(command);
  group.add_option("--deadline", deadline_s_, "Seconds until an unfinished snapshot is refused. Default: 30")
      ->check(seconds_from(0.1));
  group.add_option("--cycle", cycle_s_, "Seconds that one snapshot's measurement times may be apart. Default: 30")
      ->check(seconds_from(0.001));
  CLI::Option* hubs = group.add_option("--hubs", hubs_,
                                       "The centers that pass messages on among the others, with commas between. "
                                       "Default for a new federation of over 64: the three with the most ties");
  hubs->delimiter(',')->allow_extra_args(false);
  group.add_flag("--no-hubs", no_hubs_, "Every replica connects with every other")->excludes(hubs);
  return group;
}

std::vector<CenterId> SettingsOptions::hubs(const Membership& membership, std::vector<CenterId> by_default) const {
  std::vector<CenterId> named;
  for (const std::string& name : hubs_) {
    const auto center = std::ranges::find(membership.centers, name, &Center::name);
    if (center == membership.centers.end() || std::ranges::count(named, center->id) > 0) {
      throw InputError(fmt::format("--hubs: '{}' is no center, or is named twice", name));
    }
    named.push_back(center->id);
  }
  return named.empty() && !no_hubs_ ? std::move(by_default) : std::move(named);
}

Settings SettingsOptions::applied_to(Settings settings) const {
  for (const auto& [span, seconds] : {std::pair(&settings.deadline, deadline_s_), {&settings.cycle, cycle_s_}}) {
    if (seconds) {
      *span = std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(*seconds));
    }
  }
  settings.physics.q_limits = q_limits_.value_or(settings.physics.q_limits);
  settings.physics.settles = settles_.value_or(settings.physics.settles);
  if (slack_) {
    settings.physics.slack = *slack_ == "shared" ? SlackRule::shared : SlackRule::reference;
  }
  return settings;
}

}  // namespace tieline::cli
