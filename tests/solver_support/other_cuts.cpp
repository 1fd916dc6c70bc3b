#include "solver_support/other_cuts.hpp"

#include <fmt/core.h>

#include "solver_support/reported.hpp"

namespace tieline::solver::testing {
namespace {

constexpr double same_state_pu = 1e-5;

double gap_pu(const Solve& one, const Solve& other, const grid::Grid& grid) {
  const std::vector<Phasor> ones = voltages_of(one.report(), grid);
  const std::vector<Phasor> others = voltages_of(other.report(), grid);
  double gap = 0;
  for (std::size_t bus = 0; bus < ones.size(); ++bus) {
    gap = std::max(gap, std::abs(ones[bus] - others[bus]));
  }
  return gap;
}

bool has_near_equals(const grid::Grid& grid) {
  return permitted_islands(grid, nullptr).size() > 1;
}

std::string verdict_of(const peer::OutageResult& result) {
  if (result.no_solution() != peer::REASON_NONE) {
    return peer::Reason_Name(result.no_solution());
  }
  return result.connected() ? "connected" : "not connected";
}

}  // namespace

std::vector<std::string> differences_among_cuts(const RandomStudy& study, int other_cuts) {
  if (has_near_equals(study.grid)) {
    return {};
  }
  const auto first = Federation(study.grid, study.outages, study.conditions).solve();
  const peer::Reason refusal = first->base().refusal();
  std::vector<std::string> differences;
  for (int areas = 1; areas <= other_cuts; ++areas) {
    const auto compare = [&](const std::string& name, const std::string& own, const std::string& other) {
      if (own != other) {
        differences.push_back(fmt::format("{}: {}, but {} in {} areas", name, own, other, areas));
      }
    };
    grid::Grid grid = study.grid;
    cut_at_random(grid, areas, areas);
    if (has_near_equals(grid)) {
      continue;
    }
    const auto run = Federation(grid, study.outages, study.conditions).solve();
    compare("base case", peer::Reason_Name(refusal), peer::Reason_Name(run->base().refusal()));
    if (refusal != peer::REASON_NONE || run->base().refusal() != peer::REASON_NONE) {
      continue;
    }
    if (const double gap = gap_pu(*first, *run, grid); gap > same_state_pu) {
      differences.push_back(fmt::format("base case: {:.5f} pu from that in {} areas", gap, areas));
      continue;
    }
    for (const grid::Outage& outage : study.outages) {
      compare(outage.id, verdict_of(first->outage(outage.id)), verdict_of(run->outage(outage.id)));
    }
  }
  return differences;
}

}  // namespace tieline::solver::testing
