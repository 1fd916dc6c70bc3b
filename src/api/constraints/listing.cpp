#include "api/constraints/listing.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/microseconds.hpp"
#include "grid/model/names.hpp"

namespace tieline::api {
namespace {

using center::AlarmSource;
using center::ConstraintList;

void fill(center::AlarmCaution& saved, std::string_view kind, std::string_view level, std::size_t count,
          const std::string& message) {
  saved.set_kind(std::string(kind));
  saved.set_level(std::string(level));
  saved.set_count(count);
  saved.set_message(message);
}

void fill(ConstraintList::Stress& saved, const Stress& stress) {
  saved.set_value(stress.value);
  saved.set_limit(stress.limit);
  saved.set_unit(std::string(stress.unit));
}

void fill(ConstraintList::Row& saved, const Constraint& row, const Constraints& constraints) {
  const grid::Grid& model = constraints.model();
  const auto [table, position] = row.row;
  saved.set_id(raw(row.id));
  saved.set_is_flow(row.is_flow());
  saved.set_element(grid::number_at(model, table, position));
  saved.set_name(std::string(grid::name_at(model, table, position)));
  saved.set_label(std::string(grid::label_at(model, table, position)));
  saved.set_title(title_of(model, row.row));
  saved.set_place(place_of(model, row.row));
  saved.set_kv(kv_of(model, row.row));
  saved.set_level(raw(row.level));
  saved.set_leads_by_worst(&row.leading() != &row.base);
  saved.set_is_low((row.worst ? row.worst->stress : row.base).side == center::VIOLATION_KIND_LOW_VOLTAGE);
  saved.set_is_for_its_alarm(!constraints.has_row(row.id));
  fill(*saved.mutable_base(), row.base);
  if (row.worst) {
    ConstraintList::Worst& worst = *saved.mutable_worst();
    fill(*worst.mutable_stress(), row.worst->stress);
    worst.set_outage(raw(row.worst->outage));
    worst.set_center(raw(constraints.owner_of(row.worst->outage)));
    worst.set_outage_title(constraints.outage_title(row.worst->outage));
    worst.set_is_settled(row.worst->stage == Stage::settled);
  }
  if (constraints.lists_all_outages() || row.outages.empty()) {
    saved.set_outages(row.outages.size());
  }
}

}  // namespace

void summarise(AlarmSource& source, const Constraints& constraints) {
  const auto count = [&](Level level) { return std::ranges::count(constraints.rows(), level, &Constraint::level); };
  source.set_violated_now(count(Level::now));
  source.set_violated_after_outage(count(Level::after_outage));
  source.set_warnings(count(Level::warning));
  source.set_oldest_measured_at_us(microseconds_of(node::oldest_measurement(constraints.solution()->record)));
  source.clear_lack();
  source.clear_cautions();
  for (const Caution& caution : constraints.cautions()) {
    fill(*source.add_cautions(), caution.name(), caution.level(), caution.count, caution.message);
  }
}

ConstraintList list_of(const Constraints& constraints, const center::AlarmBook& book) {
  ConstraintList list;
  list.set_warning_percent(constraints.warning_percent());
  list.set_warns_after_outages(constraints.warns_after_outages());
  for (const Risk& risk : constraints.risks()) {
    center::AlarmCaution& saved = *list.add_risks();
    fill(saved, risk.kind, "caution", risk.count, risk.message);
    saved.set_outage(raw(risk.worst));
  }
  std::vector<Constraint> further;
  for (const center::Alarm& alarm : book.alarms()) {
    if (const ConstraintId id{alarm.id()}; !constraints.has_row(id)) {
      if (std::optional<Constraint> row = constraints.find(id)) {
        further.push_back(std::move(*row));
      }
    }
  }
  std::ranges::sort(further, comes_before);
  auto next = further.begin();
  for (const Constraint& row : constraints.rows()) {
    for (; next != further.end() && comes_before(*next, row); ++next) {
      fill(*list.add_rows(), *next, constraints);
    }
    fill(*list.add_rows(), row, constraints);
  }
  for (; next != further.end(); ++next) {
    fill(*list.add_rows(), *next, constraints);
  }
  return list;
}

void set_lack(AlarmSource& source, AlarmSource::Lack lack, std::string_view why) {
  const bool has_failed = lack == AlarmSource::FAILED;
  source.set_lack(lack);
  source.clear_cautions();
  fill(*source.add_cautions(), has_failed ? failed_estimate_kind : "unreadable", "alarm", 1,
       fmt::format("THE PRESENT STATE IS NOT ASSESSED: the {} of snapshot {} {}: {}",
                   source.has_study() ? "estimate" : "solution", source.snapshot(),
                   has_failed ? "HAS FAILED" : "CANNOT BE READ", why));
}

}  // namespace tieline::api
