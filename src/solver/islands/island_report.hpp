#pragma once

#include <memory>
#include <vector>

#include "solver/area/settled.hpp"
#include "solver/area/violations.hpp"
#include "solver/controls/watches.hpp"
#include "solver/islands/division.hpp"
#include "solver/results/report.hpp"

namespace tieline::solver {

/// One island's stored base solution, by which its states and findings are put into the operators' terms.
class IslandReport {
 public:
  /// What `island` points to must outlive this.
  explicit IslandReport(AreaIsland island);

  [[nodiscard]] std::uint32_t number() const { return island_.number; }
  [[nodiscard]] std::uint32_t unrated_branches() const;
  /// Needed for `add_outage`.
  [[nodiscard]] std::shared_ptr<const Settled> settle() const;

  /// These fill in its rows of a report that has all the area's, and add its violations.
  void add_base(AreaReport& report) const;
  /// `state` is null if the outage leaves this island as it is.
  void add_outage(const peer::OutageResult& outage, const Settled* area, const center::OutageState* state,
                  const center::OutageFindings& findings, AreaReport& report) const;
  void add_violations(const center::OutageFindings& findings, AreaReport& report) const;
  ViolationReport& add_violation(const center::Violation& violation, std::optional<OutageKey> outage,
                                 AreaReport& report) const;
  void add_warnings(const center::OutageFindings& findings, AreaReport& report) const;
  void add_weak_buses(const center::OutageFindings& findings, AreaReport& report) const;

 private:
  void note_limits(AreaReport& report) const;
  void describe(const Network& network, const State& state, double rotation_rad, const Thresholds& limits,
                AreaReport& report, std::span<const Complex> stand_ins = {}) const;
  [[nodiscard]] Loading loading_of(const Network& network, int line, std::span<const Complex> voltages,
                                   const Thresholds& limits) const;
  void add_standing(const center::OutageFindings& own, const Network& network_after, const State& state_after,
                    AreaReport& report) const;

  AreaIsland island_;
  const grid::Grid& grid_;
  Network network_;
  State state_;
  std::vector<FlowLimits> limits_;
  std::vector<Complex> voltages_;
  Thresholds in_base_case_;
  Thresholds after_outage_;
  Endurance endurance_;
  std::unique_ptr<const grid::Movables> movables_;
  Watches watches_;
};

double rotation_of(const peer::OutageResult& outage, std::uint32_t island);
void add_losses(const center::OutageFindings& findings, AreaReport& report);

}  // namespace tieline::solver
