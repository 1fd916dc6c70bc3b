#pragma once

// Options that several commands take.

#include <CLI/CLI.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/federation.hpp"

namespace tieline::cli {

/// In every command under `app`. CLI11 would read 010 as octal, and take what a script's unset variable gives for no
/// option at all.
void read_values_strictly(CLI::App& app);

/// Accepts a positive whole number.
CLI::Validator positive_id();

/// The positional ID of a solution. `snapshot` stays 0 for the latest.
void add_solution_id(CLI::App& command, std::uint64_t& snapshot);

void add_settled_flag(CLI::App& command, bool& settled);
void add_allow_stale_flag(CLI::App& command, bool& allow_stale);
void add_rows_option(CLI::App& command, std::size_t& rows);

/// Accepts a number of seconds from `least` to a day.
CLI::Validator seconds_from(double least);

/// A federation's settings, as far as the command line names them.
class SettingsOptions {
 public:
  /// Returns the group that holds the options.
  CLI::App& declare(CLI::App& command);
  /// Only those that decide which of a unit's limits are in use.
  CLI::App& declare_physics(CLI::App& command);
  [[nodiscard]] Settings applied_to(Settings settings) const;
  /// Throws InputError for one that is no member.
  [[nodiscard]] std::vector<CenterId> hubs(const Membership& membership, std::vector<CenterId> by_default) const;

 private:
  std::optional<std::string> slack_;
  std::optional<bool> q_limits_;
  std::optional<bool> settles_;
  std::optional<double> deadline_s_;
  std::optional<double> cycle_s_;
  std::vector<std::string> hubs_;
  bool no_hubs_ = false;
};

}  // namespace tieline::cli
