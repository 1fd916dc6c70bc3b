#include "study/recalled_findings.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>

#include "base/malformed.hpp"
#include "solver/area/violations.hpp"
#include "solver/islands/division.hpp"
#include "solver/results/results.hpp"
#include "solver/switched_solver.hpp"

namespace tieline::study {
namespace {

using Place = std::pair<std::uint64_t, std::uint32_t>;  // A key and an island.

solver::Network network_of(const solver::AreaIsland& island) {
  solver::Network network = *island.model.network;
  solver::confine(network, island.saved->scope(), *island.model.grid, island.model.solver->physics());
  return network;
}

/// An island as it is now, for the violations of one that had the same elements.
class SameIsland {
 public:
  explicit SameIsland(const solver::AreaIsland& now)
      : number_(now.number),
        network_(network_of(now)),
        limits_(solver::emergency_thresholds(*now.model.grid, network_,
                                             solver::line_limits(*now.model.grid, now.result))) {}

  [[nodiscard]] std::uint32_t number() const { return number_; }

  [[nodiscard]] bool is_past_limit(const center::Violation& violation) const {
    const auto index = static_cast<int>(violation.index());
    const double value_pu = violation.value_pu();
    if (violation.kind() != center::VIOLATION_KIND_FLOW) {
      return network_.energised[index] != 0 && (value_pu < limits_.vm_low[index] || value_pu > limits_.vm_high[index]);
    }
    if (const auto gauge = solver::Gauge::at(index, static_cast<int>(network_.lines.size()))) {
      const solver::EndLimit* limit = solver::limit_of(limits_.ends, *gauge);
      return network_.lines[gauge->line].live && limit != nullptr && value_pu > limit->threshold_pu;
    }
    return network_.lines[index].live && value_pu > limits_.flow_pu[index];
  }

 private:
  std::uint32_t number_;
  solver::Network network_;
  solver::Thresholds limits_;
};

/// An island with most of the area's buses is solved on the whole model, which leaves open which those are.
bool share_a_bus(const solver::AreaIsland& a, const solver::AreaIsland& b) {
  return !std::ranges::equal(network_of(a).energised, network_of(b).energised,
                             [](auto in_a, auto in_b) { return in_a == 0 || in_b == 0; });
}

bool are_alike(const solver::AreaIsland& a, const solver::AreaIsland& b) {
  if (a.saved == nullptr || b.saved == nullptr) {
    return false;
  }
  const grid::Grid& first = *a.model.grid;
  const grid::Grid& second = *b.model.grid;
  return a.model.network->base_mva == b.model.network->base_mva &&
         std::ranges::equal(first.buses, second.buses, {}, &grid::Bus::number, &grid::Bus::number) &&
         std::ranges::equal(first.branches, second.branches, {}, &grid::Branch::element, &grid::Branch::element) &&
         std::ranges::equal(first.ties, second.ties, {}, &grid::HalfTie::id, &grid::HalfTie::id) && share_a_bus(a, b);
}

/// By their numbers in the latest solution.
std::map<std::uint32_t, SameIsland> same_islands(const LastSolution& last, const Inputs& inputs,
                                                 const peer::BaseResult& base, const center::AreaResults& results) {
  const auto islands_of = [](const Inputs& of, const peer::BaseResult& at, const center::AreaResults& in) {
    solver::AreaAtSnapshot area = solver::at_snapshot(*of.solver, of.readings);
    return solver::Division(area.solver, std::move(area.grid), solver::Division::Terms::of(at))
        .islands_in(at, in.islands())
        .all;
  };
  std::map<std::uint32_t, SameIsland> same;
  const std::vector<solver::AreaIsland> now = islands_of(inputs, base, results);
  for (const solver::AreaIsland& before : islands_of(*last.inputs, last.base, last.area)) {
    if (const auto found = std::ranges::find_if(now, std::bind_front(are_alike, std::cref(before)));
        found != now.end()) {
      same.try_emplace(before.number, *found);
    }
  }
  return same;
}

bool has_losses(const center::OutageFindings& findings) {
  return findings.dark_buses() > 0 || findings.has_lost_generation_mw();
}

class Recaller {
 public:
  Recaller(const LastSolution& last, const Inputs& now, const peer::BaseResult& base,
           const center::AreaResults& results)
      : last_(last), results_(results) {
    // After an amendment of the physics, the saved states may not fit.
    if (last.inputs && last.inputs->names.model() == now.names.model()) {
      std::ignore = flaw_in([&] { same_ = same_islands(last, now, base, results); });
    }
  }

  void add(const Recall& recall) {
    const std::vector<center::OutageFindings> own = solver::findings_of(results_, recall.now);
    for (const center::OutageFindings& findings : own) {
      merged_.try_emplace({recall.now, findings.island()}, findings);
    }
    const bool takes_losses = recall.takes_losses && lost_mw(recall.now) < last_lost_mw(recall.before);
    if (takes_losses) {
      clear_losses(recall.now);
    }
    for (const center::OutageFindings& before : solver::findings_of(last_.area, recall.before)) {
      if (const auto island = same_.find(before.island()); island != same_.end()) {
        add_violations(before, island->second, recall.now);
      }
      if (takes_losses && has_losses(before)) {
        add_losses(before, recall.now);
      }
    }
  }

  [[nodiscard]] std::vector<center::OutageFindings> all() const {
    std::vector<center::OutageFindings> all;
    std::ranges::copy(merged_ | std::views::values, std::back_inserter(all));
    return all;
  }

 private:
  /// Lower than any loss, where nothing is lost.
  static constexpr double no_loss_mw = -std::numeric_limits<double>::infinity();

  static double sum_mw(auto&& findings) {
    std::optional<double> sum;
    for (const center::OutageFindings& each : findings) {
      sum = has_losses(each) ? sum.value_or(0) + each.lost_load_mw() : sum;
    }
    return sum.value_or(no_loss_mw);
  }

  auto merged_of(std::uint64_t key) {
    return std::ranges::subrange(merged_.lower_bound({key, 0}), merged_.upper_bound({key, UINT32_MAX})) |
           std::views::values;
  }

  double lost_mw(std::uint64_t key) { return sum_mw(merged_of(key)); }
  [[nodiscard]] double last_lost_mw(std::uint64_t key) const { return sum_mw(solver::findings_of(last_.area, key)); }

  center::OutageFindings& at(std::uint64_t key, std::uint32_t island) {
    center::OutageFindings& findings = merged_[{key, island}];
    findings.set_key(key);
    findings.set_island(island);
    return findings;
  }

  void add_violations(const center::OutageFindings& before, const SameIsland& island, std::uint64_t key) {
    center::OutageFindings& findings = at(key, island.number());
    std::set<std::pair<center::ViolationKind, std::uint32_t>> listed;
    for (const center::Violation& violation : findings.violations()) {
      listed.emplace(violation.kind(), violation.index());
    }
    for (const center::Violation& violation : before.violations()) {
      if (!listed.contains({violation.kind(), violation.index()}) && island.is_past_limit(violation)) {
        *findings.add_violations() = violation;
      }
    }
  }

  void clear_losses(std::uint64_t key) {
    for (center::OutageFindings& findings : merged_of(key)) {
      findings.clear_dark_buses();
      findings.clear_lost_load_mw();
      findings.clear_lost_generation_mw();
    }
  }

  /// They name no element, so any solved island can hold them.
  void add_losses(const center::OutageFindings& before, std::uint64_t key) {
    const auto island = std::ranges::find_if(results_.islands(), &center::IslandState::has_state);
    if (island != results_.islands().end()) {
      center::OutageFindings& findings = at(key, island->island());
      findings.set_dark_buses(findings.dark_buses() + before.dark_buses());
      findings.set_lost_load_mw(findings.lost_load_mw() + before.lost_load_mw());
      findings.set_lost_generation_mw(findings.lost_generation_mw() + before.lost_generation_mw());
    }
  }

  const LastSolution& last_;
  const center::AreaResults& results_;
  std::map<std::uint32_t, SameIsland> same_;
  std::map<Place, center::OutageFindings> merged_;
};

}  // namespace

void recall_findings(std::span<const Recall> recalls, const LastSolution& last, const Inputs& now,
                     const peer::BaseResult& base, center::AreaResults& results) {
  if (recalls.empty()) {
    return;
  }
  Recaller recaller(last, now, base, results);
  for (const Recall& recall : recalls) {
    recaller.add(recall);
  }
  add_findings(recaller.all(), results);
}

void add_findings(std::span<const center::OutageFindings> more, center::AreaResults& results) {
  if (more.empty()) {
    return;
  }
  std::multimap<Place, std::string> all;
  for (std::string& each : std::exchange(*results.mutable_findings(), {})) {
    const center::OutageFindings findings = solver::parse_findings(each);
    all.emplace(Place{findings.key(), findings.island()}, std::move(each));
  }
  for (const center::OutageFindings& findings : more) {
    const Place place{findings.key(), findings.island()};
    all.erase(place);
    all.emplace(place, findings.SerializeAsString());
  }
  for (std::string& each : all | std::views::values) {
    results.add_findings(std::move(each));
  }
}

}  // namespace tieline::study
