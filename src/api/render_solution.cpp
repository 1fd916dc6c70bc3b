#include "api/render_solution.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <vector>

#include "api/names.hpp"
#include "api/verdicts.hpp"
#include "base/check.hpp"
#include "base/microseconds.hpp"

namespace tieline::api {
namespace {

bool solved(const peer::OutageResult& outage) {
  return outage.no_solution() == peer::REASON_NONE;
}

/// An outage without a solution is neither said to island or overload, nor said not to.
bool passes(const OutageFilter& filter, const peer::OutageResult& outage) {
  const auto fits = [](const auto& wanted, const auto& actual) { return !wanted || *wanted == actual; };
  const auto& ties = outage.overloaded_ties();
  return fits(filter.solved, solved(outage)) &&
         (filter.centers.empty() || std::ranges::count(filter.centers, CenterId{outage.center()}) > 0) &&
         fits(filter.key, solver::OutageKey{outage.key()}) && fits(filter.islanding, outage.islanding()) &&
         fits(filter.overloading, !ties.empty()) && (solved(outage) || !(filter.islanding || filter.overloading)) &&
         fits(filter.connected, connected_of(outage)) &&
         (!filter.reason || reason_name(outage.no_solution()) == *filter.reason) &&
         (!filter.tie || std::ranges::find(ties, *filter.tie) != ties.end());
}

void write_area(JsonWriter& json, const peer::SealedArea& area, const Membership& membership) {
  const std::optional<Digest> model = Digest::from_bytes(area.model());
  json.field("center", membership.name_of(CenterId{area.center()}))
      .field("model_version", model ? std::optional(round::model_version(*model)) : std::nullopt)
      .field("measured_at", format_time(time_at(area.measured_at_us())))
      .field("partial", area.partial());
}

void write_tie(JsonWriter& json, const peer::TieFlow& tie, const node::Solution& solution, const Membership& membership,
               Provenance provenance) {
  const peer::Published& record = solution.record;
  const bool is_unsolved = std::ranges::any_of(solution.assessment.islands(), [&](const peer::Island& island) {
    return !island.de_energised() && island.no_solution() != peer::REASON_NONE &&
           std::ranges::count(island.ties(), tie.id()) > 0;
  });
  // An open tie may lead to a center that had no part in the solution, and whose name comes with a later charter.
  const auto name = [&](std::uint32_t center) {
    const bool took_part = std::ranges::count(record.areas(), center, &peer::SealedArea::center) > 0;
    return took_part || provenance == Provenance::advisory ? membership.name_of(CenterId{center})
                                                           : Membership().name_of(CenterId{center});
  };
  const auto limit = [](double mva) { return mva > 0 ? std::optional(mva) : std::nullopt; };
  const auto if_solved = [&](double power) { return is_unsolved ? std::nullopt : std::optional(power); };
  json.field("id", tie.id())
      .field("from_center", name(tie.from_center()))
      .field("to_center", name(tie.to_center()))
      .field("p_from_mw", if_solved(tie.p_from_mw()))
      .field("q_from_mvar", if_solved(tie.q_from_mvar()))
      .field("p_to_mw", if_solved(tie.p_to_mw()))
      .field("q_to_mvar", if_solved(tie.q_to_mvar()))
      .field("mismatch_pu", tie.mismatch_pu())
      .field("from_closed", tie.from_closed())
      .field("to_closed", tie.to_closed())
      .field("energised", tie.energised())
      .field("base_limit_mva", limit(tie.base_limit_mva()))
      .field("outage_limit_mva", limit(tie.outage_limit_mva()))
      .field("unsolved", is_unsolved);
}

void write_island(JsonWriter& json, const peer::Island& island, const Membership& membership, Provenance provenance) {
  const std::optional<std::string_view> reason = reason_name(island.no_solution());
  json.key("centers").array(island.members(), [&](const peer::Island::Member& member) {
    json.value(membership.name_of(CenterId{member.center()}));
  });
  json.field("status", island.de_energised() ? "de_energised" : status_name(!reason, provenance))
      .field("reason", reason)
      .key("ties")
      .array(island.ties(), [&](std::uint32_t tie) { json.value(tie); });
}

void write_counts(JsonWriter& json, const peer::Assessment& assessment, Provenance provenance) {
  const auto count = [&](const OutageFilter& filter) {
    return std::ranges::count_if(assessment.outages(), [&](const auto& outage) { return passes(filter, outage); });
  };
  json.field("total", assessment.outages_size());
  if (provenance == Provenance::advisory) {
    json.field("solved", 0);
  }
  json.field(status_name(true, provenance), count({.solved = true}))
      .field("no_solution", count({.solved = false}))
      .field("unconnected", unconnected_count(assessment))
      .field("islanding", count({.islanding = true}))
      .field("overloading", count({.overloading = true}))
      .field("unstudied", std::ranges::count_if(assessment.outages(),
                                                [](const auto& outage) { return unstudied_name(outage).has_value(); }));
  // Only if there are any, so that a solution reads the same before and after an upgrade.
  if (const auto hurried = std::ranges::count_if(assessment.outages(), &peer::OutageResult::hurried); hurried > 0) {
    json.field("hurried", hurried);
  }
  for (const peer::Reason reason : verdicts) {
    json.field(reason_name(reason).value_or(""), count_with(reason, assessment));
  }
}

void write_result(JsonWriter& json, const peer::OutageResult& outage, Provenance provenance) {
  const auto if_solved = [&](auto value) { return solved(outage) ? std::optional(value) : std::nullopt; };
  json.field("status", status_name(solved(outage), provenance))
      .field("reason", reason_name(outage.no_solution()))
      .field("margin", margin_of(outage))
      .field("unstudied", unstudied_name(outage))
      .field("connected", connected_of(outage))
      .field("islanding", if_solved(outage.islanding()))
      .field("max_tie_mismatch_pu", if_solved(outage.max_tie_mismatch_pu()))
      .key("overloaded_ties")
      .array(outage.overloaded_ties(), [&](std::uint32_t tie) { json.value(tie); });
  if (outage.hurried()) {
    json.field("hurried", true);
  }
}

void write_outage(JsonWriter& json, const peer::OutageResult& outage, bool is_settled, const Membership& membership,
                  Provenance provenance) {
  json.field("key", key_name(outage.key())).field("center", membership.name_of(CenterId{outage.center()}));
  write_result(json, outage, provenance);
  if (is_settled && solved(outage)) {
    json.key("settled").object([&] {
      write_result(json, settled_result(outage), provenance);
      json.field("rounds", outage.settled().rounds());
    });
  }
}

}  // namespace

OutageFilter read_outage_filter(const Query& query, const Membership& membership, Provenance provenance) {
  OutageFilter filter{.connected = query.flag("connected"),
                      .islanding = query.flag("islanding"),
                      .overloading = query.flag("overloading"),
                      .tie = query.count("tie"),
                      .key = query.key("key"),
                      .offset = query.count("offset").value_or(0),
                      .limit = query.count("limit"),
                      .stage = read_stage(query)};
  if (const std::optional<std::string> status = query.text("status")) {
    filter.estimated = *status == "estimated" && provenance == Provenance::advisory;
    if (!filter.estimated && *status != "solved" && *status != "no_solution") {
      throw InputError(fmt::format("status must be solved or no_solution, not \"{}\"", *status));
    }
    filter.solved = *status != "no_solution";
  }
  filter.reason = query.text("reason");
  const auto is_wanted = [&](peer::Reason reason) { return reason_name(reason) == filter.reason; };
  if (filter.reason && std::ranges::none_of(verdicts, is_wanted) && !is_wanted(peer::REASON_DIVERGED)) {
    throw InputError(fmt::format("reason must be collapse, shortfall or undetermined, not \"{}\"", *filter.reason));
  }
  const std::string order = query.text("order").value_or("key");
  if (order != "key" && order != "margin") {
    throw InputError(fmt::format("order must be key or margin, not \"{}\"", order));
  }
  filter.by_margin = order == "margin";
  if (const std::optional<std::string> name = query.text("center")) {
    std::vector<Center> centers = membership.centers;
    centers.insert(centers.end(), membership.former.begin(), membership.former.end());
    for (const Center& center : centers) {
      if (center.name == *name) {
        filter.centers.push_back(center.id);
      }
    }
    if (filter.centers.empty()) {
      throw InputError(fmt::format("the federation has no center \"{}\"", *name));
    }
  }
  return filter;
}

void write_assessment(JsonWriter& json, const node::Solution& solution, const Membership& membership,
                      Provenance provenance) {
  const peer::Published& record = solution.record;
  json.field("measured_at", format_time(node::oldest_measurement(record)))
      .field("max_tie_mismatch_pu", solution.assessment.max_tie_mismatch_pu())
      .field("smallest_margin", smallest_margin(solution.assessment));
  if (provenance == Provenance::published) {
    write_combiner(json, membership, node::combiner_of(record));
  }
  json.key("contingencies").object([&] { write_counts(json, solution.assessment, provenance); });
  if (solution.assessment.is_settled()) {
    json.key("settled").object([&] {
      write_counts(json, settled_outages(solution.assessment), provenance);
      json.field("moving", std::ranges::count_if(solution.assessment.outages(), &peer::OutageResult::has_settled));
    });
  }
  json.objects("areas", record.areas(), [&](const auto& area) { write_area(json, area, membership); });
  json.objects("islands", solution.assessment.islands(),
               [&](const auto& island) { write_island(json, island, membership, provenance); });
  json.objects("ties", solution.assessment.ties(),
               [&](const auto& tie) { write_tie(json, tie, solution, membership, provenance); });
}

std::string render_solution(const node::Solution& solution, const Membership& membership) {
  JsonWriter json;
  json.key("solution").object([&] {
    json.field("snapshot", solution.record.snapshot()).field("digest", solution.digest.hex());
    write_assessment(json, solution, membership, Provenance::published);
  });
  return json.take() + '}';
}

std::string render_contingencies(const node::Solution& solution, const OutageFilter& filter,
                                 const Membership& membership, Provenance provenance) {
  const bool has_status = filter.solved != true || filter.estimated == (provenance == Provenance::advisory);
  const bool is_instant = filter.stage == Stage::instant;
  const peer::Assessment settled = is_instant ? peer::Assessment() : settled_outages(solution.assessment);
  std::vector<const peer::OutageResult*> matching;
  for (const peer::OutageResult& outage : (is_instant ? solution.assessment : settled).outages()) {
    if (has_status && passes(filter, outage)) {
      matching.push_back(&outage);
    }
  }
  if (filter.by_margin) {
    std::ranges::stable_sort(matching, graver);
  }
  const auto rest = std::span(matching).subspan(std::min<std::uint64_t>(filter.offset, matching.size()));
  const auto page = rest.first(std::min<std::uint64_t>(filter.limit.value_or(rest.size()), rest.size()));
  JsonWriter json;
  json.field("snapshot", solution.record.snapshot());
  // The empty list alone would read as secure.
  if (filter.tie && std::ranges::count(solution.assessment.ties(), *filter.tie, &peer::TieFlow::id) == 0) {
    json.field("remark", fmt::format("solution {} has no tie {}", solution.record.snapshot(), *filter.tie));
  }
  json.objects("contingencies", page, [&](const auto* outage) {
    write_outage(json, *outage, is_instant && solution.assessment.is_settled(), membership, provenance);
    if (!is_instant) {
      json.field("rounds", outage->rounds());
    }
  });
  return json.field("matching", matching.size()).take() + '}';
}

}  // namespace tieline::api
