#pragma once

#include <bitset>
#include <string>

#include "api/alarms/comparison.hpp"
#include "api/equipment_names.hpp"
#include "api/http.hpp"
#include "api/json_writer.hpp"

namespace tieline::api {

struct AlarmChoice {
  std::bitset<alarm_state_names.size()> states;
  std::uint64_t limit = 0;  ///< Rows of each state, in the base case and again after outages.
};

/// Throws InputError.
AlarmChoice read_alarm_choice(const Query& query);

/// The member `alarms`, which is null without a summary.
void write_summary(JsonWriter& json, const AlarmSummary* summary, const Membership& membership);

/// The members of its row, with its state under `state_field`. `outage` is null unless it follows a listed one, and
/// `names` must write to `json`.
void write_alarm(JsonWriter& json, std::string_view state_field, const Alarm& alarm, const peer::OutageResult* outage,
                 EquipmentNames& names, const Membership& membership);

/// The members that follow the solution's age, up to the closing brace.
std::string render_alarms(const Comparison& comparison, const AlarmChoice& choice, const Membership& membership);

/// Prometheus text.
std::string render_alarm_metrics(const AlarmSummary& summary, const AlarmTotals& totals);

}  // namespace tieline::api
