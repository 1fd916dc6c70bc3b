#include "api/stages.hpp"

#include <fmt/format.h>

#include <unordered_map>

#include "base/check.hpp"

namespace tieline::api {

using solver::OutageKey;

Stage read_stage(const Query& query) {
  const std::string stage = query.text("stage").value_or("instant");
  if (stage != "instant" && stage != "settled") {
    throw InputError(fmt::format("stage must be instant or settled, not \"{}\"", stage));
  }
  return stage == "settled" ? Stage::settled : Stage::instant;
}

std::optional<node::Refusal> lack_of(Stage stage, const node::Solution& solution) {
  if (stage == Stage::instant || solution.assessment.is_settled()) {
    return std::nullopt;
  }
  return node::Refusal{
      node::Obstacle::conflict,
      fmt::format("solution {} has no settled stage, since the federation did not have the setting settle",
                  solution.record.snapshot())};
}

peer::OutageResult settled_result(const peer::OutageResult& outage) {
  peer::OutageResult settled = outage.has_settled() ? outage.settled() : outage;
  settled.set_key(outage.key());
  return settled;
}

peer::Assessment settled_outages(const peer::Assessment& assessment) {
  peer::Assessment settled;
  for (const peer::OutageResult& outage : assessment.outages()) {
    *settled.add_outages() = settled_result(outage);
  }
  return settled;
}

std::optional<OutageKey> stored_key(std::optional<OutageKey> outage, Stage stage, const peer::Assessment& assessment) {
  if (!outage || stage == Stage::instant) {
    return outage;
  }
  const auto found = std::ranges::find(assessment.outages(), raw(*outage), &peer::OutageResult::key);
  return found != assessment.outages().end() && found->has_settled() ? OutageKey{found->settled().key()} : outage;
}

std::shared_ptr<const solver::AreaReport> in_stage(std::shared_ptr<const solver::AreaReport> report, Stage stage,
                                                   const peer::Assessment& assessment) {
  if (!assessment.is_settled()) {
    return report;
  }
  std::unordered_map<OutageKey, std::optional<OutageKey>> shown_as;
  for (const peer::OutageResult& outage : assessment.outages()) {
    if (outage.has_settled()) {
      const OutageKey own{outage.key()};
      shown_as[own] = shown_as[OutageKey{outage.settled().key()}] = std::nullopt;
      shown_as[stage == Stage::settled ? OutageKey{outage.settled().key()} : own] = own;
    }
  }
  const auto is_shown = [&](OutageKey& key) {
    const auto found = shown_as.find(key);
    key = found == shown_as.end() ? key : found->second.value_or(key);
    return found == shown_as.end() || found->second;
  };
  const auto staged = std::make_shared<solver::AreaReport>(*report);
  const auto select = [&](auto& rows, const auto& keeps) {
    for (auto& row : std::exchange(rows, {})) {
      if (keeps(row)) {
        rows.push_back(row);
      }
    }
  };
  select(staged->violations, [&](solver::ViolationReport& row) { return !row.outage || is_shown(*row.outage); });
  select(staged->warnings, [&](solver::ViolationReport& row) { return is_shown(*row.outage); });
  select(staged->losses, [&](solver::LossReport& row) { return is_shown(row.outage); });
  select(staged->moved, [&](solver::MoveReport& row) { return is_shown(row.outage); });
  for (auto& [stored, buses] : std::exchange(staged->gave_way, {})) {
    if (OutageKey key = stored; is_shown(key)) {
      staged->gave_way[key] = std::move(buses);
    }
  }
  return staged;
}

}  // namespace tieline::api
