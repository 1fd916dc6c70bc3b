#include "api/studies/render.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "api/names.hpp"
#include "api/render_solution.hpp"
#include "api/studies/relief.hpp"

namespace tieline::api {
namespace {

double age_s(std::int64_t measured_at_us, WallTime now) {
  return std::max(0.0, std::chrono::duration<double>(now - time_at(measured_at_us)).count());
}

std::vector<std::string> names_of(const auto& centers, const Membership& membership) {
  std::vector<std::string> names;
  names.reserve(centers.size());
  for (const std::uint32_t center : centers) {
    names.push_back(membership.name_of(CenterId{center}));
  }
  return names;
}

void write_centers(JsonWriter& json, std::string_view name, const auto& centers, const Membership& membership) {
  json.key(name).array(names_of(centers, membership), [&](const std::string& center) { json.value(center); });
}

/// No count of an area's interior may cross, so a study cannot tell what it does there.
void write_scope(JsonWriter& json, CenterId own, bool is_advisory, const Membership& membership) {
  std::vector<std::uint32_t> others;
  for (const Center& center : membership.centers) {
    if (center.id != own) {
      others.push_back(raw(center.id));
    }
  }
  write_centers(json, "not_assessed", others, membership);
  json.field("scope", fmt::format("Violations and lost load are those of {} alone. Other centers are NOT ASSESSED, "
                                  "and may have new ones, also by their private limits on ties.{}",
                                  membership.name_of(own),
                                  is_advisory ? " An estimated outage is NOT SHOWN TO BE SECURE: it may collapse on an "
                                                "absent center's limits."
                                              : ""));
}

std::set<std::uint32_t> centers_with_changes(const center::StudyOrder& order, CenterId own) {
  std::set<std::uint32_t> centers;
  for (const peer::StudyLayer& layer : order.layers()) {
    centers.insert(layer.center());
  }
  if (!order.changes().empty() || order.lacks_changes()) {
    centers.insert(raw(own));
  }
  return centers;
}

const center::StudyOutcome& outcome_of(const study::Study& study) {
  return study.outcome ? *study.outcome : center::StudyOutcome::default_instance();
}

std::optional<std::string_view> failure_name(const center::StudyOutcome& outcome) {
  switch (outcome.failure()) {
    case peer::STUDY_FAILURE_NONE:
      return std::nullopt;
    case peer::STUDY_FAILURE_UNREACHABLE:
      return "unreachable";
    case peer::STUDY_FAILURE_NO_READINGS:
      return "no_readings";
    case peer::STUDY_FAILURE_FORECAST_DROPPED:
      return "forecast_dropped";
    case peer::STUDY_FAILURE_CENTER_LEFT:
      return "center_left";
    case peer::STUDY_FAILURE_RATE_LIMITED:
      return "rate_limited";
    case peer::STUDY_FAILURE_UNBALANCED:
      return "unbalanced";
    case peer::STUDY_FAILURE_NO_EQUIVALENT:
      return "no_equivalent";
    case peer::STUDY_FAILURE_NO_BASE_CASE:
      return reason_name(outcome.base_case_refusal());
    case peer::STUDY_FAILURE_BAD_READINGS:
    case peer::STUDY_FAILURE_UNKNOWN_ELEMENT:
      return "bad_readings";
    case peer::STUDY_FAILURE_UNKNOWN_OUTAGE:
      return "unknown_outage";
    case peer::STUDY_FAILURE_LAYER_GONE:
      return "changes_gone";
    case peer::STUDY_FAILURE_INTERRUPTED:
      return "interrupted";
    default:
      return "late";
  }
}

}  // namespace

std::string describe_lack(const study::Study& study, const Membership& membership) {
  const center::StudyOutcome& outcome = outcome_of(study);
  const std::string centers = fmt::format("{}", fmt::join(names_of(outcome.failed_at(), membership), ", "));
  switch (outcome.failure()) {
    case peer::STUDY_FAILURE_NONE:
      return "it is still pending";
    case peer::STUDY_FAILURE_UNREACHABLE:
      return fmt::format("no replica of {} answers; an advisory study can do without a center that it names as absent",
                         centers);
    case peer::STUDY_FAILURE_FORECAST_DROPPED:
      return fmt::format("{} dropped its forecast for that time while most clocks were ahead, and must give it again",
                         centers);
    case peer::STUDY_FAILURE_NO_READINGS:
      return fmt::format(
          "{} has no readings for snapshot {}; an advisory study can do without a center that it names as absent",
          centers, study.order->snapshot());
    case peer::STUDY_FAILURE_CENTER_LEFT:
      return fmt::format("snapshot {} has ties to {}, which has left the federation since; study a later snapshot",
                         study.order->snapshot(), centers);
    case peer::STUDY_FAILURE_UNBALANCED:
      return fmt::format(
          "its base case has no solution within the bound on the shared slack. Its readings, changes and forecasts{} "
          "would move that by over 1/16 of the units' PMAX, and show the neighbours' limits; make up for them "
          "with this center's own units",
          study.order->layers().empty() ? "" : ", together with those of the shared studies,");
    case peer::STUDY_FAILURE_RATE_LIMITED:
      return fmt::format("{} takes part in no more of this center's studies in this minute", centers);
    case peer::STUDY_FAILURE_NO_EQUIVALENT:
      return fmt::format("no replica that was asked has an equivalent of {} for every island that it shares",
                         centers.empty() ? "the absent centers" : centers);
    case peer::STUDY_FAILURE_NO_BASE_CASE:
      return fmt::format("its base case has no solution ({})", failure_name(outcome).value_or(""));
    case peer::STUDY_FAILURE_BAD_READINGS:
      return fmt::format(
          "the forecast {}of {} does not fit its model and readings in this study, and must be given again",
          study::has_changes(*study.order) ? "or the sum of the changes " : "", centers);
    case peer::STUDY_FAILURE_UNKNOWN_ELEMENT:
      return fmt::format("the model of snapshot {} has no single \"{}\" to relieve", study.order->snapshot(),
                         study.order->relieve().element());
    case peer::STUDY_FAILURE_UNKNOWN_OUTAGE:
      return fmt::format("no center that takes part has the outage {:016x} on its list for snapshot {}",
                         fmt::join(outcome.unknown_outages(), " or "), study.order->snapshot());
    case peer::STUDY_FAILURE_LAYER_GONE:
      return fmt::format("{} no longer has a shared study whose changes this one needs, and must share it again",
                         centers);
    case peer::STUDY_FAILURE_INTERRUPTED:
      return "replicas failed in each attempt, or all that worked on it have restarted; ask for it again";
    default:
      return "it was not finished by its deadline; live snapshots and earlier studies go first";
  }
}

void write_study_marks(JsonWriter& json, const study::Study& study, WallTime now, CenterId own,
                       const Membership& membership) {
  const peer::StudyInputs& inputs = outcome_of(study).inputs();
  const auto oldest = std::ranges::min_element(inputs.areas(), {}, &peer::SealedArea::measured_at_us);
  json.field("study", node::study_name(study.id()))
      .field("age_s",
             oldest == inputs.areas().end() ? std::nullopt : std::optional(age_s(oldest->measured_at_us(), now)))
      .field("advisory", study.is_advisory());
  write_scope(json, own, study.is_advisory(), membership);
  write_centers(json, "absent", study.order->absent(), membership);
  json.key("equivalent_age_s").object([&] {
    for (const std::uint32_t center : study.order->absent()) {
      const auto found = std::ranges::find(inputs.stand_ins(), center, &peer::StudyInputs::StandIn::center);
      // A center's name has no character that needs escaping.
      json.field(membership.name_of(CenterId{center}),
                 found == inputs.stand_ins().end() ? std::nullopt : std::optional(age_s(found->measured_at_us(), now)));
    }
  });
  const center::StudyOrder& order = *study.order;
  const std::string& asked_by = membership.name_of(order.has_asker() ? CenterId{order.asker()} : own);
  json.field("asker", order.automatic() ? std::nullopt : std::optional(asked_by))
      .field("title", order.has_title() ? std::optional(order.title()) : std::nullopt)
      .field("with", order.has_with() ? std::optional(node::study_name(study::StudyId{order.with()})) : std::nullopt);
  write_centers(json, "changed_by", centers_with_changes(order, own), membership);
  json.field("forecast_for",
             order.has_forecast_for_us() ? std::optional(format_time(time_at(order.forecast_for_us()))) : std::nullopt);
  write_centers(json, "without_forecast", inputs.without_forecast(), membership);
}

void write_study(JsonWriter& json, const study::Study& study, const node::StudyResult* result, WallTime now,
                 CenterId own, const Membership& membership) {
  const center::StudyOrder& order = *study.order;
  write_study_marks(json, study, now, own, membership);
  json.field("state", !study.outcome ? "pending" : (study.has_failed() ? "failed" : "done"))
      .field("snapshot", order.snapshot())
      .field("asked_at", format_time(time_at(order.asked_at_us())))
      .field("automatic", order.automatic())
      .field("has_relief", has_relief(study))
      .field("has_changes", study::has_changes(order))
      .field("chosen_outages", order.all_outages() ? std::nullopt : std::optional(order.outages_size()))
      .field("reason", failure_name(outcome_of(study)));
  if (study.has_failed()) {
    json.field("message", describe_lack(study, membership));
  }
  write_centers(json, "failed_at", outcome_of(study).failed_at(), membership);
  if (result != nullptr) {
    json.field("changes", order.changes()).field("outages_beyond_bound", study.outcome->outages_beyond_bound());
    json.key("forecast_given_at").object([&] {
      const auto& given = study.outcome->inputs().forecasts_given_at_us();
      for (const auto& [center, at_us] : std::map<std::uint32_t, std::int64_t>(given.begin(), given.end())) {
        json.field(membership.name_of(CenterId{center}), format_time(time_at(at_us)));
      }
    });
    write_assessment(json, result->solution, membership, provenance_of(study));
  }
}

}  // namespace tieline::api
