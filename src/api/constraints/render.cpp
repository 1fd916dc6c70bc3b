#include "api/constraints/render.hpp"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "api/constraints/listing.hpp"
#include "api/names.hpp"
#include "node/service/study_service.hpp"

namespace tieline::api {
namespace {

using center::Alarm;
using center::AlarmCaution;
using center::ConstraintList;
using Row = ConstraintList::Row;

/// Empty if it is violated, or has been shown not to be.
std::string_view doubt_name(const Alarm& alarm) {
  constexpr std::array<std::string_view, Alarm::Doubt_ARRAYSIZE> names = {"",
                                                                          "no_solution",
                                                                          "not_solved_here",
                                                                          "darkens_buses",
                                                                          "outage_removed",
                                                                          "limit_removed",
                                                                          "element_removed",
                                                                          "in_base_case",
                                                                          "switched_out"};
  return names.at(is_held(alarm) && !holds_an_alarm(alarm.doubt()) ? Alarm::DARKENS_BUSES : alarm.doubt());
}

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

/// Those of a newer source that has no rows come first.
std::vector<AlarmCaution> live_cautions(const AlarmBook& book) {
  std::vector<AlarmCaution> all(book.unassessed().cautions().begin(), book.unassessed().cautions().end());
  all.insert(all.end(), book.shown().cautions().begin(), book.shown().cautions().end());
  return all;
}

void write_caution(JsonWriter& json, const AlarmCaution& caution) {
  json.field("kind", caution.kind())
      .field("level", caution.level())
      .field("count", caution.count())
      .field("message", caution.message());
}

std::array<std::uint32_t, level_names.size()> count_levels(const AlarmSource& source) {
  return {source.violated_now(), source.violated_after_outage(), source.warnings()};
}

class ListWriter {
 public:
  explicit ListWriter(const Membership& membership) : membership_(membership) {}

  void write_head(CenterId center, const AlarmSource& source, const auto& cautions, const ConstraintList& list) {
    json.field("center", membership_.name_of(center))
        .field("warning_percent", list.warning_percent())
        .field("warns_after_outages", list.warns_after_outages());
    json.objects("cautions", cautions, [&](const AlarmCaution& caution) { write_caution(json, caution); });
    json.objects("risks", list.risks(), [&](const AlarmCaution& risk) {
      write_caution(json, risk);
      json.field("contingency", key_name(risk.outage()));
    });
    json.key("levels").object([&] {
      for (std::size_t level = 0; const std::uint32_t count : count_levels(source)) {
        json.field(level_names[level++], count);
      }
    });
  }

  void write_row(const Row& row) {
    json.field("id", id_text(ConstraintId{row.id()}))
        .field("kind", row.is_flow() ? "flow" : "voltage")
        .field("element", row.has_element() ? std::optional(row.element()) : std::nullopt)
        .field("name", unless_empty(row.name()))
        .field("label", unless_empty(row.label()))
        .field("title", row.title())
        .field("place", row.place())
        .field("kv", row.kv() > 0 ? row.kv() : NAN);
    write_states(row);
  }

  void write_alarm(const Row& row, const AlarmBook& book) {
    const Alarm* alarm = find_alarm(book, ConstraintId{row.id()});
    const center::Acknowledgement& given =
        acknowledgement_of(book, alarm != nullptr ? *alarm : Alarm::default_instance());
    json.field("alarm", alarm != nullptr ? std::optional(latch_names[raw(latch_of(*alarm))]) : std::nullopt)
        .field("note", unless_empty(given.note()))
        .field("acknowledged_by", unless_empty(given.by()));
    if (alarm != nullptr) {
      // An estimate lacks the absent centers' outages, and shows nothing to be gone.
      const bool awaits_solution = alarm->is_violated() && row.level() == raw(Level::warning);
      write_course(json, *alarm, awaits_solution ? "not_solved_since" : doubt_name(*alarm), membership_);
    } else {
      json.field("since", std::nullopt);
    }
  }

  JsonWriter json;

 private:
  void write_states(const Row& row) {
    const ConstraintList::Worst& worst = row.worst();
    const auto of_worst = [&](auto value) { return row.has_worst() ? std::optional(std::move(value)) : std::nullopt; };
    const auto key = of_worst(key_name(worst.outage()));
    const bool has_outages_limit = !row.is_flow() && row.level() == raw(Level::after_outage);
    json.field("level", level_names.at(row.level()))
        .field("unit", (row.leads_by_worst() ? worst.stress() : row.base()).unit())
        .field("base_value", row.base().value())
        .field("base_limit", (has_outages_limit ? worst.stress() : row.base()).limit())
        .field("base_unit", row.base().unit())
        .field("worst_value", of_worst(worst.stress().value()))
        .field("worst_limit", of_worst(worst.stress().limit()))
        .field("worst_unit", unless_empty(worst.stress().unit()))
        .field("contingency", key)
        .field("center", row.has_worst() ? std::optional(membership_.name_of(CenterId{worst.center()})) : std::nullopt)
        .field("contingency_title", unless_empty(worst.outage_title()))
        .field("stage", of_worst(std::string_view(worst.is_settled() ? "settled" : "instant")))
        .field("outages", row.has_outages() ? std::optional(row.outages()) : std::nullopt)
        .field("pocket", row.is_flow() ? std::nullopt
                                       : std::optional(fmt::format("{}-{}", key.value_or("base"),
                                                                   row.is_low() ? "low" : "high")));
  }

  const Membership& membership_;
};

/// For an alarm of whose element the shown source says nothing.
Row row_of(const Alarm& alarm) {
  Row row;
  row.set_id(alarm.id());
  row.set_is_flow(alarm.is_flow());
  row.set_title(alarm.title());
  row.set_kv(alarm.kv());
  row.set_level(raw(Level::warning));
  row.set_outages(0);
  row.mutable_base()->set_value(NAN);
  row.mutable_base()->set_limit(NAN);
  row.mutable_base()->set_unit(alarm.is_flow() ? "MVA" : "pu");
  return row;
}

/// The source's, and one for each further alarm. Those that the book lacks are kept in `made`.
std::vector<const Row*> live_rows(const AlarmBook& book, std::deque<Row>& made) {
  std::vector<const Row*> rows;
  absl::flat_hash_set<std::uint64_t> listed;
  for (const Row& row : book.list().rows()) {
    if (!row.is_for_its_alarm() || find_alarm(book, ConstraintId{row.id()}) != nullptr) {
      rows.push_back(&row);
      listed.insert(row.id());
    }
  }
  for (const Alarm& alarm : book.alarms()) {
    if (!listed.contains(alarm.id())) {
      rows.push_back(&made.emplace_back(row_of(alarm)));
    }
  }
  return rows;
}

auto first_of(const auto& rows, std::uint64_t limit) {
  return rows | std::views::take(static_cast<std::ptrdiff_t>(std::min<std::uint64_t>(limit, rows.size())));
}

}  // namespace

std::string render_constraints(const Constraints& constraints, std::uint64_t limit, const Membership& membership) {
  AlarmSource source;
  summarise(source, constraints);
  const ConstraintList list = list_of(constraints, {});
  ListWriter writer(membership);
  writer.json.field("snapshot", constraints.solution()->record.snapshot());
  writer.write_head(constraints.center(), source, source.cautions(), list);
  writer.json.objects("constraints", first_of(list.rows(), limit), [&](const Row& row) { writer.write_row(row); });
  return writer.json.take() + '}';
}

std::string render_live_list(const LiveList& list, std::uint64_t limit, CenterId center, const Membership& membership) {
  constexpr std::size_t revision_digits = 16;
  const AlarmBook& book = *list.book;
  ListWriter writer(membership);
  JsonWriter& json = writer.json;
  write_source(json, book.shown(), membership);
  json.field("turn", book.turn()).field("revision", list.revision.hex().substr(0, revision_digits));
  writer.write_head(center, book.shown(), live_cautions(book), book.list());
  json.key("alarms").object([&] {
    for (std::size_t latch = 0; const std::size_t count : count_latches(book)) {
      json.field(latch_names[latch++], count);
    }
    json.field("raised", book.raised());
  });
  std::deque<Row> made;
  const std::vector<const Row*> rows = limit == 0 ? std::vector<const Row*>() : live_rows(book, made);
  json.objects("constraints", first_of(rows, limit), [&](const Row* row) {
    writer.write_row(*row);
    writer.write_alarm(*row, book);
  });
  return json.take() + '}';
}

std::string render_acknowledged(const AcknowledgementRequest& request, const Acknowledged& answer) {
  constexpr std::array<std::string_view, 3> result_names = {"acknowledged", "without_alarm", "raised_since"};
  JsonWriter json;
  json.object([&] {
    json.field("snapshot", raw(request.seen.snapshot));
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
  const AlarmSource& shown = handover.book().shown();
  JsonWriter json;
  json.object([&] {
    json.field("center", membership.name_of(center)).field("since", format_time(since));
    write_source(json, shown, membership);
    const AlarmSource& solution = handover.book().solution();
    const std::int64_t whole_since_us =
        solution.lack() == AlarmSource::NOTHING ? handover.book().whole_since_us() : solution.measured_at_us();
    json.field("incomplete_until", time_at(whole_since_us) > since ? time_text(whole_since_us) : std::nullopt);
    json.objects("alarms", handover.entries(), [&](const Handover::Entry* entry) {
      const Alarm& alarm = entry->alarm;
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
      write_course(json, alarm, doubt_name(alarm), membership);
      json.objects("acknowledgements", entry->acknowledgements, [&](const center::Acknowledgement* each) {
        json.field("time", time_text(each->at_us()))
            .field("by", each->by())
            .field("snapshot", each->snapshot())
            .field("note", unless_empty(each->note()));
      });
    });
  });
  return json.take();
}

std::string render_estimate_event(const AlarmSource& estimate, CenterId center, const Membership& membership) {
  JsonWriter json;
  json.object([&] {
    write_source(json, estimate, membership);
    const auto if_known = [&](std::uint32_t count) {
      return estimate.lack() == AlarmSource::NOTHING ? std::optional(count) : std::nullopt;
    };
    json.field("center", membership.name_of(center))
        .field("now", if_known(estimate.violated_now()))
        .field("after_outage", if_known(estimate.violated_after_outage()))
        .field("raised", estimate.raised());
    json.objects("cautions", estimate.cautions(), [&](const AlarmCaution& caution) { write_caution(json, caution); });
  });
  return fmt::format("event: estimate\ndata: {}\n\n", json.take());
}

std::string render_constraint_metrics(const LiveList& list, const Membership& membership) {
  const AlarmBook& book = *list.book;
  const AlarmSource& shown = book.shown();
  prometheus::Registry registry;
  const auto gauges = [&](const std::string& name, const std::string& help) -> auto& {
    return prometheus::BuildGauge().Name("tieline_" + name).Help(help).Register(registry);
  };
  const std::pair<std::string, std::string> source("source", source_name(shown));
  gauges("constraints_snapshot", "The solution or estimate that the live list is of.")
      .Add({source})
      .Set(static_cast<double>(shown.snapshot()));
  gauges("constraints_measured_timestamp_seconds", "When this center measured that, since the epoch.")
      .Add({source})
      .Set(std::chrono::duration<double>(time_at(shown.measured_at_us()).time_since_epoch()).count());
  gauges("constraints_absent_centers", "How many the estimate does without, or 0.").Add({}).Set(shown.absent_size());
  auto& absent = gauges("constraints_absent", "1 for each center that the estimate does without.");
  for (const std::uint32_t center : shown.absent()) {
    absent.Add({{"absent", membership.name_of(CenterId{center})}}).Set(1);
  }
  auto& levels = gauges("constraints", "This center's elements that are near or past a limit.");
  for (std::size_t level = 0; const std::uint32_t count : count_levels(shown)) {
    levels.Add({source, {"level", std::string(level_names[level++])}}).Set(count);
  }
  auto& cautions = gauges("constraints_cautions", "The count of each caution that the live list has.");
  cautions.Add({{"source", "estimate"}, {"kind", std::string(failed_estimate_kind)}, {"level", "alarm"}});
  for (const AlarmSource* each : {&book.unassessed(), &shown}) {
    for (const AlarmCaution& caution : each->cautions()) {
      cautions.Add({{"source", std::string(source_name(*each))}, {"kind", caution.kind()}, {"level", caution.level()}})
          .Set(static_cast<double>(caution.count()));
    }
  }
  auto& loadings = gauges("constraints_worst_loading_ratio", "Of the branches in the live list, or 0.");
  prometheus::Gauge& base = loadings.Add({source, {"case", "base_case"}});
  prometheus::Gauge& after = loadings.Add({source, {"case", "after_outages"}});
  const auto raise = [](prometheus::Gauge& gauge, const ConstraintList::Stress& stress) {
    gauge.Set(stress.limit() > 0 ? std::fmax(gauge.Value(), stress.value() / stress.limit()) : gauge.Value());
  };
  for (const Row& row : book.list().rows()) {
    if (row.is_flow() && !row.is_for_its_alarm()) {
      raise(base, row.base());
      raise(after, row.worst().stress());
    }
  }
  auto& alarms = gauges("constraint_alarms", "Those that have not ended.");
  for (std::size_t latch = 0; const std::size_t count : count_latches(book)) {
    alarms.Add({{"alarm", std::string(latch_names[latch++])}}).Set(static_cast<double>(count));
  }
  prometheus::BuildCounter()
      .Name("tieline_constraint_alarms_raised_total")
      .Help("By solutions and estimates. It is the same at every replica, and a restart does not reset it.")
      .Register(registry)
      .Add({})
      .Increment(static_cast<double>(book.raised()));
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace tieline::api
