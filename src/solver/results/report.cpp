#include "solver/results/report.hpp"

#include <algorithm>

#include "base/malformed.hpp"
#include "solver/island.hpp"
#include "solver/islands/island_report.hpp"
#include "solver/results/device_report.hpp"
#include "solver/results/results.hpp"
#include "solver/switched_solver.hpp"

namespace tieline::solver {
namespace {

peer::BaseResult base_result_of(const center::AreaResults& results) {
  peer::BaseResult base;
  require(base.ParseFromString(results.base_result()), "stored results hold a base result");
  return base;
}

/// An area's stored base solution, island by island.
class Baseline {
 public:
  Baseline(const AreaSolver& solver, const grid::Snapshot& snapshot, const center::AreaResults& results)
      : Baseline(at_snapshot(solver, snapshot), results, base_result_of(results)) {}

  Baseline(AreaAtSnapshot area, const center::AreaResults& results, peer::BaseResult base)
      : division_(std::move(area.solver), std::move(area.grid), Division::Terms::of(base)),
        negative_load_generates_(results.negative_load_generates()) {
    Division::Islands found = division_.islands_in(base, results.islands());
    if (results.has_base()) {
      found.all.push_back({0, &results.base(), division_.whole(), std::move(base)});
    }
    const Network& network = *division_.whole().network;
    blank_.least_impedance_pu = least_impedance_of(network) * division_.whole().grid->base_mva / network.base_mva;
    list_elements([&](Node bus) { return found.of_bus[bus] >= 0 && found.all[found.of_bus[bus]].saved == nullptr; });
    if (const grid::Grid& grid = *division_.whole().grid; grid.placement) {
      list_devices(movables_.emplace(grid).equipment(), blank_);
      blank_.is_cut_off = grid.placement->is_cut_off;
    }
    for (AreaIsland& island : found.all) {
      if (const std::uint32_t number = island.number; island.saved != nullptr) {
        ++blank_.solved_islands;
        blank_.untied_islands += number >= first_untied_island ? 1 : 0;
        blank_.unrated_branches += islands.try_emplace(number, std::move(island)).first->second.unrated_branches();
      }
    }
    for (const center::OutageFindings& findings : all_findings(results)) {
      islands.at(findings.island()).add_weak_buses(findings, blank_);
      violations_after_outages += findings.violations_size();
    }
  }

  /// `add` fills in one island's rows.
  AreaReport report(const auto& add) const {
    AreaReport report = blank_;
    for (const auto& [number, island] : islands) {
      add(island, report);
    }
    std::vector<Node> dark;
    std::vector<Node> unsolved;
    for (Node bus = 0; bus < std::ssize(report.buses); ++bus) {
      if (const BusReport& row = report.buses[bus]; !row.energised) {
        (row.unsolved ? unsolved : dark).push_back(bus);
      }
    }
    const Stake lost = stake_at(*division_.whole().network, dark, negative_load_generates_);
    report.lost_load_mw += lost.load_mw;
    report.lost_generation_mw += lost.generation_mw;
    report.unsolved_load_mw = stake_at(*division_.whole().network, unsolved, negative_load_generates_).load_mw;
    return report;
  }

  void add_moved(const std::vector<center::OutageFindings>& of_one_outage, AreaReport& report) const {
    if (movables_) {
      solver::add_moved(*movables_, of_one_outage, report);
    }
  }

  std::map<std::uint32_t, IslandReport> islands;  ///< The solved ones, by number.
  std::size_t violations_after_outages = 0;

 private:
  void list_elements(const auto& is_unsolved) {
    const grid::Grid& grid = *division_.whole().grid;
    for (Node bus = 0; bus < std::ssize(grid.buses) - std::ssize(grid.controllers); ++bus) {
      blank_.buses.push_back({.bus = grid.buses[bus].number, .unsolved = is_unsolved(bus)});
    }
    for (const grid::Generator& unit : grid.generators) {
      blank_.generators.push_back({.element = unit.element,
                                   .unsolved = unit.in_service && is_unsolved(unit.bus),
                                   .feeds_pocket = unit.is_outsider && unit.in_service});
    }
    for (const grid::Branch& branch : grid.branches) {
      blank_.branches.push_back(
          {.element = branch.element, .unsolved = branch.circuit.in_service && is_unsolved(branch.from)});
    }
    for (const grid::HalfTie& tie : grid.ties) {
      blank_.ties.push_back({.id = tie.id, .unsolved = tie.circuit.in_service && is_unsolved(tie.bus)});
    }
    for (const grid::DcTerminal& terminal : grid.dc_terminals) {
      blank_.dc_terminals.push_back({.line = terminal.element,
                                     .bus = grid.buses[terminal.bus].number,
                                     .unsolved = terminal.in_service && is_unsolved(terminal.bus)});
    }
  }

  Division division_;
  std::optional<grid::Movables> movables_;
  bool negative_load_generates_;
  AreaReport blank_;  ///< With nothing energised.
};

std::vector<ViolationReport> worst_for_each_limit(const Baseline& base, const center::AreaResults& results) {
  using Found = std::pair<std::uint64_t, center::Violation>;
  std::map<std::tuple<std::uint32_t, center::ViolationKind, std::uint32_t>, Found> worst;
  for (const center::OutageFindings& findings : all_findings(results)) {
    for (const center::Violation& each : findings.violations()) {
      Found& kept =
          worst.try_emplace({findings.island(), each.kind(), each.index()}, findings.key(), each).first->second;
      const double sign = each.kind() == center::VIOLATION_KIND_LOW_VOLTAGE ? -1 : 1;
      if (sign * each.value_pu() > sign * kept.second.value_pu()) {
        kept = {findings.key(), each};
      }
    }
  }
  AreaReport report;
  for (const auto& [limit, found] : worst) {
    center::OutageFindings findings;
    findings.set_key(found.first);
    *findings.add_violations() = found.second;
    base.islands.at(std::get<0>(limit)).add_violations(findings, report);
  }
  return std::move(report.violations);
}

SettledEffect effect_of(const peer::OutageResult& outage, const Baseline& base, const center::AreaResults& results) {
  std::vector<center::OutageFindings> settled = findings_of(results, outage.settled().key());
  AreaReport report;
  for (center::OutageFindings& findings : settled) {
    findings.set_key(outage.key());
    base.islands.at(findings.island()).add_violations(findings, report);
    report.lost_load_mw += findings.lost_load_mw();
  }
  base.add_moved(settled, report);
  return {std::move(report.violations), std::move(report.moved), report.lost_load_mw};
}

}  // namespace

AreaReport report_base(const AreaSolver& solver, const grid::Snapshot& snapshot, const center::AreaResults& results,
                       std::size_t most_violations) {
  const Baseline base(solver, snapshot, results);
  AreaReport report = base.report([](const IslandReport& island, AreaReport& rows) { island.add_base(rows); });
  report.unlisted_violations = base.violations_after_outages > most_violations ? base.violations_after_outages : 0;
  report.warning_percent = results.warning_percent();
  std::vector<center::OutageFindings> of_one_outage;
  for (center::OutageFindings findings : all_findings(results)) {
    if (report.unlisted_violations == 0) {
      base.islands.at(findings.island()).add_violations(findings, report);
    }
    base.islands.at(findings.island()).add_warnings(findings, report);
    add_losses(findings, report);
    if (!of_one_outage.empty() && of_one_outage.front().key() != findings.key()) {
      base.add_moved(std::exchange(of_one_outage, {}), report);
    }
    of_one_outage.push_back(std::move(findings));
  }
  base.add_moved(of_one_outage, report);
  if (report.unlisted_violations > 0) {
    report.worst_unlisted = worst_for_each_limit(base, results);
  }
  return report;
}

AreaReport report_outage(const AreaSolver& solver, const grid::Snapshot& snapshot, const center::AreaResults& results,
                         const peer::OutageResult& outage, std::span<const center::OutageState> states) {
  return outage_reporter(solver, snapshot, results)(outage, states);
}

OutageReporter outage_reporter(const AreaSolver& solver, const grid::Snapshot& snapshot,
                               const center::AreaResults& results) {
  const auto base = std::make_shared<const Baseline>(solver, snapshot, results);
  std::map<std::uint32_t, std::shared_ptr<const Settled>> areas;
  for (const auto& [number, island] : base->islands) {
    areas[number] = island.settle();
  }
  return [base, areas = std::move(areas), &results](const peer::OutageResult& outage,
                                                    std::span<const center::OutageState> states) {
    const std::vector<center::OutageFindings> own = findings_of(results, outage.key());
    AreaReport whole = base->report([&](const IslandReport& island, AreaReport& report) {
      const auto state = std::ranges::find(states, island.number(), &center::OutageState::island);
      const auto found = std::ranges::find(own, island.number(), &center::OutageFindings::island);
      center::OutageFindings findings = found == own.end() ? center::OutageFindings() : *found;
      findings.set_key(outage.key());
      island.add_outage(outage, areas.at(island.number()).get(), state == states.end() ? nullptr : &*state, findings,
                        report);
    });
    base->add_moved(own, whole);
    move_devices(whole);
    if (outage.has_settled()) {
      whole.once_settled = effect_of(outage, *base, results);
    }
    return whole;
  };
}

}  // namespace tieline::solver
