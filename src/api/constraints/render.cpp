#include "api/constraints/render.hpp"

#include <fmt/format.h>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <ranges>

#include "api/names.hpp"
#include "grid/model/names.hpp"
#include "node/service/study_service.hpp"

namespace tieline::api {
namespace {

using center::Alarm;

/// By Alarm::Doubt.
constexpr std::array<std::string_view, Alarm::Doubt_ARRAYSIZE> doubt_names = {
    "", "no_solution", "not_solved_here", "darkens_buses", "outage_removed", "limit_removed", "element_removed"};

std::optional<std::string_view> unless_empty(std::string_view text) {
  return text.empty() ? std::nullopt : std::optional(text);
}

std::optional<std::string> time_text(std::int64_t time_us) {
  return time_us == 0 ? std::nullopt : std::optional(format_time(time_at(time_us)));
}

std::string_view source_name(const AlarmSource& source) {
  return source.has_study() ? "estimate" : "solution";
}

void write_source(JsonWriter& json, const AlarmSource& source, const Membership& membership) {
  json.field("source", source_name(source))
      .field("snapshot", source.snapshot())
      .field("measured_at", time_text(source.measured_at_us()))
      .field("study",
             source.has_study() ? std::optional(node::study_name(study::StudyId{source.study()})) : std::nullopt);
  json.key("absent").array(source.absent(),
                           [&](std::uint32_t center) { json.value(membership.name_of(CenterId{center})); });
}

void write_peak(JsonWriter& json, std::string_view name, const Alarm::Peak& peak, const Membership& membership) {
  if (peak.limit() == 0) {
    json.field(name, std::nullopt);
    return;
  }
  json.key(name).object([&] {
    json.field("value", peak.value()).field("limit", peak.limit()).field("unit", peak.unit());
    if (peak.center() != 0) {
      json.field("contingency", key_name(peak.outage()))
          .field("center", membership.name_of(CenterId{peak.center()}))
          .field("contingency_title", unless_empty(peak.outage_title()));
    }
  });
}

/// What the live list and the handover both say of it.
void write_course(JsonWriter& json, const Alarm& alarm, std::string_view doubt, const Membership& membership) {
  json.field("since", time_text(alarm.since_us()))
      .field("raised_in", alarm.raised_snapshot())
      .field("times_raised", alarm.times_raised())
      .field("returned_at", time_text(alarm.returned_at_us()))
      .field("why", unless_empty(doubt))
      .field("only_estimated", !alarm.was_ever_solved());
  write_peak(json, "peak_now", alarm.peak_now(), membership);
  write_peak(json, "peak_after_outage", alarm.peak_after_outage(), membership);
}

std::array<std::size_t, latch_names.size()> count_latches(const AlarmBook& book) {
  std::array<std::size_t, latch_names.size()> counts{};
  for (const Alarm& alarm : book.alarms()) {
    ++counts[raw(latch_of(alarm))];
  }
  return counts;
}

class ListWriter {
 public:
  ListWriter(const Constraints& constraints, const Membership& membership)
      : constraints_(constraints), membership_(membership) {}

  void write_head() {
    json.field("center", membership_.name_of(constraints_.center()))
        .field("warning_percent", constraints_.warning_percent())
        .field("warns_after_outages", constraints_.warns_after_outages());
    write_cautions(json, constraints_.cautions());
    json.objects("risks", constraints_.risks(), [&](const Risk& risk) {
      json.field("kind", risk.kind)
          .field("level", "caution")
          .field("count", risk.count)
          .field("message", risk.message)
          .field("contingency", key_name(raw(risk.worst)));
    });
    json.key("levels").object([&] {
      for (const Level level : {Level::now, Level::after_outage, Level::warning}) {
        json.field(level_names[raw(level)], std::ranges::count(constraints_.rows(), level, &Constraint::level));
      }
    });
  }

  void write_row(const Constraint& row) {
    const auto [table, position] = row.row;
    const double kv = kv_of(model_, row.row);
    json.field("id", id_text(row.id))
        .field("kind", row.is_flow() ? "flow" : "voltage")
        .field("element", grid::number_at(model_, table, position))
        .field("name", unless_empty(grid::name_at(model_, table, position)))
        .field("label", unless_empty(grid::label_at(model_, table, position)))
        .field("title", title_of(model_, row.row))
        .field("place", place_of(model_, row.row))
        .field("kv", kv > 0 ? kv : NAN);
    write_states(row);
  }

  /// Of an alarm whose element the model no longer has.
  void write_removed(const Constraint& row, const Alarm& alarm) {
    json.field("id", id_text(row.id))
        .field("kind", alarm.is_flow() ? "flow" : "voltage")
        .field("element", std::nullopt)
        .field("name", std::nullopt)
        .field("label", std::nullopt)
        .field("title", alarm.title())
        .field("place", "")
        .field("kv", alarm.kv() > 0 ? alarm.kv() : NAN);
    write_states(row);
  }

  void write_alarm(const Constraint& row, const Alarm* alarm) {
    const bool is_acknowledged = alarm != nullptr && alarm->has_acknowledged();
    const center::Acknowledgement& last =
        is_acknowledged ? *alarm->acknowledgements().rbegin() : center::Acknowledgement::default_instance();
    json.field("alarm", alarm != nullptr ? std::optional(latch_names[raw(latch_of(*alarm))]) : std::nullopt)
        .field("note", unless_empty(last.note()))
        .field("acknowledged_by", unless_empty(last.by()));
    if (alarm != nullptr) {
      // An estimate lacks the absent centers' outages, and shows nothing to be gone.
      const bool awaits_solution = alarm->is_violated() && !row.is_violated();
      write_course(json, *alarm, awaits_solution ? "not_solved_since" : doubt_names.at(alarm->doubt()), membership_);
    } else {
      json.field("since", std::nullopt);
    }
  }

  JsonWriter json;

 private:
  void write_states(const Constraint& row) {
    const Stress worst = row.worst ? row.worst->stress : Stress();
    const auto of_worst = [&](const auto& read) { return row.worst ? std::optional(read(*row.worst)) : std::nullopt; };
    const std::string outage_title = row.worst ? constraints_.outage_title(row.worst->outage) : "";
    const bool is_low = (row.worst ? worst : row.base).side == center::VIOLATION_KIND_LOW_VOLTAGE;
    const auto key = of_worst([](const auto& each) { return key_name(raw(each.outage)); });
    json.field("level", level_names[raw(row.level)])
        .field("unit", row.leading().unit)
        .field("base_value", row.base.value)
        .field("base_limit", !row.is_flow() && row.level == Level::after_outage ? worst.limit : row.base.limit)
        .field("base_unit", row.base.unit)
        .field("worst_value", worst.value)
        .field("worst_limit", worst.limit)
        .field("worst_unit", unless_empty(worst.unit))
        .field("contingency", key)
        .field("center",
               of_worst([&](const auto& each) { return membership_.name_of(constraints_.owner_of(each.outage)); }))
        .field("contingency_title", unless_empty(outage_title))
        .field("stage", of_worst([](const auto& each) {
                 return std::string_view(each.stage == Stage::settled ? "settled" : "instant");
               }))
        .field("outages", constraints_.lists_all_outages() || row.outages.empty() ? std::optional(row.outages.size())
                                                                                  : std::nullopt)
        .field("pocket", row.is_flow()
                             ? std::nullopt
                             : std::optional(fmt::format("{}-{}", key.value_or("base"), is_low ? "low" : "high")));
  }

  const Constraints& constraints_;
  const Membership& membership_;
  const grid::Grid& model_ = constraints_.model();
};

/// The source's, and one for each further alarm.
std::vector<Constraint> live_rows(const LiveList& list) {
  std::vector<Constraint> rows = list.constraints->rows();
  const auto listed = static_cast<std::ptrdiff_t>(rows.size());
  for (const Alarm& alarm : list.book->alarms()) {
    if (const ConstraintId id{alarm.id()}; !list.constraints->has_row(id)) {
      const Constraint removed{.id = id,
                               .row = {alarm.is_flow() ? grid::Table::branch : grid::Table::bus, grid::no_row},
                               .base = {.unit = alarm.is_flow() ? "MVA" : "pu"}};
      rows.push_back(list.constraints->find(id).value_or(removed));
    }
  }
  std::sort(rows.begin() + listed, rows.end(), comes_before);
  std::ranges::inplace_merge(rows, rows.begin() + listed, comes_before);
  return rows;
}

auto first_of(const std::vector<Constraint>& rows, std::uint64_t limit) {
  return std::span(rows).first(std::min<std::uint64_t>(limit, rows.size()));
}

}  // namespace

std::string render_constraints(const Constraints& constraints, std::uint64_t limit, const Membership& membership) {
  ListWriter writer(constraints, membership);
  writer.json.field("snapshot", constraints.solution()->record.snapshot());
  writer.write_head();
  writer.json.objects("constraints", first_of(constraints.rows(), limit),
                      [&](const Constraint& row) { writer.write_row(row); });
  return writer.json.take() + '}';
}

std::string render_live_list(const LiveList& list, std::uint64_t limit, const Membership& membership) {
  constexpr std::size_t revision_digits = 16;
  ListWriter writer(*list.constraints, membership);
  JsonWriter& json = writer.json;
  write_source(json, list.source, membership);
  json.field("revision", list.revision.hex().substr(0, revision_digits));
  writer.write_head();
  json.key("alarms").object([&] {
    for (std::size_t latch = 0; const std::size_t count : count_latches(*list.book)) {
      json.field(latch_names[latch++], count);
    }
    json.field("raised", list.book->raised());
  });
  const std::vector<Constraint> rows = limit == 0 ? std::vector<Constraint>() : live_rows(list);
  json.objects("constraints", first_of(rows, limit), [&](const Constraint& row) {
    const Alarm* alarm = find_alarm(*list.book, row.id);
    row.row.position == grid::no_row ? writer.write_removed(row, *alarm) : writer.write_row(row);
    writer.write_alarm(row, alarm);
  });
  return json.take() + '}';
}

std::string render_acknowledged(const AcknowledgementRequest& request, const Acknowledged& answer) {
  constexpr std::array<std::string_view, 3> result_names = {"acknowledged", "without_alarm", "raised_since"};
  JsonWriter json;
  json.object([&] {
    json.field("snapshot", raw(request.snapshot));
    for (std::size_t result = 0; result < result_names.size(); ++result) {
      json.key(result_names[result]).array(std::views::iota(std::size_t{0}, request.ids.size()), [&](std::size_t at) {
        if (raw(answer.results[at]) == result) {
          json.value(id_text(request.ids[at]));
        }
      });
    }
  });
  return json.take();
}

std::string render_handover(const Handover& handover, WallTime since, CenterId center, const Membership& membership) {
  const AlarmSource& shown = handover.book->shown();
  JsonWriter json;
  json.object([&] {
    json.field("center", membership.name_of(center)).field("since", format_time(since));
    write_source(json, shown, membership);
    json.objects("alarms", handover.alarms, [&](const Alarm& alarm) {
      const std::int64_t until_us = alarm.returned_at_us() != 0 ? alarm.returned_at_us() : shown.measured_at_us();
      const std::chrono::duration<double> duration = time_at(until_us) - time_at(alarm.since_us());
      json.field("id", id_text(ConstraintId{alarm.id()}))
          .field("kind", alarm.is_flow() ? "flow" : "voltage")
          .field("element", alarm.element())
          .field("title", alarm.title())
          .field("kv", alarm.kv() > 0 ? alarm.kv() : NAN)
          .field("alarm", alarm.ended_at_us() != 0 ? "ended" : latch_names[raw(latch_of(alarm))])
          .field("duration_s", std::max(0.0, duration.count()))
          .field("ended_at", time_text(alarm.ended_at_us()));
      write_course(json, alarm, doubt_names.at(alarm.doubt()), membership);
      json.objects("acknowledgements", alarm.acknowledgements(), [&](const center::Acknowledgement& each) {
        json.field("time", time_text(each.at_us()))
            .field("by", each.by())
            .field("snapshot", each.snapshot())
            .field("note", unless_empty(each.note()));
      });
    });
  });
  return json.take();
}

std::string render_estimate_event(const AlarmSource& estimate, CenterId center, const Membership& membership) {
  JsonWriter json;
  json.object([&] {
    write_source(json, estimate, membership);
    json.field("center", membership.name_of(center))
        .field("now", estimate.violated_now())
        .field("after_outage", estimate.violated_after_outage())
        .field("raised", estimate.raised());
  });
  return fmt::format("event: estimate\ndata: {}\n\n", json.take());
}

std::string render_constraint_metrics(const LiveList& list, const Membership& membership) {
  prometheus::Registry registry;
  const auto gauges = [&](const std::string& name, const std::string& help) -> auto& {
    return prometheus::BuildGauge().Name("tieline_" + name).Help(help).Register(registry);
  };
  const std::pair<std::string, std::string> source("source", source_name(list.source));
  gauges("constraints_snapshot", "The solution or estimate that the live list is of.")
      .Add({source})
      .Set(static_cast<double>(list.source.snapshot()));
  gauges("constraints_measured_timestamp_seconds", "When this center measured that, since the epoch.")
      .Add({source})
      .Set(std::chrono::duration<double>(time_at(list.source.measured_at_us()).time_since_epoch()).count());
  gauges("constraints_absent_centers", "How many the estimate does without, or 0.")
      .Add({})
      .Set(list.source.absent_size());
  auto& absent = gauges("constraints_absent", "1 for each center that the estimate does without.");
  for (const std::uint32_t center : list.source.absent()) {
    absent.Add({{"absent", membership.name_of(CenterId{center})}}).Set(1);
  }
  auto& levels = gauges("constraints", "This center's elements that are near or past a limit.");
  const std::vector<Constraint>& rows = list.constraints->rows();
  for (const Level level : {Level::now, Level::after_outage, Level::warning}) {
    levels.Add({source, {"level", std::string(level_names[raw(level)])}})
        .Set(static_cast<double>(std::ranges::count(rows, level, &Constraint::level)));
  }
  auto& loadings = gauges("constraints_worst_loading_ratio", "Of the branches in the live list, or 0.");
  prometheus::Gauge& base = loadings.Add({source, {"case", "base_case"}});
  prometheus::Gauge& after = loadings.Add({source, {"case", "after_outages"}});
  for (const Constraint& row : rows | std::views::filter(&Constraint::is_flow)) {
    base.Set(std::max(base.Value(), 1 + row.base.share_past()));
    after.Set(std::max(after.Value(), row.worst ? 1 + row.worst->stress.share_past() : 0));
  }
  auto& alarms = gauges("constraint_alarms", "Those that have not ended.");
  for (std::size_t latch = 0; const std::size_t count : count_latches(*list.book)) {
    alarms.Add({{"alarm", std::string(latch_names[latch++])}}).Set(static_cast<double>(count));
  }
  prometheus::BuildCounter()
      .Name("tieline_constraint_alarms_raised_total")
      .Help("By solutions and estimates. It is the same at every replica, and a restart does not reset it.")
      .Register(registry)
      .Add({})
      .Increment(static_cast<double>(list.book->raised()));
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace tieline::api
