#include "node/service/area_read.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace tieline::node {
namespace {

/// Before 0.5.0 only the areas that an outage reached kept its share.
std::optional<double> share_of(const peer::OutageResult& outage, std::span<const center::OutageState> states) {
  if (outage.has_last_share()) {
    return outage.last_share();
  }
  const auto found = std::ranges::find_if(states, [](const auto& state) { return state.saved().has_share(); });
  return found == states.end() ? std::nullopt : std::optional(found->saved().share());
}

std::string_view lack_of(const peer::OutageResult& outage, peer::Reason expected) {
  if (expected == peer::REASON_COLLAPSE) {
    return "is not a collapse, so it has no last state that held";
  }
  return outage.no_solution() == peer::REASON_COLLAPSE
             ? "has no solution, so there is no state after it; last_state=true, or show --last-state, gives the last "
               "that held"
             : "has no solution, so there is no state after it";
}

}  // namespace

Answer<OutagePlace> locate(solver::OutageKey outage, peer::Reason expected, const peer::Assessment& assessment,
                           std::string_view subject) {
  const auto& outages = assessment.outages();
  const auto found = std::ranges::find_if(outages, [key = raw(outage)](const peer::OutageResult& each) {
    return each.key() == key || (each.has_settled() && each.settled().key() == key);
  });
  if (found == outages.end()) {
    return Refusal{Obstacle::not_found, fmt::format("{} has no contingency with key {:016x}", subject, raw(outage))};
  }
  const bool is_settled = found->key() != raw(outage);
  if (const peer::OutageResult& result = is_settled ? found->settled() : *found; result.no_solution() != expected) {
    return Refusal{Obstacle::conflict,
                   fmt::format("contingency {:016x}{} {}", found->key(), is_settled ? ", once its devices move," : "",
                               lack_of(result, expected))};
  }
  return OutagePlace{static_cast<int>(found - outages.begin()), is_settled};
}

std::size_t bytes_to_read(const solver::AreaSolver& solver, const center::AreaResults& results) {
  constexpr std::size_t bytes_per_element = 1000;
  constexpr std::size_t bytes_per_violation = 500;
  constexpr std::size_t stored_bytes_per_violation = 14;
  std::size_t stored_bytes = 0;
  for (const std::string& findings : results.findings()) {
    stored_bytes += findings.size();
  }
  const grid::Grid& grid = solver.model().grid;
  return bytes_per_element * (grid.buses.size() + grid.branches.size()) +
         bytes_per_violation * std::min(stored_bytes / stored_bytes_per_violation, most_listed_violations);
}

AreaRead read_base_case(const AreaSource& source) {
  return {source.solver,
          std::make_shared<const solver::AreaReport>(
              solver::report_base(*source.solver, *source.readings, source.results, most_listed_violations)),
          source.readings};
}

AreaRead read_outage(const AreaSource& source, const peer::Assessment& assessment, const solver::StateIndex& states,
                     OutagePlace place) {
  const peer::OutageResult outage = place.is_settled ? assessment.outages(place.position).settled()
                                                     : states.with_rotation(assessment, place.position);
  const auto state = states.find(solver::OutageKey{outage.key()});
  if (!state) {
    throw std::runtime_error(fmt::format("this center's state after outage {:016x} is malformed", outage.key()));
  }
  return {source.solver,
          std::make_shared<const solver::AreaReport>(
              solver::report_outage(*source.solver, *source.readings, source.results, outage, *state)),
          source.readings, share_of(outage, *state)};
}

}  // namespace tieline::node
