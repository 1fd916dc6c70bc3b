#pragma once

// A solution's violations against an earlier one's. Both are stored, so every replica finds the same alarms, also after
// a restart.

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "api/alarms/findings.hpp"
#include "api/alarms/judge.hpp"

namespace tieline::api {

enum class AlarmState : std::uint8_t { raised, standing, cleared, unknown };
inline constexpr std::array<std::string_view, 4> alarm_state_names = {"new", "standing", "cleared", "unknown"};

struct Alarm {
  const solver::ViolationReport* violation = nullptr;  ///< The earlier solution's, if it is cleared or unknown.
  AlarmState state{};
  std::optional<Doubt> doubt;

  [[nodiscard]] bool is_present() const { return state <= AlarmState::standing; }
};

struct AlarmSummary {
  struct Counts {
    std::array<std::size_t, alarm_state_names.size()> by_state{};
    std::optional<double> worst_loading;  ///< As a share of the limit. After outages, only violations are known.
  };

  SnapshotId snapshot{};
  CenterId center{};
  std::optional<SnapshotId> compared_with;
  Counts base_case;
  Counts after_outages;
  // The rest is of both stages.
  double worst_loading_after_outages = 0;
  std::size_t new_elements = 0;  ///< They have a violation, and had none.
  std::size_t new_losses = 0;    ///< Outages that lose load here, and lost none or darkened fewer buses.
  std::size_t own_no_solution = 0;
  std::optional<float> own_smallest_margin;
  Fit fit;
  std::vector<Caution> cautions;
};

/// Sums over many summaries.
struct AlarmTotals {
  std::size_t new_elements = 0;
  std::size_t new_losses = 0;
};

struct Comparison {
  std::shared_ptr<const Findings> now;
  std::shared_ptr<const Findings> before;
  std::vector<Alarm> alarms;  ///< The present ones and then the others, each with the worst first.
  AlarmSummary summary;
};

/// What cannot be compared is new, as everything is if `before` is null.
Comparison compare(std::shared_ptr<const Findings> now, std::shared_ptr<const Findings> before,
                   const Membership& membership);

}  // namespace tieline::api
