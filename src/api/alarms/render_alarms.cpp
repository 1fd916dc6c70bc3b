#include "api/alarms/render_alarms.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

#include "api/names.hpp"
#include "base/check.hpp"

namespace tieline::api {
namespace {

void write_counts(JsonWriter& json, std::string_view name, const AlarmSummary::Counts& counts) {
  json.key(name).object([&] {
    for (std::size_t state = 0; state < alarm_state_names.size(); ++state) {
      json.field(alarm_state_names[state], counts.by_state[state]);
    }
    json.field("worst_loading_percent", 100 * counts.worst_loading.value_or(NAN));
  });
}

}  // namespace

AlarmChoice read_alarm_choice(const Query& query) {
  AlarmChoice choice{.limit = query.count("limit").value_or(UINT64_MAX)};
  const std::optional<std::string> states = query.text("alarm");
  if (!states) {
    choice.states.set();
    return choice;
  }
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(*states, ','))) {
    const auto* state = std::ranges::find(alarm_state_names, name);
    if (state == alarm_state_names.end()) {
      throw InputError(fmt::format("alarm must be some of {}, not \"{}\"", fmt::join(alarm_state_names, ", "), name));
    }
    choice.states.set(state - alarm_state_names.begin());
  }
  return choice;
}

void write_summary(JsonWriter& json, const AlarmSummary* summary, const Membership& membership) {
  if (summary == nullptr) {
    json.field("alarms", std::nullopt);
    return;
  }
  json.key("alarms").object([&] {
    json.field("center", membership.name_of(summary->center))
        .field("compared_with", summary->compared_with ? std::optional(raw(*summary->compared_with)) : std::nullopt);
    write_counts(json, "base_case", summary->base_case);
    write_counts(json, "after_outages", summary->after_outages);
    json.field("new_elements", summary->new_elements)
        .field("new_losses", summary->new_losses)
        .field("no_solution", summary->own_no_solution)
        .field("smallest_margin", summary->own_smallest_margin);
    write_fit(json, summary->fit);
    write_cautions(json, summary->cautions);
  });
}

void write_alarm(JsonWriter& json, std::string_view state_field, const Alarm& alarm, const peer::OutageResult* outage,
                 EquipmentNames& names, const Membership& membership) {
  const std::optional<solver::OutageKey> key = alarm.violation->outage;
  json.field(state_field, alarm_state_names[raw(alarm.state)]);
  if (alarm.doubt) {
    json.field("why", doubt_names[raw(*alarm.doubt)]);
  }
  json.field("contingency", key ? std::optional(key_name(raw(*key))) : std::nullopt)
      .field("center",
             outage != nullptr ? std::optional(membership.name_of(CenterId{outage->center()})) : std::nullopt);
  names.write_violation(*alarm.violation);
}

std::string render_alarms(const Comparison& comparison, const AlarmChoice& choice, const Membership& membership) {
  JsonWriter json;
  const Findings& now = *comparison.now;
  const Findings& before = comparison.before ? *comparison.before : now;
  EquipmentNames present_names(*now.area().solver, *now.area().readings, json);
  EquipmentNames earlier_names(*before.area().solver, *before.area().readings, json);
  json.field("snapshot", raw(comparison.summary.snapshot)).field("unlisted", now.report().unlisted_violations);
  write_summary(json, &comparison.summary, membership);
  std::array<std::array<std::uint64_t, 2>, alarm_state_names.size()> written{};
  json.key("violations").array(comparison.alarms, [&](const Alarm& alarm) {
    const std::optional<solver::OutageKey> key = alarm.violation->outage;
    if (!choice.states[raw(alarm.state)] || written[raw(alarm.state)][key ? 1 : 0]++ >= choice.limit) {
      return;
    }
    json.object([&] {
      const peer::OutageResult* outage = key ? (alarm.is_present() ? now : before).outage(*key) : nullptr;
      write_alarm(json, "alarm", alarm, outage, alarm.is_present() ? present_names : earlier_names, membership);
    });
  });
  return json.take() + '}';
}

std::string render_alarm_metrics(const AlarmSummary& summary, const AlarmTotals& totals) {
  prometheus::Registry registry;
  const auto gauges = [&](const std::string& name, const std::string& help) -> auto& {
    return prometheus::BuildGauge().Name("tieline_" + name).Help(help).Register(registry);
  };
  const auto gauge = [&](const std::string& name, const std::string& help, auto value) {
    gauges(name, help).Add({}).Set(static_cast<double>(value));
  };
  gauge("alarms_snapshot", "The solution that this center's alarms are of.", raw(summary.snapshot));
  auto& violations = gauges("violations", "This center's, against the solution before.");
  auto& loading = gauges("worst_loading_ratio", "Of this center's branches. After outages it is 0 unless over 1.");
  for (const auto& [name, counts] :
       {std::pair("base_case", summary.base_case), {"after_outages", summary.after_outages}}) {
    for (std::size_t state = 0; state < alarm_state_names.size(); ++state) {
      violations.Add({{"case", name}, {"alarm", std::string(alarm_state_names[state])}})
          .Set(static_cast<double>(counts.by_state[state]));
    }
  }
  loading.Add({{"case", "base_case"}}).Set(summary.base_case.worst_loading.value_or(0));
  loading.Add({{"case", "after_outages"}}).Set(summary.worst_loading_after_outages);
  auto& cautions = gauges("cautions", "What is wrong besides the violations, in either stage.");
  const auto set = [&](const Caution& each) {
    cautions.Add({{"kind", std::string(each.name())}, {"level", std::string(each.level())}})
        .Set(static_cast<double>(each.count));
  };
  for (std::size_t kind = 0; kind < Caution::kind_names.size(); ++kind) {
    set({static_cast<Caution::Kind>(kind)});
  }
  std::ranges::for_each(summary.cautions, set);
  const auto counter = [&](const std::string& name, const std::string& help, std::size_t value) {
    prometheus::BuildCounter()
        .Name("tieline_" + name)
        .Help(help)
        .Register(registry)
        .Add({})
        .Increment(static_cast<double>(value));
  };
  counter("element_alarms_total", "The newly violated elements of all solutions.", totals.new_elements);
  counter("loss_alarms_total", "The outages newly losing load of all solutions.", totals.new_losses);
  gauge("newly_violated_elements", "They have a violation, and had none in the solution before.", summary.new_elements);
  gauge("outages_newly_losing_load", "They lose load here that they did not in the solution before.",
        summary.new_losses);
  gauge("own_outages_without_solution", "Of this center's list.", summary.own_no_solution);
  gauge("own_smallest_margin_ratio", "Of the collapses that are this center's, or in which its buses give way; else 1.",
        summary.own_smallest_margin.value_or(1));
  gauge("measurements", "In this center's snapshot.", summary.fit.measurements);
  gauge("measurements_differing", "Those that the solution does not fit.", summary.fit.differing);
  gauge("own_data_unbalanced", "1 if this center's loads and outputs do not add up to its measured ties.",
        summary.fit.status == Fit::Status::unbalanced ? 1 : 0);
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace tieline::api
